//! Works out what a purge may erase, and has the replicas log its tombstone.
//!
//! A large file shares chunks with other files, and a small file can be a chunk of a large one. So
//! [`Purge`] reads the chunk list of every large file in the history. That can take minutes, which is
//! why a client does it. The log accepts the tombstone only if nothing that was written since could
//! need its objects. The nodes then erase those objects by themselves.

mod versions;

use std::collections::{BTreeSet, HashSet};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use trunkline_client::Client;
use trunkline_git_format::{GitKind, ObjectHasher};
use trunkline_model::{
    Content, ContentId, FileEntry, Mode, ObjectId, ObjectKind, RepoPath, Revision, Selection, Seq,
    Tombstone, Tombstones, TrunkId, pack_content,
};
use trunkline_protocol::{
    AdminReply, AdminRequest, BackupPlace, Error, ErrorCode, Freshness, HistoryPosition, NewPurge,
    PlaceId, PurgeRequest, PurgeStatus, Result, WrittenFile, WrittenFiles,
};

const READS_AT_ONCE: usize = 32;

/// An attempt fails only if a large file arrives between the last scan and the tombstone.
const ATTEMPTS_MAX: usize = 200;

/// Every purge, oldest first.
pub async fn status(client: &Client) -> Result<Vec<PurgeStatus>> {
    match ask(client, PurgeRequest::Status).await? {
        AdminReply::Purges(purges) => Ok(purges),
        _ => Err(unexpected_reply()),
    }
}

/// The places of the trunk's backups.
pub async fn backup_places(client: &Client) -> Result<Vec<BackupPlace>> {
    let client = client.requiring_version(PlaceId::PROTOCOL_VERSION);
    match ask(&client, PurgeRequest::ListBackups).await? {
        AdminReply::BackupPlaces(places) => Ok(places),
        _ => Err(unexpected_reply()),
    }
}

/// Lets purges stop waiting for these places. It forgets none if one is unknown.
pub async fn forget_backups(client: &Client, ids: &[PlaceId]) -> Result<()> {
    let known = backup_places(client).await?;
    if let Some(id) = ids.iter().find(|id| known.iter().all(|place| place.id != **id)) {
        return Err(Error::not_found(format!(
            "no backup has the id {id}; name one that `trunkline purge status` waits for"
        )));
    }
    let client = client.requiring_version(PlaceId::PROTOCOL_VERSION);
    for id in ids {
        ask(&client, PurgeRequest::ForgetBackup(*id)).await?;
    }
    Ok(())
}

/// Lets purges erase objects that only this other trunk could still need.
pub async fn forget_trunk(client: &Client, trunk: TrunkId) -> Result<()> {
    ask(client, PurgeRequest::ForgetTrunk(trunk)).await.map(drop)
}

/// Purges the content of a file. Doing so again has every node erase it again, together with those of
/// its chunks that no other file has by then.
pub async fn purge(client: &Client, path: &RepoPath, at: Revision, reason: &str) -> Result<Purge> {
    carry_out(|| Purge::begin(client, path, at), reason).await
}

/// Like [`purge`], for a content that no revision needs to have, such as a refused upload.
pub async fn purge_bytes(
    client: &Client,
    path: &RepoPath,
    bytes: &[u8],
    reason: &str,
) -> Result<Purge> {
    let (file, mut blobs) = pack_content(bytes, Mode::File);
    blobs.retain(|object| object.kind() == ObjectKind::Blob);
    let pieces = || stream::iter(&blobs).map(|blob| Ok(blob.unpack().plain));
    carry_out(|| Purge::of_pieces(client, path, file, pieces()), reason).await
}

