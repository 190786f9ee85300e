//! What a request holds counts against its token for as long as it is held.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trunkline_model::{Mode, ObjectId, pack_content};
use trunkline_protocol::wire::{OBJECT_IDS_MAX, ObjectsCall, Wire};
use trunkline_protocol::{Asker, ErrorCode};

use crate::blame::{blame, write_versions};
use crate::limits::{head, hear, send};
use crate::rig::{Fault, Node, start};

async fn hoard(node: &Node, mib: usize) {
    let answer = hear(send(node, &head(&format!("GET /hoard/{mib}"), "ada", "")).await).await;
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}

#[tokio::test]
async fn the_ids_of_an_answer_that_is_still_under_way_count_as_a_body() {
    let [node] = start().await;
    let object = pack_content(b"", Mode::File).1.remove(0);
    node.script.lock().objects.insert(ObjectId([1; 32]), object.into());
    node.fail(Fault::Hang, 0);
    let body = ObjectsCall(vec![ObjectId([1; 32]); OBJECT_IDS_MAX], Asker::Client).encode();
    let more = format!("Content-Length: {}\r\nExpect: 100-continue\r\n", body.len());
    let mut unfinished = Vec::new();
    loop {
        assert!(unfinished.len() * body.len() < 300 << 20, "a token's share is 256 MiB");
        let mut socket = send(&node, &head("POST /bulk/objects", "ada", &more)).await;
        let mut go_on = [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()];
        socket.read_exact(&mut go_on).await.unwrap();
        if go_on.starts_with(b"HTTP/1.1 429") {
            break;
        }
        socket.write_all(&body).await.unwrap();
        socket.read_u8().await.unwrap();
        unfinished.push(socket);
    }
}

#[tokio::test]
async fn a_watch_counts_against_its_tokens_answers() {
    let [node] = start().await;
    hoard(&node, 600).await;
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
    hoard(&node, 500).await;
    assert_eq!(blame(&node).await, Err(ErrorCode::Overloaded));
}
