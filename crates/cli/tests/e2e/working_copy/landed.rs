//! A commit counts as landed or as saved only as far as the server has its files.

use serde_json::json;

use super::interrupted::{at_every_point, was_killed};
use super::{ELSEWHERE, Kind};
use crate::backups::destroy_and_restore;
use crate::harness::{Cluster, needs};

const TWO_FILES: &str = "seq 1 20 > a; echo b > b";

/// Runs commands in `work`, all of which must succeed, and gives their output.
#[track_caller]
fn in_work(cluster: &Cluster, commands: &str) -> String {
    cluster.shell(&format!("{ELSEWHERE}\nset -e; cd work; {commands}")).ok()
}

pub(super) fn commit_count(cluster: &Cluster) -> usize {
    cluster.run_in("work", "status --json").json()["commits"].as_array().unwrap().len()
}

#[test]
fn a_refused_land_of_a_commit_that_was_amended_after_its_draft_landed_fails() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    let token = cluster.run("token create --name ada --role land --path a --json").json();
    in_work(&cluster, "echo reviewed > a; trunkline draft save -m Change; trunkline submit d1");
    in_work(&cluster, "echo more > b; trunkline commit --amend");
    let land = format!("cd work; TRUNKLINE_TOKEN={} trunkline land", token["token"]);
    assert_eq!(cluster.shell(&land).code(), 1);
    assert_eq!(cluster.run("release work").code(), 1);
    in_work(&cluster, "trunkline pull; trunkline land");
    assert_eq!(cluster.run("cat b").ok(), "more\n");
}

#[test]
fn a_version_that_a_restore_has_lost_does_not_count_as_saved() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    in_work(&cluster, "echo first > a; echo mistake > c; trunkline draft save -m Mine");
    cluster.run("backup safe").ok();
    in_work(&cluster, "echo second | tee a > b; rm c; trunkline draft save");
    let cluster = destroy_and_restore(cluster, "safe");

    let status = in_work(&cluster, "trunkline pull --reattach; trunkline status");
    assert!(status.contains("changed since d1"), "{status}");
    assert_eq!(cluster.run_in("work", "submit").code(), 1);
    in_work(&cluster, "trunkline submit d1; trunkline pull; trunkline land");
    let landed = "trunkline ls; trunkline cat a; trunkline cat b";
    assert_eq!(cluster.shell(landed).ok(), "a\nb\nsecond\nsecond\n");
}

#[test]
fn a_take_keeps_a_commit_whose_draft_a_restore_has_lost() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    cluster.run("backup safe").ok();
    in_work(&cluster, "echo mine > c; trunkline draft save -m Mine");
    let cluster = destroy_and_restore(cluster, "safe");
    in_work(&cluster, "trunkline pull --reattach");
    cluster.shell("trunkline checkout other; cd other; echo 2 > b; trunkline draft save -m B").ok();

    assert!(!in_work(&cluster, "trunkline status").contains("saved as"));
    assert_eq!(cluster.run_in("work", "draft take d1").code(), 1);
    in_work(&cluster, "trunkline draft save; trunkline submit");
    assert_eq!(cluster.run("cat c").ok(), "mine\n");
}

#[test]
fn a_submit_never_lands_a_killed_save_that_the_user_has_undone() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let (cluster, mut round) = (Kind::Plain.in_new_cluster(TWO_FILES), 0);
    at_every_point(|killer| {
        round += 1;
        in_work(&cluster, &format!("echo good {round} > a; trunkline draft save -m Change"));
        cluster.write("work/a", "mistake\n");
        let was_killed = was_killed(&cluster, killer, "draft save");
        in_work(&cluster, &format!("echo good {round} > a; trunkline commit --amend"));
        in_work(&cluster, "trunkline submit || { trunkline draft save; trunkline submit; }");
        assert_eq!(cluster.run("cat a").ok(), format!("good {round}\n"), "{killer}");
        in_work(&cluster, "trunkline pull");
        was_killed
    });
}

#[test]
fn a_pull_drops_what_a_copy_of_the_working_copy_has_landed_and_keeps_the_rest() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    in_work(&cluster, "echo feature > a; trunkline commit -m Feature");
    let copy = "cp -a work copy; cd copy; trunkline land; trunkline backout 2; trunkline land";
    cluster.shell(copy).ok();
    in_work(&cluster, "echo more > b; trunkline commit --amend; trunkline pull; trunkline land");
    assert_eq!(cluster.shell("trunkline cat a | wc -l; trunkline cat b").ok(), "20\nmore\n");
}