async fn carry_out<F>(begin: impl Fn() -> F, reason: &str) -> Result<Purge>
where
    F: Future<Output = Result<Purge>>,
{
    let (mut purge, mut attempts) = (begin().await?, 0);
    loop {
        purge.check_history().await?;
        attempts += 1;
        match purge.record(reason).await {
            Err(error) if error.code == ErrorCode::Stale && attempts < ATTEMPTS_MAX => {}
            Err(error) => return Err(error),
            Ok(()) => return purge.list_versions_under_other_names().await.map(|()| purge),
        }
        // Two purges must not each spare a chunk for the other's file.
        if purge.client.tombstones().await?.len() > purge.earlier.len() {
            purge = begin().await?;
        }
    }
}

/// A purge, and what it has found in the history so far.
pub struct Purge {
    /// The file.
    pub file: FileEntry,
    /// The other contents that the file has had, each as it was first written.
    pub other_versions: Vec<WrittenFile>,
    /// The files for which some chunks of the purged file stay.
    pub sharing_chunks: Vec<WrittenFile>,
    /// Whether `sharing_chunks` is incomplete, because the first purge did not record the chunks that it kept.
    pub has_unknown_chunks: bool,
    /// The large files that could not be compared, because their chunk lists are lost.
    pub lost_files: Vec<WrittenFile>,
    client: Client,
    path: RepoPath,
    git_blob: Option<[u8; 20]>,
    earlier: Tombstones,
    chunks: BTreeSet<ObjectId>,
    shared_chunks: BTreeSet<ObjectId>,
    /// Every path at which the content was ever written.
    paths: BTreeSet<RepoPath>,
    listed_versions: HashSet<ContentId>,
    compared_contents: HashSet<ContentId>,
    checked: HistoryPosition,
}

impl Purge {
    /// Reads the file. This changes nothing.
    pub async fn begin(client: &Client, path: &RepoPath, at: Revision) -> Result<Self> {
        let Some(file) = client.find_file(at, path).await? else {
            let at = client.revision_text(at).await?;
            return Err(Error::not_found(format!(
                "there is no file {path:?} at {at}; name a revision that has the secret"
            )));
        };
        Self::of_pieces(client, path, file, client.read_file(file)).await
    }

    async fn of_pieces(
        client: &Client,
        path: &RepoPath,
        file: FileEntry,
        pieces: impl Stream<Item = Result<impl std::ops::Deref<Target = [u8]>>> + Unpin,
    ) -> Result<Self> {
        // No empty file could ever land again.
        if file.size == 0 {
            return Err(Error::invalid(format!(
                "{path:?} is empty there; name a revision that has the secret"
            )));
        }
        let (earlier, mut chunks) = (client.tombstones().await?, BTreeSet::new());
        let (mut git_blob, mut has_unknown_chunks) = (None, false);
        if let Some(first) = earlier.get(file.content) {
            if file.is_chunked() && first.kept_chunks.is_none() {
                match read_pieces(file, pieces, &mut chunks).await {
                    Err(error) if error.code == ErrorCode::Purged => has_unknown_chunks = true,
                    outcome => _ = outcome?,
                }
            }
            // The file for which a chunk was kept or waived may have expired, or may never have landed.
            chunks.extend(first.kept_chunks.iter().flatten().chain(&first.chunks));
            chunks.retain(|chunk| !earlier.covers(*chunk));
        } else if !earlier.covers(file.content) {
            git_blob = read_pieces(file, pieces, &mut chunks).await?;
        }
        Ok(Purge {
            file,
            other_versions: Vec::new(),
            sharing_chunks: Vec::new(),
            has_unknown_chunks,
            lost_files: Vec::new(),
            client: client.clone(),
            path: path.clone(),
            git_blob,
            earlier,
            chunks,
            shared_chunks: BTreeSet::new(),
            paths: BTreeSet::new(),
            listed_versions: HashSet::from([file.content]),
            compared_contents: HashSet::new(),
            checked: HistoryPosition::default(),
        })
    }

