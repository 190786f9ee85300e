//! What the server refuses, and how it starts and stops.

use std::time::Duration;

use futures::{FutureExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use trunkline_auth::ListenConfig;
use trunkline_auth::{CertificateAuthority, NodeKind, SigningKey};
use trunkline_client::Client;
use trunkline_http::{Server, StartError};
use trunkline_model::{Seq, TrunkId};
use trunkline_protocol::{ErrorCode, Freshness, Grant, Role};

use crate::rig::{Fault, HEAD, KEY, Node, client, empty_land, start, token};

pub async fn send(node: &Node, text: &str) -> TcpStream {
    let mut socket = TcpStream::connect(node.url.trim_start_matches("http://")).await.unwrap();
    socket.write_all(text.as_bytes()).await.unwrap();
    socket
}

/// All that the server says before it closes the connection.
pub async fn hear(mut socket: TcpStream) -> String {
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    answer
}

pub fn head(request: &str, name: &str, more: &str) -> String {
    let token = token(name);
    format!(
        "{request} HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer {token}\r\n{more}\r\n"
    )
}

const LAND: &str = r#"{"change_id":"id","base":0,"changes":[]}"#;

fn land(name: &str) -> String {
    head("POST /v1/land", name, &format!("Content-Length: {}\r\n", LAND.len())) + LAND
}

#[tokio::test]
async fn it_starts_only_where_it_is_safe_and_says_why_not() {
    let bind =
        |listen: &str| Server::bind(&ListenConfig { listen: listen.parse().unwrap(), tls: None });
    assert!(matches!(bind("0.0.0.0:0"), Err(StartError::NeedsTls(_))));
    let first = bind("127.0.0.1:0").unwrap();
    assert!(matches!(bind(&first.address().to_string()), Err(StartError::PortTaken(_))));
    let in_the_clear = trunkline_client::Config::new("http://192.0.2.1:7400", &token("ada"));
    assert!(Client::new(in_the_clear).unwrap_err().message.contains("use https"));
}

#[tokio::test]
async fn tls_serves_only_clients_that_trust_the_cluster() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    CertificateAuthority::create(theirs.path()).unwrap();
    let authority = CertificateAuthority::create(ours.path()).unwrap();
    let tls = authority.issue("node", NodeKind::Cache, &["127.0.0.1".into()]).ok();
    let server =
        Server::bind(&ListenConfig { listen: "127.0.0.1:0".parse().unwrap(), tls }).unwrap();
    let (url, [node]) = (format!("https://{}", server.address()), start().await);
    tokio::spawn(server.serve(node.clone(), KEY.public(), node.shutdown.clone()));
    let trusting = |folder: &std::path::Path| {
        let mut config = trunkline_client::Config::new(&url, &token("ada"));
        config.ca_file = Some(folder.join("ca.pem"));
        Client::new(config).unwrap()
    };
    assert_eq!(trusting(ours.path()).head(Freshness::Known).await, Ok(HEAD));
    let doubter = trusting(theirs.path()).with_deadline(Duration::from_secs(1));
    assert!(doubter.status().await.unwrap_err().message.contains("CA file"));
}

#[tokio::test]
async fn another_trunk_or_wire_version_is_refused() {
    let nodes = start::<1>().await;
    let grant = Grant { name: "ada".into(), role: Role::Read, paths: Vec::new(), acts_for: None };
    let foreign = SigningKey::generate(TrunkId([9; 16])).sign(&grant, 1, 3600);
    let of_another = Client::new(trunkline_client::Config::new(&nodes[0].url, &foreign)).unwrap();
    let refusal = of_another.with_token(&token("ada")).unwrap().status().await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::WrongTrunk);
    let request = head("POST /rpc/status", "ada", "trunkline-wire: 0\r\n");
    let answer = hear(send(&nodes[0], &request).await).await;
    assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("client is too old"), "{answer}");
}

#[tokio::test]
async fn merged_routes_need_a_token_too() {
    let [node] = start().await;
    assert!(hear(send(&node, &head("GET /extra", "ada", "")).await).await.ends_with("more"));
    let anonymous = send(&node, "GET /extra HTTP/1.1\r\nConnection: close\r\n\r\n").await;
    assert!(hear(anonymous).await.starts_with("HTTP/1.1 401"));
}