#[test]
fn a_pull_keeps_a_copy_of_a_file_that_landed_with_other_content() {
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster(TWO_FILES);
        in_work(
            &cluster,
            "sed -i s/^2$/two/ a; echo mine | tee b > c; trunkline draft save -m Mine",
        );
        let replace = "trunkline checkout other; cd other; trunkline draft take d1
            sed -i s/^9$/nine/ a; echo theirs > b; rm c; trunkline draft save; trunkline submit";
        cluster.shell(replace).ok();
        let pull = cluster.run_in("work", "pull").to_string();
        assert!(pull.contains("kept in .trunkline/displaced/2"), "{kind:?}: {pull}");
        let files = in_work(&cluster, "cat b c; cd .trunkline/displaced/2/*; grep . *  /dev/null");
        assert_eq!(files, "theirs\nmine\nb:mine\n", "{kind:?}");
        assert_eq!(commit_count(&cluster), 1, "{kind:?}");
    }
}

#[test]
fn what_earlier_pulls_merged_into_an_amended_commit_is_not_taken_for_its_own_work() {
    let amendments = [
        ("trunkline commit --amend -m Better", "two\n"),
        ("sed -i s/^10$/ten/ a; trunkline commit --amend", "two\nten\n"),
        ("sed -i s/two/2/ a; trunkline commit --amend", ""),
    ];
    for (amend, words) in amendments {
        let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
        in_work(&cluster, "sed -i s/^2$/two/ a; echo mine > b; trunkline draft save -m Mine");
        in_work(&cluster, amend);
        in_work(
            &cluster,
            "elsewhere 'sed -i s/^18$/bad/ a'; trunkline pull; elsewhere 'sed -i s/bad/18/ a'
            trunkline draft rebase d1; trunkline submit d2
            trunkline pull; echo next > c; trunkline land -m Next",
        );
        assert_eq!(cluster.shell("trunkline cat a | sed '/[0-9]/d'").ok(), words, "{amend}");
    }
}

#[test]
fn a_take_refuses_if_its_base_needs_the_path_of_an_ignored_file() {
    let cluster = Kind::Plain.in_new_cluster("mkdir app; echo config > app/.gitignore; echo 1 > a");
    cluster.shell("trunkline checkout sparse app; echo mine > sparse/app/config").ok();
    in_work(
        &cluster,
        "echo theirs > app/config; trunkline track app/config; trunkline land -m Config
        echo 2 > a; trunkline draft save -m Change",
    );
    let refusal = cluster.run_in("sparse", "draft take d1 --json").error_json(1);
    assert!(refusal["message"].as_str().unwrap().ends_with("- app/config"), "{refusal}");
    assert_eq!(cluster.read("sparse/app/config"), "mine\n");
}

/// Has another working copy take `version`, run `commands` and land the result.
fn land_another_version(cluster: &Cluster, version: &str, commands: &str) {
    let take = format!("trunkline checkout other; cd other; trunkline draft take {version}");
    cluster.shell(&format!("set -e; {take}; {commands}; trunkline land")).ok();
}

#[test]
fn a_change_that_was_undone_after_the_save_stays_undone_when_another_version_lands() {
    let undoings = [("sed -i s/bad/6/ a", "two\nnew\n"), ("seq 1 20 > a", "new\n")];
    for (undo, words) in undoings {
        let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
        in_work(
            &cluster,
            &format!(
                "sed -i 's/^2$/two/; s/^6$/bad/' a; echo mine > b; trunkline draft save -m Mine
                {undo}; trunkline commit --amend; elsewhere 'sed -i s/^18$/new/ a'; trunkline pull"
            ),
        );
        land_another_version(&cluster, "d1", "trunkline pull; touch c; trunkline commit --amend");
        assert_eq!(in_work(&cluster, "trunkline pull >&2; sed '/[0-9]/d' a"), words, "{undo}");
    }
}

