//! Why an import or an export stopped.

use std::io;
use std::path::PathBuf;

use trunkline_model::{RepoPath, Seq};

/// Why an import or an export stopped. The commits that an import had landed stay on the trunk.
#[derive(Debug, thiserror::Error)]
pub enum GitError {
    /// The path is not a repository, or the reference does not name a commit.
    #[error(
        "cannot read the history of {reference} in {path}; check the path and --ref ({reason})"
    )]
    NoHistory {
        /// The repository.
        path: PathBuf,
        /// The branch, tag or commit.
        reference: String,
        /// Git's error message.
        reason: String,
    },
    /// Several refs have this short name.
    #[error(
        "{0} names more than one ref; give --ref the full name, such as refs/heads/{0} or refs/tags/{0}"
    )]
    AmbiguousName(String),
    /// The path is a folder within a repository.
    #[error("{0} is a folder within a repository, which is imported whole; name its root")]
    NotTheRoot(PathBuf),
    /// Git could not be run, or could not read an object.
    #[error("cannot read the repository: {0}; check that git is installed and `git fsck` passes")]
    Read(#[from] io::Error),
    /// A commit holds a file that the trunk refuses.
    #[error(
        "commit {commit} cannot be imported: {reason}; run the import again with \
         --skip-invalid-files to leave out such files"
    )]
    InvalidFile {
        /// The commit's hash.
        commit: String,
        /// Which file is refused, and why.
        reason: String,
    },
    /// A commit cannot land for a reason that skipping a name does not cure.
    #[error(
        "commit {commit} cannot be imported: {cause}; rewrite it, or stop before it with --ref"
    )]
    InvalidCommit {
        /// The commit's hash.
        commit: String,
        /// What is wrong with the commit.
        cause: Box<trunkline_protocol::Error>,
    },
    /// The trunk holds lands that the Git history does not.
    #[error(
        "the trunk agrees with this Git history only up to {agreed}, and has gone on to {head} with \
         other lands, so its files would not equal Git's; import into a new cluster or with \
         --prefix, or land the newer changes from a working copy"
    )]
    Diverged {
        /// The last number that came from this history, or 0.
        agreed: Seq,
        /// The trunk's head.
        head: Seq,
    },
    /// An earlier import has landed commits after the one at which the history now ends.
    #[error(
        "land {0} is an imported commit that this Git history does not have, so the trunk's files would \
         not equal Git's; check --ref, or import into a new cluster or with another --prefix"
    )]
    Ahead(Seq),
    /// The folder to import into was there before the import.
    #[error("the trunk already has {0:?}; choose another --prefix, or delete that path first")]
    PrefixTaken(RepoPath),
    /// This land touched the folder that is imported into, and is not from the Git history.
    #[error(
        "land {1} changed {0:?} and is not from this Git history, so the folder's files would not \
         equal Git's; land the newer changes from a working copy, or choose another --prefix"
    )]
    PrefixChanged(RepoPath, Seq),
    /// The cluster refused a request, or could not be reached.
    #[error(transparent)]
    Cluster(#[from] trunkline_protocol::Error),
    /// The exported stream could not be written.
    #[error("cannot write the export: {0}")]
    Output(io::Error),
}
