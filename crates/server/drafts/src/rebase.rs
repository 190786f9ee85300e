//! Rebases a stack of drafts onto the head, by a three-way merge of each file.
//!
//! The merge is the ordinary one that `pull` makes. It vouches for nothing: a merged file differs from
//! what was approved and tested, so its [evidence](crate::evidence) lapses as after a save.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gix_imara_diff::{Algorithm, InternedInput};
use gix_merge::blob::Resolution;
use gix_merge::blob::builtin_driver::text;
use trunkline_admission::Budget;
use trunkline_git_format::attributes::{Attributes, MergeDriver, attributes_path};
use trunkline_model::{
    Change, ChangeId, Changes, DraftChange, DraftVersion, FileEntry, Mode, RepoPath, RetryId, Seq,
    TreeSource, View, pack_content,
};
use trunkline_protocol::{Error, ErrorCode, NewChangeset, PackedObject, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{DraftRecord, StateInfo, Tables, Tip, disk_error, refusal_error};

use crate::Host;
use crate::base_tree::{files_replaced, find_all, with_changes};
use crate::contents::read_blobs;
use crate::lineage::{EditCache, Lineage};
use crate::policy_gate::read_edits;
use crate::records::{
    ATTEMPTS_MAX, STACK_DRAFTS_MAX, keeps_changing, read_existing_version, read_record,
    refuse_to_displace_submit, require_open,
};
use crate::save::{Origin, Unsaved};
use crate::stack::{CHANGE_MEMORY_BYTES, LoadedVersion, ancestry, has_any_landed, read_changes};

/// The memory that merging takes for each byte of the three texts.
const MERGE_BYTES_PER_TEXT_BYTE: usize = 16;
/// The size of all the texts that one rebase merges, which bounds its time.
const MERGED_BYTES_MAX: u64 = 64 << 20;

pub(crate) async fn rebase(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<()> {
    for _ in 0..ATTEMPTS_MAX {
        if try_rebase(host, context, id, retry_id).await? {
            return Ok(());
        }
        host.confirm().await?;
    }
    Err(keeps_changing())
}

/// Returns false if one of the drafts got another version meanwhile, or landed.
async fn try_rebase(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<bool> {
    let (budget, id, own_context) = (&context.budget, id.clone(), context.clone());
    let load = move |host: &dyn Host, live: &dyn Tables| {
        let drafts = newest_of_stack(host, live, &own_context, &id)?;
        // The head is read last, so that it includes every parent that was found to have landed.
        let info = StateInfo::read(live).map_err(disk_error)?;
        let tip = Tip::above(live, &info, drafts[0].reviewed.version.base).map_err(disk_error)?;
        let head = tip.map_err(refusal_error)?.head;
        // A parent that has landed in between would be merged with its own land.
        if has_any_landed(live, &drafts)? {
            return Ok(None);
        }
        let amended = amended_beneath(live, &own_context.budget, &drafts, head)?;
        Ok(Some((drafts, amended, head)))
    };
    let Some((drafts, amended, base)) = host.compute(budget, load).await? else {
        return Ok(false);
    };

    // Everything is merged before anything is saved, so that a conflict changes nothing.
    let mut tree = host.trunk_view(budget, base).await?;
    let mut merger = Merger { host, context, objects: Vec::new(), merged_bytes: 0 };
    let (mut stack, mut lists) = (Vec::new(), Vec::<Merged>::new());
    for (draft, amended) in drafts.iter().zip(&amended) {
        let authors_of =
            |at: &usize| drafts[*at].reviewed.record.authors.iter().chain(&lists[*at].authors);
        let amenders = amended.parents.iter().flat_map(authors_of).cloned().collect();
        let merged = merger.merge_version(&tree, draft, amended, amenders).await?;
        let changes = Changes::new(merged.changes.iter().map(|it| it.change.clone()).collect())?;
        // The trunk may have put a folder where the draft adds a file, or the reverse.
        files_replaced(host, budget, &tree, &changes).await.map_err(|error| match error.code {
            ErrorCode::Invalid => Error::new(
                ErrorCode::Conflict,
                format!("the draft no longer fits the trunk: {error}"),
            ),
            _ => error,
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
    host.validate_stack(&stack, &context.caller().grant)?;
    read_edits(host, context, base, &stack, &merger.objects).await?;
    let week = host.stage(context, &stack, merger.objects).await?;

    let mut parent = None;
    for ((changeset, draft), merged) in stack.iter().zip(&drafts).zip(lists) {
        let (unsaved, old) = (Unsaved { changeset, base, parent, week }, &draft.reviewed.version);
        // Only the top draft's receipt stands for the whole request. A draft beneath it may have
        // to be rebased again by a later attempt, onto a later head.
        let is_top = changeset.change_id == stack[stack.len() - 1].change_id;
        parent = if unsaved.equals(host, draft) {
            if unsaved.renew(host, context, is_top.then_some(retry_id), draft).await?.is_none() {
                return Ok(false);
            }
            Some(old.number)
        } else {
            let retry_id =
                if is_top { retry_id } else { retry_id.step(old.number.0.to_be_bytes()) };
            let merged_authors = Some(merged.authors).filter(|it| !it.is_empty());
            let origin = Origin::Rebase { merged_authors };
            let saved =
                unsaved.propose(host, context, retry_id, Some(draft), merged.changes, origin);
            let saved = match saved.await {
                Ok(Some(saved)) => saved,
                Ok(None) => return Ok(false),
                Err(error) if !is_top && error.code == ErrorCode::Landed => return Ok(false),
                Err(error) => return Err(error),
            };
            // A receipt from another attempt may name a version on another base or parent.
            if !is_top {
                let version = crate::read::version(host, context, saved).await?;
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
    host: &dyn Host,
    live: &dyn Tables,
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
        require_open(&draft.reviewed.record, &draft.reviewed.version, &host.info())?;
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
    live: &dyn Tables,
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
    live: &dyn Tables,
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
}

/// The amendments beneath each draft of a stack that is rebased onto `head`.
fn amended_beneath(
    live: &dyn Tables,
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
    host: &'a dyn Host,
    context: &'a RequestContext,
    /// The contents that merging has made.
    objects: Vec<PackedObject>,
    merged_bytes: u64,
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
        let entries = find_all(self.host, &self.context.budget, &draft.changes, find).await?;
        let changed_by_both =
            draft.changes.iter().zip(&entries).filter(|(old, theirs)| old.before != **theirs);
        let paths = changed_by_both.map(|(old, _)| old.change.path.clone()).collect();
        let drivers = self.merge_drivers(tree, paths).await?;
        let (mut merged, mut conflicts, mut is_edited) = (Vec::new(), Vec::new(), false);
        for (old, theirs) in draft.changes.iter().zip(entries) {
            let ours = old.change.file;
            is_edited |= old.before != theirs && amended.paths.contains(&old.change.path);
            let file = match (old.before, ours, theirs) {
                (ancestor, ..) if ancestor == theirs => ours,
                // The trunk has made the same change, or the draft only rewrote what was there.
                (ancestor, ..) if ours == theirs || ours == ancestor => continue,
                (Some(ancestor), Some(ours), Some(theirs))
                    if let Some(file) = self
                        .merge_file([ancestor, ours, theirs], drivers[&old.change.path])
                        .await? =>
                {
                    Some(file)
                }
                _ => {
                    conflicts.push(old.change.path.clone());
                    continue;
                }
            };
            let change = Change { file, ..old.change.clone() };
            merged.push(DraftChange { change, before: theirs, unchanged_since: None });
        }
        if !conflicts.is_empty() {
            let message = format!(
                "the draft {:?} does not merge cleanly with {}; take it by its id into a working \
                 copy, pull, resolve the conflicts and save it again",
                draft.reviewed.record.id.as_str(),
                match draft.reviewed.version.parent {
                    Some(_) => "what now lies beneath it, in drafts or on the trunk",
                    None => "the trunk",
                }
            );
            return Err(Error { paths: conflicts, ..Error::new(ErrorCode::Conflict, message) });
        }
        drop_stale_renames(&mut merged);
        let is_new = |name: &String| is_edited && !draft.reviewed.record.authors.contains(name);
        let authors = amenders.into_iter().filter(is_new).collect();
        Ok(Merged { changes: merged, authors })
    }

    /// How the `.gitattributes` files of `tree` want each path to be merged.
    async fn merge_drivers(
        &mut self,
        tree: &View,
        paths: Vec<RepoPath>,
    ) -> Result<HashMap<RepoPath, MergeDriver>> {
        let budget = &self.context.budget;
        let mut candidates = BTreeSet::new();
        for path in &paths {
            for candidate in path.parents().filter_map(|folder| attributes_path(&folder)) {
                let bytes = CHANGE_MEMORY_BYTES + candidate.as_bytes().len();
                if candidates.insert(candidate) {
                    budget.keep(budget.try_reserve(bytes)?);
                }
            }
        }
        let candidates = Vec::from_iter(candidates);
        let found =
            find_all(self.host, budget, &candidates, |trees, path| tree.file(trees, path)).await?;
        let found =
            candidates.into_iter().zip(found).filter_map(|(path, file)| Some((path, file?)));
        let (places, files): (Vec<_>, Vec<_>) =
            found.filter(|(_, file)| matches!(file.mode, Mode::File | Mode::Exec)).unzip();
        let _memory = budget.reserve(self.count_texts(&files)?).await?;
        let texts = read_blobs(self.host, self.context, &files, &self.objects).await?;
        let decide = move |_: &dyn Host, _: &dyn Tables| {
            let text = |(place, file): (RepoPath, FileEntry)| {
                Some((place, texts.get(&file.content)?.to_vec()))
            };
            let mut attributes = Attributes::parse(&BTreeMap::from_iter(
                places.into_iter().zip(files).filter_map(text),
            ));
            Ok(paths
                .into_iter()
                .map(|path| (path.clone(), attributes.of(&path).merge_driver))
                .collect())
        };
        self.host.compute(budget, decide).await
    }

    /// Counts texts against the bound of one rebase, and gives the memory that working on them takes.
    fn count_texts(&mut self, files: &[FileEntry]) -> Result<usize> {
        let bytes: u64 = files.iter().map(|file| file.size).sum();
        self.merged_bytes += bytes;
        if self.merged_bytes > MERGED_BYTES_MAX {
            return Err(Error::too_large(
                "there is too much to merge on the server; take the draft into a working copy, and pull",
            ));
        }
        Ok(MERGE_BYTES_PER_TEXT_BYTE * bytes as usize)
    }

    /// Merges the ancestor, our file and their file. The result is `None` for a conflict.
    async fn merge_file(
        &mut self,
        files: [FileEntry; 3],
        driver: MergeDriver,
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
        } else if driver == MergeDriver::Manual || files.iter().any(FileEntry::is_chunked) {
            return Ok(None);
        }
        let budget = &self.context.budget;
        let _memory = budget.reserve(self.count_texts(&files)?).await?;
        let texts = read_blobs(self.host, self.context, &files, &self.objects).await?;
        let [Some(old), Some(our), Some(their)] =
            files.map(|file| texts.get(&file.content).cloned())
        else {
            return Err(Error::unavailable("a content did not arrive; try again"));
        };
        let merge = move |_: &dyn Host, _: &dyn Tables| {
            Ok(merge_texts(&old, &our, &their, driver).map(|text| pack_content(&text, mode)))
        };
        let Some((file, objects)) = self.host.compute(budget, merge).await? else {
            return Ok(None);
        };
        budget.keep(budget.try_reserve(file.size as usize)?);
        self.objects.extend(objects.into_iter().map(PackedObject::from));
        Ok(Some(file))
    }
}

/// The result is `None` for a conflict, and for a binary file.
fn merge_texts(
    ancestor: &[u8],
    ours: &[u8],
    theirs: &[u8],
    driver: MergeDriver,
) -> Option<Vec<u8>> {
    if [ancestor, ours, theirs].iter().any(|side| side.contains(&0)) {
        return None;
    }
    let (mut input, mut merged) = (InternedInput::default(), Vec::new());
    let merge = text::Merge::new(&mut input, ours, ancestor, theirs, Algorithm::Myers);
    let overlaps = match driver {
        MergeDriver::Union => text::Conflict::ResolveWithUnion,
        _ => text::Conflict::default(),
    };
    let resolution = merge.run(&mut merged, Default::default(), overlaps);
    (resolution != Resolution::Conflict).then_some(merged)
}

/// A rename is recorded only together with the deletion of its source, which a parent may have made.
fn drop_stale_renames(changes: &mut [DraftChange]) {
    let deletions = changes.iter().filter(|it| it.change.file.is_none());
    let deleted = Vec::<RepoPath>::from_iter(deletions.map(|it| it.change.path.clone()));
    for DraftChange { change, .. } in changes {
        change.copied_from.take_if(|source| deleted.binary_search(source).is_err());
    }
}