#[test]
fn a_release_keeps_a_file_that_another_version_of_its_draft_replaced() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    in_work(&cluster, "echo mine > b; trunkline draft save -m Mine");
    land_another_version(&cluster, "d1", "echo theirs > b; trunkline commit --amend");
    in_work(&cluster, "trunkline pull");
    assert_eq!(cluster.run("release work").code(), 1);
    cluster.shell("rm -r work/.trunkline/displaced; trunkline release work").ok();
}

#[test]
fn a_backed_out_land_of_a_later_commit_does_not_come_back() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    in_work(
        &cluster,
        "sed -i s/^2$/two/ a; trunkline commit -m First
        sed -i s/^9$/bad/ a; echo bad > b; trunkline commit -m Second; trunkline draft save
        sed -i s/^18$/more/ a; trunkline commit --amend; elsewhere 'sed -i s/^2$/other/ a'",
    );
    let without_first = "trunkline pull || trunkline revert a; trunkline land
        trunkline backout 3; trunkline land; trunkline backout 2";
    land_another_version(&cluster, "d2", without_first);
    in_work(&cluster, "trunkline pull; trunkline land");
    let landed = "trunkline cat a | sed '/[0-9]/d'; trunkline cat b";
    assert_eq!(cluster.shell(landed).ok(), "two\nmore\nb\n");
}

#[test]
fn a_backed_out_land_of_a_copy_does_not_come_back_with_an_amendment_of_the_same_file() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    in_work(&cluster, "sed -i s/^2$/bad/ a; trunkline commit -m Feature");
    let copy = "cp -a work copy; cd copy; trunkline land; trunkline backout 2; trunkline land";
    cluster.shell(copy).ok();
    in_work(&cluster, "sed -i s/^9$/more/ a; trunkline commit --amend; trunkline pull");
    assert_eq!(in_work(&cluster, "sed '/[0-9]/d' a"), "more\n");
}

#[test]
fn a_submit_never_lands_the_draft_of_a_commit_that_the_user_has_emptied() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    in_work(
        &cluster,
        "echo unwanted > a; trunkline commit -m First; echo mine > b; trunkline draft save -m Second
        elsewhere 'echo theirs > a'; trunkline pull || trunkline revert a
        elsewhere 'seq 1 20 > a'; trunkline pull; trunkline draft rebase
        trunkline submit || { trunkline draft save; trunkline submit; }",
    );
    assert_eq!(cluster.shell("trunkline cat a | wc -l; trunkline cat b").ok(), "20\nmine\n");
}

/// Saves two commits to `a` as drafts. A colleague lands the second without the first, as the result
/// of the `sed` script `landed`, and backs it out.
fn second_commit_is_backed_out(kind: Kind, second: &str, landed: &str) -> Cluster {
    let cluster = kind.in_new_cluster(TWO_FILES);
    in_work(
        &cluster,
        &format!(
            "sed -i s/^4$/first/ a; trunkline commit -m First
            sed -i '{second}' a; trunkline commit -m Second; trunkline draft save
            elsewhere 'sed -i s/^4$/other/ a'"
        ),
    );
    let without_first = format!(
        "trunkline pull || {{ trunkline revert a; trunkline pull --continue || true; }}
        seq 20 | sed 's/^4$/other/; {landed}' > a; trunkline commit --amend; trunkline land
        trunkline backout 3; trunkline land; trunkline backout 2"
    );
    land_another_version(&cluster, "d2", &without_first);
    cluster
}

#[test]
fn a_backed_out_land_of_a_later_commit_does_not_come_back_if_it_had_a_further_edit() {
    for kind in Kind::all() {
        let cluster = second_commit_is_backed_out(kind, "s/^12$/bad/", "s/12/bad/; s/18/further/");
        in_work(&cluster, "trunkline pull; trunkline land");
        assert_eq!(cluster.shell("trunkline cat a | sed '/[0-9]/d'").ok(), "first\n", "{kind:?}");
    }
}

