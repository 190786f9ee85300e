//! A version of a draft in the form in which a policy judges it.

use trunkline_model::{Actor, Change, DraftVersion, Review, Vote};
use trunkline_policy::{DraftReview, Exemptions, People, Policies, TouchedFile, policy_folder};
use trunkline_protocol::Need;
use trunkline_state::DraftRecord;

/// A version of a draft with all that a policy looks at.
pub struct ReviewedVersion {
    /// It lists only the check results that hold for the version.
    pub(crate) record: DraftRecord,
    pub(crate) version: DraftVersion,
    /// Who saved the version, or the version of which it is a rebase.
    pub(crate) saved_by: Actor,
    pub(crate) people: People,
    /// The paths that the version touches.
    pub files: Vec<TouchedFile>,
}

impl ReviewedVersion {
    pub(crate) fn review(&self) -> DraftReview<'_> {
        let DraftRecord { authors, reviews, checks, .. } = &self.record;
        DraftReview {
            version: &self.version,
            authors,
            people: &self.people,
            reviews,
            checks,
            is_tested_by_queue: false,
        }
    }

    /// What a draft for a release branch needs beyond the policies of its folders.
    pub(crate) fn release_need(&self, policies: &Policies) -> Option<Need> {
        self.record.branch?;
        let review = self.review();
        let is_backed = self.is_backed_by_its_author(policies)
            || review.approvers_of_all(&self.files).any(|actor| self.may_back(policies, actor));
        policies.release_need(&self.record.id, &self.files).filter(|_| !is_backed)
    }

    /// Whether a release owner or an administrator has written the draft alone, with a token that has
    /// not been revoked.
    fn is_backed_by_its_author(&self, policies: &Policies) -> bool {
        self.is_only_author(&self.saved_by)
            && self.record.last_save.as_ref().is_some_and(|save| {
                !save.is_void
                    && (save.is_by_administrator || policies.is_release_owner(&self.saved_by.name))
            })
    }

    fn is_only_author(&self, actor: &Actor) -> bool {
        self.record.authors.iter().all(|author| actor.names().any(|name| name == author))
    }

    /// Whether this is a draft for a branch, and the actor a release owner or an administrator.
    pub(crate) fn may_back(&self, policies: &Policies, actor: &Actor) -> bool {
        let mut administrators = self.record.administrators.iter().flatten();
        self.record.branch.is_some()
            && (policies.is_release_owner(&actor.name)
                || administrators.any(|name| *name == actor.name))
    }

    /// What the draft is exempt from when `lander` submits it.
    ///
    /// Anyone can add a version just before a submit. So an administrator's submit exempts only the
    /// `POLICY` files that this administrator has written alone, or has approved.
    pub(crate) fn exemptions(&self, lander: &Actor, is_admin: bool) -> Exemptions {
        let has_approved = |review: &Review| {
            let mut policies = self.files.iter().filter(|it| policy_folder(&it.path).is_some());
            (&review.actor, review.vote) == (lander, Vote::Approve)
                && policies.all(|file| file.approvable_since <= review.version)
        };
        let policy_files = is_admin
            && (self.is_only_author(lander) || self.record.reviews.iter().any(has_approved));
        Exemptions { policy_files, imported_policies: false }
    }
}

pub(crate) fn touched_file(change: &Change) -> TouchedFile {
    TouchedFile::new(change.path.clone(), change.file.map(|file| file.size))
}
