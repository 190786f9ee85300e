//! Asks the identity provider whether it still vouches for a person, and keeps its answer in the log.
//!
//! A provider may replace its refresh token at each use. The log therefore holds the newest one, so that
//! a sign-in outlasts a question that the leader has asked, and an answer that its caller has missed.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use trunkline_auth::{claimed_caller, now};
use trunkline_model::Timestamp;
use trunkline_protocol::{Caller, Error, ErrorCode, Result};
use trunkline_state::{Command, NameHistory, SignInRecord, sign_ins_of};

use super::host::Replica;
use super::renewal_turns::{Turn, take_turn};
use crate::{People, Renewal};

/// Nobody has this name. Its record stands for all sign-ins from before the log kept any.
const EARLIER_SIGN_INS: &str = "";
/// A submit may be holding up the queue, so it waits only this long. The question goes on without it.
const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// The next renewal in encrypted form, and the end of the provider's agreement.
pub(super) type Renewed = (String, Timestamp);

async fn records_of(replica: &Replica, name: String) -> Result<Vec<SignInRecord>> {
    replica.read(move |live| sign_ins_of(live, &name)).await
}

/// Gives a caller's renewal the newest refresh token of its sign-in, if the caller has missed at most one
/// answer. An older renewal is a copy, which the provider must get to see.
pub(super) async fn updated(replica: &Replica, people: &People, own: Renewal) -> Result<Renewal> {
    let first = claimed_caller(&own.first_token)?;
    let records = records_of(replica, first.grant.name.clone()).await?;
    let record = records.into_iter().find(|record| record.serial == first.own_serial());
    Ok(match record.and_then(|record| people.unseal(&record.renewal?).ok()) {
        Some(Renewal { refresh_token, count, .. })
            if (own.count..=own.count + 1).contains(&count) =>
        {
            Renewal { refresh_token, ..own }
        }
        _ => own,
    })
}

/// Renews a caller's sign-in on this replica, and gives the next renewal with the end of the provider's agreement.
pub(super) async fn renew_here(replica: &Replica, own: Renewal) -> Result<Renewed> {
    let turn = take_turn(replica, &claimed_caller(&own.first_token)?.grant.name).await?;
    let renewal = updated(replica, provider(replica)?, own).await?;
    refresh(replica, Renewal { count: renewal.count + 1, ..renewal }, turn).await
}

pub(super) fn provider(replica: &Replica) -> Result<&People> {
    replica
        .sign_in()
        .people
        .as_ref()
        .ok_or_else(|| Error::unavailable("the leader has no identity provider yet; try again"))
}

/// Asks the provider, and records its agreement.
async fn refresh(replica: &Replica, renewal: Renewal, turn: Arc<Turn>) -> Result<Renewed> {
    let (replica, first) = (replica.clone(), claimed_caller(&renewal.first_token)?);
    // The provider may use up the refresh token, so its answer must reach the log even if the caller leaves.
    let ask = tokio::spawn(async move {
        let (_turn, people) = (turn, provider(&replica)?);
        let next = super::provider_relay::refresh(&replica, people, &renewal).await;
        if next.as_ref().is_err_and(|error| error.code == ErrorCode::Unauthenticated) {
            replica.sign_in().turns.note_refusal(&renewal);
        }
        let next = people.seal(&next?);
        let (serial, name) = (first.own_serial(), first.grant.name);
        let mut record =
            SignInRecord { serial, renewal: Some(next.clone()), ..record_from_now(people, &name) };
        // The log drops a record that looks older than the one it has, which another clock may have dated.
        let earlier = records_of(&replica, name).await.unwrap_or_default();
        let earlier = earlier.iter().filter(|it| it.serial == serial);
        record.time = earlier.fold(record.time, |time, it| time.max(it.time));
        let expires = record.expires;
        let command = Command::RecordSignIn(Box::new(record));
        if let Err(cause) = replica.propose(command.encode()).await {
            tracing::warn!(%cause, "cannot record the renewal of a sign-in");
        }
        Ok((next, expires))
    });
    ask.await.map_err(|_| Error::unavailable("this replica is stopping; try another"))?
}

fn record_from_now(people: &People, name: &str) -> SignInRecord {
    let (time, (_, lifetime_s)) = (now(), people.role_and_lifetime_s());
    let expires = Timestamp(time.0.saturating_add_unsigned(lifetime_s));
    SignInRecord { name: name.into(), serial: 0, time, expires, renewal: None }
}

