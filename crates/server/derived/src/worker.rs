//! Drives one deriver: keeps it up with the head, and backfills its gap in between.

use std::cmp::max_by_key;
use std::io;
use std::sync::Arc;

use tokio::time::{Instant, sleep, timeout};
use trunkline_database::damaged;
use trunkline_model::Seq;
use trunkline_state::{LandRecord, StateInfo, Tables, scan_lands};

use crate::checkpoints::{IntervalEnd, Position, interval_end, next_checkpoint};
use crate::cursor::{Cursor, Gap};
use crate::deriver::{Derivation, Deriver, Progress};
use crate::limits::{COPY_PAUSES, HEAD_STEPS_PER_BACKFILL, IDLE_CHECK_INTERVAL, RETRY_PAUSE};
use crate::store::{Batch, KeySpace};
use crate::tree_copy::{TreePeers, collect_offers, copy_nodes};
use crate::{Derived, LandSource, trees};

/// The background job of one kind of derived data.
pub struct Worker {
    derived: Derived,
    deriver: Arc<dyn Deriver>,
    /// Lasts to the next step only if the current step continues it.
    fast_forward: Option<Run>,
    steps_since_backfill: u64,
    /// How often copying has been tried for the store in use, and when last.
    copy_attempts: (usize, Instant),
    /// Set from a copy until the backfill has confirmed it. If the store is replaced meanwhile, the
    /// copy may have been wrong, so it is not repeated.
    has_unconfirmed_copy: bool,
}

/// The result of one step.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Worked,
    Idle,
    /// The replicated state is closed for now.
    NoState,
}

/// A derivation that is under way. The cursor does not cover its rows until it finishes.
struct Run {
    derivation: Box<dyn Derivation>,
    batch: Batch,
    /// The checkpoint that the derivation builds on.
    start: Position,
    /// Always a checkpoint, so that other replicas derive the same data.
    reached: Position,
}

/// What one step works with.
struct Context<'a> {
    tables: &'a dyn Tables,
    head: Position,
    rows: KeySpace,
    progress: Progress,
}

impl Worker {
    pub(crate) fn new(derived: Derived, deriver: Arc<dyn Deriver>) -> Self {
        Worker {
            derived,
            deriver,
            fast_forward: None,
            steps_since_backfill: 0,
            copy_attempts: (0, Instant::now()),
            has_unconfirmed_copy: false,
        }
    }

