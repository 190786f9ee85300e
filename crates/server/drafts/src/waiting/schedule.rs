//! Knows why each waiting submit waits, and so whom to look at when something happens.
//!
//! An entry that waits for others is parked behind just one of them. So one land or result wakes a few
//! entries, however many there are.

use std::collections::{BTreeMap, BTreeSet};

use metrics::gauge;
use trunkline_model::{ChangeId, EntryState, EventNumber, Timestamp};
use trunkline_state::QueueEntry;

use super::agenda::Agenda;
use super::news::News;
use crate::line::{Line, Neighbours, Place};
use crate::queue::Wake;

pub(super) struct Schedule {
    pub(super) agenda: Agenda,
    pub(super) line: Line,
    /// For each entry, the entries to look at when it changes or leaves.
    parked: BTreeMap<Place, BTreeSet<Place>>,
    /// For each parked entry, the entry behind which it is parked.
    parked_behind: BTreeMap<Place, Place>,
    /// The entries whose plans may be obsolete. Later entries wait until these have been looked at,
    /// because a candidate on an obsolete plan would waste a run.
    disturbed: BTreeSet<Place>,
    /// Those of them that have not been disturbed again since a look at them began.
    replanning: BTreeSet<Place>,
    timers: BTreeSet<(Timestamp, Place)>,
}

impl Schedule {
    /// Makes those entries due that can take a step without any news.
    pub(super) fn new(line: Line) -> Self {
        let is_idle = |entry: &QueueEntry| {
            entry.state == EntryState::Testing && entry.candidate_time <= trunkline_auth::now()
                || !entry.state.has_place() && line.must_stay_outside(entry)
        };
        let others =
            Vec::from_iter(line.entries().filter(|entry| !is_idle(entry)).map(|entry| entry.place));
        let (agenda, parked_at, parked_behind, disturbed, replanning, timers) = Default::default();
        let mut schedule = Schedule {
            agenda,
            line,
            parked: parked_at,
            parked_behind,
            disturbed,
            replanning,
            timers,
        };
        others.into_iter().for_each(|place| schedule.wake(place));
        schedule.report_counts();
        schedule
    }

    pub(super) fn note(&mut self, News { drafts, entries, lands }: News) {
        let has_entry_changed = !entries.is_empty();
        let mut all = Vec::from_iter(entries.into_iter().map(|change| self.line.apply(change)));
        all.extend(lands.iter().map(|paths| self.line.concerned_by_land(paths)));
        for concerned in all {
            if let Some(place) = concerned.changed {
                self.wake_those_behind(place);
                if self.line.at(place).is_none() {
                    self.unpark(place);
                    self.disturbed.remove(&place);
                    self.replanning.remove(&place);
                }
            }
            let present =
                concerned.disturbed.iter().filter(|place| self.line.at(**place).is_some());
            self.disturbed.extend(present);
            self.replanning.retain(|place| !concerned.disturbed.contains(place));
            concerned.disturbed.union(&concerned.outside).for_each(|place| self.make_due(*place));
        }
        for (draft, submitter) in drafts {
            self.agenda.note_event(&draft);
            if let Some(submitter) = submitter {
                let place = self.line.get(&draft).map(|entry| entry.place);
                self.agenda.note_submit(draft, submitter);
                place.inspect(|place| self.hurry_if_first(*place));
            }
        }
        if has_entry_changed {
            self.report_counts();
        }
    }

    pub(super) fn note_time(&mut self, now: Timestamp) {
        while let Some(place) = self.line.pop_late(now) {
            self.make_due(place);
        }
        while let Some(&(_, place)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.pop_first();
            self.make_due(place);
        }
    }

    /// The next draft to look at, with what the line says of it. The line has followed the events up
    /// to `last_event`.
    pub(super) fn start_next(
        &mut self,
        last_event: EventNumber,
    ) -> Option<(ChangeId, Option<Neighbours>)> {
        loop {
            let id = self.agenda.start_next()?;
            // A row can be newer than the events, and the line may then lack entries ahead of it.
            let entry = self.line.get(&id).filter(|entry| entry.changed_at <= last_event);
            let Some(neighbours) = entry.map(|entry| self.line.neighbours(entry)) else {
                return Some((id, None));
            };
            let mut chain = neighbours.chain.iter().flatten().map(|ahead| ahead.place);
            let Some(ahead) = chain.rfind(|place| self.disturbed.contains(place)) else {
                self.unpark(neighbours.entry.place);
                self.replanning.extend(self.disturbed.get(&neighbours.entry.place));
                return Some((id, Some(neighbours)));
            };
            // The look is only put off, and `wake` would skip it for an entry that has passed.
            if neighbours.entry.state == EntryState::Passed {
                self.disturbed.insert(neighbours.entry.place);
            }
            self.park(neighbours.entry.place, ahead);
            self.agenda.put_aside(&id);
        }
    }

