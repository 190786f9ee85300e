//! Answers one request: searches files in path order until the page is full or its time is up.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::Instant;

use itertools::{EitherOrBoth, Itertools};
use metrics::counter;
use parking_lot::Mutex;
use trunkline_admission::{Budget, Permit};
use trunkline_grep::{Grep, LineWindow, Scanned};
use trunkline_model::RepoPath;
use trunkline_protocol::{Error, MatchedFile, Result, SearchCursor, SearchPage, SearchRequest};
use trunkline_repo::unless_purged;

use crate::NodeState;
use crate::contents::{BatchReader, CacheSupply, FileSource, error_in_file, next_batch};
use crate::index::PathRange;
use crate::limits::{
    PAGE_BYTES, PAGE_PATIENCE, PAGE_PURGED_FILES_MAX, PAGE_TIME, PAGE_TIME_MAX, SEARCH_THREADS_MAX,
    UNCHARGED_LINE_BYTES,
};
use crate::workers::{CORES, map_in_parallel};

/// A file that may match.
type Candidate<'a> = (&'a RepoPath, FileSource<'a>);

pub(crate) fn search(
    node: &NodeState,
    budget: &Budget,
    request: &SearchRequest,
) -> Result<SearchPage> {
    let began = Instant::now();
    let position = request.position.expect("`Repo::search` has filled it in");
    let reserve = |bytes| node.upstream.wait_for(async { Ok(budget.reserve(bytes).await?) });
    let grep = reserve(Grep::compile_bytes(&request.query))
        .and_then(|_memory| Grep::new(&request.query))?;
    node.first_use.cancel();

    let index = node.index.current();
    let snapshot = index.nearest_snapshot(position.near);
    let differences = node.differences_for(request, position.land, snapshot)?;
    // Beyond this page of differences, it is not known which of the index's files still hold.
    let range = PathRange {
        selection: &request.query.selection,
        after: &request.after.done_through,
        through: differences.next.as_ref(),
    };
    let done_count = differences.items.partition_point(|change| change.path <= *range.after);
    let changes = &differences.items[done_count..];
    let threads = SEARCH_THREADS_MAX.min(*CORES);
    let tombstones = node.tombstones();
    let mut candidates = index
        .candidates(snapshot, grep.required(), &range, threads)?
        .merge_join_by(changes, |(path, _), change| (*path).cmp(&change.path))
        .filter_map(|found| match found {
            EitherOrBoth::Left(unchanged) => Some(unchanged),
            EitherOrBoth::Both(_, change) | EitherOrBoth::Right(change) => {
                Some((&change.path, FileSource::upstream(change.file?)?))
            }
        })
        .filter(|(path, source)| grep.includes(path) && !tombstones.covers(source.file.content))
        .peekable();

    let check_wanted = || {
        budget.check_cancelled()?;
        if began.elapsed() > PAGE_TIME_MAX { Err(too_slow()) } else { Ok(()) }
    };
    let total_bytes = changes.iter().filter_map(|change| Some(change.file?.size)).sum();
    let urgent_from = Some(began + PAGE_PATIENCE);
    let supply = CacheSupply {
        upstream: &node.upstream,
        total_bytes,
        urgent_from,
        check_wanted: &check_wanted,
    };
    let mut page = PageBuilder::new(request, began);
    let is_unchanged = |path: &&RepoPath| changes.binary_search_by(|it| it.path.cmp(path)).is_err();
    let changed = changes.iter().filter(|it| tombstones.covers_file(it.file)).map(|it| &it.path);
    let purged =
        index.purged_files(snapshot, &tombstones, &range).filter(is_unchanged).chain(changed);
    page.purged.extend(purged.filter(|path| *path > range.after && grep.includes(path)).cloned());

    let mut is_cut = false;
    while !is_cut && candidates.peek().is_some() {
        is_cut = page.should_end(&page.room, 0) || {
            let batch = next_batch(&mut candidates, |(_, source)| Some(source));
            let reader = BatchReader::prefetch(&supply, batch.iter().map(|(_, source)| source))?;
            !page.add_batch(&Scanner { grep: &grep, reader, threads, reserve: &reserve }, &batch)?
        };
    }
    let next = match is_cut {
        true => Some(page.cursor),
        // The file that an earlier page has begun may lie beyond this page of differences.
        false => differences
            .next
            .clone()
            .map(|done_through| SearchCursor { done_through, ..page.cursor }),
    };
    let is_passed = |path: &RepoPath| next.as_ref().is_none_or(|next| *path <= next.done_through);
    let purged =
        Vec::from_iter(page.purged.into_iter().filter(is_passed).take(PAGE_PURGED_FILES_MAX));
    let purged = (!purged.is_empty()).then_some(purged);
    Ok(SearchPage { land: position.land, files: page.files, next, purged })
}

