//! Completes a copy of a folder store that is mounted over the store while a replica runs.
//!
//! A copy that is made while the cluster runs is not of one moment. It can hold the newest seal and lack
//! an earlier content, so it passes the guard although the only copy of that content is now covered.
//! A replica therefore holds its folder open. It can then still read the covered folder.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use super::folder::{TEMPORARY, Visit, if_present, names_in, write_named};
use super::single::SingleStore;
use super::{BlobStore, Error, keys};

/// The labels are not copied, because they say which store a folder is.
const NOT_COPIED: [&str; 3] = [TEMPORARY, "founders", "lost+found"];

/// The folder that last passed for one store, with its mount point.
#[derive(Clone, Default)]
pub struct HeldFolder(Arc<Mutex<Option<(File, PathBuf)>>>);

impl HeldFolder {
    /// If a volume that passes for `store` now covers the held folder, gives it every file that it lacks.
    /// Then holds what the store's path leads to. Call it often, for one store of a pair at a time.
    pub async fn follow(&self, store: &BlobStore) -> Result<(), Error> {
        let (held, store) = (self.clone(), store.members[0].store.clone());
        let Some(folder) = store.folder.clone() else { return Ok(()) };
        folder.visit(&folder.checks, move |visit| held.follow_now(visit, &store)).await
    }

    fn follow_now(&self, visit: &Visit, store: &SingleStore) -> io::Result<()> {
        // An earlier call may still be copying.
        let Some(mut held) = self.0.try_lock() else { return Ok(()) };
        let (opened, mount_point) = (File::open(visit.path)?, mount_point_of(visit.path)?);
        visit.check_guard()?;
        if let Some((covered, earlier)) = &*held
            && mount_point != *earlier
            && mount_point.starts_with(earlier)
        {
            // No later mount can divert this path.
            let covered = PathBuf::from(format!("/proc/self/fd/{}", covered.as_raw_fd()));
            for name in names_in(visit, &covered)? {
                if !NOT_COPIED.contains(&name.as_str()) {
                    copy_missing(visit, store, &covered, Path::new(&name))?;
                }
            }
        }
        // A volume may have come or gone meanwhile.
        if identity(&opened.metadata()?) == identity(&fs::metadata(visit.path)?) {
            // A volume whose root is held cannot be unmounted, and no deeper mount can cover that root.
            *held = (mount_point != visit.path).then_some((opened, mount_point));
        }
        Ok(())
    }
}

fn copy_missing(visit: &Visit, store: &SingleStore, from: &Path, name: &Path) -> io::Result<()> {
    let source = from.join(name);
    visit.advance();
    if source.is_dir() {
        let inner = names_in(visit, &source)?;
        return inner.iter().try_for_each(|it| copy_missing(visit, store, from, &name.join(it)));
    }
    let object = name.file_name().and_then(|name| keys::parse_name(name.to_str()?));
    let is_purged = object.is_some_and(|(id, _)| store.tombstones().covers(id));
    if is_purged || visit.path.join(name).try_exists()? {
        return Ok(());
    }
    if_present(fs::read(source))?.map_or(Ok(()), |bytes| write_named(visit.path, name, &bytes))
}

fn identity(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

/// The deepest mount point at or above a canonical path.
fn mount_point_of(folder: &Path) -> io::Result<PathBuf> {
    for (path, parent) in folder.ancestors().zip(folder.ancestors().skip(1)) {
        if is_mount_root(path) || fs::metadata(path)?.dev() != fs::metadata(parent)?.dev() {
            return Ok(path.to_owned());
        }
    }
    Ok("/".into())
}

/// This also recognises a bind mount, which has the device of its parent.
fn is_mount_root(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}
