//! The working copy that a command runs in.

mod current_folder;
mod editor;
mod global_ignore;
mod host;
mod notices;
mod once;
mod paths;
mod report;

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use trunkline_daemon::Failure;
use trunkline_model::{RepoPath, Selection, TrunkId};
use trunkline_mount::CoveredFolder;
use trunkline_working_copy::{
    Error as WorkingCopyError, LandStatus, Layout, Notice, OVERWRITTEN, Origin, PowerCutRecovery,
    WorkingCopy,
};

use self::current_folder::{check_not_covered, current_folder};
use self::report::{FORMERLY_IGNORED_HINT, NEWLY_IGNORED_HINT, NOTED_PATHS_MAX};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::render::{count, harmless};

pub use editor::ask_for_message;
pub use host::NodeHost;
pub use once::end_conflicts_once;
pub use paths::{from_here, locate, select};
pub use report::{
    command_text, commit_json, commit_line, conflicts, path_text, paths_json, print_patch,
    stopped_at, take_command,
};

/// The root of the working copy that holds the current folder, even if that is a mount that has died.
pub fn current_root() -> Result<&'static Path> {
    let here = current_folder()?;
    let dead_mount = || trunkline_mount::dead_mount_above(here);
    let root = dead_mount().map_or_else(|| trunkline_working_copy::find_root(here), Ok);
    // The mount may have died just now.
    Ok(root.or_else(|error| dead_mount().ok_or(error))?)
}

/// Records that these conflicts of the current working copy have been printed. If that fails, they
/// stay open until the user runs `resolve` or `revert`, or another command reports them.
pub fn mark_conflicts_reported(paths: &[RepoPath]) {
    if !paths.is_empty()
        && let Ok(root) = current_root()
    {
        let _ = trunkline_working_copy::mark_conflicts_reported(root, paths);
    }
}

/// Tells whoever has just made the working copy at `root` that Git would have converted some files.
pub fn warn_of_unobeyed_attributes(
    context: &Context,
    attributes: impl IntoIterator<Item = String>,
) {
    let attributes = Vec::from_iter(attributes);
    if !attributes.is_empty() {
        context.ui.note(format_args!(
            "warning: Trunkline converts nothing, so files with these attributes are as Git stores \
             them, and not as Git checks them out: {}",
            harmless(&attributes[..attributes.len().min(NOTED_PATHS_MAX)].join(", "))
        ));
    }
}

/// An absolute path as it would be typed in the current folder.
pub fn folder_text(folder: &Path) -> String {
    paths::from_here(folder, current_folder().unwrap_or(Path::new(""))).display().to_string()
}

/// A working copy whose files can be reached: a mount that had gone has been brought back.
pub struct CurrentWorkingCopy<'a> {
    context: &'a Context,
    root: PathBuf,
    /// The trunk, and this working copy's mount.
    pub host: NodeHost<'a>,
}

impl<'a> CurrentWorkingCopy<'a> {
    /// The one that holds the current folder.
    pub fn here(context: &'a Context) -> Result<Self> {
        let root = current_root()?;
        if trunkline_mount::dead_mount_above(root).is_none() && trunkline_checkout::is_dormant(root)
        {
            return Err(Failure::from(trunkline_checkout::Error::Dormant(root.to_owned())).into());
        }
        // This is found out before the command itself can mount the folder again. It is reported
        // afterwards, so that entering the folder again leads into the mount.
        let uncovered = check_not_covered();
        let current = CurrentWorkingCopy::at(context, root);
        current.iter().for_each(|current| current.host.warn_of_mount());
        uncovered.and(current)
    }

    /// Like [`Self::here`], for a command that also works outside a working copy.
    pub fn if_inside(context: &'a Context) -> Result<Option<Self>> {
        current_root().ok().map(|_| CurrentWorkingCopy::here(context)).transpose()
    }

