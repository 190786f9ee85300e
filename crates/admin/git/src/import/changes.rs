//! The files in which a commit differs from its parent.
//!
//! `git diff-tree` walks two trees side by side, and relies on their order. Some old programs wrote
//! trees whose names are unsorted or repeated. For those, it reports deletions of files that still
//! exist, so such a commit is compared by its whole list of files. So is a commit whose tree gives one
//! name to both a file and a folder.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;

use trunkline_git_format::tree::EntryKind;
use trunkline_model::Mode;

use super::repository::{DiffRecord, GitId, ObjectReader, Repository};

/// A file's mode, and the id of its blob or of its submodule's commit.
pub(super) type Version = (Mode, GitId);

/// The files that one commit has at one path.
#[derive(Default, PartialEq)]
pub(super) struct FilesAtPath {
    /// There are several only if the commit's trees repeat the path.
    pub(super) versions: Vec<Version>,
    /// Whether the path is that of a file, and other files lie beneath it.
    pub(super) is_also_folder: bool,
}

/// One path before and after a commit.
pub(super) struct PathChange {
    pub(super) path: Vec<u8>,
    pub(super) old: FilesAtPath,
    pub(super) new: FilesAtPath,
}

impl PathChange {
    pub(super) fn of_record(record: DiffRecord) -> io::Result<Self> {
        let [old, new] = parse_versions(&record.summary)?
            .map(|it| FilesAtPath { versions: Vec::from_iter(it), is_also_folder: false });
        Ok(PathChange { path: record.path, old, new })
    }
}

/// Reads the old and the new version from `:old-mode new-mode old-id new-id status`.
pub(super) fn parse_versions(summary: &str) -> io::Result<[Option<Version>; 2]> {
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

/// Whether a commit's root and these of its subfolders are in order.
pub(super) fn are_trees_in_order(
    objects: &mut ObjectReader,
    commit: &GitId,
    subfolders: impl Iterator<Item = GitId>,
) -> io::Result<bool> {
    for id in subfolders.chain([commit.tree_of_commit()]) {
        let mut tree = Vec::new();
        objects.read(&id, |object| object.read_to_end(&mut tree))?;
        if !is_in_order(&tree, commit.0.len() / 2) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether each entry has a single name of its own, which sorts after the one before it.
fn is_in_order(mut tree: &[u8], id_bytes: usize) -> bool {
    let (mut previous, mut names) = (Vec::new(), HashSet::new());
    while let Some(end) = tree.iter().position(|byte| *byte == 0) {
        let mut fields = tree[..end].splitn(2, |byte| *byte == b' ');
        let (Some(mode), Some(name)) = (fields.next(), fields.next()) else { return false };
        let mode = str::from_utf8(mode).ok().and_then(|it| u32::from_str_radix(it, 8).ok());
        // Git sorts a folder as if its name ended in a slash.
        let is_folder = mode.is_some_and(|mode| mode & 0o170000 == 0o040000);
        let key = [name, if is_folder { b"/" } else { b"" }].concat();
        if name.contains(&b'/') || key <= previous || !names.insert(name) {
            return false;
        }
        (previous, tree) = (key, tree.get(end + 1 + id_bytes..).unwrap_or_default());
    }
    true
}

/// Compares the whole lists of files.
pub(super) fn compare_lists(
    repository: &Repository,
    commit: &GitId,
    parent: Option<&GitId>,
) -> io::Result<Vec<PathChange>> {
    let mut old =
        parent.map(|id| versions_by_path(repository, id)).transpose()?.unwrap_or_default();
    let mut new = versions_by_path(repository, commit)?;
    let paths = BTreeSet::from_iter(old.keys().chain(new.keys()).cloned());
    let changes = paths.into_iter().map(|path| PathChange {
        old: old.remove(&path).unwrap_or_default(),
        new: new.remove(&path).unwrap_or_default(),
        path,
    });
    Ok(changes.filter(|change| change.old != change.new).collect())
}

fn versions_by_path(
    repository: &Repository,
    commit: &GitId,
) -> io::Result<BTreeMap<Vec<u8>, FilesAtPath>> {
    let mut files = BTreeMap::<_, FilesAtPath>::new();
    for line in repository.list_files(commit)? {
        let unexpected = || io::Error::other(format!("git listed \"{}\"", line.escape_ascii()));
        let (version, path) = parse_listed(&line).ok_or_else(unexpected)?;
        let versions = &mut files.entry(path.to_vec()).or_default().versions;
        if !versions.contains(&version) {
            versions.push(version);
        }
    }
    let is_folder = |path: &&Vec<u8>| {
        let prefix = [path, &b"/"[..]].concat();
        files.range(prefix.clone()..).next().is_some_and(|(next, _)| next.starts_with(&prefix))
    };
    for path in Vec::from_iter(files.keys().filter(is_folder).cloned()) {
        files.entry(path).and_modify(|it| it.is_also_folder = true);
    }
    Ok(files)
}

fn parse_listed(line: &[u8]) -> Option<(Version, &[u8])> {
    let tab = line.iter().position(|byte| *byte == b'\t')?;
    let [mode, _, id] = Vec::from_iter(str::from_utf8(&line[..tab]).ok()?.split(' '))[..] else {
        return None;
    };
    let EntryKind::File(mode) = EntryKind::from_octal(mode.as_bytes())? else { return None };
    Some(((mode, GitId(id.into())), &line[tab + 1..]))
}
