//! Blame, worked out beside the contents when it is first asked for, and remembered.
//!
//! It walks back from the newest version, and stops when every line has its land or when it meets
//! a version whose blame it remembers. So after one more land, blame costs one more diff.
//!
//! A version that is purged or too large is skipped. Its lines count as written by the next version,
//! and the answer says so.

mod tracker;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_admission::Permit;
use trunkline_model::{ChangesetId, FileEntry, ObjectId, PathEntry, RepoPath, Seq};
use trunkline_protocol::{
    Blame, BlameRequest, Error, ErrorCode, LogRequest, MissingVersion, ObjectRequester, Result,
    Summary,
};

use crate::diff::line_count;
use crate::{DIFF_BYTES_PER_TEXT_BYTE, Hunk, Repo, diff_lines};
use tracker::Tracker;

/// A larger version is skipped.
const FILE_BYTES_MAX: u64 = 8 << 20;
const CACHE_BYTES: u64 = 64 << 20;
const PAGE_REVISIONS: u32 = 1024;
/// Versions are fetched and compared in runs of at most this size, several runs at a time.
const RUN_BYTES: u64 = 2 << 20;
const RUN_VERSIONS: usize = 64;
const RUNS_AT_ONCE: usize = 8;
/// The memory for one missing version, with its share of the response.
const MISSING_VERSION_BYTES: usize = 256;

/// The land that wrote a version, and the file's path then. Its number alone is used again if an
/// operator gives the land up, and its id alone may also be that of a land on another branch.
/// The last part counts the tombstones, because a purge changes the blame of later versions.
type Key = (Seq, ChangesetId, RepoPath, usize);

pub(crate) struct BlameCache(Cache<Key, Arc<Blame>, BySize>);

#[derive(Clone)]
struct BySize;

impl Weighter<Key, Arc<Blame>> for BySize {
    fn weight(&self, _: &Key, blame: &Arc<Blame>) -> u64 {
        let lands: usize = blame.lands.iter().map(|land| 512 + land.header.variable_bytes()).sum();
        let missing = size_of_val(blame.missing_versions.as_deref().unwrap_or_default());
        (256 + size_of_val(&blame.lines[..]) + lands + missing) as u64
    }
}

impl Default for BlameCache {
    fn default() -> Self {
        BlameCache(Cache::with_weighter(1024, CACHE_BYTES, BySize))
    }
}

struct Version {
    key: Key,
    summary: Summary,
    file: FileEntry,
}

/// The memory for one land in a blame: as it is, and twice more while the response is encoded.
fn land_bytes(land: &Summary) -> usize {
    3 * (size_of::<Summary>() + land.header.variable_bytes())
}

/// A purge may overtake a blame. The next attempt knows its tombstone, and leaves that version out.
fn retry_if_purged(error: Error) -> Error {
    match error.code {
        ErrorCode::Purged => {
            Error::unavailable("a version of the file has just been purged; try again")
        }
        _ => error,
    }
}

impl Repo {
    /// Which land wrote each line of a file.
    pub async fn blame(&self, request: BlameRequest) -> Result<Arc<Blame>> {
        let tombstones = self.tombstones()?;
        let (mut versions, mut next) = self.versions(request.clone(), tombstones.len()).await?;
        let newest = versions.first().filter(|version| version.file.size <= FILE_BYTES_MAX);
        let Some(Version { key, file, .. }) = newest else {
            let BlameRequest { at, path } = request;
            let named = self.revision_text(at).await?;
            return Err(Error::not_found(match self.find(at, &path).await? {
                Some(PathEntry::Folder) => format!("{path:?} is a folder; name a file in it"),
                _ => format!("{named} has no file {path:?} of up to 8 MiB"),
            }));
        };
        let (key, file) = (key.clone(), *file);
        if tombstones.covers(file.content) {
            return Err(Error::purged(file.content));
        }
        if let Some(known) = self.node.blames.0.get(&key) {
            return Ok(known);
        }
        let line_count = line_count(&self.text(file).await?);
        let budget = &self.context().budget;
        budget.keep(budget.reserve(line_count * Tracker::LINE_BYTES).await?);
        let mut tracker = Tracker::new(line_count);
        let (mut lands, mut missing) = (Vec::new(), BTreeMap::new());
        while !tracker.is_done() {
            // The first of these versions is always readable.
            let (mut counted_as, count) = (Seq::ZERO, versions.len());
            versions.retain(|Version { file, summary: Summary { seq, .. }, .. }| {
                let (seq, is_purged) = (*seq, tombstones.covers(file.content));
                if is_purged || file.size > FILE_BYTES_MAX {
                    missing.insert(seq, MissingVersion { seq, counted_as, is_purged });
                    return false;
                }
                counted_as = seq;
                true
            });
            budget.keep(budget.try_reserve((count - versions.len()) * MISSING_VERSION_BYTES)?);
            let remembered =
                |(index, it): (_, &Version)| Some((index, self.node.blames.0.get(&it.key)?));
            let known = versions.iter().enumerate().find_map(remembered);
            versions.truncate(known.as_ref().map_or(usize::MAX, |(index, _)| index + 1));
            // The first version of all is compared with nothing.
            let start = (known.is_none() && next.is_none()).then_some(None);
            let files: Vec<_> = versions.iter().map(|it| Some(it.file)).chain(start).collect();

            let (runs, at_once) = runs(&files);
            let mut runs = stream::iter(runs).map(|run| self.compare(run)).buffered(at_once);
            let mut compared = versions.iter();
            while !tracker.is_done()
                && let Some((run, _memory)) = runs.try_next().await.map_err(retry_if_purged)?
            {
                for (hunks, Version { summary, .. }) in run.iter().zip(&mut compared) {
                    if tracker.step_back(summary.seq, hunks) {
                        budget.keep(budget.try_reserve(land_bytes(summary))?);
                        lands.push(summary.clone());
                    }
                }
            }
            if let Some((_, known)) = known {
                tracker.finish_with(&known.lines);
                missing.extend(known.missing_versions.iter().flatten().map(|it| (it.seq, *it)));
                let named: HashSet<_> = tracker.lines.iter().collect();
                for land in known.lands.iter().filter(|land| named.contains(&land.seq)) {
                    budget.keep(budget.try_reserve(land_bytes(land))?);
                    lands.push(land.clone());
                }
            } else if let Some(request) = next.take().filter(|_| !tracker.is_done()) {
                let older;
                (older, next) = self.versions(request, tombstones.len()).await?;
                versions = versions.pop().into_iter().chain(older).collect();
            }
        }
        let named: HashSet<_> = lands.iter().map(|land| land.seq).collect();
        missing.retain(|_, version| named.contains(&version.counted_as));
        let missing_versions = (!missing.is_empty()).then(|| missing.into_values().rev().collect());
        let blame = Arc::new(Blame { file, lines: tracker.lines, lands, missing_versions });
        self.node.blames.0.insert(key, blame.clone());
        Ok(blame)
    }

