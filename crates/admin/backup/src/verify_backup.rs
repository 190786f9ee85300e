//! Checks a backup by reading everything that a restore would read.

use std::io;

use crate::chain::ChainEnd;
use crate::contents::{ObjectSource, StoreArea};
use crate::named_files::{self, BranchNames, NamedFile};
use crate::segments::read_segment;
use crate::verify::Verification;
use crate::{Backup, OnProgress, VerifyRecord, VerifyReport, voided};

impl Backup {
    /// Reads and checks the backup, as far as `record` calls for that. Only saving the record can fail.
    pub async fn verify(
        &self,
        mut record: VerifyRecord,
        on_progress: OnProgress<'_>,
    ) -> io::Result<VerifyReport> {
        let lands = record.lands.plan(self.seq().0);
        let mut check = Verification::new(record, &lands, on_progress);
        check.damage.extend(self.index_damage.clone());
        match self.tombstones().await {
            Ok(tombstones) => check.tombstones = tombstones,
            // Without the tombstones, each purged content would look lost.
            Err(error) => {
                check.note("the record of purges", error);
                return Ok(check.finish(self.seq()));
            }
        }
        // Segments are found by their ends, which the earliest indexes hold without a checksum.
        let land_ends = self.index.segments.iter().map(|segment| segment.through.seq.0);
        let event_ends = self.index.drafts.segments.iter().map(|segment| segment.through);
        if !([0].into_iter().chain(land_ends).is_sorted_by(u64::lt)
            && [0].into_iter().chain(event_ends).is_sorted_by(u64::lt))
        {
            check.damage.push("the index lists its segments out of order".into());
        }
        let mut branches = BranchNames::default();
        for span in lands {
            let mut tip = ChainEnd::ROOT;
            for segment in &self.index.segments {
                if span.contains(segment.through.seq.0)
                    && let Some(run) = check.read(read_segment(&self.store, tip, segment)).await
                {
                    self.verify_contents(
                        &mut check,
                        named_files::of_lands(tip.seq, &run),
                        &branches,
                    )
                    .await;
                    check.count_lands(tip.seq, &run);
                }
                tip = segment.through;
            }
            check.end_span(span, |record| &mut record.lands)?;
        }
        for segment in &self.index.releases {
            if let Some(entries) = check.read(self.read_release_segment(segment)).await {
                branches.follow(entries.iter().map(|entry| &entry.event));
                self.verify_contents(&mut check, named_files::of_releases(&entries), &branches)
                    .await;
            }
        }
        for span in check.record.draft_events.plan(self.draft_event_count()) {
            let mut after = 0;
            for segment in &self.index.drafts.segments {
                if span.contains(segment.through)
                    && let Some(entries) = check.read(self.read_draft_segment(after, segment)).await
                {
                    let files = named_files::of_drafts(&entries, self.index.drafts.week);
                    self.verify_contents(&mut check, files, &branches).await;
                }
                after = segment.through;
            }
            check.end_span(span, |record| &mut record.draft_events)?;
        }
        check.read(voided::read(&self.store, &self.index.voided_lists)).await;
        check.read(self.index.admin.read(&self.store)).await;
        for lost in self.index.lost.0.iter().filter(|lost| lost.week.is_none()) {
            check.damage.push(format!("{}: the cluster had lost its content", lost.name));
        }
        Ok(check.finish(self.seq()))
    }

    async fn verify_contents(
        &self,
        check: &mut Verification<'_>,
        files: Vec<NamedFile<'_>>,
        branches: &BranchNames,
    ) {
        let store = &self.store.reading_older_keys();
        let source = |week| ObjectSource::Store(StoreArea { store, week });
        let mut failures = check.read_contents(&self.index.lost.held(files), source).await;
        if failures.is_empty() {
            return;
        }
        if let Some(is_deletable) = check.read(self.deletable()).await {
            failures.retain(|(file, _)| !is_deletable(file.id(), file.week));
        }
        check.note_files(failures, branches);
    }
}