#[tokio::test]
async fn slow_clients_are_ended_but_idle_ones_kept() {
    let [node] = start().await;
    let mut idle = send(&node, "GET /healthz HTTP/1.1\r\n\r\n").await;
    let slow_head = send(&node, "GET /v1/head HTTP/1.1\r\nHost:").await;
    let slow_body = send(&node, land("ada").trim_end_matches('}')).await;
    assert_eq!(hear(slow_head).await, "");
    assert!(hear(slow_body).await.contains("came too slowly"));
    idle.write_all(land("ada").as_bytes()).await.unwrap();
    assert!(hear(idle).await.ends_with(r#"{"seq":50}"#));
}

#[tokio::test]
async fn a_running_node_takes_only_a_whole_new_pair_that_its_callers_accept() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [own, other] =
        folders.each_ref().map(|it| CertificateAuthority::create(it.path()).unwrap());
    let hosts = ["127.0.0.1".to_owned(), "localhost".to_owned()];
    let old = own.issue("old", NodeKind::Cache, &hosts[..1]).unwrap();
    let new = own.issue("new", NodeKind::Cache, &hosts).unwrap();
    let foreign = other.issue("foreign", NodeKind::Cache, &hosts).unwrap();
    let neighbours =
        own.issue("neighbour", NodeKind::Cache, &["neighbour.invalid".into()]).unwrap();
    let replicas = own.issue("replica", NodeKind::Replica, &hosts[..1]).unwrap();
    let config = ListenConfig { listen: "127.0.0.1:0".parse().unwrap(), tls: Some(old.clone()) };
    let server = Server::bind(&config).unwrap();
    let (port, [node]) = (server.address().port(), start().await);
    tokio::spawn(server.serve(node.clone(), KEY.public(), node.shutdown.clone()));
    let is_accepted_as = async |host: &str| {
        let url = format!("https://{host}:{port}");
        let mut config = trunkline_client::Config::new(&url, &token("ada"));
        config.ca_file = Some(old.ca.clone());
        Client::new(config).unwrap().is_healthy(&url).await
    };

    for (certificate, key) in
        [(&new, &old), (&foreign, &foreign), (&neighbours, &neighbours), (&replicas, &replicas)]
    {
        std::fs::copy(&certificate.certificate, &old.certificate).unwrap();
        std::fs::write(&old.key, std::fs::read(&key.key).unwrap()).unwrap();
        // Long enough for the node to have read the pair.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(is_accepted_as("127.0.0.1").await, "{certificate:?}");
    }
    std::fs::copy(&new.certificate, &old.certificate).unwrap();
    std::fs::copy(&new.key, &old.key).unwrap();
    let is_renewed = async || is_accepted_as("localhost").await;
    crate::rig::eventually("the new certificate is shown", is_renewed).await;

    for (kind, days) in [("certificate", 730.0), ("authority", 3653.0)] {
        let name = format!("trunkline_{kind}_expiry_timestamp_seconds");
        let expiry =
            trunkline_client::metric_value(&trunkline_http::metrics_text(), &name).unwrap();
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        assert_eq!(((expiry - now) / 86400.0).round(), days);
    }
}

#[tokio::test]
async fn a_tls_handshake_that_is_too_long_is_ended() {
    let folder = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::create(folder.path()).unwrap();
    let tls = authority.issue("node", NodeKind::Cache, &["127.0.0.1".into()]).ok();
    let server =
        Server::bind(&ListenConfig { listen: "127.0.0.1:0".parse().unwrap(), tls }).unwrap();
    let (mut socket, [node]) = (TcpStream::connect(server.address()).await.unwrap(), start().await);
    tokio::spawn(server.serve(node.clone(), KEY.public(), node.shutdown.clone()));
    // Two records of 16 KiB, which begin a greeting of 60,000 bytes.
    let mut records = [[22, 3, 1, 64, 0].as_slice(), &[0; 16 << 10]].concat().repeat(2);
    records[5..9].copy_from_slice(&[1, 0, 0xea, 0x60]);
    socket.write_all(&records).await.unwrap();
    // The time limit for a handshake is longer than this.
    let ended = tokio::time::timeout(Duration::from_secs(8), socket.read(&mut [0])).await;
    assert!(matches!(ended, Ok(Ok(0) | Err(_))), "{ended:?}");
}

#[tokio::test]
async fn a_tls_handshake_that_never_finishes_is_ended() {
    let folder = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::create(folder.path()).unwrap();
    let tls = authority.issue("node", NodeKind::Cache, &["127.0.0.1".into()]).ok();
    let server =
        Server::bind(&ListenConfig { listen: "127.0.0.1:0".parse().unwrap(), tls }).unwrap();
    let (mut socket, [node]) = (TcpStream::connect(server.address()).await.unwrap(), start().await);
    tokio::spawn(server.serve(node.clone(), KEY.public(), node.shutdown.clone()));
    // The start of a record of 200 bytes.
    socket.write_all(&[22, 3, 1, 0, 200]).await.unwrap();
    let ended = tokio::time::timeout(Duration::from_secs(60), hear(socket)).await;
    assert_eq!(ended.as_deref(), Ok(""));
}

#[tokio::test]
async fn every_route_refuses_a_body_over_its_limit_unread_and_any_head_over_64_kib() {
    let [node] = start().await;
    let small = "status head view feed log revisions blame changes find-change".split(' ');
    let large =
        [("objects", 5 << 20), ("manifest", 64 << 20), ("upload", 64 << 20), ("land", 1 << 30)];
    let rpc = small.map(|call| (call, 64 << 10)).chain(large);
    let rpc = rpc.map(|(call, limit)| (format!("POST /rpc/{call}"), limit));
    let api = [("POST /v1/land".to_owned(), 16 << 20), ("GET /v1/head".to_owned(), 4096)];
    for (request, limit) in rpc.chain(api) {
        let more = format!("Content-Length: {}\r\nExpect: 100-continue\r\n", limit + 1);
        let answer = hear(send(&node, &head(&request, "ada", &more)).await).await;
        assert!(answer.starts_with("HTTP/1.1 413"), "{request}: {answer}");
    }
    let endless = format!("GET /healthz HTTP/1.1\r\nPadding: {}", "x".repeat(64 << 10));
    let answer = hear(send(&node, &endless[..64 << 10]).await).await;
    assert!(answer.starts_with("HTTP/1.1 431"), "{answer}");
}

#[tokio::test]
async fn a_body_that_is_cut_off_gets_a_retryable_error() {
    let [node] = start().await;
    let mut socket = send(&node, land("ada").trim_end_matches('}')).await;
    socket.shutdown().await.unwrap();
    let answer = hear(socket).await;
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("was cut off"), "{answer}");
}

