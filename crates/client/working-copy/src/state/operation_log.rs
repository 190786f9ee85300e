//! The operation log: one immutable file for each command, in `.trunkline/operations`.
//!
//! An [`Operation`] holds the user's work as a command found it, and as the command left it. The file
//! `.trunkline/state` holds the [`Head`], which lists the operations that count. Renaming a new head
//! into place is the one step by which a command takes effect. An operation that no head has listed
//! is what a killed command left, and the next command overwrites it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use minicbor::{Decode, Encode};
use trunkline_model::{ChangesetId, ContentId, FileChange, FileEntry, RepoPath, RetryId, Seq};
use trunkline_protocol::NewChangeset;

use super::base::BaseFiles;
use super::{DraftRecords, LandConditions, LandStatus, Layout, Origin, STATE_FILE, file};
use crate::disk::{sync_path, write_durably};
use crate::error::{Error, Result, WithPath, display_path};
use crate::files::{FileEdit, Rename};
use crate::limits::{
    OPERATION_AGE_MAX, OPERATION_BYTES_MAX, OPERATION_COUNT_MAX, OPERATION_COUNT_MIN,
};
use crate::work::{Edit, Layer, Work};

const FOLDER: &str = "operations";

/// Everything that `undo` brings back.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct View {
    #[n(0)]
    pub(crate) origin: Origin,
    #[n(1)]
    pub(crate) work: Work,
    #[n(2)]
    pub(crate) shelves: BTreeMap<String, Shelf>,
    /// New files that count as changes although a rule ignores them.
    #[n(3)]
    pub(crate) tracked: BTreeSet<RepoPath>,
    /// The operation that `pull --abort` goes back to, and the base before it.
    #[n(4)]
    pub(crate) pull_start: Option<(u64, Seq)>,
    /// Set in a converted state, until [`Work::anchor`] has been called with its base.
    #[n(5)]
    pub(crate) lacks_old_files: bool,
}

/// Work that the user has put away.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Shelf {
    #[n(0)]
    pub(crate) base: Seq,
    #[n(1)]
    pub(crate) work: Work,
    /// See [`View::tracked`].
    #[n(2)]
    pub(crate) tracked: Option<BTreeSet<RepoPath>>,
    /// The records of the commits' drafts when they were shelved. Later versions are no part of this work.
    #[n(3)]
    pub(crate) drafts: Option<DraftRecords>,
}

