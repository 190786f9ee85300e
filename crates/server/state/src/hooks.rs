//! The hooks with their places in the feeds, and the order in which the feeds' events happened.
//!
//! No feed is ever trimmed, so a hook needs no queue. Its place is three numbers.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::Timestamp;
use trunkline_protocol::{AuditEntry, AuditKind, FeedPosition, Hook, HookChange, HookProgress};

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{
    Outcome, Refusal, Reply, StateInfo, Table, Tables, TokenId, audit, hook_holders, tokens,
};

/// From this level on, the state holds hooks, running checks and requests for a review.
pub const HOOKS_FEATURE_LEVEL: u32 = 5;

/// The hooks are few, so one row holds all of them.
const KEY: &[u8] = b"hooks";

/// The log's command that adds, removes, pauses or resumes a hook.
#[derive(Debug, Clone, Encode, Decode)]
pub struct HookCommand {
    /// The administrator's token.
    #[n(0)]
    pub token: TokenId,
    /// The proposer's clock.
    #[n(1)]
    pub time: Timestamp,
    /// The command does nothing unless [`StateInfo::hooks_version`] still has this value.
    #[n(2)]
    pub version: Option<u64>,
    /// What to do. The proposer has found that it changes the hooks of that version.
    #[n(3)]
    pub change: HookChange,
    /// For the audit stream: the host of a new hook's URL, whose other parts may be secret.
    #[n(4)]
    pub host: Option<String>,
}

impl StateInfo {
    /// The place after the newest event of each feed.
    pub fn feeds_end(&self) -> FeedPosition {
        FeedPosition {
            trunk: self.head.0,
            releases: self.releases().event_count,
            drafts: self.last_draft_event(),
        }
    }
}

/// All hooks, oldest first.
pub fn read_hooks(tables: &dyn Tables) -> io::Result<Vec<Hook>> {
    Ok(read(tables, Table::Metadata, KEY)?.unwrap_or_default())
}

fn put_new_version(state: &mut Transaction<'_>, hooks: &[Hook]) {
    state.info.hooks_version = Some(state.info.hooks_version.unwrap_or(0) + 1);
    state.put(Table::Metadata, KEY, &hooks);
}

pub(crate) fn apply(state: &mut Transaction<'_>, command: HookCommand) -> io::Result<Reply> {
    let HookCommand { token, time, version, change, host } = command;
    if tokens::is_revoked(state, &token)? {
        return Ok(Err(Refusal::TokenRevoked));
    }
    if version != state.info.hooks_version {
        return Ok(Ok(Outcome::Done));
    }
    match &change {
        HookChange::Add(settings) => hook_holders::set(state, &settings.id, Some(&token))?,
        HookChange::Resume(id) => hook_holders::set(state, id, Some(&token))?,
        HookChange::Pause(id) | HookChange::Remove(id) => hook_holders::set(state, id, None)?,
    }
    let mut hooks = read_hooks(state)?;
    let mut set_paused = |id: &str, is_paused| {
        let named = hooks.iter_mut().filter(|hook| hook.settings.id == id);
        named.for_each(|hook| hook.is_paused = is_paused);
    };
    let kind = match change {
        HookChange::Add(settings) => {
            let progress = HookProgress { position: state.info.feeds_end(), failure: None };
            let (id, on) = (settings.id.clone(), settings.kinds.clone());
            hooks.push(Hook { settings, progress, is_paused: false });
            AuditKind::HookAdded { id, on, host: host.unwrap_or_default() }
        }
        HookChange::Remove(id) => {
            hooks.retain(|hook| hook.settings.id != id);
            AuditKind::HookRemoved { id }
        }
        HookChange::Pause(id) => {
            set_paused(&id, true);
            AuditKind::HookPaused { id }
        }
        HookChange::Resume(id) => {
            set_paused(&id, false);
            AuditKind::HookResumed { id }
        }
    };
    put_new_version(state, &hooks);
    audit::append(state, AuditEntry { time, by: token.actor_name(), kind });
    Ok(Ok(Outcome::Done))
}

