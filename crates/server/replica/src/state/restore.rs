//! Fills a new replica's state with a backup's history, before there is a log.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use trunkline_consensus::Machine;
use trunkline_model::{Changeset, Extensions, ReleaseEvent};
use trunkline_state::{
    Command, DRAFTS_FEATURE_LEVEL, EntryHeader, HistoryItem, Proposal, RELEASES_FEATURE_LEVEL,
    ReleaseHistoryEntry, TICKS_PER_WEEK, changeset_id_at,
};

use super::State;

impl State {
    /// Lands each changeset by the ordinary rule, so the state is the one that a log would give.
    pub async fn restore(
        &self,
        history: impl IntoIterator<Item = io::Result<HistoryItem>>,
    ) -> io::Result<()> {
        if self.meta().await?.is_some() || self.info().head.0 > 0 {
            let advice = "it already holds a trunk; create the new cluster in an empty folder";
            return Err(io::Error::new(ErrorKind::AlreadyExists, advice));
        }
        let mut is_new_trunk = true;
        for item in history {
            is_new_trunk = false;
            match item? {
                HistoryItem::Land(changeset) => self.restore_land(changeset)?,
                HistoryItem::Release(entry) => self.restore_release(*entry)?,
                HistoryItem::Week(week) => {
                    self.restore_command(Command::RaiseFeatureLevel(DRAFTS_FEATURE_LEVEL))?;
                    let mut ticks = 1..=week.saturating_mul(TICKS_PER_WEEK);
                    ticks.try_for_each(|tick| self.restore_command(Command::Tick(tick)))?;
                }
                HistoryItem::Draft(entry) => {
                    self.restore_command(Command::RestoreDraftEvent(entry))?
                }
                HistoryItem::EmptyBackup => {}
            }
        }
        if !is_new_trunk {
            self.restore_command(Command::RaiseFeatureLevel(crate::feature_level::BASE_LEVEL))?;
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

    fn restore_command(&self, command: Command) -> io::Result<()> {
        self.restore_entry(command.encode())
    }

    fn restore_entry(&self, entry: Bytes) -> io::Result<()> {
        match self.apply_batch(&[entry], None)?.pop() {
            Some(Err(refusal)) => Err(io::Error::other(refusal)),
            _ => Ok(()),
        }
    }

    fn restore_land(&self, changeset: Changeset) -> io::Result<()> {
        let (Changeset { parent, header, changes }, before) = (changeset, self.info());
        let seq = before.head.next();
        let refused = |why: &str| io::Error::other(format!("changeset {seq} is wrong: {why}"));
        if parent != before.head_id {
            return Err(refused("it does not follow the one before"));
        }
        if before.feature_level < DRAFTS_FEATURE_LEVEL
            && header.extensions.get(Extensions::POLICY_EDITS).is_some()
        {
            self.apply_batch(&[Command::RaiseFeatureLevel(DRAFTS_FEATURE_LEVEL).encode()], None)?;
        }
        // The changeset met the policies when it first landed.
        let entry = Proposal::restore_entry(before.head, header, &changes);
        let entry = EntryHeader::judged_by(&entry, before.policy_version)?;
        drop(changes);
        if let Some(Err(refusal)) = self.apply_batch(&[entry], None)?.pop() {
            return Err(refused(&refusal.to_string()));
        }
        if self.info().head != seq {
            return Err(refused("its change id is used twice"));
        }
        Ok(())
    }
}
