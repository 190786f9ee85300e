//! Whom a land names as its authors, and who may add the first policy by a push.

use serde_json::json;

use super::small_cluster;
use crate::harness::Cluster;
use crate::review::Person;

fn git_log(cluster: &Cluster, format: &str) -> String {
    let url = cluster.git_url("git-1", &cluster.manifest().token);
    cluster
        .shell(&format!("git clone -q {url}/trunk.git log; git -C log log -1 --format='{format}'"))
        .ok()
}

/// What the commands and the pages say of the land `seq`, which has written the file `a`.
fn descriptions(cluster: &Cluster, seq: u64) -> Vec<String> {
    let commands = ["log -n 1", "blame a"].map(|command| cluster.run(command).ok());
    let pages = [format!("/change/{seq}"), format!("/blame/{seq}/a"), "/".to_owned()];
    let pages = pages.map(|page| String::from_utf8(cluster.get("cache-1", &page).body).unwrap());
    [&commands[..], &pages].concat()
}

#[test]
fn a_land_names_every_author_of_its_draft() {
    let cluster = small_cluster();
    let [ada, bob, bot] = ["ada", "bob", "bot --for bob"].map(|name| Person::named(&cluster, name));
    let as_ada =
        |script| cluster.shell(&format!("export TRUNKLINE_TOKEN={}; {script}", ada.token)).ok();
    bot.save("alone", &[("other", "1")]);
    bob.submit("alone").ok();
    let alone = ada.get("/v1/changeset/1").ok();
    assert_eq!((&alone["message"], alone.get("co_authors")), (&json!("Change alone"), None));

    as_ada(
        "trunkline checkout work --method plain; cd work; echo one > a; trunkline draft save -m Fix",
    );
    let id = &ada.list("author=ada")[0];
    let body = json!({"base": 1, "message": "Fix", "replaces": "d2", "changes": [{"path": "a", "text": "two\n"}]});
    bot.send("PUT", &format!("/v1/draft/{id}"), &body).ok();
    bot.submit(id).ok();
    let land = ada.get("/v1/changeset/2").ok();
    assert_eq!([&land["author"], &land["co_authors"]], [&json!("bot"), &json!(["ada"])]);
    for description in descriptions(&cluster, 2) {
        assert!(description.contains("ada, bot"), "{description}");
    }
    assert!(cluster.run("show 2").ok().contains("Author:    bot\nCo-author: ada\n"));
    assert_eq!(git_log(&cluster, "%an, %(trailers)").trim(), "bot, Co-authored-by: ada <>");
    // The trailer is no change of the commit, so nothing stays in the first author's stack.
    let status = as_ada("cd work; trunkline pull >/dev/null 2>&1; trunkline status --json");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&status).unwrap()["commits"], json!([]));
}

#[test]
fn a_limited_administrators_token_lands_as_creator_and_name() {
    let cluster = small_cluster();
    let lead = Person::named(&cluster, "lead --role admin --path a");
    let create = format!("--name ada --role land --path a --token {}", lead.token);
    let ada = Person { cluster: &cluster, token: cluster.new_token(&create) };
    ada.land("direct", &[("a", "1\n")]).ok();
    let url = cluster.git_url("git-1", &ada.token);
    let push = "echo 2 > a; git -c user.name=A -c user.email=a@example.com commit -qam Push
        git push -q; git push -q origin HEAD:main";
    assert_eq!(git_log(&cluster, "%an"), "lead/ada\n");
    cluster.shell(&format!("set -e; git clone -q {url}/trunk.git work; cd work; {push}")).ok();
    for seq in [1, 2] {
        let land = ada.get(&format!("/v1/changeset/{seq}")).ok();
        assert_eq!([&land["author"], &land["landed_by"]], ["lead/ada", "lead"]);
    }
    for description in descriptions(&cluster, 2) {
        assert!(description.contains("lead/ada"), "{description}");
    }
}

#[test]
fn a_push_cannot_add_the_first_policy() {
    let cluster = small_cluster();
    cluster.land("Start", &[("a", "1")]);
    let url = cluster.git_url("git-1", &Person::named(&cluster, "eve").token);
    let push = cluster.shell(&format!(
        "git clone -q {url}/trunk.git work; cd work; echo \"owners = ['eve']\" > POLICY; git add POLICY
        git -c user.name=A -c user.email=a@example.com commit -qm Mine; git push"
    ));
    assert!(push.to_string().contains("the trunk has no policy yet"), "{push}");
    assert_eq!(cluster.head_seq(), 1);
}
