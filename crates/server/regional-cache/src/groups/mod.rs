//! The most popular files, compressed together in blob groups. See journal entry 176.
//!
//! Groups are a second copy that `build` makes in the background, and only in memory. Each cache has
//! groups of all popular files, whoever owns them.

mod build;

use std::collections::HashSet;

use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::sync::Notify;
use trunkline_model::{BlobGroup, ObjectId};
use trunkline_protocol::{ObjectRequester, PackedObject};

/// What an object costs on the wire beside its packed form.
const FRAMING_BYTES: u32 = 35;

#[derive(Default)]
pub(crate) struct Groups {
    index: RwLock<GroupIndex>,
    /// Groups are built only while somebody asks for them.
    asked: Notify,
}

#[derive(Default)]
struct GroupIndex {
    /// Each under the id of its first member.
    by_number: HashMap<u32, PackedObject>,
    /// By the start of the id. After a collision, a client gets a group that it has no use for.
    members: HashMap<[u8; 8], Member>,
    next_number: u32,
    bytes: u64,
}

#[derive(Clone, Copy)]
struct Member {
    /// The newest group that has it.
    group: u32,
    /// What sending it alone would take.
    single_bytes: u32,
}

impl Groups {
    /// The groups that take fewer bytes than their members among `ids` would take alone. A machine that
    /// is prewarming gets every group with such a member, because it would ask for the others next.
    pub(crate) fn select(&self, ids: &[ObjectId], requester: ObjectRequester) -> Vec<u32> {
        self.asked.notify_one();
        let index = self.index.read();
        let is_worth_sending = |(number, single_bytes): &(u32, usize)| {
            requester == ObjectRequester::Prewarm
                || index.by_number[number].packed.len() < *single_bytes
        };
        let shares = index.shares(ids).into_iter().filter(is_worth_sending);
        let mut numbers = Vec::from_iter(shares.map(|(number, _)| number));
        numbers.sort_unstable();
        numbers
    }

    /// Gives `None` if the group has been dropped.
    pub(crate) fn get(&self, number: u32) -> Option<PackedObject> {
        self.index.read().by_number.get(&number).cloned()
    }
}

impl GroupIndex {
    /// For each group with a member among `ids`, what those members would take alone.
    fn shares(&self, ids: &[ObjectId]) -> HashMap<u32, usize> {
        let mut shares = HashMap::default();
        for member in ids.iter().filter_map(|id| self.members.get(&start_of(*id))) {
            *shares.entry(member.group).or_default() += member.single_bytes as usize;
        }
        shares
    }

    /// Takes the group with each member's packed size, and gives the group's number.
    fn insert(&mut self, group: PackedObject, members: Vec<(ObjectId, usize)>) -> u32 {
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        self.members.extend(members.into_iter().map(|(id, packed_bytes)| {
            (
                start_of(id),
                Member { group: number, single_bytes: packed_bytes as u32 + FRAMING_BYTES },
            )
        }));
        self.bytes += group.packed.len() as u64;
        self.by_number.insert(number, group);
        number
    }

    fn retain(&mut self, numbers: &HashSet<u32>) {
        self.by_number.retain(|number, _| numbers.contains(number));
        self.members.retain(|_, member| numbers.contains(&member.group));
        self.bytes = self.by_number.values().map(|group| group.packed.len() as u64).sum();
    }

    fn parsed(&self, number: u32) -> BlobGroup<'_> {
        BlobGroup::parse(&self.by_number[&number].packed).expect("this cache has packed it")
    }
}

fn start_of(id: ObjectId) -> [u8; 8] {
    *id.0.first_chunk().expect("an id has 32 bytes")
}
