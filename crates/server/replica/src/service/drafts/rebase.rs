//! Rebases a stack of drafts onto the head, by a three-way merge of each file.
//!
//! This is the only way in which an approval or a check result outlives a change of a file's base
//! content. The server does the merge itself, so nothing unreviewed can be slipped in.
//!
//! An author controls the drafts beneath a draft, and could use them to edit it. For example, a
//! parent that briefly contains one hunk of an approved child makes two rebases drop that hunk. So
//! an approval lapses for a file that is merged with what an author has changed in a parent.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use gix_imara_diff::{Algorithm, InternedInput};
use gix_merge::blob::Resolution;
use gix_merge::blob::builtin_driver::text;
use trunkline_admission::Budget;
use trunkline_model::{
    Change, ChangeId, Changes, DraftChange, FileEntry, Mode, PathEntry, RepoPath, RetryId,
    TreeSource, VersionNumber, View, pack_content,
};
use trunkline_protocol::{Error, ErrorCode, NewChangeset, PackedObject, Result};
use trunkline_repo::RequestContext;
use trunkline_state::StateInfo;

use super::base_tree::{files_replaced, find_all, with_changes};
use super::save::{Parent, Unsaved};
use super::stack::{LoadedVersion, ancestry, read_changes};
use super::{
    ATTEMPTS_MAX, STACK_DRAFTS_MAX, keeps_changing, read_existing_version, read_record,
    require_open,
};
use crate::service::policy_gate::{read_blobs, read_edits};
use crate::service::validate::validate_stack;
use crate::service::{Replica, disk_error, staging, views};
use crate::state::LiveState;

/// The memory that merging takes for each byte of the three texts.
const MERGE_BYTES_PER_TEXT_BYTE: usize = 16;
/// The size of all the texts that one rebase merges, which bounds its time.
const MERGED_BYTES_MAX: u64 = 64 << 20;

