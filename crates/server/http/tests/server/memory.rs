//! What a request holds counts against its token for as long as it is held.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trunkline_admission::Limits;
use trunkline_model::{Change, FileChange, Mode, ObjectId, derive, pack_content};
use trunkline_protocol::wire::{OBJECT_IDS_MAX, ObjectsCall, Wire};
use trunkline_protocol::{ErrorCode, LandRequest, ObjectRequester, PackedObject};

use crate::blame::{blame, write_versions};
use crate::limits::{head, hear, send};
use crate::rig::{Fault, Node, client, draft, empty_land, start, start_with};

async fn hoard(node: &Node, workload: &str, mib_left: usize) {
    let answer =
        hear(send(node, &head(&format!("GET /hoard/{workload}/{mib_left}"), "ada", "")).await)
            .await;
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}

#[tokio::test]
async fn the_ids_of_an_answer_that_is_still_under_way_count_as_a_body() {
    let [node] = start().await;
    let object = pack_content(b"", Mode::File).1.remove(0);
    node.script.lock().objects.insert(ObjectId([1; 32]), object.into());
    node.fail(Fault::Hang, 0);
    let body =
        ObjectsCall(vec![ObjectId([1; 32]); OBJECT_IDS_MAX], ObjectRequester::Client).encode();
    let more = format!("Content-Length: {}\r\nExpect: 100-continue\r\n", body.len());
    let mut unfinished = Vec::new();
    loop {
        assert!(unfinished.len() * body.len() < 300 << 20, "a token's share is 256 MiB");
        let mut socket = send(&node, &head("POST /rpc/objects", "ada", &more)).await;
        let mut go_on = [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()];
        socket.read_exact(&mut go_on).await.unwrap();
        if go_on.starts_with(b"HTTP/1.1 429") {
            break;
        }
        socket.write_all(&body).await.unwrap();
        let mut status = [0; b"HTTP/1.1 200".len()];
        socket.read_exact(&mut status).await.unwrap();
        if status.ends_with(b"429") {
            break;
        }
        unfinished.push(socket);
    }
}

#[tokio::test]
async fn a_watch_counts_against_its_tokens_answers() {
    let [node] = start().await;
    hoard(&node, "watch", 0).await;
    let gets_a_land = async |name| {
        let mut watch = send(&node, &head("GET /v1/watch?from=1", name, "")).await;
        let mut heard = Vec::new();
        while !heard.ends_with(b"data:") {
            let Ok(byte) = watch.read_u8().await else { return false };
            heard.push(byte);
        }
        true
    };
    assert_eq!([gets_a_land("ada").await, gets_a_land("modest").await], [false, true]);
}

/// Each line takes several times the memory of a short line's text.
#[tokio::test]
async fn a_blame_counts_against_its_tokens_answers_while_it_is_worked_out() {
    let [node] = start().await;
    write_versions(&node, &[&"\n".repeat(4 << 20)]);
    hoard(&node, "history", 12).await;
    assert_eq!(blame(&node).await, Err(ErrorCode::Overloaded));
}

/// The lists are not even well-formed, so a refusal for their size has come before they were decoded.
#[tokio::test]
async fn a_land_of_many_tiny_changes_counts_by_what_it_decodes_to_before_it_is_decoded() {
    let [node] = start().await;
    let status = async |name, count: u32| {
        let mut body = empty_land().encode().to_vec();
        // Replace the empty list of changes, and keep the empty list of objects after it.
        body.truncate(body.len() - 2);
        body.push(0x9a);
        body.extend(count.to_be_bytes());
        body.extend([0x81, 0x41, b'a'].repeat(count as usize));
        body.push(0);
        let more = format!("Content-Length: {}\r\n", body.len());
        let mut socket = send(&node, &head("POST /rpc/land", name, &more)).await;
        socket.write_all(&body).await.unwrap();
        hear(socket).await["HTTP/1.1 ".len()..][..3].to_owned()
    };
    node.fail(Fault::Hang, 0);
    let changes = (0..1_000_000).map(|n| Change::delete(format!("{n:07}").parse().unwrap()));
    let import = LandRequest { stack: vec![draft(changes.collect())], ..empty_land() };
    let importer = client(std::slice::from_ref(&node));
    let _under_way = tokio::spawn(async move { importer.land(import).await });
    while node.script.lock().lands.is_empty() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(status("other", 7_900_000).await, "413");
    assert_eq!(status("other", 3_000_000).await, "400", "another import has room");
    assert_eq!(status("ada", 1000).await, "400", "everyday lands have room");
}

