//! Release branches and tags, through the HTTP API, the commands, the web view and backups.

use insta::assert_snapshot;
use serde_json::{Value, json};

use crate::backups::{destroy_and_restore, first_object, object_file};
use crate::harness::{Cluster, needs};
use crate::review::{NONE, Person, Reply};
use crate::working_copy::transcript;

const BRANCH: &str = "release/1.0";
const IN_URL: &str = "release%2F1.0";

/// The branch starts at trunk 1, and the trunk has gone on to 2.
fn cluster_with_branch(cluster: Cluster) -> Cluster {
    let changes = json!([
        {"path": "lib/a", "text": "one\ntwo\n"},
        {"path": "old/run", "text": "run", "mode": "exec"},
    ]);
    cluster.land_changes("Start", changes);
    cluster.land("Later", &[("lib/a", "trunk\n"), ("new", "new")]);
    let created = cluster.run("branch create release/1.0 --at 1 --json").json();
    assert_eq!(created, json!({"name": BRANCH, "base": 1, "head": 0, "closed": false}));
    cluster
}

fn on_branch(base: u64) -> Value {
    json!({"branch": BRANCH, "base": base})
}

#[track_caller]
fn expect_landed(reply: Reply, seq: u64) {
    assert_eq!(reply.ok(), json!({"branch": BRANCH, "seq": seq}));
}

#[test]
fn a_branch_takes_lands_by_the_trunks_rule_and_every_node_reads_it() {
    let cluster = cluster_with_branch(Cluster::start());
    let ada = Person::named(&cluster, "ada");
    let fix = [("lib/a", "one\nfixed\n"), ("old/run", "faster")];
    expect_landed(ada.land_with("fix", &fix, on_branch(0)), 1);
    expect_landed(ada.land_with("fix", &fix, on_branch(0)), 1);
    expect_landed(ada.get(&format!("/v1/change/fix?branch={IN_URL}")), 1);
    ada.get("/v1/change/fix?fresh=true").refused(404, "not_found");
    let conflict =
        ada.land_with("late", &[("lib/a", "late")], on_branch(0)).refused(409, "conflict");
    assert_eq!((&conflict["paths"], &conflict["touched_by"]), (&json!(["lib/a"]), &json!([1])));
    for misfit in [("new", "-"), ("lib", "a file"), ("lib/a/b", "beneath a file")] {
        ada.land_with("misfit", &[misfit], on_branch(1)).refused(400, "invalid");
    }
    ada.land_with("early", &[], on_branch(2)).refused(400, "invalid");
    ada.land_with("lost", &[], json!({"branch": "other", "base": 0})).refused(404, "not_found");
    cluster.run("tag create v1.0.1 --at release/1.0 -m Fixed").ok();

    for (node, seq) in cluster.manifest().nodes.iter().zip(2..) {
        expect_landed(ada.land_with(&node.name, &[("last", &node.name)], on_branch(seq - 1)), seq);
        let read = |at: &str, path: &str| {
            String::from_utf8(cluster.get(&node.name, &format!("/v1/file/{at}/{path}")).body)
                .unwrap()
        };
        assert_eq!(read(IN_URL, "last"), node.name, "a bare name is never stale");
        assert_eq!(read("release%2F1.0@0", "lib/a"), "one\ntwo\n");
        assert_eq!(
            [read("release%2F1.0@1", "lib/a"), read("v1.0.1", "lib/a")],
            ["one\nfixed\n"; 2]
        );
        assert_eq!(cluster.get(&node.name, "/v1/head?min=2").json(), json!({"seq": 2}));
    }
    ada.get("/v1/tree/release%2F1.0@99/").refused(404, "not_found");
    let changeset = ada.get("/v1/changeset/v1.0.1").ok();
    assert_eq!(
        (&changeset["branch"], &changeset["changes"][1]["mode"]),
        (&json!(BRANCH), &json!("exec"))
    );
    assert_eq!(
        ada.get("/v1/blame/v1.0.1/lib/a").ok()["ranges"],
        json!([{"line": 1, "count": 1, "seq": 1}, {"line": 2, "count": 1, "branch": BRANCH, "seq": 1}])
    );
    assert_eq!(ada.get("/v1/diff/head/v1.0.1").ok()["to"], "release/1.0@1");
    assert_eq!(cluster.run("log --oneline --at release/1.0 lib").ok(), "release/1.0@1 \n1 Start\n");
    assert_eq!(cluster.run("log --json head..v1.0.1").json()["lands"].as_array().unwrap().len(), 1);
    assert_eq!(cluster.run("log --oneline v1.0.1..head").ok(), "2 Later\n");
    assert_eq!(cluster.run("show v1.0.1 -p --json").json()["branch"], BRANCH);
    assert_eq!(cluster.run("cat --at v1.0.1 lib/a").ok(), "one\nfixed\n");
    assert_eq!(cluster.run("head").ok(), "2\n");

    cluster.run("branch close release/1.0").ok();
    ada.land_with("closed", &[("x", "x")], on_branch(1)).refused(400, "invalid");
    ada.save_with("closed", &[("x", "x")], on_branch(1)).refused(400, "invalid");
    expect_landed(ada.land_with("fix", &fix, on_branch(0)), 1);
}

