//! Trees and path history: right at every number, and back after they were lost.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use trunkline_model::{Change, Checkpoint, RepoPath, Seq, Timestamp};
use trunkline_protocol::{
    Authorship, Error, FeedEvent, LandsByRequest, LogRequest, NewChangeset, ObjectRequester,
};

use crate::harness::{
    Cluster, assert_tree, draft, garble, many_files, path, request, settled, until,
};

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
    let root = || node.objects(vec![checkpoint.root.unwrap().into()], ObjectRequester::Client);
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

async fn stop_derivation(cluster: &Cluster) {
    // Derivation cannot start over while a dangling link is in its folder's place.
    let folder = cluster.data(0, "derived");
    until(async || {
        fs::remove_dir_all(&folder).ok();
        std::os::unix::fs::symlink("nowhere/derived", &folder).ok()
    })
    .await;
}

/// An import reads that log before each of its lands.
#[tokio::test]
async fn the_log_of_the_whole_trunk_needs_no_derived_data() {
    let cluster = Cluster::start(1).await;
    stop_derivation(&cluster).await;
    let files = Vec::from_iter((0..2000).map(|n| (format!("a/{n}"), "")));
    cluster.client.land(request("first", 0, &files)).await.unwrap();
    let node = cluster.only(0);
    let log = |path| node.log(LogRequest { from: Seq(1), path, limit: 1 });
    let is_stopped = |error: &Error| error.message.contains("still deriving");
    until(async || log(path("a")).await.err().filter(is_stopped)).await;
    let lands = settled(async || log(RepoPath::root()).await).await;
    assert_eq!(lands.unwrap().len(), 1);
}

