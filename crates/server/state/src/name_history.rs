//! Which accounts have had each name, and who chose it. A review tells people apart by these rows.
//!
//! The rows of people follow from the audit stream alone. Each replica records its trust rules' names.
//! A restore adds the renames that its backup's audit stream may lack.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{AccountId, ContentId, Credential, EventNumber, Timestamp};
use trunkline_protocol::{AuditEntry, AuditKind, Identity, NameSummary, Rename, Tenure};

use crate::names::account_id;
use crate::tables::{damaged, decode, read};
use crate::transaction::Transaction;
use crate::{
    AUTHORITY_FEATURE_LEVEL, KeyRange, MemoryTables, StateInfo, Table, Tables, TokenId,
    audit_events_after, names,
};

const HISTORY_PREFIX: &[u8] = b"name-history/";
const LOST_PREFIX: &[u8] = b"lost-history/";
/// Holds a name that may have changed hands after the restored audit stream ends, until it is given out again.
const DOUBTED_PREFIX: &[u8] = b"doubted-name/";
/// Holds the event of a restored block that names no account, and whose giver may have another name by now.
const DOUBTED_BLOCK_PREFIX: &[u8] = b"doubted-block/";
/// For a name, the accounts that have had it according to the renames in a backup.
const RESTORED_PREFIX: &[u8] = b"restored-holders/";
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

fn hash_of(name: &str) -> ContentId {
    ContentId(blake3::hash(name.as_bytes()).into())
}

fn history_key(name: &str) -> Vec<u8> {
    [HISTORY_PREFIX, &hash_of(name).0].concat()
}

fn restored_key(name: ContentId) -> Vec<u8> {
    [RESTORED_PREFIX, &name.0].concat()
}

fn doubted_key(name: &str) -> Vec<u8> {
    [DOUBTED_PREFIX, &hash_of(name).0].concat()
}

fn doubted_block_key(event: EventNumber) -> Vec<u8> {
    [DOUBTED_BLOCK_PREFIX, &event.to_be_bytes()].concat()
}

fn tenure_key(name: ContentId, account: AccountId) -> Vec<u8> {
    [&b"restored-tenure/"[..], &name.0, &account.0].concat()
}

/// The row holds the name of a binding that a restore has lost, until an administrator names the account again.
fn lost_binding_key(account: AccountId) -> Vec<u8> {
    [&b"lost-binding/"[..], &account.0].concat()
}

/// The row exists from an account's first sign-in until an administrator binds a name to it.
fn self_named_key(account: &Identity) -> Vec<u8> {
    [&b"self-named/"[..], &account_id(account).0].concat()
}

/// The row is `true` from a restore until a token gets the name. It is `false` if the restored audit
/// stream explains the name although nobody holds it.
fn lost_key(name: &str) -> Vec<u8> {
    [LOST_PREFIX, &hash_of(name).0].concat()
}

impl NameHistory {
    /// Whether a name may have had holders that this cluster does not know, in the one that it was restored from.
    /// That matters only where people sign in.
    pub fn may_be_lost(tables: &dyn Tables, name: &str) -> io::Result<bool> {
        let is_doubted = tables.get(Table::Metadata, &doubted_key(name))?.is_some();
        let is_unknown = match Self::read(tables, name)? {
            // A history without a holder is that of a trust rule's name.
            Some(history) => is_doubted && history.last_holder.is_some(),
            None => is_doubted || read(tables, Table::Metadata, &lost_key(name))? == Some(true),
        };
        Ok(is_unknown && names::has_people(tables)?)
    }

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

    /// Covers every time for which [`accounts_at`] gives the account.
    fn tenure(&self, account: &Identity) -> Tenure {
        let place = self.users.iter().position(|user| user == account).unwrap_or(0);
        let after = self.users[..place].iter().filter_map(|it| self.succeeded_at(it)).max();
        Tenure { after, until: self.succeeded_at(account) }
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

    /// Whether the name went on to somebody else before this account had signed in under it.
    fn is_corrected_binding(&self, account: AccountId) -> bool {
        self.knows(account) && self.accounts().iter().all(|it| account_id(it) != account)
    }

    fn knows(&self, account: AccountId) -> bool {
        self.holders().iter().any(|holder| account_id(holder) == account)
    }
}

/// The accounts that may have cast a vote which names none: the one that had the name at that time, or else
/// the next one that got it. `former` is known to have lost it before.
///
/// There are several if a binding may have been a mistake, or if a restore has lost the order of the holders.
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
    let mut accounts = BTreeSet::new();
    for account in restored_holders(tables, hash_of(name))? {
        if !history.knows(account)
            && Some(account) != former
            && restored_tenure(tables, hash_of(name), account)?.covers(time)
        {
            accounts.insert(account);
        }
    }
    let first_user = history.users.iter().find(|it| may_be_voter(it));
    let end_of = |it: &Identity| history.succeeded_at(it).map_or((true, time), |end| (false, end));
    let precedes_user = |it: &Identity| first_user.is_none_or(|user| end_of(it) <= end_of(user));
    let mut unused = history.holders();
    unused.retain(|it| !history.users.contains(it) && may_be_voter(it) && precedes_user(it));
    accounts.extend(unused.iter().chain(first_user).map(account_id));
    Ok(accounts)
}

