//! A backup shows one moment of its cluster, and a restore gives the records of that moment.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::backups::{destroy_and_restore, expect_restored};
use crate::harness::{Cluster, wait_until};
use crate::review::Person;
use crate::review::evidence::wait_for_strict_rules;

fn upgraded(cluster: Cluster) -> Cluster {
    wait_for_strict_rules(&cluster);
    cluster
}

/// Backs up to `safe` through a relay, which calls `change` before it passes on each of the first 40 parts
/// that the command sends.
fn back_up_while(cluster: &Cluster, change: impl FnMut() + Send) {
    back_up_with_changes(cluster, 40, change);
}

pub fn back_up_with_changes(cluster: &Cluster, changes_max: usize, change: impl FnMut() + Send) {
    let (listener, replica) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.node("replica-1").url);
    let (address, (scheme, target)) =
        (listener.local_addr().unwrap(), replica.split_once("://").unwrap());
    let (change, is_done) = (Mutex::new(change), AtomicBool::new(false));
    let part_count = AtomicUsize::new(0);
    let relay = |near: TcpStream| {
        let (far, mut buffer) = (TcpStream::connect(target).unwrap(), [0; 1 << 16]);
        thread::scope(|scope| {
            scope.spawn(|| (io::copy(&mut &far, &mut &near), near.shutdown(Shutdown::Both)));
            while let Ok(length @ 1..) = (&near).read(&mut buffer) {
                if part_count.fetch_add(1, Ordering::SeqCst) < changes_max {
                    change.lock().unwrap()();
                }
                let _ = (&far).write_all(&buffer[..length]);
            }
            let _ = far.shutdown(Shutdown::Both);
        });
    };
    let run = thread::scope(|scope| {
        scope.spawn(|| {
            for near in listener.incoming().take_while(|_| !is_done.load(Ordering::SeqCst)) {
                scope.spawn(|| relay(near.unwrap()));
            }
        });
        // On a busy machine the changes hold the relay up for longer than the command waits for a node.
        let mut runs = (0..8).map(|_| {
            part_count.store(0, Ordering::SeqCst);
            cluster.run(&format!("backup safe --url {scheme}://{address}"))
        });
        let run = runs.find(|run| !run.to_string().contains("does not answer"));
        is_done.store(true, Ordering::SeqCst);
        TcpStream::connect(address).unwrap();
        run
    });
    run.expect("the relay passes a backup on").ok();
}

#[test]
fn the_lands_results_tags_and_audit_events_of_a_busy_cluster_end_at_one_moment() {
    let cluster = upgraded(Cluster::small());
    let admin = Person::admin(&cluster);
    let (version, mut rounds) = (admin.save("fix", &[("fix", "1")]), 1..);
    back_up_while(&cluster, || {
        let round = rounds.next().unwrap();
        assert_eq!(cluster.land("Busy", &[("a", &round.to_string())]), round);
        admin.check("fix", "test", &format!("{round}+{version}"), false).ok();
        admin.send("PUT", &format!("/v1/tag/v{round}"), &json!({})).ok();
    });

    let cluster = destroy_and_restore(cluster, "safe");
    let admin = Person::admin(&cluster);
    let head = admin.head() as usize;
    assert_eq!(admin.draft("fix")["checks"][0]["at"], format!("{head}+{version}"));
    assert_eq!(admin.get("/v1/tags").ok()["tags"].as_array().unwrap().len(), head);
    assert_eq!(cluster.run("audit").ok().matches("tag_created").count(), head);
}

#[test]
fn a_restored_cluster_replaces_the_hooks_in_the_backup_that_it_came_from() {
    let add = |cluster: &Cluster| {
        let added = cluster
            .run(&format!("hook add http://127.0.0.1:{} --on tagged --json", cluster.port(0)));
        added.json()["id"].as_str().unwrap().to_owned()
    };
    let cluster = upgraded(Cluster::small());
    let retired = add(&cluster);
    let pause = format!("trunkline hook pause {retired}; trunkline hook resume {retired}");
    cluster.shell(&format!("{pause}; {pause}; trunkline backup safe")).ok();

    let cluster = upgraded(destroy_and_restore(cluster, "safe"));
    let current = add(&cluster);
    cluster
        .shell(&format!("trunkline hook remove {retired}; trunkline backup safe --take-over"))
        .ok();
    let list = destroy_and_restore(cluster, "safe").run("hook list").ok();
    assert!(list.contains(&current) && !list.contains(&retired), "{list}");
}

