//! Writing thousands of objects to a local folder with two syncs, in place of two for each.
//!
//! A sync of the whole file system also waits for all else that is being written there. So this is
//! for a backlog that nobody waits for, and never for an upload.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use trunkline_model::Object;

use super::BlobStore;

/// ext4, XFS and Btrfs. On others, FUSE among them, `syncfs` may return with nothing durable.
const FILE_SYSTEMS: [u32; 3] = [0xEF53, 0x5846_5342, 0x9123_683E];
/// Before this version of Linux, `syncfs` kept quiet about writes that had failed.
const KERNEL_MIN: [u32; 2] = [5, 8];

/// Whether [`write`] makes objects in this folder durable.
pub(super) fn is_possible(folder: &Path) -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let kernel = release.split('.').map_while(|number| number.parse::<u32>().ok());
    kernel.ge(KERNEL_MIN)
        && rustix::fs::statfs(folder).is_ok_and(|it| FILE_SYSTEMS.contains(&(it.f_type as u32)))
}

/// An object gets its name only once its bytes are durable, so no crash can harm an older copy.
pub(super) fn write(folder: &Path, objects: &[Object]) -> io::Result<()> {
    // Opened first: a sync reports the failures since then.
    let handle = File::open(folder)?;
    // Files that are made in one folder lie side by side on the disk, and go out in few writes.
    let workshop = folder.join("drafts");
    fs::create_dir_all(&workshop)?;
    let mut drafts = Drafts(Vec::with_capacity(objects.len()));
    for object in objects {
        drafts.add(&workshop, folder.join(BlobStore::key(object.id())), object.packed())?;
    }
    sync(&handle)?;
    drafts.name_all()?;
    sync(&handle)
}

fn sync(folder: &File) -> io::Result<()> {
    rustix::fs::syncfs(folder)?;
    // Without a journal, ext4 may write its tables after `syncfs` has emptied the disk's own cache.
    folder.sync_all()
}

/// Files, each with the name that it is to get. Those that never do are deleted.
struct Drafts(Vec<(PathBuf, PathBuf)>);

impl Drafts {
    fn add(&mut self, workshop: &Path, name: PathBuf, bytes: &[u8]) -> io::Result<()> {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let number = COUNT.fetch_add(1, Ordering::Relaxed);
        let draft = workshop.join(format!("{}-{number}", std::process::id()));
        let mut file = File::create_new(&draft)?;
        self.0.push((draft, name));
        file.write_all(bytes)
    }

    fn name_all(&mut self) -> io::Result<()> {
        // The kernel moves one file between folders at a time, and other threads would spin there.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock();
        while let Some((draft, name)) = self.0.last() {
            fs::rename(draft, name)?;
            self.0.pop();
        }
        Ok(())
    }
}

impl Drop for Drafts {
    fn drop(&mut self) {
        self.0.iter().for_each(|(draft, _)| drop(fs::remove_file(draft)));
    }
}
