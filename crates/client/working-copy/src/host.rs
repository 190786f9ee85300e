//! What a working copy needs from outside its folder.

use std::path::PathBuf;

use bytes::Bytes;
use trunkline_model::{
    Change, ChangeId, ChangesetId, FileChange, FileEntry, Object, RefName, RepoPath, Revision,
    Selection, Seq, VersionNumber,
};
use trunkline_policy::Suspect;
use trunkline_protocol::{
    Draft, Freshness, LandRequest, Manifest, NewChangeset, PackedObject, PathRevision, SaveRequest,
};

use crate::error::Result;
use crate::files::{FileEdit, FileList};

/// Where a working copy may differ from its base, so that a scan need not look everywhere.
#[derive(Debug, Clone)]
pub enum ChangedPaths {
    /// Every file must be looked at.
    Anywhere,
    /// The working copy is an overlayfs mount with this upper folder. The caller must be able to
    /// read that folder's overlayfs attributes, as the user who mounted it can.
    InUpperFolder(PathBuf),
    /// Only at or beneath these paths.
    Within(Selection),
}

/// Something that the user must know about work that may land, or will not land after all.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Notice {
    /// It was too late to withdraw an earlier land.
    LandHasHappened,
    /// An earlier land has not happened, and never will.
    LandWithdrawn,
    /// Before its own land, the command has finished an earlier land with this number, as users write it.
    EarlierLandFinished(String),
    /// The command has cancelled the waiting submit of this version.
    SubmitCancelled(VersionNumber),
    /// It was too late to cancel the submit of this version.
    SubmitHasLanded(VersionNumber),
    /// The commit of this version has changed or has left the stack, and its draft is unchanged.
    DraftStays(VersionNumber),
    /// A save has reopened the abandoned draft of this version.
    Reopened(VersionNumber),
    /// This new commit holds how a commit differs from its land, at these paths.
    Remainder(Box<NewChangeset>, Vec<RepoPath>),
}

/// A working copy's access to the trunk, and to its mount if it is one. Every call ends in bounded
/// time.
pub trait WorkingCopyHost: Sync {
    /// The number of the newest land. Fails if the trunk now ends before `base`.
    fn head(&self, base: Seq, freshness: Freshness) -> Result<Seq>;

    /// The name of the branch that a number is on, or `None` for the trunk.
    fn branch_of(&self, seq: Seq) -> Result<Option<RefName>>;

    /// The selected files that differ between two numbers, as they are at `at`, in path order.
    fn manifest(&self, at: Seq, since: Seq, selection: &Selection) -> Result<Manifest> {
        self.manifest_between(at.into(), since.into(), selection)
    }

    /// Like [`Self::manifest`], for revisions that may include a draft.
    fn manifest_between(
        &self,
        at: Revision,
        since: Revision,
        selection: &Selection,
    ) -> Result<Manifest>;

    /// Like [`Self::manifest_between`], which treats a purged file as absent. This lists it as it landed.
    fn manifest_with_purged(
        &self,
        at: Revision,
        since: Revision,
        selection: &Selection,
    ) -> Result<Manifest> {
        self.manifest_between(at, since, selection)
    }

    /// For a mount: every file that differs between `since` and `at`, as it is at `at`, in path order.
    /// It may also list files that were changed and then changed back.
    fn touched_since(&self, at: Seq, since: Seq) -> Result<Manifest>;

    /// Whether `path` is a file at this number. Unlike a manifest, this is cheap if `path` is a
    /// folder.
    fn is_file(&self, at: Seq, path: &RepoPath) -> Result<bool>;

    /// Whether `path` is a folder at this number.
    fn is_folder(&self, at: Seq, path: &RepoPath) -> Result<bool>;

    /// Up to `limit` lands that touched `path`, newest first, starting at the number `at`.
    fn history(&self, path: &RepoPath, at: Seq, limit: u32) -> Result<Vec<PathRevision>>;

    /// All changes of one land, in path order.
    fn changes(&self, seq: Seq) -> Result<Vec<Change>>;

    /// Fetches these contents to this machine in one request, because they are about to be read.
    fn prefetch(&self, files: &[FileEntry]) -> Result<()>;

    /// Like [`Self::prefetch`], for a user who would rather do without the contents than wait long.
    /// Gives whether they have come.
    fn prefetch_soon(&self, files: Vec<FileEntry>) -> bool {
        self.prefetch(&files).is_ok()
    }

