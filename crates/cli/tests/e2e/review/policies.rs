//! What a `POLICY` file requires, on every way in.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;

use super::{NONE, Person};
use crate::backups::destroy_and_restore;
use crate::harness::{Cluster, wait_until};

#[test]
fn a_malformed_policy_is_refused_even_from_an_administrator() {
    let cluster = Cluster::small();
    let admin = Person::admin(&cluster);
    for text in
        ["Be nice.", "owner = ['a']", "approvals = -1", "owners = ['@nobody']", "[groups]\ng = []"]
    {
        let refusal =
            admin.land_with("bad", &[("lib/POLICY", text)], json!({"override": "Anyway"}));
        assert!(
            refusal.refused(400, "invalid")["message"].as_str().unwrap().contains("lib/POLICY")
        );
    }
    admin.save_with("bad", &[("POLICY", "Be nice.")], json!({})).refused(400, "invalid");
    let link = json!([{"path": "POLICY", "text": "approvals=0", "mode": "symlink"}]);
    admin
        .send("POST", "/v1/land", &json!({"change_id": "link", "base": 0, "changes": link}))
        .refused(400, "invalid");
    assert_eq!(admin.head(), 0);
    admin.land("other names", &[("A_POLICY", "Be nice."), ("policy", "?"), ("POLICY/x", "?")]).ok();
}

#[test]
fn nobody_approves_their_own_change_under_another_token() {
    let cluster = Cluster::small();
    let [ada, olga, agent] =
        ["ada", "olga", "agent --for olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("lib/POLICY", "owners = ['olga', 'agent', 'pat']")]);
    let version = agent.save("by-agent", &[("lib/a", "1")]);
    assert_eq!(olga.vote("by-agent", &version, "approve"), ["approval of lib/a from pat"]);
    let version = olga.save("by-olga", &[("lib/a", "1")]);
    assert_eq!(agent.vote("by-olga", &version, "approve"), ["approval of lib/a from agent,pat"]);

    // Saving a version makes an owner an author, whose earlier approval no longer counts.
    let version = ada.save("by-ada", &[("lib/a", "1")]);
    assert_eq!(olga.vote("by-ada", &version, "approve"), NONE);
    olga.save("by-ada", &[("lib/a", "1"), ("other", "1")]);
    assert_eq!(ada.submit("by-ada").needs(), ["approval of lib/a from agent,pat"]);

    // An administrator of some paths can create a token with any name.
    let limited = Person::named(&cluster, "team --role admin --path lib");
    let create = format!(
        "TRUNKLINE_TOKEN={} trunkline token create --name pat --role land --path lib",
        limited.token
    );
    let forged = Person { token: cluster.shell(&create).ok().trim().into(), ..limited };
    assert_eq!(forged.vote("by-ada", &version, "approve"), ["approval of lib/a from agent,pat"]);
}

#[test]
fn a_block_holds_until_it_is_withdrawn_or_an_administrator_overrides() {
    let cluster = Cluster::small();
    let [ada, olga, pat, sam] =
        ["ada", "olga", "pat", "sam"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("POLICY", "owners = ['@leads']\n[groups]\nleads = ['olga', 'pat']")]);
    ada.save("x", &[("a", "1")]);
    olga.vote("x", "d1", "block");
    ada.save("x", &[("a", "2")]);
    sam.vote("x", "d2", "block");
    assert_eq!(pat.vote("x", "d2", "approve"), ["unblock of a from olga"]);
    assert_eq!(olga.vote("x", "d1", "withdraw"), NONE);
    assert_eq!(pat.vote("x", "d2", "withdraw"), ["approval of a from olga,pat"]);

    let admin = Person::admin(&cluster);
    admin.submit("x").refused(409, "policy");
    ada.act("x", "submit", json!({"override": "Trust me"})).refused(403, "forbidden");
    admin.act("x", "submit", json!({"override": " "})).refused(400, "invalid");
    admin.act("x", "submit", json!({"override": "The site is down", "version": "d2"})).ok();
    assert_eq!(ada.get("/v1/changeset/2").ok()["override"], "The site is down");
    assert_eq!(
        ada.draft("x")["events"].as_array().unwrap().last().unwrap()["override"],
        "The site is down"
    );
}