/// What the files of one batch are searched with.
struct Scanner<'a> {
    grep: &'a Grep,
    reader: BatchReader<'a>,
    threads: usize,
    /// Charges memory to the caller.
    reserve: &'a (dyn Fn(usize) -> Result<Permit> + Sync),
}

fn too_slow() -> Error {
    Error::too_large(format!(
        "the search has made no progress for {} s; simplify the pattern, search fewer files, or try \
         again when the cluster is less busy",
        PAGE_TIME_MAX.as_secs()
    ))
}

struct PageBuilder {
    began: Instant,
    room: LineWindow,
    searched_count: usize,
    files: Vec<MatchedFile>,
    cursor: SearchCursor,
    /// This may go beyond the cursor.
    purged: BTreeSet<RepoPath>,
}

impl PageBuilder {
    fn new(request: &SearchRequest, began: Instant) -> Self {
        let lines_left = request.limit.max(1) as usize;
        let room = LineWindow { after_line: 0, lines_left, bytes_left: PAGE_BYTES };
        PageBuilder {
            began,
            room,
            searched_count: 0,
            files: Vec::new(),
            cursor: request.after.clone(),
            purged: BTreeSet::new(),
        }
    }

    /// Every page searches at least one file, so that a search always ends.
    fn should_end(&self, room: &LineWindow, begun_count: usize) -> bool {
        room.is_full() || self.searched_count + begun_count > 0 && self.began.elapsed() > PAGE_TIME
    }