    /// Up to `length` verified bytes of a landed file.
    fn read(&self, file: &FileEntry, offset: u64, length: usize) -> Result<Bytes>;

    /// The verified bytes of each of these small landed files.
    fn read_whole(&self, files: Vec<FileEntry>) -> Result<Vec<Bytes>>;

    /// The files of a stack that must be searched for refused contents before they are uploaded.
    fn suspects(&self, stack: &[NewChangeset]) -> Result<Vec<Suspect>>;

    /// Uploads the objects, or gives them back if they are few enough to be sent with the land.
    fn stage(&self, objects: &mut dyn Iterator<Item = Result<Object>>)
    -> Result<Vec<PackedObject>>;

    /// Lands a stack, and gives the number of its last changeset.
    fn land(&self, request: LandRequest) -> Result<Seq>;

    /// Like [`Self::stage`], for a stack that is saved as drafts.
    fn stage_drafts(
        &self,
        objects: &mut dyn Iterator<Item = Result<Object>>,
    ) -> Result<Vec<PackedObject>>;

    /// Saves a stack as drafts, and gives the newest version of each.
    fn save_drafts(&self, request: SaveRequest) -> Result<Vec<VersionNumber>>;

    /// The draft with this change id, if there is one, as a quorum confirms it.
    fn draft(&self, id: &ChangeId) -> Result<Option<Draft>>;

    /// Like [`Self::draft`], for a command that must also work offline. It fails rather than wait long.
    fn draft_soon(&self, id: &ChangeId) -> Result<Option<Draft>> {
        self.draft(id)
    }

    /// Whether the cluster answers, for a command that would rather do without it than wait long.
    fn answers_soon(&self) -> bool {
        true
    }

    /// Whether the user is an author of the draft, or has made its waiting submit.
    fn is_own_draft(&self, _: &Draft) -> bool {
        true
    }

    /// Takes back the waiting submit of a draft.
    fn cancel_submit(&self, id: &ChangeId) -> Result<()>;

    /// The number that a change landed as, confirmed by a quorum.
    fn find_change(&self, id: &ChangeId) -> Result<Option<Seq>>;

    /// Where the folder may differ from its base.
    fn touched(&self) -> Result<ChangedPaths>;

    /// For a mount: the selected files of its base, in path order.
    fn mounted_files(&self, selection: &Selection) -> Result<Vec<FileChange>>;

    /// For a mount: the entry of each of these files, if the mount knows it without reading the
    /// file.
    fn landed_files(&self, paths: Vec<RepoPath>) -> Result<Vec<Option<FileEntry>>>;

    /// For a mount: durably marks these paths as touched, without changing what they show. A path
    /// that is absent stays absent, with all that is beneath it.
    fn pin_in_mount(&self, paths: Vec<RepoPath>) -> Result<()>;

    /// For a mount: shows `base` from now on, at every path that is not touched. `changes` holds
    /// every file that differs from the previous base. Does nothing if the mount shows `base`
    /// already. After an [`Error::Trunk`](crate::Error::Trunk), the mount has not moved, and no earlier
    /// request will move it.
    fn move_mount(&self, base: Seq, id: ChangesetId, changes: Vec<FileChange>) -> Result<()>;

    /// Whether to commit very large new files that the user has not named, and that are the only
    /// changes.
    fn accepts_large_files(&self, _: &[FileEdit]) -> bool {
        true
    }

    /// The user's own ignore rules, which apply wherever no `.gitignore` decides.
    fn global_ignore_rules(&self) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    /// Passes a notice on to the user.
    fn tell(&self, notice: Notice);

    /// Reports that one more of `total` items of a long task is done.
    fn progress(&self, label: &'static str, total: usize);
}

/// The selected files that differ between two revisions, in path order.
pub fn edits_between(
    host: &dyn WorkingCopyHost,
    old: impl Into<Revision>,
    new: impl Into<Revision>,
    selection: &Selection,
) -> Result<Vec<FileEdit>> {
    let (old, new) = (old.into(), new.into());
    let forward = host.manifest_with_purged(new, old, selection)?.items;
    if forward.is_empty() {
        return Ok(Vec::new());
    }
    Ok(FileList::of_manifest(host.manifest_with_purged(old, new, selection)?.items)
        .edits_by(forward))
}
