//! The plain model: for every path, a list of what it held from which number on.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;

use super::contents::Measured;
use crate::content::Content;
use crate::trace::{Change, Mode};

/// Where a file's bytes can be had.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// From the trace.
    Made(Content),
    /// From the Git blob with this id.
    Git(Box<str>),
    /// Nowhere, but they have been measured before.
    Measured(Measured),
}

#[derive(Clone, Copy, Debug)]
pub struct File {
    pub mode: Mode,
    pub size: u64,
    /// An index into [`Model::sources`].
    pub source: usize,
}

/// Oldest first. `None` is a deletion.
type Versions = Vec<(u64, Option<File>)>;

#[derive(Clone, Default)]
pub struct Model {
    paths: BTreeMap<Vec<u8>, Versions>,
    pub sources: Vec<Source>,
    source_indexes: HashMap<Source, usize>,
}

impl Model {
    /// Says what `path` holds from `seq` on. Calls for one path must come in order.
    pub fn set(&mut self, seq: u64, path: &[u8], file: Option<(Mode, u64, Source)>) {
        let file = file.map(|(mode, size, source)| {
            let source = *self.source_indexes.entry(source).or_insert_with_key(|source| {
                self.sources.push(source.clone());
                self.sources.len() - 1
            });
            File { mode, size, source }
        });
        self.paths.entry(path.to_vec()).or_default().push((seq, file));
    }

    pub fn apply(&mut self, seq: u64, changes: &[Change]) {
        for change in changes {
            let file = change.written().map(|(mode, made)| (mode, made.size, Source::Made(made)));
            self.set(seq, change.path.as_bytes(), file);
        }
    }

    pub fn file(&self, seq: u64, path: &[u8]) -> Option<File> {
        held_at(self.paths.get(path)?, seq)
    }

    /// The files in a folder and its subfolders. The empty path is the root.
    pub fn files_below(&self, seq: u64, folder: &[u8]) -> impl Iterator<Item = (&[u8], File)> {
        let below = self.below(folder);
        below.filter_map(move |(path, versions)| Some((path.as_slice(), held_at(versions, seq)?)))
    }

    /// The first number after `base` that touched this path, a folder above it, or a path below it.
    pub fn first_touch(&self, base: u64, path: &[u8]) -> Option<u64> {
        let exact = folders_above(path).chain([path]).filter_map(|path| self.paths.get(path));
        let related = exact.chain(self.below(path).map(|(_, versions)| versions));
        let next = |versions: &Versions| {
            versions.get(versions.partition_point(|(seq, _)| *seq <= base)).map(|(seq, _)| *seq)
        };
        related.filter_map(next).min()
    }

    fn below(&self, folder: &[u8]) -> impl Iterator<Item = (&Vec<u8>, &Versions)> + use<'_> {
        // '0' is the byte after '/'.
        let (from, until) = ([folder, b"/"].concat(), [folder, b"0"].concat());
        self.paths.range::<Vec<u8>, _>(match folder {
            [] => (Bound::Unbounded, Bound::Unbounded),
            _ => (Bound::Included(from), Bound::Excluded(until)),
        })
    }
}

fn held_at(versions: &Versions, seq: u64) -> Option<File> {
    versions[..versions.partition_point(|(since, _)| *since <= seq)].last()?.1
}

/// `a` and `a/b` for `a/b/c`.
pub fn folders_above(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    (0..path.len()).filter(|&end| path[end] == b'/').map(|end| &path[..end])
}
