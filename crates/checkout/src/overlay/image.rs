//! The lower layer, mounted nowhere.

use std::io;
use std::os::fd::OwnedFd;
use std::time::SystemTime;

use rustix::process::{getegid, geteuid};
use trunkline_model::{FileEntry, RepoPath};
use trunkline_nodecache::Placement;

use super::{erofs, kernel};

/// Files as the kernel serves them from the node cache. It can be made before they have arrived,
/// but must not be read, or shown to anyone, until they are held at this very placement.
pub(crate) struct Image {
    pub mount: OwnedFd,
    pub placement: Placement,
}

impl Image {
    pub fn mount(files: &[(RepoPath, FileEntry)], placement: Placement) -> io::Result<Self> {
        let segments = placement.segments().len();
        if segments > erofs::SEGMENTS_MAX {
            return Err(io::Error::other("its files lie in too many segments of the cache"));
        }
        let attributes = erofs::Attributes {
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            modified_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        };
        let bytes = erofs::build(files, placement.extents(), segments, attributes)
            .ok_or_else(|| io::Error::other("its list of files names a path twice"))?;
        let mount = kernel::mount_image(&bytes, placement.folder(), placement.segments())?;
        Ok(Image { mount, placement })
    }
}
