//! One mount, from start to stop, and what commands ask of it.

use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fuser::{Config, INodeNo, MountOption, Notifier, Session, SessionUnmounter};
use parking_lot::Mutex;
use tokio::task::block_in_place;
use trunkline_model::{
    ChangesetId, FileChange, FileEntry, Layer, RepoPath, Selection, Seq, TrunkId, View,
};
use trunkline_protocol::ErrorCode;
use trunkline_working_copy::{Mounted, STATE_FOLDER};

use crate::busy_poll::BusyPoll;
use crate::bypass::{Bypasses, fence_saved_folders};
use crate::covered::CoveredFolder;
use crate::error::{Error, Result};
use crate::fuse::FuseAdapter;
use crate::limits::WATCH_EVENTS_WAIT;
use crate::mount_point::{NAME, detach, device_at, is_mounted};
use crate::server::{MountServer, check_expiry_periodically, check_token_periodically};
use crate::source::TrunkSource;
use crate::tree::{BaseMove, StaleName, disk_path};
use crate::upper::UpperLayer;
use crate::watch_events::Replay;
use crate::{lost_writes, mapped_writes, purged, saved_base};

/// A working copy that this process serves. It needs a runtime with several threads.
pub struct Mount {
    server: Arc<MountServer>,
    replay: Arc<Replay>,
    notifier: Notifier,
    unmounter: Mutex<SessionUnmounter>,
    /// The only path at which `unmounter` can unmount.
    started_at: PathBuf,
    draft: Option<Layer>,
    /// Tells this mount from another that comes to its path when a folder above is renamed.
    device: Option<Vec<u8>>,
    /// Held from the start of a move of the base until the kernel's cache has been invalidated.
    moving: tokio::sync::Mutex<()>,
}

impl Mount {
    /// Serves the working copy whose state is in the folder with the real path `root`. A caller that has
    /// just fetched the `view` of its base can pass it, which saves a round trip.
    pub async fn start(root: &Path, source: TrunkSource, view: Option<View>) -> Result<Mount> {
        let (covered, _lock) = block_in_place(|| CoveredFolder::claim(root))?;
        let origin = trunkline_working_copy::origin(root)?;
        check_trunk(origin.trunk, &source)?;
        let (upper, draft) = (UpperLayer::open(&covered.upper())?, origin.draft);
        let tree = saved_base::open_tree(&upper, &source, &origin, view).await?;
        let server = Arc::new(MountServer::new(root.to_owned(), covered, tree, source));

        fence_saved_folders(&mut server.tree.lock());

        let mut config = Config::default();
        config.mount_options = vec![
            MountOption::FSName(NAME.to_owned()),
            MountOption::Subtype(NAME.to_owned()),
            MountOption::DefaultPermissions,
            MountOption::NoAtime,
        ];
        let replay = Arc::<Replay>::default();
        let adapter = FuseAdapter { server: server.clone(), replay: replay.clone() };
        let session =
            block_in_place(|| server.covered.cover(|| Session::new(adapter, root, &config)));
        let mut session = session.map_err(Error::NoFuse)?;
        *server.busy_poll.lock() = Some(BusyPoll::new(session.as_fd().try_clone_to_owned()?));
        let (notifier, unmounter) = (session.notifier(), session.unmount_callable().into());
        server.notifier.get_or_init(|| notifier.clone());
        std::thread::Builder::new().name("mount".to_owned()).spawn(move || session.run())?;
        tokio::spawn(check_token_periodically(Arc::downgrade(&server)));
        tokio::spawn(purged::keep_forgetting(Arc::downgrade(&server)));
        if let Some(draft) = draft {
            tokio::spawn(check_expiry_periodically(Arc::downgrade(&server), draft));
        }
        let (device, moving) = (device_at(root)?, Default::default());
        let started_at = root.to_owned();
        let mount =
            Mount { server, replay, notifier, unmounter, started_at, draft, device, moving };
        block_in_place(|| mount.bypasses().restore())?;
        Ok(mount)
    }

    /// Whether the mount has been unmounted, by [`Self::stop`] or by anyone else.
    pub fn is_stopped(&self) -> bool {
        self.server.tree.lock().is_stopped
    }

    /// Finds the mount in the mount `table`, in case a folder above it has been renamed. Gives its
    /// new path if it has one.
    pub fn follow_rename(&self, table: &[Mounted]) -> Option<PathBuf> {
        let is_this = |it: &&Mounted| it.is_whole && Some(&it.device) == self.device.as_ref();
        let (mut places, root) = (table.iter().filter(is_this), self.server.root());
        if self.is_stopped() || places.clone().any(|it| it.place == root) {
            return None;
        }
        // Any later entry is a bind mount of the first.
        places.next().map(|it| it.place.clone()).inspect(|it| self.server.set_root(it.clone()))
    }

