//! Very large lands: the ordinary ones work, and the limit is on what a land really costs.

use futures::TryStreamExt;
use futures::future::join_all;
use trunkline_model::{Change, Seq};
use trunkline_protocol::{ErrorCode, FeedEvent, LandRequest, LogRequest};

use crate::harness::{Cluster, cat, draft, path, request, settled, until};

/// A land that writes the same text to every path.
fn writing(id: &str, base: u64, paths: impl Iterator<Item = String>) -> LandRequest {
    let mut land = request(id, base, &[("any", id)]);
    let file = land.stack[0].changes[0].file.unwrap();
    land.stack = vec![draft(id, paths.map(|name| Change::write(path(&name), file)).collect())];
    land
}

#[tokio::test]
async fn a_large_import_a_sweeping_edit_and_a_large_move_all_land() {
    let cluster = Cluster::start(1).await;
    let name = |top: &str, n: usize| format!("{top}/project{}/module{}/{n}.rs", n / 400, n / 10);
    let import = writing("import", 0, (0..200_000).map(|n| name("old", n)));
    let edit = writing("edit", 1, (0..30_000).map(|n| name("old", 6 * n)));
    let mut moved = writing("move", 2, (0..20_000).map(|n| name("new", n)));
    let deletions = (0..20_000).map(|n| Change::delete(path(&name("old", n))));
    let changes = moved.stack[0].changes.iter().cloned().chain(deletions);
    moved.stack = vec![draft("move", changes.collect())];
    for (land, seq) in [import, edit, moved].into_iter().zip(1..) {
        assert_eq!(cluster.client.land(land).await, Ok(Seq(seq)));
    }

    let node = cluster.only(0);
    for (top, n, text) in [("old", 199_999, "import"), ("old", 60_000, "edit"), ("new", 7, "move")]
    {
        assert_eq!(settled(async || cat(&node, 3, &name(top, n)).await).await.unwrap(), text);
    }
    let log = LogRequest { from: Seq(3), path: path(&name("old", 6)), limit: 9 };
    let log = settled(async || node.log(log.clone()).await).await.unwrap();
    assert_eq!(Vec::from_iter(log.iter().map(|land| land.seq.0)), [3, 2, 1]);
}

#[tokio::test]
async fn large_lands_through_every_replica_at_once_each_land_once() {
    let cluster = Cluster::start(3).await;
    for node in (0..3).map(|at| cluster.only(at)) {
        let level = async || node.status().await.ok()?.feature_levels;
        until(async || level().await.filter(|levels| levels.cluster == levels.supported)).await;
    }
    let send = async |at: usize| {
        let paths = (0..17).map(|n| format!("{at}-{n}{}", "/d".repeat(2000)));
        let (land, node) = (writing(&at.to_string(), 0, paths), cluster.only(at));
        settled(async || node.land(land.clone()).await).await.unwrap().0
    };
    let mut numbers = join_all((0..3).map(send)).await;
    numbers.sort_unstable();
    assert_eq!(numbers, [1, 2, 3]);
    let metrics = trunkline_http::metrics_text();
    assert!(
        trunkline_client::metric_value(&metrics, "trunkline_preloaded_lands_total") >= Some(3.0)
    );
}

#[tokio::test]
async fn a_land_with_too_many_files_and_folders_is_too_large() {
    let cluster = Cluster::start(1).await;
    let land = writing("wide", 0, (0..30_000).map(|n| format!("{n}/a/b/c/d/e/f/g/h/i/j")));
    let refusal = cluster.client.land(land).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::TooLarge);
    assert!(refusal.message.contains("the limit is 300000; land it in parts"), "{refusal}");
}

#[tokio::test]
async fn the_feed_leaves_out_a_short_list_of_very_long_paths_and_announces_its_tree() {
    let cluster = Cluster::start(1).await;
    let folder = format!("{}/", "d".repeat(250)).repeat(16);
    let land = writing("long", 0, (0..500).map(|n| format!("{folder}{n}")));
    cluster.client.land(land).await.unwrap();

    let (mut feed, mut has_landed) = (cluster.client.feed(Seq(1)), false);
    loop {
        match feed.try_next().await.unwrap().unwrap() {
            FeedEvent::Landed(land) => {
                assert!(land.changes.is_none());
                has_landed = true;
            }
            FeedEvent::Checkpoint(tree) if has_landed && tree.seq == Seq(1) => break,
            _ => {}
        }
    }
    assert_eq!(cluster.client.changes(Seq(1)).await.unwrap().len(), 500);
}
