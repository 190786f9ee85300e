//! Keys of fixed size for paths and folders.
//!
//! If a row were stored under its path, the rows of a path's folders would take space in proportion
//! to the square of the path's length.

use trunkline_model::{BranchNumber, RepoPath};

/// The layout of a key is this byte, the start of its folder's hash, and its own hash.
const TAG: u8 = b'p';
const HASH_START: usize = 8;

/// The key of a path or a folder.
///
/// The key ends in 192 bits of a BLAKE3 hash of the folder's key and the name, so a writer cannot
/// find two paths with the same key. The entries of one folder share the start of their keys, which
/// keeps them together on disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct PathKey([u8; 32]);

impl PathKey {
    pub(crate) const ROOT: PathKey = PathKey(*b"trunkline v1 path key...........");

    /// The root of a branch's own rows, or of the trunk's. No name of a file holds a slash.
    pub(crate) fn root_of(branch: Option<BranchNumber>) -> Self {
        branch.map_or(Self::ROOT, |branch| Self::ROOT.child(format!("/{}", branch.0).as_bytes()))
    }

    /// The key of a path.
    pub fn of(path: &RepoPath) -> Self {
        path.elements().fold(PathKey::ROOT, PathKey::child)
    }

    /// The bytes under which the path's row is stored.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub(crate) fn child(self, name: &[u8]) -> Self {
        let mut key: [u8; 32] = blake3::keyed_hash(&self.0, name).into();
        key[0] = TAG;
        key[1..HASH_START].copy_from_slice(&self.0[HASH_START..][..HASH_START - 1]);
        PathKey(key)
    }
}

/// Visits sorted paths and the folders above them, each exactly once, with every folder before its
/// entries. The work is in proportion to the total length of the paths.
#[derive(Debug, Default)]
pub struct PathWalk {
    branch: Option<BranchNumber>,
    previous: Vec<u8>,
    /// For each element of `previous`: where it ends, and the key of the path up to there.
    levels: Vec<(usize, PathKey)>,
}

impl PathWalk {
    pub(crate) fn on(branch: Option<BranchNumber>) -> Self {
        PathWalk { branch, ..PathWalk::default() }
    }

    /// Moves on to `path`. Returns the folders above `path` that were not visited before, from the
    /// top, and then `path` itself. Each item holds a depth, which is 0 in the root folder, a path
    /// and its key.
    pub fn visit<'a>(
        &mut self,
        path: &'a [u8],
    ) -> impl Iterator<Item = (usize, &'a [u8], PathKey)> {
        let shared = path.iter().zip(&self.previous).take_while(|(new, old)| new == old).count();
        let is_above = |end: usize| end <= shared && path.get(end) == Some(&b'/');
        while self.levels.pop_if(|(end, _)| !is_above(*end)).is_some() {}
        let known = self.levels.len();

        let (mut start, mut key) = self
            .levels
            .last()
            .map_or_else(|| (0, PathKey::root_of(self.branch)), |(end, key)| (end + 1, *key));
        for name in path[start..].split(|byte| *byte == b'/') {
            key = key.child(name);
            self.levels.push((start + name.len(), key));
            start += name.len() + 1;
        }
        self.previous.clear();
        self.previous.extend_from_slice(path);
        let new = self.levels.iter().enumerate().skip(known);
        new.map(move |(depth, (end, key))| (depth, &path[..*end], *key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_walk_visits_each_path_and_folder_once_and_under_its_own_key() {
        let (mut walk, mut visited) = (PathWalk::default(), Vec::new());
        for path in ["a", "a/b/c", "a/b/d", "a/bb/c", "a.b", "ab/c"] {
            for (depth, path, key) in walk.visit(path.as_bytes()) {
                let path = RepoPath::new(path).unwrap();
                assert_eq!((depth + 1, key), (path.elements().count(), PathKey::of(&path)));
                visited.push(path.to_string());
            }
        }
        assert_eq!(visited.join(" "), "a a/b a/b/c a/b/d a/bb a/bb/c a.b ab ab/c");
    }
}