    /// Fails if this mount's path now leads to another mount.
    pub fn check_not_replaced(&self) -> Result<()> {
        let is_replaced = device_at(&self.server.root())?.is_some_and(|it| Some(it) != self.device);
        if is_replaced { Err(Error::MountedElsewhere(self.server.root())) } else { Ok(()) }
    }

    /// The names of the files and folders that programs have saved beneath the mount. They are no part
    /// of the working copy.
    pub fn stray_names(&self) -> io::Result<Vec<String>> {
        self.server.covered.stray_names()
    }

    /// Makes the kernel send all that programs have written through memory maps, and saves it.
    pub async fn save_maps(&self) -> Result<()> {
        block_in_place(|| mapped_writes::write_back(&self.server))?;
        mapped_writes::save_held(&self.server).await
    }

    /// The notes in the state folder that stand for writes through memory maps that may have been lost.
    pub fn lost_writes(&self) -> io::Result<Vec<String>> {
        let names = lost_writes::list(&self.server.upper.path())?;
        // They are made without a request of the kernel, and the user must be able to delete them.
        let folder = self.server.tree.lock().inodes.at(Path::new(STATE_FOLDER));
        for (folder, name) in folder.iter().flat_map(|it| names.iter().map(move |name| (*it, name)))
        {
            block_in_place(|| self.server.invalidate_name(folder, name.as_ref()));
        }
        Ok(names)
    }

    /// Keeps what programs have written through memory maps, and ends those maps. Call this before
    /// [`Self::stop`], unless the working copy is being removed. This blocks.
    pub fn end_maps(&self) {
        let Some(device) = self.device.as_ref().filter(|_| !self.is_stopped()) else { return };
        // This reaches the programs of other containers too, but only while the path leads here.
        if device_at(&self.server.root()).is_ok_and(|it| it == self.device) {
            let _ = mapped_writes::write_back(&self.server);
        }
        mapped_writes::end_maps(&self.server, device);
    }

    /// Whether a command has marked the working copy as released. This does not enter the mount.
    pub fn is_released(&self) -> bool {
        self.server.covered.is_released()
    }

    /// Unmounts. Programs that are still inside get errors, and the folder keeps all local work.
    pub fn stop(&self) -> io::Result<()> {
        let root = self.server.root();
        // Unmounting goes by the path, and must not hit a mount that has taken this one's place.
        let unmounted = match self.check_not_replaced() {
            Err(Error::MountedElsewhere(_)) => Ok(()),
            _ if root == self.started_at => self.unmounter.lock().unmount(),
            _ if self.is_stopped() => Ok(()),
            _ => detach(&root),
        };
        if unmounted.is_err() && is_mounted(&root)? {
            return unmounted;
        }
        self.server.stop();
        Ok(())
    }

    /// Fetches with these settings from now on, as when the token has been renewed.
    pub async fn set_source(&self, source: TrunkSource) -> Result<()> {
        check_trunk(self.server.source().client.trunk(), &source)?;
        self.server.set_source(source).await;
        Ok(())
    }

    /// The trunk number of the base.
    pub fn base(&self) -> Seq {
        self.view().seq()
    }

    /// The draft's version that lies over the base.
    pub fn draft(&self) -> Option<Layer> {
        self.draft
    }

    /// The paths outside of which the mount equals its base.
    pub async fn touched(&self) -> Result<Selection> {
        self.server.run(|tree, fetched| tree.touched(fetched)).await
    }

    /// The selected files of the base, in path order.
    pub async fn files(&self, selection: &Selection) -> Result<Vec<FileChange>> {
        let (view, source) = (self.view(), self.server.source());
        Ok(saved_base::differences(&source, &View::default(), &view, selection).await?)
    }

    /// For each path, the file there if it is known to be a landed one that has not been changed.
    pub fn landed_files(&self, paths: &[RepoPath]) -> Vec<Option<FileEntry>> {
        let tree = self.server.tree.lock();
        paths.iter().map(|it| tree.landed_file(disk_path(it))).collect()
    }

    /// Durably keeps these paths as they are, present or not, when the base next moves.
    pub async fn pin(&self, paths: &[RepoPath]) -> Result<()> {
        for path in paths {
            self.server.run(|tree, fetched| tree.pin(fetched, path)).await?;
        }
        Ok(block_in_place(|| self.server.sync(INodeNo::ROOT))?)
    }

