//! A record, sorted by what the checks ask of it.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Debug;

use crate::check::{Findings, Promise};
use crate::record::{Call, Event, Failure, Phase};
use crate::reviews::exchange::{Changeset, Exchange, FeedEvent, Reply, Request, Version};

/// All attempts at one request that changes something.
#[derive(Debug)]
pub struct Operation<'a> {
    pub by: &'a str,
    pub request: &'a Request,
    pub sent_us: u64,
    /// When the last attempt ended.
    pub ended_us: u64,
    pub reply: Option<&'a Reply>,
    /// Whether any attempt was not refused for good.
    pub may_have_happened: bool,
}

#[derive(Default)]
pub struct Index<'a> {
    /// By tag.
    pub operations: BTreeMap<&'a str, Operation<'a>>,
    /// The tags of the operations on each draft.
    tags: HashMap<&'a str, Vec<&'a str>>,
    pub feed: BTreeMap<u64, &'a FeedEvent>,
    pub changesets: BTreeMap<u64, &'a Changeset>,
    pub versions: BTreeMap<u64, &'a Version>,
    /// For each revoked name, a head that was read after the revocation.
    pub revoked: HashMap<&'a str, u64>,
    /// The head after the last fault.
    pub head: u64,
}

/// Each exchange of a record, with its times.
pub fn exchanges(record: &[Event]) -> impl Iterator<Item = (&Event, &Exchange)> {
    record.iter().filter_map(|event| match &event.call {
        Call::Review(exchange) => Some((event, &**exchange)),
        _ => None,
    })
}

/// Keeps the first value of a key. Every later one must be the same.
fn agree<'a, T: PartialEq + Debug>(
    known: &mut BTreeMap<u64, &'a T>,
    key: u64,
    value: &'a T,
) -> Result<(), String> {
    let first = *known.entry(key).or_insert(value);
    if first == value { Ok(()) } else { Err(format!("{key} was {first:?}, and then {value:?}")) }
}

impl<'a> Index<'a> {
    pub fn new(record: &'a [Event], findings: &mut Findings) -> Self {
        let mut index = Self::default();
        for event in record.iter().filter(|event| event.phase == Phase::Healed) {
            if let Call::Head { answer: Ok(seq), .. } = event.call {
                index.head = index.head.max(seq);
            }
        }
        for (event, exchange) in exchanges(record) {
            if let Err((promise, why)) = index.add(event, exchange) {
                findings.violate(promise, format!("{}: {why}", event.node));
            }
        }
        index
    }

    pub fn operations_on(&self, id: &str) -> impl Iterator<Item = &Operation<'a>> {
        self.tags.get(id).into_iter().flatten().map(|tag| &self.operations[tag])
    }

    fn add(&mut self, event: &Event, exchange: &'a Exchange) -> Result<(), (Promise, String)> {
        let Exchange { by, request, answer } = exchange;
        if let Some((id, tag)) = request.id_and_tag() {
            let operation = self.operations.entry(tag).or_insert_with(|| {
                self.tags.entry(id).or_default().push(tag);
                Operation {
                    by,
                    request,
                    sent_us: event.sent_us,
                    ended_us: 0,
                    reply: None,
                    may_have_happened: false,
                }
            });
            (operation.ended_us, operation.reply) = (event.answered_us(), answer.as_ref().ok());
            operation.may_have_happened |= answer.as_ref().err().is_none_or(Failure::is_open);
        }
        match (request, answer) {
            (Request::Feed { from }, Ok(Reply::Events(events))) => {
                let agreed = events.iter().zip(*from..).try_for_each(|(event, due)| {
                    match event.event == due {
                        true => agree(&mut self.feed, due, event),
                        false => Err(format!("{due} was due, and not {event:?}")),
                    }
                });
                agreed.map_err(|why| (Promise::DraftFeed, why))
            }
            (Request::Changeset { seq }, Ok(Reply::Changeset(changeset))) => {
                agree(&mut self.changesets, *seq, changeset)
                    .map_err(|why| (Promise::SameBytes, why))
            }
            (Request::Revoke { name }, Ok(Reply::Number(head))) => {
                self.revoked.insert(name, *head);
                Ok(())
            }
            (_, Ok(Reply::Draft(draft))) => {
                let agreed = draft
                    .versions
                    .iter()
                    .try_for_each(|it| agree(&mut self.versions, it.version.0, it));
                agreed.map_err(|why| (Promise::DraftRecords, why))
            }
            _ => Ok(()),
        }
    }
}

/// What clients can know of a counter, such as the head, at any moment.
#[derive(Default)]
pub struct Bounds {
    /// By each time, the counter had reached this number.
    reached: Vec<(u64, u64)>,
    /// At each time, the counter had not reached this number.
    not_reached: Vec<(u64, u64)>,
}

impl Bounds {
    pub fn new(mut reached: Vec<(u64, u64)>, mut not_reached: Vec<(u64, u64)>) -> Self {
        reached.sort_unstable();
        not_reached.sort_unstable();
        (1..reached.len()).for_each(|n| reached[n].1 = reached[n].1.max(reached[n - 1].1));
        (1..not_reached.len())
            .rev()
            .for_each(|n| not_reached[n - 1].1 = not_reached[n - 1].1.min(not_reached[n].1));
        Self { reached, not_reached }
    }

    pub fn at_least(&self, time_us: u64) -> u64 {
        let earlier = &self.reached[..self.reached.partition_point(|it| it.0 < time_us)];
        earlier.last().map_or(0, |it| it.1)
    }

    pub fn at_most(&self, time_us: u64) -> u64 {
        let later = self.not_reached.get(self.not_reached.partition_point(|it| it.0 <= time_us));
        later.map_or(u64::MAX, |it| it.1 - 1)
    }
}
