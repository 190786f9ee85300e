//! One Git commit: who wrote it, and which files it changed against its first parent.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::{self, Read};

use trunkline_git_format::commit::GitCommit;
use trunkline_git_format::fsck::{self, CHECKED_FILE_BYTES_MAX};
use trunkline_model::{Mode, RepoPath, SYMLINK_BYTES_MAX, Timestamp, is_git_commit_id};
use trunkline_protocol::Authorship;

use super::changes::{self, FilesAtPath, PathChange, Version};
use super::fidelity;
use super::repository::{DiffRecord, GitId, ObjectReader, Repository, SizeReader, TreeDiffer};
use crate::GitError;

pub(super) struct Commit {
    pub(super) id: GitId,
    pub(super) first_parent: Option<GitId>,
    pub(super) authorship: Authorship,
    pub(super) message: String,
    /// The commit's bytes, or `None` if `git fsck --strict` would refuse them.
    pub(super) raw: Option<Vec<u8>>,
    pub(super) files: Vec<ChangedFile>,
    /// Files that the commit deletes, whose old versions came before this run. An earlier run may
    /// have had other rules or limits, so only the trunk knows whether those versions landed.
    pub(super) possible_deletions: Vec<RepoPath>,
    /// The invalid files that this commit is the first of its run to leave out.
    pub(super) newly_skipped: Vec<String>,
    /// Why a Git gateway will give this commit a new id. Only the first such commit has a reason.
    pub(super) new_id_reason: Option<&'static str>,
    /// Why an export will give this commit another tree id. Only the first such commit has a reason.
    pub(super) new_tree_reason: Option<&'static str>,
    /// Whether the author or the message is not UTF-8, and so lands with other characters.
    pub(super) is_garbled: bool,
}

pub(super) struct ChangedFile {
    pub(super) path: RepoPath,
    /// `None` if the commit deletes the file.
    pub(super) new: Option<Version>,
    /// Whether the parent has no file at this path.
    pub(super) is_added: bool,
    /// The file that this one was renamed or copied from.
    pub(super) source: Option<RepoPath>,
}

impl ChangedFile {
    pub(super) fn deleted(path: RepoPath) -> Self {
        ChangedFile { path, new: None, is_added: false, source: None }
    }
}

pub(super) struct CommitReader {
    /// The value of [`Authorship::merged_commits`] for each commit that has one.
    pub(super) merged_commits: HashMap<GitId, String>,
    repository: Repository,
    replaced: HashSet<GitId>,
    objects: ObjectReader,
    differ: TreeDiffer,
    /// The paths of the invalid files so far, or `None` if an invalid file is an error.
    skipped: Option<BTreeSet<String>>,
    /// Whether all commits so far keep their Git ids.
    keeps_ids: bool,
    /// Whether all trees so far are spelt as Git writes them today.
    keeps_trees: bool,
    /// The size of the largest valid file, if that is known, and the process that tells sizes.
    size_limit: Option<(u64, SizeReader)>,
    /// The hashes of the paths that this run has changed, if an earlier run has landed commits.
    changed_paths: Option<HashSet<blake3::Hash>>,
}

/// How a run of an import judges files.
#[derive(Default)]
pub(super) struct FileRules {
    pub(super) skips_invalid_files: bool,
    pub(super) file_bytes_max: Option<u64>,
    /// Whether an earlier run has landed some of the commits.
    pub(super) is_resumed: bool,
}

impl CommitReader {
    pub(super) fn new(repository: &Repository, rules: FileRules) -> io::Result<Self> {
        let with_reader = |bytes_max| SizeReader::new(repository).map(|sizes| (bytes_max, sizes));
        Ok(CommitReader {
            merged_commits: HashMap::new(),
            repository: repository.clone(),
            replaced: repository.replaced_objects()?,
            objects: ObjectReader::new(repository)?,
            differ: TreeDiffer::new(repository, &["--no-renames", "-t"])?,
            keeps_ids: true,
            keeps_trees: true,
            skipped: rules.skips_invalid_files.then(BTreeSet::new),
            size_limit: rules.file_bytes_max.map(with_reader).transpose()?,
            changed_paths: rules.is_resumed.then(HashSet::new),
        })
    }

    pub(super) fn into_skipped(self) -> BTreeSet<String> {
        self.skipped.unwrap_or_default()
    }

