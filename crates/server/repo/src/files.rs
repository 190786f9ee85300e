//! Files, listings and manifests, worked out from a service's views, tree nodes and objects.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trunkline_admission::{Budget, Permit};
use trunkline_model::{
    Content, FileChange, FileEntry, Listing, MissingNodes, Name, ObjectId, Page, PathEntry,
    RepoPath, Revision, Selection, TreeLevel, TreeSource, UnpackedObject, View,
};
use trunkline_protocol::wire::{TreeNodes, TreeNodesCall, Wire};
use trunkline_protocol::{Error, Manifest, ManifestRequest, ObjectRequester, Result, Stream};

use crate::manifest_pieces::{MANIFEST_PAGE_BYTES, MANIFEST_STEP_BYTES, PageBuilder};
use crate::request_trees::RequestTrees;
use crate::{HeldView, Repo};

const MANIFEST_PAGE_FILES: usize = 250_000;
/// The memory for one file while a page is built, apart from its path. The file is in several lists.
const MANIFEST_FILE_BYTES: usize = 320;
/// How many chunks of a large file are fetched ahead of the client.
const CHUNKS_AHEAD: usize = 4;

/// A file that differs between two revisions.
#[derive(Debug, Clone)]
pub struct FileDifference {
    /// The file's path.
    pub path: RepoPath,
    /// `None` if the file was added.
    pub old: Option<FileEntry>,
    /// `None` if the file was deleted.
    pub new: Option<FileEntry>,
}

/// Charges a page of a manifest as it grows. If the caller's memory runs out, the page ends early.
struct PageMemory<'a> {
    budget: &'a Budget,
    bytes: usize,
    steps: Vec<Permit>,
}

impl PageMemory<'_> {
    /// Counts a file, and tells whether there is room for another.
    fn add(&mut self, path: &RepoPath) -> bool {
        self.bytes += MANIFEST_FILE_BYTES + 2 * path.as_bytes().len();
        if self.bytes > (self.steps.len() + 1) * MANIFEST_STEP_BYTES {
            let Ok(step) = self.budget.try_reserve(MANIFEST_STEP_BYTES) else { return false };
            self.steps.push(step);
        }
        self.bytes < MANIFEST_PAGE_BYTES
    }
}

impl Repo {
    /// The file or folder at a path, if there is one.
    pub async fn find(
        &self,
        at: impl Into<Revision>,
        path: &RepoPath,
    ) -> Result<Option<PathEntry>> {
        let view = self.view(at).await?;
        if let Some(file) = self.resolve_in_task(|trees| view.file(trees, path)).await? {
            return Ok(Some(PathEntry::File(file)));
        }
        // A folder exists only if some file beneath it has not been deleted since the checkpoint.
        let path = path.clone();
        self.resolve_on_thread(move |trees| view.find(trees, &path)).await
    }

    /// Up to `limit` entries of `folder` whose names sort after `after`; `None` if it is no folder.
    pub async fn list(
        &self,
        at: impl Into<Revision>,
        folder: &RepoPath,
        after: Option<Name>,
        limit: usize,
    ) -> Result<Option<Listing>> {
        let (view, folder) = (self.view(at).await?, folder.clone());
        self.resolve_on_thread(move |trees| view.list(trees, &folder, after.as_ref(), limit)).await
    }

    /// Up to `limit` files at or beneath `path` that differ between an old and a new revision, and whose
    /// paths sort after `after`.
    pub async fn differences(
        &self,
        [old, new]: [Revision; 2],
        path: RepoPath,
        after: RepoPath,
        limit: usize,
    ) -> Result<Page<FileDifference, RepoPath>> {
        let (old, new) = futures::try_join!(self.view_unless_empty(old), self.view(new))?;
        let selection = Selection::from(vec![path]);
        let compare = move |trees: &RequestTrees| {
            let (limit, has_room) =
                (trees.page_limit(limit), &mut |_: &RepoPath| trees.add_paths(1));
            let mut page = new.changes_while(trees, &old, &selection, &after, limit, has_room)?;
            if page.items.len() > limit {
                page.items.truncate(limit);
                page.next = page.items.last().map(|last| last.path.clone());
            }
            let difference = |FileChange { path, file }| {
                Ok(FileDifference { old: old.file(trees, &path)?, path, new: file })
            };
            let items = page.items.into_iter().map(difference).collect::<Result<_, _>>()?;
            Ok(Page { items, next: page.next })
        };
        self.resolve_on_thread(compare).await
    }

    /// Builds the view of the empty tree locally, because the service might have to fetch that view.
    async fn view_unless_empty(&self, at: Revision) -> Result<HeldView> {
        if at == Revision::EMPTY { Ok(HeldView::default()) } else { self.view(at).await }
    }

    /// One page of a manifest, encoded.
    pub async fn manifest(&self, request: ManifestRequest) -> Result<Bytes> {
        let ManifestRequest { at, since, selection, after, outer_name } = request;
        if since == Revision::EMPTY {
            return self.whole_manifest(self.view(at).await?, selection, after, outer_name).await;
        }
        let (new, old) = futures::try_join!(self.view(at), self.view(since))?;
        let (at_id, since_id) = (new.id(), old.id());
        let encode = move |Page { items, next }| Manifest { at_id, since_id, items, next }.encode();
        self.changes_page([old, new], selection, after, encode).await
    }