/// The accounts whose holders may have acted under a name, here or before a restore.
pub fn accounts_of_name(tables: &dyn Tables, name: &str) -> io::Result<BTreeSet<AccountId>> {
    let mut accounts = restored_holders(tables, hash_of(name))?;
    accounts.extend(
        NameHistory::read(tables, name)?.unwrap_or_default().accounts().iter().map(account_id),
    );
    Ok(accounts)
}

fn restored_holders(tables: &dyn Tables, name: ContentId) -> io::Result<BTreeSet<AccountId>> {
    Ok(read(tables, Table::Metadata, &restored_key(name))?.unwrap_or_default())
}

fn restored_tenure(tables: &dyn Tables, name: ContentId, account: AccountId) -> io::Result<Tenure> {
    Ok(read(tables, Table::Metadata, &tenure_key(name, account))?.unwrap_or_default())
}

/// The names by which a policy may mean an account: the one that it has, and one that a restore has taken from it.
pub fn present_names(tables: &dyn Tables, account: AccountId) -> io::Result<Vec<String>> {
    let lost: Option<String> = read(tables, Table::Metadata, &lost_binding_key(account))?;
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
        for account in restored_holders(tables, hash_of(&name))? {
            if present_names(tables, account)?.iter().any(|present| *present != name) {
                credential.former_account = Some(account);
            }
        }
    }
    Ok(credential)
}

