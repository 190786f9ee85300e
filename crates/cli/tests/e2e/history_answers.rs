//! `log`, `blame` and `diff` give right answers for drafts, branches, moves and unusual files.

use serde_json::{Value, json};

use crate::harness::Cluster;
use crate::review::Person;

fn logged(cluster: &Cluster, folder: &str, arguments: &str) -> Vec<String> {
    let log = cluster.run_in(folder, &format!("log --json {arguments}")).json();
    let message = |land: &Value| land["message"].as_str().unwrap().trim().to_owned();
    log["lands"].as_array().unwrap().iter().map(message).collect()
}

#[test]
fn a_drafts_checkout_is_blamed_as_it_is_on_disk_and_across_the_drafts_renames() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "gone\nkept\n"), ("old/b", "a line that moves\n")]);
    let files =
        [("a", "kept\nnew\n"), ("old/b", "-"), ("new/b", "a line that moves\n"), ("c", "added\n")];
    Person::named(&cluster, "ada").save("edit", &files);
    cluster.shell("trunkline checkout work --at d1; echo mine >> work/a").ok();
    let blame = |path: &str| {
        let blamed = cluster.run_in("work", &format!("blame --json {path}")).json();
        let line = |it: &Value| json!([it["text"], it["seq"], it["revision"]]);
        Value::from_iter(blamed["lines"].as_array().unwrap().iter().map(line))
    };
    assert_eq!(blame("a"), json!([["kept", 1, null], ["new", null, "d1"], ["mine", null, null]]));
    assert_eq!(blame("new/b"), json!([["a line that moves", 1, null]]));
    assert_eq!(blame("c"), json!([["added", null, "d1"]]));
    assert_eq!(logged(&cluster, "work", "new"), ["Start"]);
}

#[test]
fn a_folders_log_is_the_same_before_and_after_its_move_lands() {
    let cluster = Cluster::small();
    cluster.land(
        "Start",
        &[
            ("lib/a", "the first\n"),
            ("lib/b", "the second\n"),
            ("few/c", "the third\n"),
            ("old/d", "the fourth\n"),
        ],
    );
    let moves = "trunkline checkout work; cd work; mkdir part; mv lib/a part; mv old new
        mv few mixed; echo 1 > mixed/x; echo 2 > mixed/y";
    for step in [moves, "cd work; trunkline commit -m Move", "cd work; trunkline land"] {
        cluster.shell(step).ok();
        let is_followed = |folder| logged(&cluster, "work", folder).contains(&"Start".into());
        assert_eq!(["part", "mixed", "new"].map(is_followed), [false, true, true], "{step}");
    }
}

#[test]
fn a_range_up_to_the_head_stays_on_the_working_copys_branch() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "1")]);
    cluster.shell("trunkline branch create release; trunkline checkout work --at release").ok();
    cluster.land("Feature", &[("b", "1")]);
    let body = json!({"branch": "release", "base": 0, "message": "Fix"});
    Person::admin(&cluster).land_with("fix", &[("a", "2")], body).ok();
    assert_eq!(logged(&cluster, "work", "..head"), ["Fix", "Start"]);
    assert_eq!(logged(&cluster, "work", "release..head"), ["Feature"]);
    assert_eq!(logged(&cluster, "", "..head"), ["Feature", "Start"]);
}

#[test]
fn git_applies_the_patches_of_submodules_latin_1_and_a_link_that_becomes_a_folder() {
    let cluster = Cluster::small();
    let history = r"git init -q -b main old; cd old; git config user.name Ada; git config user.email a@b
        module() { mkdir -p $1; git update-index --add --cacheinfo 160000,$(printf $2%.0s {1..40}),$1; }
        ln -s somewhere link; module changed 1; module gone 2; git add -A; git commit -qm One
        mv link moved; mkdir link; echo a > link/a; printf 'Gr\xfc\xdfe\n' > text
        rmdir gone; module changed 3; module added 4; git add -A; git commit -qm Two
        cd ..; trunkline import git old";
    cluster.shell(history).ok();
    let from_json =
        r#"--json | jq -r '.changes[] | .patch_base64 // (.patch | @base64)' | base64 -d"#;
    for form in ["", from_json] {
        let apply = format!(
            "trunkline diff --from 1 --to 2 {form} > patch; cd old; git read-tree HEAD~1
            git apply --cached ../patch; test $(git write-tree) = $(git rev-parse HEAD:)"
        );
        cluster.shell(&apply).ok();
    }
    cluster.land("Binary", &[("image", "\0\n")]);
    assert!(cluster.run("diff --from 2 --stat").ok().ends_with("image (lines not counted)\n"));
}