#[test]
fn a_policy_file_needs_every_policy_above_and_beneath_it() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    let files = [
        ("lib/POLICY", "owners = ['olga']"),
        ("lib/sub/POLICY", "owners = ['sam']\ninherit = false"),
    ];
    cluster.land("First", &[("other/POLICY", "")]);
    ada.land("first", &files).ok();
    assert_eq!(ada.land("first", &files).ok()["seq"], 2, "a retry is not judged by its own policy");
    let takeover = ada.land("root", &[("POLICY", "owners = ['ada']")]);
    assert_eq!(takeover.needs(), ["approval of POLICY from olga", "approval of POLICY from sam"]);
    assert_eq!(ada.land("drop", &[("lib/sub/POLICY", "-")]).needs().len(), 2);
    ada.land("elsewhere", &[("lib2/POLICY", "owners = ['ada']")]).ok();

    // The policy before the land governs, also for the later changes of a stack.
    let version = ada.save("open", &[("lib/POLICY", "approvals = 0"), ("lib/a", "1")]);
    assert_eq!(olga.vote("open", &version, "approve"), ["approval of lib/POLICY from sam"]);
    Person::admin(&cluster)
        .land("admin", &[("lib/POLICY", "-"), ("lib/a", "1")])
        .refused(409, "policy");
    Person::admin(&cluster).land("admin", &[("lib/POLICY", "-")]).ok();
    ada.land("free", &[("lib/a", "1")]).ok();
}

#[test]
fn working_copies_stacks_large_lands_and_backouts_are_all_judged() {
    let cluster = Cluster::small();
    let policy = "owners = ['olga']\ndirect = ['bot']\nmax_file_bytes = 100";
    cluster.land("Before", &[("lib/a", "1\n")]);
    cluster.land("Policy", &[("lib/POLICY", policy)]);
    let [ada, bot] = ["ada", "bot"].map(|name| Person::named(&cluster, name));
    bot.land("direct", &[("lib/b", "1")]).ok();
    assert_eq!(
        bot.land("large", &[("lib/b", &"x".repeat(101))]).needs(),
        ["smaller_file of lib/b from "]
    );

    let ways = [
        "echo 2 > lib/a; trunkline land -m Edit",
        "echo 1 > free; trunkline commit -m Free; rm lib/a; trunkline land -m Delete",
        "mv lib/a moved; trunkline land -m Move",
        "head -c 5000000 /dev/urandom > lib/large; trunkline land -m Large",
        "trunkline backout 3; trunkline land",
    ];
    for (number, way) in ways.into_iter().enumerate() {
        let script = format!(
            "export TRUNKLINE_TOKEN={}; trunkline checkout w{number}; cd w{number}; {way} 2>&1 || echo exit $?",
            ada.token
        );
        let output = cluster.shell(&script).ok();
        assert!(
            output.contains("1 approval from an owner") && output.ends_with("exit 1\n"),
            "{output}"
        );
    }
    assert_eq!(ada.head(), 3);
}

#[test]
fn policies_survive_a_restart_a_new_disk_and_a_restore() {
    let cluster = Cluster::start();
    cluster.land(
        "Policy",
        &[("lib/POLICY", "owners = ['olga']"), ("old/POLICY", "owners = ['olga']")],
    );
    cluster.land_changes("Lift", json!([{"path": "old/POLICY", "delete": true}]));
    let check = |cluster: &Cluster, id: &str| {
        for node in cluster.names("replica") {
            let body =
                json!({"change_id": "no", "base": 2, "changes": [{"path": "lib/a", "text": ""}]});
            wait_until("the replica refuses", || {
                let status = cluster.post(&node, "/v1/land", &body).status;
                assert_ne!(status, 200);
                status == 409
            });
        }
        Person::named(cluster, "ada").land(id, &[("old/a", id)]).ok();
    };
    cluster.wipe("replica-1");
    cluster.restart();
    check(&cluster, "wiped");
    cluster.run("down --dir cluster").ok();
    cluster.restart();
    check(&cluster, "restarted");
    cluster.run("backup safe").ok();
    check(&destroy_and_restore(cluster, "safe"), "restored");
}

#[test]
fn imported_history_may_hold_any_file_named_policy() {
    let cluster = Cluster::small();
    let history =
        "git init -q repo; cd repo; git config user.name Ada; git config user.email ada@example.com
        mkdir legal lib; echo 'Be nice.' > legal/POLICY; echo \"owners = ['olga']\" > lib/POLICY
        git add -A; git commit -qm First; trunkline import git .
        echo 1 > lib/a; git add -A; git commit -qm Second; trunkline import git .";
    cluster.shell(history).ok();
    let ada = Person::named(&cluster, "ada");
    assert_eq!(
        ada.land("x", &[("lib/a", "2"), ("legal/terms", "1")]).needs(),
        ["approval of lib/a from olga"]
    );
    ada.land("y", &[("legal/terms", "1")]).ok();
}