    /// Ends a look at the entry that had this place, which began when the line had followed `last_event`.
    pub(super) fn finish(&mut self, place: Place, last_event: EventNumber, wake: Wake) {
        if self.replanning.remove(&place) && self.disturbed.remove(&place) {
            self.wake_those_behind(place);
        }
        // It may have become due again while it was looked at.
        self.hurry_if_first(place);
        match wake {
            _ if self.line.at(place).is_none() => {}
            Wake::OnEvent | Wake::Land => {}
            Wake::At(time) => drop(self.timers.insert((time, place))),
            Wake::After(ahead) => match self.line.at(ahead) {
                Some(entry) if entry.changed_at <= last_event => self.park(place, ahead),
                _ => self.wake(place),
            },
            Wake::AfterReplanning(ahead) => {
                self.finish(place, last_event, Wake::After(ahead));
                self.make_due(ahead);
            }
        }
    }

    /// Makes an entry due, unless the line alone shows that it must go on waiting.
    fn wake(&mut self, place: Place) {
        let obstacle = self.line.at(place).and_then(|entry| match entry.state {
            EntryState::Waiting => self.line.unplanned_writer(entry),
            EntryState::Passed if entry.deadline.is_some_and(|it| it < trunkline_auth::now()) => {
                None
            }
            EntryState::Passed if !self.disturbed.contains(&place) => {
                self.line.waits_for(entry, 1).pop().map(|ahead| ahead.place)
            }
            _ => None,
        });
        match obstacle {
            Some(ahead) => self.park(place, ahead),
            None => self.make_due(place),
        }
    }

    fn make_due(&mut self, place: Place) {
        if let Some(entry) = self.line.at(place) {
            self.agenda.note_submit(entry.id.clone(), entry.submitter.person().to_owned());
            self.hurry_if_first(place);
        }
    }

    fn hurry_if_first(&mut self, place: Place) {
        let is_first = |entry: &QueueEntry| {
            entry.state.has_place() && self.line.waits_for(entry, 1).is_empty()
        };
        if let Some(entry) = self.line.at(place).filter(|entry| is_first(entry)) {
            self.agenda.make_urgent(entry.id.clone(), entry.submitter.person().to_owned());
        }
    }

    fn park(&mut self, place: Place, ahead: Place) {
        self.unpark(place);
        self.parked_behind.insert(place, ahead);
        self.parked.entry(ahead).or_default().insert(place);
    }

    fn unpark(&mut self, place: Place) {
        let ahead = self.parked_behind.remove(&place);
        ahead.and_then(|ahead| self.parked.get_mut(&ahead)).map(|behind| behind.remove(&place));
    }

    fn wake_those_behind(&mut self, place: Place) {
        for behind in self.parked.remove(&place).unwrap_or_default() {
            self.parked_behind.remove(&behind);
            self.wake(behind);
        }
    }

    fn report_counts(&self) {
        for state in EntryState::ALL {
            let count = self.line.count(state) as f64;
            gauge!("trunkline_queue_entries", "state" => state.to_string()).set(count);
        }
    }
}

/// Only the leader reports entries, so that a sum over all replicas is right.
impl Drop for Schedule {
    fn drop(&mut self) {
        self.line = Line::default();
        self.report_counts();
    }
}

#[cfg(test)]
mod tests {
    use trunkline_model::{Actor, Guard, RepoPath, VersionNumber};

    use super::*;

    #[test]
    fn an_entry_that_is_disturbed_during_a_look_stays_disturbed_until_the_next_one() {
        let guard = Guard::from_iter([RepoPath::new("app").unwrap()]);
        let submitter = Actor { name: "ada".into(), acts_for: None };
        let (id, paths) = (ChangeId::new("fix").unwrap(), [guard.clone(), guard.clone()]);
        let new = QueueEntry::new(id.clone(), VersionNumber(1), submitter, paths);
        let passed = QueueEntry { place: 1, state: EntryState::Passed, ..new };
        let mut schedule = Schedule::new(Line::from_iter([passed]));
        for lands in [vec![guard], vec![]] {
            let is_disturbed = !lands.is_empty();
            assert_eq!(schedule.start_next(1).unwrap().0, id);
            schedule.note(News { lands, ..News::default() });
            schedule.agenda.finish(id.clone(), Some(vec![id.clone()]));
            schedule.finish(1, 1, Wake::OnEvent);
            assert_eq!(schedule.disturbed.contains(&1), is_disturbed);
        }
    }
}
