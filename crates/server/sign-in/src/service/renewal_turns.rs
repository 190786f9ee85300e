//! Lets the whole cluster renew only one sign-in of a person at a time.
//!
//! A provider may take the second use of a refresh token for a theft, and end the sign-in. So the other
//! replicas pass their callers' renewals on to the leader, where they take turns with the leader's own.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep};
use trunkline_consensus::Role;
use trunkline_model::codec;
use trunkline_protocol::{Error, Result};

use super::host::Replica;
use super::renewals::{Renewed, provider, renew_here};
use crate::{People, Renewal, SignIn};

/// Tells a renewal from the other questions between replicas.
pub(super) const QUESTION_PREFIX: &[u8] = b"renew:";
/// Longer than the leader waits for the provider.
const LEADER_WAIT: Duration = Duration::from_secs(30);
/// A slow refusal comes after its asker has given up, and is kept this long for the next attempt.
const REFUSAL_MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct RenewalTurns {
    by_name: parking_lot::Mutex<HashMap<String, Arc<Mutex<()>>>>,
    is_stopping: AtomicBool,
    /// When the provider has refused each of these refresh tokens.
    refusals: parking_lot::Mutex<HashMap<String, Instant>>,
}

/// The right to use one person's refresh tokens.
pub(super) type Turn = OwnedMutexGuard<()>;

impl RenewalTurns {
    pub(super) fn note_refusal(&self, renewal: &Renewal) {
        let mut refusals = self.refusals.lock();
        refusals.retain(|_, time| time.elapsed() < REFUSAL_MEMORY);
        refusals.insert(renewal.refresh_token.secret().clone(), Instant::now());
    }

    pub(super) fn was_refused(&self, renewal: &Renewal) -> bool {
        let time = self.refusals.lock().get(renewal.refresh_token.secret()).copied();
        time.is_some_and(|time| time.elapsed() < REFUSAL_MEMORY)
    }

    fn lock_of(&self, name: &str) -> Arc<Mutex<()>> {
        let mut locks = self.by_name.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        locks.entry(name.into()).or_default().clone()
    }
}

impl SignIn {
    /// Begins no more renewals of sign-ins, and waits until the running ones are in the log.
    pub async fn finish_renewals(&self) {
        self.turns.is_stopping.store(true, Ordering::SeqCst);
        let locks = Vec::from_iter(self.turns.by_name.lock().values().cloned());
        for lock in locks {
            drop(lock.lock().await);
        }
    }
}

pub(super) async fn take_local_turn(replica: &Replica, name: &str) -> Result<Turn> {
    let turn = replica.sign_in().turns.lock_of(name).lock_owned().await;
    match replica.sign_in().turns.is_stopping.load(Ordering::SeqCst) {
        true => Err(leader_is_changing()),
        false => Ok(turn),
    }
}

/// Afterwards this replica's state has the person's newest refresh tokens.
pub(super) async fn take_turn(replica: &Replica, name: &str) -> Result<Arc<Turn>> {
    let turn = take_local_turn(replica, name).await?;
    replica.confirm().await?;
    if replica.log().status().borrow().role != Role::Leader {
        return Err(leader_is_changing());
    }
    Ok(Arc::new(turn))
}

fn leader_is_changing() -> Error {
    Error::unavailable("the leader cannot renew a sign-in just now; try again")
}

/// Renews a caller's sign-in, through the leader if the leader may be renewing it too.
pub(super) async fn renew(replica: &Replica, people: &People, renewal: Renewal) -> Result<Renewed> {
    let mut status = replica.log().status();
    let leader = status.borrow().leader.clone();
    let Some(leader) = leader.filter(|it| it.name != replica.name()) else {
        return renew_here(replica, renewal).await;
    };
    let question = [QUESTION_PREFIX, people.seal(&renewal).as_bytes()].concat();
    let replaced = async {
        status
            .wait_for(|now| now.leader.as_ref().is_some_and(|it| it.name != leader.name))
            .await
            .map(drop)
    };
    let answer = tokio::select! {
        biased;
        answer = replica.log().ask(&leader.address, question.into()) => answer.ok(),
        _ = replaced => None,
        () = sleep(LEADER_WAIT) => None,
    };
    answer.and_then(|answer| codec::decode(&answer).ok()).ok_or_else(leader_is_changing)?
}

/// The leader's side of [`renew`].
pub(super) async fn answer(replica: &Replica, sealed: &[u8]) -> Bytes {
    let renewed = async {
        renew_here(replica, provider(replica)?.unseal(&String::from_utf8_lossy(sealed))?).await
    };
    codec::encode(&renewed.await).into()
}
