//! A working copy's way to the trunk: reads go through the node cache, and lands go directly
//! or through a shared node cache's tunnel.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock, PoisonError, mpsc};
use std::time::Duration;

use bytes::Bytes;
use indicatif::ProgressBar;
use trunkline_checkout::UpperFolder;
use trunkline_client::{Client, Staging};
use trunkline_daemon::calls::{self, Call};
use trunkline_daemon::{DaemonClient, Failure};
use trunkline_model::{
    BranchNumber, Change, ChangeId, ChangesetId, FileChange, FileEntry, Layer, Object, RefName,
    RepoPath, Revision, RevisionName, Selection, Seq, TrunkId, VersionNumber,
};
use trunkline_policy::Suspect;
use trunkline_protocol::{
    Draft, DraftAction, ErrorCode, Freshness, LandRequest, LogRequest, Manifest, NewChangeset,
    PackedObject, PathRevision, SaveRequest,
};
use trunkline_working_copy::{
    ChangedPaths, Error, FileEdit, Layout, Notice, Origin, Result, WorkingCopyHost,
};

use super::report::NOTED_PATHS_MAX;
use crate::context::Context;
use crate::daemon;
use crate::error::CommandError;
use crate::render::harmless;

/// Less work than this is over before a bar could be read.
const PROGRESS_ITEMS_MIN: usize = 50;
/// Keeps a call well within the size that a shared node cache takes.
const PREFETCH_FILES_MAX: usize = 50_000;
/// A cluster that can be reached sends a few small files well within this time, even from afar.
const OPTIONAL_FETCH_WAIT: Duration = Duration::from_millis(2500);

/// Connects to nothing until it is asked for something, so local work needs no settings.
pub struct NodeHost<'a> {
    context: &'a Context,
    root: PathBuf,
    origin: Option<(TrunkId, Layout)>,
    /// The release branch that the working copy is on.
    branch: Option<BranchNumber>,
    /// Of an overlay checkout. It is sought when needed, as that makes and ends a mount.
    upper: OnceLock<Option<UpperFolder>>,
    daemon: Mutex<Option<DaemonClient>>,
    client: OnceLock<Client>,
    bar: Mutex<Option<ProgressBar>>,
    /// What the mount had to report when it was started or brought back.
    mount_report: OnceLock<String>,
    /// Set once an optional fetch has taken too long, so that the command waits for no other.
    is_cluster_silent: AtomicBool,
    /// Whether a land also sends the contents that the cluster believes it has.
    pub uploads_all: bool,
}

impl<'a> NodeHost<'a> {
    /// For reading the trunk outside any working copy.
    pub fn new(context: &'a Context) -> Self {
        let (daemon, client, bar) = Default::default();
        NodeHost {
            context,
            root: PathBuf::new(),
            origin: None,
            branch: None,
            upper: OnceLock::new(),
            daemon,
            client,
            bar,
            mount_report: OnceLock::new(),
            is_cluster_silent: AtomicBool::new(false),
            uploads_all: false,
        }
    }

    pub(super) fn of(context: &'a Context, root: &Path, origin: &Origin) -> Self {
        NodeHost {
            root: root.to_owned(),
            origin: Some((origin.trunk, origin.layout)),
            branch: origin.base.branch(),
            ..NodeHost::new(context)
        }
    }

    /// Makes a mount in a folder, or brings back the one that is there. Gives its base, and the bytes
    /// that were fetched for it.
    pub fn mount(&self, folder: &Path, at: Option<RevisionName>) -> Result<(Seq, u64)> {
        let (at, draft) = match at {
            None => (None, None),
            // A number makes the daemon refuse a folder that holds a mount of something else.
            Some(RevisionName::Head(draft)) => {
                (Some(self.head(Seq::ZERO, Freshness::Confirmed)?), draft.map(Layer::Draft))
            }
            Some(name) => {
                let at = self.context.block_on(self.client()?.resolve(name))?;
                (Some(self.trunk_seq(at)?), at.layer())
            }
        };
        self.start_mount(folder, at, draft, true).map(|it| (it.base, it.fetched_bytes))
    }

    /// Brings back the mount at `root` if it has stopped. It fails if that has been released.
    pub fn remount(&self, root: &Path) -> Result<()> {
        self.start_mount(root, None, None, false).map(drop)
    }

    /// Lets a folder of the mount go around FUSE, or ends that.
    pub fn bypass(&self, folder: &RepoPath, is_on: bool) -> Result<()> {
        self.call(calls::SetBypass { root: self.root.clone(), folder: folder.clone(), is_on })
            .map(drop)
    }

