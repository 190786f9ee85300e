//! What a connection can make a node hold.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use trunkline_admission::Limits;
use trunkline_model::Seq;
use trunkline_protocol::Freshness;

use crate::rig::{HEAD, Node, client, eventually, start, start_with, token};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A frame with the headers of a request, which are not compressed.
fn request(flags: u8, stream: u32, method: &str, path: &str, caller: Option<&str>) -> Vec<u8> {
    let text = |text: &str| match text.len().checked_sub(127) {
        None => [&[text.len() as u8], text.as_bytes()].concat(),
        Some(rest) => [&[127, rest as u8 | 128, (rest >> 7) as u8], text.as_bytes()].concat(),
    };
    let authorization = caller.map(|name| format!("Bearer {}", token(name)));
    let headers =
        [(":method", method), (":scheme", "http"), (":authority", "node"), (":path", path)];
    let headers =
        headers.into_iter().chain(authorization.as_deref().map(|it| ("authorization", it)));
    let fields = headers.flat_map(|(name, value)| [vec![0], text(name), text(value)].concat());
    frame(HEADERS, flags, stream, &Vec::from_iter(fields))
}

/// The connection bypasses the node's link, which would pass on the frames in small pieces.
async fn http2(node: &Node, frames: &[u8]) -> TcpStream {
    begin_http2(TcpStream::connect(&node.server_address).await.unwrap(), frames).await
}

async fn begin_http2(mut socket: TcpStream, frames: &[u8]) -> TcpStream {
    let settings = [frame(SETTINGS, 0, 0, b""), frame(SETTINGS, 1, 0, b"")].concat();
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    socket.write_all(&[preface, &settings[..], frames].concat()).await.unwrap();
    socket
}

/// The header and the payload of the next frame, unless the connection ends first.
async fn next_frame(socket: &mut TcpStream) -> Option<([u8; 9], Vec<u8>)> {
    let mut header = [0; 9];
    socket.read_exact(&mut header).await.ok()?;
    let mut payload = vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
    socket.read_exact(&mut payload).await.unwrap();
    Some((header, payload))
}

/// Reads until the answer on a stream begins. Returns false if the connection ends first.
async fn is_answered(socket: &mut TcpStream, stream: u32) -> bool {
    while let Some((header, _)) = next_frame(socket).await {
        if header[3] == HEADERS && header[5..] == stream.to_be_bytes() {
            return true;
        }
    }
    false
}

async fn expect_closed(mut socket: TcpStream) {
    let closed = tokio::time::timeout(Duration::from_secs(60), is_answered(&mut socket, 999)).await;
    assert_eq!(closed, Ok(false));
}

/// The HTTP/2 library ends a connection on which 32,768 tiny frames are queued. By then the queue takes
/// 6 MiB, which it never gives back.
#[tokio::test]
async fn a_body_in_tiny_frames_is_taken_as_it_arrives_and_never_queues() {
    let [node] = start().await;
    // For a long body the node grows the socket's buffer, so that all frames can arrive at once.
    let mut land = request(END_HEADERS, 1, "POST", "/v1/land", Some("ada")).split_off(9);
    land.extend(b"\0\x0econtent-length\x06300000");
    let health = |stream| request(END_HEADERS | END_STREAM, stream, "GET", "/healthz", None);
    let mut socket =
        http2(&node, &[frame(HEADERS, END_HEADERS, 1, &land), health(3)].concat()).await;
    assert!(is_answered(&mut socket, 3).await);
    socket.write_all(&[frame(DATA, 0, 1, b" ").repeat(100_000), health(5)].concat()).await.unwrap();
    assert!(is_answered(&mut socket, 5).await);
}

#[tokio::test]
async fn headers_that_never_end_close_an_http2_connection() {
    let [node] = start().await;
    expect_closed(http2(&node, &request(0, 1, "GET", "/healthz", None)).await).await;
}

