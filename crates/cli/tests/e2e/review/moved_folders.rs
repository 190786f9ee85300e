//! The check for a new file in a renamed folder stays cheap for drafts of any shape.

use serde_json::{Value, json};

use crate::harness::Cluster;

fn write(path: String) -> Value {
    json!({"path": path, "text": "text"})
}

fn delete(path: String) -> Value {
    json!({"path": path, "delete": true})
}

fn save(cluster: &Cluster, id: &str, base: u64, changes: impl Iterator<Item = Value>) {
    let body = json!({"base": base, "message": "Draft", "changes": Value::from_iter(changes)});
    cluster.write("body", body.to_string());
    let file = format!("@{}", cluster.path("body").display());
    let arguments = ["--request", "PUT", "--max-time", "120", "--json", &file];
    assert_eq!(cluster.curl("replica-1", &format!("/v1/draft/{id}"), &arguments).status, 200);
}

fn first_page(cluster: &Cluster) -> Value {
    let answer = cluster.get("replica-1", "/v1/drafts");
    assert_eq!(answer.status, 200);
    answer.json()
}

#[test]
fn a_list_beside_a_draft_with_very_deep_paths_takes_little_memory() {
    let cluster = Cluster::small();
    let base = cluster.land("Start", &[("a", "a")]);
    save(&cluster, "deep", base, (0..140).map(|n| write(format!("{n}{}", "/a".repeat(2030)))));
    let peak_mib = || cluster.metric("replica-1", "process_peak_resident_bytes") >> 20;
    let before = peak_mib();
    assert_eq!(first_page(&cluster)["drafts"][0]["needs"], json!([]));
    // The paths of all the folders add up to 550 MiB.
    assert!(peak_mib() < before + 300, "from {before} to {} MiB", peak_mib());
}

#[test]
fn drafts_in_many_deleted_folders_are_listed_and_land() {
    let cluster = Cluster::small();
    let folders = || (0..16_000).map(|n| format!("vendor/{n}"));
    let files = || folders().flat_map(|folder| ["a", "b"].map(|name| format!("{folder}/{name}")));
    let base = cluster.land_changes("Import", files().map(write).collect());
    for id in ["one", "two"] {
        save(&cluster, id, base, folders().map(|folder| write(format!("{folder}/{id}"))));
    }
    cluster.land_changes("Remove", files().map(delete).collect());
    // The work for one such draft fills a page.
    let page = first_page(&cluster);
    assert_eq!(page["drafts"].as_array().unwrap().len(), 1);
    assert_eq!(page["drafts"][0]["needs"], json!([]));
    let listed = cluster.run("draft list --json").ok();
    assert!(listed.contains(r#""one""#) && listed.contains(r#""two""#), "{listed}");
    cluster.run("submit d1").ok();
}
