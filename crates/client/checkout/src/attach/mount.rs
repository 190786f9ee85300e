//! The system calls that mount and unmount an overlay. They need `CAP_SYS_ADMIN`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{
    self, AtFlags, Mode, OFlags, ResolveFlags, StatVfsMountFlags, StatxAttributes, StatxFlags,
    XattrFlags,
};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, UnmountFlags, fsconfig_create,
    fsconfig_set_fd, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, move_mount, unmount,
};
use rustix::thread::{self, CapabilitySet, ThreadNameSpaceType, UnshareFlags};

use super::hidden::find_movable_cover;
use super::idmap::{JobIdMaps, mapped_copy};
use super::old_kernel::{LayerNamespace, is_old_kernel};
use super::{Durability, MountPoint, Owner, flags, fuse};
use crate::LowerLayers;
use crate::layout::{LAYERS, UPPER, WORK};
use crate::overlay::path_of;

/// What the mount table shows as the device of a working copy's overlay or FUSE mount.
pub(super) const SOURCE: &str = "trunkline";
pub(super) const OVERLAYFS_MAGIC: u32 = 0x794C_7630;
/// Each attempt takes about a microsecond.
pub(super) const STEP_ATTEMPTS_MAX: usize = 10_000;
/// A mount's id, of the kind that the kernel never uses twice in one boot.
pub(super) const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);
/// On the upper folder. It holds the id of the mount that a daemon made, and the owner's user id.
/// A job cannot set it, and it outlasts the daemon.
const OWNER_ATTRIBUTE: &str = "trusted.trunkline.owner";
/// What overlayfs needs to keep its marks, use its work folder and copy files up. Left out are
/// making devices, keeping set-id bits, setting file capabilities and exceeding quotas.
const MOUNTER_CAPABILITIES: CapabilitySet = CapabilitySet::SYS_ADMIN
    .union(CapabilitySet::DAC_OVERRIDE)
    .union(CapabilitySet::DAC_READ_SEARCH)
    .union(CapabilitySet::FOWNER)
    .union(CapabilitySet::CHOWN);

/// An overlay that is not attached yet.
pub(super) struct NewOverlay {
    pub mount: OwnedFd,
    pub id: u64,
    /// The mounts that it was made from. The kernel has its own copies.
    pub scaffolding: Vec<Arc<OwnedFd>>,
}

