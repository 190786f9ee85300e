//! Asks Git which added files are renames or copies, so that history can follow them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;
use std::{io, thread};

use trunkline_model::{LandCost, RepoPath};

use super::commit::Commit;
use super::repository::{DiffRecord, Repository, TreeDiffer, process_count};

/// Searching all files takes Git about 10 µs per file in the tree, for every commit that adds a
/// file. Beyond this many files the search would take longer than the rest of an import by far.
const FULL_SEARCH_FILES_MAX: u64 = 25_000;
/// The same for the files times the commits. If one commit in five adds a file, the search takes
/// about a minute at this limit.
const FULL_SEARCH_FILE_VISITS_MAX: u64 = 50_000_000;
/// Git compares at most the square of this number of pairs of files in one commit. If there are
/// more pairs, it first drops the unchanged files, and then finds only files with equal contents.
const RENAME_LIMIT: &str = "-l5000";
/// How many paths one command line names. A path can have 4 KiB.
const PATHS_AT_ONCE: usize = 256;
/// The edited files of a commit choose their sources again only if that takes at most this many
/// comparisons. Each comparison starts a Git process.
const COMPARISONS_MAX: usize = 128;
/// The paths of this many files fit in one land, however long they are.
const UNSPLIT_FILES_MAX: usize = 7000;

/// Which files Git considers as the source of a copy. Renames are always detected.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopySearch {
    /// Every file of the parent commit, as `git log --follow` does. This is slow in a large tree.
    AllFiles,
    /// Only the files that the same commit changes.
    ChangedFiles,
}

impl CopySearch {
    /// The default for a history whose newest commit has this many files. `commits` includes those
    /// that have landed already, so that an interrupted import goes on as it began.
    pub(super) fn for_history(files: u64, commits: u64) -> Self {
        let is_cheap =
            files <= FULL_SEARCH_FILES_MAX && files * commits <= FULL_SEARCH_FILE_VISITS_MAX;
        if is_cheap { Self::AllFiles } else { Self::ChangedFiles }
    }
}

/// A pool of Git processes that detect renames and copies.
pub(super) struct SourceFinders {
    repository: Repository,
    differs: Vec<TreeDiffer>,
}

impl SourceFinders {
    pub(super) fn new(repository: &Repository, search: CopySearch) -> io::Result<Self> {
        let mut options = vec!["--find-copies", RENAME_LIMIT, "--diff-filter=RC"];
        options.extend((search == CopySearch::AllFiles).then_some("--find-copies-harder"));
        let differs = (0..process_count()).map(|_| TreeDiffer::new(repository, &options));
        Ok(SourceFinders {
            repository: repository.clone(),
            differs: differs.collect::<io::Result<_>>()?,
        })
    }

    /// Sets the source of each added file that Git takes for a rename or a copy.
    pub(super) fn note_sources(&mut self, commits: &mut [Commit]) -> io::Result<()> {
        let may_have_sources = |commit: &&mut Commit| {
            commit.first_parent.is_some() && commit.files.iter().any(|file| file.is_added)
        };
        let queue = Mutex::new(commits.iter_mut().filter(may_have_sources));
        let next = || queue.lock().expect("taking a commit does not panic").next();
        let work = |differ: &mut TreeDiffer| {
            std::iter::from_fn(next)
                .try_for_each(|commit| note_sources_of(commit, &self.repository, differ))
        };
        thread::scope(|scope| {
            let workers =
                Vec::from_iter(self.differs.iter_mut().map(|it| scope.spawn(|| work(it))));
            workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
        })
    }
}