/// The command that made an operation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum Command {
    /// The log began. Nothing before this can be undone.
    #[n(0)]
    Start,
    /// `commit`.
    #[n(1)]
    Commit,
    /// `commit --amend`.
    #[n(2)]
    Amend,
    /// `drop`.
    #[n(3)]
    Drop,
    /// `revert`.
    #[n(4)]
    Revert,
    /// `resolve` or `pull --continue`.
    #[n(5)]
    Resolve,
    /// `pull`.
    #[n(6)]
    Pull,
    /// `backout`.
    #[n(7)]
    Backout,
    /// The move of the base past a land.
    #[n(8)]
    Landed(#[n(0)] Seq),
    /// `shelve`.
    #[n(9)]
    Shelve,
    /// `unshelve`.
    #[n(10)]
    Unshelve,
    /// `undo`, of the operation with this number.
    #[n(11)]
    Undo(#[n(0)] u64),
    /// `undo --to`, back to the files from before the operation with this number.
    #[n(12)]
    Restore(#[n(0)] u64),
    /// The merge of what was written to the files while the previous operation was changing them.
    #[n(13)]
    LateEdits,
    /// `track`.
    #[n(14)]
    Track,
    /// A change of a checkout's paths.
    #[n(15)]
    Paths,
    /// `draft take`.
    #[n(16)]
    Take,
    /// The repair of files after a power cut, or the replay of a mount's work from a lost base.
    #[n(17)]
    Repair,
    /// The search for renames that a commit had to leave out, because the trunk did not answer.
    #[n(18)]
    Renames,
    /// `pick`.
    #[n(19)]
    Pick,
    /// A command that was refused, or had nothing to do. Its result is that of the previous operation.
    #[n(20)]
    Snapshot,
}

#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Operation {
    /// With the snapshot that the command began with.
    #[n(0)]
    pub(crate) before: View,
    #[n(1)]
    pub(crate) after: View,
    /// What leads from the first base to the second. `None` if only the trunk can tell.
    #[n(2)]
    pub(crate) base_edits: Option<Vec<FileEdit>>,
    /// The untracked files and folders that were in the way, and where they went.
    #[n(3)]
    pub(crate) asides: Vec<Rename>,
    /// The earlier form of each record of a draft that the operation has replaced.
    #[n(4)]
    pub(crate) replaced_drafts: Option<DraftRecords>,
    /// The ignored files that were already what the operation writes, so that going back keeps them.
    #[n(5)]
    pub(crate) equal_ignored: Option<Vec<FileEdit>>,
    /// Only stored operations have this. It is declared so that they still decode without loss.
    #[n(6)]
    pub(crate) retired_dismissals: Option<BTreeMap<RepoPath, i64>>,
}

/// One line of `op log`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct LogEntry {
    /// Counts from 1, without gaps.
    #[n(0)]
    pub number: u64,
    /// What made the operation.
    #[n(1)]
    pub command: Command,
    /// Since the Unix epoch.
    #[n(2)]
    pub time_seconds: u64,
    /// The size of the operation, and of the contents that only it may be keeping.
    #[n(3)]
    pub size_bytes: u64,
    /// Whether the same command has made the previous operation, so that `undo` takes back both.
    #[n(4)]
    pub is_continuation: bool,
}

/// What is true of a working copy whatever is undone. The first two fields are those of release
/// 0.1.0's state, so every node cache can read the origin. That release refuses the rest as newer.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct Head {
    /// That of the newest operation's result.
    #[n(0)]
    pub(crate) origin: Origin,
    #[n(1)]
    pub(crate) base: BaseFiles,
    /// Oldest first, and never empty once saved.
    #[n(2)]
    pub(crate) log: Vec<LogEntry>,
    /// What the working files still lack of the newest operation.
    #[n(3)]
    pub(crate) pending: Option<DiskMove>,
    /// Files and folders that stay ignored although a command has removed their rule.
    #[n(4)]
    pub(crate) formerly_ignored: BTreeSet<RepoPath>,
    #[n(5)]
    pub(crate) sent: Option<SentLand>,
    #[n(6)]
    pub(crate) drafts: DraftRecords,
    /// New files that counted as changes when a command brought other ignore rules.
    #[n(7)]
    pub(crate) newly_ignored: BTreeSet<RepoPath>,
    #[n(8)]
    pub(crate) land_status: LandStatus,
    /// Contents that may be committed although they hold conflict markers.
    #[n(9)]
    pub(crate) allowed_markers: Vec<ContentId>,
    /// What each conflicted file without markers held when the user was told of its conflict.
    #[n(10)]
    pub(crate) reported: BTreeMap<RepoPath, Option<FileEntry>>,
    /// Set while a mount shows a new trunk's head, and its work has yet to be replayed there.
    #[n(11)]
    pub(crate) has_lost_base: bool,
    /// The number that an overlay's lower layers show in place of a lost base, until the work is there.
    #[n(12)]
    pub(crate) substitute_base: Option<Seq>,
    /// Only stored heads have this. It is declared so that they still decode without loss.
    #[n(13)]
    pub(crate) retired_vanished_files: Option<BTreeMap<RepoPath, i64>>,
    /// Ignored files that may be new files of the user's, and may as well be secrets that never counted.
    /// `release` keeps them, but they stay hidden if a command removes their rule.
    #[n(14)]
    pub(crate) possibly_new: Option<BTreeSet<RepoPath>>,
}

