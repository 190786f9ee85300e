//! The promises, checked on the clients' record and the trunk as it stands at the end.

use std::collections::BTreeMap;
use std::time::Duration;

use trunkline_model::{Change, ChangesetId, RepoPath, Seq};
use trunkline_replica::State;
use trunkline_state::{find_change, unstored_object};

use crate::clients::{Land, Record, Verdict};
use crate::requests::{Revisit, change_id};
use crate::store::Store;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Violation {
    /// An acknowledged land is not at its number.
    LostLand(String),
    /// A landed file's bytes cannot be had.
    LostContent(String),
    /// A change id has two numbers.
    LandedTwice(String),
    /// A land was accepted over a conflict or with other files, or was wrongly refused.
    WrongVerdict(String),
    /// A replica showed a changeset or a file that is not the trunk's at that number.
    WrongRead(String),
    /// An answer was older than one that had been given before its request was sent.
    WentBack(String),
    /// An acknowledged version, vote or check result is missing, or took effect twice.
    LostRecord(String),
    /// A land did not meet the policy before it, with the votes and results that stood then.
    BrokenPolicy(String),
    /// The cluster did not recover by itself.
    Stuck(String),
    /// An assertion failed inside a replica.
    Panic(String),
}

/// A changeset of the trunk.
pub(crate) struct Landed {
    pub id: ChangesetId,
    /// Its land's place in the record, unless it is a reviewer's.
    land: Option<usize>,
    pub changes: Vec<Change>,
}

/// The changesets from number 1 on. A gap is a panic.
pub(crate) fn read_trunk(state: &State) -> Vec<Landed> {
    let Ok(tables) = state.tables() else { return Vec::new() };
    let (head, tables) = (state.info().head.0, &*tables);
    let read = |seq| {
        let record = trunkline_state::LandRecord::read(tables, Seq(seq)).ok()??;
        let changes = record.pages(tables).collect::<Result<Vec<_>, _>>().ok()?.concat();
        let land = record.header.change_id.as_str().parse().ok();
        Some(Landed { id: record.id, land, changes })
    };
    (1..=head).map(|seq| read(seq).unwrap_or_else(|| panic!("number {seq} is a gap"))).collect()
}

/// At every moment, each content of each land that a replica has is with it or in a blob store.
/// It is in both of two stores, unless the state says that contents were dropped with one copy.
pub(crate) fn check_contents(
    record: &Record,
    state: &State,
    stores: &[Store],
) -> Result<(), Violation> {
    let Ok(tables) = state.tables() else { return Ok(()) };
    let copies_min =
        if state.info().retained().last_single_copy() == 0 && state.info().retained.is_some() {
            stores.len()
        } else {
            1
        };
    for (index, land) in record.lands.iter().enumerate() {
        for id in land.new_contents.iter().chain(&land.old_contents).map(|object| object.id()) {
            if stores.iter().filter(|store| store.holds(id)).count() < copies_min
                && let Ok(Some(seq)) = find_change(&*tables, None, &change_id(index))
                && let Ok(None) = unstored_object(&*tables, id)
            {
                return Err(Violation::LostContent(format!(
                    "{id} of {seq} is dropped, and not stored"
                )));
            }
        }
    }
    Ok(())
}

/// What can be checked on a replica that may be behind.
pub(crate) fn check_prefix(record: &Record, trunk: &[Landed]) -> Result<(), Violation> {
    for (index, land) in record.lands.iter().enumerate() {
        if let Some((_, Verdict::Landed(seq))) = land.verdict
            && let Some(other) =
                trunk.get(seq as usize - 1).filter(|landed| landed.land != Some(index))
        {
            return Err(Violation::LostLand(format!(
                "{seq} was change {index}, and is {:?}",
                other.land
            )));
        }
    }
    Ok(())
}

/// Without reviewers, the trunk may hold only lands that the ordinary clients sent.
pub(crate) fn check_all_were_sent(record: &Record, trunk: &[Landed]) -> Result<(), Violation> {
    let is_unknown = |landed: &Landed| landed.land.is_none_or(|land| land >= record.lands.len());
    match trunk.iter().position(is_unknown) {
        Some(at) => Err(Violation::WrongVerdict(format!("nobody sent number {}", at + 1))),
        None => Ok(()),
    }
}

