//! Asks the identity provider whether it still vouches for a person, and keeps its answer in the log.
//!
//! A provider may replace its refresh token at each use. The log therefore holds the newest one, so that
//! a sign-in outlasts a question that the leader has asked, and an answer that its caller has missed.

use trunkline_auth::{claimed_caller, now};
use trunkline_model::Timestamp;
use trunkline_protocol::{Caller, Error, ErrorCode, Result};
use trunkline_repo::ReadService;
use trunkline_sign_in::{People, Renewal};
use trunkline_state::{AUTHORITY_FEATURE_LEVEL, Command, NameHistory, SignInRecord, sign_ins_of};

use super::{Replica, disk_error};

/// The command that records that the provider has vouched for a sign-in.
pub(super) fn vouched(replica: &Replica, record: SignInRecord) -> Option<Command> {
    keeps_sign_ins(replica).then(|| Command::RecordSignIn(Box::new(record)))
}

fn keeps_sign_ins(replica: &Replica) -> bool {
    replica.state.info().feature_level >= AUTHORITY_FEATURE_LEVEL
}

async fn records_of(replica: &Replica, name: String) -> Result<Vec<SignInRecord>> {
    replica.state.read(move |live| sign_ins_of(live, &name)).await.map_err(disk_error)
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

/// Asks the provider, records its agreement, and gives the next renewal with the end of that agreement.
pub(super) async fn refresh(replica: &Replica, renewal: Renewal) -> Result<(String, Timestamp)> {
    let (replica, first) = (replica.clone(), claimed_caller(&renewal.first_token)?);
    // The provider may use up the refresh token, so its answer must reach the log even if the caller leaves.
    let ask = tokio::spawn(async move {
        let people = replica.sign_in.people.as_ref().expect("a provider has decrypted the renewal");
        let next = people.seal(&people.refresh(renewal).await?);
        let (serial, name) = (first.own_serial(), first.grant.name);
        let (time, (_, lifetime_s)) = (now(), people.role_and_lifetime_s());
        let expires = Timestamp(time.0.saturating_add_unsigned(lifetime_s));
        let record = SignInRecord { name, serial, time, expires, renewal: Some(next.clone()) };
        if let Some(command) = vouched(&replica, record)
            && let Err(cause) = replica.propose(command.encode()).await
        {
            tracing::warn!(%cause, "cannot record the renewal of a sign-in");
        }
        Ok((next, expires))
    });
    ask.await.map_err(|_| Error::unavailable("this replica is stopping; try another"))?
}

/// Fails if a waiting submit has outlasted its person's token, unless the provider still vouches for them.
pub(super) async fn confirm_submitter(replica: &Replica, submitter: &Caller) -> Result<()> {
    // Release 0.2.0 stored no expiry with such a submit.
    let token_left_s = submitter.expires.0.saturating_sub(now().0 + Caller::WAITING_SUBMIT_GRACE_S);
    let has_token = (0..Caller::WAITING_SUBMIT_GRACE_S).contains(&token_left_s);
    if submitter.random_serial.is_none() || has_token || !keeps_sign_ins(replica) {
        return Ok(());
    }
    replica.confirm().await?;
    let name = submitter.grant.name.clone();
    let history = replica.state.read(move |live| NameHistory::read(live, &name)).await;
    // A workload has no account that a provider could remove.
    if history.map_err(disk_error)?.is_none_or(|history| history.into_accounts().is_empty()) {
        return Ok(());
    }
    let name = &submitter.grant.name;
    match &replica.sign_in.people {
        Some(people) if is_vouched_for(replica, people, name).await? => Ok(()),
        _ => Err(Error::unauthenticated(format!(
            "the sign-in of {name} has expired, and the identity provider does not renew it; sign in \
             and submit again"
        ))),
    }
}

async fn is_vouched_for(replica: &Replica, people: &People, name: &str) -> Result<bool> {
    let records = records_of(replica, name.into()).await?;
    if records.iter().any(|record| (record.time..=record.expires).contains(&now())) {
        return Ok(true);
    }
    for renewal in records.into_iter().filter_map(|it| people.unseal::<Renewal>(&it.renewal?).ok())
    {
        if replica.known_revocations()?.voids_caller(&claimed_caller(&renewal.first_token)?) {
            continue;
        }
        match refresh(replica, renewal).await {
            // The person may only have signed out on that machine.
            Err(refusal) if refusal.code == ErrorCode::Unauthenticated => {}
            outcome => return outcome.map(|_| true),
        }
    }
    Ok(false)
}
