//! Idmapped mounts, which show a file system's files under other owners.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::Arc;

use quick_cache::sync::Cache;
use rustix::mount::OpenTreeFlags;

use super::{Ids, Owner};
use crate::EndingChild;

/// A machine's jobs run as a few users, or as one user for each container.
const NAMESPACES_KEPT_MAX: usize = 512;
/// The same on every architecture. Linux 6.15 added it.
const SYS_OPEN_TREE_ATTR: libc::c_long = 467;
const EVERY_ID_AS_ITSELF: &str = "0 0 4294967295";

/// The kernel takes a mapping of ids only in the form of a user namespace. No process lives in these.
pub(super) struct IdMaps(Cache<(String, String), Arc<OwnedFd>>);

/// The mappings for one job.
pub(super) struct JobIdMaps {
    /// Shows the daemon's files as the job's.
    pub lower: Arc<OwnedFd>,
    /// Each shows one stored user id as the job's, and hides all others. The stored id is the job's
    /// id on the host, or else its id inside its container: that is the case for a file system that
    /// the container mounted, and for a volume that is idmapped already.
    pub upper_candidates: Vec<Arc<OwnedFd>>,
}

impl Default for IdMaps {
    fn default() -> Self {
        IdMaps(Cache::new(NAMESPACES_KEPT_MAX))
    }
}

impl IdMaps {
    /// `None` for a job that could do all that the daemon can. Having the daemon's user id is not
    /// enough for that, since the job may lack the daemon's capabilities.
    pub fn of(&self, owner: &Owner, inner: Ids) -> io::Result<Option<JobIdMaps>> {
        let (own, job) = (Ids::own(), owner.ids);
        if owner.is_trusted {
            return Ok(None);
        }
        let one = |stored: u32, shown: u32| format!("{stored} {shown} 1");
        let lower = self.namespace(one(own.uid, job.uid), one(own.gid, job.gid))?;
        // All groups stay, since a job's files may be in any of its groups or in their folder's.
        let mut upper_candidates =
            vec![self.namespace(one(job.uid, job.uid), EVERY_ID_AS_ITSELF.to_owned())?];
        if inner != job {
            upper_candidates
                .push(self.namespace(one(inner.uid, job.uid), one(inner.gid, job.gid))?);
        }
        Ok(Some(JobIdMaps { lower, upper_candidates }))
    }

    fn namespace(&self, uid_map: String, gid_map: String) -> io::Result<Arc<OwnedFd>> {
        let key = (uid_map, gid_map);
        self.0.get_or_insert_with(&key, || {
            // A process with several threads cannot make a user namespace for itself.
            let child = EndingChild::run(libc::CLONE_NEWUSER, &mut || {})?;
            let file = |name| format!("/proc/{}/{name}", child.id());
            fs::write(file("uid_map"), &key.0)?;
            fs::write(file("gid_map"), &key.1)?;
            Ok(Arc::new(File::open(file("ns/user"))?.into()))
        })
    }
}

/// A detached copy of the mount at `folder`, which shows its owners through `namespace`.
#[expect(unsafe_code, reason = "rustix does not wrap open_tree_attr")]
pub(super) fn mapped_copy(folder: BorrowedFd, namespace: &OwnedFd) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_EMPTY_PATH;
    let attributes = libc::mount_attr {
        attr_set: libc::MOUNT_ATTR_IDMAP,
        attr_clr: 0,
        propagation: libc::MS_PRIVATE,
        userns_fd: namespace.as_raw_fd() as u64,
    };
    let (folder, size) = (folder.as_raw_fd(), size_of_val(&attributes));
    // SAFETY: the kernel only reads the path and the attributes, and both outlive the call.
    let copy = unsafe {
        libc::syscall(SYS_OPEN_TREE_ATTR, folder, c"".as_ptr(), flags.bits(), &attributes, size)
    };
    if copy < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the call returned a new descriptor, which nothing else owns.
    Ok(unsafe { OwnedFd::from_raw_fd(copy as i32) })
}