/// Otherwise an import could get so far ahead that nobody can read the head.
#[tokio::test]
async fn even_an_administrators_lands_slow_down_while_derivation_is_far_behind() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].admission.land_rows = 64;
    cluster.start_all().await;
    stop_derivation(&cluster).await;
    let files = |name: &str, count| Vec::from_iter((0..count).map(|n| (format!("{name}/{n}"), "")));
    cluster.client.land(request("far", 0, &files("far", 33_000))).await.unwrap();
    let began = Instant::now();
    for name in ["first", "second"] {
        cluster.client.land(request(name, 0, &files(name, 64))).await.unwrap();
    }
    // The first of the two stays charged for 10 s, and the second has no room beside it.
    assert!(began.elapsed() >= Duration::from_secs(10), "{:?}", began.elapsed());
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
async fn a_high_land_rate_gives_one_checkpoint_for_each_second() {
    let cluster = Cluster::start(1).await;
    let (node, files) = (cluster.only(0), many_files(1100, "v"));
    let mut stack = request("0", 0, &files[..1]);
    for number in 1..files.len() {
        let one = request(&number.to_string(), 0, &files[number..=number]);
        stack.stack.extend(one.stack);
        stack.objects.extend(one.objects);
    }
    for (number, draft) in stack.stack.iter_mut().enumerate() {
        let time = Timestamp(number as i64 / 900);
        draft.authorship = Some(Authorship { author: "ada".into(), time, merged_commits: None });
    }
    assert_eq!(cluster.client.land(stack).await, Ok(Seq(1100)));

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

const LONG_LANDS: u64 = 12_000;

/// Lands in stacks, with many lands in one second, deletions, and a path that is a file and a folder by turns.
/// Gives the tree at the end of each stack.
async fn long_history(cluster: &Cluster) -> BTreeMap<u64, Tree> {
    let (mut trees, mut tree) = (BTreeMap::new(), Tree::new());
    for base in (0..LONG_LANDS).step_by(500) {
        let mut stack = request("none", base, &[("none", "")]);
        (stack.stack, stack.objects) = Default::default();
        for seq in base + 1..=base + 500 {
            let name = match seq % 100 {
                0 if seq % 200 == 0 => "turns/inner".into(),
                0 => "turns".into(),
                _ => format!("src/d{}/f{}", seq % 7, seq % 331),
            };
            let (file, id) = ((name, format!("v{}", seq % 50)), seq.to_string());
            let one = request(&id, base, std::slice::from_ref(&file));
            let gone = match seq % 100 {
                0 => tree.keys().find(|name| name.starts_with("turns")),
                _ => tree.keys().next().filter(|first| seq % 9 == 0 && **first != file.0),
            };
            let mut changes = one.stack[0].changes.to_vec();
            if let Some(gone) = gone.cloned() {
                changes.push(Change::delete(path(&gone)));
                tree.remove(&gone);
            }
            tree.extend([file]);
            let authorship = Authorship {
                author: "ada".into(),
                time: Timestamp(seq as i64 / 650),
                merged_commits: None,
            };
            stack.stack.push(NewChangeset { authorship: Some(authorship), ..draft(&id, changes) });
            stack.objects.extend(one.objects.into_iter().filter(|_| seq - base <= 50));
        }
        cluster.client.land(stack).await.unwrap();
        trees.insert(base + 500, tree.clone());
    }
    trees
}

#[tokio::test]
async fn after_a_loss_the_head_is_derived_first_and_the_rest_comes_back_the_same() {
    let mut cluster = Cluster::start(1).await;
    let (trees, node) = (long_history(&cluster).await, cluster.only(0));
    let client = cluster.client.clone();
    // The first checkpoint that the replica announces at or after a number.
    let announced = async |from: u64| {
        let mut feed = client.feed(Seq(LONG_LANDS + 1));
        loop {
            match feed.try_next().await.unwrap() {
                Some(FeedEvent::Checkpoint(found)) if found.seq.0 >= from => return found,
                _ => {}
            }
        }
    };
    let turns = LogRequest { from: Seq(LONG_LANDS), path: path("turns"), limit: 999 };
    let all_turns = Vec::from_iter((1..=LONG_LANDS / 100).rev().map(|turn| turn * 100));
    let assert_turns = async || {
        let found = settled(async || node.log(turns.clone()).await).await.unwrap();
        assert_eq!(Vec::from_iter(found.iter().map(|land| land.seq.0)), all_turns);
    };
    let newest = announced(LONG_LANDS - 256).await;
    let mut checkpoints = BTreeMap::new();
    for at in trees.keys() {
        checkpoints.insert(Seq(*at), node.view(Seq(*at)).await.unwrap().checkpoint());
    }

    // The first question meets the open gap: for an old tree's root, or for a path's history.
    for asks_for_a_root in [true, false] {
        cluster.stop(0).await;
        fs::remove_dir_all(cluster.data(0, "derived")).unwrap();
        cluster.start_all().await;
        assert_eq!(announced(1).await, newest);
        if asks_for_a_root {
            let root = checkpoints[&Seq(LONG_LANDS - 2000)].root.unwrap().into();
            let root = || node.objects(vec![root], ObjectRequester::Client).try_concat();
            settled(async || root().await).await.unwrap();
        }
        assert_turns().await;
        for (at, tree) in &trees {
            // Trees are backfilled apart from path history, so wait for this one.
            let root = checkpoints[&Seq(*at)].root.unwrap().into();
            let root = || node.objects(vec![root], ObjectRequester::Client).try_concat();
            settled(async || root().await).await.unwrap();
            assert_eq!(node.view(Seq(*at)).await.unwrap().checkpoint(), checkpoints[&Seq(*at)]);
            assert_tree(&node, *at, tree).await;
        }
    }
}

#[tokio::test]
async fn the_lands_of_some_authors_are_found_before_and_after_the_newest_checkpoint() {
    const LANDS: u64 = 3_100;
    let author = |seq: u64| match seq {
        LANDS => "only in the last land".to_owned(),
        _ => format!("dev{}", seq * seq % 23),
    };
    let mut cluster = Cluster::start(1).await;
    for base in (0..LANDS).step_by(310) {
        let mut stack = request("none", base, &[("none", "")]);
        let empty_land = |seq| NewChangeset {
            authorship: Some(Authorship {
                author: author(seq),
                time: Timestamp(seq as i64),
                merged_commits: None,
            }),
            ..draft(&format!("{seq}"), Vec::new())
        };
        (stack.stack, stack.objects) = ((base + 1..=base + 310).map(empty_land).collect(), vec![]);
        cluster.client.land(stack).await.unwrap();
    }

    // The second round asks while the index is being derived again.
    for _ in 0..2 {
        let node = cluster.only(0);
        let listed = settled(async || node.authors(Seq(LANDS)).await).await.unwrap().unwrap();
        assert_eq!(BTreeSet::from_iter(listed), (1..=LANDS).map(author).collect());
        let authors = ["dev1", "dev4", "dev1", "dev", &author(LANDS)].map(str::to_owned).to_vec();
        for (from, limit) in [(LANDS, 999), (LANDS, 3), (3_072, 50), (700, 999), (0, 9)] {
            let request = LandsByRequest { from: Seq(from), authors: authors.clone(), limit };
            let found = node.lands_by(request).await.unwrap().unwrap();
            let expected = (1..=from).rev().filter(|seq| authors.contains(&author(*seq)));
            let found = Vec::from_iter(found.iter().map(|land| land.seq.0));
            assert_eq!(found, Vec::from_iter(expected.take(limit as usize)));
        }
        let too_many = LandsByRequest { from: Seq(1), authors: vec![author(1); 257], limit: 1 };
        assert!(node.lands_by(too_many).await.unwrap_err().message.contains("256 authors"));

        cluster.stop(0).await;
        fs::remove_dir_all(cluster.data(0, "derived")).unwrap();
        cluster.start_all().await;
    }
}
