//! Judges the record of a run with drafts.
//!
//! The feed of drafts puts all versions, votes, results and submits in one order. The checker first
//! makes sure that this order fits what clients sent and when. It then replays the feed and the trunk
//! on a model, and judges each land by the policies and votes that stood just before it.

mod answers;
mod index;
mod lands;
mod model;
mod planted;
mod policy;
mod races;
mod records;

use std::collections::BTreeMap;
use std::fmt::Write;

use super::exchange::{Reply, Request};
use crate::check::{Findings, Promise, failures};
use crate::record::{Call, Event, Phase};
use index::{Bounds, Index, exchanges};

/// Gives the report, and whether every promise was kept and every planted error was found.
pub fn judge(record: &[Event], week_s: Option<u64>) -> (String, bool) {
    let (findings, counts) = check(record, week_s);
    let (mut report, mut is_kept) =
        (String::from("what happened:\n"), findings.violations.is_empty());
    for (what, count) in counts {
        let _ = writeln!(report, "{count:>10}  {what}");
    }
    if is_kept {
        report += "errors planted in this record:\n";
        for (name, is_found) in planted::try_all(record, |record| check(record, week_s).0) {
            let _ =
                writeln!(report, "{:>10}  {name}", if is_found { "found" } else { "NOT FOUND" });
            is_kept &= is_found;
        }
    }
    (format!("{report}{findings}"), is_kept)
}

fn check(record: &[Event], week_s: Option<u64>) -> (Findings, BTreeMap<String, u64>) {
    let mut findings = Findings::default();
    let index = Index::new(record, &mut findings);
    let effects = records::match_events(&index, &mut findings);
    let feed_lengths = records::check_order(&index, &effects, &mut findings);
    let model = lands::rebuild(&index, &mut findings);
    findings.head = model.head();
    let (heads, digests) = (head_bounds(record, &index), Default::default());
    let judge = answers::Judge {
        index: &index,
        model: &model,
        effects: &effects,
        heads,
        feed_lengths,
        week_s,
        weeks: week_bounds(record),
        digests,
    };
    for event in record {
        findings.count(event);
        for (promise, why) in
            [judge.judge(event), failures::judge(event)].into_iter().filter_map(Result::err)
        {
            let is_verify = matches!(&event.call, Call::Command { verb, .. } if verb == "verify");
            findings.violate(
                if is_verify { Promise::Garbage } else { promise },
                format!("{why}: {event:?}"),
            );
        }
    }
    if !record.iter().any(|event| event.phase == Phase::Restored) {
        findings.violate(Promise::Restore, "no restored cluster was read".into());
    }
    let counts = races::count(&judge, record);
    (findings, counts)
}

fn head_bounds(record: &[Event], index: &Index) -> Bounds {
    let heads = record.iter().filter_map(|event| match event.call {
        Call::Head { answer: Ok(seq), .. } | Call::Land { answer: Ok(seq), .. } => {
            Some((event.answered_us(), seq))
        }
        _ => None,
    });
    let lands = exchanges(record).filter_map(|(event, it)| match (&it.request, &it.answer) {
        (Request::Land { .. } | Request::Submit { .. }, Ok(Reply::Number(seq))) => {
            Some((event.answered_us(), *seq))
        }
        _ => None,
    });
    let first_requests = index.changesets.iter().filter_map(|(seq, changeset)| {
        Some((index.operations_on(&changeset.change_id).next()?.sent_us, *seq))
    });
    Bounds::new(heads.chain(lands).collect(), first_requests.collect())
}

fn week_bounds(record: &[Event]) -> Bounds {
    let samples = record.iter().filter_map(|event| match event.call {
        Call::Week(week) => Some(((event.answered_us(), week), (event.sent_us, week + 1))),
        _ => None,
    });
    let (reached, not_reached) = samples.unzip();
    Bounds::new(reached, not_reached)
}
