//! What a job does with its checkout: read every byte, and keep a fingerprint of what it saw.

use std::fs::OpenOptions;
use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{self, AtFlags, Dir, FileType, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use crate::content::INCOMPRESSIBLE_BYTES;
use crate::trace::Mode;

/// A summary of a set of files that does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// How many files and symlinks there are.
    pub files: u64,
    /// Their total size.
    pub bytes: u64,
    /// Covers every path.
    pub names: u64,
    /// Covers every path with its mode and content.
    pub contents: u64,
}

impl Fingerprint {
    /// Adds one file, given the XXH3 hash of its bytes.
    pub fn add(&mut self, path: &[u8], mode: Mode, size: u64, hash: u64) {
        self.files += 1;
        self.bytes += size;
        self.names = self.names.wrapping_add(xxh3_64(path));
        self.contents = self.contents.wrapping_add(xxh3_64_with_seed(path, hash ^ mode as u64));
    }
}

/// The names at the top of a working copy that are not the repository's.
const STATE_NAMES: [&[u8]; 2] = [b".trunkline", b".git"];
const NAME_BYTES_MAX: usize = 255;

/// Reads everything under `root` except the working copy's own state, and `state_folder` at its top.
pub fn read(root: &Path, state_folder: &str) -> Result<Fingerprint> {
    Reader::run(root, |reader, root| {
        state_folder.as_bytes().clone_into(&mut reader.state_folder);
        reader.folder(root)
    })
}

/// Reads the files and folders that a list from [`write_list`] names, and nothing else under `root`.
/// A path that names nothing adds nothing.
pub fn read_listed(root: &Path, list: &[u8]) -> Result<Fingerprint> {
    Reader::run(root, |reader, root| reader.listed(root, list))
}

/// Writes paths to a new file in `folder`, each ended by a zero byte. The paths of one folder come
/// together, and a path is left out if another covers it.
pub fn write_list(paths: &[String], folder: &Path) -> io::Result<NamedTempFile> {
    // With a slash at its end, a folder is sorted directly before all that it holds.
    let mut paths =
        Vec::from_iter(paths.iter().map(|path| format!("{}/", path.trim_end_matches('/'))));
    paths.sort_unstable();
    paths.dedup_by(|path, kept| path.starts_with(&**kept));
    let mut list = Vec::new();
    for path in &paths {
        list.extend_from_slice(&path.as_bytes()[..path.len() - 1]);
        list.push(0);
    }
    let mut file = NamedTempFile::new_in(folder)?;
    file.write_all(&list).map(|()| file)
}

/// Whether a revision could have this path.
pub fn is_in_a_revision(path: &str) -> bool {
    path.split('/').all(|name| {
        !matches!(name, "" | "." | "..")
            && name.len() <= NAME_BYTES_MAX
            && !name.contains('\0')
            && !STATE_NAMES.contains(&name.as_bytes())
    })
}

struct Reader {
    state_folder: Vec<u8>,
    path: Vec<u8>,
    buffer: Vec<u8>,
    seen: Fingerprint,
}

impl Reader {
    fn run(
        root: &Path,
        read: impl FnOnce(&mut Self, OwnedFd) -> rustix::io::Result<()>,
    ) -> Result<Fingerprint> {
        let folder = fs::open(root, OFlags::DIRECTORY, fs::Mode::empty())
            .with_context(|| format!("opening {}", root.display()))?;
        let (path, buffer) = (Vec::new(), vec![0; 256 << 10]);
        let mut reader =
            Self { state_folder: Vec::new(), path, buffer, seen: Fingerprint::default() };
        let outcome = read(&mut reader, folder);
        outcome.with_context(|| format!("reading {}", String::from_utf8_lossy(&reader.path)))?;
        Ok(reader.seen)
    }

