//! Ties each hook to the token that added it or last resumed it, so that a revocation pauses the hook.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use trunkline_protocol::{AuditEntry, AuditKind, Hook};

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{AUTHORITY_FEATURE_LEVEL, Table, Tables, TokenId, audit_events_after, tokens};

const KEY: &[u8] = b"hook-holders";
/// A hook whose token is not known is tied to this many of the newest tokens of its administrator's name.
const POSSIBLE_TOKENS_MAX: usize = 64;

/// By a hook's id, the tokens whose revocation pauses it.
type Holders = BTreeMap<String, Vec<TokenId>>;

fn read_holders(tables: &dyn Tables) -> io::Result<Holders> {
    Ok(read(tables, Table::Metadata, KEY)?.unwrap_or_default())
}

/// Whether a hook runs on the authority of this token alone.
pub fn is_hook_holder(tables: &dyn Tables, id: &str, token: TokenId) -> io::Result<bool> {
    Ok(read_holders(tables)?.get(id).is_some_and(|tokens| *tokens == [token]))
}

/// Records the token on whose authority a hook runs or, with `None`, that the hook has stopped.
pub(crate) fn set(
    state: &mut Transaction<'_>,
    id: &str,
    token: Option<&TokenId>,
) -> io::Result<()> {
    if state.info.feature_level >= AUTHORITY_FEATURE_LEVEL {
        let mut holders = read_holders(state)?;
        holders.remove(id);
        holders.extend(token.map(|token| (id.to_owned(), vec![token.clone()])));
        state.put(Table::Metadata, KEY, &holders);
    }
    Ok(())
}

/// Pauses those of the `hooks` whose token has been revoked, and tells whether there were any.
pub(crate) fn pause_revoked(state: &mut Transaction<'_>, hooks: &mut [Hook]) -> io::Result<bool> {
    if state.info.feature_level < AUTHORITY_FEATURE_LEVEL {
        return Ok(false);
    }
    let running = Vec::from_iter(hooks.iter_mut().filter(|hook| !hook.is_paused));
    let mut holders = read_holders(state)?;
    if running.iter().any(|hook| !holders.contains_key(&hook.settings.id)) {
        let mut audited = holders_by_audit(state)?;
        for id in running.iter().map(|hook| &hook.settings.id) {
            holders.entry(id.clone()).or_insert(audited.remove(id).unwrap_or_default());
        }
        state.put(Table::Metadata, KEY, &holders);
    }
    let mut has_paused = false;
    for hook in running {
        for token in &holders[&hook.settings.id] {
            hook.is_paused |= tokens::is_revoked(state, token)?;
        }
        has_paused |= hook.is_paused;
    }
    Ok(has_paused)
}

/// An earlier feature level stored no token with a hook. The audit stream has the token's name, and the
/// serials that this name had been given by then.
fn holders_by_audit(tables: &dyn Tables) -> io::Result<Holders> {
    let (revocations, mut revoked_serials) = (tokens::revocations(tables)?, BTreeSet::new());
    let (mut holders, mut serials) = (Holders::new(), HashMap::<String, Vec<u64>>::new());
    for event in audit_events_after(tables, 0) {
        let AuditEntry { by, kind, .. } = event?.entry;
        match kind {
            AuditKind::TokenCreated { name, serial, .. } => {
                serials.entry(name).or_default().push(serial)
            }
            AuditKind::SignedIn { serial, .. } => serials.entry(by).or_default().push(serial),
            AuditKind::SerialRevoked { serial } => revoked_serials.extend([serial]),
            AuditKind::HookAdded { id, .. } | AuditKind::HookResumed { id } => {
                // Only a later revocation of the name covers this serial.
                let serial = revocations.get(&by).map_or(0, |through| through + 1);
                let given = serials.get(&by).into_iter().flatten().rev();
                let valid =
                    given.filter(|it| !revoked_serials.contains(*it)).take(POSSIBLE_TOKENS_MAX);
                // The last serial stands for a token that the stream does not list.
                let token = |own: &u64| TokenId {
                    random_serial: Some(*own),
                    ..TokenId::new(by.clone(), serial)
                };
                holders.insert(id, valid.chain(&[u64::MAX]).map(token).collect());
            }
            AuditKind::NameRevoked { name } => {
                // Every revocation of a name covers that name's serial 0.
                let named = holders.values_mut().flatten().filter(|token| token.name == name);
                named.for_each(|token| token.serial = 0);
            }
            _ => {}
        }
    }
    Ok(holders)
}