    /// One page of all the selected files, which is what a checkout asks for.
    async fn whole_manifest(
        &self,
        view: HeldView,
        selection: Selection,
        after: RepoPath,
        outer_name: Option<Name>,
    ) -> Result<Bytes> {
        let (repo, selection) = (self.clone(), Arc::new(selection));
        let wanted = selection.clone();
        // The levels start at the selection's first path, so they are of no use to a later page.
        let top = after.is_root().then(|| TreeLevel::top(view.checkpoint().root, &wanted));
        let encode = move |trees: &RequestTrees| {
            let pieces = repo.service().manifest_pieces();
            let (limit, add_paths) =
                (trees.page_limit(MANIFEST_PAGE_FILES), |count| trees.add_paths(count));
            let mut page = PageBuilder::new(limit, &add_paths, pieces, &repo.context().budget);
            page.outer_name = outer_name.clone();
            view.visit_files(trees, &selection, &after, &mut page)?;
            Ok(page.finish(&view))
        };
        self.resolve_with_levels(top, encode).await
    }

    /// Tree nodes, encoded, for a machine that lists its files itself.
    pub async fn tree_nodes(&self, TreeNodesCall(ids): TreeNodesCall) -> Result<Bytes> {
        let encode = move |trees: &RequestTrees| {
            let (mut nodes, mut missing) = (Vec::new(), Vec::new());
            for id in &ids {
                match trees.node(*id) {
                    Some(node) => nodes.push(node),
                    None => missing.push(*id),
                }
            }
            if !missing.is_empty() {
                missing.sort_unstable();
                missing.dedup();
                return Err(MissingNodes(missing));
            }
            Ok(TreeNodes(nodes.iter().map(|node| node.plain_bytes().into()).collect()).encode())
        };
        self.resolve_on_thread(encode).await
    }

    /// One page of a view's selected files.
    pub(crate) async fn files_page(
        &self,
        view: Arc<View>,
        selection: Selection,
        after: RepoPath,
    ) -> Result<Page<FileChange, RepoPath>> {
        let views = [HeldView::default(), HeldView { view, memory: None }];
        self.changes_page(views, selection, after, |page| page).await
    }

    /// Builds one page of differences, and passes it to `finish` while its memory is charged.
    async fn changes_page<T: Send + 'static>(
        &self,
        [old, new]: [HeldView; 2],
        selection: Selection,
        after: RepoPath,
        finish: impl Fn(Page<FileChange, RepoPath>) -> T + Send + 'static,
    ) -> Result<T> {
        let budget = self.context().budget.clone();
        let walk = move |trees: &RequestTrees| {
            let limit = trees.page_limit(MANIFEST_PAGE_FILES);
            let mut memory = PageMemory { budget: &budget, bytes: 0, steps: Vec::new() };
            let page = new.changes_while(trees, &old, &selection, &after, limit, &mut |path| {
                memory.add(path) & trees.add_paths(1)
            })?;
            Ok(finish(page))
        };
        self.resolve_on_thread(walk).await
    }

    /// A file's bytes, a chunk at a time. The first chunk is fetched before this returns, so most
    /// failures can still be reported in the response's status.
    pub async fn read_file(&self, file: FileEntry) -> Result<Stream<Bytes>> {
        let held_bytes_max = (CHUNKS_AHEAD + 1) * trunkline_model::BLOB_BYTES_MAX;
        let memory = self.context().budget.reserve(held_bytes_max.min(file.size as usize)).await?;
        let content = file.open(self.object(file.content.into()).await?);
        let mut pieces = match content.map_err(|wrong| Error::unavailable(wrong.to_string()))? {
            Content::Whole(bytes) => stream::iter([Ok(bytes)]).boxed(),
            Content::Chunked(list) => {
                let repo = self.clone();
                let chunks = stream::iter(list.0).map(move |chunk| {
                    let repo = repo.clone();
                    async move { Ok(repo.object(chunk.blob).await?.plain) }
                });
                self.while_authorized(chunks.buffered(CHUNKS_AHEAD).boxed())
            }
        };
        let first = pieces.try_next().await?;
        let pieces = stream::iter(first.map(Ok)).chain(pieces);
        let memory = Arc::new(memory);
        Ok(pieces.map_ok(move |piece| Budget::attach(piece, memory.clone())).boxed())
    }

    async fn object(&self, id: ObjectId) -> Result<UnpackedObject> {
        let found = self.unpurged_objects(vec![id], ObjectRequester::Client).try_concat().await;
        match found.map_err(Error::of_landed_object)?.iter().find(|object| object.id == id) {
            Some(object) => {
                object.unpack().map_err(|damage| Error::unavailable(damage.to_string()))
            }
            None => Err(Error::unavailable(format!("object {id} did not arrive; try again"))),
        }
    }
}
