//! The FUSE mounts that this daemon serves. Only callers on the private socket get them, because the
//! daemon does all the work in a mount's folder with its own rights.
//!
//! The daemon must never look inside one of its own mounts. If it were killed while it waits for its
//! own answer, it would never end, and it would keep its socket. So callers send real paths, and no
//! mount may lie inside another or around the cache.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::task::block_in_place;
use trunkline_checkout::Target;
use trunkline_model::{Layer, Revision, Selection, Seq, View};
use trunkline_mount::{Error, KeyedMutex, Mount, TreeCache, TrunkSource};
use trunkline_protocol::Freshness;
use trunkline_working_copy::Error::{Released, UnlandedWork};
use trunkline_working_copy::{Layout, Origin, WorkingCopyLock, mounts_within};

use super::cluster::Remote;
use super::session::Request;
use crate::calls::{
    BaseFiles, Done, FindLandedInMount, GetTouchedInMount, LandedFiles, ListMountBase, Mounted,
    MoveMount, PinInMount, SetBypass, StartMount, StopMount, TouchedPaths,
};
use crate::{Failure, Result};

impl Request<'_> {
    pub async fn start_mount(&mut self, call: StartMount) -> Result<Mounted> {
        self.mounts()?;
        let (daemon, remote) = (self.daemon.clone(), self.remote().await?);
        self.run_to_the_end(async move {
            let is_mount_command = call.may_create;
            let mount = daemon.mounts.mount(&remote, call).await?;
            // `mount` itself looks at no file, and the user needs the folder to put a failure right.
            let lost_writes = match mount.save_maps().await {
                Err(_) if is_mount_command => None,
                Err(cause) => return Err(cause.into()),
                Ok(()) => Some(mount.lost_writes()?).filter(|names| !names.is_empty()),
            };
            let stray_names = Some(mount.stray_names()?).filter(|names| !names.is_empty());
            let (base, fetched_bytes) = (mount.base(), remote.fetched_bytes());
            Ok(Mounted { base, fetched_bytes, stray_names, lost_writes })
        })
        .await
    }

    pub async fn stop_mount(&mut self, StopMount { root, force }: StopMount) -> Result<Done> {
        let mounts = self.mounts()?;
        let _folder_lock = mounts.lock_folder(&root).await;
        mounts.refuse_nesting(&root)?;
        let state_error = |error| Failure::from(trunkline_checkout::Error::State(error));
        if !force && mounts.get(&root).is_ok_and(|mount| !mount.is_released()) {
            return Err(state_error(UnlandedWork(root)));
        }
        mounts.unmount(&root)?;
        // Marked before the folder's lock is given up, so that no command mounts it again.
        if force && let Some(lock) = WorkingCopyLock::acquire(&root).map_err(state_error)? {
            lock.mark_released().map_err(state_error)?;
        }
        Ok(Done {})
    }

    pub async fn move_mount(&mut self, call: MoveMount) -> Result<Done> {
        let MoveMount { root, base, base_id, changes } = call;
        let folder_lock = self.mounts()?.lock_folder(&root).await;
        let mount = self.mounts()?.get(&root)?;
        self.run_to_the_end(async move {
            let _folder_lock = folder_lock;
            Ok(mount.move_base(base, base_id, &changes).await.map(|()| Done {})?)
        })
        .await
    }

    pub async fn get_touched_in_mount(&mut self, call: GetTouchedInMount) -> Result<TouchedPaths> {
        Ok(TouchedPaths { paths: self.mounts()?.get(&call.root)?.touched().await? })
    }

    pub async fn list_mount_base(&mut self, call: ListMountBase) -> Result<BaseFiles> {
        Ok(BaseFiles { files: self.mounts()?.get(&call.root)?.files(&call.selection).await? })
    }

    pub async fn find_landed_in_mount(&mut self, call: FindLandedInMount) -> Result<LandedFiles> {
        Ok(LandedFiles { files: self.mounts()?.get(&call.root)?.landed_files(&call.paths) })
    }

    pub async fn pin_in_mount(&mut self, PinInMount { root, paths }: PinInMount) -> Result<Done> {
        Ok(self.mounts()?.get(&root)?.pin(&paths).await.map(|()| Done {})?)
    }

    pub async fn set_bypass(
        &mut self,
        SetBypass { root, folder, is_on }: SetBypass,
    ) -> Result<Done> {
        let _folder_lock = self.mounts()?.lock_folder(&root).await;
        Ok(self.mounts()?.get(&root)?.set_bypass(&folder, is_on).map(|()| Done {})?)
    }

    fn mounts(&self) -> Result<&Mounts> {
        if !self.peer.is_trusted() {
            return Err(Failure::local(
                "a shared node cache does not serve mounts",
                "use `trunkline checkout`, or unset TRUNKLINE_DAEMON to use a node cache of your own",
            ));
        }
        if !self.peer.sees_same_folders {
            return Err(Failure::local(
                "the node cache runs in another container, where paths mean other folders",
                "set TRUNKLINE_CACHE_DIR to a folder that only this container uses",
            ));
        }
        Ok(&self.daemon.mounts)
    }

    /// Goes on even if the command hangs up.
    async fn run_to_the_end<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.daemon.under_way.spawn(work).await.map_err(|_| Failure::Lost)?
    }
}

