//! A draft together with the drafts beneath it, and what they need in order to land.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trunkline_admission::Budget;
use trunkline_model::{
    ChangeId, Changes, DraftChange, DraftState, DraftVersion, RepoPath, Review, Seq, VersionNumber,
    Vote,
};
use trunkline_policy::{
    DraftReview, Evidence, Exemptions, NEEDS_MAX, Policies, Standing, paths_need,
};
use trunkline_protocol::{Caller, Need, NeedKind, NewChangeset, Result};
use trunkline_state::{
    DraftRecord, PathConflict, StateInfo, Tables, disk_error, files_beneath, touched_since,
};

use crate::blocks::follow_renamed_blockers;
use crate::evidence::{approvable_files, drop_lapsed_results, merged_edits};
use crate::lineage::is_clean_rebase;
use crate::people::read_people;
use crate::records::{
    ancestry, has_lost_contents, read_changes, read_existing_version, read_record, state_of,
};
use crate::reviewed::ReviewedVersion;

/// One version with its draft's record and its files.
pub(crate) struct LoadedVersion {
    pub(crate) reviewed: Arc<ReviewedVersion>,
    pub(crate) changes: Vec<DraftChange>,
    /// For each change that was [merged from](DraftChange::merged_from) another version, the edit there.
    /// It is left out once that version has expired, so the next merge makes the approval lapse.
    pub(crate) merged_edits: BTreeMap<RepoPath, DraftChange>,
}

impl LoadedVersion {
    pub(crate) fn newest(live: &dyn Tables, budget: &Budget, id: &ChangeId) -> Result<Self> {
        let record = read_record(live, id)?;
        let version = read_existing_version(live, record.newest())?;
        Self::of(live, budget, record, version)
    }

    pub(crate) fn of(
        live: &dyn Tables,
        budget: &Budget,
        mut record: DraftRecord,
        version: DraftVersion,
    ) -> Result<Self> {
        record.void_by_name(live).map_err(disk_error)?;
        follow_renamed_blockers(live, &mut record)?;
        let people = read_people(live, &record)?;
        let changes = read_changes(live, budget, &version)?;
        let mut files = approvable_files(live, budget, &record, &version, &changes)?;
        let mut merged_edits = merged_edits(live, budget, &record, &changes, &mut files)?;
        for source in BTreeSet::from_iter(changes.iter().filter_map(|edit| edit.merged_from)) {
            if !is_readable(live, source)? {
                for edit in changes.iter().filter(|edit| edit.merged_from == Some(source)) {
                    merged_edits.remove(&edit.change.path);
                }
            }
        }
        drop_lapsed_results(live, &mut record, &version)?;
        let saved_by = match version.rebase_of {
            Some(saved) => read_existing_version(live, saved)?.actor,
            None => version.actor.clone(),
        };
        Ok(LoadedVersion {
            reviewed: Arc::new(ReviewedVersion { record, version, saved_by, people, files }),
            changes,
            merged_edits,
        })
    }

    /// The changeset that lands these changes under the draft's id and message.
    pub(crate) fn changeset(&self, changes: Changes) -> NewChangeset {
        let (change_id, message) =
            (self.reviewed.record.id.clone(), self.reviewed.version.message.clone());
        NewChangeset { change_id, message, authorship: None, changes, git_commit: None }
    }

    pub(crate) fn touches(&self, path: &RepoPath) -> bool {
        self.changes.binary_search_by(|it| it.change.path.cmp(path)).is_ok()
    }

    /// Each reviewer who has approved, with what that approval is worth.
    pub(crate) fn standings(&self, policies: &Policies) -> Vec<(String, Standing)> {
        let draft = &*self.reviewed;
        let governed = policies.govern(&draft.files, Exemptions::default());
        let approvals = draft.record.reviews.iter().filter(|review| review.vote == Vote::Approve);
        let needs_backing = draft.release_need(policies).is_some();
        let standing = |review: &Review| {
            // Backing a draft for a branch takes an approval of all its files.
            let may_back = draft.may_back(policies, &review.actor);
            let has_lapsed = draft.files.iter().any(|file| file.approvable_since > review.version);
            let backing = if has_lapsed { Standing::Lapsed } else { Standing::Counts };
            let standing = match governed.standing(review, draft.review(), &draft.files) {
                Standing::NotAnOwner if may_back => backing,
                Standing::Counts if may_back && needs_backing => backing,
                standing => standing,
            };
            (review.actor.name.clone(), standing)
        };
        approvals.map(standing).collect()
    }

