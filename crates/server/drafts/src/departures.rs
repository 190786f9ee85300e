//! Finds the files of a draft that have been renamed or deleted since it was written.
//!
//! The server merges by path. Without this check, an edit would go into another file that has taken
//! the name, a deletion would miss a file that has moved, and a rename would bring back a deleted file.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use trunkline_model::{
    BLOB_BYTES_MAX, Change, ChangedFiles, ContentId, CrossedLands, DraftChange, FileEntry,
    FileHistory, FileLines, FileTexts, PathVersion, RepoPath, Seq, TreeSource, follow_file,
};
use trunkline_protocol::{Error, ErrorCode, LogRequest, PackedObject, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{LandRecord, Tables, disk_error, touched_since};

use crate::Host;
use crate::base_tree::find_all;
use crate::contents::read_texts;
use crate::records::{CHANGE_MEMORY_BYTES, ancestry, read_changes, read_record};
use crate::stack::LoadedVersion;

/// A text, and the hashes of its lines, take at most about this many times its size.
const MEMORY_PER_TEXT_BYTE: usize = 8;

/// The history up to one land, with the lands that one merge has read.
pub(crate) struct Departures<'a> {
    host: &'a dyn Host,
    context: &'a RequestContext,
    head: Seq,
    /// The contents that this merge has made, which are not stored yet.
    merged_objects: Vec<PackedObject>,
    lands: CrossedLands,
}

