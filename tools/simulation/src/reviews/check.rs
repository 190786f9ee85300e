//! The promises about drafts, checked on the reviewers' record, the trunk and the feed of events.
//!
//! The model of a policy here shares no code with the server's, and does not use what the server
//! has recorded about a path's base content or its approvals.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use trunkline_model::{
    Change, ChangeId, DraftEvent, DraftEventKind, DraftVersion, FileEntry, RepoPath, Seq,
    VersionNumber, Vote,
};
use trunkline_protocol::ErrorCode;
use trunkline_replica::State;
use trunkline_state::{LandRecord, read_draft_event, read_version, version_changes};

use super::requests::{land_id, marker, person, policy_path};
use super::{Action, Answer, Request, Rules};
use crate::Violation;
use crate::store::Store;

/// All that a replica holds at the end.
struct History {
    /// From number 1 on.
    trunk: Vec<(ChangeId, Vec<Change>)>,
    versions: BTreeMap<VersionNumber, (DraftVersion, Vec<Change>)>,
    events: Vec<DraftEvent>,
}

/// Call this once every request has an outcome, and the blob store holds every landed content.
pub(crate) fn check(record: &[Request], state: &State, stores: &[Store]) -> Result<(), Violation> {
    let history = History::read(state).map_err(|gap| Violation::LostRecord(gap.to_string()))?;
    history.check_outcomes(record)?;
    for (seq, (id, changes)) in (1..).map(Seq).zip(&history.trunk) {
        if id.as_str().parse::<usize>().is_ok() {
            continue;
        }
        if let Some(lost) = changes.iter().find(|it| {
            it.file.is_some_and(|file| !stores.iter().any(|store| store.holds(file.content.into())))
        }) {
            return Err(Violation::LostContent(format!(
                "{lost:?} of {seq} is not stored for good"
            )));
        }
        let broken =
            |why: String| Violation::BrokenPolicy(format!("{id} landed as {seq}, but {why}"));
        history.check_land(record, seq, id, changes).map_err(broken)?;
    }
    Ok(())
}

/// The request that made a direct land.
fn request_of<'a>(record: &'a [Request], id: &ChangeId) -> Option<&'a Request> {
    record.get(id.as_str().strip_prefix("land-")?.parse::<usize>().ok()?)
}

impl History {
    fn read(state: &State) -> io::Result<Self> {
        let (tables, info) = (&*state.tables()?, state.info());
        let totals = info.drafts.unwrap_or_default();
        let land = |seq| {
            let record = LandRecord::read_existing(tables, Seq(seq))?;
            let changes = record.pages(tables).collect::<io::Result<Vec<_>>>()?.concat();
            Ok((record.header.change_id, changes))
        };
        let version = |number| {
            let version =
                read_version(tables, number)?.ok_or(io::Error::other("a version is a gap"))?;
            let changes = version_changes(tables, &version, &RepoPath::root())?.items;
            Ok((number, (version, changes.into_iter().map(|it| it.change).collect())))
        };
        Ok(History {
            trunk: (1..=info.head.0).map(land).collect::<io::Result<_>>()?,
            versions: (1..=totals.last_version.0)
                .map(VersionNumber)
                .map(version)
                .collect::<io::Result<_>>()?,
            events: (1..=totals.last_event)
                .map(|it| read_draft_event(tables, it))
                .collect::<io::Result<_>>()?,
        })
    }

