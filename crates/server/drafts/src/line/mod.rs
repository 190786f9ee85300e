//! The merge queue's entries in memory, in order and by their paths. It tells who waits for whom.
//!
//! A line is only a copy of rows in the replicated state. Each change to a row causes an event, so a
//! line stays current by following the events.

mod path_index;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::sync::Arc;

use trunkline_model::{
    ChangeId, DraftEventKind, EntryState, EventNumber, Selection, Timestamp, codec,
};
use trunkline_state::{QueueEntry, Tables, find_change};

use self::path_index::{PathIndex, PlaceSets};
use crate::queue_limits::{
    CHAIN_CHANGES_MAX, CHAIN_ENTRIES_MAX, MERGED_LIST_BYTES_MAX, RESTARTS_BEFORE_YIELDING,
    SHARE_PLACES_MAX,
};

/// Orders the entries. See [`QueueEntry::place`].
pub(crate) type Place = EventNumber;

#[derive(Default)]
pub(crate) struct Line {
    entries: BTreeMap<Place, Arc<QueueEntry>>,
    places: HashMap<ChangeId, Place>,
    /// The files of the entries that [hold up](holds_up_others) later ones.
    writes: PathIndex,
    /// The guards of those entries.
    guards: PathIndex,
    /// The guards of all other entries.
    other_guards: PathIndex,
    /// The guards of the planned entries.
    planned_guards: PathIndex,
    /// The files of the blocked entries.
    blocked_writes: PathIndex,
    /// For each person and path: the entries with a place whose guard names that path.
    shares: PlaceSets,
    /// The same for held entries.
    held: PlaceSets,
    /// For each draft beneath a top draft, the entries whose stacks hold it.
    lower_drafts: PlaceSets,
    deadlines: BTreeSet<(Timestamp, Place)>,
    counts: [u64; EntryState::ALL.len()],
}

/// The present row of a draft whose entry may have changed.
pub(crate) struct EntryChange {
    id: ChangeId,
    entry: Option<QueueEntry>,
    has_landed: bool,
}

impl EntryChange {
    /// Whether an event of this kind can come with a change to its draft's entry.
    pub(crate) fn may_follow(kind: &DraftEventKind) -> bool {
        use DraftEventKind::{Dequeued, Landed, Queued, SubmitCancelled};
        matches!(kind, Queued { .. } | Dequeued { .. } | SubmitCancelled { .. } | Landed { .. })
    }

    pub(crate) fn read(live: &dyn Tables, id: ChangeId) -> io::Result<Self> {
        let entry = QueueEntry::read(live, &id)?;
        let has_landed = entry.is_none() && find_change(live, None, &id)?.is_some();
        Ok(EntryChange { id, entry, has_landed })
    }
}

/// Whom a change of the line or of the trunk concerns.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Concerned {
    /// The place of the entry that has changed or left.
    pub(crate) changed: Option<Place>,
    /// The planned entries whose trees may now be other ones.
    pub(crate) disturbed: BTreeSet<Place>,
    /// The blocked and held entries that may now enter, or be ejected.
    pub(crate) outside: BTreeSet<Place>,
}

/// What the line says of one entry.
pub(crate) struct Neighbours {
    /// The entry, as the line has it.
    pub(crate) entry: Arc<QueueEntry>,
    /// The entries that its candidate must contain, in order. The error is the place of an entry
    /// that must change before there can be a candidate.
    pub(crate) chain: Result<Vec<Arc<QueueEntry>>, Place>,
    /// The nearest entry that must leave before this one may land.
    pub(crate) awaited: Option<Place>,
    pub(crate) must_stay_outside: bool,
}

/// Whether later entries wait for this one, and contain it.
fn holds_up_others(entry: &QueueEntry) -> bool {
    entry.state.has_place() && entry.restarts < RESTARTS_BEFORE_YIELDING
}

impl FromIterator<QueueEntry> for Line {
    fn from_iter<T: IntoIterator<Item = QueueEntry>>(entries: T) -> Self {
        let mut line = Line::default();
        entries.into_iter().for_each(|entry| line.set(&Arc::new(entry), true));
        line
    }
}

impl Line {
    pub(crate) fn read(live: &dyn Tables) -> io::Result<Self> {
        QueueEntry::all(live).collect()
    }

    pub(crate) fn entries(&self) -> impl ExactSizeIterator<Item = &Arc<QueueEntry>> {
        self.entries.values()
    }

    pub(crate) fn count(&self, state: EntryState) -> u64 {
        self.counts[state as usize]
    }

