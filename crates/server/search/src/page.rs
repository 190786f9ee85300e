//! Answers one request: searches files in path order until the page is full or its time is up.

use std::time::Instant;

use itertools::{EitherOrBoth, Itertools};
use metrics::counter;
use parking_lot::Mutex;
use trunkline_admission::Budget;
use trunkline_grep::{Grep, LineWindow, Scanned};
use trunkline_model::RepoPath;
use trunkline_protocol::{Error, MatchedFile, Result, SearchCursor, SearchPage, SearchRequest};

use crate::NodeState;
use crate::contents::{BatchReader, CacheSupply, FileSource, error_in_file, next_batch};
use crate::index::PathRange;
use crate::limits::{PAGE_BYTES, PAGE_TIME, PAGE_TIME_MAX, SEARCH_THREADS_MAX};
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
    let grep = Grep::new(&request.query)?;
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
    let supply = CacheSupply { upstream: &node.upstream, total_bytes, check_wanted: &check_wanted };
    let mut page = PageBuilder::new(request, began);
    while candidates.peek().is_some() {
        if page.should_end(&page.room, 0) {
            return Ok(SearchPage {
                land: position.land,
                files: page.files,
                next: Some(page.cursor),
            });
        }
        let batch = next_batch(&mut candidates, |(_, source)| Some(source));
        let reader = BatchReader::prefetch(&supply, batch.iter().map(|(_, source)| source))?;
        if !page.add_batch(&grep, &reader, &batch, threads)? {
            return Ok(SearchPage {
                land: position.land,
                files: page.files,
                next: Some(page.cursor),
            });
        }
    }
    // The file that an earlier page has begun may lie beyond this page of differences.
    let next =
        differences.next.clone().map(|done_through| SearchCursor { done_through, ..page.cursor });
    Ok(SearchPage { land: position.land, files: page.files, next })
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
        }
    }

    /// Every page searches at least one file, so that a search always ends.
    fn should_end(&self, room: &LineWindow, begun_count: usize) -> bool {
        room.is_full() || self.searched_count + begun_count > 0 && self.began.elapsed() > PAGE_TIME
    }

    /// Searches the files, and tells whether the page has taken all of them.
    fn add_batch(
        &mut self,
        grep: &Grep,
        reader: &BatchReader<'_>,
        batch: &[Candidate<'_>],
        threads: usize,
    ) -> Result<bool> {
        // The threads share this copy only to know when to stop.
        let room = Mutex::new(self.room);
        let wanted = (0..batch.len()).take_while(|begun| !self.should_end(&room.lock(), *begun));
        let results = map_in_parallel(threads, wanted, |position| {
            let (path, source) = &batch[position];
            let begun = self.cursor.unfinished.as_ref().filter(|(begun, _)| begun == *path);
            let window = LineWindow { after_line: begun.map_or(0, |(_, line)| *line), ..self.room };
            let file = reader.open(source.clone(), |_: &[u8]| Ok(()));
            let scanned =
                grep.scan(path, &mut grep.interruptible(file, || reader.check_wanted()), window);
            match &scanned {
                Ok(scanned) => drop(take_room(&mut room.lock(), path, scanned)),
                Err(_) => room.lock().lines_left = 0,
            }
            scanned.map_err(|cause| error_in_file(path, cause))
        });
        let (is_whole, searched) = (results.len() == batch.len(), &batch[..results.len()]);
        counter!("trunkline_search_read_files_total").increment(searched.len() as u64);
        counter!("trunkline_search_read_bytes_total")
            .increment(searched.iter().map(|(_, source)| source.file.size).sum());
        for ((path, _), scanned) in batch.iter().zip(results) {
            if self.room.is_full() || !self.add_file(path, scanned?) {
                return Ok(false);
            }
        }
        Ok(is_whole)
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
