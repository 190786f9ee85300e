//! Looks at the tree on which a version is written.

use std::collections::HashSet;
use std::sync::Arc;

use trunkline_admission::Budget;
use trunkline_model::{
    Change, FileEntry, MissingNodes, RepoPath, Seq, TreeFetcher, TreeId, TreeNode, TreeSource,
    View, resolve,
};
use trunkline_protocol::{Error, NewChangeset, Result};
use trunkline_state::{Misfit, Refusal, refusal_error};

use crate::Host;

/// How many paths are looked up in a tree between two chances for other requests to run.
const LOOKUPS_AT_ONCE: usize = 256;

/// The tree with these changes made, oldest first.
pub(crate) fn with_changes<'a>(tree: &View, changes: impl IntoIterator<Item = &'a Change>) -> View {
    tree.advanced(tree.seq(), tree.id(), changes)
}

/// The files that each changeset of a stack replaces, if the stack lies on the changes `beneath`.
/// Fails as `invalid` if a change does not fit.
pub async fn files_replaced_by_stack(
    host: &dyn Host,
    budget: &Budget,
    base: Seq,
    beneath: &[Change],
    stack: &[NewChangeset],
) -> Result<Vec<Vec<Option<FileEntry>>>> {
    let mut tree = host.trunk_view(budget, base).await?;
    let (mut replaced, mut below) = (Vec::new(), beneath);
    for changeset in stack {
        if !below.is_empty() {
            tree.view = with_changes(&tree, below).into();
            tokio::task::yield_now().await;
        }
        replaced.push(files_replaced(host, budget, &tree, &changeset.changes).await?);
        below = &changeset.changes;
    }
    Ok(replaced)
}

/// The file that each change replaces in a tree. Fails if a change does not fit the tree, so that
/// every version describes a tree that can be read.
pub(crate) async fn files_replaced(
    host: &dyn Host,
    budget: &Budget,
    tree: &View,
    changes: &[Change],
) -> Result<Vec<Option<FileEntry>>> {
    let misfit = |change: &Change, what: &str| {
        let message = format!("{:?} {what} at the change's base", change.path.to_string());
        Error { paths: vec![change.path.clone()], ..Error::invalid(message) }
    };
    let before =
        find_all(host, budget, changes, |trees, change| tree.file(trees, &change.path)).await?;
    let not_files =
        changes.iter().zip(&before).filter(|(_, file)| file.is_none()).map(|(change, _)| change);
    let added = Vec::from_iter(not_files);
    if let Some(deleted) = added.iter().find(|change| change.file.is_none()) {
        return Err(misfit(deleted, "cannot be deleted, because there is no such file"));
    }
    // Deletions go first, because they make room for a file or a folder of the same name.
    let deletions = Vec::from_iter(changes.iter().filter(|change| change.file.is_none()));
    let cleared =
        (!added.is_empty() && !deletions.is_empty()).then(|| with_changes(tree, deletions));
    let tree = cleared.as_ref().unwrap_or(tree);
    // Asking whether a folder still exists can list all of its files. So that is asked only of the
    // added paths themselves, of which none lies beneath another.
    let folders = Vec::from_iter(RepoPath::distinct_folders_above(added.iter().map(|it| &it.path)));
    let as_path = |folder: &[u8]| RepoPath::new(folder).expect("it is the start of a valid path");
    let is_file = |trees: &dyn TreeSource, (folder, _): &(&[u8], &RepoPath)| {
        Ok(tree.file(trees, &as_path(folder))?.is_some())
    };
    if let Some(at) = find_all(host, budget, &folders, is_file).await?.iter().position(|it| *it) {
        let (file, path) = folders[at];
        let refusal = Refusal::Misfit(path.clone(), Misfit::BeneathFile(as_path(file)));
        return Err(Error { paths: vec![path.clone()], ..refusal_error(refusal) });
    }
    let entries = find_all(host, budget, &added, |trees, it| tree.find(trees, &it.path)).await?;
    match entries.iter().position(Option::is_some) {
        Some(at) => Err(misfit(added[at], "is a folder with other files")),
        None => Ok(before),
    }
}

/// Runs a lookup in a tree for each item, and reads the tree nodes that the lookups lack.
pub(crate) async fn find_all<Item: Sync, T: Send>(
    host: &dyn Host,
    budget: &Budget,
    items: &[Item],
    find: impl Fn(&dyn TreeSource, &Item) -> Result<T, MissingNodes> + Sync,
) -> Result<Vec<T>> {
    let (trees, mut found) = (HostTrees { host, budget }, Vec::with_capacity(items.len()));
    for batch in items.chunks(LOOKUPS_AT_ONCE) {
        let find_batch = |trees: &dyn TreeSource| {
            let (mut found, mut missing) = (Vec::new(), HashSet::new());
            for item in batch {
                match find(trees, item) {
                    Ok(answer) => found.push(answer),
                    Err(MissingNodes(ids)) => missing.extend(ids),
                }
            }
            if missing.is_empty() {
                Ok(found)
            } else {
                Err(MissingNodes(missing.into_iter().collect()))
            }
        };
        let answers = resolve(&trees, find_batch).await?;
        found.extend(answers);
        if found.len() < items.len() {
            tokio::task::yield_now().await;
        }
    }
    Ok(found)
}

struct HostTrees<'a> {
    host: &'a dyn Host,
    budget: &'a Budget,
}

impl TreeSource for HostTrees<'_> {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.host.node(id)
    }
}

impl TreeFetcher for HostTrees<'_> {
    type Error = Error;

    async fn fetch(&self, ids: Vec<TreeId>) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        self.host.tree_nodes(self.budget, ids).await
    }
}