/// Git pairs all of a commit's files at once, and avoids giving two files one deleted source.
/// `git log --follow` seeks the source of one file by itself. So each file chooses again, among the
/// sources that Git has given to any file. A very large commit keeps Git's pairs.
fn note_sources_of(
    commit: &mut Commit,
    repository: &Repository,
    differ: &mut TreeDiffer,
) -> io::Result<()> {
    let Some(parent) = &commit.first_parent else { return Ok(()) };
    let records = differ.diff(&commit.id, Some(parent))?;
    let pairs = Vec::from_iter(records.iter().filter_map(Pair::new));
    // For each content, its sources in Git's order, and whether the commit deletes each.
    let mut by_content = HashMap::<_, BTreeMap<&[u8], bool>>::new();
    for pair in &pairs {
        *by_content.entry(pair.old).or_default().entry(pair.source).or_default() |= pair.is_rename;
    }
    let edited_count = pairs.iter().filter(|pair| pair.old != pair.new).count();
    let rename_count = pairs.iter().filter(|pair| pair.is_rename).count();
    let comparison_count = edited_count * rename_count.div_ceil(PATHS_AT_ONCE);
    let (mut sources, may_be_split) = (HashMap::new(), may_be_split(commit));
    for pair in &pairs {
        let source = if may_be_split || (pair.old != pair.new && comparison_count > COMPARISONS_MAX)
        {
            pair.source.to_vec()
        } else if pair.old == pair.new {
            let rank = |(path, is_deleted): &(&&[u8], &bool)| {
                u8::from(**is_deleted) + u8::from(file_name(path) == file_name(pair.path))
            };
            let best = by_content[&pair.old].iter().rev().max_by_key(rank);
            best.expect("the pair's own source is listed").0.to_vec()
        } else {
            source_of_edited(pair, &pairs, |option, paths| {
                let records = repository.diff_of_paths(parent, &commit.id, option, paths)?;
                Ok(records.into_iter().find(|record| record.path == pair.path))
            })?
        };
        sources.insert(pair.path, source);
    }
    for file in commit.files.iter_mut().filter(|file| file.is_added) {
        // A source with an invalid name was skipped, so it has no history to follow.
        file.source = sources.get(file.path.as_bytes()).and_then(|path| RepoPath::new(path).ok());
    }
    Ok(())
}

/// Whether the commit may land in parts. An older program may have landed the first parts with Git's
/// pairs, and the trunk recognizes a part only if it is sent again with the same sources.
fn may_be_split(commit: &Commit) -> bool {
    let paths = || commit.files.iter().map(|file| &file.path).chain(&commit.possible_deletions);
    // The other half leaves room for the folders of a prefix.
    let rows_max = LandCost::MAX.rows as usize / 2;
    paths().count() > UNSPLIT_FILES_MAX
        || paths().map(|path| path.elements().count()).sum::<usize>() > rows_max
}

/// `find` gives the file's record if Git compares some paths with an option.
fn source_of_edited(
    pair: &Pair<'_>,
    pairs: &[Pair<'_>],
    find: impl Fn(&str, &[&[u8]]) -> io::Result<Option<DiffRecord>>,
) -> io::Result<Vec<u8>> {
    // Git prefers a deleted source to any other.
    let percent_min = if pair.is_rename { pair.percent } else { 0 };
    let is_taken = |other: &&Pair<'_>| other.is_rename && other.source != pair.source;
    let taken = Vec::from_iter(pairs.iter().filter(is_taken).map(|other| other.source));
    let mut followed = None;
    for taken in taken.chunks(PATHS_AT_ONCE) {
        // `--follow` searches the whole tree, so it runs only if a taken source may be as good.
        let best = find("--find-renames", &[taken, &[pair.path]].concat())?;
        if best.as_ref().and_then(Pair::new).is_some_and(|best| best.percent >= percent_min) {
            followed = find("--follow", &[pair.path])?.and_then(|record| record.source);
            break;
        }
    }
    Ok(followed.unwrap_or_else(|| pair.source.to_vec()))
}

/// A file, and the source that Git has given it.
struct Pair<'a> {
    path: &'a [u8],
    source: &'a [u8],
    /// The source's id, and the digits of its mode that tell a file from a link.
    old: (&'a str, &'a str),
    /// The same for the file.
    new: (&'a str, &'a str),
    /// Set for one of the files that come from a deleted source.
    is_rename: bool,
    /// How similar the two are.
    percent: u8,
}

impl<'a> Pair<'a> {
    fn new(record: &'a DiffRecord) -> Option<Self> {
        let fields = Vec::from_iter(record.summary.trim_start_matches(':').split(' '));
        let [old_mode, new_mode, old_id, new_id, status] = fields[..] else { return None };
        Some(Pair {
            path: &record.path,
            source: record.source.as_ref()?,
            old: (old_id, old_mode.get(..2)?),
            new: (new_id, new_mode.get(..2)?),
            is_rename: status.starts_with('R'),
            percent: status.get(1..)?.parse().ok()?,
        })
    }
}

fn file_name(path: &[u8]) -> Option<&[u8]> {
    path.rsplit(|byte| *byte == b'/').next()
}
