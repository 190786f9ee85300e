//! Which segment holds which object, who uses each segment, and which to evict next. It does no I/O.
//!
//! A miss is entered here before it is fetched. The next caller that wants the same object finds
//! the planned segment and waits for it. Merging fetches needs nothing more.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use tokio::sync::SetOnce;
use trunkline_model::{ContentId, ObjectId, TrunkId};

use crate::in_flight::Caller;
use crate::limits::{HALF_LIFE_CAPACITIES, PAGE_BYTES, SEGMENT_BYTES, SIZE_GUESS_BYTES};
use crate::segment::{Segment, stored_bytes};

/// The ways in which bytes are kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Key {
    /// An object that starts at a block.
    Object(ObjectId),
    /// A chunked file, in one piece.
    LargeFile(ContentId),
    /// A blob somewhere within a large file.
    Chunk(ObjectId),
}

/// Something that a caller asks for.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Wanted {
    pub key: Key,
    /// The uncompressed size that the caller expects, if it knows one. It may be a job's lie.
    pub size: Option<u64>,
}

/// A slot of a segment. In a [`Lookup`], `segment` is an index into its `pins`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct SlotAddress<S> {
    pub segment: S,
    pub slot: u32,
}

/// Protects a segment from eviction for one caller.
#[derive(Debug)]
pub(crate) struct Pin {
    pub segment: Arc<Segment>,
    /// How much of the segment that caller wants.
    pub used_bytes: u64,
}

/// A segment that is yet to be written. The caller of [`SegmentIndex::pin`] must write it or fail it.
#[derive(Debug)]
pub(crate) struct SegmentPlan {
    pub segment: Arc<Segment>,
    pub wanted: Vec<Wanted>,
    pub bytes: u64,
}

/// The result of [`SegmentIndex::pin`].
#[derive(Debug, Default)]
pub(crate) struct Lookup {
    /// One for each thing that was wanted.
    pub addresses: Vec<SlotAddress<u32>>,
    pub pins: Vec<Pin>,
    pub plans: Vec<SegmentPlan>,
}

struct SegmentUsage {
    segment: Arc<Segment>,
    trunk: TrunkId,
    keys: Vec<Key>,
    bytes: u64,
    pins: u32,
    /// The files of running jobs, which do not count against the capacity.
    used_bytes: u64,
    /// The binary logarithm of the sum of the segment's uses. Each use is weighted by the share of
    /// the segment that it wanted, and by 2^clock. Giving later uses more weight has the same effect
    /// as decaying the earlier ones, but needs no pass over all segments.
    heat: f64,
}

impl SegmentUsage {
    fn charged_bytes(&self) -> u64 {
        self.bytes.next_multiple_of(PAGE_BYTES).saturating_sub(self.used_bytes)
    }

    /// Heat is never negative, so its bits sort as the numbers do.
    fn eviction_rank(&self) -> (u64, u64) {
        (self.heat.to_bits(), self.segment.number)
    }

    fn is_evictable(&self) -> bool {
        self.pins == 0 && self.segment.outcome.initialized()
    }
}

#[derive(Default)]
pub(crate) struct SegmentIndex {
    /// Sets the pace at which uses decay.
    pub capacity_bytes: u64,
    pub segments_max: usize,
    addresses: HashMap<(TrunkId, Key), SlotAddress<u64>>,
    segments: HashMap<u64, SegmentUsage>,
    coldest_first: BTreeSet<(u64, u64)>,
    charged_bytes: u64,
    clock: f64,
    next_number: u64,
}

impl SegmentIndex {
    /// Whether segments take more than their share of the file descriptors.
    pub fn has_too_many(&self) -> bool {
        self.segments.len() > self.segments_max
    }

    /// What counts against the capacity.
    pub fn charged_bytes(&self) -> u64 {
        self.charged_bytes
    }

    /// The most segments that [`Self::pin`] would now pin.
    pub fn count(&self, trunk: TrunkId, wanted: &[Wanted], may_join: bool) -> u64 {
        let (mut found, mut large_count, mut missing_bytes) = (BTreeSet::new(), 0, 0);
        let is_usable = |SlotAddress { segment, .. }: &&SlotAddress<u64>| {
            may_join || self.segments[segment].segment.outcome.initialized()
        };
        for one in wanted {
            match self.addresses.get(&(trunk, one.key)).filter(is_usable) {
                Some(address) => drop(found.insert(address.segment)),
                None if matches!(one.key, Key::LargeFile(_)) => large_count += 1,
                None => missing_bytes += stored_bytes(one.size.unwrap_or(SIZE_GUESS_BYTES)).max(1),
            }
        }
        found.len() as u64 + large_count + missing_bytes.div_ceil(SEGMENT_BYTES)
    }

