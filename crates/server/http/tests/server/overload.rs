//! A node that is asked for more than a caller's share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use http::{Request, Response, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use trunkline_admission::Limits;
use trunkline_protocol::{ErrorBody, ErrorCode, Revocations};

use crate::rig::{Fault, Node, client, empty_land, start, start_with, token};

/// The default for `land_requests`.
const TOKEN_WRITES_MAX: usize = 2048;

/// A node at which `ada` holds all that she may, until the tasks are dropped. Others' lands pass.
async fn crowded() -> (Arc<Node>, JoinSet<()>) {
    // None waits in the queue, which it would soon leave with a refusal.
    let limits = Limits { land_running: TOKEN_WRITES_MAX, ..Limits::default() };
    let (nodes, mut tasks) = ([start_with(limits).await], JoinSet::new());
    nodes[0].fail(Fault::Hang, 0);
    for client in vec![client(&nodes); TOKEN_WRITES_MAX] {
        tasks.spawn(async move { drop(client.land(empty_land()).await) });
    }
    wait_for_lands(&nodes[0], TOKEN_WRITES_MAX).await;
    nodes[0].fail(Fault::None, 0);
    (nodes[0].clone(), tasks)
}

async fn wait_for_lands(node: &Node, count: usize) {
    while node.script.lock().lands.len() < count {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn connect(node: &Node) -> TokioIo<TcpStream> {
    TokioIo::new(TcpStream::connect(node.url.trim_start_matches("http://")).await.unwrap())
}

fn land(node: &Node, token: &str, id: usize) -> Request<String> {
    let request = Request::post(format!("{}/v1/land", node.url)).header("x-request-id", id);
    let body = r#"{"change_id":"id","base":0,"changes":[]}"#;
    request.header("authorization", format!("Bearer {token}")).body(body.into()).unwrap()
}

async fn assert_refused(answer: Response<Incoming>, id: usize) {
    let (head, body) = answer.into_parts();
    assert_eq!(head.status, StatusCode::TOO_MANY_REQUESTS);
    assert_eq!(head.headers["retry-after"], "1");
    assert_eq!(head.headers["x-request-id"], id.to_string());
    let body: ErrorBody =
        serde_json::from_slice(&body.collect().await.unwrap().to_bytes()).unwrap();
    assert!(trunkline_protocol::Error::from(body).is_retryable());
}

#[tokio::test]
async fn each_request_of_a_flood_is_answered_and_another_token_lands_on_the_same_connection() {
    let (node, _held) = crowded().await;
    let (sender, connection) =
        http2::handshake(TokioExecutor::new(), connect(&node).await).await.unwrap();
    tokio::spawn(connection);
    let (greedy, modest) = (token("ada"), token("modest"));
    let send = |token, id| sender.clone().send_request(land(&node, token, id));
    let ask = async |id| assert_refused(send(&greedy, id).await.unwrap(), id).await;
    for _ in 0..3 {
        let (_, other) = tokio::join!(join_all((0..1000).map(ask)), send(&modest, 0));
        assert_eq!(other.unwrap().status(), StatusCode::OK);
    }
}

#[tokio::test]
async fn a_connection_that_asks_again_at_once_is_slowed_down_and_served_again_later() {
    let (node, held) = crowded().await;
    let (mut sender, connection) = http1::handshake(connect(&node).await).await.unwrap();
    tokio::spawn(connection);
    let greedy = token("ada");
    let mut send = async |id| {
        sender.ready().await.unwrap();
        sender.send_request(land(&node, &greedy, id)).await.unwrap()
    };
    let began = Instant::now();
    for id in 0..12 {
        assert_refused(send(id).await, id).await;
    }
    assert!(began.elapsed() >= Duration::from_secs(1));
    drop(held);
    while send(0).await.status() != StatusCode::OK {}
}

#[tokio::test]
async fn a_flood_that_is_refused_further_on_is_soon_refused_here() {
    let nodes = start::<1>().await;
    nodes[0].fail(Fault::Refuse(ErrorCode::Overloaded), 0);
    let (client, mut sent) = (client(&nodes).relaying(Duration::from_secs(60)), 0);
    while nodes[0].script.lock().lands.len() == sent {
        assert!(sent < 50_000, "each was passed on");
        // Too few at once to fill the pool by themselves.
        for refusal in join_all((0..100).map(|_| client.land(empty_land()))).await {
            assert_eq!(refusal.unwrap_err().code, ErrorCode::Overloaded);
        }
        sent += 100;
    }
}

#[tokio::test]
async fn lands_beyond_those_that_may_run_wait_for_their_turn_and_are_not_refused() {
    let limits = Limits { land_running: 1, queue_wait_ms: 60_000, ..Limits::default() };
    let nodes = [start_with(limits).await];
    let once = client(&nodes).relaying(Duration::from_secs(60));
    nodes[0].fail(Fault::Hang, 0);
    let first = tokio::spawn({
        let once = once.clone();
        async move { once.land(empty_land()).await }
    });
    wait_for_lands(&nodes[0], 1).await;
    nodes[0].fail(Fault::None, 0);
    let newcomer = async {
        once.with_token(&token("modest")).unwrap().land(empty_land()).await.unwrap();
        let reached_the_node = nodes[0].script.lock().lands.len();
        first.abort();
        reached_the_node
    };
    let (waiting, reached_the_node) =
        tokio::join!(join_all((0..100).map(|_| once.land(empty_land()))), newcomer);
    assert_eq!(reached_the_node, 2);
    assert!(waiting.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_large_land_does_not_hold_up_a_small_one_of_the_same_token() {
    let nodes =
        [start_with(Limits { land_running: 1, upload_running: 1, ..Limits::default() }).await];
    let (client, mut large) = (client(&nodes).relaying(Duration::from_secs(60)), empty_land());
    large.stack[0].message = "long ".repeat(100_000);
    nodes[0].fail(Fault::Hang, 0);
    let small = async {
        wait_for_lands(&nodes[0], 1).await;
        nodes[0].fail(Fault::None, 0);
        client.land(empty_land()).await
    };
    tokio::select! {
        _ = client.land(large) => panic!("the large land should hang"),
        outcome = small => assert!(outcome.is_ok(), "{outcome:?}"),
    }
}

fn revoke(node: &Node, name: &str) {
    node.script.lock().revocations =
        Arc::new(Revocations([(name.to_owned(), 1)].into(), Default::default()));
}

#[tokio::test]
async fn a_request_is_dropped_when_its_token_is_revoked() {
    let nodes = start::<1>().await;
    nodes[0].fail(Fault::Hang, 0);
    let client = client(&nodes);
    let revoke = async {
        wait_for_lands(&nodes[0], 1).await;
        revoke(&nodes[0], "ada");
    };
    // Left alone, the land would hang until its route's limit of 60 s.
    let land = tokio::time::timeout(Duration::from_secs(50), client.land(empty_land()));
    let (outcome, ()) = tokio::join!(land, revoke);
    assert_eq!(outcome.unwrap().unwrap_err().code, ErrorCode::Unauthenticated);
}

/// An HTTP/2 connection that takes no byte of any response's body.
async fn stalled_connection(node: &Node) -> http2::SendRequest<String> {
    let mut http = http2::Builder::new(TokioExecutor::new());
    let handshake = http.initial_stream_window_size(0).handshake(connect(node).await);
    let (sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    sender
}

fn get(node: &Node, path: &str, name: Option<&str>) -> Request<String> {
    let mut request = Request::get(format!("{}{path}", node.url));
    if let Some(name) = name {
        request = request.header("authorization", format!("Bearer {}", token(name)));
    }
    request.body(String::new()).unwrap()
}

#[tokio::test]
async fn unread_responses_stay_charged_until_their_token_is_revoked() {
    let node = start_with(Limits { read_memory_bytes: 7 << 19, ..Limits::default() }).await;
    let mut sender = stalled_connection(&node).await;
    let mut unread = Vec::new();
    for expected in [200, 200, 200, 429] {
        unread.push(sender.send_request(get(&node, "/large", Some("ada"))).await.unwrap());
        assert_eq!(unread.last().unwrap().status(), expected);
    }
    revoke(&node, "ada");
    assert!(unread.swap_remove(0).into_body().collect().await.is_err());
}

/// A shared node cache and a proxy send the tokens of many callers on one connection.
#[tokio::test]
async fn a_revocation_does_not_cut_a_connection_that_another_token_uses() {
    let [node] = start().await;
    let unread = async |sender: &mut http2::SendRequest<String>, name| {
        sender.send_request(get(&node, "/large", Some(name))).await.unwrap().into_body()
    };
    let mut shared = stalled_connection(&node).await;
    let responses = (unread(&mut shared, "bob").await, unread(&mut shared, "ada").await);
    let adas_own = unread(&mut stalled_connection(&node).await, "ada").await;
    revoke(&node, "ada");
    assert!(adas_own.collect().await.is_err());
    let answer = shared.send_request(get(&node, "/healthz", Some("bob"))).await;
    assert_eq!(answer.unwrap().status(), StatusCode::OK);

    let both = ["ada", "bob"].map(|name| (name.to_owned(), 1));
    node.script.lock().revocations = Arc::new(Revocations(both.into(), Default::default()));
    assert!(responses.0.collect().await.is_err());
}

#[tokio::test]
async fn a_token_with_too_many_open_requests_does_not_cut_a_connection_that_another_token_uses() {
    let node =
        start_with(Limits { watch_requests: 16, read_requests: 16, ..Limits::default() }).await;
    let ask = |sender: &mut http2::SendRequest<String>, name| {
        sender.send_request(get(&node, "/v1/nothing", Some(name)))
    };
    let mut unread = Vec::new();
    // One connection has too few streams for all that a token may leave unread.
    let mut shared = 'filling: loop {
        let mut shared = stalled_connection(&node).await;
        unread.push(ask(&mut shared, "bob").await.unwrap());
        for _ in 0..64 {
            for answer in join_all((0..100).map(|_| ask(&mut shared, "ada"))).await {
                let Ok(response) = answer else { break 'filling shared };
                unread.push(response);
            }
        }
        assert!(unread.len() < 100_000, "no request is refused");
    };
    for _ in 0..20 {
        let answers = join_all((0..100).map(|_| ask(&mut shared, "ada"))).await;
        assert!(answers.iter().all(Result::is_err));
        unread.push(ask(&mut shared, "bob").await.unwrap());
    }
}

#[tokio::test]
async fn a_connection_without_a_token_cannot_hold_more_than_a_few_responses() {
    let [node] = start().await;
    let mut sender = stalled_connection(&node).await;
    let requests = (0..2000).map(|_| sender.send_request(get(&node, "/metrics", None)));
    let responses = Vec::from_iter(join_all(requests).await.into_iter().flatten());
    assert!((1..=32).contains(&responses.len()), "{}", responses.len());
    for response in responses {
        assert!(response.into_body().collect().await.is_err());
    }
}

#[tokio::test]
async fn a_request_with_very_many_headers_is_refused() {
    let [node] = start().await;
    let mut request = get(&node, "/healthz", None);
    (0..500).for_each(|_| _ = request.headers_mut().append("a", 1.into()));
    let response = stalled_connection(&node).await.send_request(request).await.unwrap();
    assert_eq!(response.status(), StatusCode::PAYLOAD_TOO_LARGE);
}

#[tokio::test]
async fn the_oldest_connection_without_a_token_makes_room_and_those_with_one_stay() {
    let node = start_with(Limits { anonymous_connections: 2, ..Limits::default() }).await;
    let mut connections = Vec::new();
    for name in [Some("ada"), None, None, None] {
        let mut sender = stalled_connection(&node).await;
        let mut request = get(&node, "/healthz", name);
        *request.method_mut() = http::Method::HEAD;
        assert!(sender.send_request(request).await.unwrap().status().is_success());
        connections.push(sender);
    }
    while !connections[1].is_closed() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for kept in [0, 2, 3] {
        assert!(connections[kept].send_request(get(&node, "/healthz", None)).await.is_ok());
    }
}

#[tokio::test]
async fn silent_connections_make_room_before_a_slow_client_that_has_begun() {
    use tokio::io::AsyncReadExt;

    let node = start_with(Limits { opening_connections: 4, ..Limits::default() }).await;
    let mut slow = stalled_connection(&node).await;
    assert!(slow.send_request(get(&node, "/healthz", None)).await.is_ok());
    let mut silent = Vec::new();
    for _ in 0..5 {
        let address = node.url.trim_start_matches("http://");
        silent.push(tokio::net::TcpStream::connect(address).await.unwrap());
    }
    // Something has been displaced once a silent connection is closed.
    let closings =
        silent.iter_mut().map(|it| Box::pin(async { it.read_to_end(&mut vec![]).await }));
    drop(futures::future::select_all(closings).await);
    assert!(slow.send_request(get(&node, "/healthz", Some("ada"))).await.is_ok());
}

#[tokio::test]
async fn a_crowd_of_slow_clients_needs_no_anonymous_place_until_each_sends_its_request() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let node = start_with(Limits { anonymous_connections: 2, ..Limits::default() }).await;
    let mut crowd = Vec::new();
    for _ in 0..12 {
        crowd.push(tokio::net::TcpStream::connect(&node.server_address).await.unwrap());
    }
    // The node takes connections in order, so this answer shows that it has taken all of them.
    crate::rig::client(std::slice::from_ref(&node)).status().await.unwrap();
    for (number, connection) in crowd.iter_mut().enumerate() {
        let token = crate::rig::token(&format!("writer-{number}"));
        let request = format!("GET /v1/head HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        connection.write_all(request.as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        connection.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 200");
    }
}

#[tokio::test]
async fn an_http2_preface_alone_takes_no_scarce_anonymous_place() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const PREFACE_AND_SETTINGS: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const GET_METRICS: &[u8] = b"\0\0\x0c\x01\x05\0\0\0\x01\x82\x86\x04\x08/metrics";

    let node = start_with(Limits { anonymous_connections: 4, ..Limits::default() }).await;
    let mut crowd = Vec::new();
    for _ in 0..12 {
        let mut connection = tokio::net::TcpStream::connect(&node.server_address).await.unwrap();
        connection.write_all(PREFACE_AND_SETTINGS).await.unwrap();
        crowd.push(connection);
    }
    crate::rig::client(std::slice::from_ref(&node)).status().await.unwrap();
    for mut connection in crowd {
        connection.write_all(GET_METRICS).await.unwrap();
        let mut answer = Vec::new();
        while !String::from_utf8_lossy(&answer).contains("trunkline_") {
            assert_ne!(connection.read_buf(&mut answer).await.unwrap(), 0);
        }
    }
}
