//! Decides which waiting drafts the leader looks at next.
//!
//! Submitters take turns, and none gets more than half of the places. So however many submits one
//! token leaves waiting, it delays another token's submit by one judgement at most.
//!
//! Entries at the front of the merge queue come first. Their lands shorten the chains behind them, so
//! under overload the queue would otherwise get slower as it gets longer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trunkline_model::ChangeId;

/// How many waiting drafts are judged or landed at once.
const DRAFTS_AT_ONCE: usize = 32;
/// While other drafts are due, one of them starts after this many urgent ones.
const URGENT_IN_A_ROW_MAX: usize = 7;

/// The person whose submit waits.
pub(crate) type Submitter = String;

/// Which waiting drafts to look at when something happens.
#[derive(Default)]
pub(crate) struct Agenda {
    /// The drafts that are known to wait.
    submitters: BTreeMap<ChangeId, Submitter>,
    /// The drafts to look at. Each is also in a lane, unless it is running.
    due: BTreeSet<ChangeId>,
    urgent: Lane,
    others: Lane,
    urgent_in_a_row: usize,
    running: BTreeMap<ChangeId, Submitter>,
    /// For each draft, the waiting drafts whose stacks hold it.
    dependents: BTreeMap<ChangeId, BTreeSet<ChangeId>>,
    /// For each waiting draft, the drafts of its stack.
    stacks: BTreeMap<ChangeId, Vec<ChangeId>>,
}

/// Due drafts, whose submitters take turns. A draft may be left over here after it was started from the other lane.
#[derive(Default)]
struct Lane {
    /// Each submitter's drafts, in the order in which they became due. No queue is empty.
    queues: BTreeMap<Submitter, VecDeque<ChangeId>>,
    /// The submitters that have a queue, in the order of their turns.
    turns: VecDeque<Submitter>,
    drafts: BTreeSet<ChangeId>,
}

impl Lane {
    fn push(&mut self, draft: ChangeId, submitter: Submitter) {
        if !self.drafts.insert(draft.clone()) {
            return;
        }
        let queue = self.queues.entry(submitter.clone()).or_default();
        if queue.is_empty() {
            self.turns.push_back(submitter);
        }
        queue.push_back(draft);
    }

    fn pop(&mut self, running: &BTreeMap<ChangeId, Submitter>) -> Option<(ChangeId, Submitter)> {
        let has_place = |submitter: &Submitter| {
            running.values().filter(|other| *other == submitter).count() < DRAFTS_AT_ONCE / 2
        };
        let submitter = self.turns.remove(self.turns.iter().position(has_place)?)?;
        let queue = self.queues.get_mut(&submitter).expect("a submitter with a turn has a queue");
        let next = queue.pop_front().expect("no queue is empty");
        match queue.is_empty() {
            true => drop(self.queues.remove(&submitter)),
            false => self.turns.push_back(submitter.clone()),
        }
        self.drafts.remove(&next);
        Some((next, submitter))
    }
}

impl Agenda {
    /// Notes a submit that waits, and makes its draft due.
    pub(crate) fn note_submit(&mut self, draft: ChangeId, submitter: Submitter) {
        self.submitters.insert(draft.clone(), submitter);
        self.make_due(draft);
    }

    /// Makes every waiting draft due whose stack holds this draft.
    pub(crate) fn note_event(&mut self, draft: &ChangeId) {
        for dependent in self.dependents.get(draft).cloned().unwrap_or_default() {
            self.make_due(dependent);
        }
    }

    fn make_due(&mut self, draft: ChangeId) {
        if self.due.insert(draft.clone()) && !self.running.contains_key(&draft) {
            self.enqueue(draft);
        }
    }

    /// Lets a draft that is due overtake the drafts that are not urgent.
    pub(crate) fn make_urgent(&mut self, draft: ChangeId, submitter: Submitter) {
        self.urgent.push(draft, submitter);
    }

    /// Whether drafts wait for a place.
    pub(crate) fn is_behind(&self) -> bool {
        self.due.len() > DRAFTS_AT_ONCE
    }

