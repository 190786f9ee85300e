//! Trees and path history: right at every number, and back after they were lost.

use std::collections::BTreeMap;
use std::fs;

use futures::{StreamExt, TryStreamExt};
use trunkline_model::{Checkpoint, Seq, Timestamp};
use trunkline_protocol::{Asker, Authorship, FeedEvent, LogRequest};

use crate::harness::{Cluster, assert_tree, garble, many_files, path, request, settled, until};

type Tree = BTreeMap<String, String>;

/// Seven lands with checkpoints at 1 and 5. Gives the tree at each.
async fn fill(cluster: &Cluster) -> Vec<Tree> {
    let mut trees = vec![Tree::new()];
    for (base, count) in [1500, 1, 300, 2, 900, 40, 1].into_iter().enumerate() {
        let files = many_files(count, &format!("v{base}"));
        cluster.client.land(request(&format!("c{base}"), base as u64, &files)).await.unwrap();
        trees.push(trees[base].clone().into_iter().chain(files).collect());
    }
    trees
}

async fn assert_all(cluster: &Cluster, at: usize, trees: &[Tree]) {
    let node = cluster.only(at);
    for (seq, tree) in trees.iter().enumerate() {
        assert_tree(&node, seq as u64, tree).await;
    }
    let log = async |name: &str, from, limit| {
        let request = LogRequest { from: Seq(from), path: path(name), limit };
        let found = settled(async || node.log(request.clone()).await).await.unwrap();
        found.iter().map(|summary| summary.seq.0).collect::<Vec<_>>()
    };
    assert_eq!(log("", 7, 3).await, [7, 6, 5]);
    assert_eq!(log("src/d1/f1", 7, 99).await, [6, 5, 4, 3, 1]);
    assert_eq!(log("src/d1/f1", 4, 2).await, [4, 3]);
    assert_eq!(log("src/d2", 7, 99).await, [6, 5, 3, 1]);
    assert_eq!(log("src/d", 7, 99).await, [0; 0]);
}

/// The checkpoint at 5, once the replica can give its root.
async fn second_checkpoint(cluster: &Cluster, at: usize) -> Checkpoint {
    let node = cluster.only(at);
    let mut feed = node.feed(Seq(8));
    let checkpoint = loop {
        match feed.next().await {
            Some(Ok(FeedEvent::Checkpoint(found))) if found.seq == Seq(5) => {
                break found;
            }
            Some(Ok(_)) => {}
            _ => feed = node.feed(Seq(8)),
        }
    };
    let root = || node.objects(vec![checkpoint.root.unwrap().into()], Asker::Client);
    settled(async || root().try_concat().await).await.unwrap();
    checkpoint
}

#[tokio::test]
async fn replicas_agree_on_checkpoints_and_on_the_tree_at_every_number() {
    let cluster = Cluster::start(3).await;
    let trees = fill(&cluster).await;
    for at in 0..3 {
        assert_eq!(second_checkpoint(&cluster, at).await, second_checkpoint(&cluster, 0).await);
        assert_all(&cluster, at, &trees).await;
    }
}

#[tokio::test]
async fn derived_data_that_is_deleted_under_a_running_replica_comes_back() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].limits.tree_cache_bytes = 4096;
    cluster.start_all().await;
    let (trees, folder) = (fill(&cluster).await, cluster.data(0, "derived"));
    let checkpoint = second_checkpoint(&cluster, 0).await;

    fs::rename(&folder, cluster.data(0, "gone")).unwrap();
    fs::remove_dir_all(cluster.data(0, "gone")).unwrap();
    assert_all(&cluster, 0, &trees).await;
    until(async || folder.exists().then_some(())).await;
    assert_eq!(second_checkpoint(&cluster, 0).await, checkpoint);
    assert_all(&cluster, 0, &trees).await;
}

#[tokio::test]
async fn damaged_derived_data_is_never_served() {
    let mut cluster = Cluster::start(1).await;
    let trees = fill(&cluster).await;
    let checkpoint = second_checkpoint(&cluster, 0).await;
    for stride in [50_021, 997, 3] {
        cluster.stop(0).await;
        garble(&cluster.data(0, "derived"), stride);
        cluster.start_all().await;
        assert_all(&cluster, 0, &trees).await;
        assert_eq!(second_checkpoint(&cluster, 0).await, checkpoint);
    }
}

#[tokio::test]
async fn a_rush_of_lands_has_one_checkpoint_for_each_of_its_seconds() {
    let cluster = Cluster::start(1).await;
    let (node, files) = (cluster.only(0), many_files(1100, "v"));
    let mut rush = request("0", 0, &files[..1]);
    for number in 1..files.len() {
        let one = request(&number.to_string(), 0, &files[number..=number]);
        rush.stack.extend(one.stack);
        rush.objects.extend(one.objects);
    }
    for (number, draft) in rush.stack.iter_mut().enumerate() {
        let time = Timestamp(number as i64 / 900);
        draft.authorship = Some(Authorship { author: "ada".into(), time });
    }
    assert_eq!(cluster.client.land(rush).await, Ok(Seq(1100)));

    let mut feed = cluster.client.feed(Seq(1101));
    while !matches!(feed.try_next().await, Ok(Some(FeedEvent::Checkpoint(at))) if at.seq.0 == 1024)
    {
    }
    assert_eq!(node.view(Seq(1023)).await.unwrap().checkpoint().seq, Seq(256));
    for at in [1023, 1100] {
        assert_tree(&node, at as u64, &files[..at].iter().cloned().collect()).await;
    }
    let log = LogRequest { from: Seq(1100), path: path(&files[600].0), limit: 9 };
    assert_eq!(node.log(log).await.unwrap()[0].seq, Seq(601));
}