    /// Finds and pins everything that is wanted, and plans segments for what is missing. Objects are
    /// laid out in the order given, so that neighbouring files are evicted together.
    ///
    /// Unless the caller `may_join` other callers' fetches, what those have yet to write is missing too.
    pub fn pin(
        &mut self,
        trunk: TrunkId,
        caller: &Caller,
        wanted: &[Wanted],
        may_join: bool,
    ) -> Lookup {
        let first_planned = self.next_number;
        let mut lookup = Lookup::default();
        let (mut pin_of, mut open_plan) = (HashMap::default(), None);
        for &one in wanted {
            let bytes = stored_bytes(one.size.unwrap_or(SIZE_GUESS_BYTES));
            let is_usable = |SlotAddress { segment, .. }: &&SlotAddress<u64>| {
                may_join
                    || *segment >= first_planned
                    || self.segments[segment].segment.outcome.initialized()
            };
            let address = match self.addresses.get(&(trunk, one.key)).filter(is_usable) {
                Some(address) => *address,
                None => self.plan(trunk, caller, one, bytes, &mut lookup.plans, &mut open_plan),
            };
            let pin = *pin_of.entry(address.segment).or_insert_with(|| {
                let segment = self.segments[&address.segment].segment.clone();
                lookup.pins.push(Pin { segment, used_bytes: 0 });
                lookup.pins.len() - 1
            });
            lookup.pins[pin].used_bytes += bytes;
            lookup.addresses.push(SlotAddress { segment: pin as u32, slot: address.slot });
        }
        for plan in &lookup.plans {
            self.update(plan.segment.number, |usage| {
                usage.keys = plan.wanted.iter().map(|one| one.key).collect();
                usage.bytes = plan.bytes;
            });
        }
        for pin in &lookup.pins {
            self.record_use(pin.segment.number, pin.used_bytes);
            self.update(pin.segment.number, |usage| {
                usage.pins += 1;
                usage.used_bytes += pin.used_bytes;
            });
        }
        lookup
    }

    /// Gives a missing object a slot in the open plan, or in a new one. A large file gets its own.
    fn plan(
        &mut self,
        trunk: TrunkId,
        caller: &Caller,
        wanted: Wanted,
        bytes: u64,
        plans: &mut Vec<SegmentPlan>,
        open_plan: &mut Option<usize>,
    ) -> SlotAddress<u64> {
        let is_shared = !matches!(wanted.key, Key::LargeFile(_));
        let has_room = |index: &usize| is_shared && plans[*index].bytes < SEGMENT_BYTES;
        let index = open_plan.filter(has_room).unwrap_or_else(|| {
            plans.push(SegmentPlan {
                segment: self.add(trunk, caller.clone()),
                wanted: Vec::new(),
                bytes: 0,
            });
            plans.len() - 1
        });
        if is_shared {
            *open_plan = Some(index);
        }
        let plan = &mut plans[index];
        let address = SlotAddress { segment: plan.segment.number, slot: plan.wanted.len() as u32 };
        plan.wanted.push(wanted);
        plan.bytes += bytes;
        self.addresses.insert((trunk, wanted.key), address);
        address
    }

    /// The segment that holds `key`, or is planned to. This does not count as a use.
    pub fn find(&self, trunk: TrunkId, key: Key) -> Option<Arc<Segment>> {
        let address = self.addresses.get(&(trunk, key))?;
        Some(self.segments[&address.segment].segment.clone())
    }

    /// The written segment that holds `key`, if there is one. This counts as a use, but pins nothing.
    pub fn peek(&mut self, trunk: TrunkId, key: Key) -> Option<SlotAddress<Arc<Segment>>> {
        let address = *self.addresses.get(&(trunk, key))?;
        let segment = self.segments[&address.segment].segment.clone();
        let size = segment.body()?.slots[address.slot as usize].size;
        self.record_use(address.segment, size.into());
        Some(SlotAddress { segment, slot: address.slot })
    }

    /// Notes that a segment has been written, and enters the chunks of a large file.
    pub fn complete(&mut self, segment: &Segment) {
        let body = segment.body().expect("only a written segment is complete");
        let Some(usage) = self.segments.get(&segment.number) else { return };
        let chunks = if body.is_large_file { &body.slots[..] } else { &[] };
        let mut entered = Vec::new();
        for (slot, key) in (0..).zip(chunks.iter().map(|chunk| Key::Chunk(chunk.id))) {
            if let Entry::Vacant(vacant) = self.addresses.entry((usage.trunk, key)) {
                vacant.insert(SlotAddress { segment: segment.number, slot });
                entered.push(key);
            }
        }
        self.update(segment.number, |usage| {
            usage.keys.append(&mut entered);
            usage.bytes = body.stored_bytes();
        });
    }