pub(super) struct Mounts {
    /// By real path.
    serving: Mutex<HashMap<PathBuf, Arc<Mount>>>,
    folder_locks: KeyedMutex<PathBuf>,
    /// Checkouts of long selections use these too.
    pub trees: TreeCache,
    /// Its real path.
    cache_folder: PathBuf,
}

impl Mounts {
    pub fn new(cache_folder: &Path) -> Self {
        let (serving, folder_locks, trees) = Default::default();
        Mounts { serving, folder_locks, trees, cache_folder: cache_folder.to_owned() }
    }

    pub fn is_empty(&self) -> bool {
        self.serving.lock().values().all(|mount| mount.is_stopped())
    }

    /// Local work stays in the folders, and the next command in one mounts it again.
    pub fn unmount_all(&self) {
        for (root, mount) in std::mem::take(&mut *self.by_present_path()) {
            mount.end_maps();
            if let Err(cause) = mount.stop() {
                tracing::warn!(root = %root.display(), %cause, "cannot unmount");
            }
        }
    }

    /// The mounts, of which some may have moved because a folder above them has been renamed.
    fn by_present_path(&self) -> MutexGuard<'_, HashMap<PathBuf, Arc<Mount>>> {
        let mut serving = self.serving.lock();
        if serving.is_empty() {
            return serving;
        }
        // If the table cannot be read, the check of the mount's device fails too.
        let table = mounts_within(Path::new("/")).unwrap_or_default();
        let mut moved = Vec::new();
        serving.retain(|_, mount| {
            let new_root = mount.follow_rename(&table);
            new_root.map(|root| moved.push((root, mount.clone()))).is_none()
        });
        serving.extend(moved);
        serving
    }

    /// Orders all that this daemon does to the folder at `root` and that could mount, move or unmount
    /// it. The working copy's own lock cannot, since it may lie inside a mount.
    async fn lock_folder(&self, root: &Path) -> impl Send + use<> {
        self.folder_locks.lock(root.to_owned()).await
    }

    /// Compares paths only, and so looks into no folder.
    fn refuse_nesting(&self, root: &Path) -> Result<()> {
        let serving = self.by_present_path();
        let others = serving.iter().filter(|(other, mount)| *other != root && !mount.is_stopped());
        let mut others = others.map(|(other, _)| other).chain([&self.cache_folder]);
        let Some(other) = others.find(|other| other.starts_with(root) || root.starts_with(other))
        else {
            return Ok(());
        };
        Err(Failure::local(
            format!(
                "cannot mount {}, since it and {} would lie one inside the other",
                root.display(),
                other.display()
            ),
            "choose a folder outside other mounts and the cache folder, or use `trunkline checkout`",
        ))
    }

    /// Mounts the working copy that is at `root`, or a new one.
    async fn mount(&self, remote: &Remote, call: StartMount) -> Result<Arc<Mount>> {
        let StartMount { root, at, may_create, draft, .. } = call;
        let (client, contents) = (remote.client.clone(), remote.contents.clone());
        let source = TrunkSource { client, contents, trees: self.trees.clone() };
        let _folder_lock = self.lock_folder(&root).await;
        self.refuse_nesting(&root)?;
        // A mount that somebody has detached lives on while it is in use, beside the next.
        if let Ok(detached) = self.get(&root)
            && !trunkline_mount::is_mounted(&root)?
        {
            block_in_place(|| detached.end_maps());
            block_in_place(|| self.unmount(&root))?;
        }
        let mount = match self.get(&root) {
            Ok(mount) if mount.is_released() => {
                return Err(trunkline_checkout::Error::State(Released(root)).into());
            }
            Ok(mount) => {
                mount.set_source(source).await?;
                mount
            }
            Err(_) => {
                block_in_place(|| trunkline_mount::detach_if_dead(&root))?;
                if trunkline_working_copy::origin(&root).is_ok_and(|it| it.layout == Layout::Mount)
                {
                    self.start(&root, source, None).await?
                } else if may_create {
                    return self.create(source, &root, at, draft).await;
                } else {
                    return Err(trunkline_checkout::Error::NotAWorkingCopy(root).into());
                }
            }
        };
        let shown = Revision::with_layer(mount.base(), mount.draft());
        let is_asked_for = at.is_some() || draft.is_some();
        if is_asked_for && Revision::with_layer(at.unwrap_or(mount.base()), draft) != shown {
            let line = if mount.base().is_on_branch() { "a branch at" } else { "trunk" };
            return Err(Failure::local(
                format!("{} is a mount of {line} {shown} already", root.display()),
                "leave out --at to use it, or name a new folder",
            ));
        }
        Ok(mount)
    }

    async fn create(
        &self,
        source: TrunkSource,
        root: &Path,
        at: Option<Seq>,
        draft: Option<Layer>,
    ) -> Result<Arc<Mount>> {
        let existed = root.exists();
        let target = block_in_place(|| Target::claim(root))?;
        let base = match at {
            Some(seq) => seq,
            None => source.client.head(Freshness::Confirmed).await?,
        };
        let (trunk, selection) = (source.client.trunk(), Selection::everything());
        let view = source.client.view(Revision::with_layer(base, draft)).await?;
        let (base_id, branch) = (view.id(), source.client.branch_of(base).await?);
        let origin =
            Origin { trunk, base, selection, layout: Layout::Mount, base_id, draft, branch };
        block_in_place(|| target.fill_with_state_only(origin))?;
        let started = self.start(root, source, Some(view)).await;
        if started.is_err() {
            block_in_place(|| {
                trunkline_mount::ensure_unmounted(root)?;
                Ok::<_, Failure>(trunkline_checkout::remove_state_only(root)?)
            })?;
            if !existed {
                let _ = std::fs::remove_dir(root);
            }
        }
        started
    }

    async fn start(
        &self,
        root: &Path,
        source: TrunkSource,
        view: Option<View>,
    ) -> Result<Arc<Mount>> {
        let mount = Arc::new(Mount::start(root, source, view).await?);
        self.serving.lock().insert(root.to_owned(), mount.clone());
        Ok(mount)
    }

    fn get(&self, root: &Path) -> Result<Arc<Mount>> {
        let mut serving = self.by_present_path();
        if serving.get(root).is_some_and(|mount| mount.is_stopped()) {
            serving.remove(root);
        }
        let unknown = || -> Failure {
            let message = format!("{} is no longer mounted; run the command again", root.display());
            trunkline_protocol::Error::unavailable(message).into()
        };
        let mount = serving.get(root).cloned().ok_or_else(unknown)?;
        drop(serving);
        Ok(mount.check_not_replaced().map(|()| mount)?)
    }

    /// Uncovers `root` if it is a mount of this daemon or of a dead one. This blocks.
    fn unmount(&self, root: &Path) -> Result<()> {
        let mount = self.by_present_path().get(root).cloned();
        // Unmounting goes by the path, and would hit the mount that has taken this one's place.
        mount.filter(|it| !it.is_stopped()).map(|it| it.check_not_replaced()).transpose()?;
        let mount = self.serving.lock().remove(root);
        match mount {
            Some(mount) => Ok(mount.stop()?),
            None => Ok(trunkline_mount::ensure_unmounted(root)?),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let hint = match error {
            Error::Trunk(error) => return error.into(),
            Error::UnsavedPages(_, ref cause) if matches!(&**cause, Error::Trunk(it) if it.is_retryable()) =>
            {
                return trunkline_protocol::Error::unavailable(error.to_string()).into();
            }
            Error::UnsavedPages(..) => {
                "put that right and run the command again, or delete the file to give up the change"
            }
            Error::NoFuse(_) => {
                "`trunkline checkout DIR PATH...` needs no FUSE; a mount needs /dev/fuse, and root \
                 or fusermount3"
            }
            Error::CannotBypass(_) => "without root, send the build's output to a folder elsewhere",
            Error::MountedElsewhere(_) => {
                "work in the container and with the TRUNKLINE_CACHE_DIR that mounted it, or run \
                 `trunkline daemon stop` there first"
            }
            Error::UpperFolder(_) => {
                "run `trunkline mount` with the folder that holds this `.trunkline`"
            }
            Error::CopyOfMount(_) => {
                "your files are intact: copy your edits to a new working copy, or run `trunkline daemon stop` before you copy a mount"
            }
            Error::CannotMove(..) => "nothing is lost; put that right, and run the command again",
            Error::Io(_) | Error::State(_) | Error::TokenRefused | Error::VersionExpired => "",
        };
        Failure::local(error, hint)
    }
}