#[test]
fn a_restore_fails_without_the_audit_stream() {
    let cluster = upgraded(Cluster::small());
    cluster.shell("trunkline tag create v1; trunkline backup bad; rm -r bad/audit").ok();
    for command in ["restore bad --dir new", "verify --backup bad"] {
        let refusal = cluster.run(command);
        assert!(refusal.code() == 1 && refusal.to_string().contains("audit"), "{refusal}");
    }
}

/// Each copy stands for a run that began before the other had saved its index.
#[test]
fn the_audit_stream_outlives_an_overtaking_reader_and_takes_nothing_from_a_killed_run() {
    let cluster = upgraded(Cluster::small());
    let reader = Person::named(&cluster, "reader --role read").token;
    let script = "trunkline backup safe; cp -r safe further
        trunkline token create --name kept --role read; trunkline backup safe";
    cluster.shell(script).ok();
    let saved = cluster.run("audit").ok();
    cluster.land("Later", &[("a", "1")]);
    let script = format!(
        "trunkline backup further --token {reader}; cp -r further/. safe
        trunkline token create --name unsaved --role read
        cp -r safe killed; trunkline backup killed; cp -r killed/audit safe"
    );
    cluster.shell(&script).ok();

    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(cluster.run("head").ok(), "1\n");
    // Only the events of the restored cluster's own first tokens follow.
    let restored = cluster.run("audit").ok();
    let mut later = restored.strip_prefix(&saved).unwrap().lines();
    assert!(
        later.all(|line| line.contains("token_created") && line.ends_with("serial=0")),
        "{restored}"
    );
    cluster
        .shell("trunkline tag create v1; trunkline backup safe --take-over; trunkline verify --backup safe")
        .ok();
}

#[test]
fn a_backup_finishes_although_results_on_a_candidate_never_pause() {
    let cluster = upgraded(Cluster::small());
    let policy = "approvals = 0\nqueue = true\n[check.test]\nby = 'ci'\n[check.lint]\nby = 'ci'\n";
    cluster.land("Policy", &[("POLICY", policy)]);
    let (admin, ci) = (Person::admin(&cluster), Person::named(&cluster, "ci"));
    let version = admin.save("fix", &[("fix", "1")]);
    ["test", "lint"].iter().for_each(|name| drop(ci.check("fix", name, &version, true).ok()));
    admin.land_with("other", &[("other", "1")], json!({"override": "A test"})).ok();
    admin.act("fix", "submit", json!({"wait": true}));
    let candidate = at_rest(&admin, "fix")["queue"]["candidate"].clone();
    let mut runs = 1..;
    back_up_with_changes(&cluster, usize::MAX, || {
        let link = format!("https://ci.example/{}", runs.next().unwrap());
        let result = json!({"name": "lint", "at": candidate, "passed": true, "link": link});
        ci.act("fix", "check", result).ok();
    });

    let cluster = destroy_and_restore(cluster, "safe");
    let draft = Person::admin(&cluster).draft("fix");
    assert_eq!(draft["checks"], json!([]), "{draft}");
    assert!(
        draft["events"]
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["at"] == candidate && it["passed"] == true),
        "{draft}"
    );
}

const DRAFTS: [&str; 4] = ["a", "b", "c", "d"];

/// Waits until the queue has nothing left to do for a draft, and gives the draft.
fn at_rest(person: &Person<'_>, id: &str) -> Value {
    let mut draft = Value::Null;
    wait_until("the queue waits for somebody", || {
        draft = person.draft(id);
        let mut needs = draft["needs"].as_array().unwrap().iter();
        let mut results = draft["checks"].as_array().unwrap().iter();
        let is_tested = results.any(|result| result["at"] == draft["queue"]["candidate"]);
        draft["waiting"].is_null()
            || needs.any(|need| need["kind"] != "queue")
            || draft["queue"]["state"] == "testing" && !is_tested
    });
    draft
}

