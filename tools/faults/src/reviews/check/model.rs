//! The trunk and the drafts as plainly as they can be kept, and what a change lacks at any moment.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::policy::{Policies, Policy, Rule, governed_folder, rules};
use crate::reviews::exchange::{ADMINISTRATOR, Body, FeedEvent, Files, person};

/// A version whose files the checker has worked out from what clients sent.
#[derive(Debug)]
pub struct Version {
    pub id: String,
    pub base: u64,
    pub parent: Option<u64>,
    /// The draft's version before this one.
    pub previous: Option<u64>,
    pub is_rebase: bool,
    pub files: Files,
}

#[derive(Default)]
pub struct Model<'a> {
    /// The change id of each land.
    pub lands: Vec<&'a str>,
    pub numbers: HashMap<&'a str, u64>,
    files: BTreeMap<String, Vec<(u64, Option<Body>)>>,
    policies: BTreeMap<String, Vec<(u64, Option<Policy>)>>,
    pub versions: HashMap<u64, Version>,
    /// The events of each draft, in the feed's order.
    pub events: HashMap<&'a str, Vec<&'a FeedEvent>>,
}

fn value_at<T>(history: &[(u64, Option<T>)], seq: u64) -> Option<&T> {
    history[..history.partition_point(|(landed, _)| *landed <= seq)].last()?.1.as_ref()
}

impl<'a> Model<'a> {
    pub fn head(&self) -> u64 {
        self.lands.len() as u64
    }

    pub fn push(&mut self, id: &'a str, files: &Files) {
        self.lands.push(id);
        let seq = self.head();
        self.numbers.entry(id).or_insert(seq);
        for (path, body) in files {
            self.files.entry(path.clone()).or_default().push((seq, body.clone()));
            if let Some(folder) = governed_folder(path) {
                let policy = body.as_ref().and_then(|body| toml::from_str(&body.text()).ok());
                self.policies.entry(folder.into()).or_default().push((seq, policy));
            }
        }
    }

    pub fn file(&self, seq: u64, path: &str) -> Option<&Body> {
        value_at(self.files.get(path)?, seq)
    }

    /// The lands after `base` and up to `head` that touched this file, or anything in this folder.
    pub fn touches(&self, path: &str, base: u64, head: u64) -> impl Iterator<Item = u64> {
        let beneath = self.files.range(format!("{path}/")..format!("{path}0")).map(|it| it.1);
        self.files.get(path).into_iter().chain(beneath).flat_map(move |history| {
            let later = &history[history.partition_point(|(seq, _)| *seq <= base)..];
            later.iter().map(|(seq, _)| *seq).take_while(move |seq| *seq <= head)
        })
    }

    /// The numbers from `low` to `high` at which the policies may differ.
    pub fn policy_changes(&self, low: u64, high: u64) -> Vec<u64> {
        let changes = self.policies.keys().flat_map(|folder| {
            self.touches(&format!("{folder}POLICY"), low, high).collect::<Vec<_>>()
        });
        changes.chain([low]).collect()
    }