    fn start_mount(
        &self,
        folder: &Path,
        at: Option<Seq>,
        draft: Option<Layer>,
        may_create: bool,
    ) -> Result<calls::Mounted> {
        let root = trunkline_daemon::real_path(folder);
        let call =
            |resources| calls::StartMount { root: root.clone(), at, may_create, resources, draft };
        let mounted = self.ask_daemon(|daemon| daemon.call_with_resources(call));
        if let Ok(mounted) = &mounted {
            let reports = [
                mounted.stray_names.as_deref().map(stray_files_report),
                mounted.lost_writes.as_deref().map(lost_writes_report),
            ];
            if let Some(report) =
                reports.into_iter().flatten().reduce(|all, it| all + ". Also, " + &it)
            {
                self.mount_report.get_or_init(|| report);
            }
        }
        mounted
    }

    /// Names the work in a mount that is no part of the working copy, if there is any, and says what to do.
    pub fn mount_report(&self) -> Option<&String> {
        self.mount_report.get()
    }

    /// Prints [`Self::mount_report`] as a warning.
    pub fn warn_of_mount(&self) {
        if let Some(report) = self.mount_report() {
            self.context.ui.note(format_args!("warning: {report}."));
        }
    }

    /// The trunk number that a revision is based on.
    fn trunk_seq(&self, revision: Revision) -> Result<Seq> {
        match (revision.stated_seq(), revision.layer()) {
            (None, Some(draft)) => Ok(self.call(calls::GetDraftBase { draft })?.seq),
            _ => Ok(revision.trunk_seq()),
        }
    }

    fn upload(
        &self,
        mut staging: Staging,
        objects: &mut dyn Iterator<Item = Result<Object>>,
    ) -> Result<Vec<PackedObject>> {
        if self.uploads_all {
            staging.send_known_blobs();
        }
        self.context.block_on(async {
            for object in objects {
                staging.add_object(object?).await?;
            }
            Ok(staging.finish().await?)
        })
    }

    fn read_draft(&self, client: &Client, id: &ChangeId) -> Result<Option<Draft>> {
        match self.context.block_on(client.draft(id.clone())) {
            Err(error) if error.code == ErrorCode::NotFound => Ok(None),
            other => Ok(Some(other?)),
        }
    }

    fn call<C: Call>(&self, call: C) -> Result<C::Reply> {
        self.ask_daemon(|daemon| daemon.call(&call))
    }

    fn ask_daemon<T>(
        &self,
        ask: impl FnOnce(&mut DaemonClient) -> Result<T, Failure>,
    ) -> Result<T> {
        self.client()?;
        let mut slot = self.daemon.lock().unwrap_or_else(PoisonError::into_inner);
        let daemon = match &mut *slot {
            Some(daemon) => daemon,
            none => none.insert(self.context.settings().and_then(daemon::client).map_err(local)?),
        };
        match ask(daemon) {
            Err(Failure::Trunk(error)) => Err(error.into()),
            Err(lost @ Failure::Lost) => {
                let message = format!("{lost}; see its log");
                Err(trunkline_protocol::Error::unavailable(message).into())
            }
            other => other.map_err(|failure| local(failure.into())),
        }
    }

    fn manifest_pages(
        &self,
        at: Revision,
        since: Revision,
        selection: &Selection,
    ) -> Result<calls::ManifestPages> {
        let (at_draft, since_draft, selection) = (at.layer(), since.layer(), selection.clone());
        let (at, since) = (self.trunk_seq(at)?, self.trunk_seq(since)?);
        self.call(calls::GetManifest { at, since, selection, at_draft, since_draft })
    }

    /// Fails if the settings name another history than the working copy's.
    pub fn client(&self) -> Result<&Client> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        let client = self.context.client().map_err(local)?;
        if self.origin.is_some_and(|(trunk, _)| trunk != client.trunk()) {
            let message = "this working copy is of another trunk than the token, or from before a \
                           restore; use that trunk's settings, or run `trunkline pull --reattach`";
            return Err(trunkline_protocol::Error::new(ErrorCode::WrongTrunk, message).into());
        }
        Ok(self.client.get_or_init(|| client))
    }
}

fn local(error: CommandError) -> Error {
    Error::Host(Box::new(error))
}

