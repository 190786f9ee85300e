//! The upper layer: the private folder beneath the mount, reached through a descriptor that was opened before
//! the mount covered it.
//!
//! No path here leads through a symlink. Paths are built from inodes that are known to be folders,
//! and are used under the tree's lock.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use parking_lot::Mutex;
use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;
use trunkline_model::{ContentId, FileEntry, Mode as FileMode};

use crate::limits::SYNCS_MAX;

/// Holds the mount's own files, and is not shown in the mount.
pub(crate) const PRIVATE_FOLDER: &str = ".trunkline/mount";
const TEMPORARY_FOLDER: &str = ".trunkline/mount/tmp";
const STUB_PREFIX: &[u8] = b"\x01tl1:";
const ESCAPE_PREFIX: &[u8] = b"\x01tl0:";
const ESCAPE_FILE: &str = "escape";
/// A stub stores the index of its mode, so this order must not change.
const STUB_MODES: [FileMode; 4] =
    [FileMode::File, FileMode::Exec, FileMode::Symlink, FileMode::Gitlink];

#[derive(Clone)]
pub(crate) struct UpperLayer(Arc<OwnedFd>);

/// A file that is not in the tree yet. It is removed on drop, unless it has been renamed into the tree.
pub(crate) struct TemporaryFile {
    upper: UpperLayer,
    pub path: PathBuf,
}

/// Folders that a copy-up has changed. A program cannot know of that, so its next `fsync` syncs them.
#[derive(Default)]
pub(crate) struct UnsyncedFolders {
    pub folders: HashSet<PathBuf>,
    pub everything: bool,
}

/// The root's path is empty, and system calls need `.` instead.
pub(crate) fn or_dot(path: &Path) -> &Path {
    if path.as_os_str().is_empty() { Path::new(".") } else { path }
}

pub(crate) fn kind_of(stat: &Stat) -> FileType {
    FileType::from_raw_mode(stat.st_mode)
}

impl AsFd for UpperLayer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl UpperLayer {
    pub fn open(root: &Path) -> io::Result<Self> {
        let temporaries = root.join(TEMPORARY_FOLDER);
        let _ = std::fs::remove_dir_all(&temporaries);
        std::fs::create_dir_all(temporaries)?;
        Ok(UpperLayer(Arc::new(File::open(root)?.into())))
    }

    /// A path to one of the mount's own files that does not lead through the mount.
    pub fn private(&self, name: &str) -> PathBuf {
        self.path().join(PRIVATE_FOLDER).join(name)
    }

    /// A path to the upper folder that does not lead through the mount.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    /// Replaces one of the mount's own files, atomically and durably.
    pub fn replace_private(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.private(name);
        trunkline_durable::replace(&path, &path.with_extension("new"), bytes)
    }

    pub fn stat(&self, path: &Path) -> io::Result<Option<Stat>> {
        match fs::statat(self, or_dot(path), AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            other => Ok(Some(other?)),
        }
    }

    /// The names in a folder, each with whether it is a folder.
    pub fn list(&self, folder: &Path) -> io::Result<Vec<(OsString, bool)>> {
        let mut entries = Vec::new();
        for entry in fs::Dir::new(self.open_folder(folder)?)? {
            let entry = entry?;
            let name = OsString::from_vec(entry.file_name().to_bytes().to_vec());
            let kind = match entry.file_type() {
                FileType::Unknown => self.stat(&folder.join(&name))?.as_ref().map(kind_of),
                known => Some(known),
            };
            if name != "." && name != ".." {
                entries.push((name, kind == Some(FileType::Directory)));
            }
        }
        Ok(entries)
    }

    /// Opens a file for reading and writing, whatever its mode. The kernel has checked the mode
    /// when the program opened the file.
    pub fn open_file(&self, path: &Path) -> io::Result<File> {
        let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let open = || fs::openat(self, path, flags, Mode::empty());
        match open() {
            Err(Errno::ACCESS) => Ok(self.with_mode(path, 0o600, open)?.into()),
            other => Ok(other?.into()),
        }
    }