    fn enqueue(&mut self, draft: ChangeId) {
        let submitter = self.submitters.get(&draft).cloned().unwrap_or_default();
        self.others.push(draft, submitter);
    }

    pub(crate) fn start_next(&mut self) -> Option<ChangeId> {
        while self.running.len() < DRAFTS_AT_ONCE {
            self.urgent_in_a_row = (self.urgent_in_a_row + 1) % (URGENT_IN_A_ROW_MAX + 1);
            let lanes = match self.urgent_in_a_row {
                0 => [&mut self.others, &mut self.urgent],
                _ => [&mut self.urgent, &mut self.others],
            };
            let (next, submitter) = lanes.into_iter().find_map(|lane| lane.pop(&self.running))?;
            if !self.running.contains_key(&next) && self.due.remove(&next) {
                self.running.insert(next.clone(), submitter);
                return Some(next);
            }
        }
        None
    }

    /// Takes back the draft that has just been started. It is looked at when it is next noted.
    pub(crate) fn put_aside(&mut self, id: &ChangeId) {
        self.finish(id.clone(), Some(self.stacks.get(id).cloned().unwrap_or_default()));
    }

    /// Ends the work on a draft. `stack` is `None` if the work must be repeated, and is empty if the
    /// draft no longer waits.
    pub(crate) fn finish(&mut self, id: ChangeId, stack: Option<Vec<ChangeId>>) {
        if stack.is_none_or(|stack| self.set_stack(&id, stack)) {
            self.due.insert(id.clone());
        }
        self.running.remove(&id);
        if self.due.contains(&id) {
            self.enqueue(id);
        } else if !self.stacks.contains_key(&id) {
            self.submitters.remove(&id);
        }
    }

    /// Returns true if the draft must be looked at again.
    fn set_stack(&mut self, id: &ChangeId, stack: Vec<ChangeId>) -> bool {
        let old = self.stacks.remove(id).unwrap_or_default();
        for draft in &old {
            if self.dependents.get_mut(draft).is_some_and(|it| it.remove(id) && it.is_empty()) {
                self.dependents.remove(draft);
            }
        }
        for draft in &stack {
            self.dependents.entry(draft.clone()).or_default().insert(id.clone());
        }
        // An event of a lower draft that came while the stack was being read had no dependent to wake yet.
        let may_have_missed_event = stack.iter().any(|draft| draft != id && !old.contains(draft));
        if !stack.is_empty() {
            self.stacks.insert(id.clone(), stack);
        }
        may_have_missed_event
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(text: impl Into<String>) -> ChangeId {
        ChangeId::new(text.into()).unwrap()
    }

    #[test]
    fn an_urgent_draft_overtakes_a_backlog_and_is_started_once() {
        let mut agenda = Agenda::default();
        (0..9).for_each(|n| agenda.note_submit(id(format!("a{n}")), format!("person-{n}")));
        agenda.make_urgent(id("a8"), "person-8".into());
        assert_eq!(agenda.start_next(), Some(id("a8")));
        assert_eq!(std::iter::from_fn(|| agenda.start_next()).count(), 8);
    }

    #[test]
    fn the_many_submits_of_one_person_leave_a_place_for_another() {
        let mut agenda = Agenda::default();
        (0..150).for_each(|n| agenda.note_submit(id(format!("a{n}")), "mallory".into()));
        assert_eq!(std::iter::from_fn(|| agenda.start_next()).count(), DRAFTS_AT_ONCE / 2);
        agenda.note_submit(id("z"), "ada".into());
        assert_eq!(agenda.start_next(), Some(id("z")));
    }

    #[test]
    fn a_draft_that_keeps_becoming_due_does_not_overtake_the_others() {
        let mut agenda = Agenda::default();
        ["a", "b", "c"].into_iter().for_each(|it| agenda.note_submit(id(it), "ada".into()));
        for expected in ["a", "b", "c", "a", "b", "c"] {
            assert_eq!(agenda.start_next(), Some(id(expected)));
            agenda.note_event(&id("parent"));
            agenda.finish(id(expected), Some(vec![id("parent"), id(expected)]));
        }
    }
}
