//! What a working copy remembers of the drafts that its commits were saved as.
//!
//! A restore or an accepted loss of data can take versions away, and their numbers may be given out
//! again. A record therefore counts only while the draft has the same files under the same number.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use trunkline_model::{ChangeId, Changes, ChangesDigest, DraftVersion, Seq, VersionNumber};
use trunkline_protocol::{Draft, NewChangeset};

/// The record of each draft, by its change id.
pub(crate) type DraftRecords = BTreeMap<ChangeId, SavedDraft>;

/// What the working copy knows of the draft that has a commit's change id.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct SavedDraft {
    /// The version that this working copy last saved or took, unless the cluster has lost it.
    #[n(0)]
    pub(crate) saved: Option<SavedVersion>,
    /// The files of a later save that has not been answered.
    #[n(1)]
    pub(crate) unanswered: Option<Changes>,
    /// Every version that this working copy has saved or taken, oldest first. A record from commit
    /// a0f6f1e has none.
    #[n(2)]
    held: Option<Vec<HeldVersion>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct SavedVersion {
    #[n(0)]
    pub(crate) number: VersionNumber,
    /// The commit as it was then, or as later pulls have replayed it without conflict.
    #[n(1)]
    pub(crate) commit: NewChangeset,
    /// The base that `commit` is written against.
    #[n(2)]
    pub(crate) base: Option<Seq>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
struct HeldVersion {
    #[n(0)]
    number: VersionNumber,
    /// Of the file list as the server stored it. A pull never changes this.
    #[n(1)]
    digest: ChangesDigest,
}

impl HeldVersion {
    fn find_in(self, versions: &[DraftVersion]) -> Option<&DraftVersion> {
        versions.iter().find(|it| (it.number, it.digest) == (self.number, self.digest))
    }
}

impl SavedDraft {
    /// Notes that `commit`, written against `base`, is the version `number`.
    pub(crate) fn record(&mut self, number: VersionNumber, commit: NewChangeset, base: Seq) {
        let held = self.held.get_or_insert_default();
        held.retain(|it| it.number != number);
        held.push(HeldVersion { number, digest: commit.changes.digest() });
        self.saved = Some(SavedVersion { number, commit, base: Some(base) });
        self.unanswered = None;
    }

    /// The record as it was when `commit` was saved, if `commit` has the files of an earlier version.
    pub(crate) fn as_of(&self, commit: NewChangeset, base: Seq) -> Option<Self> {
        let (held, digest) = (self.held.as_ref()?, commit.changes.digest());
        let place =
            held.iter().rposition(|it| it.digest == digest).filter(|at| at + 1 < held.len())?;
        let mut earlier = SavedDraft { held: Some(held[..place].to_vec()), ..Self::default() };
        earlier.record(held[place].number, commit, base);
        Some(earlier)
    }

    /// Of the files of the last version that this working copy has saved or taken.
    pub(crate) fn newest_digest(&self) -> Option<ChangesDigest> {
        Some(self.held.as_ref()?.last()?.digest)
    }

    /// The newest version that this working copy has saved or taken, and that is not known to be lost.
    pub(crate) fn own_number(&self) -> Option<VersionNumber> {
        let last_held = || Some(self.held.as_ref()?.last()?.number);
        self.saved.as_ref().map(|saved| saved.number).or_else(last_held)
    }

    /// Whether this working copy's last save holds the files of `commit`, whether or not an
    /// unanswered save has arrived.
    pub(crate) fn has_files_of(&self, commit: &NewChangeset) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.commit.changes == commit.changes)
            && self.unanswered.as_ref().is_none_or(|sent| *sent == commit.changes)
    }

    /// Whether the draft's newest version is this working copy's own, or the server's rebase of it.
    /// Call [`Self::forget_lost_versions`] first.
    pub(crate) fn owns_newest(&self, draft: &Draft) -> bool {
        let (newest, own) = (draft.newest(), self.own_number());
        own.is_some_and(|own| newest.rebase_of.unwrap_or(newest.number) <= own)
    }

    /// Forgets the versions that `draft` does not have. `base` is the working copy's base.
    pub(crate) fn forget_lost_versions(&mut self, draft: Option<&Draft>, base: Seq) {
        let versions = draft.map_or(&[][..], |draft| &draft.versions);
        if self.held.is_none() {
            self.upgrade(versions, base);
        }
        self.follow_renumbering(versions);
        let held = self.held.get_or_insert_default();
        held.retain(|it| it.find_in(versions).is_some());
        self.saved.take_if(|saved| held.iter().all(|it| it.number != saved.number));
    }

    /// A loss of data under release 0.1.0 can have given the last save a higher number. If somebody else has saved the
    /// same files and message instead, replacing that version loses nothing either.
    fn follow_renumbering(&mut self, versions: &[DraftVersion]) {
        let Some(saved) = &mut self.saved else { return };
        let held = self.held.iter_mut().flatten().find(|it| it.number == saved.number);
        let Some(held) = held.filter(|it| it.find_in(versions).is_none()) else { return };
        let is_it =
            |it: &&DraftVersion| it.digest == held.digest && it.message == saved.commit.message;
        // A renumbered version has taken the place of the old one, so no other save lies between.
        if let Some(moved) = versions.iter().find(|it| it.number > held.number).filter(is_it) {
            (held.number, saved.number) = (moved.number, moved.number);
        }
    }

    /// Completes a record that has no digest.
    fn upgrade(&mut self, versions: &[DraftVersion], base: Seq) {
        let Some(saved) = self.saved.take() else { return };
        let Some(version) = versions.iter().find(|it| it.number == saved.number) else { return };
        if version.digest == saved.commit.changes.digest() {
            self.saved = Some(SavedVersion { base: Some(version.base), ..saved });
        } else if version.base == base {
            return;
        }
        // If the files differ, a pull has probably replayed the commit. The next save may replace the
        // version then, but nothing proves that the version holds the commit.
        self.held = Some(vec![HeldVersion { number: version.number, digest: version.digest }]);
    }

    /// Forgets what pulls have merged into the saved commit. Those lands may be lost, and their absence
    /// from the commit would then pass for an amendment.
    pub(crate) fn forget_lost_base(&mut self, draft: Option<&Draft>) {
        self.saved = self.saved.take().and_then(|saved| {
            let as_saved =
                HeldVersion { number: saved.number, digest: saved.commit.changes.digest() };
            Some(SavedVersion { base: Some(as_saved.find_in(&draft?.versions)?.base), ..saved })
        });
    }

    /// Records the version that an unanswered save of `commit` has made, if the save has arrived.
    pub(crate) fn adopt_unanswered(&mut self, commit: &NewChangeset, draft: &Draft) {
        let Some(changes) = self.unanswered.clone() else { return };
        let (known, digest) = (self.own_number(), changes.digest());
        let is_it = |it: &&DraftVersion| Some(it.number) > known && it.digest == digest;
        if let Some(DraftVersion { number, message, base, .. }) = draft.versions.iter().find(is_it)
        {
            let sent = NewChangeset { changes, message: message.clone(), ..commit.clone() };
            self.record(*number, sent, *base);
        }
    }
}

