//! The log on real sockets and files. Faults in depth are the simulation's job.

mod counter;
mod harness;
mod log_files;
mod newer_peer;

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use counter::{Counter, LARGE_COMMAND};
use futures::future::join_all;
use harness::Cluster;
use trunkline_consensus::{DiskAge, DiskLog, Duties, Error, Machine, create_cluster};

fn command(size_bytes: usize) -> Bytes {
    vec![7; size_bytes].into()
}

async fn within_a_minute(test: impl Future<Output = ()>) {
    tokio::time::timeout(Duration::from_secs(60), test).await.expect("the test is stuck");
}

async fn assert_all_agree(cluster: &Cluster) {
    for replica in &cluster.replicas {
        while replica.consensus().read_barrier().await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    for replica in &cluster.replicas {
        assert_eq!(replica.machine.digest(), cluster.replicas[0].machine.digest());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_replica_takes_proposals_and_a_restart_of_all_keeps_them() {
    within_a_minute(async {
        for count in [1, 3] {
            let mut cluster = Cluster::start(count, |_| {}).await;
            let proposals = (0..300).map(|n| cluster.replicas[n % count].commit(command(n * 100)));
            let mut numbers = join_all(proposals).await;
            numbers.sort();
            numbers.dedup();
            assert_eq!(numbers.len(), 300);
            assert_all_agree(&cluster).await;

            join_all(cluster.replicas.iter_mut().map(|replica| replica.stop())).await;
            for replica in &mut cluster.replicas {
                replica.start().await.unwrap();
            }
            assert!(cluster.replicas[0].commit(command(1)).await > numbers[299]);
            assert_all_agree(&cluster).await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_leader_returns_under_a_new_id() {
    within_a_minute(async {
        let mut cluster = Cluster::start(3, |_| {}).await;
        cluster.replicas[0].commit(command(10)).await;
        let leader = cluster.leader().await;
        let replica = &mut cluster.replicas[leader];
        let old_id = replica.consensus().members()[leader].replica_id;
        replica.consensus().hand_over().await.ok();
        replica.stop().await;
        std::fs::remove_dir_all(&replica.folder).unwrap();
        replica.machine = Counter::default();
        replica.start().await.unwrap();
        replica.ready().await;

        let members = replica.consensus().members();
        assert_eq!(members.iter().filter(|member| member.is_voter).count(), 3);
        assert!(members.iter().all(|member| member.replica_id != old_id));
        assert_all_agree(&cluster).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_away_catches_up_past_a_cut_log_and_restarts_again() {
    within_a_minute(async {
        let mut cluster = Cluster::start(3, |config| {
            (config.log_keep_count, config.log_cache_bytes) = (5, 0);
        })
        .await;
        cluster.replicas[2].stop().await;
        join_all((0..200).map(|_| cluster.replicas[0].commit(command(1000)))).await;
        for _ in 0..2 {
            cluster.replicas[2].start().await.unwrap();
            cluster.replicas[2].commit(command(1 << 20)).await;
            assert_all_agree(&cluster).await;
            cluster.replicas[2].stop().await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_log_files_are_replaced_from_peers() {
    within_a_minute(async {
        let mut cluster = Cluster::start(3, |_| {}).await;
        cluster.replicas[0].commit(command(5000)).await;
        for damaged_from in [0, 40] {
            let replica = &mut cluster.replicas[1];
            replica.stop().await;
            for file in std::fs::read_dir(&replica.folder).unwrap() {
                let path = file.unwrap().path();
                let mut bytes = std::fs::read(&path).unwrap();
                bytes.iter_mut().skip(damaged_from).step_by(7).for_each(|byte| *byte ^= 0x55);
                std::fs::write(path, bytes).unwrap();
            }
            replica.start().await.unwrap();
            replica.commit(command(1)).await;
            assert_all_agree(&cluster).await;
        }
    })
    .await;
}

/// Such as the verdict on a land with half a million conflicts.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replies_larger_than_a_frame_reach_a_follower_whole() {
    within_a_minute(async {
        let cluster = Cluster::start(3, |_| {}).await;
        let follower = cluster.replicas[(cluster.leader().await + 1) % 3].consensus();
        let ask = async |text: &str| loop {
            let command = Bytes::from(format!("repeat:{text}"));
            if let Ok(reply) = follower.propose_slow(command, Duration::from_secs(20)).await {
                return assert!(reply == text.repeat(1_000_000));
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        };
        join_all(["a/path/that/is/longer/than/thirty-three/bytes", "abc", ""].map(ask)).await;
    })
    .await;
}

#[tokio::test]
async fn mistakes_are_refused() {
    within_a_minute(async {
        let mut cluster = Cluster::start(1, |config| config.pending_count_max = 4).await;
        let replica = &mut cluster.replicas[0];
        let consensus = replica.consensus();
        assert!(matches!(consensus.propose(command(5 << 20)).await, Err(Error::Refused(_))));
        assert!(matches!(consensus.remove_member("r0").await, Err(Error::Refused(_))));
        assert!(matches!(consensus.rewrite_record(DiskAge::Current).await, Err(Error::Refused(_))));
        let outcomes = join_all((0..5).map(|_| consensus.propose(command(1)))).await;
        assert_eq!(outcomes[4], Err(Error::Overloaded));
        replica.stop().await;

        let (members, log) = ([replica.config.me.clone()], DiskLog::new(&replica.folder));
        let again = create_cluster("other", &members, "r0", &log, &replica.machine).await;
        assert_eq!(again.unwrap_err().kind(), ErrorKind::AlreadyExists);
        replica.config.cluster_id = "other".into();
        assert_eq!(replica.start().await.unwrap_err().kind(), ErrorKind::InvalidInput);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_ends_by_the_memory_that_its_commands_take() {
    within_a_minute(async {
        let cluster = Cluster::start(3, |_| {}).await;
        let proposals = (0..200).map(|_| cluster.replicas[0].commit(LARGE_COMMAND.into()));
        let batch_lengths = join_all(proposals).await;
        assert!(batch_lengths.iter().all(|length| *length <= 2), "{batch_lengths:?}");
    })
    .await;
}

struct HangingThreads;

#[async_trait::async_trait]
impl Duties for HangingThreads {
    async fn probe_threads(&self) {
        std::future::pending().await
    }

    async fn can_store(&self, _: bool) -> bool {
        true
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_other_threads_hang_hands_over() {
    let cluster = Cluster::start(3, |_| {}).await;
    let first = cluster.leader().await;
    cluster.replicas[first].consensus().set_duties(HangingThreads);
    let replaced = async {
        while cluster.leader().await == first {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), replaced).await.expect("it keeps the lead");
}
