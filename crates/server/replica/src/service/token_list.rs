//! The list of the tokens that the replicas have created.

use trunkline_auth::TokenTerms;
use trunkline_model::{Actor, Page, RetryId, Timestamp, codec};
use trunkline_protocol::{
    AuditKind, Caller, Error, Grant, Result, Revocations, TokenCursor, TokenInfo,
};
use trunkline_repo::RequestContext;
use trunkline_state::{Command, Tables, TokenRecord, token_records};

use super::{Replica, audit, disk_error};
use crate::state::LiveState;

/// A token's paths may have 8 KiB, so a page has at most about 2 MiB.
const PAGE_TOKENS: usize = 256;

/// Lists a new token before anyone gets it. Gives the terms that were listed, which for a repeated
/// request are those of its first copy.
pub(super) async fn record(
    replica: &Replica,
    creator: &Caller,
    terms: TokenTerms,
    retry_id: Option<RetryId>,
) -> Result<TokenTerms> {
    let TokenTerms { grant, serial, issuer, expires, is_offline, .. } = terms.clone();
    let created = trunkline_auth::now();
    let info = TokenInfo {
        grant,
        created_by: creator.grant.name.clone(),
        issuer,
        created,
        expires,
        is_revoked: false,
        serial: None,
        is_offline: is_offline.then_some(true),
    };
    let record = TokenRecord { serial, created, expires, description: codec::encode(&info).into() };
    audit::propose_once(
        replica,
        creator,
        event_for(&terms),
        Command::RecordToken(record),
        retry_id,
    )
    .await?;
    if retry_id.is_none() {
        return Ok(terms);
    }
    replica.confirm().await?;
    match audit::event_of(replica, creator, retry_id).await? {
        Some(AuditKind::TokenCreated { serial, expires, .. }) => {
            Ok(TokenTerms { serial, expires, ..terms })
        }
        _ => Err(Error::unavailable("this replica cannot find the new token; try again")),
    }
}

fn event_for(terms: &TokenTerms) -> AuditKind {
    let &TokenTerms { ref grant, serial, expires, is_offline: offline, .. } = terms;
    let Actor { name, acts_for } = grant.actor(terms.issuer.as_ref());
    let (role, paths) = (grant.role, grant.paths.iter().map(ToString::to_string).collect());
    AuditKind::TokenCreated { name, serial, expires, role, paths, acts_for, offline }
}

/// Makes the event of a token that the cluster's folder has signed. All such tokens share one serial, so they are not listed.
pub(super) async fn audit_founding(
    replica: &Replica,
    caller: &Caller,
    grant: Grant,
    expires: Timestamp,
) -> Result<()> {
    let retry_id = RetryId::of(&grant.name).step(replica.key.trunk().0);
    let terms = TokenTerms { expires, ..TokenTerms::new(grant, replica.first_serial, 0) };
    audit::propose_once(replica, caller, event_for(&terms), Command::Noop, Some(retry_id)).await
}

/// The name on the listed token with this serial.
pub(super) async fn name_with_serial(
    replica: &Replica,
    context: &RequestContext,
    serial: u64,
) -> Result<String> {
    let find = move |_: &Replica, live: &LiveState| {
        for record in token_records(live, (Timestamp(0), 0)) {
            let record = record.map_err(disk_error)?;
            if record.serial == serial {
                return Ok(describe(&record, &Revocations::default())?.grant.name);
            }
        }
        Err(Error::not_found(format!(
            "no listed token has the serial number {serial}; check it with `trunkline token list`, \
             or revoke the token by its name"
        )))
    };
    replica.compute(&context.budget, find).await
}

/// A page of the tokens that have not expired. An admin token with paths sees only those that a token
/// of its name has created.
pub(super) async fn list(
    replica: &Replica,
    context: &RequestContext,
    after: Option<TokenCursor>,
) -> Result<Page<TokenInfo, TokenCursor>> {
    let after = after.unwrap_or((trunkline_auth::now(), 0));
    let read = move |_: &Replica, live: &LiveState| {
        token_records(live, after)
            .take(PAGE_TOKENS)
            .collect::<Result<Vec<_>, _>>()
            .map_err(disk_error)
    };
    let records = replica.compute(&context.budget, read).await?;
    let next = records.last().filter(|_| records.len() == PAGE_TOKENS);
    let mut page = Page { items: Vec::new(), next: next.map(|last| (last.expires, last.serial)) };
    let (caller, revocations) = (&context.caller().grant, replica.state.progress().revocations);
    for record in records.into_iter().filter(|record| record.serial >= replica.first_serial) {
        let info = describe(&record, &revocations)?;
        let issuer = info.issuer.as_ref();
        if caller.is_full_admin() || issuer.is_some_and(|issuer| issuer.name == caller.name) {
            page.items.push(info);
        }
    }
    Ok(page)
}

/// A listed token, as a review knows it.
pub(super) struct ListedActor {
    pub(super) actor: Actor,
    pub(super) is_revoked: bool,
}

/// Every listed token that has not expired.
pub(super) fn actors(replica: &Replica, live: &dyn Tables) -> Result<Vec<ListedActor>> {
    let revocations = replica.state.progress().revocations;
    let actor = |record: std::io::Result<TokenRecord>| {
        let record = record.map_err(disk_error)?;
        let TokenInfo { grant, issuer, is_revoked, .. } = describe(&record, &revocations)?;
        Ok(ListedActor { actor: grant.actor(issuer.as_ref()), is_revoked })
    };
    token_records(live, (trunkline_auth::now(), 0)).map(actor).collect()
}

fn describe(record: &TokenRecord, revocations: &Revocations) -> Result<TokenInfo> {
    let damaged = |_| Error::unavailable("a record of a token is damaged; ask another replica");
    let mut info: TokenInfo = codec::decode(&record.description).map_err(damaged)?;
    let serial = record.serial;
    info.serial = Some(serial);
    info.is_revoked =
        revocations.voids_token(&info.grant.name, serial, serial, info.issuer.as_ref())
            || revocations.predates_old_loss(serial);
    Ok(info)
}