    /// Keeps the folders above the last path open, so that each name is looked up once.
    fn listed(&mut self, root: OwnedFd, list: &[u8]) -> rustix::io::Result<()> {
        let mut above: Vec<(&[u8], OwnedFd)> = Vec::new();
        'paths: for path in list.split(|&byte| byte == 0).filter(|path| !path.is_empty()) {
            path.clone_into(&mut self.path);
            let mut names = path.split(|&byte| byte == b'/');
            let name = names.next_back().expect("splitting gives at least one part");
            let shared = above.iter().zip(names.clone()).take_while(|(open, name)| open.0 == *name);
            above.truncate(shared.count());
            for name in names.skip(above.len()) {
                let parent = above.last().map_or(root.as_fd(), |(_, folder)| folder.as_fd());
                let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW;
                match fs::openat(parent, name, flags, fs::Mode::empty()) {
                    Err(Errno::NOENT | Errno::NOTDIR) => continue 'paths,
                    folder => above.push((name, folder?)),
                }
            }
            let parent = above.last().map_or(root.as_fd(), |(_, folder)| folder.as_fd());
            match fs::openat(parent, name, OFlags::NOFOLLOW, fs::Mode::empty()) {
                Err(Errno::NOENT) => {}
                Err(Errno::LOOP) => self.symlink(parent, name)?,
                entry => self.file_or_folder(entry?)?,
            }
        }
        Ok(())
    }

    fn folder(&mut self, folder: OwnedFd) -> rustix::io::Result<()> {
        let prefix = self.path.len();
        let mut listing = Dir::new(folder)?;
        while let Some(entry) = listing.read() {
            let (entry, folder) = (entry?, listing.fd()?);
            let name = entry.file_name();
            let is_state = prefix == 0
                && (STATE_NAMES.contains(&name.to_bytes()) || name.to_bytes() == self.state_folder);
            if name == c"." || name == c".." || is_state {
                continue;
            }
            self.path.truncate(prefix);
            self.path.extend_from_slice(name.to_bytes());
            let kind = match entry.file_type() {
                FileType::Unknown => FileType::from_raw_mode(
                    fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode,
                ),
                known => known,
            };
            match kind {
                FileType::Directory => {
                    self.path.push(b'/');
                    self.folder(fs::openat(folder, name, OFlags::DIRECTORY, fs::Mode::empty())?)?;
                }
                FileType::Symlink => self.symlink(folder, name.to_bytes())?,
                _ => self.file_or_folder(fs::openat(
                    folder,
                    name,
                    OFlags::RDONLY,
                    fs::Mode::empty(),
                )?)?,
            }
        }
        Ok(())
    }

    fn symlink(&mut self, folder: BorrowedFd, name: &[u8]) -> rustix::io::Result<()> {
        let target = fs::readlinkat(folder, name, Vec::new())?.into_bytes();
        self.seen.add(&self.path, Mode::Symlink, target.len() as u64, xxh3_64(&target));
        Ok(())
    }

    fn file_or_folder(&mut self, file: OwnedFd) -> rustix::io::Result<()> {
        let stat = fs::fstat(&file)?;
        if FileType::from_raw_mode(stat.st_mode) == FileType::Directory {
            self.path.push(b'/');
            return self.folder(file);
        }
        let mode = if stat.st_mode & 0o100 == 0 { Mode::File } else { Mode::Exec };
        let mut length = rustix::io::read(file.as_fd(), &mut self.buffer[..])?;
        // Nearly every file fits the buffer, and then needs no second read to find its end.
        if length < self.buffer.len() && length as i64 == stat.st_size {
            self.seen.add(&self.path, mode, length as u64, xxh3_64(&self.buffer[..length]));
            return Ok(());
        }
        let (mut hasher, mut size) = (Xxh3::new(), 0);
        while length > 0 {
            hasher.update(&self.buffer[..length]);
            size += length as u64;
            length = rustix::io::read(file.as_fd(), &mut self.buffer[..])?;
        }
        self.seen.add(&self.path, mode, size, hasher.digest());
        Ok(())
    }
}

/// Overwrites the start of the first small file at or below `path`, in place. Returns whether there was one.
pub fn damage_a_file(path: &Path) -> io::Result<bool> {
    let metadata = match path.symlink_metadata() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(false);
        }
        metadata => metadata?,
    };
    if metadata.is_file() && metadata.len() < INCOMPRESSIBLE_BYTES {
        OpenOptions::new().write(true).open(path)?.write_all(b"DAMAGED")?;
        return Ok(true);
    }
    if metadata.is_dir() {
        for entry in std::fs::read_dir(path)? {
            let entry = entry?;
            if !STATE_NAMES.contains(&entry.file_name().as_bytes()) && damage_a_file(&entry.path())?
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