    /// Searches the files, and tells whether the page has taken all of them.
    fn add_batch(&mut self, scanner: &Scanner<'_>, mut batch: &[Candidate<'_>]) -> Result<bool> {
        while !batch.is_empty() && !self.should_end(&self.room, 0) {
            let results = self.scan_some(scanner, batch, UNCHARGED_LINE_BYTES);
            let searched;
            (searched, batch) = batch.split_at(results.len());
            counter!("trunkline_search_read_files_total").increment(searched.len() as u64);
            counter!("trunkline_search_read_bytes_total")
                .increment(searched.iter().map(|(_, source)| source.file.size).sum());
            for (candidate @ (path, source), mut scanned) in searched.iter().zip(results) {
                if self.room.is_full() {
                    return Ok(false);
                }
                if scanned.as_ref().is_err_and(|cause| cause.kind() == ErrorKind::OutOfMemory) {
                    let _memory = (scanner.reserve)(Grep::scan_bytes(source.file.size))?;
                    let again =
                        self.scan_some(scanner, std::slice::from_ref(candidate), usize::MAX);
                    let Some(again) = again.into_iter().next() else { return Ok(false) };
                    scanned = again;
                }
                let scanned = unless_purged(scanned.map_err(|cause| error_in_file(path, cause)))?;
                self.purged.extend(scanned.is_none().then(|| RepoPath::clone(path)));
                if !self.add_file(path, scanned.unwrap_or_default()) {
                    return Ok(false);
                }
            }
        }
        Ok(batch.is_empty())
    }

    /// Searches the first of these files, until the page should end or a file has failed.
    fn scan_some(
        &self,
        Scanner { grep, reader, threads, .. }: &Scanner<'_>,
        files: &[Candidate<'_>],
        line_bytes_max: usize,
    ) -> Vec<io::Result<Scanned>> {
        // The threads share this copy only to know when to stop.
        let room = Mutex::new(self.room);
        let wanted = (0..files.len()).take_while(|begun| !self.should_end(&room.lock(), *begun));
        map_in_parallel(*threads, wanted, |position| {
            let (path, source) = &files[position];
            let begun = self.cursor.unfinished.as_ref().filter(|(begun, _)| begun == *path);
            let window = LineWindow { after_line: begun.map_or(0, |(_, line)| *line), ..self.room };
            let file = reader.open(source.clone(), |_: &[u8]| Ok(()));
            let mut file = grep.interruptible(file, || reader.check_wanted());
            let scanned = grep.scan_short_lines(path, &mut file, window, line_bytes_max);
            match &scanned {
                Ok(scanned) => drop(take_room(&mut room.lock(), path, scanned)),
                Err(_) => room.lock().lines_left = 0,
            }
            scanned
        })
    }

    /// Tells whether the page has taken all of the file's lines. The page must have some room.
    fn add_file(&mut self, path: &RepoPath, mut scanned: Scanned) -> bool {
        self.searched_count += 1;
        let fitting_count = take_room(&mut self.room, path, &scanned);
        let is_whole = !scanned.is_cut && fitting_count == scanned.lines.len();
        scanned.lines.truncate(fitting_count);
        match scanned.lines.last() {
            Some(last) if !is_whole => self.cursor.unfinished = Some((path.clone(), last.number)),
            _ => {
                self.cursor.done_through = path.clone();
                self.cursor.unfinished.take_if(|(begun, _)| *begun <= *path);
            }
        }
        if scanned.is_found {
            self.files.push(MatchedFile { path: path.clone(), lines: scanned.lines });
        }
        is_whole
    }
}

/// Takes the room for what was found in a file, and tells how many of its lines fit.
fn take_room(room: &mut LineWindow, path: &RepoPath, scanned: &Scanned) -> usize {
    if scanned.is_found && scanned.lines.is_empty() {
        room.take(path, b"");
    }
    scanned.lines.iter().take_while(|line| room.take(path, &line.text)).count()
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use bytes::Bytes;
    use trunkline_model::{Mode, ObjectId, Revision, pack_content};
    use trunkline_protocol::SearchQuery;

    use super::*;
    use crate::contents::ObjectSupply;

    /// A regional cache that has heard of a purge before the search node.
    struct PurgingSupply;

    impl ObjectSupply for PurgingSupply {
        fn fetch(&self, ids: Vec<ObjectId>) -> Result<HashMap<ObjectId, Bytes>> {
            Err(Error::purged(ids[0]))
        }

        fn check_wanted(&self) -> Result<()> {
            Ok(())
        }

        fn forget(&self, _: ObjectId) {}
    }

    #[test]
    fn a_file_that_is_purged_during_a_search_is_named_and_passed() {
        let request = SearchRequest::new(SearchQuery::new("secret"), Revision::EMPTY);
        let (path, file) = (RepoPath::new("key").unwrap(), pack_content(b"secret", Mode::File).0);
        let batch = [(&path, FileSource::upstream(file).unwrap())];
        let scanner = Scanner {
            grep: &Grep::new(&request.query).unwrap(),
            reader: BatchReader::prefetch(&PurgingSupply, batch.iter().map(|it| &it.1)).unwrap(),
            threads: 1,
            reserve: &|bytes| Ok(Budget::unlimited().try_reserve(bytes)?),
        };
        let mut page = PageBuilder::new(&request, Instant::now());
        assert!(page.add_batch(&scanner, &batch).unwrap());
        assert_eq!((page.purged.first(), &page.cursor.done_through), (Some(&path), &path));
    }
}
