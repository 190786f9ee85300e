//! A client hides the failure of a node, wherever in a call it comes.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use trunkline_client::FileSource;
use trunkline_model::{Change, Mode, ObjectId, ObjectKind, Seq, pack_content};
use trunkline_protocol::{
    ErrorCode, FeedEvent, Freshness, ObjectRequester, PackedObject, Region, RequestId,
};

use crate::rig::{Fault, HEAD, Node, client, draft, empty_land, start, token};

const FAULTS: [Fault; 3] = [
    Fault::Refuse(ErrorCode::Unavailable),
    Fault::Refuse(ErrorCode::Overloaded),
    Fault::FallSilent,
];

#[tokio::test]
async fn a_land_moves_on_under_the_same_request_id() {
    for fault in FAULTS {
        let nodes = start::<2>().await;
        nodes[0].fail(fault, 0);
        let (id, client) = (RequestId::random(), client(&nodes));
        assert_eq!(id.clone().scope(client.land(empty_land())).await, Ok(HEAD));
        assert_eq!(nodes[1].script.lock().lands[0].0, id);
    }
}

#[tokio::test]
async fn a_slow_attempt_at_a_live_node_outlasts_a_later_one_at_a_silent_node() {
    let nodes = start::<2>().await;
    nodes[0].script.lock().is_unready = true;
    nodes[0].fail(Fault::Delay(Duration::from_secs(2)), 0);
    nodes[1].silence.cancel();
    let client = client(&nodes).with_deadline(Duration::from_secs(1));
    assert_eq!(client.land(empty_land()).await, Ok(HEAD));
}

#[tokio::test]
async fn a_verdict_is_not_retried() {
    let [node] = start().await;
    node.fail(Fault::Refuse(ErrorCode::Conflict), 0);
    let refusal = client(std::slice::from_ref(&node)).land(empty_land()).await.unwrap_err();
    assert_eq!((refusal.code, node.script.lock().lands.len()), (ErrorCode::Conflict, 1));
}

#[tokio::test]
async fn with_no_node_to_answer_a_call_ends_as_retryable() {
    let nodes = start::<3>().await;
    nodes[0].silence.cancel();
    nodes[1].shutdown.cancel();
    nodes[2].fail(Fault::Refuse(ErrorCode::Unavailable), 0);
    let client = client(&nodes).with_deadline(Duration::from_secs(1));
    assert!(client.land(empty_land()).await.unwrap_err().is_retryable());
    let alone = client.only(&nodes[0].url).unwrap();
    assert!(alone.land(empty_land()).await.unwrap_err().is_retryable());
    assert!(alone.is_cut_off());
}

#[tokio::test]
async fn the_head_never_goes_back() {
    let nodes = start::<2>().await;
    nodes[1].script.lock().head = Seq(3);
    let client = client(&nodes);
    assert_eq!(client.head(Freshness::Known).await, Ok(HEAD));
    assert_eq!(client.preferring(&nodes[1].url).head(Freshness::Known).await, Ok(HEAD));
    client.only(&nodes[1].url).unwrap().head(Freshness::Known).await.unwrap_err();
}

#[tokio::test]
async fn the_head_never_goes_back_whatever_a_power_cut_leaves_of_its_file() {
    let ([node], folder) = (start().await, tempfile::tempdir().unwrap());
    let head = async |freshness| {
        let mut config = trunkline_client::Config::new(&node.url, &token("ada"));
        config.floor_folder = Some(folder.path().to_owned());
        trunkline_client::Client::new(config).unwrap().head(freshness).await.unwrap()
    };
    let lag = |head, lag| {
        let mut script = node.script.lock();
        (script.head, script.lag) = (head, lag);
    };
    lag(Seq(3), 0);
    assert_eq!(head(Freshness::Confirmed).await, Seq(3));
    let file = std::fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    let mut earlier = std::fs::read(&file).unwrap();
    if let Some(at) = earlier.windows(36).position(|bytes| bytes == boot.trim().as_bytes()) {
        earlier[at] ^= 1;
    }
    for left in [earlier, Vec::new(), vec![0; 52], vec![0xab; 52]] {
        lag(HEAD, 40);
        assert_eq!(head(Freshness::Confirmed).await, HEAD);
        std::fs::write(&file, left).unwrap();
        assert_eq!(head(Freshness::Known).await, HEAD);
    }
    lag(Seq(60), 10);
    assert_eq!(head(Freshness::Known).await, HEAD, "the quorum is asked only once");
}