/// Mounts the upper folder that lies beneath `place` over the lower layers.
pub(super) fn create(
    layers: &LowerLayers,
    place: &MountPoint,
    owner: &Owner,
    maps: Option<&JobIdMaps>,
    layer_namespace: &LayerNamespace,
) -> io::Result<NewOverlay> {
    let tree_by_path = layers.lease.tree.as_ref().filter(|_| is_old_kernel());
    if !owner.can_have_overlay() || is_old_kernel() && tree_by_path.is_none() {
        return Err(refusal(
            "before Linux 6.16, the job must be the node cache's own user, outside a \
             container, and its files must fit the node cache's memory",
        ));
    }
    let (mut mount, upper, scaffolding) = in_namespace_of(owner, || {
        require_usable_root(place.root.as_fd(), owner)?;
        let (mut image, mut root) = (layers.root.clone(), Arc::new(place.root.try_clone()?));
        if let Some(maps) = maps {
            root = Arc::new(confined_copy(root.as_fd(), owner, maps)?);
            // The data-only layer needs no mapping, since a file's owner comes from the image.
            image = Arc::new(mapped_copy(image.as_fd(), &maps.lower)?);
        }
        if !owner.is_trusted {
            become_mounter(owner)?;
        }
        let (upper, work) = (open_layer(&root, UPPER, owner)?, open_layer(&root, WORK, owner)?);

        let context = fsopen("overlay", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(&context, "source", SOURCE)?;
        // Folders can be renamed. The upper folder holds whole files and no handles into the image, so it
        // stays readable by itself and fits a new image.
        // With `xino`, inode numbers would start at 2^63, where Node.js rounds 2,048 of them to one.
        // Without it, each layer's files have a device number of their own. See journal entry 536.
        // Without `metacopy`, overlayfs follows no redirect of a file except into the data-only layer.
        for (key, value) in
            [("redirect_dir", "on"), ("xino", "off"), ("index", "off"), ("metacopy", "off")]
        {
            fsconfig_set_string(&context, key, value)?;
        }
        if place.durability == Durability::Volatile {
            fsconfig_set_flag(&context, "volatile")?;
        }
        if let Some(tree) = tree_by_path {
            layer_namespace.create_overlay(&context, tree, root.as_fd())?;
        } else {
            fsconfig_set_fd(&context, "lowerdir+", &image)?;
            if let Some(data) = &layers.data {
                fsconfig_set_fd(&context, "datadir+", data)?;
            }
            fsconfig_set_fd(&context, "upperdir", &upper)?;
            fsconfig_set_fd(&context, "workdir", &work)?;
            fsconfig_create(&context)?;
        }

        // With NOATIME, reading never waits for the disk to take a note of it.
        let mut attributes = MountAttrFlags::MOUNT_ATTR_NOATIME
            | MountAttrFlags::MOUNT_ATTR_NOSUID
            | MountAttrFlags::MOUNT_ATTR_NODEV;
        // An overlay must not let a job run programs from a folder where that is forbidden.
        if fs::fstatvfs(&place.root)?.f_flag.contains(StatVfsMountFlags::NOEXEC) {
            attributes |= MountAttrFlags::MOUNT_ATTR_NOEXEC;
        }
        let mount = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?;
        // Overlayfs reports no error if it cannot make its work folder.
        if fs::fstatvfs(&mount)?.f_flag.contains(StatVfsMountFlags::RDONLY) {
            return Err(io::Error::other("it would be read-only, as happens if the disk is full"));
        }
        Ok((mount, upper, vec![image, root]))
    })?;
    // A job may have the right to mount in a namespace of its own. Lifting a flag that its folder
    // does not have would gain it nothing.
    let limits = StatVfsMountFlags::NOEXEC | StatVfsMountFlags::NODEV | StatVfsMountFlags::NOSUID;
    let may_remount = !owner.is_trusted && owner.process.is_some();
    if may_remount && fs::fstatvfs(&place.root)?.f_flag.intersects(limits) {
        mount = flags::lock(mount)?;
    }
    // The mount's root shows the upper folder's attributes. This one lets the owner detach the mount.
    let id = mount_id(mount.as_fd())?;
    fs::fsetxattr(&upper, OWNER_ATTRIBUTE, &owner_mark(id, owner), XattrFlags::empty())?;
    Ok(NewOverlay { mount, id, scaffolding })
}

/// Fails if the owner could use an overlay on `root` to look beneath a mount.
pub(super) fn refuse_to_uncover(root: BorrowedFd, owner: &Owner) -> io::Result<()> {
    if owner.is_trusted {
        return Ok(());
    }
    // Inside the job's namespace, this path would be the job's.
    let processes = fs::open("/proc", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let cover = in_namespace_of(owner, || {
        require_usable_root(root, owner)?;
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let own = fs::openat(&processes, "thread-self", flags, Mode::empty())?;
        find_movable_cover(&own, root, owner.ids.uid)
    })?;
    cover.map_or(Ok(()), |place| {
        Err(refusal(&format!(
            "it could show what the mount at {} hides, because the job may rename a folder above that",
            place.display()
        )))
    })
}

/// Whether the upper folder beneath `root` is that of an overlay that the kernel has not freed.
///
/// With `index=on`, overlayfs refuses such a folder as busy. Its next check refuses a work folder
/// that is the upper folder, so this never mounts or writes anything.
pub(super) fn is_in_use(root: &OwnedFd, owner: &Owner) -> io::Result<bool> {
    in_namespace_of(owner, || {
        require_usable_root(root.as_fd(), owner)?;
        let upper = open_layer(root, UPPER, owner)?;
        let context = fsopen("overlay", FsOpenFlags::FSOPEN_CLOEXEC)?;
        rustix::process::fchdir(&upper)?;
        for key in ["lowerdir", "upperdir", "workdir"] {
            fsconfig_set_string(&context, key, ".")?;
        }
        fsconfig_set_string(&context, "index", "on")?;
        Ok(fsconfig_create(&context) == Err(Errno::BUSY))
    })
}

/// Puts `mount` on top of `root`. The kernel refuses a `root` in another namespace than the owner's.
pub(super) fn attach(mount: BorrowedFd, root: BorrowedFd, owner: &Owner) -> io::Result<()> {
    let by_descriptors =
        MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
    in_namespace_of(owner, || Ok(move_mount(mount, "", root, "", by_descriptors)?))
}

/// Takes the overlay out of sight at once, and returns its id; `None` if it is not the owner's.
/// Whoever closes the last descriptor in it pays for freeing it.
pub(super) fn detach(root: BorrowedFd, owner: &Owner) -> io::Result<Option<u64>> {
    let is_on_overlay = || Ok(fuse::file_system_of(root)? == Some(OVERLAYFS_MAGIC));
    let may_be_checkout = match owner.is_trusted {
        true => is_overlay(root) || is_in_memory(root),
        false => is_mount_root(root) && in_namespace_of(owner, is_on_overlay)?,
    };
    if !may_be_checkout {
        return Ok(None);
    }
    let (id, mut mark) = (mount_id(root)?, [0; 12]);
    // Opening the folder would ask its layers, and those of a job's own overlay may be on FUSE. The
    // kernel does not ask them for a `trusted.*` attribute.
    let has_mark = fs::getxattr(path_of(&root), OWNER_ATTRIBUTE, &mut mark).is_ok();
    // A bind mount of an overlay has another id. Whoever made it may be hiding something beneath it.
    let is_owners = has_mark && (owner.is_trusted || mark[..] == owner_mark(id, owner));
    if !is_owners {
        return Ok(None);
    }
    in_namespace_of(owner, || {
        // Unmounting removes the topmost mount at a place, whichever one the descriptor names.
        if is_covered(root)? {
            return Err(refusal("something else is mounted over the checkout; unmount that first"));
        }
        rustix::process::fchdir(root)?;
        Ok(unmount(".", UnmountFlags::DETACH).map(|()| Some(id))?)
    })
}

/// Whether another mount lies on the very root of this one. A step from a root to its parent stays
/// in place, but enters whatever is mounted there.
fn is_covered(root: BorrowedFd) -> io::Result<bool> {
    let rules = ResolveFlags::IN_ROOT | ResolveFlags::NO_XDEV;
    let step = || fs::openat2(root, "..", OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), rules);
    // The kernel asks for another try if anything on the machine was renamed or mounted meanwhile.
    let mut steps = std::iter::repeat_with(step).take(STEP_ATTEMPTS_MAX);
    match steps.find(|it| !matches!(it, Err(Errno::AGAIN))).unwrap_or(Err(Errno::AGAIN)) {
        Err(Errno::XDEV) => Ok(true),
        other => Ok(other.map(|_| false)?),
    }
}

/// Whether `folder` is the root of an overlay mount.
pub(crate) fn is_overlay(folder: BorrowedFd) -> bool {
    is_mount_root(folder)
        && fs::fstatfs(folder).is_ok_and(|system| system.f_type as u32 == OVERLAYFS_MAGIC)
}

/// Whether `folder` is the root of a checkout in a tmpfs of its own. Earlier releases made those, and one may
/// still be mounted. Only root can tell.
pub(crate) fn is_in_memory(folder: BorrowedFd) -> bool {
    is_mount_root(folder)
        && fs::fstatfs(folder).is_ok_and(|system| system.f_type as u32 == libc::TMPFS_MAGIC as u32)
        && has_readable_marks(&path_of(&folder))
}

pub(crate) fn is_mount_root(folder: BorrowedFd) -> bool {
    let status = fuse::cached_status(folder, StatxFlags::empty());
    status.is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Whether this process can read overlayfs's marks in an upper folder. Root in a user namespace
/// can look beneath a mount, but the kernel tells it that there are no `trusted.*` attributes.
pub(crate) fn has_readable_marks(upper: &Path) -> bool {
    fs::getxattr(upper, OWNER_ATTRIBUTE, &mut [0u8; 0]).is_ok()
}

/// Runs `work` on a thread of its own in the owner's mount namespace. The thread then ends, and its
/// namespace, folders and credentials with it. `work` must not use absolute paths, which would be
/// the job's.
#[expect(unsafe_code, reason = "unsharing is unsafe for descriptor tables, which stay shared here")]
pub(super) fn in_namespace_of<T: Send>(
    owner: &Owner,
    work: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    let enter_and_work = || {
        // SAFETY: only the root, the current folder and the umask become private to this thread.
        unsafe { thread::unshare_unsafe(UnshareFlags::FS) }?;
        if let Some(process) = &owner.process {
            thread::move_into_thread_name_spaces(process.as_fd(), ThreadNameSpaceType::MOUNT)?;
        }
        work()
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, enter_and_work)?;
        thread.join().expect("mounting does not panic")
    })
}

