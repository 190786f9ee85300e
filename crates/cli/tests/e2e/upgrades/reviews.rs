//! Drafts, policies and waiting submits that release 0.2.0 has stored.

use serde_json::json;

use super::version::Version;
use crate::harness::{Cluster, wait_until};
use crate::review::Person;

fn old_cluster() -> Option<Cluster> {
    let old = Version::second_release()?;
    let mut cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0");
    old.run_commands(&mut cluster);
    Some(cluster)
}

#[test]
fn an_edit_of_one_folders_policy_cannot_give_the_roots_a_mistake() {
    let Some(mut cluster) = old_cluster() else { return };
    let token = Person::named(&cluster, "ada").token;
    cluster.land(
        "Rules",
        &[("POLICY", "[groups]\nowners = ['ada']"), ("app/POLICY", "owners = ['@owners']")],
    );
    Version::newest().take_over_everything(&mut cluster);
    let ada = Person { cluster: &cluster, token };
    let (admin, edit) = (Person::admin(&cluster), ("app/POLICY", "owners = ['ada']"));
    admin.land("alone", &[edit]).refused(400, "invalid");
    ada.land("elsewhere", &[("lib/a", "")]).ok();
    admin.land("both", &[("POLICY", ""), edit]).ok();
}

#[test]
fn the_waiting_submit_of_a_token_with_an_empty_path_does_not_land() {
    let Some(mut cluster) = old_cluster() else { return };
    cluster.land("Rules", &[("POLICY", "[check.test]\nby = 'admin'")]);
    let token = cluster.run("token create --name bot --role land --path ''").ok();
    let bot = Person { cluster: &cluster, token: token.trim().into() };
    let version = bot.save("fix", &[("a", "a")]);
    assert_eq!(bot.act("fix", "submit", json!({"wait": true})).0, 202);
    Version::newest().take_over_everything(&mut cluster);
    let admin = Person::admin(&cluster);
    admin.check("fix", "test", &version, true).ok();
    wait_until("the submit ends", || admin.draft("fix")["waiting"].is_null());
    assert_eq!(admin.draft("fix")["state"], "open");
}

#[test]
fn a_delegated_token_that_was_revoked_before_the_upgrade_backs_no_draft() {
    let Some(mut cluster) = old_cluster() else { return };
    cluster.land("First", &[("app/POLICY", "approvals = 1")]);
    let script = "trunkline checkout work; cd work; touch app/a; trunkline draft save -m Fix
        team=$(trunkline token create --name team --role admin --path app)
        bot=$(trunkline token create --name bot --role land --path app --token $team)
        trunkline review d1 --approve --token $bot; trunkline token revoke team/bot";
    cluster.shell(script).ok();
    let is_ready = |cluster: &Cluster| cluster.run("draft list").ok().contains("ready");
    assert!(is_ready(&cluster));
    Version::newest().take_over_everything(&mut cluster);
    wait_until("the approval is void", || !is_ready(&cluster));
}