    pub fn open_to_read(&self, path: &Path) -> io::Result<File> {
        Ok(fs::openat(self, path, OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    pub fn set_mode(&self, path: &Path, mode: u32) -> io::Result<()> {
        Ok(fs::chmodat(self, or_dot(path), Mode::from_raw_mode(mode), AtFlags::empty())?)
    }

    pub fn make_folder(&self, path: &Path, mode: u32) -> io::Result<()> {
        self.add_despite_permissions(path, || fs::mkdirat(self, path, Mode::RWXU))?;
        self.set_mode(path, mode)
    }

    /// Runs `add` even if the folder is read-only. Only for a name that the mount shows already.
    pub fn add_despite_permissions(
        &self,
        path: &Path,
        add: impl Fn() -> Result<(), Errno>,
    ) -> io::Result<()> {
        match add() {
            Err(Errno::ACCESS) => self.with_mode(path.parent().unwrap_or(path), 0o300, add),
            other => Ok(other?),
        }
    }

    fn with_mode<T>(
        &self,
        path: &Path,
        bits: u32,
        work: impl Fn() -> Result<T, Errno>,
    ) -> io::Result<T> {
        let mode = fs::statat(self, or_dot(path), AtFlags::SYMLINK_NOFOLLOW)?.st_mode;
        self.set_mode(path, mode | bits)?;
        let outcome = work();
        self.set_mode(path, mode)?;
        Ok(outcome?)
    }

    /// Reserves a name for a temporary file, which the caller creates.
    pub fn temporary(&self) -> TemporaryFile {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let name = NEXT.fetch_add(1, Ordering::Relaxed).to_string();
        TemporaryFile { upper: self.clone(), path: Path::new(TEMPORARY_FOLDER).join(name) }
    }

    pub fn sync_folder(&self, path: &Path) -> io::Result<()> {
        Ok(fs::fsync(self.open_folder(path)?)?)
    }

    pub fn open_folder(&self, path: &Path) -> io::Result<OwnedFd> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(fs::openat(self, or_dot(path), flags, Mode::empty())?)
    }
}

/// A *stub* stands for a landed file that has been moved but not changed. It is a symlink whose target
/// encodes the file's entry. So it takes no disk block, moves with its folder in one atomic rename,
/// and stays valid whatever the base moves to.
impl UpperLayer {
    pub fn make_stub(&self, path: &Path, file: &FileEntry) -> io::Result<()> {
        self.add_despite_permissions(path, || fs::symlinkat(encode_stub(file), self, path))
    }

    /// Makes a real symlink. A target that would be taken for a stub is stored behind an escape.
    pub fn make_symlink(&self, path: &Path, target: &[u8]) -> io::Result<()> {
        let escape = decode_stub(target).map(|_| self.escape()).transpose()?;
        Ok(fs::symlinkat([&escape.unwrap_or_default(), target].concat(), self, path)?)
    }

    /// The target of a symlink that is not a stub.
    pub fn read_symlink(&self, path: &Path) -> io::Result<Vec<u8>> {
        let stored = fs::readlinkat(self, path, Vec::new())?.into_bytes();
        if !stored.starts_with(ESCAPE_PREFIX) {
            return Ok(stored);
        }
        Ok(stored.strip_prefix(&self.escape()?[..]).unwrap_or(&stored).to_vec())
    }

    /// The escape is random for each mount, so nobody can land a target that needs escaping in turn,
    /// which might then be too long to store.
    fn escape(&self) -> io::Result<Vec<u8>> {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock();
        match std::fs::read(self.private(ESCAPE_FILE)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                let random = BASE64.encode(rand::random::<[u8; 16]>());
                let escape = [ESCAPE_PREFIX, random.as_bytes()].concat();
                self.replace_private(ESCAPE_FILE, &escape).map(|()| escape)
            }
            other => other,
        }
    }

    /// The file for which `path` stands, if it is a stub.
    pub fn stub(&self, path: &Path, stat: &Stat) -> io::Result<Option<FileEntry>> {
        if kind_of(stat) != FileType::Symlink {
            return Ok(None);
        }
        Ok(decode_stub(fs::readlinkat(self, path, Vec::new())?.as_bytes()))
    }

    /// Whether there is a stub or an escaped symlink anywhere beneath a folder.
    pub fn has_encoded_symlinks(&self, top: &Path) -> io::Result<bool> {
        for (path, stored) in self.symlinks_beneath(top)? {
            if decode_stub(&stored).is_some() || self.read_symlink(&path)? != stored {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Escapes what looks like a stub beneath a folder that has none, since it was bypassed.
    pub fn escape_symlinks(&self, top: &Path) -> io::Result<()> {
        let all = self.symlinks_beneath(top)?;
        for (path, target) in all.iter().filter(|(_, target)| decode_stub(target).is_some()) {
            let escaped = self.temporary();
            self.make_symlink(&escaped.path, target)?;
            self.add_despite_permissions(path, || fs::renameat(self, &escaped.path, self, path))?;
            self.sync_folder(path.parent().unwrap_or(path))?;
        }
        Ok(())
    }

    /// The path and the stored target of each symlink beneath a folder.
    fn symlinks_beneath(&self, top: &Path) -> io::Result<Vec<(PathBuf, Vec<u8>)>> {
        let (mut symlinks, mut folders) = (Vec::new(), vec![top.to_owned()]);
        while let Some(folder) = folders.pop() {
            for (name, is_folder) in self.list(&folder)? {
                let path = folder.join(name);
                if is_folder {
                    folders.push(path);
                } else if self.stat(&path)?.is_some_and(|it| kind_of(&it) == FileType::Symlink) {
                    let target = fs::readlinkat(self, &path, Vec::new())?.into_bytes();
                    symlinks.push((path, target));
                }
            }
        }
        Ok(symlinks)
    }
}

/// Packed by hand, so that the whole target fits in the 59 bytes of an ext4 inode: the id's length,
/// the id, the size as a LEB128 number, and the mode.
fn encode_stub(file: &FileEntry) -> Vec<u8> {
    let mut entry = [&[file.content.0.len() as u8][..], &file.content.0].concat();
    let mut size = file.size;
    while size >= 0x80 {
        entry.push(size as u8 | 0x80);
        size >>= 7;
    }
    let mode = STUB_MODES.iter().position(|mode| *mode == file.mode).expect("all modes are listed");
    entry.extend([size as u8, mode as u8]);
    [STUB_PREFIX, BASE64.encode(entry).as_bytes()].concat()
}

fn decode_stub(target: &[u8]) -> Option<FileEntry> {
    let entry = BASE64.decode(target.strip_prefix(STUB_PREFIX)?).ok()?;
    let (id, rest) = entry.get(1..)?.split_first_chunk()?;
    let (mode, size) = rest.split_last()?;
    let size = size.iter().rev().fold(0, |size, byte| size << 7 | u64::from(byte & 0x7f));
    let file =
        FileEntry { content: ContentId(*id), size, mode: *STUB_MODES.get(usize::from(*mode))? };
    // Any other spelling is a real symlink's target.
    (encode_stub(&file) == target).then_some(file)
}

impl TemporaryFile {
    pub fn create(&self) -> io::Result<File> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        Ok(fs::openat(&self.upper, &self.path, flags, Mode::from_raw_mode(0o600))?.into())
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        let _ = fs::unlinkat(&self.upper, &self.path, AtFlags::empty());
    }
}

impl UnsyncedFolders {
    pub fn add(&mut self, folder: &Path) {
        self.everything |= self.folders.len() >= SYNCS_MAX;
        if !self.everything {
            self.folders.insert(folder.to_owned());
        }
    }

    pub fn sync(&self, upper: &UpperLayer) -> io::Result<()> {
        // A folder that cannot be opened has been renamed since, or removed.
        if self.everything || self.folders.iter().any(|folder| upper.sync_folder(folder).is_err()) {
            fs::syncfs(upper)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stubs stay on the disk across upgrades. This one was written by the first release.
    #[test]
    fn a_stub_keeps_its_format_and_fits_in_an_inode() {
        let file = FileEntry { content: ContentId([7; 32]), size: 300, mode: FileMode::Exec };
        assert_eq!(encode_stub(&file), b"\x01tl1:IAcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHrAIB");
        for size in [0, 127, 128, 1 << 40] {
            let stub = encode_stub(&FileEntry { size, ..file });
            assert!(stub.len() < 60 && decode_stub(&stub) == Some(FileEntry { size, ..file }));
        }
        assert_eq!(decode_stub(b"\x01tl1:AAAA"), None);
    }
}
