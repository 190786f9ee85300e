//! The system calls that mount an image. They need `CAP_SYS_ADMIN` and Linux 6.16.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;

use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen,
};

/// A short path to an open file or folder, whatever its own path is or has become.
pub(crate) fn path_of(open: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", open.as_raw_fd()).into()
}

/// Whether this process may mount, and the kernel has overlayfs. Mounting can still fail.
pub(crate) fn is_allowed() -> bool {
    fsopen("overlay", FsOpenFlags::FSOPEN_CLOEXEC).is_ok()
}

/// Writes an image into the empty `file`, and mounts it nowhere. The kernel keeps the file and the
/// segments open, so none of them needs a name.
pub(super) fn mount_image(image: &[u8], mut file: File, segments: &[&File]) -> io::Result<OwnedFd> {
    let context = fsopen("erofs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    file.write_all(image)?;
    fsconfig_set_string(&context, "source", path_of(&file))?;
    for segment in segments {
        fsconfig_set_string(&context, "device", path_of(*segment))?;
    }
    fsconfig_set_flag(&context, "ro")?;
    fsconfig_create(&context)?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_RDONLY)?)
}