#[test]
fn names_are_permanent_and_only_release_owners_give_them() {
    let cluster = cluster_with_branch(Cluster::small());
    let (admin, [ada, rita]) =
        (Person::admin(&cluster), ["ada", "rita"].map(|name| Person::named(&cluster, name)));
    let once = json!({"at": BRANCH, "retry_id": "once"});
    let early = json!({"at": BRANCH, "retry_id": "early"});
    rita.send("PUT", "/v1/tag/v1", &early).refused(403, "forbidden");
    cluster.land(
        "Policy",
        &[("POLICY", "release_owners = ['@release']\n[groups]\nrelease = ['rita']")],
    );
    // A delayed copy of a refused request must not take effect.
    rita.send("PUT", "/v1/tag/v1", &early).refused(409, "policy");
    let tag = rita.send("PUT", "/v1/tag/v1", &once).ok();
    assert_eq!(tag["at"], "release/1.0@0");
    assert_eq!(rita.send("PUT", "/v1/tag/v1", &once).ok(), tag);
    assert_eq!(ada.get("/v1/tags").ok(), json!({"tags": [tag], "next": null}));
    ada.send("PUT", "/v1/branch/mine", &Value::Null).refused(403, "forbidden");
    ada.send("POST", &format!("/v1/branch/{IN_URL}/close"), &Value::Null).refused(403, "forbidden");
    rita.send("DELETE", "/v1/tag/v1", &Value::Null).refused(403, "forbidden");
    admin.send("DELETE", "/v1/tag/v1", &Value::Null).ok();
    ada.get("/v1/tree/v1/").refused(404, "not_found");
    for path in ["tag/v1", "branch/V1", "branch/release"] {
        rita.send("PUT", &format!("/v1/{path}"), &Value::Null).refused(409, "conflict");
    }
    for (name, at) in [("main", json!(1)), ("d7", json!(1)), ("a", json!(99)), ("a", json!(BRANCH))]
    {
        rita.send("PUT", &format!("/v1/branch/{name}"), &json!({"at": at})).refused(400, "invalid");
    }
    assert_snapshot!(cluster.run("branch list"), @"release/1.0  from trunk 1  0 lands");
    assert_eq!(cluster.run("tag list --json").json(), json!({"tags": []}));

    let cut = json!({"retry_id": "cut"});
    let branch = rita.send("PUT", "/v1/branch/next", &cut).ok();
    cluster.land("Hand over", &[("POLICY", "release_owners = ['ada']")]);
    assert_eq!(rita.send("PUT", "/v1/branch/next", &cut).ok(), branch);
}

