//! Fills a new replica's state with a backup's history, before there is a log.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use bytes::Bytes;
use trunkline_consensus::Machine;
use trunkline_model::{AccountId, DraftEvent, DraftEventKind, ReleaseEvent, Timestamp, Vote};
use trunkline_state::{
    AUDIT_FEATURE_LEVEL, AUTHORITY_FEATURE_LEVEL, AdminRecord, Command, DRAFTS_FEATURE_LEVEL,
    EntryHeader, HistoryItem, PURGE_FEATURE_LEVEL, Proposal, RELEASES_FEATURE_LEVEL,
    ReleaseHistoryEntry, TICKS_PER_WEEK, accounts_at, changeset_id_at,
};

use super::State;

/// Two replicas may have dated an audit event and an event of a draft, and their clocks may differ.
const CLOCK_SLACK_S: i64 = 10 * 60;

impl State {
    /// Replays the history, so that the state has the rows that a log would give.
    pub async fn restore(
        &self,
        history: impl IntoIterator<Item = io::Result<HistoryItem>>,
    ) -> io::Result<()> {
        if self.meta().await?.is_some() || self.info().head.0 > 0 {
            let advice = "it already holds a trunk; create the new cluster in an empty folder";
            return Err(io::Error::new(ErrorKind::AlreadyExists, advice));
        }
        let (mut used_names, mut summary) = (BTreeSet::new(), None);
        let (mut blockers, mut unsure_blocks, mut doubted_blocks) =
            (BTreeSet::new(), Vec::new(), Vec::new());
        let (mut last_acts, mut audit_end) = (BTreeMap::new(), None);
        let note_names = |item: &io::Result<HistoryItem>| {
            used_names.extend(item.iter().flat_map(names_in).flatten().cloned());
            blockers.extend(item.iter().filter_map(blocker_in));
            unsure_blocks.extend(item.iter().filter_map(block_without_account_in).cloned());
            if let Ok(item @ HistoryItem::Draft(entry)) = item {
                for name in names_in(item).into_iter().flatten() {
                    let last = last_acts.entry(name.clone()).or_insert(entry.event.time);
                    *last = entry.event.time.max(*last);
                }
            }
        };
        let mut history = history.into_iter().inspect(note_names).peekable();
        let is_new_trunk = history.peek().is_none();
        while let Some(item) = history.next() {
            match item? {
                HistoryItem::Land(first) => self.restore_lands(first, &mut history)?,
                HistoryItem::Release(entry) => self.restore_release(*entry)?,
                HistoryItem::Week(week) => {
                    self.restore_command(Command::RaiseFeatureLevel(DRAFTS_FEATURE_LEVEL))?;
                    let mut ticks = 1..=week.saturating_mul(TICKS_PER_WEEK);
                    ticks.try_for_each(|tick| self.restore_command(Command::Tick(tick)))?;
                }
                HistoryItem::Draft(entry) => {
                    self.restore_command(Command::RestoreDraftEvent(entry))?
                }
                HistoryItem::Admin(record) => match *record {
                    AdminRecord::Audit(entry) => {
                        audit_end = Some(entry.time);
                        self.restore_admin_command(Command::RestoreAuditEvent(entry.into()))?
                    }
                    AdminRecord::Hooks(hooks) => {
                        self.restore_admin_command(Command::RestoreHooks(hooks))?
                    }
                    AdminRecord::Names {
                        renames,
                        are_explained,
                        doubted,
                        doubted_blocks: blocks,
                    } => {
                        doubted_blocks = blocks.unwrap_or_default();
                        summary = Some((renames, are_explained, doubted.unwrap_or_default()))
                    }
                },
                HistoryItem::Tombstone(tombstone) => {
                    self.restore_command(Command::RaiseFeatureLevel(PURGE_FEATURE_LEVEL))?;
                    self.restore_command(Command::RestoreTombstone(tombstone))?
                }
                HistoryItem::EmptyBackup => {}
            }
        }
        drop(history);
        if !is_new_trunk {
            // Votes must be judged by the names' history from the first request on. The raise derives
            // that history from the audit stream, so it precedes what the backup knows of later times.
            self.restore_command(Command::RaiseFeatureLevel(AUTHORITY_FEATURE_LEVEL))?;
            // Without a summary, nothing tells whether the audit stream is whole.
            let has_summary = summary.is_some();
            let (renames, are_explained, doubted) = summary
                .unwrap_or_else(|| (Vec::new(), false, names_active_after(audit_end, last_acts)));
            let explained = used_names.iter().filter(|_| are_explained).cloned().collect();
            let blockers = Vec::from_iter(blockers);
            self.restore_command(Command::RestoreNames { renames, explained, blockers, doubted })?;
            for DraftEvent { number, actor, time, .. } in unsure_blocks {
                // A summary has every rename, but only the audit stream says who had the other names.
                let is_known = are_explained
                    || has_summary
                        && !accounts_at(&*self.live()?, &actor.name, time, None)?.is_empty();
                doubted_blocks.extend((!is_known).then_some(number));
            }
            self.restore_command(Command::DoubtBlocks(doubted_blocks))?;
            // The backup's audit stream, which says whose these names are, may be missing or behind.
            self.restore_command(Command::HoldNames(Vec::from_iter(used_names)))?;
            self.restore_command(Command::FinishRestore)?;
        }
        Ok(())
    }

