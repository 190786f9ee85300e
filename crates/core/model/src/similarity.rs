//! Finds which added files are deleted files that were renamed and edited.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hasher};

use crate::RepoPath;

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
