//! The key `refuse_content`, on every way by which a file reaches the cluster.

use serde_json::json;

use super::Person;
use crate::harness::{Cluster, wait_until};

const POLICY: &str = "refuse_content = ['-----BEGIN [A-Z ]*PRIVATE KEY-----']\n";
const KEY: &str = "-----BEGIN RSA PRIVATE KEY-----\r\nhunter2\r\n";

#[test]
fn a_land_a_save_and_a_submit_of_a_refused_content_fail() {
    let cluster = Cluster::small();
    let (admin, ada) = (Person::admin(&cluster), Person::named(&cluster, "ada"));
    ada.save("early", &[("early", KEY)]);
    let waiting = ada.save("waiting", &[("owned/key", KEY)]);
    let inner = "inherit = false\nrefuse_content = ['swordfish']";
    let policies = [("POLICY", POLICY), ("lib/POLICY", inner), ("owned/POLICY", "approvals = 1")];
    admin.land("policy", &policies).ok();

    let refusal = ada.land("a", &[("fine", "swordfish"), ("lib/key", KEY)]);
    assert!(!refusal.1.to_string().contains("hunter2"));
    assert_eq!(refusal.needs(), ["other_content of lib/key from "]);
    assert_eq!(ada.land("a", &[("lib/x", "swordfish")]).needs(), ["other_content of lib/x from "]);
    assert_eq!(ada.save_with("b", &[("k", KEY)], json!({})).needs(), ["other_content of k from "]);
    assert_eq!(ada.submit("early").needs(), ["other_content of early from "]);

    assert_eq!(ada.act("waiting", "submit", json!({"wait": true})).0 / 100, 2);
    assert!(!ada.draft("waiting")["waiting"].is_null());
    admin.vote("waiting", &waiting, "approve");
    wait_until("the waiting submit is cancelled", || ada.draft("waiting")["waiting"].is_null());
    assert_eq!(ada.head(), 1);

    ada.land("a", &[("fine", "swordfish")]).ok();
    admin.land_with("c", &[("sample", KEY)], json!({"override": "a test key"})).ok();
    ada.land("d", &[("sample", "-")]).ok();
}

#[test]
fn a_large_file_a_branch_and_a_git_push_are_searched_too() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", POLICY)]);
    cluster.write("key", KEY);
    let gateway = cluster.node("git-1").url.replace("://", "://me:$TRUNKLINE_TOKEN@");
    let large = "trunkline checkout large --method plain; cd large
        (head -c 9000000 /dev/urandom; cat ../key) > dump; trunkline commit -m Dump";
    let scripts = [
        format!("{large}; trunkline land"),
        "cd large; trunkline draft save".to_owned(),
        "trunkline branch create one; trunkline checkout one --at one --method plain; cd one
         cp ../key .; trunkline commit -m Key; trunkline land".to_owned(),
        format!(
            "export no_proxy='*'; git clone -q {gateway}/trunk.git; cd trunk; cp ../key ../large/dump .; git add .
             git -c user.name=A -c user.email=a@example.com commit -qm Key -m 'Change-Id: I1'; git push"
        ),
        "cd trunk; no_proxy='*' git push origin HEAD:refs/for/main".to_owned(),
    ];
    for script in scripts {
        let run = cluster.shell(&script);
        assert!(
            run.code() != 0 && run.to_string().contains("to hold nothing that matches"),
            "{run}"
        );
    }
    // The key follows random bytes, which compression leaves as they are.
    assert_eq!(cluster.shell("grep -rls hunter2 cluster").stdout(), "");
    cluster
        .shell("cd large; truncate -s 9000010 dump; trunkline commit --amend; trunkline land")
        .ok();
}

#[test]
fn the_server_saves_no_merge_that_matches_a_pattern() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let text = |first: &str, last: &str| format!("{first}\na\nb\nc\nd\n{last}\n");
    cluster.land(
        "Start",
        &[("POLICY", "refuse_content = ['(?s)root.*password']"), ("conf", &text("1", "2"))],
    );
    ada.save("fix", &[("conf", &text("root", "2"))]);
    cluster.land("Theirs", &[("conf", &text("1", "password"))]);
    ada.act("fix", "rebase", serde_json::Value::Null).refused(409, "policy");
    assert_eq!(ada.newest("fix"), "d1");
}
