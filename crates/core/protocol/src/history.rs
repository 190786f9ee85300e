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
    /// The unreadable versions that may have written some of the lines, newest first.
    #[n(3)]
    pub missing_versions: Option<Vec<MissingVersion>>,
}

/// A version of a file that blame cannot read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct MissingVersion {
    /// The land that wrote it.
    #[n(0)]
    pub seq: Seq,
    /// The next land with a readable version. Each line that names this land may be from the missing version.
    #[n(1)]
    pub counted_as: Seq,
    /// Whether an administrator has purged it. Otherwise it is too large.
    #[n(2)]
    pub is_purged: bool,
}

impl MissingVersion {
    /// Why it is missing, as a word for programs.
    pub fn cause(&self) -> &'static str {
        if self.is_purged { "purged" } else { "too_large" }
    }

    /// One sentence for people about some missing versions. `name` gives the text for a land's number.
    pub fn describe(missing: &[Self], name: impl Fn(Seq) -> String) -> Option<String> {
        let (newest, older) = missing.split_first()?;
        let cause = if newest.is_purged { "has been purged" } else { "is too large to compare" };
        let others = match older.len() {
            0 => String::new(),
            1 => ", and 1 older version is missing too".to_owned(),
            count => format!(", and {count} older versions are missing too"),
        };
        Some(format!(
            "a version of this file is missing: that of land {} {cause}{others}, so the lines that \
             are marked with `?` may be older than the land that they name",
            name(newest.seq)
        ))
    }
}
