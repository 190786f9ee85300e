//! Tells whether what looks like an edit of one file may have put another file in its place.
//!
//! A changeset records a rename only from a path that it deletes to a path that it adds. If it uses the
//! old name again, swaps two files, or moves one over another, it seems to edit them. Only the contents
//! show that, and they cannot tell it from a copy and an edit. So the outcome is a conflict.
//!
//! A file is compared with every other file of its changeset. All files that a merge asks about are
//! compared in one pass, which reads the others in batches and keeps none of them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::similarity::LineSet;
use crate::{Change, ContentId, FileEntry, FileLines, Mode, NewNames, RepoPath, Seq, new_names};

/// One pass keeps the lines of files of about this size in memory. Further files need another pass.
const PASS_BYTES: u64 = 64 << 20;

/// No file is merged that has more than a third of this size.
const TEXT_BYTES_MAX: u64 = 48 << 20;

/// Contents are read and compared in batches of about this size.
const BATCH_BYTES: u64 = 4 << 20;

/// What a changeset finds under a name, and what it makes of that file.
type Versions = [Option<FileEntry>; 2];

/// An old and a new version of a file.
type Edit = [FileEntry; 2];

type Lines = HashMap<ContentId, FileLines>;

/// A source of the contents that [`ChangedFiles::may_be_mixed_up`] compares.
pub trait FileTexts {
    /// A failure to read.
    type Error;

    /// The lines of these files. A content that is purged or lost is left out. So may a chunked one be,
    /// which then counts as similar to any text of about its size.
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
    questions: Mutex<Questions>,
}

#[derive(Default)]
struct Questions {
    /// The edited files that the next pass judges too.
    expected: BTreeSet<RepoPath>,
    /// Whether each file that has been judged may be mixed up.
    answers: HashMap<RepoPath, bool>,
}

/// The lands that one merge has read, and the files that it follows through them.
#[derive(Default)]
pub struct CrossedLands {
    lands: BTreeMap<Seq, Arc<ChangedFiles>>,
    /// Every name that those files are known to have had.
    names: HashSet<RepoPath>,
}

