//! Revoking one token, and the tokens that a region serves while it is cut off.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, wait_until};
use crate::review::{Person, needs};

impl Cluster {
    /// The token and its serial number, as `token create --json` gives them.
    pub fn created_token(&self, flags: &str) -> (String, u64) {
        let created = self.run(&format!("token create --json {flags}")).json();
        (created["token"].as_str().unwrap().into(), created["serial"].as_u64().unwrap())
    }

    /// The HTTP status of a read with this token.
    pub fn read_status(&self, node: &str, token: &str) -> u16 {
        self.curl(node, "/v1/head", &["--oauth2-bearer", token]).status
    }
}

#[test]
fn revoking_a_serial_ends_that_token_with_its_approvals_and_the_tokens_that_it_delegated() {
    let cluster = Cluster::small();
    let [older, stolen, newer] = [(); 3].map(|()| cluster.created_token("--name ada --role land"));
    let team = cluster.created_token("--name team --role admin --path app");
    let delegated = cluster.created_token(&format!("--name bot --role read --token {}", team.0));
    cluster.land("Rules", &[("POLICY", "owners = ['ada']")]);
    let (bob, thief) =
        (Person::named(&cluster, "bob"), Person { cluster: &cluster, token: stolen.0.clone() });
    assert!(thief.vote("one", &bob.save("one", &[("a", "a")]), "approve").is_empty());

    for serial in [stolen.1, team.1] {
        let answer = cluster.run(&format!("token revoke --json --serial {serial}")).json();
        assert_eq!(answer, json!({"serial": serial}));
    }
    for node in ["replica-1", "cache-1"] {
        let tokens = [&older, &stolen, &newer, &team, &delegated];
        assert_eq!(
            tokens.map(|(token, _)| cluster.read_status(node, token)),
            [200, 401, 200, 401, 401]
        );
    }
    wait_until("the gateway refuses it", || cluster.read_status("git-1", &stolen.0) == 401);
    assert_eq!(needs(&bob.draft("one")).len(), 1);
    let list = cluster.run("token list --json").json();
    let revoked =
        list["tokens"].as_array().unwrap().iter().filter(|token| token["revoked"] == true);
    let serials: Value = revoked.map(|token| token["serial"].clone()).collect();
    assert_eq!(serials, json!([stolen.1, delegated.1, team.1]));
    // All the tokens that `up` wrote have the serial 0, and a later token would get the other.
    for serial in [0, delegated.1 + 10] {
        let refusal = cluster.run(&format!("token revoke --serial {serial}")).to_string();
        assert!(refusal.contains("no listed token has the serial number"), "{refusal}");
    }
}

#[test]
fn a_region_that_is_cut_off_serves_its_files_only_to_offline_tokens() {
    let cluster = Cluster::with("--replicas 1 --caches 3 --git-gateways 0");
    for flags in ["--role land --expires-in 1h", "--role read --expires-in 25h", "--role read"] {
        let refusal = cluster.run(&format!("token create --name ci --offline {flags}")).to_string();
        assert!(refusal.contains("an offline token must"), "{refusal}");
    }
    let [ordinary, offline, revoked] = ["", "--offline", "--offline"].map(|flag| {
        cluster.created_token(&format!("--name ci --role read --expires-in 1h {flag}"))
    });
    cluster.run(&format!("token revoke --serial {}", revoked.1)).ok();
    let land = "trunkline checkout work; cd work; for n in {1..30}; do echo $n > $n; done
        trunkline land -m Files; trunkline checkout ../warm --cache-dir ../cache-warm";
    cluster.shell(land).ok();

    cluster.stop("replica-1", Signal::KILL);
    cluster.shell("mv cluster/blobs cluster/blobs-away; touch cluster/blobs").ok();
    // The caches' lease is as long as the patience of `wait_until`.
    std::thread::sleep(Duration::from_secs(45));
    for cache in cluster.names("cache") {
        wait_until("the lease has ended", || cluster.read_status(&cache, &ordinary.0) == 503);
        assert_eq!(cluster.read_status(&cache, &revoked.0), 401);
    }
    // No cache holds every file, so each must also ask its peers.
    for (cache, number) in cluster.names("cache").iter().cycle().zip(1..=30) {
        let file =
            cluster.curl(cache, &format!("/v1/file/1/{number}"), &["--oauth2-bearer", &offline.0]);
        assert_eq!(String::from_utf8(file.body).unwrap(), format!("{number}\n"));
    }
    cluster.run(&format!("checkout job --at 1 --cache-dir cache-new --token {}", offline.0)).ok();
    assert_eq!(cluster.read("job/30"), "30\n");
}
