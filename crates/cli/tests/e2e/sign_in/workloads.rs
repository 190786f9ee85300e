//! CI jobs and agents exchange their platform's identity token.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{expect_text, issuer, start, start_provider};
use crate::harness::{Cluster, Running, wait_until};
use crate::review::Person;

const RULES: &str = r#"
    [[sign_in.workloads]]
    issuer = ISSUER
    audience = "trunkline"
    subject = "pipeline:*"
    name = "job"
    role = "read"
    lifetime = "2h"

    [[sign_in.workloads]]
    issuer = ISSUER
    audience = "trunkline"
    subject = "agent"
    name = "bot"
    role = "land"
    paths = ["app"]
    for = "ada"
"#;
const USUAL: &str = "trunkline:RS256:600";

/// `terms` has the form `AUDIENCE:ALGORITHM:SECONDS`.
pub(super) fn identity_token(cluster: &Cluster, subject: &str, terms: &str) -> String {
    let form = format!(
        "grant_type=client_credentials&client_id={subject}&client_secret=secret&resource=urn:{terms}"
    );
    let answer = cluster
        .shell(&format!("curl -s --noproxy '*' -d '{form}' {}/token", issuer(cluster)))
        .json();
    answer["access_token"].as_str().unwrap_or_else(|| panic!("{answer}")).into()
}

pub(super) fn exchange(cluster: &Cluster, identity_token: &str) -> Value {
    let body = json!({"token": identity_token}).to_string();
    cluster.curl("cache-1", "/v1/token/exchange", &["-H", "Authorization:", "--json", &body]).json()
}

#[track_caller]
pub(super) fn token_in(answer: &Value) -> &str {
    answer["token"].as_str().unwrap_or_else(|| panic!("{answer}"))
}

#[test]
fn a_workload_gets_what_its_rule_says_until_its_serial_or_its_name_is_revoked() {
    let Some((cluster, _provider)) = start(RULES, "--caches 1 --git-gateways 0") else { return };
    let of_job = identity_token(&cluster, "pipeline:1", USUAL);
    cluster.write("identity", format!("{of_job}\n"));
    let (before, first) = (
        trunkline_auth::now().0,
        cluster.run("login --json --identity-token-file identity").json(),
    );
    assert_eq!(first["name"], "job");
    assert!(
        (before..=trunkline_auth::now().0).contains(&(first["expires"].as_i64().unwrap() - 7200))
    );
    let lines = cluster.access_log_with("cache-1", "subject", "pipeline:1");
    assert!(lines.iter().any(|line| line["serial"] == first["serial"]));
    let as_job =
        "unset TRUNKLINE_TOKEN; trunkline checkout job; cd job; touch a; trunkline land -m A";
    expect_text(cluster.shell(as_job), "needs a token with the role `land`");

    let of_agent = exchange(&cluster, &identity_token(&cluster, "agent", USUAL));
    let agent = Person { cluster: &cluster, token: token_in(&of_agent).into() };
    assert_eq!(trunkline_auth::claimed_actor(&agent.token).unwrap().person(), "ada");
    agent.land("inside", &[("app/a", "a")]).ok();
    agent.land("outside", &[("b", "b")]).refused(403, "forbidden");

    let second = exchange(&cluster, &of_job);
    let statuses =
        |answer| ["cache-1", "replica-1"].map(|node| cluster.read_status(node, token_in(answer)));
    cluster.run(&format!("token revoke --serial {}", first["serial"])).ok();
    assert_eq!([&first, &second].map(statuses), [[401; 2], [200; 2]]);
    cluster.run("token revoke job").ok();
    let third = exchange(&cluster, &of_job);
    assert_eq!([&second, &third].map(statuses), [[401; 2], [200; 2]]);

    // An exchange writes nothing to the log, so it needs no majority.
    ["replica-2", "replica-3"].into_iter().for_each(|name| cluster.stop(name, Signal::KILL));
    wait_until("an exchange works", || exchange(&cluster, &of_job)["name"] == "job");
    cluster.expect_no_secret_in_logs(&["eyJ"]);
}

