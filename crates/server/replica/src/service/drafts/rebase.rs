//! Rebases a stack of drafts onto the head, by a three-way merge of each file.
//!
//! This is the only way in which an approval or a check result outlives a change of a file's base
//! content. The server does the merge itself, so nothing unreviewed can be slipped in.
//!
//! An approval lapses for a file that an author has changed in a parent, as [`super::lineage`]
//! explains. If such a parent takes a file out of the draft, the approvals lapse for all files.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::Bytes;
use trunkline_admission::Budget;
use trunkline_model::{
    Change, ChangeId, Changes, ContentId, DraftChange, DraftVersion, FileEntry, Mode, RepoPath,
    RetryId, Seq, TreeSource, VersionNumber, View, identify_content, pack_content,
};
use trunkline_protocol::{Error, ErrorCode, NewChangeset, PackedObject, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{DraftRecord, STRICT_RULES_FEATURE_LEVEL, StateInfo};

use super::base_tree::{files_replaced, find_all, with_changes};
use super::lineage::{EditCache, Lineage};
use super::save::{Origin, Unsaved};
use super::stack::{CHANGE_MEMORY_BYTES, LoadedVersion, ancestry, has_any_landed, read_changes};
use super::text_merge::{Approvals, merge_texts};
use super::{
    ATTEMPTS_MAX, STACK_DRAFTS_MAX, keeps_changing, read_existing_version, read_record,
    refuse_to_displace_submit, require_open,
};
use crate::service::policy_gate::{read_blobs, read_edits};
use crate::service::validate::validate_stack;
use crate::service::{Replica, disk_error, staging, views};
use crate::state::LiveState;

/// The memory that merging takes for each byte of the three texts.
const MERGE_BYTES_PER_TEXT_BYTE: usize = 16;
/// The size of all the texts that one rebase merges, which bounds its time.
const MERGED_BYTES_MAX: u64 = 64 << 20;
/// The same bound for the comparisons with earlier versions.
const COMPARED_BYTES_MAX: u64 = 256 << 20;
/// Comparing the shortest texts takes about as long as merging this many bytes.
const COMPARISON_BYTES_MIN: u64 = 4096;
/// So does reading one change of an earlier version's list.
const LISTED_CHANGE_BYTES: u64 = 64;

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

/// Returns false if one of the drafts got another version meanwhile, or landed.
async fn try_rebase(
    replica: &Replica,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<bool> {
    let (budget, id, own_context) = (&context.budget, id.clone(), context.clone());
    let load = move |replica: &Replica, live: &LiveState| {
        let drafts = newest_of_stack(replica, live, &own_context, &id)?;
        // The head is read last, so that it includes every parent that was found to have landed.
        let head = StateInfo::read(live).map_err(disk_error)?.head;
        // A parent that has landed in between would be merged with its own land.
        if has_any_landed(live, &drafts)? {
            return Ok(None);
        }
        let amended = amended_beneath(live, &own_context.budget, &drafts, head)?;
        Ok(Some((drafts, amended, head)))
    };
    let Some((drafts, amended, base)) = replica.compute(budget, load).await? else {
        return Ok(false);
    };

    // Everything is merged before anything is saved, so that a conflict changes nothing.
    let mut tree = views::view(replica, budget, base).await?;
    let mut merger =
        Merger { replica, context, objects: Vec::new(), merged_bytes: 0, compared_bytes: 0 };
    let (mut stack, mut lists) = (Vec::new(), Vec::<Merged>::new());
    for (draft, amended) in drafts.iter().zip(&amended) {
        let authors_of =
            |at: &usize| drafts[*at].reviewed.record.authors.iter().chain(&lists[*at].authors);
        let amenders = amended.parents.iter().flat_map(authors_of).cloned().collect();
        let merged = merger.merge_version(&tree, draft, amended, amenders).await?;
        let changes = Changes::new(merged.changes.iter().map(|it| it.change.clone()).collect())?;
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
    // A replica below this level would store a version without its further authors.
    if lists.iter().any(|merged| !merged.authors.is_empty()) {
        replica.reach_feature_level(STRICT_RULES_FEATURE_LEVEL).await?;
    }
    validate_stack(&stack, &context.caller().grant, &replica.limits)?;
    read_edits(replica, context, &stack, &merger.objects).await?;
    let week = staging::stage(replica, context, &stack, merger.objects).await?;

    let mut parent = None;
    for ((changeset, draft), merged) in stack.iter().zip(&drafts).zip(lists) {
        let (unsaved, old) = (Unsaved { changeset, base, parent, week }, &draft.reviewed.version);
        // Only the top draft's receipt stands for the whole request. A draft beneath it may have
        // to be rebased again by a later attempt, onto a later head.
        let is_top = changeset.change_id == stack[stack.len() - 1].change_id;
        parent = if unsaved.equals(replica, draft) {
            if unsaved.renew(replica, context, is_top.then_some(retry_id), draft).await?.is_none() {
                return Ok(false);
            }
            Some(old.number)
        } else {
            let retry_id =
                if is_top { retry_id } else { retry_id.step(old.number.0.to_be_bytes()) };
            let merged_authors = Some(merged.authors).filter(|it| !it.is_empty());
            let origin = Origin::Rebase { merged_authors };
            let saved =
                unsaved.propose(replica, context, retry_id, Some(draft), merged.changes, origin);
            let saved = match saved.await {
                Ok(Some(saved)) => saved,
                Ok(None) => return Ok(false),
                Err(error) if !is_top && error.code == ErrorCode::Landed => return Ok(false),
                Err(error) => return Err(error),
            };
            // A receipt from another attempt may name a version on another base or parent.
            if !is_top {
                let version = super::read::version(replica, context, saved).await?;
                if (version.base, version.parent) != (base, parent) {
                    return Ok(false);
                }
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
    let mut landed_above = Vec::new();
    while let Some(id) = next {
        if drafts.len() == STACK_DRAFTS_MAX || drafts.iter().any(|it| it.reviewed.record.id == id) {
            return Err(Error::invalid(
                "the drafts beneath this one form a circle, or too long a stack; save the stack again",
            ));
        }
        let has_landed = |record: &DraftRecord| !drafts.is_empty() && record.landed_as.is_some();
        let record = read_record(live, &id)?;
        if has_landed(&record) {
            next = highest_unlanded_beneath(live, &record, &mut landed_above)?;
            continue;
        }
        let draft = LoadedVersion::newest(live, &context.budget, &id)?;
        if has_landed(&draft.reviewed.record) {
            next = highest_unlanded_beneath(live, &draft.reviewed.record, &mut landed_above)?;
            continue;
        }
        require_open(&draft.reviewed.record, &draft.reviewed.version, &replica.state.info())?;
        refuse_to_displace_submit(context.caller(), &draft.reviewed.record)?;
        refuse_to_undo(live, &context.budget, &draft, &landed_above)?;
        let parent = draft.reviewed.version.parent.map(|it| read_existing_version(live, it));
        next = parent.transpose()?.map(|parent| parent.draft);
        drafts.push(draft);
    }
    drafts.reverse();
    Ok(drafts)
}

/// A draft that has landed directly has left the drafts beneath it in the stack. This adds the
/// version of each landed draft that it passes to `passed`.
fn highest_unlanded_beneath(
    live: &LiveState,
    landed: &DraftRecord,
    passed: &mut Vec<DraftVersion>,
) -> Result<Option<ChangeId>> {
    for version in ancestry(live, Some(landed.newest()))?.into_iter().rev() {
        let record = read_record(live, &version.draft)?;
        if record.landed_as.is_none() {
            return Ok(Some(version.draft));
        }
        passed.push(read_existing_version(live, record.newest())?);
    }
    Ok(None)
}

/// A draft that landed from higher in the stack has replaced this draft's edit of a shared file.
/// Merging that edit onto the head would bring back whatever the higher draft removed.
fn refuse_to_undo(
    live: &LiveState,
    budget: &Budget,
    draft: &LoadedVersion,
    landed_above: &[DraftVersion],
) -> Result<()> {
    for landed in landed_above {
        let paths = read_changes(live, budget, landed)?.into_iter().map(|it| it.change.path);
        let paths = Vec::from_iter(paths.filter(|path| draft.touches(path)));
        if !paths.is_empty() {
            let message = format!(
                "the draft {:?} has landed ahead of {:?} beneath it, and both change the same files; \
                 save the stack again with only what should still land",
                landed.draft.as_str(),
                draft.reviewed.record.id.as_str()
            );
            return Err(Error { paths, ..Error::new(ErrorCode::Conflict, message) });
        }
    }
    Ok(())
}

/// What authors have changed beneath a draft since it was written.
struct Amended {
    /// The draft's own paths that are concerned.
    paths: BTreeSet<RepoPath>,
    /// The places of the amended parents in the stack.
    parents: Vec<usize>,
    /// Whether the results of checks outlive the rebase. They can even if `paths` is not empty,
    /// because an earlier rebase may have taken a file out of a parent.
    keeps_results: bool,
}

/// The amendments beneath each draft of a stack that is rebased onto `head`.
fn amended_beneath(
    live: &LiveState,
    budget: &Budget,
    drafts: &[LoadedVersion],
    head: Seq,
) -> Result<Vec<Amended>> {
    let mut cache = EditCache::default();
    let amended = |(at, draft): (usize, &LoadedVersion)| {
        let parents = drafts[..at].iter().map(|it| it.reviewed.version.clone()).collect();
        let lineage = Lineage::new(live, &draft.reviewed.version, head, parents)?;
        Ok(Amended {
            parents: lineage.amended_parents().collect(),
            keeps_results: lineage.has_same_saves(),
            paths: lineage.amended_paths(live, budget, &mut cache, &draft.changes)?,
        })
    };
    drafts.iter().enumerate().map(amended).collect()
}

/// A version's changes against another tree.
struct Merged {
    changes: Vec<DraftChange>,
    /// Those who have had a hand in the changes through a parent, and are not authors yet.
    authors: Vec<String>,
}

struct Merger<'a> {
    replica: &'a Replica,
    context: &'a RequestContext,
    /// The contents that merging has made.
    objects: Vec<PackedObject>,
    merged_bytes: u64,
    compared_bytes: u64,
}

/// The edit of a file whose text a rebase has merged.
struct MergedEdit {
    /// The file before and after the edit.
    files: [FileEntry; 2],
    /// The oldest version whose approval covers the edit.
    since: VersionNumber,
    /// The earlier forms of the edit that are known to merge into this one.
    compared: HashSet<[ContentId; 2]>,
}

impl Merger<'_> {
    /// `amenders` are the authors of the amended parents.
    async fn merge_version(
        &mut self,
        tree: &View,
        draft: &LoadedVersion,
        amended: &Amended,
        amenders: BTreeSet<String>,
    ) -> Result<Merged> {
        let find = |trees: &dyn TreeSource, it: &DraftChange| tree.file(trees, &it.change.path);
        let entries = find_all(self.replica, &self.context.budget, &draft.changes, find).await?;
        let (mut merged, mut conflicts, mut edits) = (Vec::new(), Vec::new(), BTreeMap::new());
        // An approval stands for the files together. So if a file leaves the draft, only an approval
        // that covered that file still covers the others.
        let (mut oldest_approvable, mut is_edited) = (Some(VersionNumber::default()), false);
        for ((old, theirs), touched) in draft.changes.iter().zip(entries).zip(&draft.reviewed.files)
        {
            let (ours, is_amended) = (old.change.file, amended.paths.contains(&old.change.path));
            let since = (!is_amended).then_some(touched.approvable_since);
            let approvals = if is_amended && !amended.keeps_results {
                Approvals::Lapse
            } else {
                Approvals::Stay
            };
            is_edited |= is_amended && old.before != theirs;
            let file = match (old.before, ours, theirs) {
                (ancestor, ..) if ancestor == theirs => ours,
                // Either deletion may be half of a rename. The file would then live on under its new
                // name, although the other side has deleted it, and no reviewer has seen its lines.
                (_, None, None) if approvals == Approvals::Stay => {
                    conflicts.push(old.change.path.clone());
                    continue;
                }
                // The trunk has made the same change, or the draft only rewrote what was there.
                (ancestor, ..) if ours == theirs || ours == ancestor => {
                    oldest_approvable = later_of(oldest_approvable, since);
                    continue;
                }
                (Some(ancestor), Some(ours), Some(theirs))
                    if let Some(file) =
                        self.merge_file([ancestor, ours, theirs], approvals).await? =>
                {
                    let is_text_merged =
                        ![ancestor.content, file.content].contains(&theirs.content);
                    if let Some(since) = since.filter(|_| is_text_merged) {
                        let compared = HashSet::from([[ancestor.content, ours.content]]);
                        let edit = MergedEdit { files: [theirs, file], since, compared };
                        edits.insert(old.change.path.clone(), edit);
                    }
                    Some(file)
                }
                _ => {
                    conflicts.push(old.change.path.clone());
                    continue;
                }
            };
            let change = Change { file, ..old.change.clone() };
            merged.push(DraftChange { change, before: theirs, unchanged_since: since });
        }
        if conflicts.is_empty() {
            conflicts = self.moved_edits(&draft.reviewed.record, edits).await?;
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
        for change in &mut merged {
            change.unchanged_since = later_of(change.unchanged_since, oldest_approvable);
        }
        let is_new = |name: &String| is_edited && !draft.reviewed.record.authors.contains(name);
        let authors = amenders.into_iter().filter(is_new).collect();
        Ok(Merged { changes: merged, authors })
    }

    /// Merges the ancestor, our file and their file. The result is `None` for a conflict.
    async fn merge_file(
        &mut self,
        files: [FileEntry; 3],
        approvals: Approvals,
    ) -> Result<Option<FileEntry>> {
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
        let (bytes, budget) = (size_of_texts(&files), &self.context.budget);
        self.merged_bytes += bytes;
        if self.merged_bytes > MERGED_BYTES_MAX {
            return Err(too_much_to_merge());
        }
        let _memory = budget.reserve(MERGE_BYTES_PER_TEXT_BYTE * bytes as usize).await?;
        let [old, our, their] = self.read_texts(files).await?;
        let merge = move |_: &Replica, _: &LiveState| {
            Ok(merge_texts([&old, &our, &their], approvals).map(|text| pack_content(&text, mode)))
        };
        let Some((file, objects)) = self.replica.compute(budget, merge).await? else {
            return Ok(None);
        };
        budget.keep(budget.try_reserve(file.size as usize)?);
        self.objects.extend(objects.into_iter().map(PackedObject::from));
        Ok(Some(file))
    }

    async fn read_texts<const N: usize>(&self, files: [FileEntry; N]) -> Result<[Bytes; N]> {
        let texts = read_blobs(self.replica, self.context, &files, &self.objects).await?;
        let texts = Vec::from_iter(files.iter().filter_map(|it| texts.get(&it.content).cloned()));
        texts.try_into().map_err(|_| Error::unavailable("a content did not arrive; try again"))
    }

    /// The paths whose edit is not what one merge makes of each earlier version that an approval
    /// could come from. Every merge of a series can be sound, and the series still move a line.
    async fn moved_edits(
        &mut self,
        record: &DraftRecord,
        mut edits: BTreeMap<RepoPath, MergedEdit>,
    ) -> Result<Vec<RepoPath>> {
        let mut moved = Vec::new();
        for &number in record.versions.iter().rev().skip(1) {
            edits.retain(|_, edit| edit.since <= number);
            if edits.is_empty() {
                break;
            }
            let budget = self.context.budget.clone();
            let read = move |_: &Replica, live: &LiveState| {
                let version = read_existing_version(live, number)?;
                // The list is charged only while this one version is looked at.
                let memory =
                    budget.try_reserve(version.change_count as usize * CHANGE_MEMORY_BYTES)?;
                Ok((read_changes(live, &Budget::unlimited(), &version)?, version.week, memory))
            };
            let (changes, week, _memory) = self.replica.compute(&self.context.budget, read).await?;
            self.count_compared(changes.len() as u64 * LISTED_CHANGE_BYTES)?;
            let has_expired = self.replica.state.info().has_expired(week);
            for DraftChange { change, before, .. } in changes {
                if let (Some(edit), Some(before), Some(after)) =
                    (edits.get_mut(&change.path), before, change.file)
                    && edit.compared.insert([before.content, after.content])
                    && !self.is_merge_of([before, after], has_expired, edit.files).await?
                {
                    edits.remove(&change.path);
                    moved.push(change.path);
                }
            }
        }
        moved.sort();
        Ok(moved)
    }

    /// Whether one merge turns the edit `old` into the edit `new`. The result of an edit that has
    /// expired is gone, so then the new edit is merged back, and must give that result's hash.
    async fn is_merge_of(
        &mut self,
        old: [FileEntry; 2],
        has_expired: bool,
        new: [FileEntry; 2],
    ) -> Result<bool> {
        let (from, to) = if has_expired { (new, old) } else { (old, new) };
        let (files, budget) = ([from[0], from[1], to[0]], &self.context.budget);
        if files.iter().any(FileEntry::is_chunked) {
            return Ok(false);
        }
        self.count_compared(size_of_texts(&files).max(COMPARISON_BYTES_MIN))?;
        let _memory =
            budget.reserve(MERGE_BYTES_PER_TEXT_BYTE * size_of_texts(&files) as usize).await?;
        let [ancestor, ours, theirs] = match self.read_texts(files).await {
            // The text came from a parent that has expired too.
            Err(error) if error.code == ErrorCode::Invalid => return Ok(false),
            texts => texts?,
        };
        let compare = move |_: &Replica, _: &LiveState| {
            let merged = merge_texts([&ancestor, &ours, &theirs], Approvals::Stay);
            let merged = merged.and_then(|text| identify_content(&text[..], to[1].mode).ok());
            Ok(merged.is_some_and(|file| file.content == to[1].content))
        };
        self.replica.compute(budget, compare).await
    }

    fn count_compared(&mut self, bytes: u64) -> Result<()> {
        self.compared_bytes += bytes;
        if self.compared_bytes > COMPARED_BYTES_MAX { Err(too_much_to_merge()) } else { Ok(()) }
    }
}

fn size_of_texts(files: &[FileEntry]) -> u64 {
    files.iter().map(|file| file.size).sum()
}

fn too_much_to_merge() -> Error {
    Error::too_large(
        "there is too much to merge on the server; take the draft into a working copy, and pull",
    )
}

/// `None` stands for the version that is being made, which is later than every other.
fn later_of(a: Option<VersionNumber>, b: Option<VersionNumber>) -> Option<VersionNumber> {
    a.zip(b).map(|(a, b)| a.max(b))
}

/// A rename is recorded only together with the deletion of its source, which a parent may have made.
fn drop_stale_renames(changes: &mut [DraftChange]) {
    let deletions = changes.iter().filter(|it| it.change.file.is_none());
    let deleted = Vec::<RepoPath>::from_iter(deletions.map(|it| it.change.path.clone()));
    for DraftChange { change, .. } in changes {
        change.copied_from.take_if(|source| deleted.binary_search(source).is_err());
    }
}