impl CrossedLands {
    /// Announces files that will be followed, so that a land is read once for all of them.
    pub fn expect<'a>(&mut self, paths: impl IntoIterator<Item = &'a RepoPath>) {
        self.names.extend(paths.into_iter().cloned());
        self.lands.values().for_each(|changed| changed.expect_and_rename(&mut self.names));
    }

    /// The changes of a land that has been read.
    pub fn get(&self, land: Seq) -> Option<Arc<ChangedFiles>> {
        self.lands.get(&land).cloned()
    }

    /// Keeps the changes of a land.
    pub fn insert(&mut self, land: Seq, changed: ChangedFiles) -> Arc<ChangedFiles> {
        changed.expect_and_rename(&mut self.names);
        self.lands.entry(land).or_insert(Arc::new(changed)).clone()
    }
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
        ChangedFiles { new_names, files, questions: Mutex::default() }
    }

    /// The name that the changeset records for the file that it found at `path`, unless it deletes it.
    pub fn name_after(&self, path: &RepoPath) -> Option<RepoPath> {
        self.new_names.get(path).cloned().unwrap_or_else(|| Some(path.clone()))
    }

    /// Announces files that [`Self::may_be_mixed_up`] will be asked about. This changes no answer.
    pub fn expect<'a>(&self, paths: impl IntoIterator<Item = &'a RepoPath>) {
        let Questions { expected, answers } = &mut *self.questions();
        let is_open =
            |path: &&RepoPath| self.edit_of(path).is_some() && !answers.contains_key(*path);
        expected.extend(paths.into_iter().filter(is_open).cloned());
    }

    /// Like [`Self::expect`], and adds the files' new names to `names`, for the changesets after this one.
    pub fn expect_and_rename(&self, names: &mut HashSet<RepoPath>) {
        self.expect(&*names);
        let renamed = Vec::from_iter(names.iter().filter_map(|it| self.new_names.get(it)?.clone()));
        names.extend(renamed);
    }

    /// Whether the new version of the file at `path` may be another file than its old one.
    ///
    /// That is so if another file's new version is as close to the old one, or its old version is as close
    /// to the new one, unless that file's own two versions are as close to each other.
    pub async fn may_be_mixed_up<Texts: FileTexts>(
        &self,
        texts: &mut Texts,
        path: &RepoPath,
    ) -> Result<bool, Texts::Error> {
        let paths = self.next_pass(path);
        if !paths.is_empty() {
            let edits = Vec::from_iter(paths.iter().filter_map(|path| self.edit_of(path)));
            let mixed_up = self.mixed_up_among(texts, &edits).await?;
            let answers = paths.into_iter().zip(edits.iter().map(|it| mixed_up.contains(it)));
            self.questions().answers.extend(answers);
        }
        Ok(self.questions().answers.get(path) == Some(&true))
    }

    fn questions(&self) -> MutexGuard<'_, Questions> {
        self.questions.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives `None` unless the changeset finds a file at `path`, and gives it another content.
    fn edit_of(&self, path: &RepoPath) -> Option<Edit> {
        let [old, new] = *self.files.get(path)?;
        Some(old.zip(new).filter(|(old, new)| old.content != new.content)?.into())
    }

    /// The edited files to judge along with `path`, if that one needs judging.
    fn next_pass(&self, path: &RepoPath) -> Vec<RepoPath> {
        self.expect([path]);
        let expected = &mut self.questions().expected;
        let (mut paths, mut bytes) = (Vec::from_iter(expected.take(path)), 0);
        while !paths.is_empty()
            && bytes < PASS_BYTES
            && let Some(next) = expected.pop_first()
        {
            bytes += text_bytes(&self.files[&next]);
            paths.push(next);
        }
        paths
    }

    async fn mixed_up_among<Texts: FileTexts>(
        &self,
        texts: &mut Texts,
        edits: &[Edit],
    ) -> Result<HashSet<Edit>, Texts::Error> {
        let edits = Vec::from_iter(HashSet::<_>::from_iter(edits.iter().copied()));
        let sizes = sizes_of(edits.iter());
        let (mut others, mut seen) = (Vec::from_iter(self.files.values().copied()), HashSet::new());
        others.retain(|other| {
            let is_only_own = matches!(edits[..], [own] if own.map(Some) == *other);
            may_cross(&sizes, other) && !is_only_own && seen.insert(*other)
        });
        let (mut lines, mut mixed_up) = (Lines::new(), HashSet::new());
        if others.is_empty() {
            return Ok(mixed_up);
        }
        for batch in batches(&Vec::from_iter(edits.iter().map(|it| it.map(Some)))) {
            lines.extend(texts.lines(&unread(batch, &lines)).await?);
        }
        // A large binary file is recognized only by its id, so no other file is read for its sake.
        let is_text = |file: &FileEntry| {
            lines.get(&file.content).is_some_and(|it| !it.views[1].hashes().is_empty())
        };
        let sizes = sizes_of(edits.iter().filter(|edit| edit.iter().any(is_text)));
        let indexes = [0, 1].map(|view| EditIndex::new(&edits, &lines, view));
        for batch in batches(&others) {
            let texts_near =
                Vec::from_iter(batch.iter().copied().filter(|it| may_cross(&sizes, it)));
            let unread = unread(&texts_near, &lines);
            lines.extend(texts.lines(&unread).await?);
            for index in &indexes {
                mixed_up.extend(batch.iter().flat_map(|other| index.explained_by(*other, &lines)));
            }
            let is_unread =
                |file: &FileEntry| file.is_chunked() && !lines.contains_key(&file.content);
            for other in texts_near.iter().filter(|it| it.iter().flatten().any(is_unread)) {
                let is_in_doubt = |edit: &&Edit| {
                    crossings(**edit, *other).any(|[from, to]| is_unread(&from) != is_unread(&to))
                };
                mixed_up.extend(edits.iter().filter(is_in_doubt));
            }
            for file in unread {
                lines.remove(&file.content);
            }
        }
        Ok(mixed_up)
    }
}