impl WorkingCopyHost for NodeHost<'_> {
    fn head(&self, base: Seq, freshness: Freshness) -> Result<Seq> {
        Ok(self.call(calls::GetHead { base, freshness })?.seq)
    }

    fn branch_of(&self, seq: Seq) -> Result<Option<RefName>> {
        Ok(self.context.block_on(self.client()?.branch_of(seq))?)
    }

    fn manifest_between(
        &self,
        at: Revision,
        since: Revision,
        selection: &Selection,
    ) -> Result<Manifest> {
        Ok(self.manifest_pages(at, since, selection)?.decode()?)
    }

    fn manifest_with_purged(
        &self,
        at: Revision,
        since: Revision,
        selection: &Selection,
    ) -> Result<Manifest> {
        Ok(self.manifest_pages(at, since, selection)?.decode_with_purged()?)
    }

    fn touched_since(&self, at: Seq, since: Seq) -> Result<Manifest> {
        Ok(self.call(calls::GetTouchedSince { at, since })?.decode_with_purged()?)
    }

    fn is_file(&self, at: Seq, path: &RepoPath) -> Result<bool> {
        Ok(self.context.block_on(self.client()?.find_file(at, path))?.is_some())
    }

    fn is_folder(&self, at: Seq, path: &RepoPath) -> Result<bool> {
        let found = self.context.block_on(self.client()?.find_entry(at, path))?;
        Ok(found == Some(trunkline_model::PathEntry::Folder))
    }

    fn history(&self, path: &RepoPath, at: Seq, limit: u32) -> Result<Vec<PathRevision>> {
        let request = LogRequest { from: at, path: path.clone(), limit };
        Ok(self.context.block_on(self.client()?.revisions(request))?)
    }

    fn changes(&self, seq: Seq) -> Result<Vec<Change>> {
        Ok(self.context.block_on(self.client()?.changes(seq))?)
    }

    fn prefetch(&self, files: &[FileEntry]) -> Result<()> {
        files
            .chunks(PREFETCH_FILES_MAX)
            .try_for_each(|files| self.call(calls::Prefetch { files: files.to_vec() }).map(drop))
    }

    fn prefetch_soon(&self, files: Vec<FileEntry>) -> bool {
        if self.is_cluster_silent.load(Ordering::Relaxed) {
            return false;
        }
        // The call cannot be cancelled, so it gets a connection and a thread of its own.
        let Ok(mut daemon) = self.context.settings().and_then(daemon::client) else { return false };
        let (sender, outcome) = mpsc::channel();
        let fetch = move || sender.send(daemon.call(&calls::Prefetch { files }).is_ok());
        let _ = std::thread::Builder::new().spawn(fetch);
        outcome.recv_timeout(OPTIONAL_FETCH_WAIT).unwrap_or_else(|_| {
            let warning = "warning: the cluster does not answer, so a file that was renamed and \
                           edited may show as deleted and added";
            self.context.ui.note(warning);
            self.is_cluster_silent.store(true, Ordering::Relaxed);
            false
        })
    }

    fn read(&self, file: &FileEntry, offset: u64, length: usize) -> Result<Bytes> {
        Ok(self.call(calls::ReadRange { file: *file, offset, length: length as u64 })?.bytes)
    }

    fn read_whole(&self, files: Vec<FileEntry>) -> Result<Vec<Bytes>> {
        Ok(self.call(calls::ReadFiles { files })?.files)
    }

    fn suspects(&self, stack: &[NewChangeset]) -> Result<Vec<Suspect>> {
        Ok(self.context.block_on(self.client()?.suspects(stack))?)
    }

    fn stage(
        &self,
        objects: &mut dyn Iterator<Item = Result<Object>>,
    ) -> Result<Vec<PackedObject>> {
        self.upload(self.client()?.stage(), objects)
    }

    fn stage_drafts(
        &self,
        objects: &mut dyn Iterator<Item = Result<Object>>,
    ) -> Result<Vec<PackedObject>> {
        self.upload(self.client()?.stage_draft(), objects)
    }

    fn save_drafts(&self, request: SaveRequest) -> Result<Vec<VersionNumber>> {
        Ok(self.context.block_on(self.client()?.save_drafts(request))?)
    }

    fn draft(&self, id: &ChangeId) -> Result<Option<Draft>> {
        self.read_draft(self.client()?, id)
    }

    fn draft_soon(&self, id: &ChangeId) -> Result<Option<Draft>> {
        self.read_draft(&self.client()?.with_deadline(OPTIONAL_FETCH_WAIT), id)
    }

    fn answers_soon(&self) -> bool {
        let client = self.client().map(|client| client.with_deadline(OPTIONAL_FETCH_WAIT));
        client.is_ok_and(|client| self.context.block_on(client.head(Freshness::Known)).is_ok())
    }

    fn is_own_draft(&self, draft: &Draft) -> bool {
        let token = self.context.settings().and_then(|settings| settings.token()).ok();
        token.and_then(|token| trunkline_auth::claimed_actor(token).ok()).is_some_and(|user| {
            let submitter = draft.waiting.iter().map(|actor| &actor.name);
            let mut names = draft.authors.iter().chain(submitter);
            names.any(|name| *name == user.name)
        })
    }

    fn cancel_submit(&self, id: &ChangeId) -> Result<()> {
        let client = self.client()?;
        Ok(self
            .context
            .block_on(client.update_draft(id.clone(), DraftAction::CancelSubmit))
            .map(drop)?)
    }

    fn tell(&self, notice: Notice) {
        self.context.ui.note(super::notices::text(&notice));
    }

    fn land(&self, request: LandRequest) -> Result<Seq> {
        Ok(self.context.block_on(self.client()?.land(request))?)
    }

    fn find_change(&self, id: &ChangeId) -> Result<Option<Seq>> {
        Ok(self.context.block_on(self.client()?.find_change_on(self.branch, id.clone()))?)
    }

    fn touched(&self) -> Result<ChangedPaths> {
        if let Some((_, Layout::Mount)) = self.origin {
            let touched = self.call(calls::GetTouchedInMount { root: self.root.clone() })?;
            return Ok(ChangedPaths::Within(touched.paths));
        }
        let upper = self.upper.get_or_init(|| UpperFolder::find(&self.root)).as_ref();
        Ok(upper.map_or(ChangedPaths::Anywhere, |upper| {
            ChangedPaths::InUpperFolder(upper.path().to_owned())
        }))
    }

    fn mounted_files(&self, selection: &Selection) -> Result<Vec<FileChange>> {
        Ok(self
            .call(calls::ListMountBase { root: self.root.clone(), selection: selection.clone() })?
            .files)
    }

    fn landed_files(&self, paths: Vec<RepoPath>) -> Result<Vec<Option<FileEntry>>> {
        Ok(self.call(calls::FindLandedInMount { root: self.root.clone(), paths })?.files)
    }

    fn pin_in_mount(&self, paths: Vec<RepoPath>) -> Result<()> {
        self.call(calls::PinInMount { root: self.root.clone(), paths }).map(drop)
    }

    fn move_mount(&self, base: Seq, id: ChangesetId, changes: Vec<FileChange>) -> Result<()> {
        let call = calls::MoveMount { root: self.root.clone(), base, base_id: id, changes };
        self.ask_daemon(|daemon| match daemon.call(&call) {
            // Without the daemon's answer, the mount may have moved, or may yet move.
            Err(Failure::Lost) => Ok(Err(Error::MountLost)),
            answer => answer.map(|_| Ok(())),
        })?
    }

    /// A person may have overlooked a core dump. A script that changes nothing else means its file,
    /// and has nobody to answer a refusal.
    fn accepts_large_files(&self, added: &[FileEdit]) -> bool {
        if std::io::stdin().is_terminal() {
            return false;
        }
        for edit in added {
            let (path, mib) =
                (super::path_text(&edit.path), edit.new.map_or(0, |it| it.size >> 20));
            self.context
                .ui
                .note(format_args!("warning: committing {path}, a new file of {mib} MiB"));
        }
        true
    }

    fn global_ignore_rules(&self) -> Result<Vec<u8>> {
        super::global_ignore::read(&self.root)
    }

    fn progress(&self, label: &'static str, total: usize) {
        if total < PROGRESS_ITEMS_MIN {
            return;
        }
        let mut slot = self.bar.lock().unwrap_or_else(PoisonError::into_inner);
        let bar = slot.get_or_insert_with(|| self.context.ui.progress(label, Some(total as u64)));
        bar.inc(1);
        if bar.position() >= total as u64 {
            *slot = None;
        }
    }
}

fn stray_files_report(names: &[String]) -> String {
    format!(
        "these files were saved beneath the mount, and are no part of the working copy: \
         {}. Run `trunkline daemon stop` to uncover them, and move them elsewhere",
        some_of(names)
    )
}

fn lost_writes_report(notes: &[String]) -> String {
    format!(
        "the mount may have lost changes that a program made through a memory map. Check the files \
         that these notes in `.trunkline` name, and then delete the notes: {}",
        some_of(notes)
    )
}

fn some_of(names: &[String]) -> String {
    let more = if names.len() > NOTED_PATHS_MAX { ", and more" } else { "" };
    format!("{}{more}", harmless(&names[..names.len().min(NOTED_PATHS_MAX)].join(", ")))
}