#[test]
fn a_large_land_gets_through_while_its_own_policy_keeps_changing() {
    let cluster = Cluster::small();
    let [ada, bot] = ["ada", "bot"].map(|name| Person::named(&cluster, name));
    let paths = Vec::from_iter((0..20_000).map(|n| format!("lib/{}/file-{n}", n % 200)));
    let files = Vec::from_iter(paths.iter().map(|path| (path.as_str(), "the same")));
    let body = json!({"base": 0, "change_id": "sweep", "changes": super::changes(&files)});
    cluster.write("sweep.json", body.to_string());
    let body = format!("@{}", cluster.path("sweep.json").display());
    cluster.land("First", &[("other/POLICY", "")]);
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for folder in 0..4 {
            let (ada, is_over) = (&ada, &is_over);
            scope.spawn(move || {
                for round in (0..5000).take_while(|_| !is_over.load(Relaxed)) {
                    let (path, text) = (format!("lib/{folder}/POLICY"), format!("# {round}"));
                    ada.land(&format!("edit {folder} {round}"), &[(&path, &text)]).ok();
                }
            });
        }
        wait_until("the policies are changing", || ada.head() > 8);
        let answer = cluster.curl(
            "replica-1",
            "/v1/land",
            &["--oauth2-bearer", &bot.token, "--json", &body],
        );
        is_over.store(true, Relaxed);
        assert_eq!(answer.status, 200, "{}", answer.json());
    });
}

#[test]
fn a_large_land_gets_through_while_other_policies_keep_changing() {
    let cluster = Cluster::start();
    let (admin, bot) = (Person::admin(&cluster), Person::named(&cluster, "bot"));
    cluster.land("Start", &[("lib/POLICY", "owners = ['olga']\ndirect = ['bot']")]);
    let land_at = |node: &str, who: &Person, id: &str, files: &[(&str, &str)]| {
        let land = json!({"change_id": id, "base": who.head(), "changes": super::changes(files)});
        cluster.write(id, land.to_string());
        let body = format!("@{}", cluster.path(id).display());
        wait_until("the land is accepted", || {
            let arguments = ["--oauth2-bearer", &who.token, "--json", &body];
            let status = cluster.curl(node, "/v1/land", &arguments).status;
            assert!([0, 200, 429, 503].contains(&status), "{id} got {status}");
            status == 200
        });
    };
    wait_until("it has the policy", || cluster.get("replica-1", "/v1/head?min=1").status == 200);
    let paths = Vec::from_iter((0..40_000).map(|n| format!("lib/{}/file-{n}", n % 200)));
    let files = Vec::from_iter(paths.iter().map(|path| (path.as_str(), "the same")));
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for team in 0..4 {
            let (admin, is_over, land_at) = (&admin, &is_over, &land_at);
            scope.spawn(move || {
                for round in (0..1000).take_while(|_| !is_over.load(Relaxed)) {
                    let (path, text) =
                        (format!("team-{team}/POLICY"), format!("approvals = {round}"));
                    land_at("replica-2", admin, &format!("edit-{team}-{round}"), &[(&path, &text)]);
                }
            });
        }
        wait_until("the policies are changing", || admin.head() > 8);
        // This replica judges nothing else, so its counter tells only of the large land.
        land_at("replica-1", &bot, "sweep", &files);
        is_over.store(true, Relaxed);
    });
    assert_eq!(cluster.metric("replica-1", "trunkline_lands_judged_again_total"), 0);
}

#[test]
fn a_block_also_stops_a_direct_land_of_the_draft() {
    let cluster = Cluster::small();
    let [ada, olga, sam] = ["ada", "olga", "sam"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("POLICY", "owners = ['olga']\napprovals = 0")]);
    let version = ada.save("x", &[("a", "1")]);
    olga.vote("x", &version, "block");
    sam.vote("x", &version, "block");
    assert_eq!(ada.land("x", &[("a", "1")]).needs(), ["unblock of a from olga"]);
    olga.vote("x", &version, "withdraw");
    ada.land_with("x", &[("a", "1")], json!({"retry_id": "unblocked"})).ok();
}

#[test]
fn a_page_of_drafts_ends_early_if_many_policies_govern_them() {
    let cluster = Cluster::small();
    let admin = Person::admin(&cluster);
    let paths = |name| Vec::from_iter((0..1000).map(|n| format!("{n}/{name}")));
    let (policies, files) = (paths("POLICY"), paths("file"));
    let [policies, files] =
        [&policies, &files].map(|it| Vec::from_iter(it.iter().map(|path| (path.as_str(), ""))));
    admin.land("policies", &policies).ok();
    for id in ["a", "b", "c"] {
        admin.save(id, &files);
    }
    assert_eq!(admin.list(""), ["c", "b"]);
}
