//! Drafts, policies and waiting submits that earlier releases have stored.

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

#[test]
fn a_stored_result_counts_only_if_one_policy_defines_its_name_and_a_stored_input_stays_unchecked() {
    let Some(old) = Version::oldest() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0");
    let check = |name| format!("queue = true\ninputs = ['lbi']\ncheck.{name}.by = 'ci'");
    let (test, lint) = (check("test"), check("lint"));
    let files = [("app/POLICY", &*test), ("billing/POLICY", &test), ("web/POLICY", &lint)];
    let team = crate::queue::Team::start(&cluster, &files);
    let (ada, ci) = (&team.ada, Person::named(&cluster, "ci"));
    for (id, name) in [("billing", "test"), ("web", "lint")] {
        ci.check(id, name, &ada.save(id, &[(&format!("{id}/a"), "")]), true).ok();
    }
    team.land_outside(&[("lib/a", "")]);
    team.enqueue(&["billing"]);
    let first = team.candidate("billing");

    cluster.stop("replica-1", rustix::process::Signal::TERM);
    Version::newest().start_node(&cluster, "replica-1");
    cluster.wait_for_newest_feature_level();
    wait_until("the entry has a run under its full name", || {
        let draft = ada.draft("billing");
        draft["events"].as_array().unwrap().iter().any(|event| event["run"] == "billing:test")
    });
    ci.check("billing", "test", &first, true).refused(400, "invalid");
    team.report("billing", true);
    wait_until("the entry lands", || ada.draft("billing")["state"] == "landed");
    // The result still counts, and the misspelt input still guards the whole tree.
    assert_eq!(ada.submit("web").needs(), ["queue of  from "]);
}
