//! Rebuilds the trunk and every version from what clients sent, and checks that each land had the right to land.

use std::collections::BTreeMap;

use super::index::Index;
use super::model::{Model, Version};
use crate::check::{Findings, Judgement, Promise, require};
use crate::reviews::exchange::{Changeset, FeedEvent, Files, Reply, Request};

pub fn rebuild<'a>(index: &Index<'a>, findings: &mut Findings) -> Model<'a> {
    let mut model = Model::default();
    for event in index.feed.values() {
        let events = model.events.entry(&event.id).or_default();
        let is_final = events.iter().any(|it| it.kind == "landed");
        if is_final && !matches!(&*event.kind, "commented" | "resolved") {
            findings
                .violate(Promise::DraftRecords, format!("the draft had landed before {event:?}"));
        }
        events.push(event);
    }
    // A version needs the trunk up to its base, and a land needs its version. So the two grow together.
    for event in index.feed.values() {
        let judgement = match (&*event.kind, event.seq) {
            ("saved" | "rebased", _) => add_version(&mut model, index, event, findings),
            ("landed", Some(seq)) => {
                add_direct_lands(&mut model, index, seq - 1, findings);
                add_landed_draft(&mut model, index, event, seq)
            }
            _ => Ok(()),
        };
        if let Err((promise, why)) = judgement {
            findings.violate(promise, format!("{why}: {event:?}"));
        }
    }
    add_direct_lands(&mut model, index, index.head, findings);
    model
}

fn add_version<'a>(
    model: &mut Model<'a>,
    index: &Index<'a>,
    event: &FeedEvent,
    findings: &mut Findings,
) -> Judgement {
    let (number, previous) = (event.version.0, model.newest(&event.id, event.event - 1));
    let shown = index.versions.get(&number);
    let shown_place = shown.map(|it| (it.base, it.parent.map(|parent| parent.0)));
    let is_rebase = event.kind == "rebased";
    let (base, parent, files) = if is_rebase {
        let Some((base, parent)) = shown_place else { return Ok(()) };
        add_direct_lands(model, index, base, findings);
        let Some((_, old)) = model.chain(previous).next() else { return Ok(()) };
        if parent.is_some_and(|it| !model.versions.contains_key(&it)) {
            return Ok(());
        }
        let files = model.rebased(old, base, parent);
        (base, parent, files.ok_or((Promise::SameBytes, "the rebase had a conflict".into()))?)
    } else {
        let save = index.operations_on(&event.id).find_map(|it| match it.request {
            Request::Save { tag, base, parent, files, .. }
                if matches!(it.reply, Some(Reply::Number(saved)) if *saved == number)
                    || shown.is_some_and(|shown| shown.message == *tag) =>
            {
                Some((*base, *parent, files.clone()))
            }
            _ => None,
        });
        let Some(save) = save else { return Ok(()) };
        save
    };
    model
        .versions
        .insert(number, Version { id: event.id.clone(), base, parent, previous, is_rebase, files });
    require(shown_place.is_none_or(|it| it == (base, parent)), Promise::DraftRecords, || {
        format!("it was saved on {base} and {parent:?}")
    })
}

fn add_direct_lands<'a>(
    model: &mut Model<'a>,
    index: &Index<'a>,
    last: u64,
    findings: &mut Findings,
) {
    for seq in model.head() + 1..=last {
        let Some(changeset) = index.changesets.get(&seq) else {
            findings.violate(Promise::Numbers, format!("there is no changeset {seq}"));
            model.push("", &Files::new());
            continue;
        };
        let (mut landed, mut judgement) = (&Files::new(), Ok(()));
        if let Some(operation) = index.operations.get(&*changeset.change_id)
            && let Request::Land { base, files, unchanged, overrides, .. } = operation.request
        {
            let is_touched = |path: &&String| model.touches(path, *base, seq - 1).next().is_some();
            let lack = model.direct_lack(operation.by, files, seq - 1).filter(|_| !overrides);
            let is_as_sent = operation.by == changeset.landed_by
                && *overrides == changeset.override_reason.is_some();
            landed = files;
            judgement =
                require(operation.may_have_happened && is_as_sent, Promise::Verdicts, || {
                    "it was refused, or sent otherwise".into()
                })
                .and(forbid(files.keys().find(is_touched), Promise::Verdicts))
                .and(forbid(unchanged.iter().find(is_touched), Promise::Unchanged))
                .and(forbid(lack, Promise::Policy));
        }
        // The lands that probe a cluster after a fault are empty, and are not among the operations.
        if let Err((promise, why)) = judgement.and(push(model, changeset, landed)) {
            findings.violate(promise, format!("{why}: land {seq} is {changeset:?}"));
        }
    }
}

fn forbid(obstacle: Option<impl ToString>, promise: Promise) -> Judgement {
    obstacle.map_or(Ok(()), |it| Err((promise, it.to_string())))
}

