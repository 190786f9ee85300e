//! Finds which added files are deleted files that were renamed, with or without an edit.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::RepoPath;

/// Pairs deleted and added files that have equal contents, and takes them out of both lists. The
/// result maps each new path to its old path.
///
/// Empty files are all equal, so they are paired only if they also have the same name.
pub fn pair_equal_files<File, Content: Eq + Hash>(
    deleted: &mut Vec<(&RepoPath, File)>,
    added: &mut Vec<(&RepoPath, File)>,
    content: impl Fn(&File) -> Content,
    is_empty: impl Fn(&File) -> bool,
) -> HashMap<RepoPath, RepoPath> {
    // Files with the same name are paired first, because a moved folder may hold many equal files.
    let mut sources = pair_by(deleted, added, |path, file| Some((content(file), path.name())));
    sources.extend(pair_by(deleted, added, |_, file| (!is_empty(file)).then(|| content(file))));
    sources
}

fn pair_by<File, Key: Eq + Hash>(
    deleted: &mut Vec<(&RepoPath, File)>,
    added: &mut Vec<(&RepoPath, File)>,
    key: impl Fn(&RepoPath, &File) -> Option<Key>,
) -> HashMap<RepoPath, RepoPath> {
    let mut by_key: HashMap<_, Vec<_>> = HashMap::new();
    for (path, file) in deleted.iter().rev() {
        by_key.entry(key(path, file)).or_default().push(*path);
    }
    by_key.remove(&None);
    let (mut sources, mut used) = (HashMap::new(), HashSet::new());
    added.retain(|(path, file)| {
        let Some(source) = by_key.get_mut(&key(path, file)).and_then(Vec::pop) else { return true };
        sources.insert((*path).clone(), source.clone());
        used.insert(source);
        false
    });
    deleted.retain(|(path, _)| !used.contains(path));
    sources
}

/// A file's path, and the hashes of its distinct lines.
pub struct FileLines {
    path: RepoPath,
    hashes: HashSet<u64>,
}

impl FileLines {
    /// Hashes the lines of `text`.
    pub fn new(path: &RepoPath, text: &[u8]) -> Self {
        let hash = |line| {
            let mut hasher = DefaultHasher::new();
            hasher.write(line);
            hasher.finish()
        };
        let hashes = text.split_inclusive(|byte| *byte == b'\n').map(hash).collect();
        FileLines { path: path.clone(), hashes }
    }

    fn shared_percent(&self, other: &FileLines) -> usize {
        let line_count = self.hashes.len().max(other.hashes.len()).max(1);
        100 * self.hashes.intersection(&other.hashes).count() / line_count
    }
}

/// Pairs files that share at least half their distinct lines, the most alike first. The result maps
/// each new path to its old path. Every added file is compared with every deleted one.
pub fn pair_similar_files(
    deleted: &[FileLines],
    added: &[FileLines],
) -> HashMap<RepoPath, RepoPath> {
    let mut pairs = Vec::new();
    for old in deleted {
        let scored = added.iter().map(|new| (old.shared_percent(new), &old.path, &new.path));
        pairs.extend(scored.filter(|(shared_percent, ..)| *shared_percent >= 50));
    }
    pairs.sort_unstable();
    let (mut sources, mut used) = (HashMap::new(), HashSet::new());
    for (_, from, to) in pairs.into_iter().rev() {
        if !sources.contains_key(to) && used.insert(from) {
            sources.insert(to.clone(), from.clone());
        }
    }
    sources
}
