//! Turns lands into Git objects: it hashes their contents, and patches the trees above them.
//!
//! Together with `git_format::commit`, this file decides Git ids. Its results can never change.

use std::collections::HashSet;
use std::sync::Arc;

use futures::TryStreamExt;
use trunkline_git_format::tree::{Edit, EntryKind, GitTree};
use trunkline_git_format::{Collision, GitId, GitKind, ObjectHasher};
use trunkline_model::{Change, FileEntry, Mode, RepoPath, is_git_commit_id};
use trunkline_protocol::{Error, ErrorCode, Result};

use crate::Payer;
use crate::limits::CONTENT_BATCHES_AT_ONCE;
use crate::store::{Batch, LeftOut, Store};

/// Gives each of these files a Git id in the store. Contents that have one are not fetched again.
pub(crate) async fn hash_contents(
    store: &Arc<Store>,
    payer: &Payer,
    files: HashSet<FileEntry>,
) -> Result<()> {
    let own_store = store.clone();
    let files = payer.compute(move || own_store.unhashed(files)).await?;
    match hash_new_contents(store, payer, &files).await {
        Err(error) if error.code == ErrorCode::Purged => {}
        outcome => return outcome,
    }
    match crate::purged::take_ids_from_tombstones(store, payer, &files).await? {
        true => Box::pin(hash_contents(store, payer, HashSet::from_iter(files))).await,
        false => Err(Error::unavailable("a content has just been purged; try again")),
    }
}

async fn hash_new_contents(store: &Arc<Store>, payer: &Payer, files: &[FileEntry]) -> Result<()> {
    let _memory = payer.reserve_for_reading(files).await?;
    let hash_batch = |small_files: crate::contents::SmallFiles| {
        let store = store.clone();
        payer.compute(move || {
            let mut batch = Batch::default();
            for unpacked in small_files.unpack() {
                let (file, bytes) = unpacked?;
                if file.mode == Mode::Gitlink {
                    let id = GitId::from_hex(&bytes).filter(|_| is_git_commit_id(&bytes));
                    batch.put_content(file, id);
                } else {
                    batch.put_blob(file, GitId::of(GitKind::Blob, &bytes));
                }
            }
            store.write(batch)
        })
    };
    payer.small_files(files).try_for_each_concurrent(CONTENT_BATCHES_AT_ONCE, hash_batch).await?;
    for file in files.iter().copied().filter(FileEntry::is_chunked) {
        let (store, mut batch) = (store.clone(), Batch::default());
        match file.mode {
            Mode::Gitlink => batch.put_content(file, None),
            _ => batch.put_blob(file, hash_large(payer, file).await?),
        }
        payer.compute(move || store.write(batch)).await?;
    }
    Ok(())
}

async fn hash_large(payer: &Payer, file: FileEntry) -> Result<Result<GitId, Collision>> {
    let mut hasher = ObjectHasher::new(GitKind::Blob, file.size);
    let mut pieces = payer.client.read_file(file);
    while let Some(piece) = pieces.try_next().await? {
        let update = move || {
            hasher.update(&piece);
            Ok(hasher)
        };
        hasher = payer.compute(update).await?;
    }
    Ok(hasher.finish())
}

/// A folder whose changes are being collected.
struct OpenFolder<'a> {
    name: &'a [u8],
    old: GitTree,
    edits: Vec<Edit<'a>>,
}

