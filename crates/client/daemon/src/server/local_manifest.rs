//! Lists the files of a long selection on this machine, from the tree nodes that earlier jobs fetched.
//!
//! A regional cache copies a manifest of folders together from cached pieces, but would have to look up
//! each of a build graph's paths. Sending only the nodes that a machine lacks takes a fraction of that
//! CPU, and fewer bytes. See journal entry 207.

use std::sync::Arc;

use trunkline_client::Client;
use trunkline_model::{
    FileChange, FileEntry, FileVisitor, MissingNodes, Name, RepoPath, Revision, TreeId, TreeLevel,
    TreeNode, TreeSource,
};
use trunkline_mount::TreeCache;
use trunkline_protocol::wire::TREE_IDS_MAX;
use trunkline_protocol::{Error, ErrorCode, Manifest, ManifestRequest, Result};

use crate::limits::local_manifest::{
    LEVELS_MAX, NODE_BYTES_MAX, NODES_MAX, PAGE_BYTES_MAX, PATHS_MIN,
};
use crate::limits::shared::LISTED_FILE_BYTES;

/// Answers as [`Client::manifest_page`] does.
pub(super) async fn manifest_page(
    client: &Client,
    trees: &TreeCache,
    request: ManifestRequest,
) -> Result<Manifest> {
    let is_first_page = request.since == Revision::EMPTY && request.after.is_root();
    if is_first_page && request.selection.paths().len() >= PATHS_MIN {
        let nodes = HeldNodes { client, trees, by_id: Default::default(), bytes: 0 };
        match first_page(nodes, &request).await {
            // The server lists a tree that is too large to walk here.
            Err(Error { code: ErrorCode::TooLarge, .. }) => {}
            outcome => return outcome,
        }
    }
    client.manifest_page(request).await
}

async fn first_page(mut nodes: HeldNodes<'_>, request: &ManifestRequest) -> Result<Manifest> {
    let ManifestRequest { at, selection, after, outer_name, .. } = request;
    let view = nodes.client.view(*at).await?;
    nodes.hold_levels(TreeLevel::top(view.checkpoint().root, selection)).await?;
    loop {
        let mut page = PageOfFiles { outer_name: outer_name.clone(), items: Vec::new(), bytes: 0 };
        match view.visit_files(&nodes, selection, after, &mut page) {
            // The outer name can lie in a shard of a large folder that holds no selected path.
            Err(MissingNodes(ids)) => nodes.hold(ids).await?,
            Ok(()) => {
                let is_full = page.is_full(0);
                let items = page.items.into_iter().collect::<Result<Vec<_>>>()?;
                let next = items.last().filter(|_| is_full).map(|last| last.path.clone());
                return Ok(Manifest { at_id: view.id(), items, next, ..Manifest::default() });
            }
        }
    }
}

/// The nodes of one walk. They stay here even if the machine's cache evicts them.
struct HeldNodes<'a> {
    client: &'a Client,
    trees: &'a TreeCache,
    by_id: foldhash::HashMap<TreeId, Arc<TreeNode>>,
    /// The memory of those that were fetched.
    bytes: usize,
}

impl TreeSource for HeldNodes<'_> {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.by_id.get(&id).cloned().or_else(|| self.trees.get(id))
    }
}

impl HeldNodes<'_> {
    /// Takes a round trip for each level that the machine does not have whole.
    async fn hold_levels(&mut self, mut level: TreeLevel<'_>) -> Result<()> {
        let mut nodes_left = NODES_MAX;
        for _ in 0..LEVELS_MAX {
            self.hold(level.ids().collect()).await?;
            level = level.next(self, nodes_left, |_, _| false);
            match level.ids().len() {
                0 => return Ok(()),
                count if count == nodes_left => break,
                count => nodes_left -= count,
            }
        }
        Err(too_large())
    }

    async fn hold(&mut self, ids: Vec<TreeId>) -> Result<()> {
        let mut missing = Vec::new();
        for id in ids {
            match self.trees.get(id) {
                Some(node) => drop(self.by_id.insert(id, node)),
                None => missing.push(id),
            }
        }
        for ids in missing.chunks(TREE_IDS_MAX) {
            for (id, node) in ids.iter().zip(self.client.tree_nodes(ids).await?) {
                self.trees.insert(*id, node.clone());
                self.bytes += node.memory_bytes();
                self.by_id.insert(*id, node);
            }
            if self.bytes > NODE_BYTES_MAX {
                return Err(too_large());
            }
        }
        Ok(())
    }
}

fn too_large() -> Error {
    Error::too_large("the selection has too many folders to list on this machine")
}

struct PageOfFiles {
    outer_name: Option<Name>,
    items: Vec<Result<FileChange>>,
    bytes: u64,
}

impl FileVisitor for PageOfFiles {
    type FolderStart = ();

    fn file(&mut self, path: &[u8], file: FileEntry) {
        self.bytes += LISTED_FILE_BYTES + path.len() as u64;
        let change = RepoPath::new(path).map(|path| FileChange { path, file: Some(file) });
        self.items.push(change.map_err(Error::from));
    }

    fn outer_name(&self) -> Option<Name> {
        self.outer_name.clone()
    }

    fn is_full(&self, _missing_nodes: usize) -> bool {
        self.bytes >= PAGE_BYTES_MAX
    }

    fn enter_folder(&mut self, _: &[u8], _: TreeId) -> Option<()> {
        Some(())
    }

    fn leave_folder(&mut self, (): ()) {}
}
