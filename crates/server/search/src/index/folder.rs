//! The index's folder, and the changes that replace one index with the next.
//!
//! The file `catalog` lists the runs. Nothing is synced: every read compares a checksum, and whatever fails
//! that test is built again.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use itertools::Itertools;
use minicbor::{Decode, Encode};
use parking_lot::{Mutex, MutexGuard, RwLock};
use trunkline_auth::make_private_folder;
use trunkline_model::TrunkId;
use trunkline_protocol::Result;

use super::checked_file::{read_checked, write_checked};
use super::run::BuildSegment;
use super::{Index, Run, Segment, Snapshot, unusable};
use crate::workers::{CORES, map_in_parallel};

const CATALOG: &str = "catalog";

#[derive(Encode, Decode)]
struct Catalog {
    /// Each run's last snapshot and the names of its segments.
    #[n(0)]
    runs: Vec<(Snapshot, Vec<u64>)>,
    #[n(1)]
    snapshots: Vec<Snapshot>,
    /// The trunk that the index was made from. An index that names none counts as another trunk's.
    #[n(2)]
    trunk: Option<TrunkId>,
    #[n(3)]
    unfinished: Option<(Snapshot, Vec<u64>)>,
}

pub(crate) struct IndexFolder {
    trunk: TrunkId,
    data_dir: PathBuf,
    path: PathBuf,
    current: RwLock<Arc<Index>>,
    writing: Mutex<()>,
}

impl IndexFolder {
    pub(crate) fn new(data_dir: &Path, trunk: TrunkId) -> io::Result<Self> {
        make_private_folder(data_dir)?;
        let (data_dir, path) = (data_dir.to_owned(), data_dir.join("search-index"));
        Ok(IndexFolder {
            trunk,
            data_dir,
            path,
            current: RwLock::default(),
            writing: Mutex::default(),
        })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn has_been_used(&self) -> bool {
        self.path.exists()
    }

    pub(crate) fn current(&self) -> Arc<Index> {
        self.current.read().clone()
    }

    /// Reads the runs from the disk, as far as they are intact.
    pub(crate) fn load(&self) {
        let Ok(Catalog { runs, mut snapshots, trunk, unfinished }) =
            read_checked(&self.path.join(CATALOG))
        else {
            return;
        };
        let open = |(through, names): (Snapshot, Vec<u64>)| {
            let open_segment = |name| Segment::open(&self.path, name).map(Arc::new);
            let segments = map_in_parallel(*CORES, names.into_iter(), open_segment);
            let segments = segments.into_iter().try_collect().inspect_err(|cause: &io::Error| {
                tracing::warn!(%cause, "a part of the index is damaged; building it again");
            });
            Some(Run { through, segments: segments.ok()? })
        };
        let (is_own, listed_count) = (trunk == Some(self.trunk), runs.len());
        let runs = Vec::from_iter(runs.into_iter().map_while(open));
        let newest = runs.last().map(|run| run.through);
        snapshots.retain(|snapshot| newest.is_some_and(|newest| snapshot.seq < newest.seq));
        snapshots.extend(newest);
        let unfinished = unfinished.filter(|_| is_own && runs.len() == listed_count).and_then(open);
        let index = Index { runs, snapshots, unfinished };
        // The ids of the lands vouch for all files, but a restored trunk may lack the other's purges.
        if !is_own && index.segments().any(Segment::lacks_purged) {
            tracing::warn!(
                "the index lacks files that another trunk may have purged; starting afresh"
            );
            return;
        }
        *self.current.write() = Arc::new(index);
    }

    /// Starts afresh if the index holds this snapshot, whose land the trunk has lost.
    pub(crate) fn discard_if_holding(&self, lost: Snapshot) {
        let mut current = self.current.write();
        if current.snapshots.contains(&lost)
            || current.unfinished.iter().any(|run| run.through == lost)
        {
            tracing::warn!(seq = %lost.seq, "the trunk has lost an indexed land; starting afresh");
            *current = Arc::default();
        }
    }

    /// Waits until no other writer is left.
    pub(crate) fn writer(&self) -> Result<IndexWriter<'_>> {
        let _writing = self.writing.lock();
        // An operator may have deleted the data folder.
        if !self.path.exists() {
            make_private_folder(&self.data_dir)
                .and_then(|()| fs::create_dir(&self.path))
                .map_err(unusable)?;
        }
        Ok(IndexWriter { folder: self, index: self.current(), _writing })
    }
}

