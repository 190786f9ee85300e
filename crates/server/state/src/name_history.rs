//! Which accounts have had each name, and who chose it. A review tells people apart by these rows.
//!
//! The rows of people follow from the audit stream alone. Each replica records its trust rules' names.

use std::collections::BTreeSet;
use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{AccountId, Credential, Timestamp};
use trunkline_protocol::{AuditEntry, AuditKind, Identity};

use crate::names::account_id;
use crate::tables::read;
use crate::transaction::Transaction;
use crate::{
    AUTHORITY_FEATURE_LEVEL, MemoryTables, Table, Tables, TokenId, audit_events_after,
    earlier_restores, names,
};

const HISTORY_PREFIX: &[u8] = b"name-history/";
/// See [`Credential::restored_after`].
const RESTORED_AFTER_KEY: &[u8] = b"restored-after-event";

/// The history of a name that a person or a trust rule has had.
#[derive(Default, Encode, Decode)]
pub struct NameHistory {
    /// The account that got the name last, even if it has another name by now.
    #[n(0)]
    last_holder: Option<Identity>,
    /// The accounts that have signed in under the name. A binding that was corrected before that
    /// does not make two names one person.
    #[n(1)]
    users: Vec<Identity>,
    /// The accounts that have lost the name, each with the time at which somebody else first got it.
    /// This includes those that never signed in, because their people may have blocked with a token.
    #[n(2)]
    succeeded: Option<Vec<(Identity, Timestamp)>>,
}

fn history_key(name: &str) -> Vec<u8> {
    [HISTORY_PREFIX, blake3::hash(name.as_bytes()).as_bytes()].concat()
}

/// The row exists from an account's first sign-in until an administrator binds a name to it.
fn self_named_key(account: &Identity) -> Vec<u8> {
    [&b"self-named/"[..], &account_id(account).0].concat()
}

impl NameHistory {
    /// The result is `None` for a name that only tokens have had.
    pub fn read(tables: &dyn Tables, name: &str) -> io::Result<Option<Self>> {
        read(tables, Table::Metadata, &history_key(name))
    }

    /// Whether the name's holder took it by signing in, and no administrator has named them since.
    pub fn is_self_chosen(&self, tables: &dyn Tables) -> io::Result<bool> {
        let Some(account) = &self.last_holder else { return Ok(false) };
        Ok(tables.get(Table::Metadata, &self_named_key(account))?.is_some())
    }

    /// When a token or another account got the name, after this account had lost it.
    fn succeeded_at(&self, account: &Identity) -> Option<Timestamp> {
        self.succeeded.iter().flatten().find(|(former, _)| former == account).map(|(_, time)| *time)
    }

    /// The accounts whose holders may have acted under the name.
    pub fn accounts(&self) -> Vec<Identity> {
        let unused = self.last_holder.iter().filter(|holder| !self.users.contains(holder));
        self.users.iter().chain(unused).cloned().collect()
    }

    /// Every account that has had the name.
    fn holders(&self) -> Vec<Identity> {
        let mut holders = self.accounts();
        for (former, _) in self.succeeded.iter().flatten() {
            if !holders.contains(former) {
                holders.push(former.clone());
            }
        }
        holders
    }
}

/// The accounts that may have cast a vote which names none: the one that had the name at that time, or else
/// the next one that got it. `former` is known to have lost it before.
///
/// There are several if a binding may have been a mistake.
pub fn accounts_at(
    tables: &dyn Tables,
    name: &str,
    time: Timestamp,
    former: Option<AccountId>,
) -> io::Result<BTreeSet<AccountId>> {
    let history = NameHistory::read(tables, name)?.unwrap_or_default();
    let may_be_voter = |it: &Identity| {
        history.succeeded_at(it).is_none_or(|end| time <= end) && Some(account_id(it)) != former
    };
    let first_user = history.users.iter().find(|it| may_be_voter(it));
    let end_of = |it: &Identity| history.succeeded_at(it).map_or((true, time), |end| (false, end));
    let precedes_user = |it: &Identity| first_user.is_none_or(|user| end_of(it) <= end_of(user));
    let mut unused = history.holders();
    unused.retain(|it| !history.users.contains(it) && may_be_voter(it) && precedes_user(it));
    Ok(unused.iter().chain(first_user).map(account_id).collect())
}

/// The accounts whose holders may have acted under a name, here or before a restore.
pub fn accounts_of_name(tables: &dyn Tables, name: &str) -> io::Result<BTreeSet<AccountId>> {
    let mut accounts = earlier_restores::holders(tables, name)?;
    accounts.extend(
        NameHistory::read(tables, name)?.unwrap_or_default().accounts().iter().map(account_id),
    );
    Ok(accounts)
}

