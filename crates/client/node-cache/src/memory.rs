//! Files in a private tmpfs, which is mounted nowhere.
//!
//! It holds a folder for each [tree](crate::tree), and the files of segments. An overlay that has no tree
//! has this file system as a data-only layer, and reads large files straight from it. Nothing here is
//! written to a disk, although unmounting an overlay syncs the whole file system beneath it.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rustix::fs::{self, Mode, OFlags};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

use trunkline_admission::CallerName;

use crate::in_flight::Caller;
use crate::janitor::{self, KEEP_LIST_MODE};
use crate::limits::{CONTAINER_MEMORY_PERCENT, MEMORY_DIVISOR, PAGE_BYTES, USER_MEMORY_PERCENT};

/// The tmpfs. The kernel frees it once this process and all overlays that use it have ended.
#[derive(Debug)]
pub(crate) struct MemoryStore {
    pub root: Arc<OwnedFd>,
    pub limit_bytes: u64,
    used_bytes: AtomicU64,
    /// What spare parts take beside that. They make way for a new tree, but not for a segment.
    pub spare_bytes: AtomicU64,
    /// The part of `used_bytes` that is for trees which have no files yet.
    pub unarranged_bytes: AtomicU64,
    /// What the files take that were written for each user, and for each of a user's containers.
    charged_bytes: Mutex<HashMap<Account, u64>>,
    next_number: AtomicU64,
}

/// A user, or one of a user's containers.
type Account = (CallerName, Option<CallerName>);

/// The accounts of a caller who has only a share of the memory. The user's comes first.
fn accounts(payer: &Caller) -> [Account; 2] {
    [(payer.user.clone(), None), (payer.user.clone(), Some(payer.container.clone()))]
}

/// A new tmpfs that is attached nowhere.
fn mount_tmpfs() -> io::Result<OwnedFd> {
    let context = mount::fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    // `MemoryStore::charge` enforces the limit, so that no write fails halfway through a file.
    let settings = [("source", "trunkline"), ("size", "0"), ("nr_inodes", "0"), ("mode", "0700")];
    for (key, value) in settings {
        mount::fsconfig_set_string(&context, key, value)?;
    }
    // Large pages are quicker to write and to free. Not every kernel has them.
    let _ = mount::fsconfig_set_string(&context, "huge", "within_size");
    // A busy machine makes 2^32 files within days.
    let _ = mount::fsconfig_set_flag(&context, "inode64");
    mount::fsconfig_create(&context)?;
    let attributes = MountAttrFlags::MOUNT_ATTR_NOATIME
        | MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV;
    Ok(mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?)
}

impl MemoryStore {
    /// Fails unless this process may mount.
    pub fn mount(limit_bytes: u64) -> io::Result<Arc<Self>> {
        let root = Arc::new(mount_tmpfs()?);
        let (used_bytes, spare_bytes, charged_bytes, next_number) = Default::default();
        Ok(Arc::new(MemoryStore {
            root,
            limit_bytes,
            used_bytes,
            spare_bytes,
            unarranged_bytes: 0.into(),
            charged_bytes,
            next_number,
        }))
    }

    /// Takes `bytes` of the limit, unless fewer than `spared_bytes` would be left, or the payer's
    /// share is full.
    pub fn charge(
        self: &Arc<Self>,
        bytes: u64,
        payer: Option<&Caller>,
        spared_bytes: u64,
    ) -> Option<MemoryCharge> {
        let bytes = bytes.checked_next_multiple_of(PAGE_BYTES)?;
        let room_bytes = self.limit_bytes.saturating_sub(spared_bytes);
        let add = |used: u64| used.checked_add(bytes).filter(|total| *total <= room_bytes);
        let mut charged = self.charged_bytes.lock();
        if payer.is_some_and(|payer| self.excess_bytes(&charged, payer, bytes) != [0, 0]) {
            return None;
        }
        self.used_bytes.try_update(Ordering::Relaxed, Ordering::Relaxed, add).ok()?;
        for account in payer.filter(|_| bytes > 0).into_iter().flat_map(accounts) {
            *charged.entry(account).or_default() += bytes;
        }
        Some(MemoryCharge { store: self.clone(), bytes, payer: payer.cloned() })
    }

    /// An empty file with room for `bytes`, unless the store or the payer's share of it is full.
    pub fn create(
        self: &Arc<Self>,
        bytes: u64,
        payer: Option<&Caller>,
    ) -> Option<(File, Arc<MemoryFile>)> {
        let charge = self.charge(bytes, payer, self.spare_bytes.load(Ordering::Relaxed))?;
        let handle = Arc::new(self.new_entry(charge));
        Some((handle.create().ok()?, handle))
    }

    /// An empty folder. The caller charges for what it puts there.
    pub fn create_folder(self: &Arc<Self>) -> io::Result<(OwnedFd, MemoryFile)> {
        let entry = self.uncharged_entry();
        fs::mkdirat(&self.root, entry.name.as_bytes(), Mode::RWXU)?;
        Ok((entry.open()?.into(), entry))
    }

    fn uncharged_entry(self: &Arc<Self>) -> MemoryFile {
        self.new_entry(MemoryCharge { store: self.clone(), bytes: 0, payer: None })
    }