    /// Looks at all that has been written since the last call. Fails if the content is still needed.
    pub async fn check_history(&mut self) -> Result<()> {
        let objects = Vec::from_iter(self.chunks.iter().copied().chain([self.file.content.into()]));
        let (mut must_check_heads, mut has_reached_end) = (false, false);
        loop {
            let request = PurgeRequest::Scan {
                after: self.checked,
                path: self.path.clone(),
                objects: objects.clone(),
            };
            let page = scan(&self.client, request).await?;
            let (own, others): (Vec<_>, Vec<_>) = page
                .files
                .into_iter()
                .partition(|written| written.file.content == self.file.content);
            must_check_heads |= !own.is_empty() || page.next.branch != self.checked.branch;
            for written in own {
                refuse_unerasable(&written)?;
                self.paths.insert(written.path);
            }
            self.compare_with(others).await?;
            self.checked = page.next;
            // All of this has taken time, so one more page leaves the log little to check.
            if page.is_complete && std::mem::take(&mut must_check_heads) {
                self.check_heads().await?;
            } else if page.is_complete && std::mem::replace(&mut has_reached_end, true) {
                return Ok(());
            }
        }
    }

    /// Logs the tombstone. This fails as `stale` if [`Self::check_history`] has more to look at.
    pub async fn record(&self, reason: &str) -> Result<()> {
        let is_repeated = self.earlier.covers(self.file.content);
        let tombstone = Tombstone {
            content: self.file.content,
            path: self.path.clone(),
            git_blob: self.git_blob,
            chunks: self.chunks.difference(&self.shared_chunks).copied().collect(),
            waives: None,
            kept_chunks: (!is_repeated && self.file.is_chunked())
                .then(|| self.shared_chunks.iter().copied().collect()),
            repeats: is_repeated.then_some(self.file.content),
        };
        let earlier_count = self.earlier.len() as u64;
        let purge =
            NewPurge { tombstone, reason: reason.into(), checked: self.checked, earlier_count };
        ask(&self.client, PurgeRequest::Record(purge)).await.map(drop)
    }

    async fn list_versions_under_other_names(&mut self) -> Result<()> {
        let names = self.paths.iter().chain([&self.path]).cloned().collect();
        let versions = versions::under_all_names(&self.client, names).await?;
        self.list_versions(versions.iter());
        Ok(())
    }

    fn list_versions<'a>(&mut self, versions: impl Iterator<Item = &'a WrittenFile>) {
        let is_new = |WrittenFile { file, .. }: &&WrittenFile| {
            !self.earlier.covers(file.content) && self.listed_versions.insert(file.content)
        };
        self.other_versions.extend(versions.filter(is_new).cloned());
    }

    async fn compare_with(&mut self, mut files: Vec<WrittenFile>) -> Result<()> {
        files.retain(|written| !self.earlier.covers(written.file.content));
        let path = self.path.clone();
        self.list_versions(files.iter().filter(|written| written.path == path));
        files.retain(|written| self.compared_contents.insert(written.file.content));
        let client = &self.client;
        let read =
            |written: WrittenFile| async move { (blobs_of(client, written.file).await, written) };
        let mut lists = stream::iter(files).map(read).buffered(READS_AT_ONCE);
        while let Some((blobs, written)) = lists.next().await {
            let mut blobs = match blobs {
                // The log will refuse this purge, because it knows of too few others.
                Err(error) if error.code == ErrorCode::Purged => continue,
                // The draft has just expired, or has lost its contents. It may be saved again.
                Err(error) if error.is_missing_object() && written.at.layer().is_some() => {
                    self.compared_contents.remove(&written.file.content);
                    continue;
                }
                // After a repair, that file may need any chunk. A small file has none to lose.
                Err(error) if error.is_missing_object() && self.chunks.is_empty() => {
                    self.lost_files.push(written);
                    continue;
                }
                Err(error) if error.is_missing_object() => {
                    let (path, at) = (written.path, client.revision_text(written.at).await?);
                    return Err(Error::unavailable(format!(
                        "the blob store has lost the large file {path:?} at {at}, which may share \
                         chunks with this one; repair it first, or purge it with `--local`"
                    )));
                }
                blobs => blobs?,
            };
            if blobs.contains(&self.file.content.into()) {
                let (path, at) = (written.path, client.revision_text(written.at).await?);
                return Err(Error::invalid(format!(
                    "the content is a part of the large file {path:?} at {at}; purge that file first"
                )));
            }
            blobs.retain(|blob| self.chunks.contains(blob));
            self.sharing_chunks.extend((!blobs.is_empty()).then_some(written));
            self.shared_chunks.extend(blobs);
        }
        Ok(())
    }

    async fn check_heads(&self) -> Result<()> {
        let (client, paths) = (&self.client, &Selection::from(Vec::from_iter(self.paths.clone())));
        if self.earlier.covers(self.file.content) {
            return Ok(());
        }
        let open = client.branches().await?.into_iter().filter(|branch| !branch.is_closed);
        let heads = [client.head(Freshness::Confirmed).await?]
            .into_iter()
            .chain(open.map(|branch| branch.head));
        let check = |head: Seq| async move {
            let mut files = client.manifest(head, Seq::ZERO, paths).await?.items.into_iter();
            let Some(found) =
                files.find(|item| item.file.is_some_and(|file| file.content == self.file.content))
            else {
                return Ok(());
            };
            let (place, or_close) = match client.branch_of(head).await? {
                Some(name) => (format!("the branch {name}"), ", or close the branch"),
                None => ("the head".into(), ""),
            };
            Err(Error::invalid(format!(
                "{place} still has that content in {:?}; first land a change that replaces or deletes the file{or_close}",
                found.path
            )))
        };
        stream::iter(heads).map(check).buffered(READS_AT_ONCE).try_collect().await
    }
}