/// The names by which a policy may mean an account: the one that it has, and one that a restore has taken from it.
pub fn present_names(tables: &dyn Tables, account: AccountId) -> io::Result<Vec<String>> {
    let lost = earlier_restores::lost_binding(tables, account)?;
    Ok(names::name_of_account(tables, account)?.into_iter().chain(lost).collect())
}

/// Who is behind a token's name just now.
pub(crate) fn credential(tables: &dyn Tables, token: &TokenId) -> io::Result<Credential> {
    let (name, serial) = (token.actor_name(), token.random_serial.unwrap_or(token.serial));
    let restored_after = read(tables, Table::Metadata, RESTORED_AFTER_KEY)?;
    let mut credential = Credential { serial, account: None, former_account: None, restored_after };
    if let Some(holder) = NameHistory::read(tables, &name)?.and_then(|it| it.last_holder) {
        // A sign-in stays valid for a moment after its person's rename.
        match token.random_serial.is_some()
            || names::name_of_person(tables, &holder)?.as_ref() == Some(&name)
        {
            true => credential.account = Some(account_id(&holder)),
            false => credential.former_account = Some(account_id(&holder)),
        }
    } else {
        for account in earlier_restores::holders(tables, &name)? {
            if present_names(tables, account)?.iter().any(|present| *present != name) {
                credential.former_account = Some(account);
            }
        }
    }
    Ok(credential)
}

/// Records what an event adds to the history of a name. `past` has the bindings just after the event, unless it is the newest.
pub(crate) fn follow(
    state: &mut Transaction<'_>,
    past: Option<&dyn Tables>,
    entry: &AuditEntry,
) -> io::Result<()> {
    if state.info.feature_level < AUTHORITY_FEATURE_LEVEL {
        return Ok(());
    }
    earlier_restores::clear_name(state, entry)?;
    if let AuditKind::TokenCreated { name, .. } = &entry.kind {
        if let Some(history) = NameHistory::read(state, name)? {
            put_with_new_holder(state, past, name, history, entry.time)?;
        }
    } else if let AuditKind::NameBound { name, identity } = &entry.kind {
        let mut history = NameHistory::read(state, name)?.unwrap_or_default();
        if let Some(former) = history.last_holder.replace(identity.clone()) {
            history.succeeded.get_or_insert_default().push((former, entry.time));
        }
        put_with_new_holder(state, past, name, history, entry.time)?;
        state.set(Table::Metadata, &self_named_key(identity), None);
    } else if let AuditKind::SignedIn { identity, .. } = &entry.kind {
        let mut history = NameHistory::read(state, &entry.by)?.unwrap_or_default();
        if history.last_holder.is_none() {
            history.last_holder = Some(identity.clone());
            state.put(Table::Metadata, &self_named_key(identity), &true);
        }
        if !history.users.contains(identity) {
            history.users.push(identity.clone());
            state.put(Table::Metadata, &history_key(&entry.by), &history);
        }
    }
    earlier_restores::clear_account(state, entry)
}

fn put_with_new_holder(
    state: &mut Transaction<'_>,
    past: Option<&dyn Tables>,
    name: &str,
    mut history: NameHistory,
    time: Timestamp,
) -> io::Result<()> {
    let mut succeeded = Vec::new();
    for account in history.holders() {
        if names::name_of_person(past.unwrap_or(state), &account)?.as_deref() != Some(name) {
            let since = history.succeeded_at(&account).unwrap_or(time);
            succeeded.push((account, since));
        }
    }
    history.succeeded = Some(succeeded).filter(|accounts| !accounts.is_empty());
    state.put(Table::Metadata, &history_key(name), &history);
    Ok(())
}

/// Follows the events from before the state kept these rows, if it has just begun to.
pub(crate) fn catch_up(state: &mut Transaction<'_>, level_before: u32) -> io::Result<()> {
    if level_before < AUTHORITY_FEATURE_LEVEL && state.info.last_audit_event.is_some() {
        // Each event must meet the bindings of its own time, so those are replayed too.
        let empty = MemoryTables::default();
        let mut past = Transaction::begin(&empty)?;
        for event in audit_events_after(state, 0) {
            let entry = event?.entry;
            names::follow(&mut past, &entry)?;
            follow(state, Some(&past), &entry)?;
        }
    }
    Ok(())
}

/// Records that a trust rule gives out a name.
pub(crate) fn add_workload(state: &mut Transaction<'_>, name: &str) -> io::Result<()> {
    if NameHistory::read(state, name)?.is_none() {
        state.put(Table::Metadata, &history_key(name), &NameHistory::default());
    }
    names::hold(state, name)
}

/// Sets the tokens of the events before a restore or a loss of data apart from later tokens with the same serials.
pub(crate) fn mark_restore(state: &mut Transaction<'_>) {
    state.put(Table::Metadata, RESTORED_AFTER_KEY, &state.info.last_draft_event());
}
