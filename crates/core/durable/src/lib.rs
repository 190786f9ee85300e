//! Writes small files so that they survive a power cut.
//!
//! A file's bytes and its name become durable separately. The bytes need a sync of the file, and the
//! name needs a sync of its folder. [`replace`] does both, in the order that a crash cannot break.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use rustix::fs::{CWD, RenameFlags, renameat_with};

/// Makes a file's bytes or a folder's entries durable.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Writes a file and makes its bytes durable. Its name is durable once its folder has been synced.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_data()
}

/// Replaces the file at `path`, so that a crash leaves either the old bytes or the new bytes.
///
/// The bytes are first written to `temporary`, which must be on the same file system and in nobody
/// else's use. The caller names it, because a crash can leave it behind in the caller's folder. If
/// `temporary` exists already, `path` gets its permissions.
pub fn replace(path: &Path, temporary: &Path, bytes: &[u8]) -> io::Result<()> {
    write(temporary, bytes)?;
    put_in_place(path, temporary, sync)
}

/// The old file keeps a name until the new one is durable. Otherwise ext4 with `data=writeback` would
/// discard or reuse its blocks at once, and a power cut would bring it back without its bytes.
fn put_in_place(
    path: &Path,
    temporary: &Path,
    sync_folder: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    // Some file systems, such as NFS, cannot exchange two names.
    let is_exchanged =
        path.is_file() && renameat_with(CWD, temporary, CWD, path, RenameFlags::EXCHANGE).is_ok();
    if !is_exchanged {
        fs::rename(temporary, path)?;
    }
    sync_folder(&path.with_file_name("."))?;
    if is_exchanged {
        fs::remove_file(temporary).ok();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn the_old_file_is_not_freed_before_the_new_name_is_durable() {
        let folder = tempfile::tempdir().unwrap();
        let [path, temporary] = ["file", "file.new"].map(|name| folder.path().join(name));
        fs::write(&path, "old").unwrap();
        fs::write(&temporary, "new").unwrap();
        let old = File::open(&path).unwrap();
        let names_of_old = || old.metadata().unwrap().nlink();
        let sync_folder = |_: &Path| {
            assert_eq!((fs::read_to_string(&path)?.as_str(), names_of_old()), ("new", 1));
            Ok(())
        };
        put_in_place(&path, &temporary, sync_folder).unwrap();
        assert_eq!(names_of_old(), 0);
    }

    #[test]
    fn a_replacement_overwrites_what_a_crash_left_and_a_failed_one_changes_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let [path, temporary] = ["file", "file.new"].map(|name| folder.path().join(name));
        fs::write(&path, "old").unwrap();
        fs::write(&temporary, "longer, and left by a crash").unwrap();
        replace(&path, &temporary, b"new").unwrap();
        assert!(!temporary.exists());

        assert!(replace(&path, &folder.path().join("absent/file.new"), b"lost").is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), "new");
    }
}
