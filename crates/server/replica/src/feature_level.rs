//! Raises the cluster's feature level once every member supports a higher one.
//!
//! [`trunkline_state::FEATURE_LEVEL`] explains what the level is for. A replica cannot follow the
//! log above its own level, so the raise waits for every member: learners, and members that are
//! down or have been added but never started. Only the raise to [`BASE_LEVEL`] waits for no silent
//! member, because the cluster could not even remove that member below it.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use trunkline_consensus::{Consensus, Role, Software};
use trunkline_state::{Command, FEATURE_LEVEL};

use crate::State;

/// The lowest level at which a replica proposes a command. A new cluster and older data start below it.
pub(crate) const BASE_LEVEL: u32 = 6;

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// Below the base level every write waits for the raise.
const FIRST_SURVEY_INTERVAL: Duration = Duration::from_millis(50);

/// What this version of the program tells its peers about itself.
pub fn software() -> Software {
    Software {
        version: env!("CARGO_PKG_VERSION").into(),
        feature_level: FEATURE_LEVEL,
        client_port: None,
    }
}

/// Runs for as long as the replica does. It is idle while the cluster is at this replica's level.
pub(crate) async fn keep_raising(log: Consensus, state: State) {
    let own_level = log.software().feature_level;
    loop {
        let info = state.reach(move |info| info.feature_level < own_level).await;
        let is_below_base = info.feature_level < BASE_LEVEL;
        sleep(if is_below_base { FIRST_SURVEY_INTERVAL } else { SURVEY_INTERVAL }).await;
        let is_leader = log.status().borrow().role == Role::Leader;
        if is_leader
            && let Some(level) = level_supported_by_all(&log).await
            && level > state.info().feature_level
        {
            tracing::info!(level, "raising the feature level, because every member supports it");
            if let Err(cause) = log.propose(Command::RaiseFeatureLevel(level).encode()).await {
                tracing::debug!(%cause, "the feature level will be proposed again");
            }
        }
    }
}

/// A member that does not answer counts as having the base level. The result is `None` unless most
/// members answer, so that one upgraded replica never shuts out a majority that is older still.
async fn level_supported_by_all(log: &Consensus) -> Option<u32> {
    let members = log.members();
    let answers = join_all(members.iter().map(|status| log.software_of(&status.member))).await;
    let has_majority = 2 * answers.iter().flatten().count() > members.len();
    let level_of =
        |answer: &Option<Software>| answer.as_ref().map_or(BASE_LEVEL, |it| it.feature_level);
    answers.iter().map(level_of).min().filter(|_| has_majority)
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;

    use tokio::net::TcpListener;
    use trunkline_consensus::{
        Config, DiskLog, Member, MemoryWitness, TcpTransport, create_cluster,
    };

    use super::*;
    use crate::{Threads, state_folder};

    /// Founds a cluster whose replicas claim these levels. All of them really run this version.
    async fn start(folder: &Path, levels: [u32; 3]) -> Vec<Consensus> {
        let (mut listeners, mut members, mut logs) = (Vec::new(), Vec::new(), Vec::new());
        for number in 0..levels.len() {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
            let address = listeners[number].local_addr().unwrap().to_string();
            members.push(Member { name: format!("r{number}"), address });
        }
        let witness = Arc::<MemoryWitness>::default();
        for ((me, listener), feature_level) in members.iter().zip(listeners).zip(levels) {
            let folder = folder.join(&me.name);
            let state = State::new(state_folder(folder.join("state")), Threads::pool());
            let disk = DiskLog::new(folder.join("log"));
            create_cluster("test", &members, &me.name, &disk, &state).await.unwrap();
            let software = Software { feature_level, ..software() };
            let config = Config { software, ..Config::new("test", me.clone(), Vec::new()) };
            let (machine, transport) = (Arc::new(state.clone()), TcpTransport::new(listener));
            let log = Consensus::start(
                config,
                machine,
                Arc::new(disk),
                Arc::new(transport),
                witness.clone(),
            );
            let log = log.await.unwrap();
            tokio::spawn(keep_raising(log.clone(), state));
            logs.push(log);
        }
        logs
    }

    async fn until(mut holds: impl AsyncFnMut() -> bool) {
        let poll = async {
            while !holds().await {
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), poll).await.expect("the test is stuck");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn the_oldest_member_decides_and_a_learner_that_does_not_answer_blocks_any_raise() {
        let folder = tempfile::tempdir().unwrap();
        let logs =
            start(folder.path(), [FEATURE_LEVEL + 2, FEATURE_LEVEL, FEATURE_LEVEL + 1]).await;
        let log = &logs[0];
        until(async || level_supported_by_all(log).await == Some(FEATURE_LEVEL)).await;

        let absent = Member { name: "new".into(), address: "127.0.0.1:1".into() };
        until(async || log.add_member(absent.clone()).await.is_ok()).await;
        until(async || log.members().len() == 4).await;
        assert!(level_supported_by_all(log).await <= Some(BASE_LEVEL));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn the_leader_raises_the_level_and_a_replica_that_is_too_old_asks_to_be_upgraded() {
        let (folder, next) = (tempfile::tempdir().unwrap(), FEATURE_LEVEL + 1);
        let logs = start(folder.path(), [next + 1, next, next + 1]).await;
        let asks_for_upgrade = |log: &Consensus| {
            let status = log.status().borrow().clone();
            status.waiting_for.is_some_and(|reason| {
                reason.contains(&format!("uses feature level {next},"))
                    && reason.contains("upgrade")
            })
        };
        until(async || logs.iter().any(asks_for_upgrade)).await;
    }
}
