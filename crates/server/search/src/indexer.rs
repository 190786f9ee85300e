//! Keeps the index near the head, from the node's first use on.

use std::sync::Arc;
use std::time::Instant;

use itertools::Itertools;
use metrics::gauge;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use trunkline_follower::retry_for_ever;
use trunkline_model::{FileChange, RepoPath, Selection, Seq};
use trunkline_protocol::Result;

use crate::NodeState;
use crate::contents::{CacheSupply, FileSource};
use crate::differences::lost_lands;
use crate::index::{NewVersion, Run, Segment, Snapshot, builder_count};
use crate::limits::FAILURE_PAUSE_FACTOR;

pub(crate) async fn keep_index_current(node: &Arc<NodeState>) {
    on_thread(node, |node| node.index.load()).await;
    node.loaded.cancel();
    let (stop, mut heads) = (&node.upstream.stop, node.head.subscribe());
    stop.run_until_cancelled(node.first_use.cancelled()).await;
    // From now on this node stores contents, so every purge must wait for it, even while it is down.
    let register =
        retry_for_ever("register for purges", || node.upstream.client.report_erased(Vec::new()));
    stop.run_until_cancelled(register).await;
    let mut last_problem = None;
    while !stop.is_cancelled() {
        let (head, began) = (*heads.borrow_and_update(), Instant::now());
        let problem = on_thread(node, move |node| node.update_index(head)).await.err();
        if let Some(error) = problem.as_ref().filter(|_| !stop.is_cancelled()) {
            if last_problem != Some(error.code) {
                tracing::warn!(%error, "cannot update the index, so searches are slower; retrying");
            }
            stop.run_until_cancelled(sleep(FAILURE_PAUSE_FACTOR * began.elapsed())).await;
        }
        last_problem = problem.map(|error| error.code);
        // Each poll counts as a change, so damage is mended on an idle trunk too.
        stop.run_until_cancelled(heads.changed()).await;
    }
}

pub(crate) async fn on_thread<T: Send + 'static>(
    node: &Arc<NodeState>,
    work: impl FnOnce(&NodeState) -> T + Send + 'static,
) -> T {
    let node = node.clone();
    spawn_blocking(move || work(&node)).await.expect("the work does not panic")
}

impl NodeState {
    fn update_index(&self, head: Seq) -> Result<()> {
        let mut writer = self.index.writer()?;
        writer.rewrite_segments(Segment::is_damaged, &|versions| self.build_segment(versions))?;
        let since = writer.index().newest_snapshot();
        let unfinished = writer.index().unfinished_through();
        let newest = unfinished.as_ref().map_or(since, |(through, _)| *through);
        if head > since.seq && head >= newest.seq {
            let (run, is_complete) = self.build_run(since, head, unfinished)?;
            writer.append(run, is_complete)?;
        } else if head < newest.seq
            && self.upstream.wait_for(self.upstream.client.quorum_head())? < newest.seq
        {
            self.index.discard_if_holding(newest);
            return Err(lost_lands());
        }
        gauge!("trunkline_search_text_bytes").set(writer.index().text_bytes() as f64);
        gauge!("trunkline_search_indexed").set(writer.index().newest_snapshot().seq.0 as f64);
        writer.merge_newest_runs(&|versions| self.build_segment(versions))
    }

    /// Indexes the files that differ between a snapshot and a later trunk number, as far as one
    /// segment for each builder goes. Tells whether that has completed the run.
    fn build_run(
        &self,
        since: Snapshot,
        head: Seq,
        unfinished: Option<(Snapshot, RepoPath)>,
    ) -> Result<(Run, bool)> {
        let (begun, done_through) = unfinished.unzip();
        let seq = begun.map_or(head, |begun| begun.seq);
        let page_after =
            |after| self.fetch_differences(seq.into(), since, Selection::everything(), after);
        let first = page_after(done_through.unwrap_or_default())?;
        let (through, mut after) = (Snapshot { seq, land: first.at_id }, first.next);
        if let Some(lost) = begun.filter(|begun| *begun != through) {
            self.index.discard_if_holding(lost);
            return Err(lost_lands());
        }
        let later = std::iter::from_fn(|| {
            Some(page_after(after.take()?).and_then(|page| {
                after = page.next;
                if page.at_id == through.land { Ok(page.items) } else { Err(lost_lands()) }
            }))
        });
        let version = |FileChange { path, file }| NewVersion {
            path,
            seq,
            source: file.and_then(FileSource::upstream),
            is_purged: false,
        };
        [Ok(first.items)].into_iter().chain(later).process_results(|pages| {
            let mut versions = pages.flatten().map(version).peekable();
            let build = |versions: Vec<NewVersion<'_>>| self.build_segment(versions);
            let run = Run::build_part(through, &mut versions, builder_count(), &build)?;
            Ok((run, versions.peek().is_none()))
        })?
    }

    pub(crate) fn build_segment(&self, mut versions: Vec<NewVersion<'_>>) -> Result<Segment> {
        let tombstones = self.tombstones();
        for version in &mut versions {
            let dropped = version.source.take_if(|source| tombstones.covers(source.file.content));
            version.is_purged |= dropped.is_some();
        }
        let sources = versions.iter().filter_map(|version| version.source.as_ref());
        let total_bytes = sources.map(|source| source.file.size).sum();
        let supply = CacheSupply {
            upstream: &self.upstream,
            total_bytes,
            urgent_from: None,
            check_wanted: &|| Ok(()),
        };
        Segment::build(self.index.path(), versions, &supply)
    }
}