    pub(crate) fn at(&self, place: Place) -> Option<&Arc<QueueEntry>> {
        self.entries.get(&place)
    }

    pub(crate) fn first_from(&self, place: Place) -> Option<&Arc<QueueEntry>> {
        self.entries.range(place..).next().map(|(_, entry)| entry)
    }

    pub(crate) fn get(&self, id: &ChangeId) -> Option<&Arc<QueueEntry>> {
        self.at(*self.places.get(id)?)
    }

    /// Adds an entry to all indexes, or removes it from them.
    fn set(&mut self, entry: &Arc<QueueEntry>, is_member: bool) {
        let (place, state) = (entry.place, entry.state);
        if is_member {
            self.entries.insert(place, entry.clone());
            self.places.insert(entry.id.clone(), place);
            self.deadlines.extend(entry.deadline.zip(Some(place)));
            self.counts[state as usize] += 1;
        } else {
            self.entries.remove(&place);
            self.places.remove(&entry.id);
            entry.deadline.map(|deadline| self.deadlines.remove(&(deadline, place)));
            self.counts[state as usize] -= 1;
        }
        if holds_up_others(entry) {
            self.writes.set(&entry.writes, place, is_member);
            self.guards.set(&entry.guard, place, is_member);
        } else {
            self.other_guards.set(&entry.guard, place, is_member);
        }
        if state.is_planned() {
            self.planned_guards.set(&entry.guard, place, is_member);
        }
        entry.lower_drafts.iter().for_each(|id| self.lower_drafts.set(id, place, is_member));
        let shares = match state {
            EntryState::Blocked => return self.blocked_writes.set(&entry.writes, place, is_member),
            EntryState::Held => &mut self.held,
            _ => &mut self.shares,
        };
        share_keys(entry).for_each(|key| shares.set(key, place, is_member));
    }

    pub(crate) fn apply(&mut self, change: EntryChange) -> Concerned {
        let (old, new) = (self.get(&change.id).cloned(), change.entry.map(Arc::new));
        if old == new {
            return Concerned::default();
        }
        old.iter().for_each(|old| self.set(old, false));
        new.iter().for_each(|new| self.set(new, true));
        let Some(old) = old else { return Concerned::default() };

        let mut concerned = Concerned { changed: Some(old.place), ..Concerned::default() };
        let kept = new.filter(|new| new.place == old.place);
        let was_contained = holds_up_others(&old) && old.state.is_planned();
        let still_holds_up = kept.as_deref().filter(|new| holds_up_others(new));
        let disturbed = match (change.has_landed, was_contained) {
            // The candidates behind it have expected this very land.
            (true, true) => 0..old.place,
            (true, false) => 0..Place::MAX,
            (false, true) if still_holds_up.is_none_or(|new| new.plan != old.plan) => {
                old.place + 1..Place::MAX
            }
            (false, _) => 0..0,
        };
        concerned.disturbed = self.planned_guards.last(&old.writes, disturbed, usize::MAX);
        if change.has_landed || holds_up_others(&old) && still_holds_up.is_none() {
            concerned.outside = self.blocked_writes.last(&old.writes, 0..Place::MAX, usize::MAX);
        }
        let first_held = share_keys(&old).filter_map(|key| self.held.get(key)?.first());
        concerned
            .outside
            .extend(first_held.filter(|place| !self.is_over_share(&self.entries[place])));
        concerned
    }

    /// Whom a land of these paths from outside the queue concerns.
    pub(crate) fn concerned_by_land(&self, paths: &Selection) -> Concerned {
        Concerned {
            changed: None,
            disturbed: self.planned_guards.last(paths, 0..Place::MAX, usize::MAX),
            outside: self.blocked_writes.last(paths, 0..Place::MAX, usize::MAX),
        }
    }

    /// Gives out an entry whose deadline has passed, once.
    pub(crate) fn pop_late(&mut self, now: Timestamp) -> Option<Place> {
        self.deadlines.first().filter(|(deadline, _)| *deadline < now)?;
        self.deadlines.pop_first().map(|(_, place)| place)
    }

    /// The nearest `limit` entries that an entry waits for, in order. The entry need not be in the line.
    pub(crate) fn waits_for(&self, entry: &QueueEntry, limit: usize) -> Vec<&Arc<QueueEntry>> {
        let places = match entry.state {
            EntryState::Held => BTreeSet::new(),
            EntryState::Blocked => entry.blocked_by.iter().copied().collect(),
            _ => {
                let writers = self.writes.last(&entry.guard, 0..entry.place, limit);
                &writers | &self.guards.last(&entry.writes, 0..entry.place, limit)
            }
        };
        let nearest = places.iter().skip(places.len().saturating_sub(limit));
        nearest.filter_map(|place| self.at(*place)).collect()
    }