#[tokio::test]
async fn shutdown_refuses_every_request_on_a_new_http2_connection() {
    let [node] = start().await;
    let unread = TcpStream::connect(&node.server_address).await.unwrap();
    // Connections are accepted in order.
    assert_eq!(http1(&node, "/v1/head", &token("ada")).await.0, 200);
    let head = |stream| request(END_HEADERS | END_STREAM, stream, "GET", "/v1/head", Some("ada"));
    let requests = [head(1), head(3)].concat();
    // The server shares this thread, so it finds the shutdown and the requests together.
    node.shutdown.cancel();
    let mut socket = begin_http2(unread, &requests).await;
    let mut bodies = Vec::new();
    while bodies.len() < 2 {
        let (header, payload) = next_frame(&mut socket).await.expect("a request has no answer");
        if header[3] == DATA && !payload.is_empty() {
            bodies.push(String::from_utf8(payload).unwrap());
        }
    }
    assert!(bodies.iter().all(|body| body.contains("is stopping")), "{bodies:?}");
}

#[tokio::test]
async fn idle_connections_with_large_buffers_are_closed_when_their_token_needs_the_memory() {
    // The share for buffers is a third of the total. It has room for four connections with large frames.
    let node = start_with(Limits { total_memory_bytes: 1536 << 10, ..Limits::default() }).await;
    let land_in_one_frame = async |caller| {
        let head = request(END_HEADERS | END_STREAM, 1, "GET", "/v1/head", Some(caller));
        let mut socket = http2(&node, &head).await;
        assert!(is_answered(&mut socket, 1).await);
        let land = request(END_HEADERS, 3, "POST", "/v1/land", Some(caller));
        let body = frame(DATA, END_STREAM, 3, &[b' '; 64 << 10]);
        socket.write_all(&[land, body].concat()).await.unwrap();
        assert!(is_answered(&mut socket, 3).await);
        socket
    };
    let (mut of_another, mut idle) = (land_in_one_frame("modest").await, Vec::new());
    for _ in 0..5 {
        idle.push(land_in_one_frame("greedy").await);
    }
    expect_closed(idle.remove(0)).await;
    let head = request(END_HEADERS | END_STREAM, 5, "GET", "/v1/head", Some("modest"));
    of_another.write_all(&head).await.unwrap();
    assert!(is_answered(&mut of_another, 5).await);
}

/// Sends a request over HTTP/1.1, and reads the status. The connection stays open.
async fn http1(node: &Node, path: &str, token: &str) -> (u16, TcpStream) {
    let head =
        format!("GET {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n");
    exchange(node, &head).await
}

