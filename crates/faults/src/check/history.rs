//! Rebuilds the trunk from the audit's changesets, and checks that each had the right to land.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::model::{Trunk, Verdict};
use super::{Findings, Promise};
use crate::change::Land;
use crate::record::{Call, Event, Failure, Phase};

pub fn rebuild(records: &[Vec<Event>], findings: &mut Findings) -> Trunk {
    let mut changesets = BTreeMap::new();
    let mut unrefused: HashMap<&str, Vec<&Land>> = HashMap::new();
    let mut stacked = HashSet::new();
    let mut head = None;
    for event in records.iter().flatten() {
        match (&event.call, event.phase) {
            (_, Phase::Restored) => {}
            (Call::Stack { lands, answer }, _)
                if answer.as_ref().err().is_none_or(Failure::is_open) =>
            {
                for land in lands {
                    unrefused.entry(&land.id).or_default().push(land);
                    stacked.insert(&land.id);
                }
            }
            (Call::Land { land, answer }, _)
                if answer.as_ref().err().is_none_or(Failure::is_open) =>
            {
                unrefused.entry(&land.id).or_default().push(land);
            }
            (Call::Changeset { seq, answer: Ok(changeset) }, Phase::Healed) => {
                changesets.insert(*seq, changeset);
            }
            (Call::Head { answer: Ok(seq), .. }, Phase::Healed) => head = head.max(Some(*seq)),
            _ => {}
        }
    }
    if head.is_none() {
        findings.violate(Promise::Available, "no record has an audit that got the head".into());
    }

    let mut trunk = Trunk::default();
    for seq in 1..=head.unwrap_or(0) {
        let unknown = |id: &str| Land { id: id.to_owned(), base: 0, changes: Vec::new() };
        let Some((id, listing)) = changesets.get(&seq) else {
            findings.violate(Promise::Numbers, format!("there is no changeset {seq}"));
            trunk.push(unknown(""));
            continue;
        };
        let attempts = unrefused.get(id.as_str()).into_iter().flatten().copied();
        let attempts: Vec<&Land> = attempts.filter(|land| land.listing() == *listing).collect();
        // A commit does not conflict with those below it, so `stacks` judges its base.
        let verdict = |land: &Land| match stacked.contains(id) {
            true => trunk.verdict(&Land { base: seq - 1, ..land.clone() }, seq - 1),
            false => trunk.verdict(land, seq - 1),
        };
        let rightful = attempts.iter().find(|land| verdict(land) == Verdict::Accepted);
        if let Some(first) = trunk.number_of(id) {
            findings.violate(Promise::AtMostOnce, format!("{id} landed as {first} and as {seq}"));
        } else if rightful.is_none() {
            let why = format!("{id} landed as {seq}, which none of these may: {attempts:?}");
            findings.violate(Promise::Verdicts, why);
        }
        trunk.push(
            rightful.or(attempts.first()).map_or_else(|| unknown(id), |land| (*land).clone()),
        );
    }
    trunk
}
