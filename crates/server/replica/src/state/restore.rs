//! Fills a new replica's state with a backup's history, before there is a log.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use bytes::Bytes;
use trunkline_consensus::Machine;
use trunkline_model::ReleaseEvent;
use trunkline_state::{
    AdminRecord, BACKUP_PLACES_FEATURE_LEVEL, Command, DRAFTS_FEATURE_LEVEL, EntryHeader,
    HistoryItem, PURGE_FEATURE_LEVEL, Proposal, RELEASES_FEATURE_LEVEL, ReleaseHistoryEntry,
    TICKS_PER_WEEK, changeset_id_at,
};

use super::State;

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
        let mut used_names = BTreeSet::new();
        let note_names = |item: &io::Result<HistoryItem>| {
            used_names.extend(item.iter().flat_map(names_in).flatten().cloned());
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
                        self.restore_admin_command(Command::RestoreAuditEvent(entry.into()))?
                    }
                    AdminRecord::Hooks(hooks) => {
                        self.restore_admin_command(Command::RestoreHooks(hooks))?
                    }
                    AdminRecord::Place(place) => {
                        self.restore_admin_command(Command::RecordBackupPlace(place))?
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
            self.enable_names()?;
            // The audit stream begins later than the history may, so it need not say whose these names are.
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
        self.enable_names()?;
        self.restore_command(command)
    }

    /// Sign-ins and votes must be judged by the names' history and its gaps from the first request on.
    fn enable_names(&self) -> io::Result<()> {
        if self.info().feature_level < BACKUP_PLACES_FEATURE_LEVEL {
            self.restore_command(Command::RaiseFeatureLevel(BACKUP_PLACES_FEATURE_LEVEL))?;
        }
        Ok(())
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
