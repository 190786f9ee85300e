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
    Some(Version::oldest()?.start_cluster("--replicas 1 --caches 1 --git-gateways 0"))
}

#[test]
fn a_version_over_a_number_has_one_tree_on_every_node_throughout_an_upgrade() {
    for order in [["cache-1", "replica-1"], ["replica-1", "cache-1"]] {
        let Some(cluster) = old_cluster() else { return };
        let ada = Person::named(&cluster, "ada");
        // Gives the address of a file whose change in a parent has landed and been backed out.
        let back_out_parent = || {
            let [file, low, top, undo] =
                ["file", "low", "top", "undo"].map(|it| format!("{it}-{}", ada.head()));
            ada.land(&file, &[(&file, "trunk")]).ok();
            let version = ada.save_on(&ada.save(&low, &[(&file, "parent")]), &top, &[(&top, "")]);
            ada.submit(&low).ok();
            let seq = ada.land(&undo, &[(&file, "trunk")]).ok()["seq"].take();
            format!("/v1/file/{seq}+{version}/{file}")
        };
        let read =
            |path: &str| order.map(|node| String::from_utf8(cluster.get(node, path).body).unwrap());
        let mut paths = Vec::new();
        for node in order {
            paths.push(back_out_parent());
            paths.iter().for_each(|path| assert_eq!(read(path), ["parent"; 2]));
            upgrade(&cluster, node);
        }
        wait_until("new versions omit landed parents", || read(&back_out_parent()) == ["trunk"; 2]);
        paths.iter().for_each(|path| assert_eq!(read(path), ["parent"; 2]));
    }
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
    let (Some(cluster), Some(old)) = (old_cluster(), Version::oldest()) else { return };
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