    fn new_entry(&self, charge: MemoryCharge) -> MemoryFile {
        let name = MemoryFileName::new(self.next_number.fetch_add(1, Ordering::Relaxed));
        MemoryFile { name, charge }
    }

    /// A file with these bytes, unless the store or the payer's share of it is full.
    pub fn write(
        self: &Arc<Self>,
        bytes: &[u8],
        payer: Option<&Caller>,
    ) -> Option<(File, Arc<MemoryFile>)> {
        let (mut file, handle) = self.create(bytes.len() as u64, payer)?;
        file.write_all(bytes).ok().map(|()| (file, handle))
    }

    /// A file that keeps these files from the [janitor](crate::janitor). It must exist even if the
    /// store is full, and is small beside the files that it names, so it is not counted.
    pub fn keep_list(self: &Arc<Self>, names: &[MemoryFileName]) -> io::Result<Arc<MemoryFile>> {
        let handle = Arc::new(self.uncharged_entry());
        let mut file = handle.create()?;
        fs::fchmod(&file, KEEP_LIST_MODE)?;
        file.write_all(&Vec::from_iter(names.iter().flat_map(|name| name.0))).map(|()| handle)
    }

    /// The most that the payer can have.
    pub fn share_bytes(&self, payer: Option<&Caller>) -> u64 {
        payer.map_or(self.limit_bytes, |_| self.limit_bytes / 100 * CONTAINER_MEMORY_PERCENT)
    }

    /// By how much `bytes` more would exceed the share of the payer's user, and of its container.
    pub fn shortfall_bytes(&self, payer: &Caller, bytes: u64) -> [u64; 2] {
        self.excess_bytes(&self.charged_bytes.lock(), payer, bytes)
    }

    fn excess_bytes(
        &self,
        charged: &HashMap<Account, u64>,
        payer: &Caller,
        bytes: u64,
    ) -> [u64; 2] {
        let [user, container] = accounts(payer);
        [(user, USER_MEMORY_PERCENT), (container, CONTAINER_MEMORY_PERCENT)].map(
            |(account, percent)| {
                let wanted_bytes = charged.get(&account).unwrap_or(&0).saturating_add(bytes);
                wanted_bytes.saturating_sub(self.limit_bytes / 100 * percent)
            },
        )
    }

    /// What segments and the trees of running jobs take.
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }
}

/// The name of a [`MemoryFile`]. No name is used twice, so a name never leads to other bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MemoryFileName([u8; Self::BYTES]);

impl MemoryFileName {
    /// The length of every name.
    pub const BYTES: usize = 11;

    /// Writes five bits of the number with each letter.
    fn new(number: u64) -> Self {
        const LETTERS: &[u8; 32] = b"0123456789abcdefghijklmnopqrstuv";
        assert!(number >> (5 * Self::BYTES) == 0, "no process makes 2^55 files");
        MemoryFileName(std::array::from_fn(|at| LETTERS[(number >> (5 * at) & 31) as usize]))
    }

    /// The name within the folder that [`PinnedFiles::memory_folder`](crate::PinnedFiles) gives.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// Keeps one file or folder in memory. Dropping this removes it.
///
/// Overlayfs looks a file up only when a job opens it, so this must outlive every overlay that names it.
#[derive(Debug)]
pub struct MemoryFile {
    pub(crate) name: MemoryFileName,
    pub(crate) charge: MemoryCharge,
}

impl MemoryFile {
    fn create(&self) -> io::Result<File> {
        self.open_with(OFlags::CREATE | OFlags::EXCL | OFlags::RDWR)
    }

    pub(crate) fn open(&self) -> io::Result<File> {
        self.open_with(OFlags::RDONLY)
    }

    fn open_with(&self, flags: OFlags) -> io::Result<File> {
        let (root, name) = (&self.charge.store.root, self.name.as_bytes());
        Ok(fs::openat(root, name, flags | OFlags::CLOEXEC, Mode::RUSR)?.into())
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        // This fails if the file could not be created. The janitor removes whatever else is left.
        let _ = janitor::remove(&self.charge.store.root, self.name.as_bytes());
    }
}

/// A part of the memory limit, which is given back when this is dropped.
#[derive(Debug)]
pub(crate) struct MemoryCharge {
    store: Arc<MemoryStore>,
    pub bytes: u64,
    /// Whose share of the memory it takes.
    pub payer: Option<Caller>,
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.store.used_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
        let mut charged = self.store.charged_bytes.lock();
        for account in self.payer.iter().filter(|_| self.bytes > 0).flat_map(accounts) {
            let left = charged.get_mut(&account).expect("a charge's accounts hold its size");
            *left -= self.bytes;
            if *left == 0 {
                charged.remove(&account);
            }
        }
    }
}

/// A quarter of the machine's memory, or of this control group's limit if that is less.
pub fn default_memory_bytes() -> u64 {
    let Ok(mut system) = System::new() else { return 0 };
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let group_limit_bytes = sysinfo::get_current_pid().ok().and_then(|own| {
        let nothing = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, nothing);
        Some(system.process(own)?.cgroup_limits()?.total_memory)
    });
    system.total_memory().min(group_limit_bytes.unwrap_or(u64::MAX)) / MEMORY_DIVISOR
}
