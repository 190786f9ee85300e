//! Moving a working copy from the folder that a mount covers into the private folder.
//!
//! Up to release 0.1.0, local work lay in the covered folder itself. A new mount starts in that layout
//! too, with no files. The move can be cut short anywhere, and is then run again:
//!
//! 1. A marker says that the move is under way, and the state file is copied. Nothing has changed yet
//!    for any version of the program.
//! 2. The signpost replaces the state file, in one rename. From then on the copy is the state, and
//!    older versions refuse the folder.
//! 3. Each other file is renamed into the private folder, so it is always in exactly one place.
//! 4. The marker is removed once all that is durable. Nothing is mounted before then.
//!
//! Emptying a folder changes its time, and may need another mode. So the marker first records both.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::{Mode, OFlags};
use trunkline_durable::{replace, sync, write};
use trunkline_working_copy::{MOUNT_UPPER, STATE_FOLDER, has_signpost, signpost};

use crate::error::{Error, Result};
use crate::upper::PRIVATE_FOLDER;

const MARKER: &str = "moving";
const GIT_RULES: &str = ".gitignore";
const STATE_FILE: &str = "state";

/// Does what is left of the move. The caller holds `lock_file`, which stays in the state folder.
pub(crate) fn finish(root: &Path, lock_file: &str) -> Result<()> {
    let (state, upper) = (root.join(STATE_FOLDER), root.join(MOUNT_UPPER));
    let (marker, upper_state) = (state.join(MARKER), upper.join(STATE_FOLDER));
    if !has_signpost(root) {
        File::create(&marker)?;
        create_private_folder(&upper)?;
        fs::create_dir_all(&upper_state)?;
        write(&upper_state.join(STATE_FILE), &fs::read(state.join(STATE_FILE))?)?;
        [&upper_state, &upper, &state, root].into_iter().try_for_each(sync)?;
        replace(&state.join(STATE_FILE), &state.join("signpost"), &signpost())?;
    }
    if !marker.try_exists()? {
        return Ok(());
    }
    let upper_name = upper.file_name().and_then(OsStr::to_str).expect("the name is a constant");
    let staying = [STATE_FILE, MARKER, lock_file, upper_name, GIT_RULES];
    let is_new = !state.join("mount").exists() && !upper.join(PRIVATE_FOLDER).exists();
    let mut originals = OriginalFolders::open(root, &marker)?;
    move_entries(&state, &upper_state, &state, &staying, &mut originals)?;
    // Both state folders must be hidden from a Git repository around them. Each command sees to the
    // inner one too.
    let _ = fs::copy(state.join(GIT_RULES), upper_state.join(GIT_RULES));
    move_entries(root, &upper, root, &[STATE_FOLDER], &mut originals)?;
    // A new mount has no work, and must not wait for what other programs have written to the disk.
    if !is_new {
        rustix::fs::syncfs(File::open(root)?).map_err(io::Error::from)?;
    }
    fs::remove_file(marker)?;
    Ok(sync(&state)?)
}

/// The mode and the time that each folder had before any attempt began to empty it.
struct OriginalFolders<'a> {
    root: &'a Path,
    /// Holds records of the form `\0MODE NANOSECONDS PATH\0`. They are not synced, as they hold no work.
    marker: File,
    recorded: HashMap<PathBuf, (u32, SystemTime)>,
}

impl<'a> OriginalFolders<'a> {
    fn open(root: &'a Path, marker: &Path) -> io::Result<Self> {
        let parse = |record: &[u8]| {
            let mut fields = record.splitn(3, |byte| *byte == b' ');
            let mut number = || str::from_utf8(fields.next()?).ok()?.parse::<u64>().ok();
            let mode = u32::try_from(number()?).ok()?;
            let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(number()?);
            Some((OsStr::from_bytes(fields.next()?).into(), (mode, time)))
        };
        let records = fs::read(marker)?;
        // A torn record may name a folder above its own, whose whole record comes earlier.
        let recorded = records.rsplit(|byte| *byte == 0).filter_map(parse).collect();
        Ok(OriginalFolders { root, marker: File::options().append(true).open(marker)?, recorded })
    }

    fn recall_or_record(
        &mut self,
        folder: &Path,
        now: &fs::Metadata,
    ) -> io::Result<(u32, SystemTime)> {
        let path = folder.strip_prefix(self.root).expect("only the root's folders are moved");
        if let Some(original) = self.recorded.get(path) {
            return Ok(*original);
        }
        let (mode, time) = (now.mode(), now.modified()?);
        let nanoseconds =
            time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos();
        let numbers = format!("\0{mode} {nanoseconds} ");
        self.marker
            .write_all(&[numbers.as_bytes(), path.as_os_str().as_bytes(), b"\0"].concat())?;
        Ok((mode, time))
    }
}

/// Moves the entries of the folder `from` into `to`, and gives `to` the owner, mode and time of `from`.
/// `shown` is the name of `from` in errors.
///
/// A folder is made anew, and the old one is removed. If it were renamed, a shell that is in it could
/// go on writing to the upper layer.
fn move_entries(
    from: &Path,
    to: &Path,
    shown: &Path,
    staying: &[&str],
    originals: &mut OriginalFolders<'_>,
) -> Result<()> {
    let failed = |cause| Error::CannotMove(shown.to_owned(), cause);
    let original = from.metadata().map_err(failed)?;
    let (mode, time) = originals.recall_or_record(shown, &original).map_err(failed)?;
    for folder in [from, to] {
        // Some build tools leave folders that nobody may write to. A failure shows at the first rename.
        let _ = fs::set_permissions(folder, PermissionsExt::from_mode(mode | 0o700));
    }
    // Paths start at these descriptors, so that they stay short however deep the tree is.
    let (source, target) = (open_folder(from).map_err(failed)?, open_folder(to).map_err(failed)?);
    let entries = fs::read_dir(path_of(&source)).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    for entry in entries.map_err(failed)? {
        let name = entry.file_name();
        if staying.iter().any(|stays| name == *stays) {
            continue;
        }
        let (old, new) = (entry.path(), path_of(&target).join(&name));
        let is_folder = entry.file_type().map_err(failed)?.is_dir();
        match new.symlink_metadata().ok() {
            None if !is_folder => fs::rename(old, new).map_err(failed)?,
            found if is_folder && found.as_ref().is_none_or(fs::Metadata::is_dir) => {
                create_private_folder(&new).map_err(failed)?;
                move_entries(&old, &new, &shown.join(name), &[], originals)?;
                // A folder that still holds something is reported like any file beneath the mount.
                let _ = fs::remove_dir(old);
            }
            // A program has saved this file after an earlier attempt had moved one of the same name.
            _ => {}
        }
    }
    // Only root can give a folder away, and only its owner can set its time.
    let _ = fchown(&target, Some(original.uid()), Some(original.gid()));
    let _ = target.set_modified(time);
    target.set_permissions(PermissionsExt::from_mode(mode)).map_err(failed)
}

/// Nobody else may look into the folder before it has its final mode.
fn create_private_folder(path: &Path) -> io::Result<()> {
    match rustix::fs::mkdir(path, Mode::RWXU) {
        Err(rustix::io::Errno::EXIST) => Ok(()),
        other => Ok(other?),
    }
}

fn open_folder(path: &Path) -> io::Result<File> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

fn path_of(folder: &File) -> PathBuf {
    format!("/proc/self/fd/{}", folder.as_raw_fd()).into()
}
