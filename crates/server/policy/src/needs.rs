//! Decides what a change still needs, and says who can give it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{
    Actor, ChangeId, CheckReport, DraftVersion, RepoPath, Review, VersionNumber, Vote,
};
use trunkline_protocol::{Need, NeedKind};

use crate::limits::{
    LISTED_MEMBERS_MAX, LISTED_OWNERS_MAX, MATCHED_DEPTH_MAX, NEED_PATHS_MAX, NEEDS_MAX,
    POLICY_EDITS_MAX,
};
use crate::rules::Rule;
use crate::{Governed, People, TouchedFile, policy_folder};

/// What speaks for a change.
#[derive(Clone, Copy)]
pub enum Evidence<'a> {
    /// The name of the token that lands it without a submit, and the votes on the draft with its
    /// change id, if there is one. Of those votes, only blocks count. Last come its [`People::unknown_blockers`].
    Direct(&'a Actor, &'a [Review], &'a [String]),
    /// The review of its draft.
    Draft(DraftReview<'a>),
}

/// The records of a draft that a policy looks at.
#[derive(Clone, Copy)]
pub struct DraftReview<'a> {
    /// The version that is to land, which is the draft's newest.
    pub version: &'a DraftVersion,
    /// Everyone who saved a version, and the people for whom they act.
    pub authors: &'a [String],
    /// Who is behind the names of the authors and the reviewers.
    pub people: &'a People,
    /// The newest vote of each reviewer.
    pub reviews: &'a [Review],
    /// The newest result of each check from each reporter, if it holds for the version.
    pub checks: &'a [CheckReport],
    /// Whether the merge queue answers for the checks. A check is then needed only if it has failed
    /// on the draft itself.
    pub is_tested_by_queue: bool,
}

impl DraftReview<'_> {
    /// Whether the actor, or the person for whom it acts, is an author.
    pub fn is_author(&self, actor: &Actor) -> bool {
        actor.names().any(|name| self.authors.iter().any(|it| self.people.are_same(it, name)))
    }

    fn may_be_author(&self, actor: &Actor) -> bool {
        self.is_author(actor) || self.people.possible_alias(actor, self.authors).is_some()
    }

    /// Says why an approval from one of the names that `is_wanted` accepts has not been counted, if
    /// only an administrator can tell that it should be.
    fn doubt(&self, is_wanted: impl Fn(&str) -> bool) -> Option<String> {
        let approvals = self.reviews.iter().filter(|review| review.vote == Vote::Approve);
        let approvers = approvals.map(|review| &review.actor);
        let mut approvers = approvers.filter(|it| is_wanted(&it.name) && !self.is_author(it));
        let others = approvers.clone().map(|actor| actor.person().to_owned());
        let others = Vec::from_iter(self.authors.iter().cloned().chain(others));
        approvers.find_map(|actor| {
            let [one, other] =
                [actor.person(), self.people.possible_alias(actor, &others)?];
            Some(format!(
                "; {one} and {other} may be one person, until an administrator binds either name to \
                 its holder's account with `trunkline token bind`"
            ))
        })
    }
}

/// What one reviewer's approval is worth.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It covers each file that the reviewer may approve.
    Counts,
    /// One of those files has changed since.
    Lapsed,
    /// The reviewer owns none of the files that need an approval.
    NotAnOwner,
    /// The reviewer is an author or an author's agent, or may be one under another name.
    Author,
}

/// A need without its paths. Files with equal lacks share one need.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Lack<'a> {
    MendedPolicy {
        folder: &'a RepoPath,
        mistake: &'a str,
    },
    /// No owners means that anyone may approve.
    Approvals {
        missing: u32,
        owners: BTreeSet<&'a str>,
        approved: BTreeSet<&'a str>,
    },
    Unblock {
        owner: &'a str,
    },
    Check {
        name: Cow<'a, str>,
        by: &'a str,
        has_failed: bool,
    },
    SmallerFile {
        bytes_max: u64,
    },
    Administrator,
    ShallowerPath,
}

/// The paths that have one lack.
#[derive(Default)]
struct LackingPaths<'a> {
    /// The first [`NEED_PATHS_MAX`] of them.
    listed: BTreeSet<&'a RepoPath>,
    count: u64,
    /// Only a `POLICY` file falls under several rules, and so can be added twice.
    policy_files: BTreeSet<&'a RepoPath>,
}

