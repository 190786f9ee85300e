//! The history of one path, and of each line of a file.

use minicbor::{Decode, Encode};
use trunkline_model::{FileEntry, PathVersion, RepoPath, Seq};

use crate::Summary;

/// A land that touched a path, and its effect on that path.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct PathRevision {
    /// The land.
    #[n(0)]
    pub summary: Summary,
    /// `None` if it deleted the file, or if the path is a folder.
    #[n(1)]
    pub file: Option<FileEntry>,
    /// Where the file was renamed or copied from. For a folder, this is the folder from which the
    /// land moved most of the files.
    #[n(2)]
    pub source: Option<RepoPath>,
}

impl From<&PathRevision> for PathVersion {
    fn from(PathRevision { summary, file, .. }: &PathRevision) -> Self {
        PathVersion { land: summary.seq, file: *file, change_count: summary.change_count }
    }
}

/// Asks which land wrote each line of a file.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Encode, Decode)]
pub struct BlameRequest {
    /// The number to read.
    #[n(0)]
    pub at: Seq,
    /// The file.
    #[n(1)]
    pub path: RepoPath,
}

/// Which land wrote each line of a file, across renames.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Blame {
    /// The file whose lines these are. A line ends with `\n`, or with the file.
    #[n(0)]
    pub file: FileEntry,
    /// One for each line.
    #[n(1)]
    pub lines: Vec<Seq>,
    /// The lands that `lines` names, newest first.
    #[n(2)]
    pub lands: Vec<Summary>,
}
