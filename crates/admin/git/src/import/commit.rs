//! One Git commit: who wrote it, and which files it changed against its first parent.

use std::collections::BTreeSet;
use std::io;

use trunkline_git_format::commit::GitCommit;
use trunkline_git_format::tree::EntryKind;
use trunkline_model::{Mode, RepoPath, Timestamp, is_git_commit_id};
use trunkline_protocol::Authorship;

use super::repository::{GitId, ObjectReader, Repository, TreeDiffer};
use crate::GitError;

pub(super) struct Commit {
    pub(super) id: GitId,
    pub(super) first_parent: Option<GitId>,
    pub(super) authorship: Authorship,
    pub(super) message: String,
    /// The commit's bytes, or `None` if `git fsck --strict` would refuse them.
    pub(super) raw: Option<Vec<u8>>,
    pub(super) files: Vec<ChangedFile>,
}

/// A file's mode, and the id of its blob or of its submodule's commit.
type Version = (Mode, GitId);

pub(super) struct ChangedFile {
    pub(super) path: RepoPath,
    /// `None` if the commit deletes the file.
    pub(super) new: Option<Version>,
    /// Whether the parent has no file at this path.
    pub(super) is_added: bool,
    /// The file that this one was renamed or copied from.
    pub(super) source: Option<RepoPath>,
}

pub(super) struct CommitReader {
    objects: ObjectReader,
    differ: TreeDiffer,
    /// The paths of the invalid files so far, or `None` if an invalid file is an error.
    skipped: Option<BTreeSet<String>>,
}

impl CommitReader {
    pub(super) fn new(repository: &Repository, skip_invalid_files: bool) -> io::Result<Self> {
        Ok(CommitReader {
            objects: ObjectReader::new(repository)?,
            differ: TreeDiffer::new(repository, &["--no-renames"])?,
            skipped: skip_invalid_files.then(BTreeSet::new),
        })
    }

    pub(super) fn into_skipped(self) -> BTreeSet<String> {
        self.skipped.unwrap_or_default()
    }

    /// Reads a commit. Its files have no sources yet.
    pub(super) fn read(&mut self, id: &GitId, parent: Option<&GitId>) -> Result<Commit, GitError> {
        let (authorship, message, raw) = read_metadata(&mut self.objects, id)?;
        let raw = GitCommit::parse_for_land(&raw, &message).is_ok().then_some(raw);
        let mut files = Vec::new();
        for record in self.differ.diff(id, parent)? {
            let [old, new] = parse_versions(&record.summary)?;
            let check = |version: &Version| check_file(&record.path, version);
            // An invalid old version never landed, so there is nothing to replace or delete.
            let old_path = old.as_ref().and_then(|old| check(old).ok());
            let (path, new) = match (new.as_ref().map(check).transpose(), &mut self.skipped) {
                (Ok(Some(path)), _) => (Some(path), new),
                (Ok(None), _) => (old_path.clone(), None),
                (Err(_), Some(skipped)) => {
                    skipped.insert(String::from_utf8_lossy(&record.path).into_owned());
                    (old_path.clone(), None)
                }
                (Err(reason), None) => {
                    return Err(GitError::InvalidFile { commit: id.to_string(), reason });
                }
            };
            let is_added = old_path.is_none();
            files.extend(path.map(|path| ChangedFile { path, new, is_added, source: None }));
        }
        Ok(Commit {
            id: id.clone(),
            first_parent: parent.cloned(),
            authorship,
            message,
            raw,
            files,
        })
    }
}

/// Gives the path if the trunk accepts this version of a file there, and otherwise the reason.
fn check_file(path: &[u8], (mode, id): &Version) -> Result<RepoPath, String> {
    let path = RepoPath::new(path).map_err(|cause| cause.to_string())?;
    path.check_for_git(*mode).map_err(|cause| cause.to_string())?;
    if *mode == Mode::Gitlink && !is_git_commit_id(id.0.as_bytes()) {
        return Err(format!("the submodule link {path:?} does not hold a SHA-1 commit id"));
    }
    Ok(path)
}

/// The author, the time, the message and the bytes of a commit.
pub(super) fn read_metadata(
    objects: &mut ObjectReader,
    id: &GitId,
) -> io::Result<(Authorship, String, Vec<u8>)> {
    let mut raw = Vec::new();
    objects.read(id, |object| object.read_to_end(&mut raw))?;
    let (authorship, message) = parse_commit(&String::from_utf8_lossy(&raw));
    Ok((authorship, message, raw))
}

/// Parses the text both as a commit and as a changed file, for the fuzzers.
#[cfg(any(test, feature = "fuzzing"))]
pub fn parse_as_everything(text: &str) {
    let (authorship, _) = parse_commit(text);
    authorship.validate().expect("an imported author is always acceptable");
    let _ = parse_versions(text);
}

/// Old histories hold all kinds of malformed author lines. This makes each of them acceptable to
/// the trunk, so that a bad date never stops an import.
fn parse_commit(raw: &str) -> (Authorship, String) {
    const REPLACEMENT: &str = "\u{fffd}";
    let (headers, message) = raw.split_once("\n\n").unwrap_or((raw, ""));
    let line = headers.lines().find_map(|line| line.strip_prefix("author "));
    let line = line.filter(|line| !line.is_empty()).unwrap_or("unknown <>");
    let (author, date) = line.split_at(line.rfind('>').map_or(line.len(), |end| end + 1));
    let mut author = author.replace(char::is_control, REPLACEMENT);
    author.truncate(author.floor_char_boundary(Authorship::AUTHOR_BYTES_MAX));
    let seconds = date.split_whitespace().next().and_then(|seconds| seconds.parse().ok());
    let time = Timestamp(seconds.unwrap_or(0)).clamp(Timestamp(0), Timestamp::MAX);
    (Authorship { author, time }, message.replace('\0', REPLACEMENT))
}

/// Reads the old and the new version from `:old-mode new-mode old-id new-id status`.
fn parse_versions(summary: &str) -> io::Result<[Option<Version>; 2]> {
    let unexpected = || io::Error::other(format!("git described a change as {summary:?}"));
    let fields = Vec::from_iter(summary.trim_start_matches(':').split(' '));
    let [old_mode, new_mode, old_id, new_id, _] = fields[..] else { return Err(unexpected()) };
    let version = |mode: &str, id: &str| match (mode, EntryKind::from_octal(mode.as_bytes())) {
        ("000000", _) => Ok(None),
        (_, Some(EntryKind::File(mode))) => Ok(Some((mode, GitId(id.into())))),
        _ => Err(unexpected()),
    };
    Ok([version(old_mode, old_id)?, version(new_mode, new_id)?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn malformed_authors_times_and_messages_become_acceptable() {
        let long = "é".repeat(1000);
        for line in ["", "A\tB <a> -5 +0000", "A <a> 99999999999999 +0000", "no address", &long] {
            let (authorship, message) = parse_commit(&format!("author {line}\n\na\0b"));
            assert_eq!(authorship.validate(), Ok(()), "{line}");
            assert_eq!(message, "a\u{fffd}b");
        }
    }
}
