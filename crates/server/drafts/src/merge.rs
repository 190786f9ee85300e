//! Merges a stack of drafts onto a tree, by a three-way merge of each file. This saves nothing.
//!
//! The merge is the ordinary one that `pull` makes. It vouches for nothing: a merged file differs from
//! what was approved and tested, so its [evidence](crate::evidence) lapses as after a save. Only a
//! policy's `merge` lets an approval cover the edit instead of the file.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gix_imara_diff::{Algorithm, InternedInput};
use gix_merge::blob::Resolution;
use gix_merge::blob::builtin_driver::text;
use trunkline_git_format::attributes::{Attributes, MergeDriver, attributes_path};
use trunkline_model::{
    Change, Changes, DraftChange, FileEntry, Mode, RepoPath, TreeSource, View, pack_content,
};
use trunkline_policy::Exemptions;
use trunkline_protocol::{Error, ErrorCode, NewChangeset, PackedObject, Result};
use trunkline_repo::RequestContext;
use trunkline_state::Tables;

use crate::Host;
use crate::base_tree::{files_replaced, find_all, with_changes};
use crate::contents::read_blobs;
use crate::departures::Departures;
use crate::records::CHANGE_MEMORY_BYTES;
use crate::stack::LoadedVersion;

/// The memory that merging takes for each byte of the three texts.
const MERGE_BYTES_PER_TEXT_BYTE: usize = 16;
/// The size of all the texts that one rebase merges, which bounds its time.
const MERGED_BYTES_MAX: u64 = 64 << 20;

/// A stack against another tree than it was written on.
pub(crate) struct MergedStack {
    /// That tree with the stack on top.
    pub(crate) tree: View,
    /// One for each draft.
    pub(crate) changesets: Vec<NewChangeset>,
    /// The same changes, with the files that they replace.
    pub(crate) lists: Vec<Vec<DraftChange>>,
    /// The contents that merging has made.
    pub(crate) objects: Vec<PackedObject>,
    /// The paths at which the tree has other files than the drafts replace.
    pub(crate) merged_paths: BTreeSet<RepoPath>,
    /// Those of them that make a required approval lapse.
    pub(crate) unapproved_paths: Vec<RepoPath>,
}

/// What a message calls the place where a draft on this tree would land.
fn destination(tree: &View) -> &'static str {
    if tree.seq().is_on_branch() { "its branch" } else { "the trunk" }
}

/// Fails with `conflict` unless every draft merges cleanly.
pub(crate) async fn merge_stack(
    host: &dyn Host,
    context: &RequestContext,
    onto: &View,
    drafts: &[&LoadedVersion],
) -> Result<MergedStack> {
    let (objects, merged_paths, unapproved_paths) = Default::default();
    let departures = Departures::up_to(host, context, onto.seq());
    let mut merger = Merger {
        host,
        context,
        departures,
        objects,
        courses: HashMap::new(),
        merged_bytes: 0,
        merged_paths,
        unapproved_paths,
    };
    let (mut merged_tree, mut changesets, mut lists) = (None, Vec::new(), Vec::new());
    for draft in drafts {
        let tree = merged_tree.as_ref().unwrap_or(onto);
        let list = merger.merge_version(tree, draft, &lists).await?;
        let changes = Changes::new(list.iter().map(|edit| edit.change.clone()).collect())?;
        // The trunk may have put a folder where the draft adds a file, or the reverse.
        files_replaced(host, &context.budget, tree, &changes).await.map_err(|error| {
            if error.code != ErrorCode::Invalid {
                return error;
            }
            let message = format!("the draft no longer fits {}: {error}", destination(onto));
            Error { paths: error.paths, ..Error::new(ErrorCode::Conflict, message) }
        })?;
        merged_tree = Some(with_changes(tree, changes.iter()));
        changesets.push(draft.changeset(changes));
        lists.push(list);
    }
    let Merger { objects, merged_paths, unapproved_paths, .. } = merger;
    let tree = merged_tree.unwrap_or_else(|| onto.clone());
    Ok(MergedStack { tree, changesets, lists, objects, merged_paths, unapproved_paths })
}

/// The versions of a file that both the stack and the other side have changed.
#[derive(Clone, Copy)]
struct Course {
    ancestor: Option<FileEntry>,
    /// What the drafts so far had made of the ancestor.
    ours: Option<FileEntry>,
    theirs: Option<FileEntry>,
}

struct Merger<'a> {
    host: &'a dyn Host,
    context: &'a RequestContext,
    departures: Departures<'a>,
    objects: Vec<PackedObject>,
    courses: HashMap<RepoPath, Course>,
    merged_bytes: u64,
    merged_paths: BTreeSet<RepoPath>,
    unapproved_paths: Vec<RepoPath>,
}