pub(crate) fn check(record: &Record, trunk: &[Landed]) -> Result<(), Violation> {
    let mut numbers = BTreeMap::new();
    for (seq, landed) in (1u64..).zip(trunk) {
        if let Some(land) = landed.land
            && let Some(first) = numbers.insert(land, seq)
        {
            return Err(Violation::LandedTwice(format!("change {land} is {first} and {seq}")));
        }
    }
    for (index, land) in record.lands.iter().enumerate() {
        if let Some((_, Verdict::Landed(seq))) = land.verdict
            && numbers.get(&index) != Some(&seq)
        {
            let now = numbers.get(&index);
            return Err(Violation::LostLand(format!("change {index} was {seq}, and is {now:?}")));
        }
    }
    let known = Known::from(record);
    for (index, land) in record.lands.iter().enumerate() {
        check_land(land, numbers.get(&index).copied(), trunk, &known)?;
    }
    for read in &record.reads {
        let id = read
            .seq
            .checked_sub(1)
            .map_or(Some(ChangesetId::ROOT), |at| trunk.get(at as usize).map(|l| l.id));
        if id != Some(read.id) {
            return Err(Violation::WrongRead(format!("{read:?}, but the trunk has {id:?}")));
        }
        if read.is_current && read.seq < known.before(read.sent) {
            return Err(Violation::WentBack(format!("{read:?} after {}", known.before(read.sent))));
        }
    }
    record.revisits.iter().try_for_each(|revisit| check_revisit(revisit, trunk))
}

fn check_revisit(revisit: &Revisit, trunk: &[Landed]) -> Result<(), Violation> {
    let changes = trunk.iter().take(revisit.seq as usize).flat_map(|landed| &landed.changes);
    let file = changes.rev().find(|change| change.path == revisit.path).and_then(|last| last.file);
    match revisit.found {
        Ok(found) if found == (Some(Seq(revisit.seq)), file) => Ok(()),
        Ok(_) => Err(Violation::WrongRead(format!("{revisit:?}, but the trunk has {file:?}"))),
        Err(_) => Err(Violation::LostContent(format!("{revisit:?}"))),
    }
}

fn check_land(
    land: &Land,
    seq: Option<u64>,
    trunk: &[Landed],
    known: &Known,
) -> Result<(), Violation> {
    let wrong = |why: &str| Err(Violation::WrongVerdict(format!("{why}: {land:?}, at {seq:?}")));
    // Its paths that were touched after its base, up to number `through`.
    let conflicts = |through: u64| -> Vec<&RepoPath> {
        let since = trunk.iter().take(through as usize).skip(land.base as usize);
        let is_touched =
            |path: &RepoPath| since.clone().any(|l| l.changes.iter().any(|c| c.path == *path));
        land.changes.iter().map(|change| &change.path).filter(|path| is_touched(path)).collect()
    };
    let known_when_sent = known.before(land.first_sent);
    if let Some(seq) = seq {
        if trunk[seq as usize - 1].changes != land.changes[..] {
            return wrong("the trunk has other files");
        }
        if !conflicts(seq - 1).is_empty() {
            return wrong("it landed over a conflict");
        }
        if seq <= known_when_sent {
            return Err(Violation::WentBack(format!("{land:?} is {seq}, after {known_when_sent}")));
        }
    }
    match &land.verdict {
        None | Some((_, Verdict::Landed(_))) => Ok(()),
        Some((_, Verdict::Refused(why))) => wrong(why),
        Some((_, Verdict::Conflict(_))) if seq.is_some() => wrong("it was refused, and landed"),
        Some((_, Verdict::Conflict(named))) => {
            let possible = conflicts(u64::MAX);
            if named.is_empty() || !named.iter().all(|path| possible.contains(&path)) {
                return wrong("a named path has no conflict");
            }
            if !conflicts(known_when_sent).iter().all(|path| named.contains(path)) {
                return wrong("a conflicting path is not named");
            }
            Ok(())
        }
    }
}

/// The highest number that any client had been shown, over time.
struct Known(Vec<(Duration, u64)>);

impl Known {
    fn from(record: &Record) -> Self {
        let landed = record.lands.iter().filter_map(|land| match land.verdict {
            Some((at, Verdict::Landed(seq))) => Some((at, seq)),
            _ => None,
        });
        let mut shown: Vec<_> =
            landed.chain(record.reads.iter().map(|r| (r.answered, r.seq))).collect();
        shown.sort();
        let mut highest = 0;
        for (_, seq) in &mut shown {
            highest = highest.max(*seq);
            *seq = highest;
        }
        Self(shown)
    }

    fn before(&self, time: Duration) -> u64 {
        self.0[..self.0.partition_point(|(at, _)| *at <= time)].last().map_or(0, |(_, seq)| *seq)
    }
}
