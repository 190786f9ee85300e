//! A restore survives revocations, and undoes none of which the backup or the blob store knows.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::backups::destroy_and_restore;
use crate::harness::{Cluster, Sandbox};
use crate::review::Person;
use crate::review::evidence::wait_for_strict_rules;

const RESTORE: &str = "safe --store store.toml";

/// A cluster whose blob store outlives it, with a draft that olga and pat have approved.
fn cluster_with_approvals() -> Cluster {
    let sandbox = Sandbox::new();
    sandbox.write("store.toml", "[store]\nfolder = 'blobs'\n");
    let cluster = Cluster::in_sandbox(sandbox, "--replicas 1 --caches 1 --store store.toml");
    wait_for_strict_rules(&cluster);
    let version = Person::admin(&cluster).save("fix", &[("a", "1")]);
    for name in ["olga", "pat"] {
        // An earlier revocation of the name must void nothing.
        Person::named(&cluster, name);
        cluster.run(&format!("token revoke {name}")).ok();
        Person::named(&cluster, name).vote("fix", &version, "approve");
    }
    cluster
}

fn approvers(cluster: &Cluster) -> Vec<Value> {
    let draft = Person::admin(cluster).draft("fix");
    draft["reviews"].as_array().unwrap().iter().map(|review| review["by"].clone()).collect()
}

#[test]
fn a_restore_heeds_the_revocations_of_a_successor() {
    let cluster = cluster_with_approvals();
    cluster.run("backup safe").ok();
    let successor = destroy_and_restore(cluster, RESTORE);
    assert_eq!(approvers(&successor), ["olga", "pat"]);
    Person::named(&successor, "olga");
    successor.run("token revoke olga").ok();
    assert_eq!(approvers(&destroy_and_restore(successor, RESTORE)), ["pat"]);
}

#[test]
fn a_restore_heeds_a_successor_although_the_old_cluster_has_made_the_last_run() {
    let old = cluster_with_approvals();
    let back_up = |cluster: &Cluster| {
        let (reader, _) = cluster.created_token("--name backup --role read");
        cluster.run(&format!("backup {} --token {reader}", old.path("safe").display())).ok();
    };
    let restore = || {
        let sandbox = Sandbox::new();
        let [safe, store] = ["safe", "store.toml"].map(|name| old.path(name).display().to_string());
        sandbox.run(&format!("restore {safe} --store {store} --dir cluster")).ok();
        Cluster::in_sandbox(sandbox, "--replicas 1 --caches 1")
    };
    back_up(&old);
    let successor = restore();
    back_up(&successor);
    back_up(&old);
    Person::named(&successor, "olga");
    successor.run("token revoke olga").ok();
    assert_eq!(approvers(&restore()), ["pat"]);
}

/// The copy leaves what a run has written before it is interrupted.
#[test]
fn only_a_finished_backup_makes_the_revocations_of_a_successor_old() {
    let cluster = cluster_with_approvals();
    cluster.run("backup safe").ok();
    let second = destroy_and_restore(cluster, RESTORE);
    wait_for_strict_rules(&second);
    second.run("backup safe").ok();
    let third = destroy_and_restore(second, RESTORE);
    assert_eq!(approvers(&third), ["olga", "pat"]);
    third.shell("cp -r safe whole; trunkline backup whole; cp -r whole/tombstones safe").ok();
    Person::named(&third, "olga");
    third.run("token revoke olga").ok();
    assert_eq!(approvers(&destroy_and_restore(third, RESTORE)), ["pat"]);
}

#[test]
fn a_restore_heeds_the_revocation_of_a_token_whose_holder_is_unknown() {
    let cluster = cluster_with_approvals();
    let serial = trunkline_protocol::Caller::RANDOM_SERIALS.min().unwrap();
    cluster.shell(&format!("trunkline backup safe; trunkline token revoke --serial {serial}")).ok();
    assert!(approvers(&destroy_and_restore(cluster, RESTORE)).is_empty());
}

/// The file stands for a revocation that took its serial before pat's, and reached the log after the run.
#[test]
fn a_restore_heeds_a_revocation_that_a_later_one_has_overtaken() {
    let cluster = cluster_with_approvals();
    let script = "trunkline backup safe; cd blobs/revocations/*
        printf olga > $(($(ls | sort -n | tail -1) - 1))";
    cluster.shell(script).ok();
    assert_eq!(approvers(&destroy_and_restore(cluster, RESTORE)), ["pat"]);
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
            assert!(after == before, "{place}:\n{before}\n{after}");
        }
    }
}