    /// Makes the working copy that holds the current folder one of the token's trunk.
    ///
    /// If that trunk lacks a checkout's base, this gives the checkout and the trunk's id. The caller
    /// must then use [`WorkingCopy::pull_from_lost_base`].
    pub fn reattach_here(context: &'a Context) -> Result<Option<(Self, TrunkId)>> {
        let root = current_root()?;
        trunkline_mount::detach_if_dead(root)?;
        // A mount that is being served would go on asking the old trunk.
        if trunkline_mount::is_mounted(root)? {
            return Err(CommandError::failed(
                "a mount cannot change its trunk while it is mounted",
            )
            .hint("run `trunkline daemon stop` and `cd \"$PWD\"`, and try again"));
        }
        let trunk = context.client()?.trunk();
        let host = NodeHost::new(context);
        if trunkline_working_copy::origin(root).is_ok_and(|origin| origin.layout == Layout::Mount) {
            // The mount may be served in another container.
            let (covered, _lock) = CoveredFolder::claim(root).map_err(Failure::from)?;
            trunkline_working_copy::reattach(&covered.upper(), trunk, &host)?;
            return Ok(None);
        }
        let dormant = trunkline_checkout::DormantCheckout::lock(root).map_err(Failure::from)?;
        let root = dormant.as_ref().map_or_else(|| root.to_owned(), |it| it.upper_folder());
        let origin = trunkline_working_copy::origin(&root)?;
        match (trunkline_working_copy::reattach(&root, trunk, &host), dormant) {
            (Ok(()) | Err(WorkingCopyError::BaseNotOnTrunk(..)), Some(dormant))
                if origin.draft.is_none() =>
            {
                let lower = dormant.origin().map_err(Failure::from)?;
                if let Some(lower) =
                    trunkline_working_copy::substitute_lost_layers(&root, &lower, trunk, &host)?
                {
                    dormant.set_origin(&lower).map_err(Failure::from)?;
                }
                Ok(None)
            }
            (Err(WorkingCopyError::BaseNotOnTrunk(..)), None) => {
                let mut checkout = Self::here(context)?;
                checkout.host = NodeHost::of(context, &checkout.root, &Origin { trunk, ..origin });
                Ok(Some((checkout, trunk)))
            }
            (attached, _) => Ok(attached.map(|()| None)?),
        }
    }

    /// The one with this root.
    pub fn at(context: &'a Context, root: &Path) -> Result<Self> {
        let was_dead = trunkline_mount::dead_mount_above(root).is_some();
        if was_dead {
            NodeHost::new(context).remount(root)?;
        }
        let root = root.canonicalize().map_err(|cause| WorkingCopyError::io(root, cause))?;
        let origin = trunkline_working_copy::origin(&root)?;
        let host = NodeHost::of(context, &root, &origin);
        if origin.layout == Layout::Mount {
            let was_served = !was_dead && trunkline_mount::is_mounted(&root)?;
            host.remount(&root)?;
            if !was_served {
                let root = root.display();
                context.ui.note(format_args!(
                    "Mounted {root} again. A shell that is in it must `cd \"$PWD\"`."
                ));
            }
        }
        Ok(CurrentWorkingCopy { context, root, host })
    }