    /// Follows `source` for as long as it is polled. Polling blocks, so give it a thread.
    pub async fn run(mut self, source: impl LandSource, peers: impl TreePeers) {
        let kind = self.deriver.kind();
        loop {
            if let Err(cause) = self.copy_if_due(&source, &peers).await {
                tracing::warn!(%cause, "cannot copy a peer's trees; deriving them instead");
            }
            match self.step(&source) {
                // A worker that always has work would otherwise never notice a shutdown.
                Ok(Step::Worked) => tokio::task::yield_now().await,
                Ok(Step::Idle) => {
                    let progress = *self.derived.current().progress(kind);
                    let due = source.wait_until(move |state| progress.is_behind(state));
                    let _ = timeout(IDLE_CHECK_INTERVAL, due).await;
                }
                Ok(Step::NoState) => sleep(IDLE_CHECK_INTERVAL).await,
                Err(cause) => {
                    tracing::warn!(kind = kind.name, %cause, "derivation failed; trying again");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Copies the newest trees in place of a first fast-forward, if a peer has them.
    pub(crate) async fn copy_if_due(
        &mut self,
        source: &impl LandSource,
        peers: &impl TreePeers,
    ) -> io::Result<()> {
        let data = self.derived.current();
        let progress = *data.progress(self.deriver.kind());
        if progress.newest() > Seq::ZERO {
            self.has_unconfirmed_copy &= progress.gap().is_some();
            self.copy_attempts.0 = 0;
            return Ok(());
        }
        let (attempts, last_attempt) = self.copy_attempts;
        let is_due = progress.kind == trees::KIND
            && !(progress.needs_reset || data.is_corrupt() || self.has_unconfirmed_copy)
            && COPY_PAUSES.get(attempts).is_some_and(|pause| last_attempt.elapsed() >= *pause);
        // The tables are not held across a wait, because that keeps a failed state from reopening.
        let read_head =
            || StateInfo::read(&*source.tables().ok()?).ok().as_ref().map(Position::from);
        let head = is_due.then(read_head).flatten();
        let Some(head) = head.filter(|head| progress.examined.is_far_behind(*head)) else {
            return Ok(());
        };
        let mut offers = collect_offers(peers, head).await;
        self.copy_attempts = (attempts + 1, Instant::now());
        let is_own = |at: Position| {
            let land =
                source.tables().and_then(|tables| LandRecord::read_existing(&*tables, at.seq));
            land.is_ok_and(|land| Position::from(&land) == at)
        };
        offers.retain(|(_, trees)| trees.iter().all(|tree| is_own(tree.at)));
        // All the other peers have derived the oldest offer too.
        let Some((_, trees)) = offers.iter().min_by_key(|(_, trees)| trees[0].at.seq) else {
            return Ok(());
        };
        let (rows, newest) = (data.store.key_space(trees::KIND), trees[0].at);
        let furthest = max_by_key(progress.cursor.furthest, newest, |position| position.seq);
        let cursor = Cursor { furthest, ..progress.cursor };
        self.save(rows.batch(), cursor, progress.examined)?;
        // A fast-forward's uncommitted rows could take the same keys as the copied nodes.
        self.fast_forward = None;
        copy_nodes(
            peers,
            offers.iter().map(|(address, _)| address.clone()).collect(),
            &rows,
            trees,
        )
        .await?;

        let mut batch = rows.batch();
        trees.iter().try_for_each(|tree| trees::put_checkpoint(&mut batch, tree.at, tree.root))?;
        let gap = Some(Gap { filled: Position::default(), end: newest.seq });
        self.has_unconfirmed_copy = true;
        // A snapshot may have replaced the state during the copy.
        self.derived.forget_verification();
        metrics::counter!("trunkline_tree_copies_total").increment(1);
        tracing::info!(at = newest.seq.0, "copied the newest tree from a peer; older ones follow");
        self.save(batch, Cursor { newest, gap, ..cursor }, newest)
    }

    /// Does one piece of the most urgent work: a usable store, then the head, then the gap.
    pub(crate) fn step(&mut self, source: &impl LandSource) -> io::Result<Step> {
        let (fast_forward, kind) = (self.fast_forward.take(), self.deriver.kind());
        let data = self.derived.current();
        if !data.store.database.is_on_disk() {
            data.mark_corrupt(io::Error::other("its folder was deleted"));
        }
        if data.is_corrupt() {
            return self.derived.replace_store(&data.store).map(|()| Step::Worked);
        }
        let (rows, progress) = (data.store.key_space(kind), *data.progress(kind));
        if progress.needs_reset {
            rows.clear()?;
            self.save(rows.batch(), progress.cursor, progress.examined)?;
            return Ok(Step::Worked);
        }

        let generation = source.generation();
        let Ok(tables) = source.tables() else { return Ok(Step::NoState) };
        let head = Position::from(&StateInfo::read(&*tables)?);
        if progress.cursor.furthest.matches(&*tables)? == Some(false) {
            return Err(data.mark_corrupt(damaged("it was derived from another history")));
        }
        let step = self.derive(Context { tables: &*tables, head, rows, progress }, fast_forward);
        // A snapshot replaced the state during this step, so the new rows may be of another history.
        if source.generation() != generation {
            self.derived.forget_verification();
        }
        step
    }

    fn derive(&mut self, mut context: Context<'_>, fast_forward: Option<Run>) -> io::Result<Step> {
        let Context { tables, head, progress: Progress { cursor, examined, .. }, .. } = context;
        // Nothing can be read without the head's tree, which would wait behind the backfills' commits.
        let awaits_tree = context.progress.kind != trees::KIND
            && self.derived.current().trees().examined.is_far_behind(head);
        let gap = cursor.gap.filter(|_| !awaits_tree);
        // A backfill in the middle of a fast-forward would make it start again.
        let is_gaps_turn = self.steps_since_backfill >= HEAD_STEPS_PER_BACKFILL
            && gap.is_some()
            && fast_forward.is_none();
        self.steps_since_backfill += u64::from(cursor.gap.is_some());
        if examined != cursor.newest && examined.matches(tables)? != Some(true) {
            // The state went back, or has another history, so the skipped intervals may differ.
            self.derived
                .publish(&context.rows, Progress::new(context.progress.kind, Some(cursor)))?;
        } else if examined.is_far_behind(head) && !is_gaps_turn {
            self.fast_forward = self.fast_forward(&mut context, fast_forward)?;
        } else if examined.is_behind(head) && !is_gaps_turn {
            match interval_end(tables, cursor.newest, examined)? {
                IntervalEnd::Skipped(examined) => {
                    self.derived
                        .publish(&context.rows, Progress { examined, ..context.progress })?;
                }
                IntervalEnd::Checkpoint(next) => {
                    let batch = self.derive_between(&mut context, cursor.newest, next)?;
                    self.save(batch, Cursor { newest: next, ..context.progress.cursor }, next)?;
                }
            }
        } else if let Some(gap) = gap {
            self.steps_since_backfill = 0;
            return self.backfill(&mut context, gap);
        } else {
            return Ok(Step::Idle);
        }
        Ok(Step::Worked)
    }

    /// Moves a fast-forward on by one checkpoint, or ends it at the newest checkpoint.
    ///
    /// Reading a land costs far less than deriving from it. So a deriver that is far behind derives
    /// only the newest checkpoint at first, and records the lands that it skipped as its gap. A
    /// cumulative deriver also derives the checkpoints that views of recent numbers need.
    fn fast_forward(
        &self,
        context: &mut Context<'_>,
        under_way: Option<Run>,
    ) -> io::Result<Option<Run>> {
        let (tables, start) = (context.tables, context.progress.cursor.newest);
        let is_same_store = |run: &Run| Arc::ptr_eq(&run.batch.space.store, &context.rows.store);
        let mut run = match under_way {
            Some(run) if is_same_store(&run) && run.reached.matches(tables)? == Some(true) => run,
            _ => self.begin(context, start)?,
        };
        if let Some(next) = next_checkpoint(tables, run.reached, context.head)? {
            if self.deriver.is_cumulative() {
                let is_recent = !next.is_too_old_for(context.head);
                if is_recent && run.start != run.reached && run.start.is_too_old_for(next) {
                    run.derivation.finish(&mut run.batch, run.reached)?;
                    run.batch.commit()?;
                    run = self.begin(context, run.reached)?;
                }
                self.extend(context, &mut run, next)?;
            }
            run.reached = next;
            return Ok(Some(run));
        }

        let newest = run.reached;
        self.claim(context, newest)?;
        run.derivation.finish(&mut run.batch, newest)?;
        // A second gap absorbs the first, and the lands between the two are derived once more.
        let cursor = context.progress.cursor;
        let gap = Gap { filled: cursor.gap.map_or(start, |gap| gap.filled), end: newest.seq };
        let gap = (gap.filled.seq < gap.end).then_some(gap);
        self.save(run.batch, Cursor { newest, gap, ..cursor }, newest)?;
        let kind = context.progress.name();
        tracing::info!(kind, at = newest.seq.0, "derived the newest checkpoint; older ones follow");
        Ok(None)
    }

    /// Derives the oldest checkpoint that is missing.
    fn backfill(&self, context: &mut Context<'_>, gap: Gap) -> io::Result<Step> {
        // After a crash, the state may be behind the derived data until it has replayed the log.
        let Some(next) = next_checkpoint(context.tables, gap.filled, context.head)? else {
            return Ok(Step::Idle);
        };
        let batch = self.derive_between(context, gap.filled, next)?;
        let gap = (next.seq < gap.end).then_some(Gap { filled: next, ..gap });
        self.save(batch, Cursor { gap, ..context.progress.cursor }, context.progress.examined)?;
        if gap.is_none() {
            tracing::info!(kind = context.progress.name(), "derived all older checkpoints");
        }
        Ok(Step::Worked)
    }

    /// Derives the lands between two checkpoints. The last rows are left in the returned batch.
    fn derive_between(
        &self,
        context: &mut Context<'_>,
        start: Position,
        end: Position,
    ) -> io::Result<Batch> {
        let mut run = self.begin(context, start)?;
        self.extend(context, &mut run, end)?;
        run.derivation.finish(&mut run.batch, end)?;
        Ok(run.batch)
    }

    fn begin(&self, context: &Context<'_>, start: Position) -> io::Result<Run> {
        let derivation = self.deriver.begin(&context.rows, start.seq)?;
        Ok(Run { derivation, batch: context.rows.batch(), start, reached: start })
    }

    /// Gives a run the lands up to `end`, one page at a time.
    fn extend(&self, context: &mut Context<'_>, run: &mut Run, end: Position) -> io::Result<()> {
        assert!(run.reached.seq < end.seq, "derivation moves forward");
        self.claim(context, end)?;
        let add = |land: &LandRecord, page| run.derivation.add(&mut run.batch, land, page);
        scan_lands(context.tables, run.reached.seq, end.seq, add)?;
        run.reached = end;
        Ok(())
    }

    /// Records that rows from the lands up to `end` are about to be written.
    fn claim(&self, context: &mut Context<'_>, end: Position) -> io::Result<()> {
        let Progress { cursor, examined, .. } = &mut context.progress;
        if end.seq > cursor.furthest.seq {
            cursor.furthest = end;
            self.save(context.rows.batch(), *cursor, *examined)?;
        }
        Ok(())
    }

    /// Commits a batch with the cursor, and then shows the new progress to readers.
    fn save(&self, mut batch: Batch, cursor: Cursor, examined: Position) -> io::Result<()> {
        assert!(cursor.newest.seq <= cursor.furthest.seq, "rows were written without a claim");
        assert!(cursor.newest.seq <= examined.seq, "a checkpoint was derived unexamined");
        assert!(
            cursor.gap.is_none_or(|gap| gap.filled.seq < gap.end && gap.end <= cursor.newest.seq),
            "a gap lies before the newest checkpoint, and is never empty"
        );
        batch.commit_with(&cursor)?;
        let progress = Progress { kind: self.deriver.kind(), cursor, examined, needs_reset: false };
        self.derived.publish(&batch.space, progress)
    }
}
