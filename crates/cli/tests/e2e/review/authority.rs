//! A right is that of a token, and not only of a name.

use serde_json::json;

use super::{NONE, Person};
use crate::backups::destroy_and_restore;
use crate::harness::Cluster;

fn cluster_with_a_release_owner() -> Cluster {
    let cluster = Cluster::small();
    cluster.land("Rules", &[("POLICY", "release_owners = ['rita']")]);
    cluster.run("branch create stable").ok();
    cluster
}

#[test]
fn a_token_with_paths_changes_no_branch_or_tag() {
    let cluster = cluster_with_a_release_owner();
    let (token, _) = cluster.created_token("--name rita --role land --path docs");
    for command in ["branch close stable", "branch create next", "tag create v1"] {
        let refusal = cluster.run(&format!("{command} --json --token {token}")).error_json(1);
        assert_eq!(refusal["error"], "forbidden");
    }
}

#[test]
fn a_save_for_a_branch_counts_only_until_its_token_is_revoked_or_the_cluster_is_restored() {
    let cluster = cluster_with_a_release_owner();
    let of_rita = "--name rita --role land";
    for (id, flags) in
        [("kept", of_rita), ("owner", of_rita), ("admin", "--name boss --role admin")]
    {
        let (token, serial) = cluster.created_token(flags);
        let author = Person { cluster: &cluster, token };
        author.save_with(id, &[(id, "text")], json!({"branch": "stable", "base": 0})).ok();
        assert_eq!(author.draft(id)["needs"], json!([]));
        if id != "kept" {
            cluster.run(&format!("token revoke --no-wait --serial {serial}")).ok();
        }
    }
    let bob = Person::named(&cluster, "bob");
    assert_eq!(bob.draft("kept")["needs"], json!([]));
    ["owner", "admin"].iter().for_each(|id| drop(bob.submit(id).refused(409, "policy")));
    cluster.run("backup safe").ok();
    let cluster = destroy_and_restore(cluster, "safe");
    let bob = Person::named(&cluster, "bob");
    ["kept", "owner", "admin"].iter().for_each(|id| drop(bob.submit(id).refused(409, "policy")));
    let rita = Person::named(&cluster, "rita");
    rita.save_with("kept", &[("kept", "new")], json!({"branch": "stable", "base": 0})).ok();
    assert_eq!(bob.draft("kept")["needs"], json!([]));
}

#[test]
fn a_delegated_token_is_revoked_by_the_name_that_reviews_show() {
    let cluster = Cluster::small();
    let [bot, other] = ["team", "other"].map(|name| {
        let (creator, _) = cluster.created_token(&format!("--name {name} --role admin --path app"));
        let flags = format!("--name bot --role land --path app --token {creator}");
        Person { cluster: &cluster, token: cluster.created_token(&flags).0 }
    });
    cluster.land("Rules", &[("app/POLICY", "owners = ['team/bot']")]);
    let ada = Person::named(&cluster, "ada");
    assert_eq!(bot.vote("fix", &ada.save("fix", &[("app/a", "a")]), "approve"), NONE);
    assert_eq!(cluster.run("token revoke team/bot --json").json()["token_count"], 1);
    assert_eq!([bot, other].map(|it| cluster.read_status("cache-1", &it.token)), [401, 200]);
    ada.submit("fix").refused(409, "policy");
}