    /// Reads a commit. Its files have no sources yet.
    pub(super) fn read(&mut self, id: &GitId, parent: Option<&GitId>) -> Result<Commit, GitError> {
        let (mut authorship, message, raw) = read_metadata(&mut self.objects, id)?;
        authorship.merged_commits = self.merged_commits.remove(id);
        let is_garbled = fidelity::has_other_encoding(&raw);
        let raw = GitCommit::parse_for_land(&raw, &message).is_ok().then_some(raw);
        let (folders, records): (Vec<_>, Vec<_>) =
            self.differ.diff(id, parent)?.into_iter().partition(DiffRecord::is_about_folder);
        let new_tree_reason = match self.keeps_trees {
            true => fidelity::why_tree_changes(&mut self.objects, id, &folders)?,
            false => None,
        };
        self.keeps_trees &= new_tree_reason.is_none();
        let changes = match self.can_trust_diff(id, parent, &folders)? {
            true => records.into_iter().map(PathChange::of_record).collect(),
            false => changes::compare_lists(&self.repository, id, parent),
        }?;
        let (mut files, mut possible_deletions, mut skips_a_file) = (Vec::new(), Vec::new(), false);
        let mut newly_skipped = Vec::new();
        for change in &changes {
            let shown_path = || String::from_utf8_lossy(&change.path).into_owned();
            let is_from_earlier_run = self
                .changed_paths
                .as_mut()
                .is_some_and(|all| all.insert(blake3::hash(&change.path)));
            let mut check = |files: &FilesAtPath| match &files.versions[..] {
                [] => Ok(None),
                _ if files.is_also_folder => {
                    Ok(Some(Err(format!("{:?} is both a file and a folder", shown_path()))))
                }
                [version] => self.check(&change.path, version).map(Some),
                _ => Ok(Some(Err(format!("it holds several versions of {:?}", shown_path())))),
            };
            let (old_verdict, new_verdict) = (check(&change.old)?, check(&change.new)?);
            let new = change.new.versions.first().cloned();
            let new_path = match (new_verdict.transpose(), &mut self.skipped) {
                (Ok(path), _) => path,
                (Err(_), Some(skipped)) => {
                    newly_skipped.extend(skipped.insert(shown_path()).then(shown_path));
                    skips_a_file = true;
                    None
                }
                (Err(reason), None) => {
                    return Err(GitError::InvalidFile { commit: id.to_string(), reason });
                }
            };
            let is_added = !matches!(old_verdict, Some(Ok(_)));
            match (old_verdict, new_path) {
                (_, Some(path)) => files.push(ChangedFile { path, new, is_added, source: None }),
                (Some(_), None) if is_from_earlier_run => {
                    possible_deletions.extend(RepoPath::new(&change.path[..]).ok());
                }
                (Some(Ok(path)), None) => files.push(ChangedFile::deleted(path)),
                // A version that was skipped never landed, so there is nothing to delete.
                (_, None) => {}
            }
        }
        let new_id_reason = match &raw {
            _ if !self.keeps_ids => None,
            None => Some("Git finds it malformed"),
            Some(_) if skips_a_file => Some("one of its files is left out"),
            Some(raw) if fidelity::is_replaced(id, raw, parent)? => {
                Some("a replace ref or a graft stands in for it")
            }
            Some(raw)
                if fidelity::writes_replaced_object(&self.replaced, raw, &folders, &changes) =>
            {
                Some("a replace ref stands in for one of its files or folders")
            }
            Some(_) => new_tree_reason,
        };
        self.keeps_ids &= new_id_reason.is_none();
        Ok(Commit {
            id: id.clone(),
            first_parent: parent.cloned(),
            authorship,
            message,
            raw,
            files,
            possible_deletions,
            newly_skipped,
            new_id_reason,
            new_tree_reason,
            is_garbled,
        })
    }

    /// Whether the changed `folders` are in order on both sides, as `git diff-tree` assumes.
    fn can_trust_diff(
        &mut self,
        id: &GitId,
        parent: Option<&GitId>,
        folders: &[DiffRecord],
    ) -> io::Result<bool> {
        // While `keeps_trees` holds, every tree that this run has written has passed a stricter check.
        let is_checked = [self.keeps_trees && self.changed_paths.is_none(), self.keeps_trees];
        for (side, commit) in [parent, Some(id)].into_iter().enumerate() {
            let subfolders = folders.iter().filter_map(|it| it.folder_ids()[side].clone());
            if let Some(commit) = commit.filter(|_| !is_checked[side])
                && !changes::are_trees_in_order(&mut self.objects, commit, subfolders)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives the path if the trunk accepts this version of a file there, and otherwise the reason.
    fn check(&mut self, path: &[u8], version: &Version) -> io::Result<Result<RepoPath, String>> {
        if let Some((bytes_max, sizes)) = &mut self.size_limit
            && version.0 != Mode::Gitlink
            && sizes.size_bytes(&version.1)? > *bytes_max
        {
            let path = String::from_utf8_lossy(path);
            return Ok(Err(format!("{path:?} has over {bytes_max} bytes")));
        }
        check_file(&mut self.objects, path, version)
    }
}

/// Checks a file's name, and its content if its name or its mode has rules for that.
fn check_file(
    objects: &mut ObjectReader,
    path: &[u8],
    (mode, id): &Version,
) -> io::Result<Result<RepoPath, String>> {
    let check_name = |path: RepoPath| {
        path.check_for_git(*mode)?;
        Ok((path.check_for_fsck(*mode)?, path))
    };
    let (checked_as, path) = match RepoPath::new(path).and_then(check_name) {
        Ok(named) => named,
        Err(cause) => return Ok(Err(cause.to_string())),
    };
    let problem = match (mode, checked_as) {
        (Mode::Gitlink, _) if !is_git_commit_id(id.0.as_bytes()) => {
            Some(format!("the submodule link {path:?} does not hold a SHA-1 commit id"))
        }
        (Mode::Symlink, _) => {
            let target = read_start(objects, id, SYMLINK_BYTES_MAX + 1)?;
            let fits = (1..=SYMLINK_BYTES_MAX).contains(&(target.len() as u64));
            (!fits || target.contains(&0)).then(|| {
                format!("the symlink {path:?} needs a target of 1 to {SYMLINK_BYTES_MAX} bytes without NUL")
            })
        }
        (_, Some(kind)) => {
            let text = read_start(objects, id, CHECKED_FILE_BYTES_MAX + 1)?;
            let reason = fsck::check_text(kind, &text).err();
            reason.map(|reason| format!("Git would refuse {path:?}, because {reason}"))
        }
        _ => None,
    };
    Ok(problem.map_or(Ok(path), Err))
}

/// The first bytes of an object.
fn read_start(objects: &mut ObjectReader, id: &GitId, bytes_max: u64) -> io::Result<Vec<u8>> {
    objects.read(id, |object| {
        let mut start = Vec::new();
        object.take(bytes_max).read_to_end(&mut start)?;
        io::copy(object, &mut io::sink()).map(|_| start)
    })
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
    let _ = changes::parse_versions(text);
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
    (Authorship { author, time, merged_commits: None }, message.replace('\0', REPLACEMENT))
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
