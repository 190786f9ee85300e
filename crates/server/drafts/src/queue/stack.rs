//! A stack that lands through the queue, and what becomes of it when it is submitted.

use trunkline_model::{Actor, EntryState, Seq};
use trunkline_protocol::{LandRequest, Need, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{QueueEntry, Tables};

use super::status::{queue_need, status_of};
use super::terms::Terms;
use super::trees::Comparison;
use crate::Host;
use crate::line::{Line, Place};
use crate::merge::{MergedStack, merge_stack};
use crate::stack::Stack;

/// A stack with a file under a queue.
pub(crate) struct QueuedStack {
    pub(crate) stack: Stack,
    pub(crate) terms: Terms,
    /// What keeps it out of the queue.
    pub(crate) needs: Vec<Need>,
    /// The head from just before the stack was read.
    pub(crate) head: Seq,
    /// Lands it on that head, if it needs no rebase.
    pub(crate) request: LandRequest,
}

/// What a new submit does.
pub(crate) enum Admission {
    Land,
    /// It has these needs. If it waits, it gets this entry.
    Wait(Vec<Need>, Option<Box<QueueEntry>>),
}

impl QueuedStack {
    /// The entry with which the stack takes the last place.
    pub(super) fn new_entry(&self, submitter: Actor) -> QueueEntry {
        let (top, lower) = self.stack.drafts.split_last().expect("a stack has a top");
        let (id, version) = (top.reviewed.record.id.clone(), top.reviewed.version.number);
        let paths = [self.terms.writes.clone(), self.terms.guard.clone()];
        QueueEntry {
            place: Place::MAX,
            lower_drafts: lower.iter().map(|draft| draft.reviewed.record.id.clone()).collect(),
            ..QueueEntry::new(id, version, submitter, paths)
        }
    }

    /// Fails with `conflict` if the stack does not merge with the head.
    pub(super) async fn merge_with_head(
        &self,
        host: &dyn Host,
        context: &RequestContext,
    ) -> Result<MergedStack> {
        let head = host.trunk_view(&context.budget, self.head).await?;
        merge_stack(host, context, &head, &Vec::from_iter(&self.stack.drafts)).await
    }

    /// Decides whether a new submit lands at once.
    pub(crate) async fn admit(
        &self,
        host: &dyn Host,
        context: &RequestContext,
        will_wait: bool,
    ) -> Result<Admission> {
        if !self.needs.is_empty() {
            if will_wait && self.stack.needs_rebase() {
                self.merge_with_head(host, context).await?;
            }
            return Ok(Admission::Wait(self.needs.clone(), None));
        }
        let merged = self.merge_with_head(host, context).await?;
        let mut is_tested = !self.stack.needs_rebase();
        let mut comparison = Comparison::with(host, &context.budget, &merged.tree);
        for check in &self.terms.checks {
            is_tested = is_tested
                && self.terms.verdict(check, &mut comparison).await?.is_some_and(|run| run.passed);
        }

        let existing = self.stack.top().record.entry.clone();
        let mut new = self.new_entry(context.caller().actor());
        let look = move |line: &Line| {
            let has_turn = line
                .waits_for(
                    existing.as_deref().filter(|entry| entry.state.has_place()).unwrap_or(&new),
                    1,
                )
                .is_empty();
            if is_tested && has_turn {
                return Admission::Land;
            } else if line.is_over_share(&new) {
                new.state = EntryState::Held;
            }
            let why = match (will_wait || existing.is_some(), is_tested) {
                (true, _) => status_of(line, existing.as_deref().unwrap_or(&new)).message,
                (false, true) => "entries in the queue overlap it; submit it with `wait`".into(),
                (false, false) => {
                    "the trunk has changed since its checks ran; submit it with `wait`".into()
                }
            };
            Admission::Wait(vec![queue_need(&new.id, &why)], Some(Box::new(new)))
        };
        let read = move |host: &dyn Host, live: &dyn Tables| host.read_queue(live, look);
        host.compute(&context.budget, read).await
    }
}