#[tokio::test]
async fn a_feed_resumes_with_nothing_missed_or_repeated() {
    for fault in FAULTS.into_iter().chain([Fault::Hang]) {
        let nodes = start::<2>().await;
        nodes[0].fail(fault, 7);
        let numbers = client(&nodes).feed(Seq(5)).filter_map(async |event| match event.unwrap() {
            FeedEvent::Landed(landed) => Some(landed.summary.seq.0),
            _ => None,
        });
        assert_eq!(numbers.take(46).collect::<Vec<_>>().await, Vec::from_iter(5..=HEAD.0));
    }
}

#[tokio::test]
async fn a_feed_that_only_ever_opens_ends_at_the_deadline() {
    let nodes = start::<2>().await;
    nodes.iter().for_each(|node| node.fail(Fault::Refuse(ErrorCode::Unavailable), 1));
    let feed = client(&nodes).with_deadline(Duration::from_millis(500)).feed(Seq(1));
    let events: Vec<_> = feed.take(200).collect().await;
    assert!(events.last().unwrap().is_err());
}

/// Makes the nodes a region that holds 300 objects, and gives their ids, sorted.
fn share_objects(nodes: &[Arc<Node>]) -> Vec<ObjectId> {
    let objects = (0..300_u32).flat_map(|number| pack_content(&number.to_le_bytes(), Mode::File).1);
    let objects: Vec<_> = objects.map(|object| (object.id(), PackedObject::from(object))).collect();
    for node in nodes {
        node.script.lock().region = nodes.iter().map(|node| node.url.clone()).collect();
        node.script.lock().objects.extend(objects.clone());
    }
    sorted(objects.into_iter().map(|(id, _)| id))
}

fn sorted(ids: impl IntoIterator<Item = ObjectId>) -> Vec<ObjectId> {
    std::collections::BinaryHeap::from_iter(ids).into_sorted_vec()
}

#[tokio::test]
async fn objects_come_once_each_from_their_owners_or_the_next_in_rank() {
    for fault in FAULTS.into_iter().chain([Fault::Hang]) {
        let nodes = start::<3>().await;
        let ids = share_objects(&nodes);
        nodes[1].fail(fault, 20);
        let twice = [ids.clone(), ids.clone()].concat();
        let got =
            client(&nodes[..1]).objects(twice, ObjectRequester::Client).try_concat().await.unwrap();
        assert_eq!(sorted(got.iter().map(|object| object.id)), ids);

        let region = Region::new(&nodes[0].script.lock().region);
        for id in ids {
            let owner = region.owner(id, |_| true).unwrap();
            assert!(owner == 1 || nodes[owner].script.lock().asked_for.contains(&id));
        }
    }
}

#[tokio::test]
async fn a_replica_with_a_stuck_disk_is_overtaken_and_then_avoided() {
    let nodes = start::<2>().await;
    let ids = share_objects(&nodes);
    nodes[0].fail(Fault::Hang, 20);
    // Without a connection yet, both nodes count as equally near.
    let client = client(&nodes);
    let got = client.local_objects(ids.clone()).try_concat().await.unwrap();
    assert_eq!(sorted(got.iter().map(|object| object.id)), ids);
    assert!(client.only(&nodes[0].url).unwrap().is_slow());
    assert_eq!(client.land(empty_land()).await, Ok(HEAD));
    assert!(nodes[0].script.lock().lands.is_empty());
}

#[tokio::test]
async fn a_slow_request_at_a_prompt_node_is_not_hedged() {
    let nodes = start::<2>().await;
    nodes[0].fail(Fault::Hang, 0);
    nodes[1].fail(Fault::Hang, 0);
    let client = client(&nodes);
    client.status().await.unwrap();
    let land = tokio::time::timeout(Duration::from_millis(300), client.land(empty_land()));
    assert!(land.await.is_err());
    assert_eq!(nodes.each_ref().map(|node| node.script.lock().lands.len()), [1, 0]);
}

/// The first two nodes are the client's region, and the third is its fallback.
fn client_with_fallback(nodes: &[Arc<Node>; 3]) -> trunkline_client::Client {
    let urls = format!("{},fallback={},{}", nodes[0].url, nodes[2].url, nodes[1].url);
    let client = trunkline_client::Client::new(trunkline_client::Config::new(&urls, &token("ada")));
    client.unwrap().with_deadline(Duration::from_secs(60))
}