#[cfg(test)]
mod tests {
    use trunkline_model::{Actor, Change, DraftState, Timestamp, codec};

    use super::*;

    fn deleting(path: &str) -> NewChangeset {
        NewChangeset {
            change_id: ChangeId::new("change").unwrap(),
            message: "Delete".to_owned(),
            authorship: None,
            changes: Changes::new(vec![Change::delete(path.parse().unwrap())]).unwrap(),
            git_commit: None,
        }
    }

    /// A draft whose only version has this number, holds `commit`, and was written on 1.
    fn draft_of(number: u64, commit: &NewChangeset) -> Draft {
        let version = DraftVersion {
            number: VersionNumber(number),
            draft: commit.change_id.clone(),
            base: Seq(1),
            parent: None,
            message: commit.message.clone(),
            actor: Actor { name: "ada".to_owned(), acts_for: None },
            time: Timestamp(0),
            change_count: 1,
            rebase_of: None,
            digest: commit.changes.digest(),
            week: 0,
            merged_authors: None,
            omits_landed_parents: None,
            marks_git_commit: None,
            pushed_commit: None,
        };
        Draft {
            branch: None,
            lapsed_approvals: None,
            approvals_without_ownership: None,
            running_checks: None,
            requested_reviewers: None,
            id: commit.change_id.clone(),
            state: DraftState::Open,
            seq: None,
            authors: Vec::new(),
            versions: vec![version],
            reviews: Vec::new(),
            checks: Vec::new(),
            threads: Vec::new(),
            events: Vec::new(),
            needs: Vec::new(),
            waiting: None,
            queue: None,
            ejected: None,
        }
    }

    /// Reads the record that commit a0f6f1e kept of `commit` as d2, and checks it against `draft`.
    fn upgraded(commit: &NewChangeset, draft: Option<&Draft>, base: Seq) -> SavedDraft {
        let old = codec::encode(&((VersionNumber(2), commit),));
        let mut record: SavedDraft = codec::decode(&old).unwrap();
        assert!(record.has_files_of(commit));
        record.forget_lost_versions(draft, base);
        record
    }

    #[test]
    fn an_old_record_counts_as_saved_if_the_version_has_its_files() {
        let commit = deleting("a");
        let draft = draft_of(2, &commit);
        let mut record = upgraded(&commit, Some(&draft), Seq(5));
        assert!(record.has_files_of(&commit) && record.owns_newest(&draft));
        assert_eq!(record.saved.as_ref().unwrap().base, Some(Seq(1)));

        record.forget_lost_versions(Some(&draft_of(2, &deleting("b"))), Seq(5));
        assert_eq!(record.own_number(), None, "the number was given out again");
    }

    #[test]
    fn an_old_record_that_a_pull_has_replayed_may_replace_its_version_but_is_not_saved() {
        let (replayed, draft) = (deleting("renamed"), draft_of(2, &deleting("a")));
        let record = upgraded(&replayed, Some(&draft), Seq(5));
        assert!(!record.has_files_of(&replayed) && record.owns_newest(&draft));
    }

    #[test]
    fn a_save_that_a_loss_has_renumbered_stays_the_working_copys_own() {
        let commit = deleting("a");
        let owns = |draft: &Draft| {
            let mut record = SavedDraft::default();
            record.record(VersionNumber(2), commit.clone(), Seq(1));
            record.forget_lost_versions(Some(draft), Seq(1));
            record.owns_newest(draft)
        };
        let mut draft = draft_of(1000, &commit);
        assert!(owns(&draft));
        draft.versions.extend(draft_of(1001, &deleting("b")).versions);
        assert!(!owns(&draft), "a colleague has saved since");
        assert!(!owns(&draft_of(1000, &deleting("b"))));
        let reworded = NewChangeset { message: "Other".to_owned(), ..commit.clone() };
        assert!(!owns(&draft_of(1000, &reworded)));
    }

    #[test]
    fn an_old_record_of_a_lost_version_is_forgotten() {
        let commit = deleting("a");
        for draft in [None, Some(draft_of(1, &commit)), Some(draft_of(2, &deleting("b")))] {
            let record = upgraded(&commit, draft.as_ref(), Seq(1));
            assert!(!record.has_files_of(&commit), "{draft:?}");
            assert_eq!(record.own_number(), None, "{draft:?}");
        }
    }
}