/// Many of the requests are refused, which is part of the mix.
fn send_random_requests(cluster: &Cluster, random: &mut StdRng) {
    let admin = Person::admin(cluster);
    let [ada, mut olga, pat, mut ci] =
        ["ada", "olga", "pat", "ci"].map(|name| Person::named(cluster, name));
    let mut versions = DRAFTS.map(|id| ada.save(id, &[(id, "first")]));
    for step in 0..40 {
        let at = random.random_range(0..DRAFTS.len());
        let (id, version, text) = (DRAFTS[at], &mut versions[at], format!("step-{step}"));
        let approval = json!({"version": version, "vote": "approve"});
        match random.random_range(0..8) {
            0 => {
                let saved = ada.save_with(id, &[(id, &text)], json!({})).1;
                *version = saved["version"].as_str().unwrap_or(version).into();
            }
            1 | 2 => drop(olga.act(id, "review", approval)),
            3 => {
                cluster.shell("trunkline token revoke olga; trunkline token revoke ci").ok();
                [olga, ci] = ["olga", "ci"].map(|name| Person::named(cluster, name));
            }
            4 => drop(cluster.run("backup safe").ok()),
            _ => {
                pat.act(id, "review", approval);
                ci.check(id, "test", version, true);
                ci.check(id, "lint", version, true);
                admin.land_with(&text, &[("other", &text)], json!({"override": "A test"})).ok();
                ada.act(id, "submit", json!({"wait": true}));
                if let Some(candidate) = at_rest(&ada, id)["queue"]["candidate"].as_str() {
                    for name in ["optional", "lint", "test"] {
                        ci.check(id, name, candidate, name != "test" || random.random_ratio(1, 3));
                    }
                    wait_until("the queue decides", || ada.draft(id)["waiting"].is_null());
                }
                // No restore brings a waiting submit back.
                ada.act(id, "cancel-submit", Value::Null);
            }
        }
    }
}

#[test]
fn a_restore_after_random_requests_gives_equal_drafts() {
    expect_equal_drafts_after_restores(0);
}

#[test]
fn a_restore_after_other_random_requests_gives_equal_drafts() {
    expect_equal_drafts_after_restores(1);
}

fn expect_equal_drafts_after_restores(seed: u64) {
    let drafts = |cluster: &Cluster| DRAFTS.map(|id| Person::admin(cluster).draft(id));
    let policy = "owners = ['olga', 'pat']\nqueue = true\n[check.test]\nby = 'ci'\n[check.lint]\nby = 'ci'\n";
    let mut cluster = upgraded(Cluster::small());
    cluster.land("Policy", &[("POLICY", policy)]);
    send_random_requests(&cluster, &mut StdRng::seed_from_u64(seed));
    let before = drafts(&cluster);
    // The first backup has grown step by step. The second takes everything from a restored cluster.
    for place in ["safe", "anew"] {
        cluster.run(&format!("backup {place}")).ok();
        cluster = upgraded(destroy_and_restore(cluster, place));
        for (after, before) in drafts(&cluster).iter().zip(&before) {
            expect_restored(after, before);
        }
    }
}

#[test]
fn drafts_for_a_branch_are_restored_equal_after_random_revocations() {
    const PEOPLE: [&str; 3] = ["olga", "ada", "root --role admin"];
    let (mut cluster, mut random) = (Cluster::small(), StdRng::seed_from_u64(0));
    wait_for_strict_rules(&cluster);
    let mut people = PEOPLE.map(|name| Person::named(&cluster, name));
    cluster.land("Policy", &[("POLICY", "release_owners = ['olga']")]);
    cluster.run("branch create release").ok();
    let ids = Vec::from_iter((0..12).map(|number| format!("fix-{number}")));
    for id in &ids {
        let mut version = Value::Null;
        for step in 0..7 {
            let at = random.random_range(0..PEOPLE.len());
            match if step == 0 { 0 } else { random.random_range(0..5) } {
                0 => {
                    let fields = json!({"base": 0, "branch": "release", "replaces": version});
                    let saved = people[at].save_with(id, &[(id, &step.to_string())], fields);
                    version = saved.ok()["version"].clone();
                }
                1 => drop(people[at].act(
                    id,
                    "review",
                    json!({"version": version, "vote": "approve"}),
                )),
                2 => drop(cluster.run("backup safe").ok()),
                _ => {
                    let name = PEOPLE[at].split(' ').next().unwrap();
                    cluster.run(&format!("token revoke --no-wait {name}")).ok();
                    people[at] = Person::named(&cluster, PEOPLE[at]);
                }
            }
        }
        if random.random_ratio(2, 3) {
            people[0].act(id, "review", json!({"version": version, "vote": "approve"}));
            people[2].act(id, "submit", json!({"version": version}));
        }
    }
    let drafts =
        |cluster: &Cluster| Vec::from_iter(ids.iter().map(|id| Person::admin(cluster).draft(id)));
    let before = drafts(&cluster);
    cluster.shell("trunkline backup safe; trunkline backup anew").ok();
    for place in ["safe", "anew"] {
        cluster = destroy_and_restore(cluster, place);
        wait_for_strict_rules(&cluster);
        for (after, before) in drafts(&cluster).iter().zip(&before) {
            expect_restored(after, before);
            assert!(after["state"] == "landed" || after["needs"] != json!([]), "{after}");
        }
    }
}