#[tokio::test]
async fn a_land_that_hangs_gets_a_retryable_error() {
    let [node] = start().await;
    node.fail(Fault::Hang, 0);
    let answer = hear(send(&node, &land("ada")).await).await;
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("retry-after: 1"), "{answer}");
}

#[tokio::test]
async fn a_token_that_hoards_room_for_bodies_is_refused_before_it_sends_and_others_land() {
    let [node] = start().await;
    let large = format!("Content-Length: {}\r\nExpect: 100-continue\r\n", 16 << 20);
    let mut admitted = Vec::new();
    let refused = loop {
        let mut socket = send(&node, &head("POST /v1/land", "greedy", &large)).await;
        let mut status = [0; 12];
        socket.read_exact(&mut status).await.unwrap();
        match &status {
            b"HTTP/1.1 100" => admitted.push(socket),
            _ => break socket,
        }
    };
    assert!(hear(refused).await.contains(r#""error":"overloaded""#));
    assert!(hear(send(&node, &land("modest")).await).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn shutdown_ends_streams_and_lets_a_request_finish() {
    let nodes = start::<1>().await;
    let mut watch = send(&nodes[0], &head("GET /v1/watch?from=50", "ada", "")).await;
    watch.read_u8().await.unwrap();
    let request = land("ada").replace("Content-Length", "Expect: 100-continue\r\nContent-Length");
    let mut writer = send(&nodes[0], request.trim_end_matches('}')).await;
    writer.read_u8().await.unwrap();
    nodes[0].shutdown.cancel();
    writer.write_all(b"}").await.unwrap();
    assert!(hear(writer).await.ends_with(r#"{"seq":50}"#));
    assert!(hear(watch).await.contains("shutting down"));

    let late = client(&nodes).only(&nodes[0].url).unwrap();
    assert!(late.land(empty_land()).await.unwrap_err().is_retryable());
    assert!(late.feed(Seq(1)).next().map(Option::unwrap).await.is_err());
}

#[tokio::test]
async fn shutdown_answers_a_connection_that_was_accepted_but_not_yet_read() {
    let [node] = start().await;
    let mut unread = std::net::TcpStream::connect(&node.server_address).unwrap();
    // Connections are accepted in order.
    hear(send(&node, &head("GET /v1/head", "ada", "")).await).await;
    // The server shares this thread, so it finds the shutdown and the request together.
    node.shutdown.cancel();
    std::io::Write::write_all(&mut unread, b"GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n").unwrap();
    unread.set_nonblocking(true).unwrap();
    let answer = hear(TcpStream::from_std(unread).unwrap()).await;
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("is stopping"), "{answer}");
}
