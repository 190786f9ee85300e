//! Each answer must be right for some moment during its call.

use std::cell::RefCell;
use std::collections::HashMap;

use super::index::{Bounds, Index};
use super::lands::waiting_submit;
use super::model::Model;
use super::records::Effects;
use crate::change::{Content, Digest, digest};
use crate::check::{Judgement, Promise, require};
use crate::record::{Answer, Call, Event, Failure, Phase, Refusal};
use crate::reviews::exchange::{Body, Draft, Exchange, Need, Reply, Request, Revision, person};

/// A version lives for at least so many weeks.
const WEEKS_KEPT: u64 = 5;

/// What a refused request can conflict with.
#[derive(Clone, Copy, PartialEq)]
enum ConflictWith {
    Trunk,
    /// A rebase also merges with the newest versions of the parents.
    TrunkOrParents,
}

/// Everything that is known after a run.
pub struct Judge<'a> {
    pub index: &'a Index<'a>,
    pub model: &'a Model<'a>,
    pub effects: &'a Effects<'a>,
    pub heads: Bounds,
    pub feed_lengths: Bounds,
    pub week_s: Option<u64>,
    pub weeks: Bounds,
    pub digests: RefCell<HashMap<Content, Digest>>,
}

impl Judge<'_> {
    pub fn judge(&self, event: &Event) -> Judgement {
        match &event.call {
            Call::Head { min, fresh, answer: Ok(seq) } => {
                let (low, high) = self.heads_during(event);
                let low = if *fresh { low.max(*min) } else { *min };
                require((low..=high).contains(seq), Promise::Head, || {
                    format!("{low} to {high} is due")
                })
            }
            Call::Land { land, answer: Ok(seq) } => self.judge_number(&land.id, *seq),
            Call::Review(exchange) => self.judge_exchange(event, exchange),
            _ => Ok(()),
        }
    }

    fn heads_during(&self, event: &Event) -> (u64, u64) {
        (
            self.heads.at_least(event.sent_us),
            self.heads.at_most(event.answered_us()).min(self.model.head()),
        )
    }

    fn judge_number(&self, id: &str, seq: u64) -> Judgement {
        let kept = self.model.numbers.get(id);
        require(kept == Some(&seq), Promise::Durable, || format!("its number is now {kept:?}"))
    }

    fn judge_exchange(
        &self,
        event: &Event,
        Exchange { by, request, answer }: &Exchange,
    ) -> Judgement {
        let refusal = match answer {
            Err(Failure::Refused(refusal)) if !refusal.retryable => Some(&**refusal),
            _ => None,
        };
        let (low, high) = self.heads_during(event);
        match (request, answer, refusal) {
            (_, _, Some(refusal)) if refusal.error == "expired" => {
                self.judge_expiry(event, request)
            }
            (Request::File { at, path }, _, _) => self.judge_file(*at, path, answer),
            (Request::Land { id, .. }, Ok(Reply::Number(seq)), _) => {
                self.judge_number(id, *seq)?;
                let known = self.heads.at_least(self.index.operations[&**id].sent_us);
                require(*seq > known, Promise::Numbers, || {
                    format!("{known} was known before it was sent")
                })
            }
            (Request::Submit { id, .. }, Ok(Reply::Number(seq)), _) => self.judge_number(id, *seq),
            (Request::Land { id, base, files, unchanged, .. }, _, Some(refusal)) => {
                if refusal.error == "policy" {
                    // A refusal without needs repeats that of an earlier attempt, whose answer may be lost.
                    let low = match refusal.needs.is_empty() {
                        true => self.heads.at_least(self.index.operations[&**id].sent_us),
                        false => low,
                    };
                    let mut heads = self.model.policy_changes(low, high).into_iter();
                    let is_due = heads.any(|seq| self.model.direct_lack(by, files, seq).is_some());
                    return require(is_due, Promise::Policy, || "the land met the policy".into());
                }
                let (paths, promise) = match &*refusal.error {
                    "stale" => (Vec::from_iter(unchanged), Promise::Unchanged),
                    _ => (Vec::from_iter(files.keys()), Promise::Verdicts),
                };
                let is_touched =
                    |path: &str, head| self.model.touches(path, *base, head).next().is_some();
                let is_exact = refusal
                    .paths
                    .iter()
                    .all(|it| paths.contains(&it) && is_touched(it, high))
                    && paths.iter().all(|it| refusal.paths.contains(it) || !is_touched(it, low));
                require(is_exact && !refusal.paths.is_empty(), promise, || {
                    "other paths are due".into()
                })
            }
            (Request::Submit { id, version: None, .. }, _, Some(refusal))
                if refusal.error == "stale" && self.is_superseded(event, by, id) =>
            {
                Ok(())
            }
            (Request::Submit { id, .. }, _, Some(refusal)) => {
                self.judge_refused_submit(event, by, id, refusal)
            }
            (Request::Show { id }, Ok(Reply::Draft(draft)), _) => {
                self.judge_draft(event, id, draft)
            }
            (Request::Rebase { id, .. }, _, Some(refusal)) if refusal.error == "conflict" => {
                self.judge_conflict(event, id, refusal, ConflictWith::TrunkOrParents)
            }
            (Request::Rebase { id, .. }, _, Some(refusal)) if refusal.error == "stale" => {
                self.judge_protected_submit(event, by, id, refusal)
            }
            (Request::Save { id, replaces, parent, .. }, _, Some(refusal))
                if refusal.error == "stale" =>
            {
                let newest = self.model.newest(id, self.feed_lengths.at_most(event.answered_us()));
                let is_due = newest != *replaces
                    || self.is_protected(event, by, id, refusal)
                    || refusal.message.contains("would expire before it")
                        && self.has_replaced_landed_parent(event, *parent);
                require(is_due, Promise::DraftRecords, || "it named the newest version".into())
            }
            (_, _, Some(refusal)) if refusal.error == "landed" => {
                let is_due = refusal.seq.is_some_and(|seq| seq <= high);
                require(is_due, Promise::DraftRecords, || "the draft had not landed".into())
            }
            _ => Ok(()),
        }
    }

    /// Whether `by` has saved the draft, and somebody else has made its last save. A submit without a
    /// version must not tell `by` that the draft has landed, because other files have.
    fn is_superseded(&self, event: &Event, by: &str, id: &str) -> bool {
        let events = self.model.events_until(id, self.feed_lengths.at_most(event.answered_us()));
        let mut saves = events.filter(|event| event.kind == "saved");
        saves.next_back().is_some_and(|last| last.by != by) && saves.any(|save| save.by == by)
    }

    fn judge_refused_submit(
        &self,
        event: &Event,
        by: &str,
        id: &str,
        refusal: &Refusal,
    ) -> Judgement {
        if refusal.error == "unauthenticated" {
            return require(by.starts_with("temporary"), Promise::Submits, || {
                "the token is valid".into()
            });
        }
        let has_landed =
            self.model.numbers.get(id).is_some_and(|seq| *seq <= self.heads_during(event).0);
        require(!has_landed, Promise::AtMostOnce, || "the draft's number is due".into())?;
        if refusal.error == "conflict" {
            self.judge_conflict(event, id, refusal, ConflictWith::Trunk)?;
        }
        self.judge_needs(event, &refusal.needs)
    }

    /// A rebase is stale only if it would cancel a submit that the caller may not cancel.
    fn judge_protected_submit(
        &self,
        event: &Event,
        by: &str,
        id: &str,
        refusal: &Refusal,
    ) -> Judgement {
        let (model, last) = (self.model, self.feed_lengths.at_most(event.answered_us()));
        let stack = model.events_until(id, last).flat_map(|it| model.chain(Some(it.version.0)));
        let mut ids = stack.map(|(_, it)| &*it.id).chain([id]);
        let is_due = ids.any(|id| self.is_protected(event, by, id, refusal));
        require(is_due, Promise::Submits, || "no submit of somebody else waited".into())
    }

    /// Whether, at some moment of a request, its caller was not the first author of a draft, and could not cancel the
    /// waiting submit of that draft or of one above it. The refusal must name that very submit.
    fn is_protected(&self, event: &Event, by: &str, id: &str, refusal: &Refusal) -> bool {
        // A draft that has landed gets no new version, and so ends no submit.
        if self.model.numbers.get(id).is_some_and(|seq| *seq <= self.heads_during(event).0) {
            return false;
        }
        let names = |submitter: &str, top: &str| {
            refusal.message.contains(&format!("by {submitter} waits for the draft {top:?}"))
        };
        let (model, first) = (self.model, self.feed_lengths.at_least(event.sent_us));
        let last = self.feed_lengths.at_most(event.answered_us());
        let is_first_author = |id| {
            let first = model.events_until(id, u64::MAX).find(|it| it.kind == "saved");
            first.is_some_and(|first| person(&first.by) == person(by))
        };
        model.events.keys().any(|top| {
            let later = model.events_until(top, last).map(|it| it.event).filter(|it| *it > first);
            later.chain([first]).any(|moment| {
                model.chain(model.newest(top, moment)).any(|(_, version)| version.id == id)
                    && waiting_submit(model, top, moment)
                        .is_some_and(|it| person(&it.by) != person(by) && names(&it.by, top))
                    && !is_first_author(id)
                    && !is_first_author(top)
            })
        })
    }

    /// Such a parent cannot be renewed. If it is from an earlier week, a version on it could not live for five.
    fn has_replaced_landed_parent(&self, event: &Event, parent: Option<u64>) -> bool {
        let (model, head) = (self.model, self.heads_during(event).1);
        let is_from_earlier_week = |number| {
            // A version's message is the tag of its save.
            let save = self
                .index
                .versions
                .get(&number)
                .and_then(|it| self.index.operations.get(&*it.message));
            self.weeks.at_least(save.map_or(0, |it| it.sent_us))
                < self.weeks.at_most(event.answered_us())
        };
        self.week_s.is_some()
            && model.chain(parent).any(|(number, version)| {
                model.numbers.get(&*version.id).is_some_and(|seq| *seq <= head)
                    && model.newest(&version.id, u64::MAX) != Some(number)
                    && is_from_earlier_week(number)
            })
    }

    /// Each path of a conflict must have been changed by more than the stack's own lands.
    fn judge_conflict(
        &self,
        event: &Event,
        id: &str,
        refusal: &Refusal,
        with: ConflictWith,
    ) -> Judgement {
        let (model, head) = (self.model, self.heads_during(event).1);
        let last = self.feed_lengths.at_most(event.answered_us());
        let versions_of = |id| model.events_until(id, last).map(|it| it.version.0);
        let is_saved_again =
            |id| model.events_until(id, last).filter(|it| it.kind == "saved").count() > 1;
        let is_due = |path: &String| {
            versions_of(id).any(|number| {
                let mut parents = model.chain(Some(number)).skip(1);
                !model.versions.contains_key(&number)
                    || model.is_touched_by_others(number, path, head)
                    || with == ConflictWith::TrunkOrParents
                        && parents.any(|it| is_saved_again(&it.1.id))
            })
        };
        require(
            !refusal.paths.is_empty() && refusal.paths.iter().all(is_due),
            Promise::Verdicts,
            || "nobody else has touched those paths".into(),
        )
    }

    /// Each draft that is said to need something by the policy did so at some moment of the call.
    fn judge_needs(&self, event: &Event, needs: &[Need]) -> Judgement {
        let (low, high) = self.heads_during(event);
        let (first, last) = (
            self.feed_lengths.at_least(event.sent_us),
            self.feed_lengths.at_most(event.answered_us()),
        );
        needs.iter().filter(|need| !matches!(&*need.kind, "rebase" | "reopen")).try_for_each(
            |need| {
                let moments = self
                    .model
                    .events_until(&need.id, last)
                    .map(|it| it.event)
                    .filter(|it| *it > first);
                let is_due = moments.chain([first]).any(|moment| {
                    // The stack may hold an older version of a lower draft, and then it needs a rebase too.
                    let is_outdated = needs.iter().any(|it| it.kind == "rebase");
                    let versions = self.model.events_until(&need.id, moment).map(|it| it.version.0);
                    let newest = self.model.newest(&need.id, moment);
                    versions.filter(|it| is_outdated || Some(*it) == newest).any(|number| {
                        !self.model.versions.contains_key(&number)
                            || (self.model.policy_changes(low, high).into_iter())
                                .any(|seq| self.model.draft_lack(number, seq, moment).is_some())
                    })
                });
                require(is_due, Promise::Policy, || format!("{need:?} was met"))
            },
        )
    }

    /// A draft shows its part of the feed, with all that was acknowledged before the call.
    fn judge_draft(&self, event: &Event, id: &str, draft: &Draft) -> Judgement {
        let end = self.index.feed.len() as u64;
        let is_restored = event.phase == Phase::Restored;
        let known = if is_restored { end } else { self.feed_lengths.at_least(event.sent_us) };
        let shown = Vec::from_iter(draft.events.iter().map(|it| it.event).filter(|it| *it <= end));
        let due = self.model.events_until(id, known.max(shown.last().copied().unwrap_or(0)));
        let due = Vec::from_iter(due.filter(|it| it.kind != "commented").map(|it| it.event));
        require(shown == due, Promise::DraftRecords, || format!("the events {due:?} are due"))?;
        if is_restored {
            return Ok(());
        }
        if known == end && draft.needs.is_empty() && draft.waiting.is_some() {
            let submit = waiting_submit(self.model, id, end);
            return Err((Promise::Submits, format!("{submit:?} still waits for nothing")));
        }
        self.judge_needs(event, &draft.needs)
    }

    fn judge_expiry(&self, event: &Event, request: &Request) -> Judgement {
        let week_s = self.week_s.ok_or((Promise::Garbage, "no week has passed".into()))?;
        let (id, version) = match request {
            Request::File { at: Revision::Version(number) | Revision::Over(_, number), .. } => {
                (None, Some(*number))
            }
            Request::Show { id } => (Some(&**id), None),
            Request::Save { parent, .. } => (None, *parent),
            other => (other.id_and_tag().map(|it| it.0), None),
        };
        // A version lives no longer than the unlanded versions beneath it, so their first save sets the limit.
        let first_version = id.and_then(|id| self.model.events_until(id, u64::MAX).next());
        let top = version.or(first_version.map(|it| it.version.0));
        let has_landed = |number: u64, id: &str| {
            self.model.numbers.get(id).is_some_and(|seq| *seq <= self.heads_during(event).0)
                && self.model.newest(id, u64::MAX) == Some(number)
        };
        let chain = self
            .model
            .chain(top)
            .filter(|(it, version)| Some(*it) == top || !has_landed(*it, &version.id));
        let ids = Vec::from_iter(chain.map(|(_, it)| &it.id));
        let saves = ids.iter().flat_map(|id| self.index.operations_on(id));
        let first_us = saves.map(|it| it.sent_us).min().unwrap_or(0);
        let is_old = event.answered_us() >= first_us + WEEKS_KEPT * week_s * 1_000_000;
        require(is_old || event.phase == Phase::Restored, Promise::Garbage, || {
            format!("it was saved at {first_us}")
        })
    }

    fn judge_file(&self, at: Revision, path: &str, answer: &Answer<Reply>) -> Judgement {
        let (seq, top) = match at {
            Revision::Trunk(seq) => (Some(seq), None),
            Revision::Version(number) => (None, Some(number)),
            Revision::Over(seq, number) => (Some(seq), Some(number)),
        };
        let mut chain = Vec::from_iter(self.model.chain(top).map(|it| it.1));
        let seq = seq.or(chain.first().map(|it| it.base));
        let Some(seq) = seq.filter(|_| chain.is_empty() == top.is_none()) else { return Ok(()) };
        let has_landed = |id: &str| self.model.numbers.get(id).is_some_and(|it| *it <= seq);
        let top_id = chain.first().map(|it| &it.id);
        chain.retain(|it| Some(&it.id) == top_id || !has_landed(&it.id));
        // The trunk may hold any content that the rest of the stack has had at a path.
        let differs = chain.iter().flat_map(|it| it.files.keys()).any(|path| {
            let steps = chain
                .iter()
                .filter_map(|it| Some([self.model.before(it, path), it.files.get(path)?.as_ref()]));
            !steps.flatten().any(|body| body == self.model.file(seq, path))
        });
        let written = chain.iter().find_map(|it| it.files.get(path));
        let body = written.map_or_else(|| self.model.file(seq, path), Option::as_ref);
        let due = if differs {
            Err("conflict")
        } else {
            body.map(|it| self.digest(it)).ok_or("not_found")
        };
        let given = match answer {
            Ok(Reply::File(digest, _)) => Ok(*digest),
            Err(failure) if !failure.is_open() => Err(failure.code().unwrap_or_default()),
            _ => return Ok(()),
        };
        require(given == due, Promise::SameBytes, || format!("{due:?} is due"))
    }

    fn digest(&self, body: &Body) -> Digest {
        match body {
            Body::Text(text) => digest(text),
            Body::Generated(it) => {
                *self.digests.borrow_mut().entry(*it).or_insert_with(|| digest(it.text()))
            }
        }
    }
}
