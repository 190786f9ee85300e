//! Finds the files that a pushed commit moves, so that they keep their history on the trunk. Git
//! records no renames.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use trunkline_git_format::{GitId, GitKind};
use trunkline_model::{
    Change, Changes, ContentId, FileEntry, FileLines, HEADER_BYTES_MAX, Mode, RenameSearch,
    RepoPath,
};
use trunkline_protocol::Result;

use super::commits::Chain;
use crate::Payer;
use crate::limits::{SIMILAR_BYTES_MAX, SIMILAR_FILES_MAX};
use crate::store::Store;

/// A text, and the hashes of its lines, take at most about this many times its size.
const MEMORY_PER_BYTE: usize = 8;

/// The added and the deleted files of a commit that have no equal file on the other side.
#[derive(Default)]
pub(super) struct Unpaired {
    search: RenameSearch,
    added: Vec<(RepoPath, FileEntry)>,
    deleted: Vec<(RepoPath, GitId)>,
    /// The added files that do have an equal file, but may hold only a header.
    lone: Vec<(RepoPath, FileEntry)>,
}

/// Marks the files that move unchanged. `added` holds places in `changes`.
pub(super) fn mark_unchanged_moves(
    changes: &mut [Change],
    added: Vec<(usize, GitId)>,
    mut deleted: Vec<(RepoPath, GitId)>,
) -> Unpaired {
    let empty = GitId::of(GitKind::Blob, b"").ok();
    let content = |id: &GitId| Some(*id).filter(|id| Some(*id) != empty);
    let search = RenameSearch::new(
        deleted.iter().map(|(path, id)| (path, content(id))),
        added.iter().map(|(place, id)| (&changes[*place].path, content(id))),
    );
    let mut sources = search.clone().finish();
    let mut comparable = Vec::new();
    for (place, _) in added {
        let change = &mut changes[place];
        change.copied_from = sources.remove(&change.path);
        comparable
            .extend(change.file.filter(is_comparable).map(|file| (change.path.clone(), file)));
    }
    let (is_unexplained, lone_paths) = (search.unexplained(), search.lone_moves());
    deleted.retain(|(path, _)| is_unexplained(path));
    let (mut added, mut lone): (Vec<_>, Vec<_>) =
        comparable.into_iter().partition(move |(path, _)| is_unexplained(path));
    if ![added.len(), deleted.len()].iter().all(|count| (1..=SIMILAR_FILES_MAX).contains(count)) {
        (added, deleted) = Default::default();
    }
    lone.retain(|(path, file)| file.size <= HEADER_BYTES_MAX && lone_paths.contains(path));
    lone.truncate(SIMILAR_FILES_MAX);
    Unpaired { search, added, deleted, lone }
}

fn is_comparable(file: &FileEntry) -> bool {
    file.size > 0 && !file.is_chunked() && file.mode != Mode::Gitlink
}

/// Marks the files that move with an edit, by the rule that a working copy uses.
pub(super) async fn pair_edited_files(
    store: &Arc<Store>,
    payer: &Payer,
    chain: &mut Chain,
) -> Result<()> {
    for commit in &mut chain.commits {
        let Unpaired { mut search, mut added, deleted, lone } =
            std::mem::take(&mut commit.unpaired);
        if added.is_empty() && lone.is_empty() {
            continue;
        }
        let (store, pushed) = (store.clone(), chain.files.clone());
        let find_deleted = move || {
            let mut files = Vec::new();
            for (path, id) in deleted {
                let file = pushed.get(&(id, false)).copied().or(store.find_blob(id)?);
                files.extend(file.filter(is_comparable).map(|file| (path, file)));
            }
            Ok(files)
        };
        let mut deleted = payer.compute(find_deleted).await?;
        let sizes = added.iter().chain(&deleted).map(|(_, file)| file.size as usize);
        if deleted.is_empty() || sizes.sum::<usize>() > SIMILAR_BYTES_MAX {
            (added, deleted) = Default::default();
        }
        added.extend(lone);
        if added.is_empty() {
            continue;
        }
        let files = Vec::from_iter(added.iter().chain(&deleted).map(|(_, file)| *file));
        let bytes = files.iter().map(|file| file.size as usize).sum::<usize>();
        let _memory = payer.budget.reserve(MEMORY_PER_BYTE * bytes).await?;
        let (pushed, landed): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|file| chain.contents.contains_key(&file.content));
        let pushed = pushed.iter().map(|it| (it.content, chain.contents[&it.content][0].clone()));
        let pushed = Vec::from_iter(pushed);
        let landed: Vec<_> = payer.small_files(&landed).try_collect().await?;
        let mut changes = commit.changes.to_vec();
        let compare = move || {
            let mut texts: HashMap<ContentId, Bytes> =
                pushed.iter().map(|(id, object)| (*id, object.unpack().plain)).collect();
            for unpacked in landed.iter().flat_map(|batch| batch.unpack()) {
                let (file, text) = unpacked?;
                texts.insert(file.content, text);
            }
            let [deleted, added] = [deleted, added].map(|side| {
                let lines =
                    side.into_iter().map(|(path, it)| (path, FileLines::new(&texts[&it.content])));
                Vec::from_iter(lines)
            });
            search.compare(&deleted, &added);
            let mut sources = search.finish();
            for change in &mut changes {
                change.copied_from = sources.remove(&change.path);
            }
            Ok(Changes::new(changes)?)
        };
        commit.changes = payer.compute(compare).await?;
    }
    Ok(())
}