/// Adds the chunks that may hold a secret to `chunks`, and gives the file's id as a Git blob.
async fn read_pieces(
    file: FileEntry,
    mut pieces: impl Stream<Item = Result<impl std::ops::Deref<Target = [u8]>>> + Unpin,
    chunks: &mut BTreeSet<ObjectId>,
) -> Result<Option<[u8; 20]>> {
    let mut hasher = ObjectHasher::new(GitKind::Blob, file.size);
    while let Some(piece) = pieces.try_next().await? {
        hasher.update(&piece);
        // A run of one byte holds no secret, and unrelated files will want that chunk too.
        let is_run = piece.iter().all(|byte| *byte == piece[0]);
        chunks.extend((file.is_chunked() && !is_run).then(|| ObjectKind::Blob.id_of(&piece)));
    }
    Ok(hasher.finish().ok().map(|id| id.0))
}

fn refuse_unerasable(WrittenFile { at, path, file, .. }: &WrittenFile) -> Result<()> {
    let holder = match at.landed() {
        Some(land) if path.is_policy_file() && !land.is_on_branch() => {
            "the text of a policy is part of its changeset"
        }
        _ if file.mode == Mode::Gitlink => "a submodule's commit id is part of Git's trees",
        _ => return Ok(()),
    };
    Err(Error::invalid(format!(
        "{path:?} cannot be purged, because {holder}; replace the secret instead"
    )))
}

async fn blobs_of(client: &Client, file: FileEntry) -> Result<Vec<ObjectId>> {
    if file.is_chunked()
        && let Content::Chunked(list) = file.open(client.object(file.content.into()).await?)?
    {
        return Ok(list.0.iter().map(|chunk| chunk.blob).collect());
    }
    Ok(vec![file.content.into()])
}

async fn scan(client: &Client, request: PurgeRequest) -> Result<WrittenFiles> {
    match ask(client, request).await? {
        AdminReply::WrittenFiles(page) => Ok(page),
        _ => Err(unexpected_reply()),
    }
}

async fn ask(client: &Client, request: PurgeRequest) -> Result<AdminReply> {
    client.admin(AdminRequest::Purge(request.into())).await
}

fn unexpected_reply() -> Error {
    Error::unavailable("the answer does not fit the request; do all nodes run one version?")
}