    /// Each acknowledged record is there once, and after all that was acknowledged before it was sent.
    fn check_outcomes(&self, record: &[Request]) -> Result<(), Violation> {
        // A version that was abandoned is saved again as a new one, with the first request's marker.
        let copies =
            BTreeSet::from_iter(record.iter().filter_map(|it| match (&it.action, &it.outcome) {
                (Action::SaveAgain(old), Some((_, Ok(Answer::Saved(new))))) if new != old => {
                    Some(*new)
                }
                _ => None,
            }));
        let mut marked = BTreeMap::<&str, Vec<&DraftEvent>>::new();
        for (event, next) in
            self.events.iter().zip(self.events.iter().skip(1).map(Some).chain([None]))
        {
            let (marker, event) = match &event.kind {
                DraftEventKind::Saved if copies.contains(&event.version) => continue,
                DraftEventKind::Saved => (&self.versions[&event.version].0.message, event),
                DraftEventKind::Commented(comment) => (&comment.text, next.unwrap_or(event)),
                DraftEventKind::Checked(result) if let Some(link) = &result.link => (link, event),
                _ => continue,
            };
            marked.entry(marker).or_default().push(event);
        }
        let mut in_order = Vec::new();
        for (index, request) in record.iter().enumerate() {
            let lost = |why: &str| {
                Err(Violation::LostRecord(format!("{why}: request {index}, {request:?}")))
            };
            let events = marked.remove(&*marker(index)).unwrap_or_default();
            let (answered, outcome) =
                request.outcome.as_ref().expect("every request has an outcome");
            let landed_id = |seq: &Seq| self.trunk.get(seq.0 as usize - 1).map(|(id, _)| id);
            let is_there = match (&request.action, outcome, &events[..]) {
                (_, _, [_, _, ..]) => return lost("it took effect twice"),
                (Action::ReadContents(_), Err(error), _) => {
                    return Err(Violation::LostContent(format!("{request:?}: {error}")));
                }
                (Action::Submit { .. } | Action::Rebase(_), Err(error), _)
                    if error.message.contains("content") && error.code == ErrorCode::Invalid =>
                {
                    return Err(Violation::LostContent(format!("{request:?}")));
                }
                (Action::LandDirectly(_) | Action::SetPolicy(_), Err(_), _)
                    if self.trunk.iter().any(|(id, _)| *id == land_id(index)) =>
                {
                    return Err(Violation::WrongVerdict(format!(
                        "it was refused, and landed: {request:?}"
                    )));
                }
                (_, Err(_), [_]) => return lost("it was refused, and took effect"),
                (_, Err(_), []) => true,
                (Action::Save { draft, .. }, Ok(Answer::Saved(version)), [event]) => {
                    (&event.draft, event.version) == (draft, *version)
                }
                (Action::Vote(_, version, vote), _, [event]) => {
                    (&*event.actor.name, event.version, &event.kind)
                        == (request.caller, *version, &DraftEventKind::Voted { vote: *vote })
                }
                (Action::Check(_, version, passed), _, [event]) => {
                    event.version == *version
                        && matches!(&event.kind, DraftEventKind::Checked(it) if it.passed == *passed)
                }
                (Action::Save { .. } | Action::Vote(..) | Action::Check(..), ..) => false,
                (Action::SaveAgain(old), Ok(Answer::Saved(new)), _) => {
                    let [old, new] = [old, new].map(|it| &self.versions[it]);
                    (&old.0.draft, &old.1) == (&new.0.draft, &new.1)
                }
                (Action::Submit { draft, version, .. }, Ok(Answer::Landed(seq)), _) => {
                    let last = self.events.iter().rfind(|it| it.draft == *draft);
                    let is_named =
                        |named| last.is_some_and(|it| self.is_clean_rebase(named, it.version));
                    landed_id(seq) == Some(draft) && version.is_none_or(is_named)
                }
                (_, Ok(Answer::Landed(seq)), _) => landed_id(seq) == Some(&land_id(index)),
                _ => true,
            };
            if !is_there {
                return lost("it was acknowledged, and is not there");
            }
            in_order.extend(
                events
                    .first()
                    .filter(|_| outcome.is_ok())
                    .map(|it| (it.number, request.first_sent, *answered)),
            );
        }
        in_order.sort();
        let mut last_sent = Duration::ZERO;
        for (event, sent, answered) in in_order {
            if answered < last_sent {
                return Err(Violation::WentBack(format!(
                    "event {event} follows one that was sent after its answer"
                )));
            }
            last_sent = last_sent.max(sent);
        }
        Ok(())
    }

