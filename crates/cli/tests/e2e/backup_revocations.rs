//! A restore into a used blob store revives no approval whose token has been revoked.

use serde_json::Value;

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
