//! Providers that differ from the standard or fail for a moment, and machines that cannot renew.

use serde_json::json;

use super::people::{current_token, run_as, start_with_lifetime, wait_until_expired};
use super::{expect_text, start, start_provider};
use crate::harness::{Cluster, Running, wait_until};

fn start_with_addresses() -> Option<(Cluster, Running)> {
    let settings = "[sign_in]\nissuer = ISSUER\nclient_id = 'confidential'
        client_secret_file = 'secret'\nname_claim = 'email'\nrole = 'land'\nlifetime = '4s'";
    let (cluster, provider) = start(settings, "--replicas 1 --caches 1")?;
    let people = json!({
        "1": {"email": "Ada@Example.com", "email_verified": true},
        "2": {"email": "boss@example.com", "email_verified": false},
    });
    cluster.write("people.json", people.to_string());
    Some((cluster, provider))
}

#[test]
fn an_address_must_be_verified_and_spelt_as_the_policy_has_it() {
    let Some((cluster, _provider)) = start_with_addresses() else { return };
    cluster.write("quirks/bare-email", "");
    expect_text(run_as(&cluster, "2", "trunkline login"), "has not verified your email address");
    cluster.land("Rules", &[("POLICY", "owners = ['ada@example.com']")]);
    expect_text(run_as(&cluster, "1", "trunkline login"), "in another letter case");
}

#[test]
fn signing_out_ends_renewals_at_a_provider_that_wants_basic_authentication() {
    let Some((cluster, _provider)) = start_with_addresses() else { return };
    cluster.write("quirks/basic-only", "");
    let script = "trunkline login; cp -a ~/.config copy; trunkline logout; cp -aT copy ~/.config";
    run_as(&cluster, "1", script).ok();
    let print = || run_as(&cluster, "1", "trunkline token print").to_string();
    wait_until("the sign-in has ended", || print().contains("your sign-in has expired"));
}

#[test]
fn odd_forms_of_keys_and_numbers_and_one_failed_request_stop_no_sign_in() {
    let Some((cluster, provider)) = start_with_addresses() else { return };
    drop(provider);
    cluster.write("quirks/odd-numbers", "");
    cluster.write("quirks/bare-email", "");
    cluster.write("quirks/userinfo-fails-once", "");
    let _with_new_keys = start_provider(&cluster);
    run_as(&cluster, "1", "trunkline login").ok();
}

#[test]
fn a_sign_in_outlasts_a_slow_renewal_an_unwritable_home_and_a_time_offline() {
    let Some((cluster, _provider)) = start_with_lifetime("8s") else { return };
    cluster.land("First", &[("a", "old\n")]);
    run_as(&cluster, "1", "trunkline login; trunkline checkout work --method plain").ok();
    let expire = || wait_until_expired(&cluster, &current_token(&cluster, "1"));
    expire();
    let unwritable = r#"login=$(ls ~/.config/trunkline/logins/*); temporary=${login%.json}.new
        mkdir $temporary; trunkline head || true; rmdir $temporary"#;
    expect_text(run_as(&cluster, "1", unwritable), "cannot keep the sign-in");
    cluster.write("quirks/slow-token", "");
    run_as(&cluster, "1", "trunkline head").ok();
    expire();
    cluster.run("down --dir cluster").ok();
    expect_text(run_as(&cluster, "1", "cd work; echo new > a; trunkline diff").ok(), "-old");
}

#[test]
fn a_refused_renewal_ends_the_sign_in_unless_the_provider_or_the_client_is_at_fault() {
    let Some((cluster, _provider)) = start_with_addresses() else { return };
    run_as(&cluster, "1", "trunkline login").ok();
    wait_until_expired(&cluster, &current_token(&cluster, "1"));
    let refused = |refusal| {
        cluster.write("quirks/refusal", refusal);
        run_as(&cluster, "1", "trunkline head")
    };
    for refusal in ["500 invalid_request", "401 invalid_client"] {
        assert_eq!(refused(refusal).code(), 75, "{refusal}");
    }
    let run = refused("400 invalid_request");
    assert!(run.code() == 1 && run.to_string().contains("trunkline login"), "{run}");
}

#[test]
fn a_sign_in_outlasts_a_renewal_whose_answer_is_lost() {
    let Some((cluster, _provider)) = start_with_lifetime("4s") else { return };
    run_as(&cluster, "1", "trunkline login").ok();
    let saved = run_as(&cluster, "1", "trunkline token print; cp -a ~/.config copy").ok();
    wait_until_expired(&cluster, saved.trim());
    run_as(&cluster, "1", "trunkline token print; cp -aT copy ~/.config; trunkline token print")
        .ok();
}

#[test]
fn a_login_during_an_outage_of_userinfo_can_be_retried() {
    let Some((cluster, _provider)) = start_with_addresses() else { return };
    cluster.write("quirks/bare-email", "");
    cluster.write("quirks/userinfo-fails", "");
    assert_eq!(run_as(&cluster, "1", "trunkline login").code(), 75);
    run_as(&cluster, "1", "rm quirks/userinfo-fails; trunkline login").ok();
}
