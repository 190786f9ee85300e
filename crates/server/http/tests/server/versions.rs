//! Callers and nodes of different versions.

use futures::TryStreamExt;
use trunkline_model::{Actor, ChangeId, DraftEvent, DraftEventKind, Timestamp, VersionNumber};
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
        ("GET /v1/head", "1-3", "unsupported", "upgrade trunkline on the client"),
        ("GET /v1/head", "899-900", "unsupported", "upgrade trunkline on the server"),
        ("POST /rpc/new-call", "4-900", "unsupported", "upgrade trunkline on the server"),
        ("POST /bulk/head", "3", "invalid", "upgrade trunkline on the client"),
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

/// Servers from before protocol version 4 answer our routes like this.
#[tokio::test]
async fn a_server_that_states_no_version_is_reported_as_too_old() {
    let body = r#"{"error":"not_found","message":"there is no such route","retryable":false}"#;
    let router = axum::Router::new().fallback((http::StatusCode::NOT_FOUND, body));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    let config = trunkline_client::Config::new(&url, &crate::rig::token("ada"));
    let error = trunkline_client::Client::new(config).unwrap().status().await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unsupported);
    assert!(error.message.contains("too old"), "{error}");
}

#[tokio::test]
async fn a_backup_gets_a_renewal_from_a_gateway_that_reads_through_an_older_cache() {
    let gateway = start::<1>().await;
    let renewal = DraftEvent {
        number: 1,
        draft: ChangeId::new("work").unwrap(),
        version: VersionNumber(1),
        actor: Actor { name: "ada".into(), acts_for: None },
        time: Timestamp(0),
        kind: DraftEventKind::Renewed { week: 7 },
    };
    gateway[0].script.lock().renewal = Some(renewal.clone());
    assert_eq!(client(&gateway).draft_feed(Some(1)).try_next().await.unwrap(), Some(renewal));
}