/// Changes to the working files that are recorded before they are made.
#[derive(Debug, Clone, Default, Encode, Decode)]
pub(crate) struct DiskMove {
    /// In path order. Each has a slot in the operation's staging folder.
    #[n(0)]
    pub(crate) steps: Vec<FileEdit>,
    /// Untracked files and folders that must first get out of the way.
    #[n(1)]
    pub(crate) asides: Vec<Rename>,
    /// The previous operation's steps whose slots hold a file that a program was writing to.
    #[n(2)]
    pub(crate) raced: Vec<FileEdit>,
    /// Comes before the steps.
    #[n(3)]
    pub(crate) mount_move: Option<MountMove>,
    /// The paths that a mount leaves to the steps, in order.
    #[n(4)]
    pub(crate) pinned: Vec<RepoPath>,
    /// Untracked files and folders that return from their second path to their first, after the steps.
    #[n(5)]
    pub(crate) move_back: Vec<Rename>,
    /// The operation whose staging folder has the slots, if a commit has been made since.
    #[n(6)]
    pub(crate) staged_by: Option<u64>,
}

/// The move of a mount to the state's base. The mount changes its untouched files itself.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct MountMove {
    #[n(0)]
    pub(crate) from: Origin,
    #[n(1)]
    pub(crate) changes: Vec<FileChange>,
    /// The state file from before the operation. It comes back if the mount cannot move.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub(crate) previous_state: Option<Vec<u8>>,
}

/// A land that the base has yet to move past. It is sent again as it is, unless it is withdrawn.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct SentLand {
    #[n(0)]
    pub(crate) base: Seq,
    #[n(1)]
    pub(crate) base_id: ChangesetId,
    #[n(2)]
    pub(crate) stack: Vec<NewChangeset>,
    #[n(3)]
    pub(crate) conditions: LandConditions,
    #[n(4)]
    pub(crate) retry_id: Option<RetryId>,
    /// The newest operation at the time of sending, which `undo` must not take back.
    #[n(5)]
    pub(crate) operation: u64,
    /// Set once the user has changed or removed one of the commits.
    #[n(6)]
    pub(crate) is_withdrawn: Option<bool>,
}

impl View {
    /// The present work, and that of each shelf.
    pub(crate) fn all_work(&self) -> impl Iterator<Item = &Work> {
        self.shelves.values().map(|shelf| &shelf.work).chain([&self.work])
    }

    /// Every version that the view may need.
    pub(crate) fn files(&self) -> impl Iterator<Item = FileEntry> {
        self.all_work().flat_map(Work::layers).flat_map(Layer::values).flat_map(Edit::files)
    }
}

impl Head {
    pub(crate) fn newest(&self) -> u64 {
        self.log.last().map_or(0, |entry| entry.number)
    }

    pub(crate) fn entry(&self, number: u64) -> Option<&LogEntry> {
        self.log.iter().rfind(|entry| entry.number == number)
    }

    pub(crate) fn read(&self, folder: &Path, number: u64) -> Result<Operation> {
        self.entry(number).ok_or(Error::NoSuchOperation(number))?;
        let path = operation_path(folder, number);
        let bytes = fs::read(&path).at(&path)?;
        let (_, body) = file::open(&path, &bytes)?;
        file::decode_losslessly(body).ok_or_else(|| Error::NewerVersion(display_path(&path)))
    }

    /// Durably writes the next operation. It counts once this head has been saved.
    pub(crate) fn append(
        &mut self,
        folder: &Path,
        command: Command,
        operation: &Operation,
        content_bytes: u64,
        is_continuation: bool,
    ) -> Result<()> {
        let (number, bytes) = (self.newest() + 1, file::encode(operation));
        let operations = folder.join(FOLDER);
        fs::create_dir_all(&operations).at(&operations)?;
        write_durably(&operation_path(folder, number), &bytes)?;
        sync_path(&operations)?;
        let size_bytes = bytes.len() as u64 + content_bytes;
        self.log.push(LogEntry {
            number,
            command,
            time_seconds: now().as_secs(),
            size_bytes,
            is_continuation,
        });
        Ok(())
    }

