//! Callers and nodes of different versions.

use trunkline_protocol::ErrorCode;

use crate::limits::{head, hear, send};
use crate::rig::{Fault, client, empty_land, start};

#[tokio::test]
async fn a_caller_whose_range_overlaps_is_served_and_any_other_is_told_what_to_upgrade() {
    let [node] = start().await;
    let ask = async |request, versions| {
        let request = head(request, "ada", &format!("trunkline-wire: {versions}\r\n"));
        hear(send(&node, &request).await).await
    };
    assert!(ask("GET /v1/head", "4-900").await.starts_with("HTTP/1.1 200"));
    for (request, versions, code, advice) in [
        ("GET /v1/head", "1-4", "unsupported", "upgrade trunkline on the client"),
        ("GET /v1/head", "899-900", "unsupported", "upgrade trunkline on the server"),
        ("POST /rpc/new-call", "4-900", "unsupported", "upgrade trunkline on the server"),
    ] {
        let answer = ask(request, versions).await;
        let parts = [code, advice, r#""retryable":false"#];
        assert!(parts.iter().all(|part| answer.contains(part)), "{answer}");
    }
}

#[tokio::test]
async fn a_request_that_one_node_does_not_support_goes_to_another() {
    let nodes = start::<3>().await;
    nodes[..2].iter().for_each(|node| node.fail(Fault::Refuse(ErrorCode::Unsupported), 0));
    assert!(client(&nodes).land(empty_land()).await.is_ok());
    let refusal = client(&nodes[..2]).land(empty_land()).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Unsupported);
}

#[tokio::test]
async fn a_land_that_may_have_happened_is_not_reported_as_unsupported() {
    let nodes = start::<2>().await;
    nodes[0].fail(Fault::Refuse(ErrorCode::Unavailable), 0);
    nodes[1].fail(Fault::Refuse(ErrorCode::Unsupported), 0);
    assert!(client(&nodes).land(empty_land()).await.unwrap_err().is_retryable());
}