/// What a backup keeps of the names, whatever its token may read.
pub fn name_summary(tables: &dyn Tables, info: &StateInfo) -> io::Result<Option<NameSummary>> {
    if info.feature_level < AUTHORITY_FEATURE_LEVEL {
        return Ok(None);
    }
    let rows = |prefix| tables.scan(Table::Metadata, &KeyRange::prefix(prefix));
    let mut holdings = BTreeMap::new();
    for row in rows(HISTORY_PREFIX).chain(rows(RESTORED_PREFIX)) {
        let (key, value) = row?;
        let name =
            ContentId(*key.last_chunk().ok_or_else(|| damaged("a name's key is cut short"))?);
        let mut add = |account, tenure| {
            // If the history and an earlier backup disagree, any time is possible.
            let known = holdings.entry((account, name)).or_insert(tenure);
            if *known != tenure {
                *known = Tenure::default();
            }
        };
        if key.starts_with(HISTORY_PREFIX) {
            let history: NameHistory = decode(&value)?;
            history.holders().iter().for_each(|it| add(account_id(it), history.tenure(it)));
        } else {
            for account in decode::<Vec<AccountId>>(&value)? {
                add(account, restored_tenure(tables, name, account)?);
            }
        }
    }
    let mut holder_counts = BTreeMap::<_, usize>::new();
    holdings.keys().for_each(|(_, name)| *holder_counts.entry(*name).or_default() += 1);
    let mut renames = Vec::new();
    for ((account, former), tenure) in holdings {
        let lost: Option<String> = read(tables, Table::Metadata, &lost_binding_key(account))?;
        let newest = lost.or(names::last_name_of_account(tables, account)?);
        // A restore must also know which of a name's several holders has it now.
        let has_shared_name =
            holder_counts[&former] > 1 && !present_names(tables, account)?.is_empty();
        let newest = newest.filter(|newest| hash_of(newest) != former || has_shared_name);
        let tenure = Some(tenure).filter(|it| *it != Tenure::default());
        let is_restored = restored_holders(tables, former)?.contains(&account).then_some(true);
        renames.extend(newest.map(|newest| Rename {
            account,
            former,
            newest,
            tenure,
            is_restored,
        }));
    }
    let mut explained_by = info.last_audit_event;
    for row in rows(LOST_PREFIX) {
        if decode(&row?.1)? {
            explained_by = None;
            break;
        }
    }
    let doubted: Vec<_> =
        rows(DOUBTED_PREFIX).map(|row| decode(&row?.1)).collect::<io::Result<_>>()?;
    let doubted = Some(doubted).filter(|names| !names.is_empty());
    let blocks: Vec<_> =
        rows(DOUBTED_BLOCK_PREFIX).map(|row| decode(&row?.1)).collect::<io::Result<_>>()?;
    let doubted_blocks = Some(blocks).filter(|events| !events.is_empty());
    Ok(Some(NameSummary { explained_by, renames, doubted, doubted_blocks }))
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
    if let AuditKind::TokenCreated { name, .. } | AuditKind::NameBound { name, .. } = &entry.kind
        && state.get(Table::Metadata, &doubted_key(name))?.is_some()
    {
        state.set(Table::Metadata, &doubted_key(name), None);
    }
    if let AuditKind::TokenCreated { name, .. } = &entry.kind {
        if state.get(Table::Metadata, &lost_key(name))?.is_some() {
            state.set(Table::Metadata, &lost_key(name), None);
        }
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
        let lost_binding = lost_binding_key(account_id(identity));
        if state.get(Table::Metadata, &lost_binding)?.is_some() {
            state.set(Table::Metadata, &lost_binding, None);
        }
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
    Ok(())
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

/// Records that a restored event tells how an agent's person came to be an author.
pub(crate) fn explain_restored(state: &mut Transaction<'_>, entry: &AuditEntry) {
    if let AuditKind::TokenCreated { acts_for: Some(person), .. } = &entry.kind {
        state.put(Table::Metadata, &lost_key(person), &false);
    }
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

/// Records a rename from a backup, after that backup's audit stream.
pub(crate) fn add_rename(
    state: &mut Transaction<'_>,
    rename: Rename,
    is_stream_whole: bool,
) -> io::Result<()> {
    let Rename { account, former, newest, tenure, is_restored } = rename;
    let is_stream_whole = is_stream_whole && is_restored.is_none();
    if let Some(tenure) = tenure {
        state.put(Table::Metadata, &tenure_key(former, account), &tenure);
    }
    add_restored_holder(state, former, account, is_stream_whole)?;
    add_restored_holder(state, hash_of(&newest), account, is_stream_whole)?;
    let known = match hash_of(&newest) == former {
        true => names::name_of_account(state, account)?,
        false => names::last_name_of_account(state, account)?,
    };
    if known.as_ref() != Some(&newest) {
        state.put(Table::Metadata, &lost_binding_key(account), &newest);
    }
    Ok(())
}

/// Records the name under which an account has cast a restored block, so that later backups keep its renames.
pub(crate) fn add_blocker(
    state: &mut Transaction<'_>,
    name: &str,
    account: AccountId,
    is_stream_whole: bool,
) -> io::Result<()> {
    add_restored_holder(state, hash_of(name), account, is_stream_whole)
}

fn add_restored_holder(
    state: &mut Transaction<'_>,
    name: ContentId,
    account: AccountId,
    is_stream_whole: bool,
) -> io::Result<()> {
    // Only a whole audit stream can tell that a binding was corrected before anybody used it.
    let history: Option<NameHistory> =
        read(state, Table::Metadata, &[HISTORY_PREFIX, &name.0].concat())?;
    if is_stream_whole && history.is_some_and(|it| it.is_corrected_binding(account)) {
        return Ok(());
    }
    let mut holders = restored_holders(state, name)?;
    holders.insert(account);
    state.put(Table::Metadata, &restored_key(name), &holders);
    Ok(())
}

/// Puts a name in doubt, whatever the restored audit stream says of it.
pub(crate) fn doubt(state: &mut Transaction<'_>, name: &str) {
    // The cluster's folder signs the tokens of `admin` by itself.
    if name != "admin" {
        state.put(Table::Metadata, &doubted_key(name), &name);
    }
}

pub(crate) fn doubt_block(state: &mut Transaction<'_>, event: EventNumber) {
    state.put(Table::Metadata, &doubted_block_key(event), &event);
}

/// Whether any owner may have cast the block in this event. No later use of its name can tell.
pub fn is_doubted_block(tables: &dyn Tables, event: EventNumber) -> io::Result<bool> {
    Ok(tables.get(Table::Metadata, &doubted_block_key(event))?.is_some()
        && names::has_people(tables)?)
}

/// Sets the tokens of the restored events apart from later tokens with the same serials.
pub(crate) fn mark_restore(state: &mut Transaction<'_>) {
    state.put(Table::Metadata, RESTORED_AFTER_KEY, &state.info.last_draft_event());
}

/// Holds a name of a restored history. Unless the restored audit stream tells, nobody knows who had it.
pub(crate) fn add_restored(state: &mut Transaction<'_>, name: &str) -> io::Result<()> {
    // The cluster's folder signs the tokens of `admin` by itself.
    let is_explained = name == "admin" || state.get(Table::Metadata, &lost_key(name))?.is_some();
    if !is_explained && names::is_name_free(state, name)? {
        state.put(Table::Metadata, &lost_key(name), &true);
    }
    names::hold(state, name)
}
