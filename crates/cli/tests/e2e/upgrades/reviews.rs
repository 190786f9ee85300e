//! Drafts, policies and waiting submits that release 0.2.0 has stored.

use rustix::process::Signal;
use serde_json::json;

use super::version::Version;
use crate::harness::{Cluster, wait_until};
use crate::review::Person;

fn upgrade(cluster: &Cluster, name: &str) {
    cluster.stop(name, Signal::TERM);
    Version::newest().start_node(cluster, name);
    cluster.wait_for_newest_feature_level();
}

fn old_cluster() -> Option<Cluster> {
    Some(Version::second_release()?.start_cluster("--replicas 1 --caches 1 --git-gateways 0"))
}

#[test]
fn an_edit_of_one_folders_policy_cannot_give_the_roots_a_mistake() {
    let Some(cluster) = old_cluster() else { return };
    let ada = Person::named(&cluster, "ada");
    cluster.land(
        "Rules",
        &[("POLICY", "[groups]\nowners = ['ada']"), ("app/POLICY", "owners = ['@owners']")],
    );
    upgrade(&cluster, "replica-1");
    let (admin, edit) = (Person::admin(&cluster), ("app/POLICY", "owners = ['ada']"));
    admin.land("alone", &[edit]).refused(400, "invalid");
    ada.land("elsewhere", &[("lib/a", "")]).ok();
    admin.land("both", &[("POLICY", ""), edit]).ok();
}

#[test]
fn the_waiting_submit_of_a_token_with_an_empty_path_does_not_land() {
    let (Some(cluster), Some(old)) = (old_cluster(), Version::second_release()) else { return };
    cluster.land("Rules", &[("POLICY", "[check.test]\nby = 'admin'")]);
    let token = old.shell(&cluster, "trunkline token create --name bot --role land --path ''");
    let bot = Person { cluster: &cluster, token: token.trim().into() };
    let version = bot.save("fix", &[("a", "a")]);
    assert_eq!(bot.act("fix", "submit", json!({"wait": true})).0, 202);
    upgrade(&cluster, "replica-1");
    let admin = Person::admin(&cluster);
    admin.check("fix", "test", &version, true).ok();
    wait_until("the submit ends", || admin.draft("fix")["waiting"].is_null());
    assert_eq!(admin.draft("fix")["state"], "open");
}
