//! Tells whether what looks like an edit of one file may have put another file in its place.
//!
//! A changeset records a rename only from a path that it deletes to a path that it adds. If it uses the
//! old name again, swaps two files, or moves one over another, it seems to edit them. Only the contents
//! show that, and they cannot tell it from a copy and an edit. So the outcome is a conflict.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use crate::{
    Change, ContentId, FileEntry, FileLines, Mode, NewNames, RepoPath, new_names, shared_last_names,
};

/// Of a changeset's edited files, this many are compared with a file for each of three kinds of nearness.
/// Otherwise each merge across a sweeping edit would fetch two versions of the whole tree.
const NEAREST_EDITS: usize = 32;

/// Contents are read and compared in batches of about this size.
const BATCH_BYTES: u64 = 4 << 20;

/// What a changeset finds under a name, and what it makes of that file.
type Versions = [Option<FileEntry>; 2];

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
    /// Each file, by the name that it had before, if it had one.
    files: BTreeMap<RepoPath, Versions>,
}

/// The old and the new version of a file, and of those with which its changeset could have mixed it up.
pub struct EditAmongOthers {
    own: [FileEntry; 2],
    others: Vec<Versions>,
}

impl ChangedFiles {
    /// Arranges all changes of a changeset, each with the file that it replaces.
    pub fn new(edits: impl IntoIterator<Item = (Change, Option<FileEntry>)>) -> Self {
        let (changes, replaced): (Vec<_>, Vec<_>) = edits.into_iter().unzip();
        let (mut new_names, mut overwritten) = (new_names(&changes), Vec::new());
        let files = changes.into_iter().zip(replaced).map(|(it, old)| (it.path, [old, it.file]));
        let mut files = BTreeMap::from_iter(files);
        for (from, to) in new_names.iter().filter_map(|(from, to)| Some((from, to.as_ref()?))) {
            let Some([old, new]) = files.get_mut(to) else { continue };
            overwritten.extend(old.map(|_| (to.clone(), None)));
            let moved = new.take();
            files.entry(from.clone()).or_default()[1] = moved;
        }
        new_names.extend(overwritten);
        ChangedFiles { new_names, files }
    }

    /// The name that the changeset records for the file that it found at `path`, unless it deletes it.
    pub fn name_after(&self, path: &RepoPath) -> Option<RepoPath> {
        self.new_names.get(path).cloned().unwrap_or_else(|| Some(path.clone()))
    }

    /// Gives `None` unless the changeset finds a file at `path`, and gives it another content.
    pub fn edit_of(&self, path: &RepoPath) -> Option<EditAmongOthers> {
        let [old, new] = *self.files.get(path)?;
        let own = old.zip(new).filter(|(old, new)| old.content != new.content)?.into();
        let (mut others, mut edited) = (Vec::new(), Vec::new());
        for (name, other) in self.files.iter().filter(|(name, _)| *name != path) {
            let gaps = crossings(own, *other).map(|[from, to]| from.size.abs_diff(to.size));
            let Some(size_gap) = gaps.min() else { continue };
            let is_copy = crossings(own, *other).any(|[from, to]| from.content == to.content);
            match is_copy || other.contains(&None) {
                true => others.push(*other),
                false => edited.push((nearness(path, name), size_gap, *other)),
            }
        }
        for kind in 0..3 {
            if edited.len() > NEAREST_EDITS {
                edited.select_nth_unstable_by_key(NEAREST_EDITS, |(nearness, size_gap, _)| {
                    (Reverse(nearness.get(kind).copied()), *size_gap)
                });
            }
            others.extend(edited.drain(..NEAREST_EDITS.min(edited.len())).map(|(.., it)| it));
        }
        Some(EditAmongOthers { own, others })
    }
}

/// How many first names, and how many last names, two paths share. The third kind of nearness is size.
fn nearness(one: &RepoPath, other: &RepoPath) -> [usize; 2] {
    let first = one.elements().zip(other.elements()).take_while(|(one, other)| one == other);
    [first.count(), shared_last_names(one, other)]
}

/// The steps by which `old` could have become the other file, or the other file could have become `new`.
fn crossings(
    [old, new]: [FileEntry; 2],
    [before, after]: Versions,
) -> impl Iterator<Item = [FileEntry; 2]> {
    // A copy of the file's own version offers no other account of the change.
    let left = after.filter(|it| it.content != new.content).map(|after| [old, after]);
    let came = before.filter(|it| it.content != old.content).map(|before| [before, new]);
    left.into_iter().chain(came).filter(|[from, to]| {
        from.size.abs_diff(to.size) < 2 * from.size.min(to.size)
            && (from.content == to.content || may_be_text(from) && may_be_text(to))
    })
}

fn may_be_text(file: &FileEntry) -> bool {
    file.size > 0 && !file.is_chunked() && file.mode != Mode::Gitlink
}

/// Whether the edit's new version may be another file than its old one.
///
/// That is so if another file's new version is as close to the old one, or its old version is as close
/// to the new one, unless that file's own two versions are as close to each other.
pub async fn may_be_mixed_up<Texts: FileTexts>(
    texts: &mut Texts,
    EditAmongOthers { own, others }: &EditAmongOthers,
) -> Result<bool, Texts::Error> {
    let mut others = others.iter().peekable();
    while others.peek().is_some() {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let mut files = HashSet::<_>::from_iter(own.iter().copied().filter(may_be_text));
        while let Some(other) = others.next_if(|_| bytes < BATCH_BYTES) {
            for file in other.iter().flatten().filter(|it| may_be_text(it) && files.insert(**it)) {
                bytes += file.size;
            }
            batch.push(*other);
        }
        let lines = texts.lines(&Vec::from_iter(files)).await?;
        if batch.into_iter().any(|other| offers_another_account(&lines, *own, other)) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn offers_another_account(
    lines: &HashMap<ContentId, FileLines>,
    own: [FileEntry; 2],
    other @ [before, after]: Versions,
) -> bool {
    let texts =
        |[from, to]: [FileEntry; 2]| Some([lines.get(&from.content)?, lines.get(&to.content)?]);
    let distance = |step @ [from, to]: [FileEntry; 2]| match from.content == to.content {
        true => Some(0),
        false => texts(step).and_then(|[from, to]| Some(1 + from.distance(to)?)),
    };
    let other_edit = before.zip(after).map(Into::into);
    let (own_distance, other_distance) = (distance(own), other_edit.and_then(distance));
    let is_closer = |across: &usize| {
        own_distance.is_none_or(|own| *across <= own)
            && other_distance.is_none_or(|other| *across < other)
    };
    // Lines also pass one way between files that stay, as a version does from staging to production.
    let both_stay = || {
        let both = texts(own).zip(other_edit.and_then(texts));
        own_distance.and(other_distance).and(both).is_some_and(|(own, other)| {
            FileLines::keeps_own_line(own, other) || FileLines::keeps_own_line(other, own)
        })
    };
    match Vec::from_iter(crossings(own, other).filter_map(distance).filter(is_closer))[..] {
        [] => false,
        [across] => across == 0 || !both_stay(),
        _ => true,
    }
}
