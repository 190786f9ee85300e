//! What a change to a release branch needs beyond the policies of its folders.
//!
//! A branch may hold folders that have left the trunk, and so have no present policy. A release owner
//! or an administrator must therefore stand behind each change.

use trunkline_model::{Actor, ChangeId, Review, Vote};
use trunkline_protocol::{Need, NeedKind};

use crate::{DraftReview, Exemptions, Policies, TouchedFile, paths_need};

impl Policies {
    fn release_owners(&self) -> impl Iterator<Item = &str> {
        self.root().into_iter().flat_map(|root| &root.release_owners).map(String::as_str)
    }

    /// Whether the root's policy lists this token name under `release_owners`.
    pub fn is_release_owner(&self, name: &str) -> bool {
        self.release_owners().any(|listed| self.includes(listed, name))
    }

    /// What a change to a branch needs if no release owner or administrator stands behind it.
    pub fn release_need(&self, id: &ChangeId, files: &[TouchedFile]) -> Option<Need> {
        if self.is_empty() {
            return None;
        }
        let listed = match Vec::from_iter(self.release_owners()).join(", ") {
            none if none.is_empty() => "the root's POLICY names no `release_owners`".to_owned(),
            listed => listed,
        };
        let what = format!(
            "1 approval for the branch, from an administrator or a release owner ({listed})"
        );
        let who = self.govern(&[], Exemptions::default()).members_of(self.release_owners());
        let need = paths_need(NeedKind::Approval, id, files.iter().map(|file| &file.path), &what);
        Some(Need { who, approvals: Some(1), ..need })
    }
}

impl DraftReview<'_> {
    /// Those whose approvals cover all of the draft's `files`.
    pub fn approvers_of_all<'a>(
        &'a self,
        files: &'a [TouchedFile],
    ) -> impl Iterator<Item = &'a Actor> {
        let since = files.iter().map(|file| file.approvable_since).max();
        let since = since.unwrap_or(self.version.saved_as());
        let covers_all =
            move |review: &&Review| review.vote == Vote::Approve && review.version >= since;
        self.reviews.iter().filter(covers_all).map(|review| &review.actor)
    }
}