/// The first [`NEEDS_MAX`] lacks that were found. Any one of them refuses the change.
#[derive(Default)]
struct Lacks<'a>(BTreeMap<Lack<'a>, LackingPaths<'a>>);

impl<'a> Lacks<'a> {
    fn is_full(&self) -> bool {
        self.0.len() >= NEEDS_MAX
    }

    fn add(&mut self, lack: Lack<'a>, paths: impl Iterator<Item = &'a RepoPath>) {
        let mut paths = paths.peekable();
        if paths.peek().is_none() || self.is_full() && !self.0.contains_key(&lack) {
            return;
        }
        let LackingPaths { listed, count, policy_files } = self.0.entry(lack).or_default();
        for path in paths.filter(|it| policy_folder(it).is_none() || policy_files.insert(it)) {
            *count += 1;
            if listed.len() < NEED_PATHS_MAX || listed.last().is_some_and(|last| path < *last) {
                listed.insert(path);
            }
            if listed.len() > NEED_PATHS_MAX {
                listed.pop_last();
            }
        }
    }
}

impl<'a> Governed<'a> {
    /// What the change `id` needs before it may land. An empty list means that it meets the policy.
    pub fn needs(&self, id: &ChangeId, evidence: Evidence<'a>) -> Vec<Need> {
        let mut lacks = Lacks::default();
        for rule in self.rules_in_use() {
            if lacks.is_full() {
                break;
            }
            for file in self.chain_of_files(rule) {
                if let Some(mistake) = self.policies.mistake_in(file) {
                    let lack = Lack::MendedPolicy { folder: &file.folder, mistake };
                    lacks.add(lack, rule.files().map(|file| &file.path));
                }
            }
            if let Some(bytes_max) = self.file_bytes_max(rule) {
                let large = rule.own_files.iter().filter(|file| file.size > Some(bytes_max));
                lacks.add(Lack::SmallerFile { bytes_max }, large.map(|file| &file.path));
            }
            self.blocks(rule, evidence, &mut lacks);
            let draft = match evidence {
                Evidence::Direct(lander, ..) if self.may_land_directly(rule, &lander.name) => {
                    continue;
                }
                Evidence::Direct(..) => None,
                Evidence::Draft(draft) => Some(draft),
            };
            self.lack_of_approvals(rule, draft, &mut lacks);
            self.lack_of_checks(rule, draft, &mut lacks);
        }
        lacks.add(Lack::Administrator, self.excess_policy_files.iter().map(|file| &file.path));
        lacks.add(Lack::ShallowerPath, self.unmatched_files.iter().map(|file| &file.path));
        let describe = |(lack, paths)| self.describe(id, evidence, lack, paths);
        lacks.0.into_iter().map(describe).collect()
    }

    /// What an approval of the draft with these `files` is worth. If no file needs an approval,
    /// anyone's is advice about all of them.
    pub fn standing(
        &self,
        approval: &Review,
        draft: DraftReview<'_>,
        files: &[TouchedFile],
    ) -> Standing {
        let rules = Vec::from_iter(self.rules_in_use().filter(|rule| self.approvals(rule) > 0));
        let own =
            Vec::from_iter(rules.iter().filter(|rule| self.may_approve(rule, &approval.actor)));
        let is_newer = |file: &TouchedFile| file.approvable_since > approval.version;
        if draft.may_be_author(&approval.actor) {
            Standing::Author
        } else if own.is_empty() && !rules.is_empty() {
            Standing::NotAnOwner
        } else if own.iter().any(|rule| {
            rule.files().any(|file| {
                is_newer(file) && !self.merged_from(rule, file).contains(&approval.version)
            })
        }) || rules.is_empty() && files.iter().any(is_newer)
        {
            Standing::Lapsed
        } else {
            Standing::Counts
        }
    }

    /// The versions that somebody has approved who may approve one of the files.
    pub fn approved_versions(&self, draft: DraftReview<'a>) -> BTreeSet<VersionNumber> {
        let approvals = self.rules_in_use().flat_map(|rule| self.approvers(rule, draft));
        approvals.map(|review| review.version).collect()
    }

