//! What can go wrong in a working copy.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use trunkline_git_format::attributes::NeededConversion;
use trunkline_model::{
    ChangeId, DraftVersion, InvalidChanges, InvalidPath, Layer, RefName, RepoPath, Seq,
    VersionNumber,
};
use trunkline_protocol::NewChangeset;

use crate::limits::{NEW_FILE_BYTES_MAX, RULES_BYTES_MAX};

pub(crate) const DESCRIPTORS: &str = "/proc/self/fd";

/// The result of an operation on a working copy.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation on a working copy failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or folder could not be read or written.
    #[error("cannot use {}: {cause}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The trunk refused, or could not be reached.
    #[error(transparent)]
    Trunk(#[from] trunkline_protocol::Error),
    /// A land with `unchanged` paths, which an earlier command left unanswered, has been refused.
    #[error("the land that was cut short has been refused: {0}")]
    ResentLandRefused(trunkline_protocol::Error),
    /// The host failed for a reason of its own.
    #[error(transparent)]
    Host(Box<dyn std::error::Error + Send + Sync>),
    /// The folder has no `.trunkline/state`.
    #[error("{} is not a working copy", .0.display())]
    NotAWorkingCopy(PathBuf),
    /// The removal of this working copy, or of one around it, has begun.
    #[error("{} has been released, but its removal is not finished", .0.display())]
    Released(PathBuf),
    /// Releasing would lose changes or local commits.
    #[error("{} holds work that has not landed", .0.display())]
    UnlandedWork(PathBuf),
    /// Releasing would remove the shelf with this name.
    #[error("the shelf {0:?} holds work that has not landed")]
    HoldsShelf(String),
    /// Releasing would also remove another working copy.
    #[error("there is another working copy at {}", .0.display())]
    HoldsWorkingCopy(PathBuf),
    /// Releasing would also remove this `.git` folder.
    #[error("there is a Git repository at {}", .0.display())]
    HoldsGitRepository(PathBuf),
    /// Releasing would remove this folder of displaced files, which exist nowhere else.
    #[error("{} holds work that a command has set aside", .0.display())]
    HoldsSoleCopies(PathBuf),
    /// Without its list of files, a release could not tell which files are saved while it runs.
    #[error("the disk has no room for the list of the files that may be removed")]
    NoRoomToRelease,
    /// Releasing would remove new files that no `.gitignore` names.
    #[error("these files have not landed, and only your global ignore file hides them")]
    GloballyIgnored(Vec<RepoPath>),
    /// Releasing would remove new files that the user did not choose to ignore.
    #[error("these new files have not landed, and a `.gitignore` has begun to hide them")]
    NewlyIgnored(Vec<RepoPath>),
    /// Releasing would remove files that were ignored until a command removed their rule.
    #[error("these files have not landed, and have lost the rule that ignored them")]
    FormerlyIgnored(Vec<RepoPath>),
    /// The root is the upper folder of an overlay checkout, where each unchanged file looks deleted.
    #[error("this folder holds only the changed files of an overlay checkout")]
    UpperFolder,
    /// A copy of an overlay checkout lacks this file. Also holds the marker that says it is such a copy.
    #[error("this copy of an overlay checkout lacks {0:?}, so it may hold only the changed files")]
    PartialCopy(RepoPath, PathBuf),
    /// Committing everything would take very large new files that may be there by accident.
    #[error("these new files are larger than {} MiB", NEW_FILE_BYTES_MAX >> 20)]
    LargeNewFiles(Vec<RepoPath>),
    /// Git would convert these files before it stored them, and Trunkline stores files as they are.
    #[error(
        "`.gitattributes` asks for a conversion of these files, and Trunkline converts nothing"
    )]
    Unconverted {
        /// Each file, with what Git would do to it.
        files: Vec<(RepoPath, NeededConversion)>,
        /// The subject of the commit that has these files, unless they are uncommitted.
        commit: Option<String>,
    },
    /// A pull was asked for a number that has not landed.
    #[error("there is no land {seq}; the head is {head}")]
    BeyondHead {
        /// The number that was asked for.
        seq: String,
        /// The newest number.
        head: String,
    },
    /// On an older base, a part of the local work would change nothing, and would be lost on the way
    /// forward again.
    #[error("your change to {path} undoes part of {rest}", path = .0, rest = .1.and_its_loss())]
    LostGoingBack(RepoPath, LaterChange),
    /// A file of ignore rules would take too much memory and time.
    #[error("{0} is larger than {limit} MiB", limit = RULES_BYTES_MAX >> 20)]
    RulesTooLarge(RepoPath),
    /// A file of the working copy's own state cannot be understood.
    #[error("{} is damaged", .0.display())]
    Damaged(PathBuf),
    /// The state uses a format or a field that this version lacks.
    #[error("{} was written by a newer version of trunkline", .0.display())]
    NewerVersion(PathBuf),
    /// The working copy cannot join another trunk. Holds the base, and where its commits were copied.
    #[error("that trunk does not have this working copy's base, land {0}")]
    BaseNotOnTrunk(Seq, Option<PathBuf>),
    /// The trunk has lost the working copy's branch. The folder holds copies of the commits' files.
    #[error("that trunk has lost this working copy's branch, {0}")]
    BranchNotOnTrunk(RefName, Option<PathBuf>),
    /// A file of the state exists, but is empty.
    #[error("{} is empty, as happens if the power fails just after a checkout", .0.display())]
    Unwritten(PathBuf),
    /// The state belongs to another user, so it is not trusted to say which files to write and
    /// remove.
    #[error("{} belongs to another user", .0.display())]
    NotOurs(PathBuf),
    /// A new file may be an ignored one, because some ignore rules cannot be fetched.
    #[error("cannot tell whether {0:?} is ignored, since a `.gitignore` cannot be fetched")]
    RulesUnknown(RepoPath),
    /// Another command has held the working copy for a long time.
    #[error("another trunkline command is still at work in this working copy")]
    Busy,
    /// The node cache that served the mount has ended since the command began.
    #[error("the mount went away while this command was at work in it")]
    MountLost,
    /// The log does not have this operation, or no longer has it.
    #[error("there is no operation {0}")]
    NoSuchOperation(u64),
    /// The log has no command that has not been undone.
    #[error("there is nothing to undo")]
    NothingToUndo,
    /// The last command is a land, with this number if that is known.
    #[error("the last command was a land, which `undo` cannot take back")]
    UndoOfLand(Option<Seq>),
    /// No shelf has this name.
    #[error("there is no shelf {0:?}")]
    NoSuchShelf(String),
    /// A shelf has this name already.
    #[error("there is a shelf {0:?} already")]
    ShelfExists(String),
    /// Unshelving would mix two tasks.
    #[error("this working copy has commits or changes of its own")]
    WorkInTheWay,
    /// There is no pull to continue or abort.
    #[error("no pull is waiting for conflicts to be resolved")]
    NoUnfinishedPull,
    /// Merges that the user has yet to finish, and the pull that waits for them.
    #[error("these files have conflicts that are not resolved")]
    Unresolved(Vec<RepoPath>, Option<Box<UnfinishedPull>>),
    /// These files cannot be declared resolved, because they still hold markers.
    #[error("these files still hold conflict markers")]
    Markers(Vec<RepoPath>),
    /// A conflicted file is gone, and it may be an uncommitted file under a new name.
    #[error(
        "cannot tell whether these are conflicted files under new names, or other uncommitted files"
    )]
    UnclearRenames {
        /// The uncommitted files.
        files: Vec<RepoPath>,
        /// The conflicted files that are gone.
        gone: Vec<RepoPath>,
    },
    /// The operation would destroy or mix up local work on these paths.
    #[error("these files have local changes")]
    LocalChanges(Vec<RepoPath>),
    /// The operation would replace these ignored files, move them, or make them count.
    #[error("these ignored files are in the way")]
    IgnoredInTheWay(Vec<RepoPath>),
    /// No file differs from the tip.
    #[error("nothing has changed")]
    NothingChanged,
    /// The working copy shows a draft's version, which is not part of its base or of its stack.
    #[error("this working copy shows the {} {}, and is only for reading and testing", .0.kind(), .0)]
    ShowsDraft(Layer),
    /// Saving would replace a version that this working copy has never held.
    #[error("{} has saved {}, which is newer than the version of that draft in your stack", .newest.actor.name, .newest.number)]
    SavedElsewhere {
        /// The version that would be replaced.
        newest: Box<DraftVersion>,
        /// The highest draft of the stack, if the version belongs to a draft beneath it.
        above: Option<ChangeId>,
    },
    /// The stack holds the commit of an abandoned draft, whose newest version this is.
    #[error("the draft {0} was abandoned, and its commit is still in your stack")]
    Abandoned(VersionNumber),
    /// The command would take back a commit whose submit could not be cancelled.
    #[error("the submit of {0} may still land, and could not be cancelled: {1}")]
    SubmitMayWait(VersionNumber, trunkline_protocol::Error),
    /// The command would change or forget a commit whose unanswered land could not be withdrawn.
    #[error("the land that was cut short may still arrive, and could not be withdrawn: {0}")]
    LandMayArrive(trunkline_protocol::Error),
    /// Taking a draft would lose changes or local commits.
    #[error("this working copy holds work that has neither landed nor been saved as a draft")]
    UnsavedWork,
    /// The stack is empty.
    #[error("there is no local commit")]
    NoCommit,
    /// Every local commit has lost its changes.
    #[error("the local commits change nothing")]
    OnlyEmptyCommits,
    /// A local commit and the trunk have changed a submodule link in different ways.
    #[error("one of your commits and a land have both changed the submodule link {0}")]
    LinkConflict(RepoPath),
    /// A backout or a pick would have to change one file in two ways.
    #[error("a file of that land has been renamed to {0:?}, which the land changed too")]
    RenamedOntoAnother(RepoPath),
    /// A tracked file would lie inside the working copy at this path, whose files would then land.
    #[error("a tracked file belongs in {}, where there is another working copy", .0.display())]
    WorkingCopyInTheWay(PathBuf),
    /// A file must be written or removed where something is mounted.
    #[error("{} must be replaced, but it is a mount point", .0.display())]
    MountInTheWay(PathBuf),
    /// Replacing a file in this folder could lose what a program saves at that moment.
    #[error("the file system of {} has neither hard links nor RENAME_NOREPLACE", .0.display())]
    UnsafeFileSystem(PathBuf),
    /// A program changed this file under every attempt to replace it.
    #[error("{0:?} cannot be replaced, because a program keeps writing to it")]
    KeepsChanging(RepoPath),
    /// The files that an earlier command began to change cannot be finished.
    #[error("cannot finish changing the files: {0}")]
    PlanBlocked(Box<Error>),
    /// A number that the working copy does not hold.
    #[error("{seq} is not among the lands that this working copy holds, which end at {base}")]
    NotInBase {
        /// The number asked for.
        seq: String,
        /// The working copy's base.
        base: String,
    },
    /// Only checkouts have a selection.
    #[error("a mount always holds the whole tree")]
    NotSparse,
    /// Only a whole selected path can be removed from a checkout, not a part of it.
    #[error("{0} is not one of the checkout's paths, or a folder above some")]
    NotSelected(RepoPath),
}