    /// The newest change to a path up to a number, with its change id.
    fn last_change(&self, through: Seq, path: &RepoPath) -> Option<(&ChangeId, &Change)> {
        let mut lands = self.trunk[..through.0 as usize].iter().rev();
        lands.find_map(|(id, changes)| Some((id, changes.iter().find(|it| it.path == *path)?)))
    }

    fn file_at(&self, seq: Seq, path: &RepoPath) -> Option<FileEntry> {
        self.last_change(seq, path).and_then(|(_, change)| change.file)
    }

    /// The file that a version replaces at a path, and the one that it puts there.
    fn binding(&self, number: VersionNumber, path: &RepoPath) -> Option<[Option<FileEntry>; 2]> {
        let own =
            |number| self.versions[&number].1.iter().find(|it| it.path == *path).map(|it| it.file);
        let version = &self.versions[&number].0;
        let mut parents = std::iter::successors(version.parent, |it| self.versions[it].0.parent);
        Some([
            parents.find_map(own).unwrap_or_else(|| self.file_at(version.base, path)),
            own(number)?,
        ])
    }

    /// The versions beneath an older and a newer version of a draft, from the top. A draft that has
    /// landed in the newer version's base still lies beneath it.
    fn beneath(&self, old: VersionNumber, new: VersionNumber) -> [Vec<VersionNumber>; 2] {
        let parent = |number: &VersionNumber| self.versions[number].0.parent;
        let parents = |number| std::iter::successors(parent(&number), parent);
        let landed_version = |number| {
            let (draft, base) = (&self.versions[&number].0.draft, self.versions[&new].0.base);
            let has_landed = |it: &&DraftEvent| {
                it.draft == *draft
                    && matches!(it.kind, DraftEventKind::Landed { seq, .. } if seq <= base)
            };
            self.events.iter().find(has_landed).map(|event| event.version)
        };
        [
            parents(old).collect(),
            parents(new).chain(parents(old).filter_map(landed_version)).collect(),
        ]
    }

    /// The oldest version whose approval still covers a path in the version `new`.
    fn approvable_since(&self, new: VersionNumber, path: &RepoPath) -> VersionNumber {
        let version = &self.versions[&new].0;
        let mut earlier = self.versions.range(..new).rev();
        let Some((&old, (_, old_changes))) = earlier.find(|(_, (it, _))| it.draft == version.draft)
        else {
            return new;
        };
        let is_whole = old_changes.iter().all(|change| self.binding(new, &change.path).is_some());
        let is_same = self.binding(old, path) == self.binding(new, path);
        if is_whole && is_same { self.approvable_since(old, path) } else { new }
    }

    /// Whether a result for the version `tested` holds for the version `new`.
    fn inherits_results(&self, tested: VersionNumber, new: VersionNumber) -> bool {
        let files = |number: VersionNumber| &self.versions[&number].1;
        let [then, now] = self.beneath(tested, new);
        self.is_clean_rebase(tested, new)
            && files(tested) == files(new)
            && then.into_iter().map(files).eq(now.into_iter().map(files))
    }

    /// Whether only lands distinguish the version `new` from the version `tested`.
    fn is_clean_rebase(&self, tested: VersionNumber, new: VersionNumber) -> bool {
        let saved_as = |number: VersionNumber| self.versions[&number].0.rebase_of.unwrap_or(number);
        let [then, now] = self.beneath(tested, new);
        saved_as(tested) == saved_as(new)
            && then.into_iter().map(saved_as).eq(now.into_iter().map(saved_as))
    }

