//! Turns the next commits of a history into land requests.

use std::collections::{BTreeSet, HashMap, VecDeque};

use trunkline_client::Client;
use trunkline_git_format::commit::COMMIT_BYTES_MAX;
use trunkline_model::{
    Change, Changes, ContentId, FileEntry, LandCost, MissingNodes, Mode, ObjectId, RepoPath, Seq,
    TreeSource, View, pack_content, resolve,
};
use trunkline_protocol::{Error, LandRequest, NewChangeset, PackedObject};

use super::commit::{ChangedFile, Commit, CommitReader};
use super::packers::{Packed, Packers};
use super::repository::GitId;
use super::resume::{ChangeIds, Position};
use super::sources::SourceFinders;
use super::split::{is_within, split};
use crate::{GitError, ImportReport, ImportWarning, OnProgress, OnWarning, TransferProgress};

/// A batch is read, packed and held in memory as a whole, so its size is bounded.
const BATCH_COMMITS_MAX: usize = 256;
/// A batch takes no further commit once it changes this many files.
const BATCH_FILES: usize = 2048;

/// The entry of each Git blob or submodule commit that a batch writes. The flag in the key is set for
/// a submodule link, which may hold any id, even that of a blob.
type Entries = HashMap<(GitId, bool), FileEntry>;

pub(super) struct Batcher<'a> {
    client: &'a Client,
    history: &'a [GitId],
    /// How many commits of `history` have landed or been read.
    commits_read: usize,
    ids: &'a ChangeIds,
    /// The changesets of the current batch that are not in a request yet.
    pending: VecDeque<NewChangeset>,
    /// The small contents of the current batch, which travel inside the requests.
    inline_objects: Vec<PackedObject>,
    /// The Git blob of each content that has chunks.
    large_blobs: HashMap<ContentId, GitId>,
    /// Whether the previous request held a part of a commit that is not complete yet.
    is_inside_commit: bool,
    reader: CommitReader,
    finders: SourceFinders,
    packers: Packers,
    split_commits: u64,
    /// The trunk number at which this run began.
    start: Seq,
    /// The tree at that number, once it has been needed.
    start_view: Option<View>,
    warnings: Vec<ImportWarning>,
    garbled_commits: u64,
    progress: TransferProgress,
    on_progress: OnProgress<'a>,
    on_warning: OnWarning<'a>,
}