    /// Whether the segment is still planned or kept. Once this is false, it stays false.
    pub fn contains(&self, segment: &Segment) -> bool {
        self.segments.contains_key(&segment.number)
    }

    /// An unwritten segment is forgotten with its last pin. Otherwise a job could start fetches and
    /// hang up, and their planned sizes would evict all else at no cost to its quota.
    pub fn unpin(&mut self, pin: &Pin) {
        self.update(pin.segment.number, |usage| {
            assert!(usage.pins > 0 && usage.used_bytes >= pin.used_bytes, "a pin ends only once");
            usage.pins -= 1;
            usage.used_bytes -= pin.used_bytes;
        });
        let is_unpinned = self.segments.get(&pin.segment.number).is_some_and(|it| it.pins == 0);
        if is_unpinned && !pin.segment.outcome.initialized() {
            self.remove(pin.segment.number);
        }
    }

    /// Forgets a segment, pinned or not. Its files last until their last user has gone.
    pub fn remove(&mut self, number: u64) -> Option<Arc<Segment>> {
        self.unlist(number);
        let usage = self.segments.remove(&number)?;
        self.coldest_first.remove(&usage.eviction_rank());
        self.charged_bytes -= usage.charged_bytes();
        Some(usage.segment)
    }

    /// Lets no further caller find a segment. Those who have pinned it keep it.
    pub fn unlist(&mut self, number: u64) {
        let Some(usage) = self.segments.get_mut(&number) else { return };
        for key in usage.keys.drain(..) {
            // A caller that did not join this segment's fetch has planned the key again.
            if let Entry::Occupied(address) = self.addresses.entry((usage.trunk, key))
                && address.get().segment == number
            {
                address.remove();
            }
        }
    }

    /// Removes the coldest segments until the rest fit into `limit_bytes`. Dropping the result frees
    /// their files, which takes time, so release the lock first.
    pub fn evict(&mut self, limit_bytes: u64) -> Vec<Arc<Segment>> {
        let mut evicted = Vec::new();
        while (self.charged_bytes > limit_bytes || self.has_too_many())
            && let Some((_, number)) = self.coldest_first.pop_first()
        {
            evicted.extend(self.remove(number));
        }
        evicted
    }

    /// Offers every idle segment to `choose`, coldest first, and removes those that it chooses.
    pub fn evict_if(&mut self, mut choose: impl FnMut(&Segment) -> bool) -> Vec<Arc<Segment>> {
        let idle = self.coldest_first.iter().map(|(_, number)| *number);
        let chosen = Vec::from_iter(idle.filter(|number| choose(&self.segments[number].segment)));
        chosen.into_iter().filter_map(|number| self.remove(number)).collect()
    }

    fn add(&mut self, trunk: TrunkId, fetcher: Caller) -> Arc<Segment> {
        let segment =
            Arc::new(Segment { number: self.next_number, fetcher, outcome: SetOnce::new() });
        self.next_number += 1;
        let (keys, bytes, pins, used_bytes, heat) = Default::default();
        let usage =
            SegmentUsage { segment: segment.clone(), trunk, keys, bytes, pins, used_bytes, heat };
        self.segments.insert(segment.number, usage);
        segment
    }

    fn record_use(&mut self, number: u64, used_bytes: u64) {
        self.clock += used_bytes as f64 / self.capacity_bytes.max(1) as f64 / HALF_LIFE_CAPACITIES;
        let clock = self.clock;
        self.update(number, |usage| {
            let share = (used_bytes.max(1) as f64 / usage.bytes.max(1) as f64).min(1.0);
            usage.heat = (clock + ((usage.heat - clock).exp2() + share).log2()).max(0.0);
        });
    }

    /// Changes a segment's usage, unless the segment has been removed, and keeps the totals in step.
    fn update(&mut self, number: u64, change: impl FnOnce(&mut SegmentUsage)) {
        let Some(usage) = self.segments.get_mut(&number) else { return };
        self.coldest_first.remove(&usage.eviction_rank());
        self.charged_bytes -= usage.charged_bytes();
        change(usage);
        self.charged_bytes += usage.charged_bytes();
        if usage.is_evictable() {
            self.coldest_first.insert(usage.eviction_rank());
        }
    }
}