/// The right to change the index. When it is dropped, it deletes the files that the index does not use.
pub(crate) struct IndexWriter<'a> {
    folder: &'a IndexFolder,
    index: Arc<Index>,
    _writing: MutexGuard<'a, ()>,
}

impl IndexWriter<'_> {
    pub(crate) fn index(&self) -> &Index {
        &self.index
    }

    /// Adds the next segments of a run.
    pub(crate) fn append(&mut self, mut run: Run, is_complete: bool) -> Result<()> {
        let mut next = Index::clone(&self.index);
        if let Some(begun) = next.unfinished.take() {
            assert_eq!(begun.through, run.through);
            run.segments.splice(..0, begun.segments);
        }
        if is_complete {
            next.append(run)
        } else {
            next.unfinished = Some(run)
        }
        self.publish(next)
    }

    /// Keeps each run more than twice as large as all later ones together, so that there are few runs.
    pub(crate) fn merge_newest_runs(&mut self, build_segment: BuildSegment<'_>) -> Result<()> {
        let Index { runs, snapshots, unfinished } = &*self.index;
        let is_outgrown = |first: &usize| {
            runs[*first].weight() <= 2 * runs[first + 1..].iter().map(Run::weight).sum::<u64>()
        };
        let Some(first) = (0..runs.len().saturating_sub(1)).find(is_outgrown) else {
            return Ok(());
        };
        let merged = Run::merge(&runs[first..], snapshots, build_segment)?;
        let runs = runs[..first].iter().cloned().chain([merged]).collect();
        self.publish(Index { runs, snapshots: snapshots.clone(), unfinished: unfinished.clone() })
    }

    /// Builds the chosen segments again, from their own versions.
    pub(crate) fn rewrite_segments(
        &mut self,
        is_chosen: impl Fn(&Segment) -> bool,
        build_segment: BuildSegment<'_>,
    ) -> Result<()> {
        let (mut next, mut has_changed) = (Index::clone(&self.index), false);
        let runs = next.runs.iter_mut().chain(&mut next.unfinished);
        for segment in runs.flat_map(|run| &mut run.segments) {
            if is_chosen(segment) {
                *segment = Arc::new(build_segment(segment.versions().collect())?);
                has_changed = true;
            }
        }
        if has_changed { self.publish(next) } else { Ok(()) }
    }

    fn publish(&mut self, next: Index) -> Result<()> {
        let listed =
            |run: &Run| (run.through, run.segments.iter().map(|segment| segment.name).collect());
        let catalog = Catalog {
            runs: next.runs.iter().map(listed).collect(),
            snapshots: next.snapshots.clone(),
            trunk: Some(self.folder.trunk),
            unfinished: next.unfinished.as_ref().map(listed),
        };
        {
            let mut current = self.folder.current.write();
            if !Arc::ptr_eq(&current, &self.index) {
                return Err(unusable("it has just been discarded"));
            }
            self.index = Arc::new(next);
            *current = self.index.clone();
        }
        let path = self.folder.path.join(CATALOG);
        let unfinished = path.with_extension("new");
        write_checked(&unfinished, &catalog)
            .and_then(|()| fs::rename(unfinished, path))
            .map_err(unusable)
    }

    /// Searches that still read a deleted file keep it open.
    pub(crate) fn delete_unused_files(&self) -> io::Result<()> {
        let folder = &self.folder.path;
        let segments =
            self.index.runs.iter().chain(&self.index.unfinished).flat_map(|run| &run.segments);
        let used: HashSet<_> =
            segments.flat_map(|segment| Segment::files(folder, segment.name)).collect();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if !used.contains(&path) && !path.ends_with(CATALOG) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

impl Drop for IndexWriter<'_> {
    fn drop(&mut self) {
        // The next writer tries again.
        let _ = self.delete_unused_files();
    }
}
