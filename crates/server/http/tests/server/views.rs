//! Views and overlays, which all readers of a node share.

use std::slice;
use std::time::Duration;

use trunkline_admission::Limits;
use trunkline_model::{FileChange, Layer, Mode, Overlay, Seq, VersionNumber, derive, pack_content};

use crate::limits::{head, hear, send};
use crate::rig::{client, eventually, start, start_with, token};

const VERSION: VersionNumber = VersionNumber(1);

fn overlay(base: u64, delay_ms: u64) -> Option<(Overlay, Duration)> {
    Some((Overlay::new(Seq(base), Vec::new()), Duration::from_millis(delay_ms)))
}

#[tokio::test]
async fn a_changed_overlay_is_noticed_even_if_no_reader_waits_for_the_answer() {
    let [node] = start().await;
    let reader = client(slice::from_ref(&node));
    node.script.lock().overlay = overlay(1, 0);
    assert_eq!(reader.layer_base(Layer::Draft(VERSION)).await, Ok(Seq(1)));
    node.script.lock().overlay = overlay(2, 600);
    eventually("the new overlay is served", async || {
        reader.layer_base(Layer::Draft(VERSION)).await == Ok(Seq(2))
    })
    .await;
}

#[tokio::test]
async fn a_caller_whose_fetches_stall_does_not_keep_a_draft_from_others() {
    let [node] = start().await;
    let reader = client(slice::from_ref(&node));
    node.script.lock().overlay = overlay(1, 0);
    // Whenever one of these requests is given up, a younger one takes over the fetch.
    let stalled = reader.with_token(&token("stalled")).unwrap();
    let _flood = tokio::spawn(async move {
        loop {
            let stalled = stalled.clone();
            tokio::spawn(async move { stalled.layer_base(Layer::Draft(VERSION)).await });
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    eventually("the fetch has begun", async || node.script.lock().overlay_requests > 0).await;
    assert_eq!(reader.layer_base(Layer::Draft(VERSION)).await, Ok(Seq(1)));
    assert!(node.script.lock().overlay_requests > 1);
}

/// No node is in memory, so each level of folders takes another attempt at the walk.
#[tokio::test]
async fn a_listing_of_very_deep_files_comes_in_narrow_pages_and_is_complete() {
    let [node] = start().await;
    let change = |n: u8| FileChange {
        path: format!("{n:02}{}", "/d".repeat(60)).parse().unwrap(),
        file: Some(pack_content(&[n], Mode::File).0),
    };
    let tree = derive(&*node, None, &Vec::from_iter((0..20).map(change))).unwrap();
    node.script.lock().tree = Some(tree);
    let (mut page_sizes, mut next) = (Vec::new(), Some(String::new()));
    while let Some(after) = next {
        let request = head(&format!("GET /v1/tree/1/?recursive=true&after={after}"), "ada", "");
        let answer = hear(send(&node, &request).await).await;
        let page: serde_json::Value =
            serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        page_sizes.push(page["entries"].as_array().unwrap().len());
        next = page["next"].as_str().map(str::to_owned);
    }
    assert_eq!(page_sizes, [8, 8, 4]);
}

#[tokio::test]
async fn the_lookup_of_one_deep_file_pays_for_the_tree_nodes_that_it_holds() {
    let node = start_with(Limits { read_memory_bytes: 16 << 10, ..Limits::default() }).await;
    let path = format!("top{}", "/d".repeat(300));
    let file = Some(pack_content(b"text", Mode::File).0);
    let tree = derive(&*node, None, &[FileChange { path: path.parse().unwrap(), file }]).unwrap();
    node.script.lock().tree = Some(tree);
    let answer = hear(send(&node, &head(&format!("GET /v1/file/1/{path}"), "ada", "")).await).await;
    assert!(answer.contains("read_memory_bytes"), "{answer}");
}
