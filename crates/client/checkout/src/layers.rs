//! What an overlay checkout keeps in the job's own folder.
//!
//! The upper layer takes all writes, and lies *beneath the mount*, in the folder that was asked for:
//!
//! ```text
//! ROOT/README                     what to do if you see this
//! ROOT/.trunkline/layers/origin   what the lower layers were made from, with their files' time
//! ROOT/.trunkline/layers/upper/   local work, and the working copy's own `.trunkline`
//! ROOT/.trunkline/layers/work/    overlayfs's
//! ```
//!
//! So local work is on the disk that its owner chose, `fsync` means what it says, and neither the
//! daemon nor the cache folder is needed to keep it. A reboot or the end of a container leaves the
//! checkout *dormant*; making the lower layers again from `origin` brings it back.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{OpenTreeFlags, open_tree};
use trunkline_model::GIT_FOLDER;
use trunkline_working_copy::{
    ChangedPaths, OpenFolder, Origin, STATE_FOLDER, Unsynced, WorkingCopyLock,
    guard_covered_folder, guard_from_git,
};

use crate::attach::{has_readable_marks, is_in_memory, is_overlay};
use crate::error::At;
use crate::layout::{
    LAYERS, LAYERS_NAME, README, README_TEXT, UPPER, WORK, is_dormant, open_beneath, upper,
};
use crate::overlay::path_of;
use crate::{Durability, Error, Listing, Result, Supplier, remove, rights};

const ORIGIN: &str = "origin";
/// The kernel frees an overlay a moment after its last user has gone, as when a container has ended.
const IN_USE_WAIT_MAX: Duration = Duration::from_secs(5);
const IN_USE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The root of the overlay, or of the tmpfs of an earlier release, that is mounted exactly at `root`.
pub(crate) fn open_if_mounted(root: &Path) -> Option<OwnedFd> {
    open_folder(root)
        .ok()
        .filter(|folder| is_overlay(folder.as_fd()) || is_in_memory(folder.as_fd()))
}

/// Whether `path` still leads to `folder`. A mount or an unmount there ends that.
pub(crate) fn leads_to(path: &Path, folder: &OwnedFd) -> io::Result<bool> {
    let (now, before) = (rustix::fs::stat(path)?, rustix::fs::fstat(folder)?);
    Ok((now.st_dev, now.st_ino) == (before.st_dev, before.st_ino))
}