/// Each request waits for `100 Continue`, which shows that it has been admitted and charged.
#[tokio::test]
async fn slow_requests_that_declare_the_longest_bodies_leave_room_for_other_large_lands() {
    let [node] = start().await;
    let mut stalled = Vec::new();
    for name in ["slow", "slow", "slower", "ada"] {
        let more = format!("Content-Length: {}\r\nExpect: 100-continue\r\n", 1 << 30);
        let mut socket = send(&node, &head("POST /rpc/land", name, &more)).await;
        let mut status = [0; b"HTTP/1.1 100".len()];
        socket.read_exact(&mut status).await.unwrap();
        assert!(status.ends_with(b"100"));
        stalled.push(socket);
    }
    let object = PackedObject { id: ObjectId([1; 32]), packed: vec![0; 80 << 20].into() };
    let large = LandRequest { objects: vec![object], ..empty_land() };
    let client = client(std::slice::from_ref(&node)).only(&node.url).unwrap();
    assert!(client.with_deadline(Duration::from_secs(5)).land(large).await.is_ok());
}

async fn status_of_get(node: &Node, route: &str, name: &str) -> String {
    let answer = hear(send(node, &head(&format!("GET {route}"), name, "")).await).await;
    answer["HTTP/1.1 ".len()..][..3].to_owned()
}

#[tokio::test]
async fn a_token_whose_watches_and_reads_hold_all_its_memory_can_still_land() {
    let [node] = start().await;
    for workload in ["watch", "read", "history"] {
        hoard(&node, workload, 0).await;
    }
    assert_eq!(status_of_get(&node, "/large", "ada").await, "429");
    assert_eq!(status_of_get(&node, "/large", "other").await, "200");
    let object = PackedObject { id: ObjectId([1; 32]), packed: vec![0; 8 << 20].into() };
    for land in [empty_land(), LandRequest { objects: vec![object], ..empty_land() }] {
        client(std::slice::from_ref(&node)).land(land).await.unwrap();
    }
}

/// The listing takes 30 KB, and the nodes take more.
#[tokio::test]
async fn tree_nodes_that_only_a_request_holds_count_against_its_token() {
    let limits = Limits { read_memory_bytes: 40_000, ..Limits::default() };
    let file = Some(pack_content(b"", Mode::File).0);
    let change = |n| FileChange { path: format!("{n:03}").parse().unwrap(), file };
    for (limits, status) in [(limits, "413"), (Limits::default(), "200")] {
        let node = start_with(limits).await;
        let tree = derive(&*node, None, &Vec::from_iter((0..700).map(change))).unwrap();
        node.script.lock().tree = Some(tree);
        assert_eq!(status_of_get(&node, "/v1/tree/1/", "ada").await, status);
    }
}

#[tokio::test]
async fn a_land_that_needs_more_than_its_tokens_total_is_too_large() {
    let node = start_with(Limits { total_memory_bytes: 6 << 20, ..Limits::default() }).await;
    let changes = (0..100_000).map(|n| Change::delete(format!("{n:05}").parse().unwrap()));
    let land = LandRequest { stack: vec![draft(changes.collect())], ..empty_land() };
    let refusal = client(&[node]).land(land).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::TooLarge);
    assert!(refusal.message.contains("total_memory_bytes"), "{refusal}");
}