/// A change that the user's work was written on, and that a command would take from beneath that work.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LaterChange {
    /// A land after this number.
    LandAfter(Seq),
    /// The command that `undo` would take back, whose first operation has this number.
    Operation(u64),
    /// A commit above the one that would be amended.
    Commit,
}

impl LaterChange {
    fn and_its_loss(self) -> String {
        match self {
            Self::LandAfter(seq) if seq.is_on_branch() => {
                "a later land of the branch, so going back would lose it".to_owned()
            }
            Self::LandAfter(seq) => {
                format!("a land after {seq}, so going back to {seq} would lose it")
            }
            Self::Operation(number) => format!("operation {number}, so `undo` would lose it"),
            Self::Commit => "a later commit, so amending an earlier one would lose it".to_owned(),
        }
    }
}

impl Error {
    pub(crate) fn is_purged(&self) -> bool {
        matches!(self, Error::Trunk(cause) if cause.code == trunkline_protocol::ErrorCode::Purged)
    }

    /// The error for a file of the state whose `bytes` cannot be understood.
    pub fn unreadable(path: &Path, bytes: &[u8]) -> Self {
        if bytes.is_empty() {
            Error::Unwritten(display_path(path))
        } else {
            Error::Damaged(display_path(path))
        }
    }

    /// Whether a file or folder was removed, or became another kind of file, while it was being read.
    pub(crate) fn is_vanished(&self) -> bool {
        let Error::Io { cause, .. } = self else { return false };
        // Opening a symlink gives ELOOP, and reading a file as a symlink gives EINVAL.
        let replaced = [Errno::NOENT, Errno::NOTDIR, Errno::ISDIR, Errno::LOOP, Errno::INVAL];
        Errno::from_io_error(cause).is_some_and(|errno| replaced.contains(&errno))
    }