    /// Some versions of a file, newest first, and where its history may go on.
    async fn versions(
        &self,
        BlameRequest { at, path }: BlameRequest,
        tombstone_count: usize,
    ) -> Result<(Vec<Version>, Option<BlameRequest>)> {
        let request = LogRequest { from: at, path: path.clone(), limit: PAGE_REVISIONS };
        let _page = self.reserve_log_page(&request).await?;
        let (mut versions, mut next) = (Vec::new(), None);
        for revision in self.service().path_revisions(self.context(), request).await? {
            let Some(file) = revision.file else {
                return Ok((versions, None));
            };
            let (seq, is_renamed) = (revision.summary.seq, revision.source.is_some());
            let key = (seq, revision.summary.id, path.clone(), tombstone_count);
            next = Some(BlameRequest {
                at: Seq(seq.0 - 1),
                path: revision.source.unwrap_or_else(|| path.clone()),
            });
            versions.push(Version { key, summary: revision.summary, file });
            if is_renamed {
                break;
            }
        }
        Ok((versions, next))
    }

    /// How each of these versions differs from the next, which is older. The permit covers the hunks.
    async fn compare(&self, run: Vec<Option<FileEntry>>) -> Result<(Vec<Vec<Hunk>>, Permit)> {
        let text_bytes: usize = run.iter().flatten().map(|file| file.size as usize).sum();
        let budget = self.context().budget.clone();
        let memory = budget.reserve(DIFF_BYTES_PER_TEXT_BYTE * text_bytes).await?;
        let (large, small): (Vec<&FileEntry>, Vec<_>) =
            run.iter().flatten().partition(|file| file.is_chunked());
        let ids: HashSet<ObjectId> = small.iter().map(|file| file.content.into()).collect();
        let packed = self.objects(ids.into_iter().collect(), ObjectRequester::Client).try_concat();
        let (packed, mut texts) = (packed.await.map_err(Error::of_landed_object)?, HashMap::new());
        for file in large {
            texts.insert(ObjectId::from(file.content), self.text(*file).await?);
        }
        let compare = move || {
            for object in packed {
                let unpacked =
                    object.unpack().map_err(|damage| Error::unavailable(damage.to_string()))?;
                texts.insert(object.id, unpacked.plain);
            }
            let lost = || Error::unavailable("a version did not arrive; try again");
            let text = |file: &Option<FileEntry>| match file {
                Some(file) => {
                    texts.get(&file.content.into()).map(|text| &text[..]).ok_or_else(lost)
                }
                None => Ok(&[][..]),
            };
            let diffs =
                run.array_windows().map(|[new, old]| diff_lines(text(old)?, text(new)?, &budget));
            Ok((diffs.collect::<Result<_>>()?, memory))
        };
        self.context().compute(compare).await
    }

    async fn text(&self, file: FileEntry) -> Result<Bytes> {
        let pieces: Vec<_> = self.read_file(file).await?.try_collect().await?;
        Ok(pieces.concat().into())
    }
}

/// Cuts the versions into runs, and says how many runs may be compared at once. Each run begins
/// with the version that ended the last.
fn runs(files: &[Option<FileEntry>]) -> (Vec<Vec<Option<FileEntry>>>, usize) {
    let largest = files.iter().flatten().map(|file| file.size).max().unwrap_or(0);
    let length = ((RUN_BYTES / largest.max(1)) as usize).clamp(1, RUN_VERSIONS);
    let run = |start: usize| files[start..files.len().min(start + length + 1)].to_vec();
    let at_once = RUNS_AT_ONCE / largest.div_ceil(RUN_BYTES).max(1) as usize;
    ((0..files.len().saturating_sub(1)).step_by(length).map(run).collect(), at_once)
}