fn open_folder(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

/// Whether anything has been written or committed in the dormant checkout at `root`.
pub(crate) fn may_hold_work(root: &Path) -> bool {
    let (upper, nowhere) = (upper(root), ChangedPaths::Within(Vec::new().into()));
    remove::holds_files_of_the_user(&upper)
        || trunkline_working_copy::has_unlanded_work(&upper, &nowhere)
            .unwrap_or_else(|error| matches!(error, trunkline_working_copy::Error::NewerVersion(_)))
}

/// Makes all that lies beneath the mount. It needs no contents, so it runs while those are fetched.
pub(crate) fn prepare(
    root: &Path,
    origin: &Origin,
    files: &Listing,
    modified: SystemTime,
) -> io::Result<Unsynced> {
    let state = open_beneath(root, STATE_FOLDER)?;
    let layers = OpenFolder::make(&state.join(LAYERS_NAME))?;
    let upper = OpenFolder::make(&layers.join(UPPER))?;
    fs::create_dir(layers.join(WORK))?;
    // The mount's root looks like the upper folder, which must thus look like the folder it hides.
    rights::copy(root, &upper)?;
    let mut readme = File::create_new(root.join(README))?;
    readme.write_all(README_TEXT.as_bytes())?;
    let mut record = File::create_new(layers.join(ORIGIN))?;
    record.write_all(&trunkline_model::codec::encode(origin))?;
    record.set_modified(modified)?;
    let files = files.iter().map(|(path, file)| (path, file));
    let mut unsynced = trunkline_working_copy::create(&upper, origin.clone(), files)?;
    unsynced.0.insert(0, record);
    for folder in [&*layers, &*state, root] {
        unsynced.0.push(File::open(folder)?);
    }
    Ok(unsynced)
}

pub(crate) fn undo_prepare(root: &Path) -> io::Result<()> {
    remove::written_files(root)?;
    let state = open_beneath(root, STATE_FOLDER)?;
    // A plain checkout has a folder in the place of this file.
    let _ = fs::remove_file(state.join(GIT_FOLDER));
    remove::tree(&state.join(LAYERS_NAME))
}

/// Fails if the user has saved anything in `root`, which an overlay would hide.
fn refuse_to_hide_files(root: &Path) -> Result<()> {
    // A power cut may have left the file empty.
    let is_unchanged = |text: Vec<u8>| README_TEXT.as_bytes().starts_with(&text);
    let mut hidden = Vec::new();
    for entry in fs::read_dir(root).at(root)? {
        let entry = entry.at(root)?;
        let is_ours = entry.file_name() == STATE_FOLDER
            || entry.file_name() == README && fs::read(entry.path()).is_ok_and(is_unchanged);
        hidden.extend((!is_ours).then(|| entry.path()));
    }
    hidden.sort_unstable();
    if hidden.is_empty() { Ok(()) } else { Err(Error::WouldHide(hidden)) }
}

/// Has the supplier mount an overlay on the prepared folder `root`.
pub(crate) fn mount(
    root: &Path,
    lock: &WorkingCopyLock,
    durability: Durability,
    supplier: &mut impl Supplier,
) -> Result<()> {
    let upper = Path::new(LAYERS).join(UPPER);
    let open = open_beneath(root, &upper).at(root)?;
    trunkline_working_copy::mark_as_overlay(&open).at(root)?;
    // A full disk must not keep the user from the work.
    let _ = guard_from_git(&open).and_then(|()| guard_covered_folder(root, &upper));
    supplier.wait_for_layers()?;
    refuse_to_hide_files(root)?;
    let folder = open_folder(root).at(root)?;
    match supplier.attach(folder.as_fd(), lock.as_fd(), durability) {
        // The daemon has died between mounting and saying so. The lock keeps other checkouts out,
        // so a mount that has appeared since is this checkout's.
        Err(_) if open_if_mounted(root).is_some() && !leads_to(root, &folder).at(root)? => Ok(()),
        other => other,
    }
}

/// An overlay checkout that is not mounted, locked until this is dropped.
pub struct DormantCheckout {
    root: PathBuf,
    lock: WorkingCopyLock,
}

impl DormantCheckout {
    /// Waits for other commands. Gives `None` if there is no dormant checkout at `root`.
    pub fn lock(root: &Path) -> Result<Option<Self>> {
        let lock = is_dormant(root).then(|| WorkingCopyLock::acquire(root)).transpose()?.flatten();
        // The previous holder of the lock may have mounted or removed the checkout.
        let Some(lock) = lock.filter(|_| is_dormant(root)) else { return Ok(None) };
        let root = root.canonicalize().at(root)?;
        // Resuming removes and changes files by paths, which the owner could lead elsewhere.
        let owner = rustix::fs::fstat(&lock).at(&root)?.st_uid;
        if ![0, rustix::process::geteuid().as_raw()].contains(&owner) {
            return Err(trunkline_working_copy::Error::NotOurs(root.join(STATE_FOLDER)).into());
        }
        if trunkline_working_copy::is_released(&upper(&root)) {
            return Err(trunkline_working_copy::Error::Released(root).into());
        }
        Ok(Some(DormantCheckout { root, lock }))
    }

    /// What the lower layers hold. Pulls since then are in the upper layer.
    pub fn origin(&self) -> Result<Origin> {
        let path = self.root.join(LAYERS).join(ORIGIN);
        let bytes = fs::read(&path).at(&path)?;
        let unreadable = || trunkline_working_copy::Error::unreadable(&path, &bytes);
        let origin = Origin::from_bytes(&bytes).ok_or_else(unreadable)?;
        // The working copy may have been reattached to a restored trunk, which has the same base.
        let current = trunkline_working_copy::origin(&self.upper_folder());
        Ok(Origin { trunk: current.map_or(origin.trunk, |current| current.trunk), ..origin })
    }

    /// Makes the next resume build the lower layers from `origin`, because the trunk has lost theirs.
    pub fn set_origin(&self, origin: &Origin) -> Result<()> {
        let path = self.root.join(LAYERS).join(ORIGIN);
        let bytes = trunkline_model::codec::encode(origin);
        trunkline_durable::replace(&path, &path.with_extension("new"), &bytes).at(&path)
    }

    /// The umask with which the checkout was made, as the mode of a folder from then still shows it.
    pub fn umask(&self) -> Result<u32> {
        let layers = self.root.join(LAYERS);
        Ok(!layers.metadata().at(&layers)?.mode() & 0o777)
    }

    /// The modification time of the files in the lower layers.
    pub fn modified(&self) -> Result<SystemTime> {
        let path = self.root.join(LAYERS).join(ORIGIN);
        path.metadata().and_then(|record| record.modified()).at(&path)
    }

    /// The folder that holds the working copy's state and its changed files.
    pub fn upper_folder(&self) -> PathBuf {
        upper(&self.root)
    }

    /// Mounts it again, with all its local work. The supplier has the files of [`Self::origin`].
    pub fn resume(self, supplier: &mut impl Supplier) -> Result<()> {
        self.wait_until_unused(supplier)?;
        // The work folder holds only scraps, and the mark with which a volatile overlay bars the next.
        let work = self.root.join(LAYERS).join(WORK);
        // An earlier resume may have been killed between removing that folder and making it again.
        fs::create_dir_all(&work).at(&work)?;
        // Overlayfs gives its own folders no permissions.
        for folder in ["work", "work/incompat"] {
            let _ = fs::set_permissions(work.join(folder), fs::Permissions::from_mode(0o700));
        }
        if work.join("work/incompat/volatile").exists() {
            trunkline_working_copy::mark_untrusted(&upper(&self.root))?;
        }
        remove::tree(&work).and_then(|()| fs::create_dir(&work)).at(&work)?;
        mount(&self.root, &self.lock, Durability::Synced, supplier)
    }

    /// The checkout only looks dormant if it is mounted in another mount namespace.
    fn wait_until_unused(&self, supplier: &mut impl Supplier) -> Result<()> {
        let root = open_folder(&self.root).at(&self.root)?;
        let deadline = Instant::now() + IN_USE_WAIT_MAX;
        while supplier.is_in_use(root.as_fd())? {
            if Instant::now() >= deadline {
                return Err(Error::InUse(self.root.clone()));
            }
            std::thread::sleep(IN_USE_POLL_INTERVAL);
        }
        Ok(())
    }
}

/// The upper folder of a mounted overlay checkout, which shows where the checkout has been changed.
pub struct UpperFolder {
    path: PathBuf,
    /// A copy of the mount that holds the root, with nothing mounted in it. `path` leads through it.
    _uncovered_parent: OwnedFd,
}

impl UpperFolder {
    /// `None` unless the real path `root` is a mounted overlay checkout, and this process has the
    /// privileges to look beneath the mount and to read the overlay's marks.
    pub fn find(root: &Path) -> Option<Self> {
        open_if_mounted(root)?;
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let parent = open_tree(CWD, root.parent()?, flags).ok()?;
        let path = upper(&path_of(&parent).join(root.file_name()?));
        has_readable_marks(&path).then_some(UpperFolder { path, _uncovered_parent: parent })
    }

    /// A path that is good in this process, for as long as `self` lives.
    pub fn path(&self) -> &Path {
        &self.path
    }
}
