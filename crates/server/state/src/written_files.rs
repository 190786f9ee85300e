//! Finds files in all that can still be read: lands on the trunk and on branches, drafts and candidates.

use std::io;

use trunkline_model::{Change, DraftEventKind, Layer, ReleaseEvent, RepoPath, Revision, Seq};
use trunkline_protocol::{HistoryPosition, WrittenFile, WrittenFiles};

use crate::tables::damaged;
use crate::{
    LandRecord, StateInfo, Tables, read_draft_event, read_version, release_events_after,
    version_changes,
};

/// The wanted files that were written after a position, as far as `info` reaches. It stops early once
/// it has read about `rows_max` changes and events.
pub fn written_files(
    tables: &dyn Tables,
    info: &StateInfo,
    mut next: HistoryPosition,
    rows_max: u64,
    is_wanted: impl Fn(&WrittenFile) -> bool,
) -> io::Result<WrittenFiles> {
    let mut scan = Scan { tables, is_wanted: &is_wanted, files: Vec::new(), rows: 0 };
    while scan.rows < rows_max {
        scan.rows += 1;
        if next.land < info.head {
            next.land = next.land.next();
            scan.land(next.land)?;
        } else if next.release_event < info.releases().event_count {
            let event = release_events_after(tables, next.release_event).next();
            next.release_event += 1;
            match event.ok_or_else(|| damaged("an event of the branches is lost"))?? {
                ReleaseEvent::Landed(seq, _) => scan.land(seq)?,
                ReleaseEvent::BranchCreated(..) => next.branch.0 = next.branch.0.wrapping_add(1),
                _ => {}
            }
        } else if next.draft_event < info.last_draft_event() {
            next.draft_event += 1;
            scan.draft_event(info, next.draft_event)?;
        } else {
            return Ok(WrittenFiles { files: scan.files, next, is_complete: true });
        }
    }
    Ok(WrittenFiles { files: scan.files, next, is_complete: false })
}

struct Scan<'a> {
    tables: &'a dyn Tables,
    is_wanted: &'a dyn Fn(&WrittenFile) -> bool,
    files: Vec<WrittenFile>,
    rows: u64,
}

impl Scan<'_> {
    fn add(&mut self, at: Revision, changes: impl IntoIterator<Item = Change>) {
        for Change { path, file, copied_from } in changes {
            self.rows += 1;
            let written = file.map(|file| WrittenFile { at, path, file, copied_from });
            self.files.extend(written.filter(self.is_wanted));
        }
    }

    fn land(&mut self, seq: Seq) -> io::Result<()> {
        let land = LandRecord::read_existing(self.tables, seq)?;
        land.pages(self.tables).try_for_each(|page| page.map(|page| self.add(seq.into(), page)))
    }

    /// What has expired has no contents any more, unless it has landed.
    fn draft_event(&mut self, info: &StateInfo, number: u64) -> io::Result<()> {
        let event = read_draft_event(self.tables, number)?;
        match event.kind {
            DraftEventKind::Saved | DraftEventKind::Rebased => {
                let lost = || damaged(format!("the version {} is lost", event.version));
                let version = read_version(self.tables, event.version)?.ok_or_else(lost)?;
                let mut next = (!info.has_expired(version.week)).then(RepoPath::root);
                while let Some(after) = next {
                    let page = version_changes(self.tables, &version, &after)?;
                    let changes = page.items.into_iter().map(|edit| edit.change);
                    self.add(Layer::Draft(version.number).into(), changes);
                    next = page.next;
                }
            }
            DraftEventKind::Candidate(candidate) if !info.has_expired(candidate.week) => {
                self.add(Layer::Candidate(candidate.number).into(), candidate.merged)
            }
            _ => {}
        }
        Ok(())
    }
}