#[test]
fn a_saved_change_that_a_backed_out_land_has_replaced_is_kept_aside() {
    let cases =
        [("s/^5$/bad/", "s/^5$/bad/"), ("s/^12$/bad/; s/^15$/mine/", "s/12/bad/; s/18/further/")];
    for (second, landed) in cases {
        let cluster = second_commit_is_backed_out(Kind::Plain, second, landed);
        let ours = cluster.read("work/a");
        assert!(cluster.run_in("work", "pull").to_string().contains(".trunkline/displaced/"));
        in_work(&cluster, "trunkline land");
        assert_eq!(in_work(&cluster, "cat .trunkline/displaced/*/*-replaced/a"), ours);
        assert_eq!(cluster.run("release work").code(), 1);
        assert_eq!(cluster.shell("trunkline cat a | sed '/[0-9]/d'").ok(), "first\n", "{second}");
    }
}

/// Saves the commits of `mine` as drafts. A colleague runs `before`, lands the changes of `landed`
/// under the change id of the newest commit, and runs `after`.
fn another_version_lands(mine: &str, before: &str, landed: &str, after: &str) -> Cluster {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    in_work(&cluster, &format!("{mine}; trunkline commit -m Mine"));
    let saved = cluster.run_in("work", "draft save --json").json();
    let id = saved["drafts"].as_array().unwrap().last().unwrap()["id"].as_str().unwrap();
    cluster.shell(&format!("set -e; trunkline checkout other; cd other; {before}; {landed}")).ok();
    let status = cluster.run_in("other", "status --json").json();
    let change = |change: &serde_json::Value| {
        let path = change["path"].as_str().unwrap();
        match std::fs::read_to_string(cluster.path("other").join(path)) {
            Ok(text) => json!({"path": path, "text": text}),
            Err(_) => json!({"path": path, "delete": true}),
        }
    };
    let changes = Vec::from_iter(status["changes"].as_array().unwrap().iter().map(change));
    let draft = json!({"base": status["base"], "message": "Theirs", "changes": changes});
    let flags = ["-X", "PUT", "-H", "Content-Type: application/json", "-d", &draft.to_string()];
    let answer = cluster.curl(&cluster.leader(), &format!("/v1/draft/{id}"), &flags).json();
    let version = answer["version"].as_str().unwrap();
    let submit = format!("trunkline revert --all; trunkline submit {version}; trunkline pull");
    cluster.shell(&format!("set -e; cd other; {submit}; {after}")).ok();
    cluster
}

const BACK_OUT: &str = "trunkline backout head; trunkline land";

/// Pulls and lands, and gives the trunk's files, each with its lines that are no numbers.
fn trunk_after_landing(cluster: &Cluster) -> String {
    let words = "for f in $(trunkline ls); do echo $f: $(trunkline cat $f | sed /[0-9]/d); done";
    in_work(cluster, &format!("trunkline pull >&2; trunkline land >&2 || true; ({words}) | xargs"))
}

#[test]
fn a_backed_out_land_does_not_come_back_if_it_has_another_name_for_the_file() {
    let (edit_a, edit_c) = ("sed -i s/^5$/bad/ a", "sed -i s/^5$/bad/ c");
    let move_and_land = "mv a c; trunkline land -m Move";
    let move_again = "mv c d; trunkline land -m Again; trunkline backout 3; trunkline land";
    let after_a_move = format!("mv a c; trunkline commit -m Move; {edit_c}");
    let cases = [
        (edit_a, move_and_land, edit_c, BACK_OUT, "b: b c:\n"),
        (edit_a, move_and_land, edit_c, move_again, "b: b d:\n"),
        (&after_a_move, "true", edit_a, BACK_OUT, "b: b c:\n"),
        ("mv a c; trunkline commit -m Move; rm c", "true", "rm a", BACK_OUT, "b: b c:\n"),
        ("echo bad > new", "true", "echo bad > renamed", BACK_OUT, "a: b: b\n"),
    ];
    for (mine, before, landed, after, expected) in cases {
        let cluster = another_version_lands(mine, before, landed, after);
        // The change stays only as a conflict, which cannot land by itself.
        for command in ["pull", "land"] {
            assert_eq!(cluster.run_in("work", command).code(), 3, "{mine}; {after}");
        }
        in_work(&cluster, "trunkline revert --all");
        assert_eq!(trunk_after_landing(&cluster), expected, "{mine}; {after}");
    }
}

#[test]
fn a_backed_out_rename_of_a_file_that_an_older_commit_has_renamed_becomes_a_conflict() {
    let mine = "mv a c; trunkline commit -m Move; mv c d";
    let cluster = another_version_lands(mine, "true", "mv a d", BACK_OUT);
    assert_eq!(cluster.run_in("work", "pull --json").error_json(3)["paths"], json!(["c", "d"]));
}