pub(super) async fn rebase(
    replica: &Replica,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<()> {
    for _ in 0..ATTEMPTS_MAX {
        if try_rebase(replica, context, id, retry_id).await? {
            return Ok(());
        }
        replica.confirm().await?;
    }
    Err(keeps_changing())
}

/// Returns false if one of the drafts got another version meanwhile.
async fn try_rebase(
    replica: &Replica,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<bool> {
    let (budget, id, own_context) = (&context.budget, id.clone(), context.clone());
    let load = move |replica: &Replica, live: &LiveState| {
        let drafts = newest_of_stack(replica, live, &own_context, &id)?;
        let amended = amended_beneath(live, &own_context.budget, &drafts)?;
        // The head is read last, so that it includes every parent that was found to have landed.
        Ok((drafts, amended, StateInfo::read(live).map_err(disk_error)?.head))
    };
    let (drafts, amended, base) = replica.compute(budget, load).await?;

    // Everything is merged before anything is saved, so that a conflict changes nothing.
    let mut tree = views::view(replica, budget, base).await?;
    let mut merger = Merger { replica, context, objects: Vec::new(), merged_bytes: 0 };
    let (mut stack, mut lists) = (Vec::new(), Vec::new());
    for (draft, amended) in drafts.iter().zip(&amended) {
        let merged = merger.merge_version(&tree, draft, amended).await?;
        let changes = Changes::new(merged.iter().map(|it| it.change.clone()).collect())?;
        // The trunk may have put a folder where the draft adds a file, or the reverse.
        files_replaced(replica, budget, &tree, &changes).await.map_err(|error| {
            match error.code {
                ErrorCode::Invalid => Error::new(
                    ErrorCode::Conflict,
                    format!("the draft no longer fits the trunk: {error}"),
                ),
                _ => error,
            }
        })?;
        tree.view = with_changes(&tree, changes.iter()).into();
        let (change_id, message) =
            (draft.reviewed.record.id.clone(), draft.reviewed.version.message.clone());
        stack.push(NewChangeset {
            change_id,
            message,
            authorship: None,
            changes,
            git_commit: None,
        });
        lists.push(merged);
    }
    validate_stack(&stack, &context.caller().grant, &replica.limits)?;
    read_edits(replica, context, &stack, &merger.objects).await?;
    let week = staging::stage(replica, context, &stack, merger.objects).await?;

    let mut parent = None;
    for ((changeset, draft), changes) in stack.iter().zip(&drafts).zip(lists) {
        let (unsaved, old) = (Unsaved { changeset, base, parent, week }, &draft.reviewed.version);
        parent = if unsaved.equals(draft) {
            Some(Parent { number: old.number, week: Some(old.week) })
        } else {
            // Only the top draft's receipt stands for the whole request. A draft beneath it may have
            // to be rebased again by a later attempt, onto a later head.
            let is_top = changeset.change_id == stack[stack.len() - 1].change_id;
            let retry_id =
                if is_top { retry_id } else { retry_id.step(old.number.0.to_be_bytes()) };
            let saved =
                unsaved.propose(replica, context, retry_id, Some(draft), changes, true).await?;
            let Some(saved) = saved else { return Ok(false) };
            // A receipt from another attempt may name a version on another base.
            if !is_top && super::read::version(replica, context, saved.number).await?.base != base {
                return Ok(false);
            }
            Some(saved)
        };
    }
    Ok(true)
}

/// The newest version of a draft and of each unlanded draft beneath it, oldest first.
fn newest_of_stack(
    replica: &Replica,
    live: &LiveState,
    context: &RequestContext,
    id: &ChangeId,
) -> Result<Vec<LoadedVersion>> {
    let (mut drafts, mut next) = (Vec::<LoadedVersion>::new(), Some(id.clone()));
    while let Some(id) = next {
        if drafts.len() == STACK_DRAFTS_MAX || drafts.iter().any(|it| it.reviewed.record.id == id) {
            return Err(Error::invalid(
                "the drafts beneath this one form a circle, or too long a stack; save the stack again",
            ));
        }
        if !drafts.is_empty() && read_record(live, &id)?.landed_as.is_some() {
            break;
        }
        let draft = LoadedVersion::newest(live, &context.budget, &id)?;
        require_open(&draft.reviewed.record, &draft.reviewed.version, &replica.state.info())?;
        let parent = draft.reviewed.version.parent.map(|it| read_existing_version(live, it));
        next = parent.transpose()?.map(|parent| parent.draft);
        drafts.push(draft);
    }
    drafts.reverse();
    Ok(drafts)
}

/// For each draft of a stack, the paths that an author has changed beneath it since it was written.
fn amended_beneath(
    live: &LiveState,
    budget: &Budget,
    drafts: &[LoadedVersion],
) -> Result<Vec<HashSet<RepoPath>>> {
    // A path with the version in which an author last changed it. A clean rebase keeps that pair.
    let mut edits_of = HashMap::<VersionNumber, Vec<(RepoPath, VersionNumber)>>::new();
    let mut amended = Vec::new();
    for (at, draft) in drafts.iter().enumerate() {
        let mut new = HashSet::from_iter(drafts[..at].iter().map(|it| it.reviewed.version.number));
        let mut old = HashSet::new();
        for parent in ancestry(live, draft.reviewed.version.parent)? {
            let record = read_record(live, &parent.draft)?;
            new.extend(record.landed_version);
            old.insert(parent.number);
        }
        let mut differing = HashSet::new();
        for &number in old.symmetric_difference(&new) {
            if let Entry::Vacant(unread) = edits_of.entry(number) {
                let changes = read_changes(live, budget, &read_existing_version(live, number)?)?;
                let edit = |it: DraftChange| (it.change.path, it.unchanged_since.unwrap_or(number));
                unread.insert(changes.into_iter().map(edit).collect());
            }
            // An edit that is in both the old and the new version of a parent cancels out.
            for edit in &edits_of[&number] {
                if !differing.remove(edit) {
                    differing.insert(edit.clone());
                }
            }
        }
        let own = draft.changes.iter().map(|it| &it.change.path);
        let differing = HashSet::<_>::from_iter(differing.into_iter().map(|(path, _)| path));
        amended.push(own.filter(|path| differing.contains(*path)).cloned().collect());
    }
    Ok(amended)
}

struct Merger<'a> {
    replica: &'a Replica,
    context: &'a RequestContext,
    /// The contents that merging has made.
    objects: Vec<PackedObject>,
    merged_bytes: u64,
}

impl Merger<'_> {
    /// A version's changes against another tree.
    async fn merge_version(
        &mut self,
        tree: &View,
        draft: &LoadedVersion,
        amended: &HashSet<RepoPath>,
    ) -> Result<Vec<DraftChange>> {
        let find = |trees: &dyn TreeSource, it: &DraftChange| tree.find(trees, &it.change.path);
        let entries = find_all(self.replica, &self.context.budget, &draft.changes, find).await?;
        let (mut merged, mut conflicts) = (Vec::new(), Vec::new());
        for ((old, entry), touched) in draft.changes.iter().zip(entries).zip(&draft.reviewed.files)
        {
            let (ours, theirs) = (old.change.file, entry.and_then(PathEntry::file));
            let file = match (old.before, ours, theirs) {
                (ancestor, ..) if ancestor == theirs => ours,
                // The trunk has made the same change, or the draft only rewrote what was there.
                (ancestor, ..) if ours == theirs || ours == ancestor => continue,
                (Some(ancestor), Some(ours), Some(theirs))
                    if let Some(file) = self.merge_file([ancestor, ours, theirs]).await? =>
                {
                    Some(file)
                }
                _ => {
                    conflicts.push(old.change.path.clone());
                    continue;
                }
            };
            let keeps_approvals = old.before == theirs || !amended.contains(&old.change.path);
            let change = Change { file, ..old.change.clone() };
            merged.push(DraftChange {
                change,
                before: theirs,
                unchanged_since: keeps_approvals.then_some(touched.approvable_since),
            });
        }
        if !conflicts.is_empty() {
            let message = format!(
                "the draft {:?} does not merge cleanly with the trunk; take it into a working copy, \
                 pull, resolve the conflicts and save it again",
                draft.reviewed.record.id.as_str()
            );
            return Err(Error { paths: conflicts, ..Error::new(ErrorCode::Conflict, message) });
        }
        drop_stale_renames(&mut merged);
        Ok(merged)
    }

    /// Merges the ancestor, our file and their file. The result is `None` for a conflict.
    async fn merge_file(&mut self, files: [FileEntry; 3]) -> Result<Option<FileEntry>> {
        if !files.iter().all(|file| matches!(file.mode, Mode::File | Mode::Exec)) {
            return Ok(None);
        }
        let [ancestor, ours, theirs] = files;
        let mode = if ours.mode == ancestor.mode { theirs.mode } else { ours.mode };
        if ours.content == ancestor.content || ours.content == theirs.content {
            return Ok(Some(FileEntry { mode, ..theirs }));
        } else if theirs.content == ancestor.content {
            return Ok(Some(FileEntry { mode, ..ours }));
        } else if files.iter().any(FileEntry::is_chunked) {
            return Ok(None);
        }
        let (bytes, budget) =
            (files.iter().map(|file| file.size).sum::<u64>(), &self.context.budget);
        self.merged_bytes += bytes;
        if self.merged_bytes > MERGED_BYTES_MAX {
            return Err(Error::too_large(
                "there is too much to merge on the server; take the draft into a working copy, and pull",
            ));
        }
        let _memory = budget.reserve(MERGE_BYTES_PER_TEXT_BYTE * bytes as usize).await?;
        let texts = read_blobs(self.replica, self.context, &files, &self.objects).await?;
        let texts = files.map(|file| texts.get(&file.content).cloned());
        let [Some(old), Some(our), Some(their)] = texts else {
            return Err(Error::unavailable("a content did not arrive; try again"));
        };
        let merge = move |_: &Replica, _: &LiveState| {
            Ok(merge_texts([old, our, their]).map(|text| pack_content(&text, mode)))
        };
        let Some((file, objects)) = self.replica.compute(budget, merge).await? else {
            return Ok(None);
        };
        budget.keep(budget.try_reserve(file.size as usize)?);
        self.objects.extend(objects.into_iter().map(PackedObject::from));
        Ok(Some(file))
    }
}

/// Merges as a working copy does. The result is `None` for a conflict or a binary file.
fn merge_texts(texts: [Bytes; 3]) -> Option<Vec<u8>> {
    if texts.iter().any(|text| text.contains(&0)) {
        return None;
    }
    let ([ancestor, ours, theirs], mut merged) = (&texts, Vec::new());
    let mut input = InternedInput::default();
    let merge = text::Merge::new(&mut input, ours, ancestor, theirs, Algorithm::Myers);
    let resolution = merge.run(&mut merged, Default::default(), Default::default());
    (resolution == Resolution::Complete).then_some(merged)
}

/// A rename is recorded only together with the deletion of its source, which the trunk may have made.
fn drop_stale_renames(changes: &mut [DraftChange]) {
    let deletions = changes.iter().filter(|it| it.change.file.is_none());
    let deleted = Vec::<RepoPath>::from_iter(deletions.map(|it| it.change.path.clone()));
    for DraftChange { change, .. } in changes {
        change.copied_from.take_if(|source| deleted.binary_search(source).is_err());
    }
}