impl<'a> Batcher<'a> {
    pub(super) fn new(
        client: &'a Client,
        history: &'a [GitId],
        (ids, start): (&'a ChangeIds, Position),
        reader: CommitReader,
        finders: SourceFinders,
        packers: Packers,
        (on_progress, on_warning): (OnProgress<'a>, OnWarning<'a>),
    ) -> Self {
        let commits = (history.len() - start.commits) as u64;
        Batcher {
            client,
            history,
            commits_read: start.commits,
            ids,
            pending: VecDeque::new(),
            inline_objects: Vec::new(),
            large_blobs: HashMap::new(),
            is_inside_commit: false,
            reader,
            finders,
            packers,
            split_commits: 0,
            start: start.seq,
            start_view: None,
            warnings: Vec::new(),
            garbled_commits: 0,
            on_warning,
            progress: TransferProgress { commits, ..TransferProgress::default() },
            on_progress,
        }
    }

    /// The next request, whose large contents have been uploaded. `None` ends the history.
    /// The caller sets its base.
    pub(super) async fn next(&mut self) -> Result<Option<LandRequest>, GitError> {
        if self.pending.is_empty() {
            self.prepare_batch().await?;
        }
        let stack = self.take_stack();
        if stack.is_empty() {
            return Ok(None);
        }
        let objects = self.take_objects(&stack);
        Ok(Some(LandRequest { stack, objects, ..Default::default() }))
    }

    /// Adds to the report the commits that were split or altered, and the skipped files.
    pub(super) fn finish(self, report: &mut ImportReport) {
        report.commits += self.progress.commits;
        report.split_commits += self.split_commits;
        report.garbled_commits += self.garbled_commits;
        report.warnings.extend(self.warnings);
        report.left_out.files.extend(self.reader.into_skipped());
    }

    async fn prepare_batch(&mut self) -> Result<(), GitError> {
        let commits = tokio::task::block_in_place(|| self.read_commits())?;
        self.refuse_contents(&commits).await?;
        let entries = self.pack_contents(&commits).await?;
        self.progress.commits_done += commits.len() as u64;
        (self.on_progress)(self.progress);
        for mut commit in commits {
            self.warn_about(&commit);
            let deletions = self.landed_before(&commit.possible_deletions).await?;
            commit.files.extend(deletions.into_iter().map(ChangedFile::deleted));
            let changesets =
                changesets_of(&commit, |id, is_link| entries[&(id.clone(), is_link)], self.ids)?;
            self.split_commits += u64::from(changesets.len() > 1);
            self.pending.extend(changesets);
        }
        Ok(())
    }

    /// Those of the paths at which the trunk had a file when this run began.
    async fn landed_before(&mut self, paths: &[RepoPath]) -> Result<Vec<RepoPath>, GitError> {
        let view = match &self.start_view {
            _ if paths.is_empty() => return Ok(Vec::new()),
            Some(view) => view,
            None => self.start_view.insert(self.client.view(self.start).await?),
        };
        let find_all = |trees: &dyn TreeSource| {
            let (mut found, mut missing) = (Vec::new(), BTreeSet::new());
            for path in paths {
                let Ok(placed) = self.ids.place(path.clone()) else { continue };
                match view.file(trees, &placed) {
                    Ok(file) => found.extend(file.map(|_| path.clone())),
                    Err(MissingNodes(nodes)) => missing.extend(nodes),
                }
            }
            if missing.is_empty() { Ok(found) } else { Err(MissingNodes(Vec::from_iter(missing))) }
        };
        Ok(resolve(self.client, find_all).await?)
    }

    /// Warns before the commit lands, because a later run no longer reads that commit.
    fn warn_about(&mut self, commit: &Commit) {
        let id = || commit.id.to_string();
        // The report lists these files by themselves, so they are not among its warnings.
        for path in &commit.newly_skipped {
            (self.on_warning)(&ImportWarning::Skipped { commit: id(), path: path.clone() });
        }
        // The commits of an import into a folder always get new ids.
        let reason = commit.new_id_reason.filter(|_| self.ids.prefix.is_root());
        let new_ids = reason.map(|reason| ImportWarning::NewIds { commit: id(), reason });
        let is_first_garbled = commit.is_garbled && self.garbled_commits == 0;
        self.garbled_commits += u64::from(commit.is_garbled);
        let garbled = is_first_garbled.then(|| ImportWarning::Garbled { commit: id() });
        let new_trees =
            commit.new_tree_reason.map(|reason| ImportWarning::NewTreeIds { commit: id(), reason });
        for warning in new_ids.into_iter().chain(new_trees).chain(garbled) {
            (self.on_warning)(&warning);
            self.warnings.push(warning);
        }
    }

    fn read_commits(&mut self) -> Result<Vec<Commit>, GitError> {
        let (mut commits, mut files) = (Vec::new(), 0);
        while let Some(id) = self.history.get(self.commits_read)
            && commits.len() < BATCH_COMMITS_MAX
            && files < BATCH_FILES
        {
            let commit = self.reader.read(id, self.history[..self.commits_read].last())?;
            files += commit.files.len();
            commits.push(commit);
            self.commits_read += 1;
        }
        self.finders.note_sources(&mut commits)?;
        Ok(commits)
    }

    /// Fails if a policy refuses a content of these commits. The replicas would keep what is uploaded first.
    async fn refuse_contents(&self, commits: &[Commit]) -> Result<(), GitError> {
        let mut folders = BTreeSet::from([RepoPath::root()]);
        for file in commits.iter().flat_map(|commit| &commit.files) {
            folders.extend(self.ids.place(file.path.clone()).iter().flat_map(RepoPath::parents));
        }
        let policies = self.client.refusing_policies(&folders).await?;
        // The files are not packed yet, and only their paths decide which patterns apply.
        let unknown = pack_content(b"", Mode::File).0;
        for commit in commits.iter().filter(|_| !policies.is_empty()) {
            let placed_blob = |file: &ChangedFile| {
                let (_, id) = file.new.clone().filter(|(mode, _)| *mode != Mode::Gitlink)?;
                Some((self.ids.place(file.path.clone()).ok()?, id))
            };
            let blobs = HashMap::<_, _>::from_iter(commit.files.iter().filter_map(placed_blob));
            let changesets = changesets_of(commit, |_, _| unknown, self.ids)?;
            for suspect in changesets.iter().flat_map(|changeset| policies.suspects(changeset)) {
                if let Some(id) = blobs.get(&suspect.path) {
                    tokio::task::block_in_place(|| self.packers.search(&suspect, id))?;
                }
            }
        }
        Ok(())
    }

    /// The Git blobs of those files in a request that have chunks.
    pub(super) fn large_blobs_of(&self, request: &LandRequest) -> Vec<GitId> {
        let changes = request.stack.iter().flat_map(|changeset| changeset.changes.iter());
        changes.filter_map(|it| self.large_blobs.get(&it.file?.content).cloned()).collect()
    }

    /// Uploads the chunks of these blobs that the replicas lack.
    pub(super) async fn upload_again(&self, blobs: Vec<GitId>) -> Result<(), GitError> {
        let (mut staging, mut packed) = (self.client.stage(), self.packers.pack(blobs));
        while let Some(item) = packed.recv().await {
            let (Packed::Chunk(object) | Packed::File(_, _, object)) = item?;
            staging.add_object(object).await?;
        }
        Ok(staging.finish().await.map(drop)?)
    }

    /// Uploads the large contents that the commits write, and keeps the small ones.
    async fn pack_contents(&mut self, commits: &[Commit]) -> Result<Entries, GitError> {
        let mut staging = self.client.stage();
        let (mut entries, mut blobs) = (Entries::new(), Vec::new());
        for file in commits.iter().flat_map(|commit| &commit.files) {
            match &file.new {
                None => {}
                Some((Mode::Gitlink, id)) => {
                    let (entry, mut objects) = pack_content(id.0.as_bytes(), Mode::Gitlink);
                    staging.add_object(objects.remove(0)).await?;
                    entries.insert((id.clone(), true), entry);
                }
                Some((_, id)) => blobs.push(id.clone()),
            }
        }
        let mut packed = self.packers.pack(blobs);
        while let Some(item) = packed.recv().await {
            match item? {
                Packed::Chunk(chunk) => staging.add_object(chunk).await?,
                Packed::File(id, entry, object) => {
                    staging.add_object(object).await?;
                    self.large_blobs
                        .extend(entry.is_chunked().then(|| (entry.content, id.clone())));
                    entries.insert((id, false), entry);
                    self.progress.files_done += 1;
                    (self.on_progress)(self.progress);
                }
            }
        }
        self.inline_objects = staging.finish().await?;
        Ok(entries)
    }

    /// Takes as many pending changesets as fit in one land.
    ///
    /// Each part of a split commit lands by itself. A resumed import sends the parts again, and
    /// the trunk refuses a stack of which only some changesets have landed before.
    fn take_stack(&mut self) -> Vec<NewChangeset> {
        let (mut stack, mut total) = (Vec::new(), LandCost::default());
        while let Some(next) = self.pending.front() {
            let is_unfinished = self.ids.is_part(&next.change_id);
            let is_part = is_unfinished || self.is_inside_commit;
            total = total + next.cost();
            if !stack.is_empty() && (is_part || !is_within(total, LandCost::MAX)) {
                break;
            }
            stack.extend(self.pending.pop_front());
            self.is_inside_commit = is_unfinished;
            if is_part {
                break;
            }
        }
        stack
    }

    /// Takes the inline objects that `stack` names. A later stack that names one of them again
    /// finds it on the trunk.
    fn take_objects(&mut self, stack: &[NewChangeset]) -> Vec<PackedObject> {
        let changes = stack.iter().flat_map(|changeset| changeset.changes.iter());
        let named: BTreeSet<ObjectId> =
            changes.filter_map(|it| Some(it.file?.content.into())).collect();
        self.inline_objects.extract_if(.., |object| named.contains(&object.id)).collect()
    }
}

/// One changeset, unless the commit is too large for one land. `entry_of` takes a key of [`Entries`].
fn changesets_of(
    commit: &Commit,
    entry_of: impl Fn(&GitId, bool) -> FileEntry,
    ids: &ChangeIds,
) -> Result<Vec<NewChangeset>, GitError> {
    let Commit { id, authorship, message, raw, files, .. } = commit;
    let change = |ChangedFile { path, new, source, .. }: &ChangedFile| {
        let entry = |&(mode, ref id)| FileEntry { mode, ..entry_of(id, mode == Mode::Gitlink) };
        Ok::<_, Error>(Change {
            file: new.as_ref().map(entry),
            path: ids.place(path.clone())?,
            copied_from: source.clone().map(|source| ids.place(source)).transpose()?,
        })
    };
    let changes = files.iter().map(change).collect::<Result<_, _>>();
    let changes = changes.and_then(|changes| Ok(Changes::new(changes)?)).map_err(|cause| {
        GitError::InvalidCommit { commit: id.to_string(), cause: Box::new(cause) }
    })?;
    let list_bytes = LandCost::MAX.list_bytes - COMMIT_BYTES_MAX as u64;
    let parts = split(message, changes, LandCost { list_bytes, ..LandCost::MAX });
    let last = parts.len() as u64;
    let changeset = |(changes, part)| NewChangeset {
        change_id: if part == last { ids.of_commit(id) } else { ids.of_part(id, part) },
        message: message.clone(),
        authorship: Some(authorship.clone()),
        changes,
        git_commit: raw.clone().filter(|_| part == last && ids.prefix.is_root()),
    };
    Ok(parts.into_iter().zip(1..).map(changeset).collect())
}