impl FileTexts for Departures<'_> {
    type Error = Error;

    async fn lines(&mut self, files: &[FileEntry]) -> Result<HashMap<ContentId, FileLines>> {
        let (budget, mut lines) = (&self.context.budget, HashMap::new());
        // The server merges no chunked file, and compares a file with those of up to three times its size.
        let small = Vec::from_iter(
            files.iter().copied().filter(|file| file.size <= 3 * BLOB_BYTES_MAX as u64),
        );
        let mut batches = vec![&small[..]];
        while let Some(batch) = batches.pop() {
            let bytes: u64 = batch.iter().map(|file| file.size).sum();
            let _memory = budget.reserve(MEMORY_PER_TEXT_BYTE * bytes as usize).await?;
            match read_texts(self.host, self.context, batch, &self.merged_objects).await {
                Ok(texts) => {
                    let hash = move |_: &dyn Host, _: &dyn Tables| {
                        Ok(Vec::from_iter(texts.iter().map(|(id, it)| (*id, FileLines::new(it)))))
                    };
                    lines.extend(self.host.compute(budget, hash).await?);
                }
                Err(error) if error.code == ErrorCode::Purged || error.is_missing_object() => {
                    batches.extend(batch.chunks(1).filter(|_| batch.len() > 1));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(lines)
    }
}

impl FileHistory for Departures<'_> {
    async fn versions(&mut self, path: &RepoPath, at: Seq, limit: u32) -> Result<Vec<PathVersion>> {
        let request = LogRequest { from: at, path: path.clone(), limit };
        let revisions = self.host.path_revisions(&self.context.budget, request).await?;
        Ok(revisions.iter().map(PathVersion::from).collect())
    }

    async fn changed_files(&mut self, land: Seq) -> Result<Arc<ChangedFiles>> {
        if let Some(known) = self.lands.get(land) {
            return Ok(known);
        }
        let budget = self.context.budget.clone();
        let read = move |_: &dyn Host, live: &dyn Tables| {
            let mut changes = Vec::new();
            for page in LandRecord::read_existing(live, land).map_err(disk_error)?.pages(live) {
                let page = page.map_err(disk_error)?;
                let bytes = page.iter().map(|it| CHANGE_MEMORY_BYTES + it.path.as_bytes().len());
                budget.keep(budget.try_reserve(bytes.sum())?);
                changes.extend(page);
            }
            Ok(changes)
        };
        let budget = &self.context.budget;
        let changes: Vec<Change> = self.host.compute(budget, read).await?;
        let before = self.host.trunk_view(budget, Seq(land.0 - 1)).await?;
        let find = |trees: &dyn TreeSource, it: &Change| before.file(trees, &it.path);
        let replaced = find_all(self.host, budget, &changes, find).await?;
        Ok(self.lands.insert(land, ChangedFiles::new(changes.into_iter().zip(replaced))))
    }
}

impl<'a> Departures<'a> {
    pub(crate) fn up_to(host: &'a dyn Host, context: &'a RequestContext, head: Seq) -> Self {
        Departures {
            host,
            context,
            head,
            merged_objects: Vec::new(),
            lands: CrossedLands::default(),
        }
    }

    /// The paths whose files have left, unless the draft does the same to them. It is merged onto the
    /// head with the drafts `beneath` it, where its paths have the `present` files.
    pub(crate) async fn conflicts(
        &mut self,
        draft: &LoadedVersion,
        beneath: &[Vec<DraftChange>],
        present: &[Option<FileEntry>],
        merged_objects: &[PackedObject],
    ) -> Result<BTreeSet<RepoPath>> {
        self.merged_objects = merged_objects.to_vec();
        let (starts, mut departed) = (self.starts(draft).await?, Vec::new());
        self.lands.expect(starts.keys());
        let differing = draft.changes.iter().zip(present).filter(|(edit, it)| edit.before != **it);
        let differing = Vec::from_iter(differing.map(|(edit, _)| &edit.change.path));
        let (mut files_beneath, mut amendment) = (HashMap::new(), None);
        for (edit, present) in draft.changes.iter().zip(present) {
            let path = &edit.change.path;
            let touches =
                |it: &Vec<DraftChange>| it.binary_search_by(|it| it.change.path.cmp(path)).is_ok();
            let name = match (beneath.iter().rposition(touches), starts.get(path)) {
                // A lower draft has passed this check itself, but may have been amended to move the file.
                (Some(at), _) if edit.before.is_some() && *present != edit.before => {
                    let lower =
                        files_beneath.entry(at).or_insert_with(|| changed_files(&beneath[at]));
                    let amendment = match &mut amendment {
                        Some(known) => known,
                        unread => {
                            let amendment = unread.insert(self.amendment(draft, beneath).await?);
                            amendment.expect(differing.iter().copied());
                            amendment
                        }
                    };
                    let is_in_doubt = amendment.may_be_mixed_up(self, path).await?;
                    lower.name_after(path).filter(|_| !is_in_doubt)
                }
                (None, Some(since)) => follow_file(self, path, (*since, self.head)).await?,
                _ => continue,
            };
            if name.as_ref() != Some(path) {
                departed.push((path, name, present));
            }
        }
        let is_contested = |(edit, present): &(&DraftChange, &Option<FileEntry>)| {
            ![None, edit.before, edit.change.file].contains(present)
        };
        let contested = draft.changes.iter().zip(present).filter(is_contested);
        let contested = Vec::from_iter(contested.map(|(edit, _)| &edit.change.path));
        if departed.is_empty() && contested.is_empty() {
            return Ok(BTreeSet::new());
        }
        let own = changed_files(&draft.changes);
        departed.retain(|(path, name, present)| present.is_some() || own.name_after(path) != *name);
        let mut conflicts =
            BTreeSet::from_iter(departed.into_iter().map(|(path, ..)| path.clone()));
        // The other side's edit must not reach a file that the draft has put in the place of theirs.
        own.expect(contested.iter().copied());
        for path in contested {
            if own.may_be_mixed_up(self, path).await? {
                conflicts.insert(path.clone());
            }
        }
        Ok(conflicts)
    }

    /// The step from the unlanded versions on which `draft` was written to the drafts now `beneath` it.
    async fn amendment(
        &self,
        draft: &LoadedVersion,
        beneath: &[Vec<DraftChange>],
    ) -> Result<ChangedFiles> {
        let (parent, budget) = (draft.reviewed.version.parent, self.context.budget.clone());
        let read = move |_: &dyn Host, live: &dyn Tables| {
            let mut edits = Vec::new();
            for version in ancestry(live, parent)? {
                if read_record(live, &version.draft)?.landed_as.is_none() {
                    edits.extend(read_changes(live, &budget, &version)?);
                }
            }
            Ok(edits)
        };
        let earlier: Vec<DraftChange> = self.host.compute(&self.context.budget, read).await?;
        let undone = earlier.iter().rev().map(|it| (&it.change.path, it.change.file, it.before));
        let redone =
            beneath.iter().flatten().map(|it| (&it.change.path, it.before, it.change.file));
        let mut steps = BTreeMap::new();
        for (path, old, new) in undone.chain(redone) {
            steps.entry(path).or_insert([old, new])[1] = new;
        }
        // A file that both versions delete may now have been moved over another.
        for edit in beneath.iter().flatten() {
            if let Some([old @ None, None]) = steps.get_mut(&edit.change.path) {
                *old = edit.before;
            }
        }
        let changed = steps.into_iter().filter(|(_, [old, new])| old != new);
        Ok(ChangedFiles::new(changed.map(|(path, [old, file])| {
            (Change { path: path.clone(), file, copied_from: None }, old)
        })))
    }

    /// For each file that the draft replaces and that a later land has touched, the newest land that is
    /// known to have this file: the draft's base, or the land of a draft beneath it.
    async fn starts(&self, draft: &LoadedVersion) -> Result<HashMap<RepoPath, Seq>> {
        let replacing = draft.changes.iter().filter(|edit| edit.before.is_some());
        let paths = Vec::from_iter(replacing.map(|edit| edit.change.path.clone()));
        let (base, parent) = (draft.reviewed.version.base, draft.reviewed.version.parent);
        let head = self.head;
        let read = move |_: &dyn Host, live: &dyn Tables| {
            let touched = touched_since(live, paths.iter(), base).map_err(disk_error)?;
            let mut starts = Vec::from_iter(touched.into_iter().map(|it| (it.path, base)));
            for version in ancestry(live, parent.filter(|_| !starts.is_empty()))? {
                let landed_as = read_record(live, &version.draft)?.landed_as;
                let Some(seq) = landed_as.filter(|seq| base < *seq && *seq <= head) else {
                    continue;
                };
                let land = LandRecord::read_existing(live, seq).map_err(disk_error)?;
                let files = land.files_written(live, starts.iter().map(|(path, _)| path));
                for ((_, since), file) in starts.iter_mut().zip(files.map_err(disk_error)?) {
                    *since = if file.is_some() { seq.max(*since) } else { *since };
                }
            }
            Ok(starts.into_iter().collect())
        };
        self.host.compute(&self.context.budget, read).await
    }
}

fn changed_files(edits: &[DraftChange]) -> ChangedFiles {
    ChangedFiles::new(edits.iter().map(|edit| (edit.change.clone(), edit.before)))
}