/// Applies sorted changes inside `folder` to its tree, and stores the new trees. Returns the id of
/// the folder's new tree, and the trees and blobs that were written. The contents must have been hashed.
///
/// A file that Git cannot hold is left out, and is added to `left_out`. Only a history from before
/// the trunk checked names has such a file.
pub(crate) fn patch_tree(
    store: &Store,
    root: Option<GitId>,
    folder: &RepoPath,
    changes: &[Change],
    left_out: &mut Option<LeftOut>,
) -> Result<(GitId, Vec<(GitKind, GitId)>)> {
    let mut open = vec![OpenFolder { name: b"", old: store.tree(root)?, edits: Vec::new() }];
    let (folder_depth, mut written) = (folder.elements().count(), Vec::new());
    for change in changes {
        let names = Vec::from_iter(change.path.elements().skip(folder_depth));
        let (name, folders) = names.split_last().expect("a change lies inside the folder");
        let shared = open[1..].iter().zip(folders).take_while(|(own, name)| own.name == **name);
        let shared = shared.count();
        close_folders(store, &mut open, 1 + shared, &mut written)?;
        for name in &folders[shared..] {
            let old = store.tree(open[open.len() - 1].old.folder(name))?;
            open.push(OpenFolder { name, old, edits: Vec::new() });
        }
        let file = change.file.filter(|file| change.path.check_for_git(file.mode).is_ok());
        let id = file.map(|file| store.required(store.find_content(file)?)).transpose()?.flatten();
        if change.file.is_some() && id.is_none() {
            left_out
                .get_or_insert_with(|| LeftOut { first: change.path.clone(), count: 0 })
                .count += 1;
        }
        let kind = EntryKind::File(file.map_or(Mode::File, |file| file.mode));
        written.extend(
            id.filter(|_| kind != EntryKind::File(Mode::Gitlink)).map(|id| (GitKind::Blob, id)),
        );
        open.last_mut().expect("the root stays open").edits.push(Edit { name, kind, id });
    }
    close_folders(store, &mut open, 1, &mut written)?;
    let OpenFolder { old, edits, .. } = open.remove(0);
    Ok((save(store, old.patched(edits), &mut written)?, written))
}

/// Finishes the innermost folders until `kept` are open. Git has no entry for an empty folder.
fn close_folders(
    store: &Store,
    open: &mut Vec<OpenFolder<'_>>,
    kept: usize,
    written: &mut Vec<(GitKind, GitId)>,
) -> Result<()> {
    while open.len() > kept {
        let OpenFolder { name, old, edits } = open.pop().expect("the length was checked");
        let tree = Some(old.patched(edits)).filter(|tree| !tree.is_empty());
        let id = tree.map(|tree| save(store, tree, written)).transpose()?;
        let parent = open.last_mut().expect("the root stays open");
        parent.edits.push(Edit { name, kind: EntryKind::Folder, id });
    }
    Ok(())
}

fn save(store: &Store, tree: Vec<u8>, written: &mut Vec<(GitKind, GitId)>) -> Result<GitId> {
    let id = GitId::of(GitKind::Tree, &tree).unwrap_or_else(|collision| collision.safe_id);
    written.push((GitKind::Tree, id));
    store.put_tree(id, tree.into()).map(|()| id)
}

#[cfg(test)]
mod tests {
    use tokio_util::sync::CancellationToken;
    use trunkline_model::{Changes, TrunkId, pack_content};

    use super::*;

    /// Never change this id, which `git mktree` gives for the files that Git can hold.
    #[test]
    fn files_that_git_cannot_hold_are_left_out() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::new(folder.path(), TrunkId([1; 16]), 1 << 20, CancellationToken::new());
        store.open_database().unwrap();
        let mut batch = Batch::default();
        let file = |mode| pack_content(b"text", mode).0;
        batch.put_content(file(Mode::File), GitId::of(GitKind::Blob, b"text").ok());
        batch.put_content(file(Mode::Gitlink), None);
        store.write(batch).unwrap();
        let files = [
            (".GIT/config", Mode::File),
            ("git~1", Mode::File),
            ("only/.gitmodules", Mode::Symlink),
            ("bad-link", Mode::Gitlink),
            ("con", Mode::Exec),
            ("link", Mode::Symlink),
        ];
        let changes = files.map(|(path, mode)| Change::write(path.parse().unwrap(), file(mode)));
        let changes = Changes::new(changes.into()).unwrap();
        let (tree, _) = patch_tree(&store, None, &RepoPath::root(), &changes, &mut None).unwrap();
        assert_eq!(tree.to_string(), "990fcb58921bdbc7c2df8bef170ea33f9cf424c7");
    }
}