#[test]
fn a_change_that_a_rebase_finds_landed_is_not_shown_as_reverted() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    cluster.land("Start", &[("conf", "insecure\n"), ("main", "one\n")]);
    ada.save("fix", &[("conf", "safe\n"), ("main", "two\n")]);
    cluster.land("The same", &[("conf", "safe\n")]);
    ada.act("fix", "rebase", json!({})).ok();
    for versions in ["d2 --from d1", "d1 --from d2"] {
        assert_eq!(cluster.run(&format!("draft diff {versions}")).ok(), "");
    }
    let page = String::from_utf8(cluster.get("cache-1", "/review/d2?against=d1").body).unwrap();
    assert!(page.contains("The same contents.") && !page.contains("insecure"), "{page}");
}

#[test]
fn a_range_leaves_out_what_its_start_has_through_imported_merges() {
    let cluster = Cluster::small();
    let history = r#"git init -q -b main old; cd old; git config user.name Ada; git config user.email a@b
        on() { git switch -q $1; echo $2 > $2; git add -A; git commit -qm $2; git tag $2; }
        merge() { git switch -q $1; git merge -q --no-ff -m $3 $2; git tag $3; }
        git commit -q --allow-empty -m Start; git branch stable; git branch lts
        on main va; on stable vb; merge stable main vc; on main vd; on lts ve; merge lts stable vf
        on stable vg; merge main lts vh; on lts vi
        trunkline import git . --ref main --branches stable --branches lts --tags"#;
    cluster.shell(history).ok();
    expect_ranges_as_in_git(&cluster, ["va", "vc", "vd", "vf", "vg", "vh", "vi"]);
}

#[test]
fn a_range_leaves_out_what_its_start_has_through_a_branch_that_was_not_imported() {
    let cluster = Cluster::small();
    let history = r#"git init -q -b main old; cd old; git config user.name Ada; git config user.email a@b
        on() { git checkout -q $1; echo $2 > $2; git add -A; git commit -qm $2; }
        through_topic() { on "--detach $2" topic-$3; git switch -q $1; git merge -q --no-ff -m $3 HEAD@{1}; git tag $3; }
        git commit -q --allow-empty -m Start; git branch stable
        on main a; through_topic stable main v1; on main b; git tag v2
        on stable c; through_topic main stable v3; on stable d; git tag v4
        trunkline import git . --ref main; trunkline import git . --ref main --branches stable --tags"#;
    cluster.shell(history).ok();
    expect_ranges_as_in_git(&cluster, ["v1", "v2", "v3", "v4"]);
}

#[test]
fn a_range_leaves_out_a_merged_commit_that_was_tagged_after_the_import() {
    let cluster = Cluster::small();
    let history =
        "git init -q -b main old; cd old; git config user.name Ada; git config user.email a@b
        commit() { for name; do git commit -q --allow-empty -m $name; done; }
        commit start; git switch -qc hotfix; commit a b c; git switch -q main
        git merge -q --no-ff -m Merge hotfix; git tag v3; trunkline import git . --ref main --tags
        git tag v1 hotfix^; git switch -q --detach hotfix~2; commit d; git tag v2
        trunkline import git . --ref main --tags";
    cluster.shell(history).ok();
    expect_ranges_as_in_git(&cluster, ["v1", "v2", "v3"]);
}