async fn exchange(node: &Node, request: &str) -> (u16, TcpStream) {
    let mut socket = TcpStream::connect(&node.server_address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut start = [0; 12];
    socket.read_exact(&mut start).await.unwrap();
    (str::from_utf8(&start[9..]).unwrap().parse().unwrap(), socket)
}

#[tokio::test]
async fn a_flood_of_forged_tokens_is_refused_unchecked_and_a_new_good_token_still_gets_in() {
    let [node] = start().await;
    let (ada, bob) = (token("ada"), token("bob"));
    let forged = format!("{}.{}", ada.rsplit_once('.').unwrap().0, bob.rsplit_once('.').unwrap().1);
    let status = async |token| http1(&node, "/v1/head", token).await.0;
    assert_eq!(status(&forged).await, 401);
    let flood = async || futures::future::join_all([&forged; 100].map(|it| status(it))).await;
    eventually("the flood is slowed", async || flood().await.contains(&429)).await;
    assert_eq!(tokio::join!(flood(), status(&ada)).1, 200);
}

/// A shared node cache and a proxy send the tokens of many callers on one connection.
#[tokio::test]
async fn a_new_good_token_gets_in_on_the_connection_that_carries_a_flood_of_forged_ones() {
    let connection = client(&start::<1>().await).relaying(Duration::from_secs(60));
    let head = async |token: String| {
        connection.with_token(&token).unwrap().head_above(Seq::ZERO, Freshness::Known).await
    };
    let signature = token("mallory").rsplit_once('.').unwrap().1.to_owned();
    let forged = |name: &str| format!("{}.{signature}", token(name).rsplit_once('.').unwrap().0);
    assert_eq!(head(token("mallory")).await, Ok(HEAD));
    for round in 0..30 {
        let flood = (0..20).map(|number| head(forged(&format!("forged-{round}-{number}"))));
        let good = head(token(&format!("good-{round}")));
        assert_eq!(tokio::join!(futures::future::join_all(flood), good).1, Ok(HEAD));
    }
}

#[tokio::test]
async fn idle_connections_are_closed_once_they_outgrow_their_tokens_memory() {
    // Two thirds of the total have room for 28 idle connections.
    let node = start_with(Limits { total_memory_bytes: 1536 << 10, ..Limits::default() }).await;
    let head =
        |stream, caller| request(END_HEADERS | END_STREAM, stream, "GET", "/v1/head", caller);
    let connect = async |caller| {
        let mut socket = http2(&node, &head(1, Some(caller))).await;
        assert!(is_answered(&mut socket, 1).await);
        socket
    };
    let (mut of_another, mut idle) = (connect("modest").await, Vec::new());
    for _ in 0..60 {
        idle.push(connect("greedy").await);
    }
    let mut closings = FuturesUnordered::from_iter(idle.into_iter().map(expect_closed));
    for _ in 28..60 {
        closings.next().await;
    }
    of_another.write_all(&head(3, Some("modest"))).await.unwrap();
    assert!(is_answered(&mut of_another, 3).await);
}

#[tokio::test]
async fn a_large_land_gets_the_memory_that_its_tokens_watches_hold() {
    // The watches take 1.2 MiB, and one pool may have 6 MiB.
    let limits = Limits { total_memory_bytes: 12 << 20, queue_wait_ms: 100, ..Limits::default() };
    land_beside_watches(&*start_with(limits).await, &token("ada")).await;
}

/// Opens watches until they keep a large land out, and repeats that land until it is accepted.
async fn land_beside_watches(node: &Node, ada: &str) {
    let mut watches = Vec::new();
    for _ in 0..150 {
        let (status, watch) = http1(node, "/v1/watch?from=51", ada).await;
        assert_eq!(status, 200);
        watches.push(watch);
    }
    let change = format!(r#"{{"path": "a", "text": "{}"}}"#, "x".repeat(2_800_000));
    let body = format!(r#"{{"change_id": "id", "base": 50, "changes": [{change}]}}"#);
    let head = format!("POST /v1/land HTTP/1.1\r\nHost: node\r\nContent-Length: {}", body.len());
    let land = format!("{head}\r\nAuthorization: Bearer {ada}\r\n\r\n{body}");
    let status = async || exchange(node, &land).await.0;
    assert_eq!(status().await, 429);
    eventually("the land is accepted", async || status().await == 200).await;
}

#[tokio::test]
async fn a_large_land_does_not_cut_a_connection_that_carries_another_tokens_watch() {
    let limits = Limits { total_memory_bytes: 12 << 20, queue_wait_ms: 100, ..Limits::default() };
    let (node, ada) = (start_with(limits).await, token("ada"));
    let get =
        |stream, path, caller| request(END_HEADERS | END_STREAM, stream, "GET", path, Some(caller));
    let mut shared = http2(&node, &get(1, "/v1/watch?from=51", "bob")).await;
    assert!(is_answered(&mut shared, 1).await);
    shared.write_all(&get(3, "/v1/watch?from=51", "ada")).await.unwrap();
    assert!(is_answered(&mut shared, 3).await);
    land_beside_watches(&node, &ada).await;
    shared.write_all(&get(5, "/v1/head", "bob")).await.unwrap();
    assert!(is_answered(&mut shared, 5).await);
}

async fn http2_from_another_address(node: &Node, frames: &[u8]) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    begin_http2(socket.connect(node.server_address.parse().unwrap()).await.unwrap(), frames).await
}

fn health_check(stream: u32) -> Vec<u8> {
    request(END_HEADERS | END_STREAM, stream, "GET", "/healthz", None)
}

#[tokio::test]
async fn one_address_cannot_fill_the_pool_of_sign_ins() {
    let [node] = start().await;
    let unfinished =
        |number: u32| request(END_HEADERS, 2 * number + 1, "POST", "/v1/token/exchange", None);
    let frames = Vec::from_iter((0..31).flat_map(unfinished).chain(health_check(63)));
    let mut flood = Vec::new();
    for _ in 0..140 {
        flood.push(http2_from_another_address(&node, &frames).await);
    }
    for socket in &mut flood {
        assert!(is_answered(socket, 63).await);
    }
    let malformed = "POST /v1/token/exchange HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";
    assert_eq!(exchange(&node, malformed).await.0, 400);
}

#[tokio::test]
async fn a_flood_of_connections_without_a_token_displaces_only_those_of_its_own_address() {
    let limits = Limits { opening_connections: 8, anonymous_connections: 8, ..Limits::default() };
    let node = start_with(limits).await;
    let opening = TcpStream::connect(&node.server_address).await.unwrap();
    let mut anonymous = http2(&node, &health_check(1)).await;
    assert!(is_answered(&mut anonymous, 1).await);
    let mut flood = Vec::new();
    for _ in 0..10 {
        flood.push(http2_from_another_address(&node, b"").await);
        let mut socket = http2_from_another_address(&node, &health_check(1)).await;
        is_answered(&mut socket, 1).await;
        flood.push(socket);
    }
    anonymous.write_all(&health_check(3)).await.unwrap();
    assert!(is_answered(&mut anonymous, 3).await);
    assert!(is_answered(&mut begin_http2(opening, &health_check(1)).await, 1).await);
}

#[tokio::test]
async fn busy_connections_and_their_requests_share_their_tokens_total() {
    let node = start_with(Limits { total_memory_bytes: 6 << 20, ..Limits::default() }).await;
    // This takes half of the total. The rest holds 85 connections of 36 KiB.
    assert_eq!(http1(&node, "/hoard/read/0", &token("greedy")).await.0, 200);
    let watch = |caller| request(END_HEADERS | END_STREAM, 1, "GET", "/v1/watch?from=51", caller);
    let mut sockets = Vec::new();
    for _ in 0..150 {
        // A request that needs no token is charged to none, and still keeps its connection busy.
        let unfinished = request(END_HEADERS, 3, "POST", "/v1/token/exchange", None);
        sockets.push(http2(&node, &[watch(Some("greedy")), unfinished].concat()).await);
    }
    let mut served_count = 0;
    for socket in &mut sockets {
        let is_served = is_answered(socket, 1).await
            && socket.write_all(&health_check(5)).await.is_ok()
            && is_answered(socket, 5).await;
        served_count += usize::from(is_served);
    }
    assert!((1..=85).contains(&served_count), "{served_count}");
    assert_eq!(http1(&node, "/v1/head", &token("modest")).await.0, 200);
}

#[tokio::test]
async fn watches_that_do_not_fit_leave_room_for_their_tokens_land() {
    let node = start_with(Limits { total_memory_bytes: 6 << 20, ..Limits::default() }).await;
    let _watches = too_many_watches(&node).await;
    let mut land = http2(&node, &request(END_HEADERS, 1, "POST", "/v1/land", Some("ada"))).await;
    // The body is late, so that a connection without any grace cannot answer.
    tokio::time::sleep(Duration::from_millis(50)).await;
    // A frame of this size also needs a larger buffer.
    land.write_all(&frame(DATA, END_STREAM, 1, &[b' '; 16_000])).await.unwrap();
    assert!(is_answered(&mut land, 1).await);
}

async fn too_many_watches(node: &Node) -> Vec<TcpStream> {
    let watch = request(END_HEADERS | END_STREAM, 1, "GET", "/v1/watch?from=51", Some("ada"));
    let mut watches = Vec::new();
    for _ in 0..200 {
        let mut socket = http2(node, &watch).await;
        is_answered(&mut socket, 1).await;
        watches.push(socket);
    }
    watches
}

#[tokio::test]
async fn a_land_that_loses_its_connection_to_its_tokens_watches_ends_them() {
    let node = start_with(Limits { total_memory_bytes: 6 << 20, ..Limits::default() }).await;
    let mut watches = too_many_watches(&node).await;
    expect_closed(http2(&node, &request(END_HEADERS, 1, "POST", "/v1/land", Some("ada"))).await)
        .await;
    expect_closed(watches.remove(0)).await;
}
