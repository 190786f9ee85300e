//! Raises the cluster's feature level once every member supports a higher one.
//!
//! [`trunkline_state::FEATURE_LEVEL`] explains what the level is for. A replica cannot follow the
//! log above its own level, so the raise waits for every member: learners, and members that are
//! down or have been added but never started.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use trunkline_consensus::{Consensus, Role, Software};
use trunkline_state::{Command, FEATURE_LEVEL};

use crate::State;

/// The level of release 0.3.0. A cluster is below it only until all its members have first answered.
pub(crate) const BASE_LEVEL: u32 = 6;

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);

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
        state.reach(move |info| info.feature_level < own_level).await;
        sleep(SURVEY_INTERVAL).await;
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

/// Whether the cluster is at `level`. If every member supports that level, the cluster is raised at
/// once, so that a new cluster need not wait for the leader's next survey. It is raised as far as it
/// can go, or it would run under older rules until that survey.
pub(crate) async fn is_enabled(log: &Consensus, state: &State, level: u32) -> bool {
    if state.info().feature_level >= level {
        return true;
    }
    match timeout(SURVEY_INTERVAL, level_supported_by_all(log)).await {
        Ok(Some(supported)) if supported >= level => {
            log.propose(Command::RaiseFeatureLevel(supported).encode()).await.is_ok()
        }
        _ => false,
    }
}

/// Returns `None` if any member does not answer.
async fn level_supported_by_all(log: &Consensus) -> Option<u32> {
    let members = log.members();
    let answers = join_all(members.iter().map(|status| log.software_of(&status.member))).await;
    let answers: Vec<Software> = answers.into_iter().collect::<Option<_>>()?;
    answers.iter().map(|software| software.feature_level).min()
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
        assert_eq!(level_supported_by_all(log).await, None);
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