    fn restore_release(&self, entry: ReleaseHistoryEntry) -> io::Result<()> {
        if self.info().feature_level < RELEASES_FEATURE_LEVEL {
            self.restore_command(Command::RaiseFeatureLevel(RELEASES_FEATURE_LEVEL))?;
        }
        let (&ReleaseEvent::Landed(seq, id), Some(changeset)) = (&entry.event, entry.changeset)
        else {
            return self.restore_command(Command::RestoreReleaseEvent(Box::new(entry.event)));
        };
        let base = seq.with_number(seq.number().saturating_sub(1));
        let land = Proposal::restore_entry(base, changeset.header, &changeset.changes);
        self.restore_entry(EntryHeader::judged_by(&land, self.info().policy_version)?)?;
        match changeset_id_at(&*self.live()?, seq)? == id {
            true => Ok(()),
            false => Err(io::Error::other(format!(
                "land {seq} of a branch does not follow the one before"
            ))),
        }
    }

    fn restore_admin_command(&self, command: Command) -> io::Result<()> {
        if self.info().feature_level < AUDIT_FEATURE_LEVEL {
            self.restore_command(Command::RaiseFeatureLevel(AUDIT_FEATURE_LEVEL))?;
        }
        self.restore_command(command)
    }

    fn restore_command(&self, command: Command) -> io::Result<()> {
        self.restore_entry(command.encode())
    }

    fn restore_entry(&self, entry: Bytes) -> io::Result<()> {
        match self.apply_batch(&[entry], None)?.pop() {
            Some(Err(refusal)) => Err(io::Error::other(refusal)),
            _ => Ok(()),
        }
    }
}

/// A backup without any audit event explains no name, so [`Command::HoldNames`] doubts all of those.
fn names_active_after(
    audit_end: Option<Timestamp>,
    mut last_acts: BTreeMap<String, Timestamp>,
) -> Vec<String> {
    last_acts.retain(|_, time| {
        audit_end.is_some_and(|end| time.0 >= end.0.saturating_sub(CLOCK_SLACK_S))
    });
    last_acts.into_keys().collect()
}

fn blocker_in(item: &HistoryItem) -> Option<(String, AccountId)> {
    let HistoryItem::Draft(entry) = item else { return None };
    let account = entry.event.credential.as_ref()?.account?;
    (entry.event.kind == DraftEventKind::Voted { vote: Vote::Block })
        .then(|| (entry.event.actor.name.clone(), account))
}

/// A token's block, or one from before feature level 6, says only under which name it was cast.
fn block_without_account_in(item: &HistoryItem) -> Option<&DraftEvent> {
    let HistoryItem::Draft(entry) = item else { return None };
    let is_block = entry.event.kind == DraftEventKind::Voted { vote: Vote::Block };
    (is_block && blocker_in(item).is_none()).then_some(&entry.event)
}

/// The names on the token that caused an item. An imported author had no token.
fn names_in(item: &HistoryItem) -> [Option<&String>; 2] {
    match item {
        HistoryItem::Land(land) => [Some(&land.header.landed_by), None],
        HistoryItem::Release(entry) => {
            [entry.changeset.as_ref().map(|land| &land.header.landed_by), None]
        }
        HistoryItem::Draft(entry) => {
            [Some(&entry.event.actor.name), entry.event.actor.acts_for.as_ref()]
        }
        _ => [None, None],
    }
}