#[test]
fn a_new_file_that_may_have_landed_under_another_name_becomes_a_conflict() {
    let (same, rewritten) = ("cp ../work/new renamed", "(echo bad; seq 50 60) > renamed");
    for (landed, after) in [(same, "true"), (rewritten, "true"), (rewritten, BACK_OUT)] {
        let cluster = another_version_lands("(echo bad; seq 5) > new", "true", landed, after);
        assert_eq!(cluster.run_in("work", "pull --json").error_json(3)["paths"], json!(["new"]));
        assert!(cluster.read("work/new").contains("bad\n1\n2\n3\n4\n5\n"));
        in_work(&cluster, "echo kept > new; trunkline resolve new; trunkline pull; trunkline land");
        assert_eq!(cluster.shell("trunkline cat new").ok(), "kept\n");
    }
}

#[test]
fn a_new_file_that_has_landed_in_place_of_another_file_becomes_a_conflict() {
    for after in ["true", BACK_OUT] {
        let cluster =
            another_version_lands("(echo bad; seq 5) > new", "true", "cp ../work/new b", after);
        assert_eq!(cluster.run_in("work", "pull --json").error_json(3)["paths"], json!(["new"]));
        assert!(cluster.read("work/new").contains("bad\n1\n2\n3\n4\n5\n"));
    }
    let cluster = another_version_lands("echo mine > new", "true", "echo other > b", "true");
    assert_eq!(cluster.run_in("work", "pull --json").error_json(3)["paths"], json!(["new"]));
    in_work(&cluster, "trunkline resolve new");
    assert_eq!(trunk_after_landing(&cluster), "a: b: other new: mine\n");
}

#[test]
fn lines_that_have_landed_in_another_file_become_a_conflict() {
    let new = "(echo bad; seq 5) > new";
    for (mine, landed, conflicts) in [
        (&*format!("{new}; rm b"), "cp ../work/new b", &["new"][..]),
        (&format!("{new}; echo mine >> b"), "cp ../work/new b", &["new"]),
        (&format!("{new}; seq 100 200 >> new"), "echo bad >> b", &["new"]),
        (&format!("{new}; cp new twin"), "cp ../work/new c", &["new", "twin"]),
        ("echo bad >> a; mv a new", "cp ../work/new b", &["a", "new"]),
        ("echo bad >> a", "echo bad >> b", &["a"]),
    ] {
        let cluster = another_version_lands(mine, "true", landed, BACK_OUT);
        let error = cluster.run_in("work", "pull --json").error_json(3);
        assert_eq!(error["paths"], json!(conflicts), "{mine}");
        assert_eq!(cluster.run_in("work", "land").code(), 3, "{mine}");
        assert!(cluster.read(&format!("work/{}", conflicts.last().unwrap())).contains("bad\n"));
    }
}

#[test]
fn a_land_of_half_of_a_rename_neither_copies_nor_deletes_the_file() {
    let edit = "sed -i s/^5$/five/ a";
    let cluster = another_version_lands(&format!("{edit}; mv a c"), "true", edit, "true");
    assert_eq!(cluster.run_in("work", "pull --json").error_json(3)["paths"], json!(["a", "c"]));
    in_work(&cluster, "rm a; trunkline resolve a c");
    assert_eq!(trunk_after_landing(&cluster), "b: b c: five\n");
    let cluster = another_version_lands("mv a c", "true", "cp a c", BACK_OUT);
    assert_eq!(cluster.run_in("work", "pull --json").error_json(3)["paths"], json!(["a", "c"]));
}

#[test]
fn an_edit_that_no_operation_has_recorded_conflicts_in_a_reattached_mount() {
    if !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster(TWO_FILES);
    cluster.run("backup safe").ok();
    in_work(
        &cluster,
        "elsewhere 'echo lost > b'; trunkline pull; echo mine >> a; trunkline status",
    );
    cluster.run("daemon stop").ok();
    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(cluster.run_in("work", "pull --reattach").code(), 3);
    assert!(cluster.read("work/a").contains("20\nmine\n=======\n1\n"));
}
