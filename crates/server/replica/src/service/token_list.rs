//! The list of the tokens that the replicas have created.

use trunkline_auth::TokenVerifier;
use trunkline_model::{Actor, Page, codec};
use trunkline_protocol::{Caller, Error, Result, Revocations, TokenCursor, TokenInfo};
use trunkline_repo::RequestContext;
use trunkline_state::{Command, Tables, TokenRecord, token_records};

use super::{Replica, disk_error};
use crate::feature_level;
use crate::state::LiveState;

/// A token's paths may have 8 KiB, so a page has at most about 2 MiB.
const PAGE_TOKENS: usize = 256;

/// Lists a new token before anyone gets it. A new cluster keeps no list until all its replicas
/// have started.
pub(super) async fn record(replica: &Replica, creator: &Caller, token: &str) -> Result<()> {
    if !feature_level::is_enabled(&replica.log, &replica.state, feature_level::BASE_LEVEL).await {
        return Ok(());
    }
    let verified = match TokenVerifier::new(replica.key.public()).verify(token) {
        Ok(verified) => verified,
        // Only a token that has expired already fails this check.
        Err(_) => return Ok(()),
    };
    let Caller { grant, serial, issuer, expires, .. } = verified.caller.clone();
    let (created_by, created) = (creator.grant.name.clone(), trunkline_auth::now());
    let info = TokenInfo { grant, created_by, issuer, created, expires, is_revoked: false };
    let record = TokenRecord { serial, created, expires, description: codec::encode(&info).into() };
    replica.propose(Command::RecordToken(record).encode()).await.map(drop)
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
        let TokenInfo { grant, issuer, is_revoked, .. } =
            describe(&record.map_err(disk_error)?, &revocations)?;
        Ok(ListedActor { actor: grant.actor(issuer.as_ref()), is_revoked })
    };
    token_records(live, (trunkline_auth::now(), 0)).map(actor).collect()
}

fn describe(record: &TokenRecord, revocations: &Revocations) -> Result<TokenInfo> {
    let damaged = |_| Error::unavailable("a record of a token is damaged; ask another replica");
    let mut info: TokenInfo = codec::decode(&record.description).map_err(damaged)?;
    info.is_revoked = revocations.voids(&info.grant.name, record.serial)
        || revocations.predates_old_loss(record.serial)
        || info
            .issuer
            .as_ref()
            .is_some_and(|issuer| revocations.voids(&issuer.name, issuer.serial));
    Ok(info)
}
