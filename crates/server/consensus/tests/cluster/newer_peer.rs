//! A peer of another version, played over a raw socket.

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use trunkline_consensus::{Error, Member, Software};
use trunkline_model::codec::{decode, encode};

use crate::harness::Cluster;
use crate::within_a_minute;

/// The variant numbers of the purposes and requests that are used here.
const CALLS: u8 = 0;
const LEADER: u8 = 1;
const PROPOSE: u8 = 0;
const UNKNOWN: u8 = 99;

async fn ask<T: for<'b> Decode<'b, ()>>(socket: &mut TcpStream, message: impl Encode<()>) -> T {
    let bytes = encode(&message);
    socket.write_u32(bytes.len() as u32).await.unwrap();
    socket.write_all(&bytes).await.unwrap();
    loop {
        let mut frame = vec![0; socket.read_u32().await.unwrap() as usize];
        socket.read_exact(&mut frame).await.unwrap();
        if !frame.is_empty() {
            return decode(&frame).unwrap();
        }
    }
}

/// Returns the connection, or the reason for which it was refused.
async fn connect(cluster: &Cluster, versions: [u32; 2], purpose: u8) -> Result<TcpStream, String> {
    let mut socket = TcpStream::connect(&cluster.replicas[0].config.me.address).await.unwrap();
    let hello = (versions[0], versions[1], "test", (purpose, ()), "an unknown field");
    let mut refusal: Vec<String> = ask(&mut socket, hello).await;
    refusal.pop().map_or(Ok(socket), Err)
}

#[tokio::test]
async fn a_peer_is_accepted_if_its_versions_overlap_and_is_otherwise_told_what_to_upgrade() {
    within_a_minute(async {
        let cluster = Cluster::start(1, |_| {}).await;
        assert!(connect(&cluster, [2, 900], CALLS).await.is_ok());
        for (versions, purpose) in [([1, 1], CALLS), ([899, 900], CALLS), ([2, 900], UNKNOWN)] {
            let refusal = connect(&cluster, versions, purpose).await.unwrap_err();
            assert!(refusal.contains("too old") && refusal.contains("upgrade"), "{refusal}");
        }
    })
    .await;
}

#[tokio::test]
async fn an_unknown_request_is_refused_and_the_connection_goes_on() {
    within_a_minute(async {
        let cluster = Cluster::start(1, |_| {}).await;
        cluster.leader().await;
        let mut socket = connect(&cluster, [2, 900], CALLS).await.unwrap();
        type Answer = (u64, Result<(u8, (ByteVec,)), Error>);

        let (number, outcome): Answer = ask(&mut socket, (7, (LEADER, ((UNKNOWN, ()),)))).await;
        assert!(number == 7 && matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");

        let proposal = (PROPOSE, (ByteVec::from(vec![1]), "an unknown field"));
        let (number, outcome): Answer = ask(&mut socket, (8, (LEADER, (proposal,)), 0)).await;
        let (_, (applied_count,)) = outcome.unwrap();
        assert_eq!((number, &applied_count[..]), (8, &b"1"[..]));
    })
    .await;
}

#[tokio::test]
async fn a_replica_learns_the_software_of_the_members_that_answer() {
    within_a_minute(async {
        let software =
            |name: &str| Software { version: name.into(), feature_level: 7, client_port: None };
        let mut cluster =
            Cluster::start(3, |config| config.software = software(&config.me.name)).await;
        cluster.replicas[2].stop().await;
        let members = [0, 1, 2].map(|at| cluster.replicas[at].config.me.clone());
        let asker = cluster.replicas[0].consensus();
        assert_eq!(asker.software_of(&members[0]).await, Some(software("r0")));
        while asker.software_of(&members[1]).await != Some(software("r1")) {}
        assert_eq!(asker.software_of(&members[2]).await, None);
        let moved = Member { address: members[1].address.clone(), ..members[2].clone() };
        assert_eq!(asker.software_of(&moved).await, None);
    })
    .await;
}