fn push<'a>(model: &mut Model<'a>, changeset: &'a Changeset, files: &Files) -> Judgement {
    let earlier = model.numbers.get(&*changeset.change_id).copied();
    model.push(&changeset.change_id, files);
    let listed = BTreeMap::from_iter(changeset.changes.iter().map(|it| (&it.path, it.size)));
    let sent = BTreeMap::from_iter(
        files.iter().map(|(path, body)| (path, body.as_ref().map(|it| it.size()))),
    );
    forbid(earlier.map(|seq| format!("the id had landed as {seq}")), Promise::AtMostOnce)?;
    require(listed == sent, Promise::SameBytes, || format!("the land should be {sent:?}"))
}

fn add_landed_draft<'a>(
    model: &mut Model<'a>,
    index: &Index<'a>,
    event: &FeedEvent,
    seq: u64,
) -> Judgement {
    let changeset =
        index.changesets.get(&seq).filter(|it| it.change_id == event.id && seq == model.head() + 1);
    let changeset =
        changeset.ok_or((Promise::Numbers, "the trunk has another land there".into()))?;
    let version = model.versions.get(&event.version.0);
    let files =
        version.ok_or((Promise::DraftRecords, "nobody saved that version".into()))?.files.clone();
    let judgement = judge_landed_draft(model, index, event, changeset);
    push(model, changeset, &files).and(judgement)
}

/// The events of the drafts that landed in one step with this one, from the bottom.
pub fn landed_together<'a>(
    index: &Index<'a>,
    model: &Model,
    event: &FeedEvent,
) -> Vec<&'a FeedEvent> {
    let is_stacked = |upper: u64| {
        let (Some(lower), Some(upper)) = (index.feed.get(&(upper - 1)), index.feed.get(&upper))
        else {
            return false;
        };
        let parent = model.chain(Some(upper.version.0)).nth(1);
        [&lower.kind, &upper.kind] == ["landed"; 2]
            && lower.by == upper.by
            && parent.is_some_and(|it| it.1.id == lower.id)
    };
    let first = (1..=event.event).rev().find(|number| !is_stacked(*number)).unwrap_or(event.event);
    let after = (event.event + 1..).find(|number| !is_stacked(*number)).unwrap_or(event.event);
    index.feed.range(first..after).map(|it| *it.1).collect()
}

fn judge_landed_draft(
    model: &Model,
    index: &Index,
    event: &FeedEvent,
    changeset: &Changeset,
) -> Judgement {
    let (number, head, stack) =
        (event.version.0, model.head(), landed_together(index, model, event));
    let (version, bottom, top) = (&model.versions[&number], stack[0], stack[stack.len() - 1]);
    require(model.newest(&event.id, event.event) == Some(number), Promise::Submits, || {
        "there is a newer version".into()
    })?;
    let beneath =
        Vec::from_iter(model.chain(version.parent).map(|it| model.numbers.get(&*it.1.id).copied()));
    require(!beneath.contains(&None), Promise::Stacks, || {
        "a draft beneath it has not landed".into()
    })?;
    let conflict = version.files.keys().find(|path| {
        model.touches(path, version.base, head).any(|seq| !beneath.contains(&Some(seq)))
            || model.file(head, path) != model.before(version, path)
    });
    forbid(conflict, Promise::Verdicts)?;

    let is_overridden = changeset.override_reason.is_some();
    let is_submitted = index.operations_on(&top.id).any(|it| match it.request {
        Request::Submit { version, overrides, .. } => {
            it.by == changeset.landed_by
                && it.may_have_happened
                && *overrides == is_overridden
                && !matches!(it.reply, Some(Reply::Waiting))
                && version.is_none_or(|it| it == top.version.0)
        }
        _ => false,
    });
    let waits = waiting_submit(model, &top.id, bottom.event - 1)
        .is_some_and(|it| it.by == changeset.landed_by);
    require(is_submitted || waits && !is_overridden, Promise::Submits, || {
        "no submit stands".into()
    })?;
    let is_revoked = index.revoked.get(&*changeset.landed_by).is_some_and(|then| *then <= head);
    require(!is_revoked, Promise::Submits, || "its token had been revoked".into())?;
    let lack = model.draft_lack(number, bottom.seq.unwrap_or(1) - 1, bottom.event - 1);
    forbid(lack.filter(|_| !is_overridden), Promise::Policy)
}

/// The event of the submit that waits after the event `last`. A save cancels such a submit.
pub fn waiting_submit<'a>(model: &Model<'a>, id: &str, last: u64) -> Option<&'a FeedEvent> {
    let is_decisive = |it: &&FeedEvent| {
        matches!(&*it.kind, "submit_waiting" | "submit_cancelled" | "saved" | "landed")
    };
    model.events_until(id, last).rfind(is_decisive).filter(|it| it.kind == "submit_waiting")
}
