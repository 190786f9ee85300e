//! Lets a leader that cannot reach the identity provider send a refresh token through another replica.
//!
//! The leader keeps the person's turn meanwhile. The token goes only to a replica that has just reached the
//! provider, because a paused one could use it much later, which a provider may take for a theft.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use trunkline_model::codec;
use trunkline_protocol::{Error, Result};

use super::host::Replica;
use super::renewal_turns::take_local_turn;
use super::renewals::provider;
use crate::{People, Renewal};

/// A renewal follows. Without one, the question is only whether the replica reaches the provider.
pub(super) const QUESTION_PREFIX: &[u8] = b"relay:";
/// Each is longer than the other replica waits for the provider.
const PROBE_WAIT: Duration = Duration::from_secs(4);
const REFRESH_WAIT: Duration = Duration::from_secs(25);

/// Like [`People::refresh`]. The caller must hold the person's turn.
pub(super) async fn refresh(
    replica: &Replica,
    people: &People,
    renewal: &Renewal,
) -> Result<Renewal> {
    let mut failure = None;
    if !people.seems_down() {
        match people.refresh(renewal.clone()).await {
            Err(error) if error.is_retryable() => failure = Some(error),
            answer => return answer,
        }
    }
    match (find_relay(replica).await, failure) {
        (Some(relay), _) => {
            people.unseal(&ask(replica, &relay, &people.seal(renewal), REFRESH_WAIT).await?)
        }
        (None, Some(failure)) => Err(failure),
        (None, None) => people.refresh(renewal.clone()).await,
    }
}

/// The address of the first other replica that reaches the provider.
async fn find_relay(replica: &Replica) -> Option<String> {
    let others = replica.log().members().into_iter().map(|status| status.member);
    let others = others.filter(|member| member.name != replica.name());
    let mut probes = FuturesUnordered::from_iter(others.map(|member| async move {
        ask(replica, &member.address, "", PROBE_WAIT).await.map(|_| member.address)
    }));
    loop {
        if let Ok(address) = probes.next().await? {
            return Some(address);
        }
    }
}

async fn ask(replica: &Replica, address: &str, sealed: &str, wait: Duration) -> Result<String> {
    let question = [QUESTION_PREFIX, sealed.as_bytes()].concat();
    let answer = timeout(wait, replica.log().ask(address, question.into())).await.ok();
    let silent = || Error::unavailable("no replica has reached the identity provider; try again");
    answer.and_then(|answer| codec::decode(&answer.ok()?).ok()).ok_or_else(silent)?
}

/// The other replica's side.
pub(super) async fn answer(replica: &Replica, sealed: &[u8]) -> Bytes {
    let next = async {
        let people = provider(replica)?;
        if sealed.is_empty() {
            return people.probe().await.map(|()| String::new());
        }
        let renewal: Renewal = people.unseal(&String::from_utf8_lossy(sealed))?;
        // A replica that is told to stop waits for this.
        let _turn = take_local_turn(replica, &renewal.subject).await?;
        Ok(people.seal(&people.refresh(renewal).await?))
    };
    codec::encode(&next.await).into()
}