#[test]
fn a_change_to_a_branch_needs_the_present_owners_and_a_release_owner() {
    let cluster = cluster_with_branch(Cluster::small());
    let admin = Person::admin(&cluster);
    let [ada, olga, rita] = ["ada", "olga", "rita"].map(|name| Person::named(&cluster, name));
    expect_landed(ada.land_with("own", &[("POLICY", "release_owners = ['ada']")], on_branch(0)), 1);
    cluster.land(
        "Policy",
        &[("POLICY", "release_owners = ['rita']"), ("lib/POLICY", "owners = ['olga']")],
    );
    assert_eq!(
        ada.land_with("a", &[("old/x", "1")], on_branch(1)).needs(),
        ["approval of old/x from rita"]
    );
    assert_eq!(
        rita.land_with("b", &[("lib/a", "1")], on_branch(1)).needs(),
        ["approval of lib/a from olga"]
    );

    let save = |text| {
        ada.save_with("fix", &[("lib/a", text)], on_branch(1)).ok()["version"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    assert_eq!(rita.vote("fix", &save("first"), "approve"), ["approval of lib/a from olga"]);
    let version = save("second");
    assert_eq!(olga.vote("fix", &version, "approve"), ["approval of lib/a from rita"]);
    assert_eq!(ada.submit("fix").needs(), ["approval of lib/a from rita"]);
    ada.save_with("fix", &[("lib/a", "second")], json!({})).refused(400, "invalid");
    ada.check("fix", "test", &format!("2+{version}"), true).refused(400, "invalid");
    ada.check("fix", "test", &format!("{BRANCH}@1+{version}"), true).ok();
    expect_landed(rita.land_with("c", &[("old/x", "1")], on_branch(1)), 2);
    assert_eq!(cluster.run(&format!("ls -R --at {BRANCH}+{version} old")).ok(), "run\nx\n");
    assert_eq!(cluster.run(&format!("cat --at {version} lib/a")).ok(), "second");
    // The same id is another change on the trunk, and does not end the draft.
    assert_eq!(ada.land("fix", &[("free", "1")]).ok(), json!({"seq": 4}));
    assert_eq!(rita.vote("fix", &version, "approve"), NONE);
    assert_eq!(ada.act("fix", "rebase", Value::Null).ok()["versions"][2]["base"], 2);
    expect_landed(ada.act("fix", "submit", json!({"retry_id": "again"})), 3);
    let draft = ada.draft("fix");
    assert_eq!((&draft["branch"], &draft["seq"]), (&json!(BRANCH), &json!(3)));

    let saved = ada.save_with("other", &[("old/y", "1")], on_branch(3)).ok();
    assert_eq!(admin.vote("other", saved["version"].as_str().unwrap(), "approve"), NONE);
    expect_landed(ada.submit("other"), 4);
    rita.save_with("shared", &[("old/z", "1")], on_branch(4)).ok();
    assert_eq!(rita.own_needs("shared"), NONE);
    ada.save_with("shared", &[("old/z", "2")], on_branch(4)).ok();
    assert_eq!(rita.own_needs("shared"), ["approval of old/z from rita"]);
}

#[test]
fn a_backup_brings_back_branches_tags_and_their_drafts() {
    let cluster = cluster_with_branch(Cluster::small());
    let admin = Person::admin(&cluster);
    admin.land_with("fix", &[("lib/a", "only on the branch"), ("old/run", "-")], on_branch(0)).ok();
    cluster.run("backup safe").ok();
    for id in ["landed", "open"] {
        admin.save_with(id, &[(id, id)], on_branch(1)).ok();
    }
    admin.submit("landed").ok();
    cluster.run("backup safe").ok();
    let more = "trunkline tag create v1 --at release/1.0; trunkline tag create gone; trunkline tag delete gone
        trunkline branch create old; trunkline branch close old; trunkline backup safe; trunkline verify --backup safe";
    cluster.shell(more).ok();
    let everything = |cluster: &Cluster| {
        ["branch list", "tag list", "log -p --at v1", "draft show landed", "draft show open"]
            .map(|command| cluster.run(&format!("{command} --json")).json())
    };
    let before = everything(&cluster);

    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(everything(&cluster), before);
    let admin = Person::admin(&cluster);
    admin.send("PUT", "/v1/tag/gone", &Value::Null).refused(409, "conflict");
    admin.land_with("late", &[("lib/a", "late")], on_branch(0)).refused(409, "conflict");
    expect_landed(admin.submit("open"), 3);
    cluster.shell("trunkline verify; trunkline backup safe --take-over").ok();
    std::fs::remove_file(object_file(&cluster, "safe", first_object("only on the branch")))
        .unwrap();
    let damage = cluster.run("verify --backup safe").to_string();
    assert!(damage.contains("of land release/1.0@1"), "{damage}");
}

#[test]
fn the_web_view_lists_and_browses_branches_and_tags() {
    let cluster = cluster_with_branch(Cluster::small());
    Person::admin(&cluster).land_with("fix", &[("lib/a", "one\nfixed\n")], on_branch(0)).ok();
    cluster.run("tag create v1 --at release/1.0 -m <b>").ok();
    for (page, text) in [
        ("/branches", "/tree/release%2F1.0"),
        ("/tags", "&lt;b&gt;"),
        ("/tree/v1/lib/a", "value=\"release/1.0@1\""),
        ("/log/release%2F1.0", "/change/~1@1"),
        ("/change/~1@1", "on the branch release/1.0"),
        ("/blame/v1/lib/a", "fixed"),
        ("/go?to=/tree/0/lib/a&at=release%2F1.0", "fixed"),
    ] {
        let body = String::from_utf8(cluster.curl("cache-1", page, &["--location"]).body).unwrap();
        assert!(body.contains(text), "{page} lacks {text}: {body}");
    }
}

#[test]
fn a_working_copy_of_a_branch_pulls_lands_and_saves_drafts_there() {
    crate::harness::hide_mounts_from_other_tests();
    let cluster = cluster_with_branch(Cluster::small());
    let mut makers = vec!["checkout --method plain"];
    makers.extend(needs::overlays().then_some("checkout --method overlay"));
    makers.extend(needs::fuse().then_some("mount"));
    for (maker, round) in makers.into_iter().zip(0..) {
        let (folder, head) = (format!("copy-{round}"), 3 * round);
        let made = cluster.run(&format!("{maker} {folder} --at {BRANCH} --json")).json();
        assert_eq!((&made["branch"], &made["seq"]), (&json!(BRANCH), &json!(head)));
        Person::admin(&cluster).land_with(&folder, &[("theirs", &folder)], on_branch(head)).ok();
        let script = format!(
            "cd {folder}; test ! -e new; echo {round} > ours; trunkline land -m Direct --json; trunkline pull >&2
            grep -q {folder} theirs; echo {round} > reviewed; trunkline commit -m Reviewed >&2
            trunkline draft save >&2; trunkline submit; trunkline pull >&2; trunkline status --json"
        );
        let output = cluster.shell(&script).ok();
        let [direct, submitted, status] = Vec::from_iter(output.lines())[..] else {
            panic!("{output}")
        };
        assert_eq!(direct.parse::<Value>().unwrap(), json!({"branch": BRANCH, "seq": head + 2}));
        assert_eq!(submitted, format!("Landed as {BRANCH}@{}.", head + 3));
        let status: Value = status.parse().unwrap();
        assert_eq!(
            [&status["branch"], &status["base"], &status["commits"]],
            [&json!(BRANCH), &json!(head + 3), &json!([])]
        );
    }
    assert_eq!(cluster.run("head").ok(), "2\n");
    let reads = ["cat lib/a", "ls -R", "diff --from release/1.0"];
    assert_eq!(
        reads.map(|command| cluster.run_in("copy-0", command).ok()),
        ["one\ntwo\n", "lib/a\nold/run\nours\nreviewed\ntheirs\n", ""]
    );
    assert_eq!(cluster.run_in("copy-0", "tag create unclear").code(), 2);
    assert!(cluster.run_in("copy-0", "backout 2").to_string().contains("not in the history"));
    let script = "trunkline checkout trunk >&2; cd trunk; touch open; trunkline commit -m Open >&2; trunkline draft save";
    let take = format!("draft take {}", cluster.shell(script).ok().split(' ').nth(1).unwrap());
    for (folder, command) in
        [("copy-0", "pull --to 2"), ("copy-0", &take), ("trunk", "pull --to release/1.0")]
    {
        assert!(
            cluster.run_in(folder, command).to_string().contains("and cannot move to"),
            "{command}"
        );
    }
    cluster.run("down --dir cluster").ok();
    assert!(cluster.run_in("copy-0", "op log").ok().contains("land as release/1.0@2\n"));
    assert!(cluster.run_in("copy-0", "status").ok().starts_with("Based on release/1.0@3."));
}

#[test]
fn a_pick_merges_a_land_of_another_history_and_follows_renames_on_both_sides() {
    crate::harness::hide_mounts_from_other_tests();
    for maker in ["checkout"].into_iter().chain(needs::fuse().then_some("mount")) {
        let cluster = Cluster::small();
        let history = format!(
            "trunkline checkout trunk; cd trunk; seq 30 > first; trunkline land -m Start
            trunkline branch create {BRANCH} --at 1; mv first second; trunkline land -m Rename
            sed -i s/^2$/two/ second; trunkline land -m Feature
            sed -i s/^20$/fixed/ second; echo test > test; trunkline land -m Fix
            sed -i s/^two$/TWO/ second; trunkline land -m Shout
            cd ..; trunkline {maker} hotfix --at {BRANCH}; cd hotfix; mv first third; trunkline land -m Move"
        );
        cluster.shell(&history).ok();
        insta::allow_duplicates! { assert_snapshot!(transcript(&cluster, "hotfix", r"
            trunkline pick 4
            trunkline land
            ls; grep [a-z] third
            trunkline show release/1.0 | grep Picked
            trunkline pick 4
            trunkline pick release/1.0@0
            trunkline pick 5 2> /dev/null
            sed -n 2,8p third
            trunkline undo > /dev/null; trunkline status
            trunkline pick 5 2> /dev/null
            seq 30 | sed 's/^20$/fixed/; s/^10$/ten/' > third; trunkline pull --continue > /dev/null; trunkline land
            cd ../trunk; trunkline pick release/1.0 -m Forward; trunkline land; grep [a-zA-Z] second
            trunkline show 6 | grep Picked
        "), @r"
        $ trunkline pick 4
        Committed <id> Fix (2 files).
        $ trunkline land
        Landed as release/1.0@2.
        $ ls; grep [a-z] third
        test
        third
        fixed
        $ trunkline show release/1.0 | grep Picked
            Picked-from: trunk 4
        $ trunkline pick 4
        Error: this working copy already has everything that trunk 4 changed
        [exit 1]
        $ trunkline pick release/1.0@0
        Error: no change has landed as release/1.0@0
        [exit 1]
        $ trunkline pick 5 2> /dev/null
        [exit 3]
        $ sed -n 2,8p third
        <<<<<<< ours (commit 1 of 1: Shout)
        TWO
        =======
        2
        >>>>>>> theirs (land release/1.0@2 by admin: Fix; also land release/1.0@1)
        3
        4
        $ trunkline undo > /dev/null; trunkline status
        Based on release/1.0@2.
        Nothing to commit.
        $ trunkline pick 5 2> /dev/null
        [exit 3]
        $ seq 30 | sed 's/^20$/fixed/; s/^10$/ten/' > third; trunkline pull --continue > /dev/null; trunkline land
        Landed as release/1.0@3.
        $ cd ../trunk; trunkline pick release/1.0 -m Forward; trunkline land; grep [a-zA-Z] second
        Committed <id> Forward (1 file).
        Landed as 6.
        TWO
        ten
        fixed
        $ trunkline show 6 | grep Picked
            Picked-from: release/1.0@3
        "); }
    }
}

#[test]
fn a_working_copy_of_a_lost_branch_does_not_join_the_branch_that_gets_its_number() {
    crate::harness::hide_mounts_from_other_tests();
    for maker in ["checkout"].into_iter().chain(needs::fuse().then_some("mount")) {
        let cluster = cluster_with_branch(Cluster::small());
        let work = format!(
            "trunkline backup safe; trunkline branch create lost
            trunkline {maker} kept --at {BRANCH}; trunkline {maker} lost --at lost
            for copy in kept lost; do (cd $copy; echo fix > fix; trunkline commit -m Fix); done
            trunkline daemon stop"
        );
        cluster.shell(&work).ok();
        let cluster = destroy_and_restore(cluster, "safe");
        for before in ["branch list", "branch create other"] {
            cluster.run(before).ok();
            let refusal = cluster.run_in("lost", "pull --reattach").to_string();
            assert!(refusal.contains("has lost this working copy's branch, lost"), "{refusal}");
            assert!(refusal.contains("the files of each local commit are in"), "{refusal}");
        }
        assert_ne!(cluster.run_in("lost", "land").code(), 0);
        cluster.run_in("kept", "pull --reattach").ok();
        assert_eq!(cluster.run_in("kept", "land").ok(), "Landed as release/1.0@1.\n");
    }
}

#[test]
fn after_a_restore_an_administrator_backs_a_draft_again_and_nobody_else_is_promoted() {
    let cluster = cluster_with_branch(Cluster::small());
    cluster.land("Policy", &[("POLICY", "release_owners = ['rita']")]);
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    let admin = Person::admin(&cluster);
    for (id, voter) in [("approved", &admin), ("liked", &olga)] {
        let saved = ada.save_with(id, &[(id, id)], on_branch(0)).ok();
        voter.vote(id, saved["version"].as_str().unwrap(), "approve");
    }
    admin.save_with("own", &[("own", "own")], on_branch(0)).ok();
    cluster.run("backup safe").ok();

    let cluster = destroy_and_restore(cluster, "safe");
    let ada = Person::named(&cluster, "ada");
    Person::named(&cluster, "olga").vote("liked", &ada.newest("liked"), "approve");
    for id in ["liked", "approved", "own"] {
        assert_eq!(ada.submit(id).needs(), [format!("approval of {id} from rita")]);
    }
    Person::admin(&cluster).vote("approved", &ada.newest("approved"), "approve");
    expect_landed(ada.submit("approved"), 1);
}

#[test]
fn picking_or_backing_out_a_rename_moves_the_branchs_own_edits_along() {
    let cluster = Cluster::small();
    let history = "trunkline checkout trunk; cd trunk; seq 30 > old; trunkline land -m Start
        trunkline branch create rel; mv old new; sed -i s/^2$/trunk/ new; trunkline land -m Rename
        cd ..; trunkline checkout hotfix --at rel; cd hotfix; sed -i s/^10$/branch/ old; trunkline land -m Own";
    cluster.shell(history).ok();
    let pick = "cd hotfix; trunkline pick 2 >&2; grep -H [a-z] *";
    assert_eq!(cluster.shell(pick).ok(), "new:trunk\nnew:branch\n");
    let backout = "cd hotfix; sed -i s/^20$/later/ new; trunkline land -m Later >&2
        trunkline backout rel@2 >&2; grep -H [a-z] *";
    assert_eq!(cluster.shell(backout).ok(), "old:branch\nold:later\n");
}

#[test]
fn a_retry_on_a_branch_gets_its_number_whatever_its_base() {
    let cluster = cluster_with_branch(Cluster::small());
    let ada = Person::named(&cluster, "ada");
    for base in [0, 1, 9] {
        expect_landed(
            ada.land_with("fix", &[("lib/a", "-"), ("old/run", "new")], on_branch(base)),
            1,
        );
    }
    ada.land_with("fix", &[("old/run", "other")], on_branch(1)).refused(409, "change_id_reused");
}

#[test]
fn a_branch_with_an_accent_can_be_read_over_http() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("lib/a", "one\n")]);
    cluster.run("branch create zürich").ok();
    for page in ["file/NAME/lib/a", "tree/NAME/lib", "log/NAME/lib", "diff/0/NAME/lib"] {
        let address = format!("/v1/{}", page.replace("NAME", "z%C3%BCrich"));
        let answer =
            String::from_utf8(cluster.curl("cache-1", &address, &["--include"]).body).unwrap();
        assert!(answer.contains("trunkline-revision: z%C3%BCrich@0"), "{answer}");
    }
}