#[test]
fn each_wrong_identity_token_is_refused_with_its_cause() {
    let Some((cluster, _provider)) = start(RULES, "--replicas 1 --caches 1") else { return };
    let of_job = |terms: &str| identity_token(&cluster, "pipeline:1", terms);
    for algorithm in ["RS256", "PS256", "ES256", "EdDSA"] {
        token_in(&exchange(&cluster, &of_job(&format!("trunkline:{algorithm}:600"))));
    }
    let (good, brief, of_agent) =
        (of_job(USUAL), of_job("trunkline:RS256:1"), identity_token(&cluster, "agent", USUAL));
    let [header, claims, signature] = Vec::from_iter(good.split('.'))[..] else { panic!("{good}") };
    let signed_with = |algorithm| BASE64.encode(json!({"alg": algorithm}).to_string());
    let other_issuer =
        json!({"iss": issuer(&cluster) + "/other", "sub": "agent", "aud": "trunkline"});
    wait_until("the token has expired", || exchange(&cluster, &brief)["token"].is_null());
    for (token, cause) in [
        (brief, "has expired"),
        (format!("{}.{claims}.", signed_with("none")), "is not signed"),
        (format!("{}.{claims}.{signature}", signed_with("none")), "signed JSON Web Token"),
        (format!("{}.{claims}.{signature}", signed_with("HS256")), "is signed with HS256"),
        (
            format!("{header}.{}.{signature}", of_agent.split('.').nth(1).unwrap()),
            "was not signed by a key",
        ),
        (of_job("cloud:RS256:600"), "has the audience \"cloud\""),
        (identity_token(&cluster, "stranger", USUAL), "has the subject \"stranger\""),
        (
            format!("{header}.{}.{signature}", BASE64.encode(other_issuer.to_string())),
            "has the issuer",
        ),
        (String::new(), "is malformed"),
    ] {
        let answer = exchange(&cluster, &token);
        expect_text(answer["message"].as_str().unwrap(), cause);
        assert_eq!(answer["error"], "unauthenticated");
    }
    assert_eq!(exchange(&cluster, &"a".repeat(17_000))["error"], "too_large");
    expect_text(cluster.run("login"), "people cannot sign in to this cluster");
}

#[test]
fn the_provider_may_be_down_and_may_change_its_keys() {
    let Some((cluster, provider)) = start(RULES, "--replicas 1 --caches 1") else { return };
    let of_old_key = identity_token(&cluster, "pipeline:1", USUAL);
    let issued = exchange(&cluster, &of_old_key);
    drop(provider);
    assert_eq!(cluster.read_status("cache-1", token_in(&issued)), 200);
    token_in(&exchange(&cluster, &of_old_key));

    let _provider = start_provider(&cluster);
    token_in(&exchange(&cluster, &identity_token(&cluster, "pipeline:1", USUAL)));
    expect_text(exchange(&cluster, &of_old_key), "was not signed by a key");
    assert_eq!(cluster.read_status("cache-1", token_in(&issued)), 200);
}

#[test]
fn a_job_that_reaches_only_a_shared_node_cache_signs_in_through_it() {
    let Some((cluster, _provider)) = start(RULES, "--replicas 1 --caches 1 --tls") else { return };
    cluster.land("First", &[("a", "one")]);
    cluster.write("identity", identity_token(&cluster, "pipeline:1", USUAL));
    let _daemon = Running::start(&mut cluster.trunkline("daemon run --shared socket"));
    wait_until("the node cache listens", || {
        cluster.run("daemon status --daemon socket").code() == 0 && cluster.path("socket").exists()
    });
    let job = "unset TRUNKLINE_{TOKEN,URL,CA}; export TRUNKLINE_DAEMON=$PWD/socket
        trunkline login --identity-token-file identity >&2; trunkline checkout job >&2; trunkline cat a";
    assert_eq!(cluster.shell(job).ok(), cluster.read("job/a"));
}
