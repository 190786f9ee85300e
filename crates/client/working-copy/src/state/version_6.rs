//! Reads the last state format that had no numbered fields, so that its local commits are not lost.
//!
//! That format is `postcard`: each value's fields in the order of their declaration. The state is
//! converted in memory, and is written in the current format when a command first changes it.

use std::fs;
use std::path::Path;

use serde::Deserialize;
use trunkline_model::{
    Change, ChangeId, Changes, ChangesetId, ContentId, FileChange, FileEntry, Mode, RepoPath, Seq,
    TrunkId,
};
use trunkline_protocol::NewChangeset;

use super::base::{BaseFiles, list_path};
use super::version_7::{Conflict, OpenWhile, Plan, StoredState};
use super::{LandStatus, Layout, MountMove, Origin, file};
use crate::files::{FileEdit, FileList};

pub(super) const VERSION: u8 = 6;

/// The origin alone, which comes first in the state.
pub(super) fn read_origin(body: &[u8]) -> Option<Origin> {
    Reader(body).origin()
}

/// The state whose body is `body`, with the base's files from the lists in `folder`.
pub(super) fn read_state(body: &[u8], folder: &Path) -> Option<StoredState> {
    let reader = &mut Reader(body);
    let origin = reader.origin()?;
    // A list has a generation, a count, and the offset, length and checksum of its index.
    let generations = reader.list(|it| Some(it.take::<(u64, u64, u64, u32, u64)>()?.0))?;
    let mut changes = Vec::new();
    for generation in generations.iter().filter(|_| origin.layout == Layout::Checkout) {
        let path = list_path(folder, *generation);
        let bytes = fs::read(&path).ok()?;
        changes.extend(Reader(file::open(&path, &bytes).ok()?.1).list(Reader::file_change)?);
    }
    changes.extend(reader.list(Reader::file_change)?);
    let generation = generations.last().copied().unwrap_or_default();
    let base = BaseFiles::unlisted(&FileList::default().with(changes), generation);
    Some(StoredState {
        stack: reader.list(Reader::commit)?,
        land_status: reader.land_status()?,
        plan: reader.option(Reader::plan)?,
        conflicts: reader.list(Reader::conflict)?,
        force_tracked: reader.list(Reader::path)?.into_iter().collect(),
        allowed_markers: reader.list(|it| it.id().map(ContentId))?,
        ..StoredState::new(origin, base)
    })
}

struct Reader<'b>(&'b [u8]);

impl<'b> Reader<'b> {
    fn take<T: Deserialize<'b>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.take::<u64>()?).map(|_| item(self)).collect()
    }

    /// The outer `None` means that the bytes are malformed.
    fn option<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Option<T>> {
        if self.take()? { item(self).map(Some) } else { Some(None) }
    }

    fn variant<T: Copy>(&mut self, variants: &[T]) -> Option<T> {
        variants.get(self.take::<usize>()?).copied()
    }

    fn id<const BYTES: usize>(&mut self) -> Option<[u8; BYTES]> {
        self.take::<&[u8]>()?.try_into().ok()
    }

    fn change_id(&mut self) -> Option<ChangeId> {
        ChangeId::new(self.take::<&str>()?).ok()
    }

    fn path(&mut self) -> Option<RepoPath> {
        RepoPath::new(self.take::<&[u8]>()?).ok()
    }

    fn file(&mut self) -> Option<Option<FileEntry>> {
        let modes = [Mode::File, Mode::Exec, Mode::Symlink, Mode::Gitlink];
        self.option(|it| {
            Some(FileEntry {
                content: ContentId(it.id()?),
                size: it.take()?,
                mode: it.variant(&modes)?,
            })
        })
    }

    fn file_change(&mut self) -> Option<FileChange> {
        Some(FileChange { path: self.path()?, file: self.file()? })
    }

    fn origin(&mut self) -> Option<Origin> {
        Some(Origin {
            draft: None,
            branch: None,
            trunk: TrunkId(self.id()?),
            base: Seq(self.take()?),
            selection: self.list(Self::path)?.into(),
            layout: self.variant(&[Layout::Checkout, Layout::Mount])?,
            base_id: ChangesetId(self.id()?),
        })
    }

    fn commit(&mut self) -> Option<NewChangeset> {
        let (change_id, message) = (self.change_id()?, self.take::<&str>()?.to_owned());
        // A local commit never has an author of its own.
        let authorship = self.option(|_| None)?;
        let changes = self.list(|it| {
            Some(Change { path: it.path()?, file: it.file()?, copied_from: it.option(Self::path)? })
        })?;
        Some(NewChangeset {
            change_id,
            message,
            authorship,
            changes: Changes::new(changes).ok()?,
            git_commit: None,
        })
    }

    fn land_status(&mut self) -> Option<LandStatus> {
        Some(match self.take::<u8>()? {
            0 => LandStatus::Idle,
            1 => LandStatus::Unanswered,
            2 => LandStatus::Acknowledged(Seq(self.take()?)),
            _ => LandStatus::Finished(Seq(self.take()?)),
        })
    }

    fn plan(&mut self) -> Option<Plan> {
        let steps =
            self.list(|it| Some(FileEdit { path: it.path()?, old: it.file()?, new: it.file()? }))?;
        let mount_move = self.option(|it| {
            Some(MountMove {
                from: it.origin()?,
                changes: it.list(Self::file_change)?,
                previous_state: None,
            })
        })?;
        Some(Plan { steps, mount_move, ..Plan::default() })
    }

    fn conflict(&mut self) -> Option<Conflict> {
        let (path, commit) = (self.path()?, self.option(Self::change_id)?);
        let open_while = match self.take::<u8>()? {
            0 => OpenWhile::HasMarkers,
            1 => OpenWhile::Unchanged(self.file()?),
            2 => OpenWhile::Exists,
            _ => OpenWhile::Never,
        };
        Some(Conflict { path, commit, open_while, merged_file: None })
    }
}
