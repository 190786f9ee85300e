//! Readers that take nothing, or ask for far too much, hold up no others.

use std::io::Write;
use std::net::TcpStream;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::process::Signal;
use trunkline_client::{Client, Config};
use trunkline_model::{ChangeId, Changes, Seq};
use trunkline_protocol::{LandRequest, NewChangeset};

use crate::harness::{Cluster, note, wait_until};
use crate::http_api::watch;

/// Enough that a new cache starts from a checkpoint, and must ask a replica for the first of them.
const LANDS: u64 = 3000;
/// More than a cache has feeds for followers that are so far back.
const STALLED: usize = 64;

async fn cache_that_lacks_early_lands() -> Cluster {
    let cluster = Cluster::small();
    let (url, token) = (cluster.node("cache-1").url, cluster.manifest().token);
    let draft = |number: u64| NewChangeset {
        change_id: ChangeId::new(number.to_string()).unwrap(),
        message: String::new(),
        authorship: None,
        changes: Changes::default(),
        git_commit: None,
    };
    let stack = (0..LANDS).map(draft).collect();
    let client = Client::new(Config::new(&url, &token)).unwrap();
    client
        .land(LandRequest {
            base: Seq::ZERO,
            base_id: None,
            stack,
            objects: Vec::new(),
            ..Default::default()
        })
        .await
        .unwrap();
    cluster.land_numbered(0..5000);
    wait_until("the last land is a checkpoint", || {
        cluster.metric("replica-1", "trunkline_head") > LANDS
            && cluster.metric("replica-1", "trunkline_derivation_lag_lands") == 0
    });
    cluster.wipe("cache-1");
    cluster.restart();

    cluster
}