/// Finds the edits that another file could explain, so that it need not be compared with all of them.
struct EditIndex<'a> {
    edits: &'a [Edit],
    /// Which of the [views](FileLines::views) of the texts is compared.
    view: usize,
    /// How far apart the two versions of each edit are.
    distances: Vec<Option<usize>>,
    by_content: HashMap<ContentId, Vec<usize>>,
    /// A text that is at most `n` lines from a version has one of any `n + 1` lines of that version. So
    /// each edit is listed under that many of the rarest lines of its old version, and of its new one.
    by_line: [HashMap<u64, Vec<usize>>; 2],
}

impl<'a> EditIndex<'a> {
    fn new(edits: &'a [Edit], lines: &Lines, view: usize) -> Self {
        let mut counts = HashMap::<u64, usize>::new();
        for line in lines.values().flat_map(|it| it.views[view].hashes()) {
            *counts.entry(*line).or_default() += 1;
        }
        let distances = Vec::from_iter(edits.iter().map(|edit| distance(lines, view, *edit)));
        let mut index = EditIndex {
            edits,
            view,
            distances,
            by_content: HashMap::new(),
            by_line: Default::default(),
        };
        for (at, edit) in edits.iter().enumerate() {
            for (file, by_line) in edit.iter().zip(&mut index.by_line) {
                index.by_content.entry(file.content).or_default().push(at);
                let Some(text) = lines.get(&file.content) else { continue };
                let mut rarest = text.views[view].hashes().to_vec();
                rarest.sort_by_cached_key(|line| counts[line]);
                // Texts that are alike share at least half of their lines.
                rarest
                    .truncate(index.distances[at].unwrap_or(usize::MAX).min(rarest.len() / 2 + 1));
                rarest.into_iter().for_each(|line| by_line.entry(line).or_default().push(at));
            }
        }
        index
    }

    /// The edits of which `other` offers another account.
    fn explained_by(&self, other @ [before, after]: Versions, lines: &Lines) -> Vec<Edit> {
        let other_distance = before.zip(after).and_then(|it| distance(lines, self.view, it.into()));
        let is_explained = |at: &usize| {
            let distance = |step| crossing_distance(lines, self.view, step, self.edits[*at]);
            crossings(self.edits[*at], other).filter_map(distance).any(|across| {
                self.distances[*at].is_none_or(|own| across <= own)
                    && other_distance.is_none_or(|other| across < other)
            })
        };
        self.edits_near(other, lines)
            .into_iter()
            .filter(is_explained)
            .map(|at| self.edits[at])
            .collect()
    }

    fn edits_near(&self, [before, after]: Versions, lines: &Lines) -> Vec<usize> {
        let mut found = Vec::new();
        for (file, by_line) in [after, before].into_iter().zip(&self.by_line) {
            let Some(FileEntry { content, .. }) = file else { continue };
            let hashes =
                lines.get(&content).into_iter().flat_map(|it| it.views[self.view].hashes());
            let lists =
                hashes.filter_map(|it| by_line.get(it)).chain(self.by_content.get(&content));
            found.extend(lists.flatten());
        }
        found.sort();
        found.dedup();
        found
    }
}

/// The sizes of the edits' old versions, and of their new ones.
fn sizes_of<'a>(edits: impl Iterator<Item = &'a Edit> + Clone) -> [BTreeSet<u64>; 2] {
    [0, 1].map(|side| edits.clone().map(|edit| edit[side].size).collect())
}

/// Whether `other` may have [`crossings`] with an edit of these sizes.
fn may_cross(sizes: &[BTreeSet<u64>; 2], other: &Versions) -> bool {
    sizes.iter().zip(other.iter().rev()).any(|(sizes, file)| {
        file.is_some_and(|it| sizes.range(it.size / 3..=it.size * 3).next().is_some())
    })
}

fn text_bytes(versions: &Versions) -> u64 {
    versions.iter().flatten().filter(|it| may_be_text(it)).map(|it| it.size).sum()
}

fn batches(files: &[Versions]) -> Vec<&[Versions]> {
    let mut bytes = 0;
    let fills_a_batch = |versions: &Versions| {
        bytes = bytes % BATCH_BYTES + text_bytes(versions);
        bytes >= BATCH_BYTES
    };
    files.split_inclusive(fills_a_batch).collect()
}

