//! Tells whether what looks like an edit of one file may have put another file in its place.
//!
//! A changeset records a rename only from a path that it deletes to a path that it adds. If it uses the
//! old name again, swaps two files, or moves one over another, it seems to edit them. Only the contents
//! show that, and they cannot tell it from a copy and an edit. So the outcome is a conflict.

use std::collections::{HashMap, HashSet};

use crate::{Change, ContentId, FileEntry, FileLines, Mode, NewNames, RepoPath, new_names};

/// A file is compared with this many written files on each side of its size, and with as many deleted
/// files on each side of its path. This bounds the reads for a large changeset.
const NEIGHBOURS_PER_SIDE: usize = 8;

/// A source of the contents that [`may_be_mixed_up`] compares.
pub trait FileTexts {
    /// A failure to read.
    type Error;

    /// The lines of these small files. A content that is purged or lost is left out.
    fn lines(
        &mut self,
        files: &[FileEntry],
    ) -> impl Future<Output = Result<HashMap<ContentId, FileLines>, Self::Error>> + Send;
}

/// The changes of one changeset, arranged for following files through it.
pub struct ChangedFiles {
    new_names: NewNames,
    /// Each written file, by the name that it had before.
    outcomes: HashMap<RepoPath, FileEntry>,
    /// The keys of `outcomes`, in the order of [`size_and_content`].
    by_size: Vec<RepoPath>,
    /// The deleted files that have no new name, in path order.
    removed: Vec<RepoPath>,
}

impl ChangedFiles {
    /// Arranges all changes of a changeset.
    pub fn new(changes: &[Change]) -> Self {
        let (new_names, mut removed) = (new_names(changes), Vec::new());
        let written = changes.iter().filter_map(|it| Some((it.path.clone(), it.file?)));
        let mut outcomes = HashMap::<_, _>::from_iter(written);
        for (from, to) in &new_names {
            match to.as_ref().and_then(|to| outcomes.remove(to)) {
                Some(file) => outcomes.extend([(from.clone(), file)]),
                None => removed.push(from.clone()),
            }
        }
        let mut by_size = Vec::from_iter(outcomes.keys().cloned());
        by_size.sort_by_cached_key(|path| (size_and_content(outcomes[path]), path.clone()));
        removed.sort_unstable();
        ChangedFiles { new_names, outcomes, by_size, removed }
    }

    /// The name that the changeset records for the file that it found at `path`, unless it deletes it.
    pub fn name_after(&self, path: &RepoPath) -> Option<RepoPath> {
        self.new_names.get(path).cloned().unwrap_or_else(|| Some(path.clone()))
    }

    /// What the changeset writes under [that name](Self::name_after).
    pub fn outcome(&self, path: &RepoPath) -> Option<FileEntry> {
        self.outcomes.get(path).copied()
    }

    /// The former names of the files that are likeliest to be mixed up with `old`, the file at `path`.
    pub fn neighbours(&self, path: &RepoPath, old: FileEntry) -> Vec<RepoPath> {
        let is_smaller =
            |it: &RepoPath| size_and_content(self.outcomes[it]) < size_and_content(old);
        let written = around(&self.by_size, self.by_size.partition_point(is_smaller));
        let removed = around(&self.removed, self.removed.partition_point(|it| it < path));
        written.iter().chain(removed).filter(|it| *it != path).cloned().collect()
    }
}

/// In this order, a file's exact copy is its nearest neighbour.
fn size_and_content(file: FileEntry) -> (u64, ContentId) {
    (file.size, file.content)
}

fn around(paths: &[RepoPath], index: usize) -> &[RepoPath] {
    &paths[index.saturating_sub(NEIGHBOURS_PER_SIDE)..paths.len().min(index + NEIGHBOURS_PER_SIDE)]
}

/// Whether `new` may be another file than `old`, although a changeset makes one of the other. `others`
/// holds the old and the new version of each of its [neighbours](ChangedFiles::neighbours).
///
/// That is so if a neighbour's new version is as close to `old` as `new` is, or its old version is as
/// close to `new` as `old` is, unless the neighbour's own two versions are as close to each other.
pub async fn may_be_mixed_up<Texts: FileTexts>(
    texts: &mut Texts,
    [old, new]: [FileEntry; 2],
    others: &[[Option<FileEntry>; 2]],
) -> Result<bool, Texts::Error> {
    let mut crossings = Vec::new();
    for other @ [before, after] in others.iter().filter(|_| old.content != new.content) {
        // A copy of the file's own version offers no other account of the change.
        let left = after.filter(|it| it.content != new.content).map(|after| [old, after]);
        let came = before.filter(|it| it.content != old.content).map(|before| [before, new]);
        let possible = left.into_iter().chain(came).filter(have_similar_sizes);
        crossings.extend(possible.map(|crossing| (crossing, *other)));
    }
    if crossings.is_empty() {
        return Ok(false);
    }
    let files = crossings.iter().flat_map(|(_, other)| *other).flatten().chain([old, new]);
    let is_text =
        |file: &FileEntry| file.size > 0 && !file.is_chunked() && file.mode != Mode::Gitlink;
    let files = Vec::from_iter(HashSet::<_>::from_iter(files.filter(is_text)));
    let lines = texts.lines(&files).await?;
    let distance = |[from, to]: [FileEntry; 2]| match from.content == to.content {
        true => Some(0),
        false => Some(1 + lines.get(&from.content)?.distance(lines.get(&to.content)?)?),
    };
    let own = distance([old, new]);
    Ok(crossings.into_iter().any(|(crossing, [before, after])| {
        let Some(across) = distance(crossing) else { return false };
        let other = before.zip(after).and_then(|versions| distance(versions.into()));
        own.is_none_or(|own| across <= own) && other.is_none_or(|other| across < other)
    }))
}

fn have_similar_sizes([one, other]: &[FileEntry; 2]) -> bool {
    one.size.abs_diff(other.size) < 2 * one.size.min(other.size)
}