    fn check_land(
        &self,
        record: &[Request],
        seq: Seq,
        id: &ChangeId,
        changes: &[Change],
    ) -> Result<(), String> {
        let before = Seq(seq.0 - 1);
        let policy_edit =
            self.last_change(before, &policy_path()).and_then(|(id, _)| request_of(record, id));
        let rules = match policy_edit.map(|request| &request.action) {
            Some(Action::SetPolicy(Some(rules))) => *rules,
            _ => Rules { owners: &[], approvals: 0, has_check: false },
        };
        if let Some(Request { caller, .. }) = request_of(record, id) {
            let is_allowed =
                ["admin", "bot"].contains(caller) || rules.approvals == 0 && !rules.has_check;
            return if is_allowed {
                Ok(())
            } else {
                Err(format!("{caller} had no draft under {rules:?}"))
            };
        }
        let events = Vec::from_iter(self.events.iter().filter(|event| event.draft == *id));
        let Some((DraftEvent { kind: DraftEventKind::Landed { seq: recorded, .. }, .. }, events)) =
            events.split_last()
        else {
            return Err("its last event is not its land".into());
        };
        let review = Review::replay(events);
        let newest = review.versions.last().ok_or("it has no version")?.0;
        if *recorded != seq || self.versions[&newest].1 != changes || review.is_abandoned {
            return Err(format!("that is not {newest} of an open draft"));
        }
        let is_owner = |name: &str| rules.owners.contains(&name);
        if let Some((owner, _)) =
            review.votes.iter().find(|(name, (vote, _))| *vote == Vote::Block && is_owner(name))
        {
            return Err(format!("{owner} had blocked it under {rules:?}"));
        }
        let results = review.results.iter().filter(|(tested, _)| {
            review.since(*tested).skip(1).all(|(_, is_rebase)| *is_rebase)
                && self.inherits_results(*tested, newest)
        });
        if rules.has_check
            && !results.max_by_key(|(tested, _)| *tested).is_some_and(|(_, passed)| *passed)
        {
            return Err("its check had not passed".into());
        }
        for Change { path, .. } in changes {
            if self.binding(newest, path).map(|[replaced, _]| replaced)
                != Some(self.file_at(before, path))
            {
                return Err(format!("it replaced another {path} than the one that was reviewed"));
            }
            let covers = |approved: VersionNumber| {
                let later = Vec::from_iter(review.since(approved));
                self.binding(approved, path).is_some()
                    && approved >= self.approvable_since(newest, path)
                    && later.array_windows().all(|[(old, _), (new, is_rebase)]| {
                        *is_rebase || self.binding(*old, path) == self.binding(*new, path)
                    })
            };
            let approvals = review.votes.iter().filter(|(name, (vote, version))| {
                *vote == Vote::Approve
                    && is_owner(name)
                    && !review.authors.contains(person(name))
                    && covers(*version)
            });
            if BTreeSet::from_iter(approvals.map(|(name, _)| person(name))).len() < rules.approvals
            {
                return Err(format!("{path} lacked an approval under {rules:?}"));
            }
        }
        Ok(())
    }
}

/// What stood on a draft after some events.
#[derive(Default)]
struct Review<'a> {
    /// Each with whether the server's rebase made it.
    versions: Vec<(VersionNumber, bool)>,
    authors: BTreeSet<&'a str>,
    votes: BTreeMap<&'a str, (Vote, VersionNumber)>,
    /// The results from `ci`, oldest first.
    results: Vec<(VersionNumber, bool)>,
    is_abandoned: bool,
}

impl<'a> Review<'a> {
    fn replay(events: &[&'a DraftEvent]) -> Self {
        let mut review = Review::default();
        for DraftEvent { version, actor, kind, .. } in events {
            match kind {
                DraftEventKind::Saved => {
                    review.versions.push((*version, false));
                    review.authors.insert(person(&actor.name));
                    review.is_abandoned = false;
                }
                DraftEventKind::Rebased => review.versions.push((*version, true)),
                DraftEventKind::Voted { vote } => {
                    review.votes.insert(&actor.name, (*vote, *version));
                }
                DraftEventKind::Checked(result) if actor.name == "ci" => {
                    review.results.push((*version, result.passed))
                }
                DraftEventKind::Abandoned => review.is_abandoned = true,
                _ => {}
            }
        }
        review
    }

    /// A version, and those after it.
    fn since(&self, first: VersionNumber) -> impl Iterator<Item = &(VersionNumber, bool)> {
        self.versions.iter().filter(move |(number, _)| *number >= first)
    }
}