/// Gives this thread the credentials that overlayfs records for its work on the layers. Only the ids
/// for file access change, so the job gains no right to signal or trace the thread.
fn become_mounter(owner: &Owner) -> io::Result<()> {
    use nix::unistd::{setfsgid, setfsuid};
    let (uid, gid) = (owner.ids.uid.into(), owner.ids.gid.into());
    // These calls report no errors, but each returns the id that was in force before it.
    let _ = (setfsgid(gid), setfsuid(uid));
    if (setfsgid(gid), setfsuid(uid)) != (gid, uid) {
        return Err(refusal("the node cache may not act as another user"));
    }
    let mut capabilities = thread::capabilities(None)?;
    capabilities.effective = MOUNTER_CAPABILITIES;
    capabilities.permitted = MOUNTER_CAPABILITIES;
    capabilities.inheritable = CapabilitySet::empty();
    Ok(thread::set_capabilities(None, capabilities)?)
}

/// A copy of the job's folder in which nothing can be written that belongs to another user.
///
/// The job chose the ids in one of the candidates. A candidate is right only if the job's folder keeps
/// its owner and its group under it, since a mapping shows exactly one stored id as each of those.
fn confined_copy(root: BorrowedFd, owner: &Owner, maps: &JobIdMaps) -> io::Result<OwnedFd> {
    let group = fs::fstat(root)?.st_gid;
    for candidate in &maps.upper_candidates {
        let copy = mapped_copy(root, candidate).map_err(|cause| {
            io::Error::new(
                cause.kind(),
                format!("the folder's file system has no idmapped mounts: {cause}"),
            )
        })?;
        if require_ownership(copy.as_fd(), owner).is_ok() && fs::fstat(&copy)?.st_gid == group {
            return Ok(copy);
        }
    }
    Err(refusal("no mapping of user ids fits the folder"))
}