/// A connection that takes one byte of each answer.
async fn stalled_connection(url: &str) -> http2::SendRequest<Empty<Bytes>> {
    let socket = tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let mut http = http2::Builder::new(TokioExecutor::new());
    let handshake = http.initial_stream_window_size(1).handshake(TokioIo::new(socket));
    let (sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    sender
}

fn get(url: &str, path: &str, token: &str) -> hyper::Request<Empty<Bytes>> {
    let request = hyper::Request::get(format!("{url}{path}"));
    request.header("authorization", format!("Bearer {}", token.trim())).body(Empty::new()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_keeps_opening_far_back_watches_has_no_others_refused() {
    let cluster = cache_that_lacks_early_lands().await;
    let url = cluster.node("cache-1").url;
    let greedy = cluster.run("token create --name greedy --role read").ok();
    let mut sender = stalled_connection(&url).await;
    let (refused, first_refusal) = tokio::sync::mpsc::unbounded_channel();
    let flood = tokio::spawn(async move {
        loop {
            let answers =
                [(); 100].map(|()| sender.send_request(get(&url, "/v1/watch?from=1", &greedy)));
            for (answer, refused) in answers.into_iter().zip(std::iter::repeat(refused.clone())) {
                tokio::spawn(async move {
                    let mut body = answer.await.ok()?.into_body();
                    // An error is a comment.
                    if body.frame().await?.ok()?.into_data().unwrap() == ":" {
                        refused.send(()).ok();
                    }
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    Some(())
                });
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    wait_until("the greedy token is refused", || !first_refusal.is_empty());
    for _ in 0..8 {
        let other = watch(&cluster, "cache-1", &cluster.manifest().token, 1);
        assert_eq!(other.next_line(), "data: {\"seq\":1");
    }
    assert!(!flood.is_finished());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watchers_that_stall_far_back_leave_a_cache_able_to_serve_another() {
    let cluster = cache_that_lacks_early_lands().await;
    let (url, token) = (cluster.node("cache-1").url, cluster.manifest().token);
    let mut sender = stalled_connection(&url).await;
    let mut stalled = Vec::new();
    for _ in 0..STALLED {
        let answer = sender.send_request(get(&url, "/v1/watch?from=1", &token));
        let mut body = answer.await.unwrap().into_body();
        assert_eq!(body.frame().await.unwrap().unwrap().into_data().unwrap(), "d");
        stalled.push(body);
    }

    let other = watch(&cluster, "cache-1", &token, 1);
    (1..=LANDS / 2).for_each(|seq| assert_eq!(other.next_line(), format!("data: {{\"seq\":{seq}")));
}

/// Sends `count` requests to the cache whose answers are never read, under load, and runs `others`
/// while they are held. Gives how many were let in, and the most memory that the cache has had.
fn flood(cluster: &Cluster, path: &str, count: usize, others: impl FnOnce()) -> (usize, usize) {
    const STREAMS_A_CONNECTION: usize = 2000;
    let (node, runtime) = (cluster.node("cache-1"), tokio::runtime::Runtime::new().unwrap());
    let greedy = cluster.run("token create --name greedy --role read").ok();
    let send = async |_| {
        let mut sender = stalled_connection(&node.url).await;
        let requests =
            (0..STREAMS_A_CONNECTION).map(|_| sender.send_request(get(&node.url, path, &greedy)));
        futures::future::try_join_all(requests).await.unwrap()
    };
    let let_in = cluster.under_load(|load| {
        let connections = (0..count / STREAMS_A_CONNECTION).map(send);
        let answers = runtime.block_on(futures::future::join_all(connections));
        let statuses: Vec<_> = answers.iter().flatten().map(|it| it.status().as_u16()).collect();
        assert_eq!(statuses.iter().find(|status| ![200, 429].contains(status)), None);
        load.wait_for_progress();
        others();
        statuses.into_iter().filter(|status| *status == 200).count()
    });
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_mib = peak.trim().trim_end_matches(" kB").parse::<usize>().unwrap() >> 10;
    note(format!("{let_in} of {count} were let in; the cache had {peak_mib} MiB at most"));
    (let_in, peak_mib)
}

/// Held whole, the answers would take 4 GiB. A token's share of them is 512 MiB.
#[test]
fn a_flood_of_reads_stays_in_its_share_of_memory_and_starves_nobody() {
    let (cluster, text) = (Cluster::small(), "a line of text\n".repeat(69_000));
    cluster.land("Add", &[("large", &text)]);
    let (_, peak_mib) = flood(&cluster, "/v1/file/1/large", 4000, || {
        let answer = cluster.get("cache-1", "/v1/file/1/large");
        assert!(answer.status == 200 && answer.body == text.as_bytes(), "{}", answer.status);
    });
    assert!(peak_mib < 1024, "{peak_mib} MiB");
}

/// A token's share of the streams is half, and one.
#[test]
fn a_flood_of_watches_stays_in_its_share_and_starves_nobody() {
    let cluster = Cluster::small();
    let (let_in, peak_mib) = flood(&cluster, "/v1/watch", 36_000, || {
        let other = watch(&cluster, "cache-1", &cluster.manifest().token, 1);
        (1..=30).for_each(|seq| assert_eq!(other.next_line(), format!("data: {{\"seq\":{seq}")));
    });
    assert!(let_in <= 32_769 && peak_mib < 1024, "{let_in} watches, {peak_mib} MiB");
}

/// Forwarded all at once, the watches would use up the streams of a connection to the replica.
#[test]
fn a_flood_of_watches_of_drafts_takes_only_its_share_of_the_polls_of_a_cache() {
    let cluster = Cluster::small();
    let series = r#"trunkline_admission_used{workload="watch",resource="open requests"}"#;
    flood(&cluster, "/v1/drafts/watch?from=1", 4000, || {
        let polls = (0..20).map(|_| cluster.metric("replica-1", series)).max().unwrap();
        assert!(polls < 3000, "{polls} polls wait at the replica");
    });
}

#[test]
fn a_token_that_floods_a_cache_with_lands_does_not_stop_prefetching_for_others() {
    let cluster = Cluster::with("--replicas 1 --caches 1");
    cluster.stop("cache-1", Signal::TERM);
    let settings = cluster.read("cluster/cache-1/node.toml");
    cluster.write("cluster/cache-1/node.toml", settings + "\n[admission]\nland_requests = 1\n");
    cluster.restart();
    let greedy = cluster.run("token create --name greedy --role land").ok();
    let address = cluster.node("cache-1").url.replace("http://", "");
    // The body never comes, so the first such land fills the token's share and the others are refused.
    let begin_land = || {
        let mut socket = TcpStream::connect(&address).unwrap();
        let head = "POST /v1/land HTTP/1.1\r\nhost: cache\r\ncontent-length: 9\r\nauthorization";
        write!(socket, "{head}: Bearer {}\r\n\r\n", greedy.trim()).unwrap();
        socket
    };
    let _held = begin_land();
    std::thread::scope(|scope| {
        let (_keep_flooding, stopped) = std::sync::mpsc::channel::<()>();
        scope.spawn(move || {
            while stopped.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout)
            {
                drop(begin_land());
            }
        });
        let total = |metric| cluster.total("cache", metric);
        wait_until("the flood is refused", || total("trunkline_admission_refused_total") > 0);
        cluster.land_numbered(0..100);
        wait_until("the land is prefetched", || {
            total("trunkline_cache_upstream_objects_total") >= 100
        });
    });
}