pub(crate) fn record_progress(
    state: &mut Transaction<'_>,
    reports: Vec<(String, HookProgress)>,
) -> io::Result<()> {
    let mut hooks = read_hooks(state)?;
    for (id, progress) in reports {
        if let Some(hook) = hooks.iter_mut().find(|hook| hook.settings.id == id)
            && progress.position.total() >= hook.progress.position.total()
        {
            hook.progress = progress;
        }
    }
    state.put(Table::Metadata, KEY, &hooks);
    Ok(())
}

pub(crate) fn restore(state: &mut Transaction<'_>, mut hooks: Vec<Hook>) {
    let end = state.info.feeds_end();
    for Hook { progress, .. } in &mut hooks {
        // The receiver may have had events that the backup lacks. New events will take their numbers.
        let FeedPosition { trunk, releases, drafts } = progress.position;
        let position = FeedPosition {
            trunk: trunk.min(end.trunk),
            releases: releases.min(end.releases),
            drafts: drafts.min(end.drafts),
        };
        *progress = HookProgress { position, failure: None };
    }
    put_new_version(state, &hooks);
    // A backup does not order the feeds, but its undelivered events must come before all new ones.
    let positions = hooks.iter().map(|hook| hook.progress.position);
    record_order(
        state,
        positions.min_by_key(|position| count_beside_trunk(*position)).unwrap_or(end),
    );
}

/// A restored cluster may be only a trial, and a loss of data may have undone a hook's removal.
pub(crate) fn pause_all(state: &mut Transaction<'_>) -> io::Result<()> {
    let mut hooks = read_hooks(state)?;
    if !hooks.is_empty() {
        hooks.iter_mut().for_each(|hook| hook.is_paused = true);
        put_new_version(state, &hooks);
    }
    Ok(())
}

/// A hook reads on the authority of a token, and so must not outlive that token's revocation.
pub(crate) fn pause_revoked(state: &mut Transaction<'_>) -> io::Result<()> {
    let mut hooks = read_hooks(state)?;
    if hook_holders::pause_revoked(state, &mut hooks)? {
        put_new_version(state, &hooks);
    }
    Ok(())
}

/// Numbers the events that are not lands on the trunk.
fn count_beside_trunk(position: FeedPosition) -> u64 {
    position.releases + position.drafts
}

fn order_key(number_beside_trunk: u64) -> Vec<u8> {
    [&b"o"[..], &number_beside_trunk.to_be_bytes()].concat()
}

/// Once there has been a hook, each event since `start` gets a row that tells where the feeds end now.
/// That orders it against the other feeds. The trunk's lands fill the gaps, and so need no rows.
pub(crate) fn record_order(state: &mut Transaction<'_>, start: FeedPosition) {
    if state.info.hooks_version.is_some() {
        let end = state.info.feeds_end();
        for number in count_beside_trunk(start) + 1..=count_beside_trunk(end) {
            state.put(Table::History, &order_key(number), &end);
        }
    }
}

/// The place one event after `position`, in the order of the log, or `None` at `end`. Among the events
/// of one command, those of the trunk come first, and those of drafts last.
pub fn next_position(
    tables: &dyn Tables,
    position: FeedPosition,
    end: FeedPosition,
) -> io::Result<Option<FeedPosition>> {
    let number = count_beside_trunk(position) + 1;
    let bound = match number <= count_beside_trunk(end) {
        true => read(tables, Table::History, &order_key(number))?.unwrap_or(end),
        false => end,
    };
    let FeedPosition { trunk, releases, drafts } = position;
    Ok(if trunk < bound.trunk {
        Some(FeedPosition { trunk: trunk + 1, ..position })
    } else if releases < bound.releases {
        Some(FeedPosition { releases: releases + 1, ..position })
    } else {
        (drafts < bound.drafts).then_some(FeedPosition { drafts: drafts + 1, ..position })
    })
}
