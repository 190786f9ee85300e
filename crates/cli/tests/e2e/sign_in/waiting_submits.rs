//! The leader asks the provider about the person behind a submit that has outlasted its token.

use rustix::process::Signal;
use serde_json::json;

use super::people::{
    current_token, run_as, set_names, settings, start_with_lifetime, wait_until_expired,
};
use super::sandbox_with_provider;
use crate::harness::{Cluster, Running, wait_until};
use crate::review::Person;
use crate::upgrades::version::Version;

/// Signs Ada in, and leaves her submits waiting for a check. Gives her last token.
fn leave_submits(cluster: &Cluster, policy_keys: &str, ids: &[&str]) -> String {
    cluster.land("Rules", &[("POLICY", &format!("{policy_keys}\n[check.test]\nby = 'admin'"))]);
    run_as(cluster, "1", "trunkline login").ok();
    for id in ids {
        let version = Person::admin(cluster).save(id, &[(id, "text")]);
        wait_until("the submit waits", || {
            let ada = Person { cluster, token: current_token(cluster, "1") };
            ada.act(id, "submit", json!({"wait": true, "version": version})).0 == 202
        });
    }
    current_token(cluster, "1")
}

fn pass(cluster: &Cluster, id: &str) {
    let admin = Person::admin(cluster);
    admin.check(id, "test", &admin.newest(id), true).ok();
}

#[track_caller]
fn expect_landed(cluster: &Cluster, id: &str) {
    let admin = Person::admin(cluster);
    wait_until("the submit ends", || admin.draft(id)["waiting"].is_null());
    assert_eq!(admin.draft(id)["state"], "landed", "{}", admin.draft(id));
}

/// The provider has used up the refresh token, and holds back its answer while `disturb` begins.
fn during_the_leaders_renewal(ids: &[&str], disturb: impl FnOnce(&Cluster, &str)) {
    let Some((cluster, _provider)) = start_with_lifetime("8s") else { return };
    wait_until_expired(&cluster, &leave_submits(&cluster, "", ids));
    let leader = cluster.leader();
    cluster.write("quirks/slow-token", "");
    pass(&cluster, ids[0]);
    wait_until("the provider is asked", || !cluster.path("quirks/slow-token").exists());
    disturb(&cluster, &leader);
    ids.iter().for_each(|id| expect_landed(&cluster, id));
    wait_until_expired(&cluster, &current_token(&cluster, "1"));
    run_as(&cluster, "1", "trunkline head").ok();
}

#[test]
fn two_submits_that_become_ready_together_share_one_renewal() {
    during_the_leaders_renewal(&["one", "two"], |cluster, _| pass(cluster, "two"));
}

#[test]
fn a_person_can_renew_at_another_replica_while_the_leader_renews() {
    during_the_leaders_renewal(&["one"], |cluster, leader| {
        let follower = cluster.names("replica").into_iter().find(|name| name != leader).unwrap();
        let path = cluster.shell("ls home-1/.config/trunkline/logins/*.json").ok();
        let mut login: serde_json::Value = cluster.read(path.trim()).parse().unwrap();
        login["urls"] = json!([cluster.node(&follower).url]);
        cluster.write(path.trim(), login.to_string());
        wait_until("she has a token", || {
            run_as(cluster, "1", "trunkline token print").code() != 75
        });
    });
}

#[test]
fn a_leader_finishes_its_renewal_before_it_stops() {
    during_the_leaders_renewal(&["one"], |cluster, leader| cluster.stop(leader, Signal::TERM));
}

#[test]
fn an_entry_stays_outside_the_queue_while_the_provider_is_down() {
    let Some((cluster, provider)) = start_with_lifetime("8s") else { return };
    wait_until_expired(&cluster, &leave_submits(&cluster, "queue = true", &["one"]));
    drop(provider);
    let admin = Person::admin(&cluster);
    pass(&cluster, "one");
    wait_until("the entry has left", || {
        admin.draft("one").to_string().contains("identity provider")
    });
    // Behind another entry, these would need a run on a candidate.
    for id in ["two", "three", "four"] {
        admin.save(id, &[(id, "text")]);
        pass(&cluster, id);
        admin.submit(id).ok();
    }
    let draft = admin.draft("one");
    assert!(draft["queue"].is_null() && !draft["waiting"].is_null(), "{draft}");
}

fn upgraded_with_a_waiting_submit(lifetime: &str) -> Option<(Cluster, Running)> {
    let (sandbox, provider) = sandbox_with_provider(&settings(lifetime))?;
    let flags = "--sign-in sign-in.toml --replicas 1 --caches 1";
    let old = Version::second_release()?;
    let mut cluster = old.start_cluster_in(sandbox, flags);
    old.run_commands(&mut cluster);
    set_names(&cluster, &[("1", "ada"), ("2", "bob")]);
    leave_submits(&cluster, "queue = true", &["one"]);
    Version::newest().take_over_everything(&mut cluster);
    Some((cluster, provider))
}

#[test]
fn a_submit_from_before_an_upgrade_lands_while_its_token_can_be_good() {
    let Some((cluster, _provider)) = upgraded_with_a_waiting_submit("12h") else { return };
    pass(&cluster, "one");
    expect_landed(&cluster, "one");
}

#[test]
fn a_submit_from_before_an_upgrade_later_waits_for_its_persons_next_command() {
    let Some((cluster, _provider)) = upgraded_with_a_waiting_submit("4s") else { return };
    run_as(&cluster, "2", "trunkline login").ok();
    for _ in 0..2 {
        wait_until_expired(&cluster, &current_token(&cluster, "2"));
    }
    pass(&cluster, "one");
    let draft = || Person::admin(&cluster).draft("one").to_string();
    wait_until("the submit is held", || draft().contains("identity provider"));
    run_as(&cluster, "1", "trunkline head").ok();
    expect_landed(&cluster, "one");
}

#[test]
fn a_leader_that_cannot_reach_the_provider_renews_through_another_replica() {
    let Some((cluster, _provider)) = start_with_lifetime("8s") else { return };
    let token = leave_submits(&cluster, "", &["one"]);
    cluster.write("quirks/next", cluster.node(&cluster.leader()).pid.unwrap().to_string());
    cluster.shell("mv quirks/next quirks/barred").ok();
    wait_until_expired(&cluster, &token);
    pass(&cluster, "one");
    expect_landed(&cluster, "one");
    run_as(&cluster, "1", "trunkline head").ok();
}