fn unread(batch: &[Versions], lines: &Lines) -> Vec<FileEntry> {
    let mut seen = HashSet::new();
    let texts = batch.iter().flatten().flatten().copied().filter(may_be_text);
    texts.filter(|it| !lines.contains_key(&it.content) && seen.insert(it.content)).collect()
}

/// The steps by which `old` could have become the other file, or the other file could have become `new`.
fn crossings([old, new]: Edit, [before, after]: Versions) -> impl Iterator<Item = Edit> {
    // A copy of the file's own version offers no other account of the change.
    let left = after.filter(|it| it.content != new.content).map(|after| [old, after]);
    let came = before.filter(|it| it.content != old.content).map(|before| [before, new]);
    left.into_iter().chain(came).filter(|[from, to]| {
        from.size.abs_diff(to.size) < 2 * from.size.min(to.size)
            && (from.content == to.content || may_be_text(from) && may_be_text(to))
    })
}

fn may_be_text(file: &FileEntry) -> bool {
    (1..=TEXT_BYTES_MAX).contains(&file.size) && file.mode != Mode::Gitlink
}

/// Gives 0 for equal contents, and one more than the number of differing lines for texts that are alike.
fn distance(lines: &Lines, view: usize, step @ [from, to]: Edit) -> Option<usize> {
    if from.content == to.content {
        return Some(0);
    }
    let [from, to] = texts_of(lines, view, step)?;
    from.likeness(to)?;
    Some(1 + from.distance(to)?)
}

/// Like [`distance`], for a step that competes with a file's `own` edit.
///
/// What two texts share may be only a licence, or may only look like a header or like comments. Such
/// texts count if they share more lines than the file's own versions do.
fn crossing_distance(lines: &Lines, view: usize, step: Edit, own: Edit) -> Option<usize> {
    let has_alike_code = |step| distance(lines, 0, step).is_some();
    match distance(lines, view, step) {
        Some(across) if view == 0 || has_alike_code(step) => return Some(across),
        // A file that gains or loses a licence shares more lines with other files than with itself.
        None if view == 1 && has_alike_code(own) => return None,
        _ => {}
    }
    let [from, to] = texts_of(lines, view, step)?;
    let kept = texts_of(lines, view, own).map_or(0, |[old, new]| old.shared_count(new));
    Some(1 + from.distance(to).filter(|_| from.shared_count(to) > kept)?)
}

fn texts_of(lines: &Lines, view: usize, [from, to]: Edit) -> Option<[&LineSet; 2]> {
    Some([lines.get(&from.content)?, lines.get(&to.content)?].map(|it| &it.views[view]))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;
    use crate::pack_content;

    /// Gives each text only once.
    struct Texts(HashMap<ContentId, String>);

    impl FileTexts for Texts {
        type Error = &'static str;

        async fn lines(&mut self, files: &[FileEntry]) -> Result<Lines, Self::Error> {
            let take = |file: &FileEntry| {
                let text = self.0.remove(&file.content).ok_or("a text is read twice")?;
                Ok((file.content, FileLines::new(text.as_bytes())))
            };
            files.iter().map(take).collect()
        }
    }

    #[test]
    fn each_text_is_read_once_for_all_expected_files() {
        let mut texts = Texts(HashMap::new());
        let mut file = |number: u32, ending: &str| {
            let text = format!("a {number}\nb {number}\n{ending}\n");
            let file = pack_content(text.as_bytes(), Mode::File).0;
            texts.0.insert(file.content, text);
            file
        };
        let path = |number: u32| number.to_string().parse::<RepoPath>().unwrap();
        // Files 0 and 1 trade places, and those from 50 on are new.
        let changed = ChangedFiles::new((0..100).map(|number| {
            let new = file(if number < 2 { 1 - number } else { number }, "new");
            (Change::write(path(number), new), (number < 50).then(|| file(number, "old")))
        }));
        changed.expect(&Vec::from_iter((1..20).map(path)));
        for (number, path) in (1..20).map(|number| (number, path(number))) {
            let answer = pin!(changed.may_be_mixed_up(&mut texts, &path))
                .poll(&mut Context::from_waker(Waker::noop()));
            assert_eq!(answer, Poll::Ready(Ok(number == 1)));
        }
    }
}