fn open_layer(root: &OwnedFd, name: &str, owner: &Owner) -> io::Result<OwnedFd> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let within = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    let folder = fs::openat2(root, Path::new(LAYERS).join(name), flags, Mode::empty(), within)?;
    require_ownership(folder.as_fd(), owner).map(|()| folder)
}

/// This must be the first look at a job's folder, and must run in the job's mount namespace.
fn require_usable_root(root: BorrowedFd, owner: &Owner) -> io::Result<()> {
    if !owner.is_trusted && fuse::may_block(root)? {
        return Err(refusal(
            "the folder is on FUSE, on another overlay such as a container's root, or in another \
             mount namespace",
        ));
    }
    require_ownership(root, owner)
}

/// Permission to write is not enough: a job must not cover a folder such as `/tmp`.
fn require_ownership(folder: BorrowedFd, owner: &Owner) -> io::Result<()> {
    if owner.is_trusted {
        return Ok(());
    }
    if fs::fstat(folder)?.st_uid != owner.ids.uid {
        return Err(refusal("the folder belongs to another user"));
    }
    // An unmapped owner shows as `nobody`, and a job may be that user. But the kernel lets no one
    // write to such a folder, not even root.
    Ok(fs::accessat(folder, ".", fs::Access::WRITE_OK, AtFlags::EACCESS)?)
}

fn refusal(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason)
}

fn mount_id(folder: BorrowedFd) -> io::Result<u64> {
    Ok(fuse::cached_status(folder, UNIQUE_MOUNT_ID)?.stx_mnt_id)
}

fn owner_mark(mount_id: u64, owner: &Owner) -> Vec<u8> {
    [&mount_id.to_le_bytes()[..], &owner.ids.uid.to_le_bytes()].concat()
}