    /// Shows the base `seq`. `changes` holds every file that differs from the present one.
    ///
    /// The caller must not cancel this future, or the kernel may go on showing old files.
    pub async fn move_base(&self, seq: Seq, id: ChangesetId, changes: &[FileChange]) -> Result<()> {
        let _moving = self.moving.lock().await;
        // A command that has outlived an earlier mount may ask for a base that is no longer wanted.
        let wanted = || trunkline_working_copy::origin(&self.server.upper.path());
        if self.view().id() == id || block_in_place(wanted)?.base_id != id {
            return Ok(());
        }
        block_in_place(|| self.bypasses().end_where_files_come(changes))?;
        block_in_place(|| self.write_back_mapped_pages(changes));
        let (source, old_view) = (self.server.source(), self.view());
        let view = Arc::new(source.view(seq.into()).await?);
        saved_base::prepare(&source, &view, id).await?;
        match self
            .server
            .run(|tree, fetched| tree.require_shown_nodes(fetched, &view, changes))
            .await
        {
            // The move itself can do without the old base, which may have expired.
            Err(Error::Trunk(cause)) if !cause.is_retryable() => {}
            other => other?,
        }
        block_in_place(|| saved_base::note_shown(&self.server.upper, id))?;
        let pending = self.replay.expect_events();
        let mut moved =
            self.server.run(|tree, fetched| tree.move_base(fetched, &view, changes)).await?;
        block_in_place(|| self.invalidate(&moved, |it| it.deleted_folder().is_none()));
        self.replay.announce_in_deleted_folders(self.server.root(), &moved).await;
        block_in_place(|| {
            self.invalidate(&moved, |it| it.deleted_folder().is_some());
            moved.stale_folders.iter().for_each(|folder| self.server.invalidate(*folder));
        });
        block_in_place(|| {
            let changed = self.server.tree.lock().finish_move(&moved);
            changed.into_iter().for_each(|number| self.server.invalidate(number));
        });
        // The mount has moved, so this is no failure of the command.
        if let Err(cause) = block_in_place(|| self.save_base()) {
            tracing::warn!(%cause, "cannot save a mount's base; its next start needs the cluster");
        }

        // What the user has just landed should be readable without the cluster, as it was before.
        let (dropped, prefetcher) = (std::mem::take(&mut moved.dropped_copies), source.clone());
        self.server.spawn_prefetch(async move { prefetcher.prefetch(&dropped).await });

        let (replay, root) = (self.replay.clone(), self.server.root());
        let announcing = tokio::spawn(async move {
            let announced = replay.announce(root, source, [old_view, view], moved, pending).await;
            if let Err(cause) = announced {
                tracing::warn!(%cause, "cannot tell file watchers what a pull has changed");
            }
        });
        let _ = tokio::time::timeout(WATCH_EVENTS_WAIT, announcing).await;
        Ok(())
    }

    /// Lets a folder that the base lacks go around FUSE, or ends that. It needs root.
    pub fn set_bypass(&self, folder: &RepoPath, is_on: bool) -> Result<()> {
        block_in_place(|| self.bypasses().set(folder, is_on))
    }

    fn save_base(&self) -> io::Result<()> {
        let mut tree = self.server.tree.lock();
        if tree.is_stopped {
            return Err(io::ErrorKind::NotConnected.into());
        }
        saved_base::save(&mut tree)
    }

    fn bypasses(&self) -> Bypasses<'_> {
        Bypasses { server: &self.server }
    }

    /// Has the kernel send what programs have written to these files through memory maps. Until then
    /// such a file counts as untouched, and a move of the base would give its name to another inode.
    fn write_back_mapped_pages(&self, changes: &[FileChange]) {
        let tree = self.server.tree.lock();
        let known =
            Vec::from_iter(changes.iter().filter_map(|it| tree.inodes.at(disk_path(&it.path))));
        // The writes need the tree's lock.
        drop(tree);
        known.into_iter().for_each(|number| self.server.invalidate(number));
    }

    /// Makes the kernel forget some of the stale names. It waits for operations in their folders, so no
    /// lock may be held here.
    fn invalidate(&self, moved: &BaseMove, is_due: impl Fn(&StaleName) -> bool) {
        // A folder's entries go first, since invalidating a folder makes the kernel forget them.
        let mut names = Vec::from_iter(moved.stale_names.iter().filter(|(_, stale)| is_due(stale)));
        names.sort_unstable_by(|left, right| right.1.path.cmp(&left.1.path));
        let names = names.into_iter().map(|((folder, name), stale)| {
            // This also tells whoever watches the old inode that it has lost its name.
            let deleted = stale.old_inode.map(|inode| self.notifier.delete(*folder, inode, name));
            deleted
                .filter(io::Result::is_ok)
                .unwrap_or_else(|| self.notifier.inval_entry(*folder, name))
        });
        for cause in names.filter_map(Result::err) {
            tracing::warn!(%cause, "the kernel refused to forget a part of a mount");
        }
    }

    fn view(&self) -> Arc<View> {
        self.server.tree.lock().base.clone()
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(cause) = self.stop() {
            tracing::warn!(%cause, "cannot unmount");
        }
    }
}

fn check_trunk(trunk: TrunkId, source: &TrunkSource) -> Result<()> {
    let message = "this mount is of another trunk than the token, or from before a restore";
    let wrong = || trunkline_protocol::Error::new(ErrorCode::WrongTrunk, message).into();
    (source.client.trunk() == trunk).then_some(()).ok_or_else(wrong)
}