    /// Whether the submitter's share has no room for this entry, which need not be in the line.
    pub(crate) fn is_over_share(&self, entry: &QueueEntry) -> bool {
        let end = if entry.state.has_place() { entry.place } else { Place::MAX };
        let mut shares = share_keys(entry).filter_map(|key| self.shares.get(key));
        shares.any(|places| places.range(..end).nth(SHARE_PLACES_MAX - 1).is_some())
    }

    /// Whether an entry cannot have a place yet.
    pub(crate) fn must_stay_outside(&self, entry: &QueueEntry) -> bool {
        let is_ahead = |place: &Place| self.at(*place).is_some_and(|other| holds_up_others(other));
        match entry.state {
            EntryState::Blocked => entry.blocked_by.iter().all(is_ahead),
            EntryState::Held | EntryState::Waiting => self.is_over_share(entry),
            _ => false,
        }
    }

    /// The nearest entry ahead that writes an entry's guard, if that one has no plan yet.
    pub(crate) fn unplanned_writer(&self, entry: &QueueEntry) -> Option<Place> {
        let nearest = self.writes.last(&entry.guard, 0..entry.place, 1).pop_last();
        nearest.filter(|place| !self.entries[place].state.is_planned())
    }

    pub(crate) fn neighbours(&self, entry: &Arc<QueueEntry>) -> Neighbours {
        Neighbours {
            entry: entry.clone(),
            chain: if entry.state.has_place() { self.chain(entry) } else { Ok(Vec::new()) },
            awaited: self.waits_for(entry, 1).pop().map(|awaited| awaited.place),
            must_stay_outside: self.must_stay_outside(entry),
        }
    }

    /// The entries ahead that write an entry's guard, and those that share a file with one of them.
    fn chain(&self, entry: &QueueEntry) -> Result<Vec<Arc<QueueEntry>>, Place> {
        if let Some(place) = self.unplanned_writer(entry) {
            return Err(place);
        }
        let mut unvisited = self.writes.last(&entry.guard, 0..entry.place, CHAIN_ENTRIES_MAX + 1);
        let (mut chain, mut followed) = (Vec::new(), HashSet::new());
        let (mut change_count, mut merged_bytes) = (0, 0);
        while let Some(place) = unvisited.pop_last() {
            let ahead = &self.entries[&place];
            change_count += ahead.plan.change_count;
            merged_bytes += ahead.plan.merged.iter().map(codec::encoded_len).sum::<usize>();
            if !ahead.state.is_planned()
                || chain.len() == CHAIN_ENTRIES_MAX
                || change_count > CHAIN_CHANGES_MAX
                || merged_bytes > MERGED_LIST_BYTES_MAX
            {
                return Err(place);
            }
            // The walk goes toward the front, so the first search for a path finds all its writers.
            let paths = ahead.writes.paths().iter();
            let new = paths.filter(|path| !entry.guard.covers(path) && followed.insert(*path));
            unvisited.extend(self.writes.last(
                &new.cloned().collect(),
                0..place,
                CHAIN_ENTRIES_MAX,
            ));
            chain.push(ahead.clone());
        }
        chain.reverse();
        Ok(chain)
    }

    /// The first `limit` entries from the place `start` on whose guard overlaps a selection.
    pub(crate) fn page(&self, paths: &Selection, start: Place, limit: usize) -> Vec<&QueueEntry> {
        let indexes = [&self.guards, &self.other_guards].into_iter();
        let places =
            BTreeSet::from_iter(indexes.flat_map(|index| index.first(paths, start, limit)));
        places.iter().take(limit).map(|place| &*self.entries[place]).collect()
    }

    /// The entries whose stacks hold this draft beneath their top.
    pub(crate) fn entries_above(&self, id: &ChangeId) -> impl Iterator<Item = &QueueEntry> {
        self.lower_drafts.get(id).into_iter().flatten().map(|place| &*self.entries[place])
    }
}

fn share_keys(entry: &QueueEntry) -> impl Iterator<Item = (&str, &[u8])> {
    entry.guard.paths().iter().map(|path| (entry.submitter.person(), path.as_bytes()))
}

#[cfg(test)]
mod tests;
