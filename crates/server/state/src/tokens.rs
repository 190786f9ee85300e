//! Token serials, revocations, and the list of tokens.

use std::collections::BTreeMap;
use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::Timestamp;
use trunkline_protocol::Revocations;

use crate::tables::{decode, read};
use crate::transaction::Transaction;
use crate::{KeyRange, Outcome, Refusal, Reply, Table, Tables, TokenId, TokenRecord};

const REVOKED_PREFIX: &[u8] = b"revoked/";
const INFORMED_PREFIX: &[u8] = b"informed/";
const RECORD_PREFIX: &[u8] = b"token/";
/// From this level on, the list keeps expired tokens. Only one replica's clock said that they had expired.
const LASTING_LIST_FEATURE_LEVEL: u32 = 6;
/// Below that level, each new token removes up to this many expired ones.
const EXPIRED_PER_RECORD: usize = 4;

/// The list is sorted by expiry, so that the expired tokens come first.
fn record_key(expires: Timestamp, serial: u64) -> Vec<u8> {
    [RECORD_PREFIX, &expires.0.max(0).to_be_bytes(), &serial.to_be_bytes()].concat()
}

/// The listed tokens that come after this expiry and serial, in the order of their expiry.
pub fn token_records(
    tables: &dyn Tables,
    (expires, serial): (Timestamp, u64),
) -> impl Iterator<Item = io::Result<TokenRecord>> + use<> {
    let keys = KeyRange::prefix(RECORD_PREFIX).after(&record_key(expires, serial));
    tables.scan(Table::Metadata, &keys).map(|row| decode(&row?.1))
}

pub(crate) fn record(state: &mut Transaction<'_>, new: &TokenRecord) -> io::Result<()> {
    let oldest = token_records(state, (Timestamp(0), 0)).take(EXPIRED_PER_RECORD);
    for old in oldest.collect::<io::Result<Vec<_>>>()? {
        if old.expires < new.created && state.info.feature_level < LASTING_LIST_FEATURE_LEVEL {
            state.set(Table::Metadata, &record_key(old.expires, old.serial), None);
        }
    }
    state.put(Table::Metadata, &record_key(new.expires, new.serial), new);
    Ok(())
}

#[derive(Encode, Decode)]
struct RevocationRow {
    #[n(0)]
    name: String,
    /// The highest serial that is revoked.
    #[n(1)]
    through: u64,
    /// Set if the name also stands for the tokens that policies know by it, as `CREATOR/NAME`.
    #[n(2)]
    covers_delegated: Option<bool>,
}

/// The name is hashed so that the key has a fixed size. A revoked serial is found by its number alone.
fn revocation_key(name: &str) -> Vec<u8> {
    match Revocations::serial_in(name) {
        Some((serial, _)) => serial_key(serial),
        None => [REVOKED_PREFIX, blake3::hash(name.as_bytes()).as_bytes()].concat(),
    }
}

fn serial_key(serial: u64) -> Vec<u8> {
    [REVOKED_PREFIX, &serial.to_be_bytes()].concat()
}

/// For each name with revoked tokens, the highest serial that is revoked.
pub fn revocations(tables: &dyn Tables) -> io::Result<BTreeMap<String, u64>> {
    let rows = tables.scan(Table::Metadata, &KeyRange::prefix(REVOKED_PREFIX));
    rows.map(|row| decode(&row?.1).map(|row: RevocationRow| (row.name, row.through))).collect()
}

pub(crate) fn is_revoked(tables: &dyn Tables, token: &TokenId) -> io::Result<bool> {
    let row: Option<RevocationRow> = read(tables, Table::Metadata, &revocation_key(&token.name))?;
    let own_key = serial_key(token.random_serial.unwrap_or(token.serial));
    if row.is_some_and(|row| token.serial <= row.through)
        || tables.get(Table::Metadata, &own_key)?.is_some()
    {
        return Ok(true);
    }
    let Some(issuer) = &token.issuer else { return Ok(false) };
    let row: Option<RevocationRow> =
        read(tables, Table::Metadata, &revocation_key(&token.actor_name()))?;
    Ok(row.is_some_and(|row| row.covers_delegated.is_some() && token.serial <= row.through)
        || is_revoked(tables, issuer)?)
}

pub(crate) fn revoke(state: &mut Transaction<'_>, name: String, through: u64) -> io::Result<()> {
    let key = revocation_key(&name);
    let earlier: Option<RevocationRow> = read(state, Table::Metadata, &key)?;
    if earlier.is_none_or(|row| row.through < through) {
        let is_enabled = state.info.feature_level >= crate::AUTHORITY_FEATURE_LEVEL;
        let covers_delegated = (is_enabled && name.contains('/')).then_some(true);
        state.put(Table::Metadata, &key, &RevocationRow { name, through, covers_delegated });
        state.info.revocations_version += 1;
    }
    Ok(())
}

/// Nodes refuse a token that was revoked as `CREATOR/NAME` at any level, so its approvals must end too.
pub(crate) fn extend_old_revocations(
    state: &mut Transaction<'_>,
    level_before: u32,
) -> io::Result<()> {
    if (level_before + 1..=state.info.feature_level).contains(&crate::AUTHORITY_FEATURE_LEVEL) {
        for (name, through) in
            revocations(state)?.into_iter().filter(|(name, _)| name.contains('/'))
        {
            let key = revocation_key(&name);
            state.put(
                Table::Metadata,
                &key,
                &RevocationRow { name, through, covers_delegated: Some(true) },
            );
        }
    }
    Ok(())
}

#[derive(Encode, Decode)]
struct InformedRow {
    #[n(0)]
    token: TokenId,
    #[n(1)]
    version: u64,
    #[n(2)]
    cache_level: Option<u32>,
}

/// For each node, by the name on its token, the newest version of the revocations that it has
/// confirmed. A node whose own token is revoked has been retired, and is left out.
pub fn informed_nodes(tables: &dyn Tables) -> io::Result<BTreeMap<String, u64>> {
    Ok(informed_rows(tables)?.into_iter().map(|row| (row.token.name, row.version)).collect())
}

fn informed_rows(tables: &dyn Tables) -> io::Result<Vec<InformedRow>> {
    let mut rows = Vec::new();
    for row in tables.scan(Table::Metadata, &KeyRange::prefix(INFORMED_PREFIX)) {
        let row: InformedRow = decode(&row?.1)?;
        if !is_revoked(tables, &row.token)? {
            rows.push(row);
        }
    }
    Ok(rows)
}

pub(crate) fn record_informed(
    state: &mut Transaction<'_>,
    token: TokenId,
    version: u64,
    cache_level: Option<u32>,
) -> io::Result<()> {
    let key = [INFORMED_PREFIX, blake3::hash(token.name.as_bytes()).as_bytes()].concat();
    let earlier: Option<InformedRow> = read(state, Table::Metadata, &key)?;
    match earlier.filter(|row| (row.version, row.token.serial) >= (version, token.serial)) {
        Some(row) if row.cache_level == cache_level => {}
        Some(row) => state.put(Table::Metadata, &key, &InformedRow { cache_level, ..row }),
        None => state.put(Table::Metadata, &key, &InformedRow { token, version, cache_level }),
    }
    Ok(())
}

pub(crate) fn take_serial(state: &mut Transaction<'_>, asker: &TokenId) -> io::Result<Reply> {
    if is_revoked(state, asker)? {
        return Ok(Err(Refusal::TokenRevoked));
    }
    state.info.token_serial += 1;
    Ok(Ok(Outcome::Serial(state.info.token_serial)))
}