    /// Replaces the head on disk, atomically and durably.
    pub(crate) fn save(&self, folder: &Path) -> Result<()> {
        assert!(!self.log.is_empty(), "the newest operation holds the user's work");
        if let Some(list) = self.base.first_list(folder)
            && self.origin.layout == Layout::Checkout
        {
            // `create` did not sync this list.
            sync_path(&list)?;
        }
        replace_state_file(folder, &file::encode(self))
    }

    /// Unlists the oldest operations if the log exceeds a limit. It then shrinks to half of each limit,
    /// so that few commands pay for finding the contents that nothing needs any more.
    pub(crate) fn expire(&mut self) {
        if kept_count(&self.log, now(), 1) < self.log.len() {
            self.log.drain(..self.log.len() - kept_count(&self.log, now(), 2));
        }
    }

    /// Whether operations have expired, and [`Self::remove_expired`] has not finished since.
    pub(crate) fn has_expired_files(&self, folder: &Path) -> bool {
        self.log.first().is_some_and(|oldest| operation_path(folder, oldest.number - 1).exists())
    }

    /// Removes the newest expired file last, because it shows that something is left to remove.
    pub(crate) fn remove_expired(&self, folder: &Path) -> Result<()> {
        let paths = (1..self.log[0].number).rev().map(|number| operation_path(folder, number));
        let expired = Vec::from_iter(paths.take_while(|path| path.exists()));
        expired.iter().rev().try_for_each(|path| fs::remove_file(path).at(path))
    }
}

pub(crate) fn state_file_bytes(folder: &Path) -> Result<Vec<u8>> {
    fs::read(folder.join(STATE_FILE)).at(folder)
}

/// Is atomic and durable.
pub(crate) fn replace_state_file(folder: &Path, bytes: &[u8]) -> Result<()> {
    let next = folder.join("state.new");
    write_durably(&next, bytes)?;
    fs::rename(&next, folder.join(STATE_FILE)).at(&next)?;
    sync_path(folder)
}

/// How many of the newest operations fit in the limits, each divided by `divisor`.
fn kept_count(log: &[LogEntry], now: Duration, divisor: u32) -> usize {
    let mut size_bytes = 0;
    let fits = |entry: &&LogEntry| {
        size_bytes += entry.size_bytes;
        let age = now.saturating_sub(Duration::from_secs(entry.time_seconds));
        size_bytes <= OPERATION_BYTES_MAX / u64::from(divisor) && age <= OPERATION_AGE_MAX / divisor
    };
    let newest = log.iter().rev().take(OPERATION_COUNT_MAX / divisor as usize);
    newest.take_while(fits).count().max(OPERATION_COUNT_MIN.min(log.len()))
}

fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn operation_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(FOLDER).join(number.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_SECONDS: u64 = 86_400;

    /// A log with one operation of this size on each of `count` days, and the last of those days.
    fn daily(count: u64, size_bytes: u64) -> (Vec<LogEntry>, Duration) {
        let entry = |number| LogEntry {
            number,
            command: Command::Commit,
            time_seconds: number * DAY_SECONDS,
            size_bytes,
            is_continuation: false,
        };
        ((1..=count).map(entry).collect(), Duration::from_secs(count * DAY_SECONDS))
    }

    #[test]
    fn the_log_is_bounded_in_age_size_and_count_but_keeps_the_newest_operations() {
        let (log, today) = daily(100, 1);
        assert_eq!([1, 2].map(|divisor| kept_count(&log, today, divisor)), [31, 16]);
        assert_eq!(kept_count(&log, today * 9, 1), OPERATION_COUNT_MIN);

        let (log, today) = daily(25, OPERATION_BYTES_MAX / 20);
        assert_eq!(kept_count(&log, today, 1), 20);
        let (log, today) = daily(25, OPERATION_BYTES_MAX);
        assert_eq!(kept_count(&log, today, 1), OPERATION_COUNT_MIN);

        let (log, _) = daily(3000, 1);
        let clock_set_back = Duration::ZERO;
        assert_eq!(kept_count(&log, clock_set_back, 1), OPERATION_COUNT_MAX);
    }
}
