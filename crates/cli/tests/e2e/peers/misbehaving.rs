//! Peers and callers that no real node cache would be. The tests speak the peers' protocol themselves.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use trunkline_client::{Client, Config};
use trunkline_model::{ObjectId, ObjectKind};
use trunkline_protocol::wire::{Frame, Wire};
use trunkline_protocol::{FindPeersCall, PackedObject, PeerOffer, PeerReferral, PeerRequest};

use super::{FILES, cluster_with_peers, first_job};
use crate::harness::{Cluster, needs, wait_until};

/// Makes an answer from the right objects.
type Lie = fn(Vec<PackedObject>) -> Vec<u8>;

fn client_of(cluster: &Cluster, token: &str) -> Client {
    Client::new(Config::new(&cluster.node("cache-1").url, token)).unwrap()
}

/// Runs a job with the new token `ci`, and gives a client with that token.
fn client_after_first_job(cluster: &Cluster) -> Client {
    let token = cluster.run("token create --name ci --role read").ok();
    first_job(cluster, "machine", &format!("--token {}", token.trim()));
    client_of(cluster, token.trim())
}

fn landed_ids(cluster: &Cluster) -> Vec<ObjectId> {
    let files = cluster.path("work/app").read_dir().unwrap();
    files
        .map(|file| ObjectKind::Blob.id_of(&std::fs::read(file.unwrap().path()).unwrap()))
        .collect()
}

async fn offer(
    client: &Client,
    address: SocketAddr,
    certificate: Vec<u8>,
    ids: &[ObjectId],
) -> Vec<PeerReferral> {
    let own = PeerOffer { address, certificate, key: [0; 32], number: 1, clock_ms: 0 };
    client.find_peers(FindPeersCall::new(own, ids)).await.unwrap()
}

/// Offers every file, and sends each caller the same answer `repeats` times. Gives the count of its callers.
async fn start_peer(cluster: &Cluster, lie: Lie, repeats: usize) -> Arc<AtomicUsize> {
    let (client, ids) = (client_of(cluster, &cluster.manifest().token), landed_ids(cluster));
    let answer = lie(client.landed_objects(ids.clone()).try_concat().await.unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (certificate, tls) = trunkline_auth::self_signed_listener().unwrap();
    offer(&client, listener.local_addr().unwrap(), certificate, &ids).await;
    let callers = Arc::<AtomicUsize>::default();
    let counter = callers.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            counter.fetch_add(1, Ordering::Relaxed);
            let (tls, answer) = (TlsAcceptor::from(tls.clone()), answer.clone());
            tokio::spawn(async move {
                let mut stream = tls.accept(socket).await?;
                for _ in 0..repeats {
                    stream.write_all(&answer).await?;
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                stream.shutdown().await?;
                stream.read_to_end(&mut Vec::new()).await
            });
        }
    });
    callers
}

fn with_contents(mut objects: Vec<PackedObject>, change: impl Fn(&[u8]) -> Vec<u8>) -> Vec<u8> {
    objects.iter_mut().for_each(|object| object.packed = change(&object.packed).into());
    Frame::Objects(objects).encode().into()
}

#[test]
fn no_lie_reaches_a_job_even_through_prewarming_and_a_baked_cache() {
    if !needs::root() {
        return;
    }
    let lies: [Lie; 5] = [
        |objects| with_contents(objects[1..].to_vec(), |_| objects[0].packed.to_vec()),
        |objects| with_contents(objects, |_| Vec::new()),
        |objects| with_contents(objects, |packed| packed[..packed.len() - 1].to_vec()),
        |objects| with_contents(objects, |packed| packed.repeat(2)),
        |_| vec![0xff; 1000],
    ];
    let cluster = cluster_with_peers();
    let stop = || cluster.run("daemon stop --cache-dir machine").ok();
    let reports = r#"trunkline_http_requests_total{route="/rpc/report-reads",status="200"}"#;
    for lie in lies {
        // A restart makes the cache forget the earlier liars, which would hide this one.
        cluster.stop("cache-1", rustix::process::Signal::KILL);
        cluster.restart();
        cluster.shell("trunkline checkout plain app --method plain; trunkline release plain").ok();
        wait_until("the cache has counted the job", || cluster.metric("cache-1", reports) > 0);
        let runtime = Runtime::new().unwrap();
        let callers = runtime.block_on(start_peer(&cluster, lie, 1));
        cluster.run("prewarm --cache-dir machine").ok();
        assert!(callers.load(Ordering::Relaxed) > 0);
        stop();
        first_job(&cluster, "machine", "");
        stop();
        cluster.shell("rm -rf machine").ok();
    }
}