/// Records until when the tokens from before the log kept sign-ins can be good.
pub(super) async fn record_earlier_sign_ins(replica: &Replica, people: &People) -> Result<()> {
    replica.confirm().await?;
    if records_of(replica, EARLIER_SIGN_INS.into()).await?.is_empty() {
        let record = record_from_now(people, EARLIER_SIGN_INS);
        replica.propose(Command::RecordSignIn(Box::new(record)).encode()).await?;
    }
    Ok(())
}

/// Fails if a waiting submit has outlasted its person's token, unless the provider still vouches for them.
pub async fn confirm_submitter(replica: &Replica, submitter: &Caller) -> Result<()> {
    let token_left_s = token_expiry(submitter).map(|expiry| expiry.0 - now().0);
    let has_token =
        token_left_s.is_some_and(|left_s| (0..Caller::WAITING_SUBMIT_GRACE_S).contains(&left_s));
    if submitter.random_serial.is_none() || has_token {
        return Ok(());
    }
    replica.confirm().await?;
    let name = submitter.grant.name.clone();
    let history = replica.read(move |live| NameHistory::read(live, &name)).await;
    // A workload has no account that a provider could remove.
    if history?.is_none_or(|history| history.accounts().is_empty()) {
        return Ok(());
    }
    let name = &submitter.grant.name;
    if let Some(people) = &replica.sign_in().people {
        let too_slow = |_| Error::unavailable("the identity provider has not answered yet");
        if timeout(ANSWER_WAIT, is_vouched_for(replica, people, name)).await.map_err(too_slow)?? {
            return Ok(());
        }
        match end_of_unrecorded_token(replica, people, submitter).await? {
            Some(end) if now() <= end => return Ok(()),
            Some(end) if now().0 - end.0 <= Caller::WAITING_SUBMIT_GRACE_S => {
                return Err(Error::unavailable(format!(
                    "the identity provider cannot be asked about a sign-in from before the upgrade; \
                     the submit goes on once {name} runs any command or signs in"
                )));
            }
            _ => {}
        }
    }
    Err(Error::unauthenticated(format!(
        "the sign-in of {name} has expired, and the identity provider does not renew it; sign in \
         and submit again"
    )))
}

/// Release 0.2.0 stored no expiry with the submit of somebody who had signed in.
fn token_expiry(submitter: &Caller) -> Option<Timestamp> {
    (submitter.expires != Timestamp::MAX)
        .then(|| Timestamp(submitter.expires.0 - Caller::WAITING_SUBMIT_GRACE_S))
}

/// If the submitter's sign-in was last renewed before the log kept sign-ins: until when its token can be good.
async fn end_of_unrecorded_token(
    replica: &Replica,
    people: &People,
    submitter: &Caller,
) -> Result<Option<Timestamp>> {
    let earlier = records_of(replica, EARLIER_SIGN_INS.into()).await?.pop();
    let end = earlier.unwrap_or_else(|| record_from_now(people, EARLIER_SIGN_INS)).expires;
    let own = records_of(replica, submitter.grant.name.clone()).await?;
    let is_recorded = own.iter().any(|record| record.serial == submitter.own_serial());
    Ok((!is_recorded && token_expiry(submitter) <= Some(end)).then_some(end))
}

async fn is_vouched_for(replica: &Replica, people: &People, name: &str) -> Result<bool> {
    let is_current = |record: &SignInRecord| (record.time..=record.expires).contains(&now());
    if records_of(replica, name.into()).await?.iter().any(is_current) {
        return Ok(true);
    }
    let turn = take_turn(replica, name).await?;
    let records = records_of(replica, name.into()).await?;
    if records.iter().any(is_current) {
        return Ok(true);
    }
    for renewal in records.into_iter().filter_map(|it| people.unseal::<Renewal>(&it.renewal?).ok())
    {
        if replica.known_revocations()?.voids_caller(&claimed_caller(&renewal.first_token)?)
            || replica.sign_in().turns.was_refused(&renewal)
        {
            continue;
        }
        match refresh(replica, renewal, turn.clone()).await {
            // The person may only have signed out on that machine.
            Err(refusal) if refusal.code == ErrorCode::Unauthenticated => {}
            outcome => return outcome.map(|_| true),
        }
    }
    Ok(false)
}