impl Merger<'_> {
    async fn merge_version(
        &mut self,
        tree: &View,
        draft: &LoadedVersion,
        beneath: &[Vec<DraftChange>],
    ) -> Result<Vec<DraftChange>> {
        let find = |trees: &dyn TreeSource, old: &DraftChange| tree.file(trees, &old.change.path);
        let entries = find_all(self.host, &self.context.budget, &draft.changes, find).await?;
        let departed = self.departures.conflicts(draft, beneath, &entries, &self.objects).await?;
        let changed_by_both =
            draft.changes.iter().zip(&entries).filter(|(old, theirs)| old.before != **theirs);
        let paths = Vec::from_iter(changed_by_both.map(|(old, _)| old.change.path.clone()));
        let unmerged = |old: &DraftChange| DraftChange { unchanged_since: None, ..old.clone() };
        let expected = self.merge_at_once(tree, draft, &entries).await?;
        if paths.is_empty() && departed.is_empty() && expected.is_empty() {
            return Ok(draft.changes.iter().map(unmerged).collect());
        }
        self.merged_paths.extend(paths.iter().cloned());
        let drivers = self.merge_drivers(tree, paths).await?;
        let (_, policies) = self.host.policies();
        let governed = policies.govern(&draft.reviewed.files, Exemptions::default());
        let (mergeable, reviewed) =
            (governed.mergeable_paths(), BTreeSet::from_iter(governed.reviewed_paths()));
        let approved = governed.approved_versions(draft.reviewed.review());

        let (mut merged, mut conflicts) = (Vec::new(), Vec::new());
        for ((old, touched), theirs) in
            draft.changes.iter().zip(&draft.reviewed.files).zip(entries.iter().copied())
        {
            let path = &old.change.path;
            if departed.contains(path) {
                conflicts.push(path.clone());
                continue;
            } else if old.before == theirs {
                merged.push(unmerged(old));
                continue;
            }
            // Each merge starts from the approved edit. A merge of a merge could drop a part of the
            // edit, if the trunk has had that part for a while.
            let is_mergeable = mergeable.contains(path);
            let is_approved = touched.merged_from.iter().any(|number| approved.contains(number));
            let original = old.merged_from.zip(draft.merged_edits.get(path));
            let (source, edit) = original
                .filter(|_| is_mergeable && is_approved)
                .unwrap_or((draft.reviewed.version.number, old));
            let ours = edit.change.file;
            let file = match (edit.before, ours, theirs) {
                (ancestor, ..) if ancestor == theirs => ours,
                // The trunk has made the same change, or the draft only rewrote what was there.
                // Leaving the file out makes all approvals lapse.
                (ancestor, _, Some(_)) if is_mergeable && (ours == theirs || ours == ancestor) => {
                    theirs
                }
                (ancestor, ..) if ours == theirs || ours == ancestor => {
                    self.unapproved_paths.extend((!reviewed.is_empty()).then(|| path.clone()));
                    continue;
                }
                (Some(ancestor), Some(ours), Some(theirs))
                    if let Some(file) =
                        self.merge_file([ancestor, ours, theirs], drivers[path]).await? =>
                {
                    Some(file)
                }
                _ => {
                    conflicts.push(path.clone());
                    continue;
                }
            };
            if !is_mergeable && reviewed.contains(path) {
                self.unapproved_paths.push(path.clone());
            }
            let change = DraftChange::new(Change { file, ..old.change.clone() }, theirs);
            merged.push(DraftChange { merged_from: is_mergeable.then_some(source), ..change });
        }
        let mut outcomes = HashMap::<_, _>::from_iter(
            draft.changes.iter().map(|old| &old.change.path).zip(entries),
        );
        outcomes.extend(merged.iter().map(|new| (&new.change.path, new.change.file)));
        let undoing = expected.into_iter().filter(|(path, file)| outcomes[path] != *file);
        conflicts.extend(undoing.map(|(path, _)| path));
        conflicts.sort_unstable();
        conflicts.dedup();
        if !conflicts.is_empty() {
            let message = format!(
                "the draft {:?} does not merge cleanly with {}; take it by its id into a working \
                 copy, pull, resolve the conflicts and save it again",
                draft.reviewed.record.id.as_str(),
                match draft.reviewed.version.parent {
                    Some(_) =>
                        format!("what now lies beneath it, in drafts or on {}", destination(tree)),
                    None => destination(tree).into(),
                }
            );
            return Err(Error { paths: conflicts, ..Error::new(ErrorCode::Conflict, message) });
        }
        if merged.len() < draft.changes.len() {
            merged.iter_mut().for_each(|edit| edit.merged_from = None);
        }
        drop_stale_renames(&mut merged);
        Ok(merged)
    }

    /// What one merge of all drafts so far gives for each file that a lower draft has had to merge too.
    ///
    /// Merging draft by draft must give the same. It does not if this draft takes back a change that the
    /// other side has made too, and would so undo somebody's land.
    async fn merge_at_once(
        &mut self,
        tree: &View,
        draft: &LoadedVersion,
        present: &[Option<FileEntry>],
    ) -> Result<Vec<(RepoPath, Option<FileEntry>)>> {
        let mut continued = Vec::new();
        for (old, theirs) in draft.changes.iter().zip(present.iter().copied()) {
            let (path, ours) = (&old.change.path, old.change.file);
            let earlier = self.courses.remove(path).filter(|course| course.ours == old.before);
            let course = earlier.map(|course| Course { ours, ..course });
            continued.extend(course.map(|course| (path.clone(), course)));
            let first =
                (old.before != theirs).then_some(Course { ancestor: old.before, ours, theirs });
            self.courses.extend(course.or(first).map(|course| (path.clone(), course)));
        }
        let mut files = Vec::new();
        if continued.is_empty() {
            return Ok(files);
        }
        let paths = continued.iter().map(|(path, _)| path.clone()).collect();
        let drivers = self.merge_drivers(tree, paths).await?;
        for (path, Course { ancestor, ours, theirs }) in continued {
            if ours == ancestor {
                files.push((path, theirs));
            } else if let (Some(ancestor), Some(ours), Some(theirs)) = (ancestor, ours, theirs)
                // A union keeps both sides of an overlap, so it depends on the steps.
                && drivers[&path] != MergeDriver::Union
                && let Some(file) = self.merge_file([ancestor, ours, theirs], drivers[&path]).await?
            {
                files.push((path, Some(file)));
            }
        }
        Ok(files)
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
        let texts = match read_blobs(self.host, self.context, &files, &self.objects).await {
            Err(error) if error.code == ErrorCode::Purged => return Ok(None),
            texts => texts?,
        };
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