    /// The older versions whose approvals have survived the merge of a file.
    fn merged_from(&self, rule: &Rule<'a>, file: &'a TouchedFile) -> &'a [VersionNumber] {
        let has_survived = !file.merged_from.is_empty() && self.is_mergeable(rule, &file.path);
        if has_survived { &file.merged_from } else { &[] }
    }

    fn may_approve(&self, rule: &Rule<'a>, reviewer: &Actor) -> bool {
        self.owners(rule).next().is_none() || self.is_owner(rule, &reviewer.name)
    }

    /// The approvals that count under a rule, for the files that are old enough.
    fn approvers(&self, rule: &Rule<'a>, draft: DraftReview<'a>) -> Vec<&'a Review> {
        let counts = |review: &&Review| {
            review.vote == Vote::Approve
                && !draft.may_be_author(&review.actor)
                && self.may_approve(rule, &review.actor)
        };
        draft.reviews.iter().filter(counts).collect()
    }

    fn lack_of_approvals(
        &self,
        rule: &Rule<'a>,
        draft: Option<DraftReview<'a>>,
        lacks: &mut Lacks<'a>,
    ) {
        let required = self.approvals(rule);
        if required == 0 {
            return;
        }
        let approvals = draft.map(|draft| self.approvers(rule, draft)).unwrap_or_default();
        let mut by_age = BTreeMap::<_, Vec<&RepoPath>>::new();
        for file in rule.files() {
            let age = (file.approvable_since, self.merged_from(rule, file));
            by_age.entry(age).or_default().push(&file.path);
        }
        for ((since, merged_from), paths) in by_age {
            let covering = approvals
                .iter()
                .filter(|review| review.version >= since || merged_from.contains(&review.version));
            let actors = covering.clone().map(|review| &review.actor);
            let given = draft.map_or(0, |draft| draft.people.count(actors));
            let missing = required.saturating_sub(given as u32);
            if missing > 0 {
                let approved =
                    covering.flat_map(|it| it.actor.names()).map(String::as_str).collect();
                let owners = self.owners(rule).take(LISTED_OWNERS_MAX).collect();
                lacks.add(Lack::Approvals { missing, owners, approved }, paths.into_iter());
            }
        }
    }

    fn lack_of_checks(
        &self,
        rule: &Rule<'a>,
        draft: Option<DraftReview<'_>>,
        lacks: &mut Lacks<'a>,
    ) {
        let reports = draft.map_or(&[][..], |draft| draft.checks);
        let is_tested_by_queue = draft.is_some_and(|draft| draft.is_tested_by_queue);
        for check in self.chain_of_files(rule).flat_map(|file| self.policies.checks_in(file)) {
            if lacks.is_full() {
                return;
            }
            // Reports are in the order in which they came, so this finds the last of the newest.
            let answers = reports.iter().filter(|report| check.is_answered_by(report));
            let newest = answers.max_by_key(|report| report.version);
            if !newest.map_or(is_tested_by_queue, |report| report.result.passed) {
                let (name, by) = (check.name(), check.by());
                let lack = Lack::Check { name, by, has_failed: newest.is_some() };
                lacks.add(lack, rule.files().map(|file| &file.path));
            }
        }
    }

    fn blocks(&self, rule: &Rule<'a>, evidence: Evidence<'a>, lacks: &mut Lacks<'a>) {
        let (reviews, unknown) = match evidence {
            Evidence::Direct(_, reviews, unknown) => (reviews, unknown),
            Evidence::Draft(draft) => (draft.reviews, &draft.people.unknown_blockers[..]),
        };
        for Review { actor, .. } in reviews.iter().filter(|review| review.vote == Vote::Block) {
            if self.is_owner(rule, &actor.name) || unknown.contains(&actor.name) {
                lacks.add(Lack::Unblock { owner: &actor.name }, rule.files().map(|it| &it.path));
            }
        }
    }

    fn describe(
        &self,
        id: &ChangeId,
        evidence: Evidence<'_>,
        lack: Lack<'_>,
        paths: LackingPaths<'_>,
    ) -> Need {
        let need = |kind, what: &str| {
            counted_need(kind, id, paths.listed.iter().copied(), paths.count, what)
        };
        match lack {
            Lack::Approvals { missing, owners, approved } => {
                let mut who = self.members_of(owners.iter().copied());
                who.retain(|name| !approved.contains(name.as_str()));
                if let Evidence::Draft(draft) = evidence {
                    who.retain(|name| !draft.authors.contains(name));
                }
                let count = format!(
                    "{missing}{} approval{}",
                    if approved.is_empty() { "" } else { " more" },
                    if missing == 1 { "" } else { "s" }
                );
                let listed = Vec::from_iter(owners.iter().copied()).join(", ");
                let has_group = who.iter().any(|name| name.starts_with('@'));
                let mut what = if owners.is_empty() {
                    format!("{count} from anyone who is not an author")
                } else if has_group || who.len() >= missing as usize {
                    let others = Vec::from_iter(owners.difference(&approved).copied()).join(", ");
                    format!("{count} from an owner who is not an author ({others})")
                } else {
                    format!(
                        "{count}, but too few of the owners ({listed}) can still give one; ask an \
                         administrator to override or to add an owner"
                    )
                };
                if let Evidence::Draft(draft) = evidence {
                    what.extend(draft.doubt(|name| {
                        owners.is_empty()
                            || owners.iter().any(|it| self.policies.includes(it, name))
                    }));
                }
                Need { who, approvals: Some(missing), ..need(NeedKind::Approval, &what) }
            }
            Lack::Unblock { owner } => {
                let what = format!("{owner} to withdraw a block");
                Need { who: vec![owner.into()], ..need(NeedKind::Unblock, &what) }
            }
            Lack::Check { name, by, has_failed } => {
                let status = if has_failed { "; its last run failed" } else { "" };
                let what = format!("{by} to report that the check `{name}` passed{status}");
                let who = self.members_of([by].into_iter());
                Need { who, check: Some(name.into()), ..need(NeedKind::Check, &what) }
            }
            Lack::SmallerFile { bytes_max } => {
                need(NeedKind::SmallerFile, &format!("to stay within {bytes_max} bytes a file"))
            }
            Lack::MendedPolicy { folder, mistake } => {
                let separator = if folder.is_root() { "" } else { "/" };
                let what = format!("an administrator to mend {folder}{separator}POLICY: {mistake}");
                need(NeedKind::Approval, &what)
            }
            Lack::ShallowerPath => need(
                NeedKind::Approval,
                &format!(
                    "an administrator's override, because `[[pattern]]` reaches only \
                     {MATCHED_DEPTH_MAX} folders deep"
                ),
            ),
            Lack::Administrator => need(
                NeedKind::Approval,
                &format!(
                    "an administrator to land more than {POLICY_EDITS_MAX} POLICY files at once"
                ),
            ),
        }
    }

    /// Replaces each small group by its members.
    pub(crate) fn members_of<'n>(&self, listed: impl Iterator<Item = &'n str>) -> Vec<String> {
        let mut names = BTreeSet::new();
        for name in listed {
            match name.strip_prefix('@').map(|group| self.policies.members(group)) {
                Some(None) => {}
                Some(Some(members)) if members.len() <= LISTED_MEMBERS_MAX => {
                    names.extend(members.iter().cloned());
                }
                _ => names.extend([name.to_owned()]),
            }
        }
        Vec::from_iter(names)
    }
}

/// A need of some paths, with the message "PATHS needs `what`".
pub fn paths_need<'p>(
    kind: NeedKind,
    id: &ChangeId,
    paths: impl ExactSizeIterator<Item = &'p RepoPath>,
    what: &str,
) -> Need {
    let path_count = paths.len() as u64;
    counted_need(kind, id, paths, path_count, what)
}

/// Like [`paths_need`], if `paths` are only the first of `path_count`.
fn counted_need<'p>(
    kind: NeedKind,
    id: &ChangeId,
    paths: impl Iterator<Item = &'p RepoPath>,
    path_count: u64,
    what: &str,
) -> Need {
    let paths = Vec::from_iter(paths.take(NEED_PATHS_MAX).map(RepoPath::to_string));
    let subject = match &paths[..] {
        [] => format!("the draft {:?} needs", id.as_str()),
        [only] => format!("{only:?} needs"),
        [first, second] => format!("{first:?} and {second:?} need"),
        [first, ..] => format!("{first:?} and {} more files need", path_count - 1),
    };
    let (id, message) = (id.to_string(), format!("{subject} {what}"));
    Need { kind, message, id, who: Vec::new(), paths, path_count, check: None, approvals: None }
}