    /// What the policy requires of this draft alone.
    pub(crate) fn needs(
        &self,
        policies: &Policies,
        exemptions: Exemptions,
        is_tested_by_queue: bool,
    ) -> Vec<Need> {
        let draft = &*self.reviewed;
        let mut needs = policies.govern(&draft.files, exemptions).needs(
            &draft.record.id,
            Evidence::Draft(DraftReview { is_tested_by_queue, ..draft.review() }),
        );
        needs.extend(match draft.record.branch {
            Some(_) => draft.release_need(policies),
            None => policies.first_policy_need(&draft.record.id, &draft.files, exemptions),
        });
        needs
    }
}

/// Whether the contents of a version, and those that it replaces, are still stored.
fn is_readable(live: &dyn Tables, number: VersionNumber) -> Result<bool> {
    let info = StateInfo::read(live).map_err(disk_error)?;
    for version in ancestry(live, Some(number))? {
        if has_lost_contents(live, &info, &version)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether any of the drafts has landed by now.
pub(crate) fn has_any_landed(live: &dyn Tables, drafts: &[LoadedVersion]) -> Result<bool> {
    for draft in drafts {
        if read_record(live, &draft.reviewed.record.id)?.landed_as.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the trunk has more files beneath a path than the drafts remove before they put a file there.
/// Only the last land beneath a path is known, so a parent's land can hide an earlier one.
fn stays_a_folder(live: &dyn Tables, drafts: &[LoadedVersion], path: &RepoPath) -> Result<bool> {
    let mut file_count = files_beneath(live, path).map_err(disk_error)? as i64;
    if file_count == 0 {
        return Ok(false);
    }
    for draft in drafts {
        let start = draft.changes.partition_point(|it| it.change.path <= *path);
        for it in draft.changes[start..].iter().take_while(|it| path.covers(&it.change.path)) {
            file_count += i64::from(it.change.file.is_some()) - i64::from(it.before.is_some());
        }
        if draft.touches(path) {
            break;
        }
    }
    Ok(file_count > 0)
}

/// The newest version of a draft, on the very versions that it was written on.
pub(crate) struct Stack {
    /// The drafts that have not landed, oldest first. The last one is the draft that was asked for.
    pub(crate) drafts: Vec<LoadedVersion>,
    /// The number to land on: the stack's base, or the number of its newest landed parent.
    pub(crate) base: Seq,
    /// The paths that other lands have touched since the stack was written.
    pub(crate) conflicts: Vec<PathConflict>,
    /// What is wrong with the drafts beneath the top.
    pub(crate) parent_needs: Vec<Need>,
    /// The clean rebases that stand in for parents. Only a rebase makes such a stack fit together.
    pub(crate) stand_ins: Vec<Arc<ReviewedVersion>>,
}

impl Stack {
    pub(crate) fn load(
        live: &dyn Tables,
        budget: &Budget,
        info: &StateInfo,
        top: LoadedVersion,
    ) -> Result<Self> {
        Self::load_with(live, budget, info, top, false)
    }

    /// Lets the clean rebases of the parents stand for them, because the queue rebases a parent
    /// without the drafts above it.
    pub(crate) fn follow_rebases(
        mut self,
        live: &dyn Tables,
        budget: &Budget,
        info: &StateInfo,
    ) -> Result<Self> {
        if self.parent_needs.is_empty() {
            return Ok(self);
        }
        let top = self.drafts.pop().expect("a stack holds the draft that was asked for");
        Self::load_with(live, budget, info, top, true)
    }

    fn load_with(
        live: &dyn Tables,
        budget: &Budget,
        info: &StateInfo,
        top: LoadedVersion,
        follows_rebases: bool,
    ) -> Result<Self> {
        let mut stack = Self::read(live, budget, info, top, follows_rebases)?;
        // The state is not a snapshot. A parent that lands after its record was read seems to
        // conflict with its own land. Each further round finds more parents landed, so this ends.
        while !stack.conflicts.is_empty() && stack.has_parent_landed_since(live)? {
            let top = stack.drafts.pop().expect("a stack holds the draft that was asked for");
            stack = Self::read(live, budget, info, top, follows_rebases)?;
        }
        Ok(stack)
    }

    fn has_parent_landed_since(&self, live: &dyn Tables) -> Result<bool> {
        has_any_landed(live, &self.drafts[..self.drafts.len() - 1])
    }

    fn read(
        live: &dyn Tables,
        budget: &Budget,
        info: &StateInfo,
        top: LoadedVersion,
        follows_rebases: bool,
    ) -> Result<Self> {
        let DraftVersion { draft: top_id, number: top_number, base: written_on, .. } =
            top.reviewed.version.clone();
        let (mut drafts, mut landed, mut parent_needs) = (Vec::new(), Vec::new(), Vec::new());
        let mut stand_ins = Vec::new();
        for mut version in ancestry(live, top.reviewed.version.parent)? {
            let record = read_record(live, &version.draft)?;
            let written_on = version.number;
            if follows_rebases && record.newest() != version.number {
                let newest = read_existing_version(live, record.newest())?;
                if is_clean_rebase(live, &newest, version.number)? {
                    version = newest;
                }
            }
            let need = |kind, what: String| Need {
                message: format!("{top_number} needs {what}"),
                ..paths_need(kind, &top_id, [].into_iter(), "")
            };
            let parent = version.number;
            if let Some(seq) =
                record.landed_as.filter(|_| record.landed_version == Some(version.number))
            {
                landed.push((seq, drafts.len()));
                if parent != written_on {
                    stand_ins.push(LoadedVersion::of(live, budget, record, version)?.reviewed);
                }
            } else if record.landed_as.is_some() || record.newest() != version.number {
                let what = format!("a rebase, because {parent} beneath it has been replaced");
                parent_needs.push(need(NeedKind::Rebase, what));
            } else if let state @ (DraftState::Abandoned | DraftState::Expired) =
                state_of(&record, &version, info)
            {
                let what = format!("the {state} draft {parent} beneath it to be saved again");
                parent_needs
                    .push(Need { who: record.authors.clone(), ..need(NeedKind::Reopen, what) });
            } else {
                let draft = LoadedVersion::of(live, budget, record, version)?;
                stand_ins.extend((parent != written_on).then(|| draft.reviewed.clone()));
                drafts.push(draft);
            }
        }
        drafts.push(top);

        // The landed parents are part of what the stack was written on. If no other land has
        // touched the stack's paths, the stack is just as well written on the newest of them.
        let paths = drafts.iter().flat_map(|draft| draft.changes.iter().map(|it| &it.change.path));
        let touched = touched_since(live, paths, written_on).map_err(disk_error)?;
        // A parent that has landed directly may lie above unlanded drafts, which must not undo it.
        // It may also have overwritten a higher parent, on which the drafts above were written.
        let is_conflict = |PathConflict { path, touched_by }: &PathConflict| {
            landed.iter().position(|(seq, _)| seq == touched_by).is_none_or(|at| {
                drafts[..landed[at].1].iter().any(|it| it.touches(path))
                    || landed[at..].iter().any(|(higher, _)| higher < touched_by)
            })
        };
        let mut conflicts = Vec::new();
        for conflict in touched {
            // A branch's index counts no files, so there the land itself finds such a folder.
            if is_conflict(&conflict)
                || !written_on.is_on_branch() && stays_a_folder(live, &drafts, &conflict.path)?
            {
                conflicts.push(conflict);
            }
        }
        let base = landed.into_iter().map(|(seq, _)| seq).fold(written_on, Seq::max);
        Ok(Stack { drafts, base, conflicts, parent_needs, stand_ins })
    }

    pub(crate) fn needs_rebase(&self) -> bool {
        !self.stand_ins.is_empty() || !self.conflicts.is_empty()
    }

    pub(crate) fn landed_stand_ins(&self) -> impl Iterator<Item = &Arc<ReviewedVersion>> {
        self.stand_ins.iter().filter(|it| it.record.landed_as.is_some())
    }

    pub(crate) fn ids(&self) -> Vec<ChangeId> {
        self.drafts.iter().map(|draft| draft.reviewed.record.id.clone()).collect()
    }

    pub(crate) fn reviews(&self) -> Vec<&Arc<ReviewedVersion>> {
        self.drafts.iter().map(|draft| &draft.reviewed).collect()
    }

    pub(crate) fn top(&self) -> &ReviewedVersion {
        &self.drafts.last().expect("a stack holds the draft that was asked for").reviewed
    }

    /// What the policy requires of the drafts if `submitter` submits them, or else if anyone does.
    pub(crate) fn policy_needs(
        &self,
        policies: &Policies,
        submitter: Option<&Caller>,
        is_under_queue: bool,
    ) -> Vec<Need> {
        // A stack enters the queue with results of its own, which lapse when the queue rebases it.
        let is_entry = is_under_queue && self.top().record.entry.is_some();
        let exemptions = |draft: &ReviewedVersion| {
            let of = |it: &Caller| draft.exemptions(&it.actor(), it.grant.is_full_admin());
            submitter.map(of).unwrap_or_default()
        };
        let needs_of = |draft: &LoadedVersion| {
            let mut needs = draft.needs(policies, exemptions(&draft.reviewed), is_entry);
            // Each draft of a stack is approved and checked by itself, often for the same files.
            for need in needs.iter_mut().filter(|_| self.drafts.len() > 1) {
                need.message = format!("in {}, {}", draft.reviewed.version.number, need.message);
            }
            needs
        };
        self.drafts.iter().flat_map(needs_of).take(NEEDS_MAX).collect()
    }

    /// What the stack needs whatever the policy says.
    pub(crate) fn other_needs(&self) -> Vec<Need> {
        let paths = self.conflicts.iter().map(|conflict| &conflict.path);
        let what = "a rebase, because of lands after the draft's base";
        let rebase = (!self.conflicts.is_empty())
            .then(|| paths_need(NeedKind::Rebase, &self.top().record.id, paths, what));
        self.parent_needs.iter().cloned().chain(rebase).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use bytes::Bytes;
    use trunkline_model::{
        Actor, Change, Header, Mode, RetryId, Timestamp, VersionNumber, pack_content,
    };
    use trunkline_state::{
        Command, DraftCommand, DraftOperation, ENTRY_BYTES, FEATURE_LEVEL, KeyRange, MemoryTables,
        NewVersion, Proposal, Rows, Table, TokenId,
    };

    use super::*;

    /// A state to which a land is applied after some reads.
    struct Changing<'a> {
        states: [&'a MemoryTables; 2],
        reads_left: Cell<usize>,
    }

    impl Changing<'_> {
        fn now(&self) -> &MemoryTables {
            let left = self.reads_left.replace(self.reads_left.get().saturating_sub(1));
            self.states[usize::from(left == 0)]
        }
    }

    impl Tables for Changing<'_> {
        fn get(&self, table: Table, key: &[u8]) -> std::io::Result<Option<Bytes>> {
            self.now().get(table, key)
        }

        fn scan(&self, table: Table, keys: &KeyRange) -> Rows {
            self.now().scan(table, keys)
        }
    }

    /// Each draft writes the file with the draft's name.
    fn changes(name: &str) -> Changes {
        let file = pack_content(b"", Mode::File).0;
        Changes::new(vec![Change::write(name.parse().unwrap(), file)]).unwrap()
    }

    fn save(name: &str, parent: Option<VersionNumber>) -> Bytes {
        let (id, actor) =
            (ChangeId::new(name).unwrap(), Actor { name: "ada".into(), acts_for: None });
        let version = DraftVersion {
            number: VersionNumber::default(),
            draft: id.clone(),
            base: Seq::ZERO,
            parent,
            message: String::new(),
            actor: actor.clone(),
            time: Timestamp(0),
            change_count: 1,
            rebase_of: None,
            digest: changes(name).digest(),
            week: 0,
            merged_authors: None,
            omits_landed_parents: None,
            marks_git_commit: None,
            pushed_commit: None,
        };
        let change = DraftChange::new(changes(name)[0].clone(), None);
        let operation =
            DraftOperation::Save(Box::new(NewVersion::new(None, version, &[change], Vec::new())));
        let (time, retry_id) = (Timestamp(0), RetryId::of(name));
        DraftCommand {
            is_by_administrator: None,
            token: None,
            actor,
            time,
            id,
            retry_id,
            operation,
        }
        .into_entries(ENTRY_BYTES)
        .verdict
    }

    fn land(name: &str) -> Bytes {
        let header = Header {
            change_id: ChangeId::new(name).unwrap(),
            author: "ada".into(),
            landed_by: "ada".into(),
            time: Timestamp(0),
            message: String::new(),
            extensions: Default::default(),
        };
        let proposal =
            Proposal::new(TokenId::new("ada".into(), 0), Seq::ZERO, [(header, &changes(name))]);
        proposal.unwrap().into_entries(Vec::new()).verdict
    }

    #[test]
    fn a_parent_that_lands_while_the_stack_is_read_is_no_conflict() {
        let mut before = MemoryTables::default();
        let raise = Command::RaiseFeatureLevel(FEATURE_LEVEL).encode();
        before.apply(&[raise, save("low", None), save("top", Some(VersionNumber(1)))]).unwrap();
        let mut after = before.clone();
        after.apply(&[land("low")]).unwrap().remove(0).unwrap();
        let (budget, info) = (Budget::unlimited(), StateInfo::read(&before).unwrap());
        for reads in 0.. {
            let state = Changing { states: [&before, &after], reads_left: Cell::new(reads) };
            let top = LoadedVersion::newest(&before, &budget, &ChangeId::new("top").unwrap());
            let stack = Stack::load(&state, &budget, &info, top.unwrap()).unwrap();
            assert_eq!(stack.conflicts, [], "the parent landed after {reads} reads");
            if state.reads_left.get() > 0 {
                break;
            }
        }
    }
}