    /// Holds it against other commands.
    pub fn open(&self) -> Result<WorkingCopy<'_>> {
        WorkingCopy::open(&self.root, &self.host)
            .map_err(Into::into)
            .inspect(|it| self.note_recovery(it))
    }

    /// Like [`Self::open`], for a command that takes a snapshot even if it is refused.
    pub fn open_to_change(&self) -> Result<WorkingCopy<'_>> {
        let mut working_copy = self.open()?;
        working_copy.promise_snapshot();
        Ok(working_copy)
    }

    /// Like [`Self::open_to_change`], for a commit, which can be made beside a plan that cannot be finished.
    pub fn open_to_commit(&self) -> Result<WorkingCopy<'_>> {
        let mut working_copy = WorkingCopy::open_to_commit(&self.root, &self.host)?;
        self.note_recovery(&working_copy);
        working_copy.promise_snapshot();
        Ok(working_copy)
    }

    /// Like [`Self::open`], for a command that changes nothing, and so can work beside a plan of file
    /// changes that cannot be finished.
    pub fn open_to_read(&self) -> Result<WorkingCopy<'_>> {
        let (working_copy, obstacle) = WorkingCopy::open_to_read(&self.root, &self.host)?;
        if let Some(obstacle) = obstacle {
            self.context.ui.note(format_args!(
                "warning: {}. Until that is put right, some files on the disk are older than this \
                 command shows them, and no command can change the files.",
                harmless(&obstacle.to_string())
            ));
        }
        self.note_recovery(&working_copy);
        Ok(working_copy)
    }

    fn note_recovery(&self, working_copy: &WorkingCopy<'_>) {
        let PowerCutRecovery { repaired, uncertain } = working_copy.recovered();
        if !repaired.is_empty() {
            let files = count(repaired.len(), "file");
            self.context.ui.note(format_args!("Repaired {files} that a power cut had damaged."));
        }
        if !uncertain.is_empty() {
            self.context.ui.note(format_args!(
                "The machine went down before this checkout was synced, which may be why {} \
                 changed. `trunkline revert` restores one, and `trunkline resolve` keeps the change.",
                count(uncertain.len(), "file")
            ));
        }
        for path in working_copy.just_set_aside() {
            self.context.ui.note(format_args!(
                "An interrupted command has brought a conflict into {}. Your later edit is set \
                 aside, and comes back when you have resolved that conflict.",
                path_text(path)
            ));
        }
        if let missing @ 1.. = working_copy.maybe_not_copied().len() {
            self.context.ui.note(format_args!(
                "An older version made this checkout, and it lacks {}. It may be a copy of only the \
                 changed files of an overlay. `trunkline revert PATH` restores a file, and \
                 `trunkline resolve PATH` confirms its deletion.",
                count(missing, "file")
            ));
        }
    }

    /// Opens it, and finds out what became of a land that was cut short.
    pub fn open_settled(&self) -> Result<WorkingCopy<'_>> {
        self.settled(self.open_to_change()?)
    }

    /// Finds out what became of a land that was cut short.
    pub fn settled<'w>(&self, mut working_copy: WorkingCopy<'w>) -> Result<WorkingCopy<'w>> {
        if matches!(
            working_copy.land_status(),
            LandStatus::Unanswered | LandStatus::Acknowledged(_)
        ) {
            let why = "an earlier `land` was cut short, and must be settled with the cluster first";
            self.context.ui.note(match working_copy.settle_land() {
                Ok(Some(seq)) => notices::text(&Notice::EarlierLandFinished(
                    working_copy.origin().number_text(seq),
                )),
                Ok(None) => "The land that was cut short has not landed.".to_owned(),
                Err(refused @ WorkingCopyError::ResentLandRefused(_)) => {
                    format!("warning: {}", harmless(&refused.to_string()))
                }
                Err(error) => return Err(CommandError::from(error).hint(why)),
            });
        }
        Ok(working_copy)
    }

    /// Says which renames the merges of this command have followed.
    pub fn note_followed(&self, working_copy: &WorkingCopy<'_>) {
        for (from, to) in working_copy.just_followed() {
            let (from, to) = (path_text(from), path_text(to));
            self.context.ui.note(format_args!("Followed {from} to {to}."));
        }
    }

    /// Says where the versions are that commits have had to give up, if there are any.
    pub fn note_displaced(&self, folder: Option<PathBuf>) {
        if let Some(folder) = folder {
            let folder = folder_text(&folder);
            self.context
                .ui
                .note(format_args!("Versions that have left your commits are kept in {folder}."));
        }
    }

    /// Names the first files that programs have written too late, in these folders of displaced files.
    pub fn note_overwritten(&self, mut paths: Vec<PathBuf>) {
        paths.retain(|it| {
            it.file_name().is_some_and(|it| it.to_string_lossy().contains(OVERWRITTEN))
        });
        let (ui, mut count) = (&self.context.ui, 0);
        while let Some(path) = paths.pop() {
            if path.symlink_metadata().is_ok_and(|found| found.is_dir()) {
                paths.extend(path.read_dir().into_iter().flatten().flatten().map(|it| it.path()));
                continue;
            }
            match count {
                0 => ui.note("A program wrote to these files after a command had replaced them:"),
                NOTED_PATHS_MAX => return ui.note("  and more"),
                _ => {}
            }
            ui.note(format_args!("  {}", harmless(&folder_text(&path))));
            count += 1;
        }
    }

    /// Lists the conflicts after a command that succeeds although it leaves some.
    pub fn note_conflicts(&self, working_copy: &WorkingCopy<'_>) -> Result {
        self.note_paths("These files have conflicts:", &working_copy.unresolved()?)
    }

    /// Warns of the purged files that this command has not brought back.
    pub fn note_left_out(&self, working_copy: &WorkingCopy<'_>) -> Result {
        let title = "warning: left out these files, which an administrator has purged:";
        self.note_paths(title, working_copy.just_left_out())
    }

    /// Like [`Self::note_left_out`]. Also warns of new files that a pulled `.gitignore` has begun to hide,
    /// and of files that stay hidden although their rule is gone.
    pub fn note_hidden_files(&self, working_copy: &WorkingCopy<'_>) -> Result {
        self.note_left_out(working_copy)?;
        let warn = |title, paths: Vec<RepoPath>, hint| {
            self.note_paths(title, &paths)?;
            if !paths.is_empty() {
                self.context.ui.note(hint);
            }
            Ok(())
        };
        let title = "warning: a command has brought a `.gitignore` that hides these new files:";
        warn(title, working_copy.newly_ignored()?, NEWLY_IGNORED_HINT)?;
        let title = "warning: these files have lost their ignore rule, and stay hidden:";
        warn(title, working_copy.formerly_ignored()?, FORMERLY_IGNORED_HINT)
    }

    /// Lists paths on standard error under a title, if there are any.
    pub fn note_paths(&self, title: &str, paths: &[RepoPath]) -> Result {
        let (ui, shown) = (&self.context.ui, self.path_writer()?);
        if !paths.is_empty() {
            ui.note(title);
        }
        paths.iter().take(NOTED_PATHS_MAX).for_each(|path| ui.note(format!("  {}", shown(path))));
        if let Some(more @ 1..) = paths.len().checked_sub(NOTED_PATHS_MAX) {
            ui.note(format_args!("  and {more} more"));
        }
        Ok(())
    }

    /// Like [`select`], but refuses a path that names nothing, as a mistyped one or a revision does.
    pub fn select_known(
        &self,
        working_copy: &WorkingCopy<'_>,
        paths: &[PathBuf],
    ) -> Result<Selection> {
        let selection = select(paths)?;
        match working_copy.unknown_paths(&selection)?.first() {
            None => Ok(selection),
            Some(path) => {
                let path = self.path_writer()?(path);
                Err(CommandError::failed(format!("there is no file or folder {path}")))
            }
        }
    }

    /// Writes paths as they would be typed in the current folder, and safe to show on a terminal.
    pub fn path_writer(&self) -> Result<impl Fn(&RepoPath) -> String> {
        let here = current_folder()?;
        Ok(move |path: &RepoPath| {
            let path = paths::from_here(&self.on_disk(path), here);
            harmless(&path.to_string_lossy()).into_owned()
        })
    }

    /// Brings a mount back, moves it past the land that it has made, and gives the conflicts.
    pub fn finish_land(&self) -> Option<Vec<RepoPath>> {
        let is_mount = trunkline_mount::dead_mount_above(&self.root).is_some()
            || trunkline_working_copy::origin(&self.root).ok()?.layout == Layout::Mount;
        is_mount.then(|| self.host.remount(&self.root).ok())??;
        let mut working_copy = self.open().ok()?;
        if matches!(working_copy.land_status(), LandStatus::Acknowledged(_)) {
            working_copy.settle_land().ok()?;
        }
        Some(working_copy.status(&Selection::everything()).ok()?.unresolved.into_keys().collect())
    }

    /// Its root's real path.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Where a path of the repository is on this machine.
    pub fn on_disk(&self, path: &RepoPath) -> PathBuf {
        self.root.join(std::ffi::OsStr::from_bytes(path.as_bytes()))
    }
}
