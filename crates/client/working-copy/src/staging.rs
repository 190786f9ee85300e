//! The folder `.trunkline/staged-N`, which holds a move's new files and records which steps were made.
//!
//! Each step has a *slot* there. Before the move is saved, the slot gets the step's new file, or stays
//! empty for a deletion. The step is made by one atomic rename, which swaps the slot with the working
//! file. So the slot shows whether the step was made, whatever the user has done to the file since. It
//! also keeps the replaced file until the move ends, in case a program has just written to that file.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use trunkline_model::{FileEntry, Mode, ObjectId, codec, identify_content};

use crate::contents::ContentStore;
use crate::disk::{Disk, SyncMethod, slot_folder, sync_path};
use crate::error::{Result, WithPath};
use crate::files::{FileEdit, new_file};
use crate::hash_cache::Rechunker;
use crate::{parallel, private_files};

/// An empty slot means that a step was made, unless somebody has emptied the folder. This file shows
/// that nobody has.
const INTACT_MARKER: &str = "intact";
/// Release 0.1.0 put this in place of that file once every step had been made.
const ALL_MADE_MARKER: &str = "all-made";

/// What a step's slot holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Slot {
    Empty,
    /// The step's new file.
    New,
    /// The replaced file, as the step expected it.
    Old,
    /// The replaced file, with something that the step has not seen.
    Changed,
}

impl Slot {
    /// Whether the step with this slot has been made.
    pub(crate) fn shows_made(self, step: &FileEdit) -> bool {
        self != if new_file(step).is_some() { Slot::New } else { Slot::Empty }
    }
}

/// The slots of one operation's move.
#[derive(Clone, Copy)]
pub(crate) struct Staging<'a> {
    pub(crate) disk: &'a Disk,
    pub(crate) contents: &'a ContentStore<'a>,
    pub(crate) operation: u64,
}

impl Staging<'_> {
    /// The slot is named after the whole step, so a step that is planned anew gets another slot.
    pub(crate) fn slot(self, step: &FileEdit) -> PathBuf {
        let name = identify_content(&codec::encode(step)[..], Mode::File);
        let name = name.expect("bytes in memory can be read").content;
        self.folder().join(ObjectId::from(name).to_string())
    }

    /// Durably gives these steps their slots. The saved move must not have any of these steps yet.
    pub(crate) fn fill(self, steps: &[&FileEdit]) -> Result<()> {
        let folder = self.folder();
        self.contents.prepare(self.disk)?;
        fs::create_dir_all(&folder).at(&folder)?;
        let (files, slots): (Vec<_>, Vec<_>) =
            steps.iter().filter_map(|step| Some((new_file(step)?, self.slot(step)))).unzip();
        let written = self.contents.stage_all(self.disk, &files).inspect_err(|_| {
            // The disk may be full.
            let _ = self.disk.clear_temporaries();
        })?;
        for (file, slot) in written.iter().zip(&slots) {
            fs::rename(file, slot).at(slot)?;
        }
        File::create(folder.join(INTACT_MARKER)).at(&folder)?;
        private_files::keep_private(
            self.disk,
            self.contents,
            steps,
            &self.closed_file(),
            |step| self.slot(step),
        )?;
        self.disk.sync_staged(&slots, self.disk.sync_method_for(steps.len()))?;
        sync_path(&folder).and_then(|()| sync_path(&self.disk.state_folder()))
    }

    /// Settles the step's swap, if that has not come to its end. Gives the path of the replaced file
    /// if it has lost its place, and holds something that the step has not seen.
    pub(crate) fn settle_swap(self, step: &FileEdit) -> Result<Option<PathBuf>> {
        let Some(old) = self.disk.settle_swap(&self.slot(step), &step.path)? else {
            return Ok(None);
        };
        if identify(&old)?.flatten() == step.old {
            return fs::remove_file(&old).at(&old).map(|()| None);
        }
        Ok(Some(old))
    }

    /// Whether the slots are as the move has left them.
    pub(crate) fn is_intact(self) -> Result<bool> {
        let has = |marker| self.folder().join(marker).try_exists().at(self.folder());
        Ok(has(INTACT_MARKER)? || has(ALL_MADE_MARKER)?)
    }

    /// A file beside the slots that no program has open.
    pub(crate) fn closed_file(self) -> PathBuf {
        self.folder().join(INTACT_MARKER)
    }

    /// What the slot of each step holds.
    pub(crate) fn read(self, steps: &[FileEdit]) -> Result<Vec<Slot>> {
        let found = parallel::map(steps, 32, |step| identify(&self.slot(step)))?;
        let mut rechunker = Rechunker::new(self.disk, Some(self.contents));
        let classify = |(step, found): (&FileEdit, Option<Option<FileEntry>>)| {
            let Some(file) = found else { return Slot::Empty };
            match file.map(|file| rechunker.recognize(file, &[step.old, step.new])) {
                Some(file) if Some(file) == step.old => Slot::Old,
                // The umask may have changed the mode.
                Some(file) if step.new.is_some_and(|new| new.content == file.content) => Slot::New,
                _ => Slot::Changed,
            }
        };
        let slots = steps.iter().zip(found).map(classify).collect();
        if rechunker.has_given_up() {
            let message = "a large file must be compared with the trunk's, which cannot be read";
            return Err(trunkline_protocol::Error::unavailable(message).into());
        }
        Ok(slots)
    }

    /// Durably copies the new file of a step that has not been made into the local contents.
    pub(crate) fn store_new_file(self, step: &FileEdit) -> Result<()> {
        let (slot, method) = (self.slot(step), SyncMethod::EachFile);
        let store =
            |bytes: &mut dyn Read| self.contents.store(self.disk, bytes, Mode::File, method);
        self.contents.prepare(self.disk)?;
        match slot.read_link() {
            Ok(target) => store(&mut target.as_os_str().as_bytes()),
            Err(_) => File::open(&slot).and_then(|mut file| store(&mut file)),
        }
        .at(&slot)?;
        self.contents.sync(self.disk, method)
    }

    /// Empties the slots of these steps.
    pub(crate) fn empty(self, steps: &[&FileEdit]) -> Result<()> {
        let remove = |slot: PathBuf| match fs::remove_file(&slot) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            other => other.at(&slot),
        };
        parallel::map(steps, 64, |step| remove(self.slot(step))).map(drop)
    }

    /// Removes all slots. No saved move may need them.
    pub(crate) fn clear(self) -> Result<()> {
        match fs::remove_dir_all(self.folder()) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            other => other.at(self.folder()),
        }
    }

    fn folder(self) -> PathBuf {
        slot_folder(&self.disk.state_folder(), self.operation)
    }
}

/// Gives `None` if nothing is in the slot, and `Some(None)` if something other than a file is.
pub(crate) fn identify(slot: &Path) -> Result<Option<Option<FileEntry>>> {
    let found = match slot.symlink_metadata() {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        other => other.at(slot)?,
    };
    let file = if found.is_symlink() {
        identify_content(slot.read_link().at(slot)?.as_os_str().as_bytes(), Mode::Symlink)
    } else if found.is_file() {
        let mode = if found.permissions().mode() & 0o100 != 0 { Mode::Exec } else { Mode::File };
        File::open(slot).and_then(|file| identify_content(file, mode))
    } else {
        return Ok(Some(None));
    };
    file.map(|file| Some(Some(file))).at(slot)
}