#[tokio::test]
async fn a_client_leaves_its_region_only_when_all_of_it_has_failed() {
    for is_silent in [false, true] {
        let nodes = start::<3>().await;
        let ids = share_objects(&nodes[..2]);
        share_objects(&nodes[2..]);
        let client = client_with_fallback(&nodes);
        let use_cluster = async || {
            let got = client.objects(ids.clone(), ObjectRequester::Client).try_concat().await;
            assert_eq!(sorted(got.unwrap().iter().map(|object| object.id)), ids);
            assert_eq!(client.land(empty_land()).await, Ok(HEAD));
            client.feed(Seq(1)).try_next().await.unwrap();
        };
        for node in &nodes[..2] {
            use_cluster().await;
            assert!(nodes[2].script.lock().lands.is_empty());
            assert!(nodes[2].script.lock().asked_for.is_empty());
            if is_silent { node.silence.cancel() } else { node.shutdown.cancel() }
        }
        use_cluster().await;
        assert_eq!(nodes[2].script.lock().lands.len(), 1);
    }
}

#[tokio::test]
async fn an_overloaded_region_keeps_its_clients() {
    let nodes = start::<3>().await;
    nodes[..2].iter().for_each(|node| node.fail(Fault::Refuse(ErrorCode::Overloaded), 0));
    let client = client_with_fallback(&nodes).with_deadline(Duration::from_secs(2));
    assert_eq!(client.land(empty_land()).await.unwrap_err().code, ErrorCode::Overloaded);
    assert!(nodes[2].script.lock().lands.is_empty());
}

#[tokio::test]
async fn a_fallback_of_another_trunk_gives_no_verdict() {
    let nodes = start::<3>().await;
    for node in &nodes[..2] {
        node.script.lock().is_unready = true;
        node.fail(Fault::Refuse(ErrorCode::Unavailable), 0);
    }
    nodes[2].fail(Fault::Refuse(ErrorCode::WrongTrunk), 0);
    let client = client_with_fallback(&nodes);
    let recover = async {
        let has_refused = async || !nodes[2].script.lock().lands.is_empty();
        crate::rig::eventually("the fallback has refused the land", has_refused).await;
        nodes[0].script.lock().is_unready = false;
        nodes[0].fail(Fault::None, 0);
    };
    assert_eq!(tokio::join!(client.land(empty_land()), recover).0, Ok(HEAD));
}

#[tokio::test]
async fn a_node_of_another_trunk_gives_no_verdict_on_a_land_that_went_elsewhere_first() {
    let nodes = start::<2>().await;
    nodes[0].fail(Fault::Refuse(ErrorCode::Unavailable), 0);
    nodes[1].fail(Fault::Refuse(ErrorCode::WrongTrunk), 0);
    let client = client(&nodes).with_deadline(Duration::from_secs(1));
    assert!(client.land(empty_land()).await.unwrap_err().is_retryable());
    let refusal = crate::rig::client(&nodes[1..]).land(empty_land()).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::WrongTrunk);
}

#[tokio::test]
async fn a_client_returns_to_its_region() {
    let nodes = start::<3>().await;
    let set_ready = |is_ready: bool| {
        nodes[..2].iter().for_each(|node| node.script.lock().is_unready = !is_ready)
    };
    let client = client_with_fallback(&nodes);
    set_ready(false);
    nodes[..2].iter().for_each(|node| node.fail(Fault::Refuse(ErrorCode::Unavailable), 0));
    client.land(empty_land()).await.unwrap();
    nodes[..2].iter().for_each(|node| node.fail(Fault::None, 0));
    set_ready(true);
    let is_home = async || client.status().await.unwrap().name != nodes[2].url;
    crate::rig::eventually("the client is back", is_home).await;
}

#[tokio::test]
async fn an_error_in_mid_stream_reaches_the_reader() {
    let nodes = start::<1>().await;
    let ids = share_objects(&nodes);
    nodes[0].fail(Fault::Refuse(ErrorCode::NotFound), 20);
    let mut batches: Vec<_> = client(&nodes).objects(ids, ObjectRequester::Client).collect().await;
    assert_eq!(batches.pop().unwrap().unwrap_err().code, ErrorCode::NotFound);
    assert_eq!(batches.into_iter().flatten().flatten().count(), 20);
}

#[tokio::test]
async fn a_large_land_only_names_its_contents_and_damage_is_never_read() {
    let nodes = start::<1>().await;
    let large: Vec<u8> =
        (0..400_000_u32).flat_map(|n| ObjectKind::Blob.id_of(&n.to_le_bytes()).0).collect();
    let sources = [b"small".to_vec(), large.clone()]
        .map(|bytes| (FileSource::Bytes(bytes.into()), Mode::File));
    let client = client(&nodes);
    let mut staging = client.stage();
    let [small, chunked] = staging.add_all(sources.into()).await.unwrap()[..] else { panic!() };
    let changes = vec![
        Change::write("a".parse().unwrap(), small),
        Change::write("b".parse().unwrap(), chunked),
    ];
    staging.land(HEAD, vec![draft(changes)]).await.unwrap();
    assert!(nodes[0].script.lock().lands[0].1.objects.is_empty());

    let pieces: Vec<_> = client.read_file(chunked).try_collect().await.unwrap();
    assert!(pieces.concat() == large);
    let chunk = ObjectKind::Blob.id_of(&pieces[3]);
    nodes[0].script.lock().objects.entry(chunk).and_modify(|object| object.packed.truncate(99));
    let read: Vec<_> = client.read_file(chunked).take(4).collect().await;
    assert!(read[..3].iter().all(Result::is_ok) && read[3].is_err());
}