#[test]
fn a_range_leaves_out_a_merged_commit_that_reached_the_trunk_after_the_import() {
    let cluster = Cluster::small();
    let history =
        "git init -q -b main old; cd old; git config user.name Ada; git config user.email a@b
        commit() { for name; do git commit -q --allow-empty -m $name; done; }
        commit start; git switch -q --detach; commit a b c; topic=$(git rev-parse HEAD)
        git switch -qc stable main; git merge -q --no-ff -m Merge $topic; git tag v1
        trunkline import git . --ref main --branches stable --tags
        git switch -q main; git merge -q --ff-only $topic^; commit d; git tag v2
        trunkline import git . --ref main --branches stable --tags";
    cluster.shell(history).ok();
    expect_ranges_as_in_git(&cluster, ["v1", "v2"]);
}

#[test]
fn a_range_that_depends_on_the_unrecorded_part_of_a_large_merge_is_refused() {
    let cluster = Cluster::small();
    let history = r"git init -q -b main old; cd old; git config user.name Ada; git config user.email a@b
        git commit -q --allow-empty -m Start; git branch topic
        { printf 'reset refs/heads/topic\nfrom main\n'
          printf 'commit refs/heads/topic\ncommitter A <a@b> %s +0000\ndata 1\nx\n' $(seq 1100)
        } | git fast-import --quiet
        git merge -q --no-ff -m Merge topic; git tag v2; trunkline import git . --ref main --tags
        git tag v1 topic~1098; trunkline import git . --ref main --tags";
    cluster.shell(history).ok();
    let refusal = cluster.run("log v2..v1");
    assert!(refusal.code() == 1 && refusal.to_string().contains("start it at 1 "), "{refusal}");
    assert_eq!(logged(&cluster, "", "1..v1"), ["x", "x"]);
    assert_eq!(logged(&cluster, "", "v1..v2"), ["Merge"]);
}

fn expect_ranges_as_in_git<const N: usize>(cluster: &Cluster, tags: [&str; N]) {
    for range in tags.iter().flat_map(|start| tags.map(|end| format!("{start}..{end}"))) {
        let wanted =
            cluster.shell(&format!("git -C old log --first-parent --format=%s {range}")).ok();
        assert_eq!(logged(cluster, "", &range), Vec::from_iter(wanted.lines()), "{range}");
    }
}

#[test]
fn a_revision_or_a_typo_in_place_of_a_path_fails_before_anything_is_shown_or_changed() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "1\n")]);
    let work = "trunkline branch create stable; trunkline checkout work; cd work
        echo 1 > new; trunkline commit -m New; echo 2 > a";
    cluster.shell(work).ok();
    for command in [
        "log stable",
        "log new stable",
        "log head..head stable",
        "diff HEAD",
        "diff --stack a HEAD",
        "diff --from 1 a stable",
        "status HEAD",
        "revert a HEAD",
        "resolve HEAD",
        "track HEAD",
        "prefetch stable",
    ] {
        let run = cluster.shell(&format!("cd work; trunkline {command} > ../shown"));
        let name = command.rsplit(' ').next().unwrap();
        assert!(run.code() == 1 && run.to_string().contains(name), "{command}: {run}");
        assert_eq!(cluster.shell("cat shown work/a").ok(), "2\n", "{command}");
    }
    assert_eq!(cluster.shell("cd work; trunkline log --oneline new a | wc -l").ok(), "2\n");
}

#[test]
fn blame_goes_on_before_a_version_that_was_too_large() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("notes", "one\n")]);
    let mistake =
        "trunkline checkout work; cd work; seq -f %099g 90000 >> notes; trunkline land -m Grow
        echo one > notes; trunkline land -m Shrink";
    cluster.shell(mistake).ok();
    assert_eq!(cluster.run("blame --json notes").json()["lines"][0]["seq"], 1);
    assert!(cluster.run("blame notes --at 2").to_string().contains("8 MiB"));
}

#[test]
fn a_broken_ref_that_is_not_imported_does_not_fail_an_import() {
    let cluster = Cluster::small();
    let import = "git init -q -b main old; cd old; echo 1 > a; git add a
        git -c user.name=Ada -c user.email=a@b commit -qm Start; mkdir -p .git/refs/remotes/origin
        echo gone | git hash-object --stdin > .git/refs/remotes/origin/gone
        trunkline import git . --ref main; trunkline import git . --ref main --prefix lib";
    cluster.shell(import).ok();
}