    /// A failure to use `path`.
    pub fn io(path: &Path, cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::NotConnected | io::ErrorKind::ConnectionAborted => Error::MountLost,
            // The kernel gives this for a request that a dying node cache has half read or answered.
            _ if Errno::from_io_error(&cause) == Some(Errno::IO) && is_in_dead_mount(path) => {
                Error::MountLost
            }
            _ => Error::Io { path: display_path(path), cause },
        }
    }
}

/// Unlike `stat`, `statfs` is never answered from the kernel's cache.
fn is_in_dead_mount(path: &Path) -> bool {
    let is_dead =
        |path| matches!(rustix::fs::statfs(path), Err(Errno::NOTCONN | Errno::CONNABORTED));
    path.ancestors().any(is_dead)
}

impl From<InvalidPath> for Error {
    fn from(cause: InvalidPath) -> Self {
        Error::Trunk(cause.into())
    }
}

impl From<InvalidChanges> for Error {
    fn from(cause: InvalidChanges) -> Self {
        Error::Trunk(cause.into())
    }
}

/// Gives `None` if a read has failed because an administrator has purged the content.
pub fn unless_purged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is_purged() => Ok(None),
        other => other.map(Some),
    }
}

/// Adds the file's path to an I/O error.
pub(crate) trait WithPath<T> {
    fn at(self, path: impl AsRef<Path>) -> Result<T>;
}