    pub fn policies(&self, seq: u64) -> Policies<'_> {
        let folders = self.policies.iter();
        folders
            .filter_map(|(folder, history)| Some((folder.as_str(), value_at(history, seq)?)))
            .collect()
    }

    /// A version and the versions beneath it, from the top.
    pub fn chain(&self, top: Option<u64>) -> impl Iterator<Item = (u64, &Version)> {
        let find = |number: Option<u64>| Some((number?, self.versions.get(&number?)?));
        std::iter::successors(find(top), move |(_, version)| find(version.parent))
    }

    /// A file of the versions from `top` down, or else of the trunk at `seq`.
    pub fn file_over(&self, seq: u64, top: Option<u64>, path: &str) -> Option<&Body> {
        let written = self.chain(top).find_map(|(_, version)| version.files.get(path));
        written.map_or_else(|| self.file(seq, path), Option::as_ref)
    }

    /// The file that a version replaces.
    pub fn before(&self, version: &Version, path: &str) -> Option<&Body> {
        self.file_over(version.base, version.parent, path)
    }

    /// The files of `old`, merged onto a new base and parent. `None` if they conflict.
    pub fn rebased(&self, old: &Version, base: u64, parent: Option<u64>) -> Option<Files> {
        let merged = old.files.iter().map(|(path, ours)| {
            let (original, theirs) = (self.before(old, path), self.file_over(base, parent, path));
            let body = if original == theirs || ours.as_ref() == theirs {
                ours.clone()
            } else {
                Some(merge(original?, ours.as_ref()?, theirs?)?)
            };
            Some((path.clone(), body))
        });
        merged.collect()
    }

    /// The oldest version whose approval still covers a path in the version `number`.
    fn approvable_since(&self, number: u64, path: &str) -> u64 {
        let new = &self.versions[&number];
        let Some((previous, old)) = self.chain(new.previous).next() else { return number };
        let is_same = old.files.get(path) == new.files.get(path)
            && self.before(old, path) == self.before(new, path);
        let is_whole = old.files.keys().all(|it| new.files.contains_key(it));
        match is_whole && is_same {
            true => self.approvable_since(previous, path),
            false => number,
        }
    }

    /// The versions beneath an older and a newer version of a draft, from the top. A draft that
    /// has landed in the newer version's base still lies beneath it.
    fn beneath(&self, old: &Version, new: &Version) -> [Vec<u64>; 2] {
        let has_landed = |id: &str| self.numbers.get(id).is_some_and(|seq| *seq <= new.base);
        let landed = self.chain(old.parent).filter(|(_, it)| has_landed(&it.id));
        let landed = landed.filter_map(|(_, it)| self.newest(&it.id, u64::MAX));
        let numbers = |top| self.chain(top).map(|(number, _)| number);
        [numbers(old.parent).collect(), numbers(new.parent).chain(landed).collect()]
    }

    /// Whether other edits of a path lie beneath `new` than beneath `old`, or lie in another order.
    fn is_amended_beneath(&self, old: &Version, new: &Version, path: &str) -> bool {
        let edits = |numbers: Vec<u64>| {
            let has_path =
                |it: &u64| self.versions.get(it).is_some_and(|it| it.files.contains_key(path));
            Vec::from_iter(
                numbers.into_iter().filter(has_path).map(|it| self.approvable_since(it, path)),
            )
        };
        let [then, now] = self.beneath(old, new).map(edits);
        then != now
    }

    /// The version that an author saved, of which this one may be a rebase.
    fn saved_as(&self, number: u64) -> u64 {
        let rebased = self.versions.get(&number).filter(|it| it.is_rebase);
        rebased.and_then(|it| it.previous).map_or(number, |previous| self.saved_as(previous))
    }

    /// Whether a result for the version `tested` holds for the version `number`.
    fn inherits_results(&self, tested: u64, number: u64) -> bool {
        let Some(old) = self.versions.get(&tested) else { return false };
        let save = |number: u64| {
            (self.saved_as(number), self.versions.get(&number).map(|version| &version.files))
        };
        let saves = |numbers: Vec<u64>| Vec::from_iter(numbers.into_iter().map(save));
        let [then, now] = self.beneath(old, &self.versions[&number]).map(saves);
        save(tested) == save(number) && then == now
    }

    /// The people who have saved a draft up to the version `last`, or have edited it through a parent.
    pub fn authors(&self, id: &str, last: u64) -> BTreeSet<&'a str> {
        let mut authors = BTreeSet::new();
        for event in self.events_until(id, u64::MAX).filter(|it| it.version.0 <= last) {
            match &*event.kind {
                "saved" => drop(authors.insert(person(&event.by))),
                "rebased" => authors.extend(self.merged_authors(event.version.0)),
                _ => {}
            }
        }
        authors
    }

    /// The authors of the amended parents with which a rebase has merged one of its files.
    fn merged_authors(&self, number: u64) -> BTreeSet<&'a str> {
        let Some(new) = self.versions.get(&number) else { return BTreeSet::new() };
        let Some((_, old)) = self.chain(new.previous).next() else { return BTreeSet::new() };
        let is_edited = old.files.keys().any(|path| {
            self.before(old, path) != self.before(new, path)
                && self.is_amended_beneath(old, new, path)
        });
        let amended = self.chain(new.parent).filter(|(now, _)| {
            is_edited
                && self
                    .chain(old.parent)
                    .all(|(then, _)| self.saved_as(then) != self.saved_as(*now))
        });
        amended.flat_map(|(now, parent)| self.authors(&parent.id, now)).collect()
    }

    /// Whether, up to `head`, a land from outside a version's stack has touched a path since its base.
    pub fn is_touched_by_others(&self, number: u64, path: &str, head: u64) -> bool {
        let is_own =
            |seq: u64| self.chain(Some(number)).any(|it| it.1.id == self.lands[seq as usize - 1]);
        self.touches(path, self.versions[&number].base, head).any(|seq| !is_own(seq))
    }

    /// The events of a draft, up to and including the number `last`.
    pub fn events_until(
        &self,
        id: &str,
        last: u64,
    ) -> impl DoubleEndedIterator<Item = &'a FeedEvent> {
        self.events.get(id).into_iter().flatten().copied().filter(move |it| it.event <= last)
    }

    /// The newest version of a draft after the event `last`.
    pub fn newest(&self, id: &str, last: u64) -> Option<u64> {
        let mut saves =
            self.events_until(id, last).filter(|it| matches!(&*it.kind, "saved" | "rebased"));
        saves.next_back().map(|event| event.version.0)
    }

    /// Why these files may not land without a draft after the number `seq`.
    pub fn direct_lack(&self, by: &str, files: &Files, seq: u64) -> Option<String> {
        let judged =
            files.iter().filter(|(path, _)| by != ADMINISTRATOR || governed_folder(path).is_none());
        first_lack(&self.policies(seq), judged, |_, rule| {
            let is_free = rule.approvals == 0 && rule.checks.is_empty();
            (!is_free && !rule.direct.contains(by)).then_some("a draft")
        })
    }

    /// Why a version may not land after the number `seq` and the event `last`.
    pub fn draft_lack(&self, number: u64, seq: u64, last: u64) -> Option<String> {
        let version = &self.versions[&number];
        let events = || self.events_until(&version.id, last);
        let of_kind = |kind: &'static str| events().filter(move |event| event.kind == kind);
        let authors = self.authors(&version.id, self.newest(&version.id, last).unwrap_or(number));
        let votes = BTreeMap::from_iter(of_kind("voted").map(|event| (event.by.as_str(), event)));
        first_lack(&self.policies(seq), version.files.iter(), |path, rule| {
            let voters = |vote| votes.values().filter(move |it| it.vote.as_deref() == Some(vote));
            let approvers = voters("approve")
                .filter(|it| rule.owners.is_empty() || rule.owners.contains(&*it.by))
                .filter(|it| (self.approvable_since(number, path)..=number).contains(&it.version.0))
                .map(|it| person(&it.by));
            let has_passed = |(name, by): &(String, &str)| {
                // A result's tag ends with the full name that was sent.
                let sent_name = |it: &'a FeedEvent| Some(it.text.as_ref()?.split_once('=')?.1);
                let results =
                    of_kind("checked").filter(|it| sent_name(it) == Some(name) && it.by == *by);
                let decisive = results.max_by_key(|it| (it.version.0, it.event));
                decisive.is_some_and(|it| {
                    self.inherits_results(it.version.0, number) && it.passed == Some(true)
                })
            };
            if voters("block").any(|it| rule.owners.contains(&*it.by)) {
                Some("the end of a block")
            } else if BTreeSet::from_iter(approvers).difference(&authors).count() < rule.approvals {
                Some("an approval")
            } else {
                (!rule.checks.iter().all(has_passed)).then_some("a check")
            }
        })
    }
}

fn first_lack<'a>(
    policies: &Policies,
    mut files: impl Iterator<Item = (&'a String, &'a Option<Body>)>,
    lack: impl Fn(&str, &Rule) -> Option<&'static str>,
) -> Option<String> {
    files.find_map(|(path, body)| {
        let (rules, size) = (rules(policies, path), body.as_ref().map_or(0, Body::size));
        if rules[0].file_bytes_max.is_some_and(|max| size > max) {
            return Some(format!("{path} is too large"));
        }
        rules
            .iter()
            .find_map(|rule| Some(format!("{path} needs {} by {rule:?}", lack(path, rule)?)))
    })
}

/// Clients replace whole lines, and never add or remove one.
fn merge(original: &Body, ours: &Body, theirs: &Body) -> Option<Body> {
    let [original, ours, theirs] = [original, ours, theirs].map(Body::text);
    let lines = original.lines().zip(ours.lines()).zip(theirs.lines());
    let merged = lines.map(|((original, ours), theirs)| match ours == original {
        true => Some(format!("{theirs}\n")),
        false => (theirs == original || theirs == ours).then(|| format!("{ours}\n")),
    });
    merged.collect::<Option<String>>().map(Body::Text)
}