#[test]
fn a_peer_that_sends_only_heartbeats_delays_a_machine_only_once() {
    if !needs::root() {
        return;
    }
    let (cluster, runtime) = (cluster_with_peers(), Runtime::new().unwrap());
    let heartbeat: Lie = |_| Frame::Objects(Vec::new()).encode().into();
    let callers = runtime.block_on(start_peer(&cluster, heartbeat, usize::MAX));
    let half =
        "(cd work; ls -d app/* | sed -n 1,500p) > half; export TRUNKLINE_CACHE_DIR=$PWD/machine
        trunkline checkout job --paths-from half --method overlay; trunkline release job";
    cluster.shell(half).ok();
    assert!(callers.swap(0, Ordering::Relaxed) > 1, "each new ticket takes a new connection");
    assert_eq!(first_job(&cluster, "machine", ""), [0, FILES]);
    assert_eq!(callers.load(Ordering::Relaxed), 0);
}

async fn bytes_from(peer: &PeerReferral, client: &Client, ids: &[ObjectId]) -> usize {
    let (tls, name) = trunkline_auth::self_signed_dialer(&peer.certificate).unwrap();
    let request = PeerRequest { offer: peer.offer, ids: ids.to_vec() }.encode();
    let (issued, length) =
        (peer.ticket.issued_ms.to_le_bytes(), (request.len() as u32).to_le_bytes());
    let message =
        [&client.trunk().0[..], &issued, &peer.ticket.signature, &length, &request].concat();
    let socket = TcpStream::connect(peer.address).await.unwrap();
    let mut answer = Vec::new();
    let ask = async {
        let mut stream = TlsConnector::from(tls).connect(name, socket).await?;
        stream.write_all(&message).await?;
        stream.read_to_end(&mut answer).await
    };
    // A refusal ends the connection abruptly.
    drop(ask.await);
    answer.len()
}

#[test]
fn a_revoked_token_reads_nothing_from_a_peer_five_seconds_later() {
    if !needs::root() {
        return;
    }
    let (cluster, runtime) = (cluster_with_peers(), Runtime::new().unwrap());
    let (client, ids) = (client_after_first_job(&cluster), landed_ids(&cluster));
    let peer =
        runtime.block_on(offer(&client, ([127, 0, 0, 1], 0).into(), vec![1], &ids)).remove(0);
    assert!(runtime.block_on(bytes_from(&peer, &client, &ids[..1])) > 2000);

    cluster.run("token revoke ci").ok();
    assert_eq!(runtime.block_on(bytes_from(&peer, &client, &ids[..1])), 0);
}

#[test]
fn one_address_cannot_take_all_connections_of_a_peer() {
    if !needs::root() {
        return;
    }
    let (cluster, runtime) = (cluster_with_peers(), Runtime::new().unwrap());
    let (client, ids) = (client_after_first_job(&cluster), landed_ids(&cluster));
    let find_peer =
        async || offer(&client, ([127, 0, 0, 1], 0).into(), vec![1], &ids).await.remove(0);
    runtime.block_on(async {
        let (address, mut silent) = (find_peer().await.address, Vec::new());
        for _ in 0..300 {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
            silent.push(socket.connect(address).await.unwrap());
        }
        assert!(bytes_from(&find_peer().await, &client, &ids[..1]).await > 2000);
    });
}