impl<T, E: Into<io::Error>> WithPath<T> for Result<T, E> {
    fn at(self, path: impl AsRef<Path>) -> Result<T> {
        self.map_err(|cause| Error::io(path.as_ref(), cause.into()))
    }
}

/// The path as the user knows it. A path through `/proc/self/fd` is replaced by the real one.
pub(crate) fn display_path(path: &Path) -> PathBuf {
    let descriptor = path.ancestors().find(|it| it.parent() == Some(Path::new(DESCRIPTORS)));
    let resolve = |link: &Path| {
        let mut folder = link.read_link().ok()?;
        // The kernel gives the root of a detached mount that name.
        if folder == Path::new("/") {
            folder = ".".into();
        }
        Some(folder.join(path.strip_prefix(link).ok()?))
    };
    descriptor.and_then(resolve).unwrap_or_else(|| path.to_owned())
}

/// A pull that met conflicts, and can still be continued or aborted.
#[derive(Debug, Clone)]
pub struct UnfinishedPull {
    /// The base before the pull.
    pub old_base: Seq,
    /// The commit that the pull stopped at, or `None` if only uncommitted edits conflict.
    pub commit: Option<NewChangeset>,
    /// How many commits have been replayed, including the commit that the pull stopped at.
    pub replayed_count: usize,
    /// How many later commits have yet to be replayed.
    pub waiting_count: usize,
    /// Uncommitted edits that come back into the files after the last commit.
    pub set_aside: Vec<RepoPath>,
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_root_that_has_lost_its_name_is_not_called_the_root_of_the_machine() {
        let root = std::fs::File::open("/").unwrap();
        let path = format!("{DESCRIPTORS}/{}/.trunkline", root.as_raw_fd());
        assert_eq!(display_path(Path::new(&path)), Path::new("./.trunkline"));
    }
}