#[tokio::test]
async fn a_request_that_makes_progress_is_repeated_past_its_deadline() {
    let nodes = start::<1>().await;
    nodes[0].fail(Fault::ContinueUntil(5), 0);
    client(&nodes).with_deadline(Duration::ZERO).land(empty_land()).await.unwrap();
    assert_eq!(nodes[0].script.lock().lands.len(), 5);
}

/// A link that pauses after each packet from the node. After a packet of over `packet_bytes_max`,
/// nothing more arrives on that connection.
async fn poor_link(node: &Node, packet_bytes_max: usize, pause: Duration) -> String {
    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, server) =
        (format!("http://{}", link.local_addr().unwrap()), node.server_address.clone());
    tokio::spawn(async move {
        while let Ok((outer, _)) = link.accept().await {
            let (mut from_client, mut to_client) = outer.into_split();
            let (mut from_node, mut to_node) =
                TcpStream::connect(&server).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_node).await });
            tokio::spawn(async move {
                let mut packet = [0; 1501];
                while let Ok(length @ 1..) = from_node.read(&mut packet).await
                    && length <= packet_bytes_max
                {
                    to_client.write_all(&packet[..length]).await.ok();
                    tokio::time::sleep(pause).await;
                }
                std::future::pending::<()>().await;
            });
        }
    });
    url
}

#[tokio::test]
async fn a_node_that_answers_probes_but_loses_large_packets_counts_as_slow() {
    let [node] = start().await;
    let object = PackedObject { id: ObjectId([1; 32]), packed: vec![0; 9000].into() };
    node.script.lock().objects.insert(object.id, object.clone());
    let url = poor_link(&node, 1500, Duration::ZERO).await;
    let client = client(&[node]).only(&url).unwrap();
    let mut fetch = client.objects(vec![object.id], ObjectRequester::Peer);
    tokio::select! {
        outcome = fetch.next() => panic!("the fetch ended first: {outcome:?}"),
        () = crate::rig::eventually("the node counts as slow", async || client.is_slow()) => {}
    }
}

#[tokio::test]
async fn a_node_that_keeps_delivering_over_a_slow_link_is_neither_avoided_nor_given_up() {
    let [node] = start().await;
    // It takes over 10 s to arrive, which is more than the first two stall timeouts.
    let object = PackedObject { id: ObjectId([1; 32]), packed: vec![0; 300_000].into() };
    node.script.lock().objects.insert(object.id, object.clone());
    let url = poor_link(&node, usize::MAX, Duration::from_millis(50)).await;
    let config = trunkline_client::Config::new(&url, &crate::rig::token("ada"));
    let client = trunkline_client::Client::new(config).unwrap();
    let mut fetch = client.objects(vec![object.id], ObjectRequester::Peer);
    // On a busy machine the node may itself report that it is slow.
    let mut starvation = trunkline_admission::starvation().clone();
    let was_starved = *starvation.borrow_and_update();
    let until_slow = async {
        while !client.is_slow() || was_starved || starvation.has_changed().unwrap_or(false) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        batch = fetch.next() => assert_eq!(batch.unwrap().unwrap().len(), 1),
        () = until_slow => panic!("the node counts as slow"),
    }
    assert!(node.script.lock().asked_for.len() <= 2);
}

/// The object needs 40 s, which a ping has to wait too. Behind the remains of the first attempt, it also
/// takes longer than any other request may.
#[tokio::test]
async fn the_largest_object_arrives_over_a_slow_link_without_further_attempts() {
    let [node] = start().await;
    let object = PackedObject { id: ObjectId([1; 32]), packed: vec![0; 1 << 20].into() };
    node.script.lock().objects.insert(object.id, object.clone());
    let url = poor_link(&node, usize::MAX, Duration::from_millis(58)).await;
    let config = trunkline_client::Config::new(&url, &token("ada"));
    let client = trunkline_client::Client::new(config).unwrap();
    let batch = client.objects(vec![object.id], ObjectRequester::Peer).next().await;
    assert_eq!(batch.unwrap().unwrap().len(), 1);
    assert!(node.script.lock().asked_for.len() <= 2);
}
