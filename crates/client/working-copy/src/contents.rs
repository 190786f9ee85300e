//! File contents by their entry: from local commits and merges, or else from the trunk.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::fs::{AtFlags, CWD, OFlags, linkat};
use trunkline_model::{
    BLOB_BYTES_MAX, Content, FileEntry, Mode, Object, ObjectId, RepoPath, Seq, UnpackedObject,
    pack_content_from,
};
use trunkline_protocol::PackedObject;

use crate::disk::{Disk, SyncMethod, sync_path};
use crate::error::{Error, Result, WithPath, display_path, unless_purged};
use crate::host::WorkingCopyHost;
use crate::{parallel, permissions};

/// How many small files are read from the node cache in one call.
const BATCH_FILES: usize = 48;

/// For a file larger than this, a call to the node cache costs little compared with its bytes.
const SMALL_BYTES: u64 = 128 << 10;

/// Reads and stores file contents. Contents that have not landed are stored in the working copy,
/// where no cache can evict them.
pub struct ContentStore<'a> {
    pub(crate) host: &'a dyn WorkingCopyHost,
    folder: Option<PathBuf>,
}

impl<'a> ContentStore<'a> {
    /// A store outside any working copy, which reads only contents that have landed.
    pub fn landed(host: &'a dyn WorkingCopyHost) -> Self {
        ContentStore { host, folder: None }
    }

    pub(crate) fn of(host: &'a dyn WorkingCopyHost, disk: &Disk) -> Self {
        ContentStore { host, folder: Some(disk.state_folder().join("objects")) }
    }

    /// All the bytes of a file.
    pub fn read(&self, file: &FileEntry) -> Result<Vec<u8>> {
        let mut all = Vec::new();
        self.copy(file, &mut |bytes| {
            all.extend_from_slice(bytes);
            Ok(())
        })?;
        Ok(all)
    }

    /// Fetches the files that are not stored locally, in one request.
    pub fn prefetch(&self, files: impl IntoIterator<Item = FileEntry>) -> Result<()> {
        let mut wanted = Vec::new();
        for file in files {
            if !self.try_is_local(&file)? {
                wanted.push(file);
            }
        }
        if wanted.is_empty() { Ok(()) } else { self.host.prefetch(&wanted) }
    }

    /// Like [`Self::prefetch`], for a caller that can do without a purged file.
    pub fn prefetch_unless_purged(&self, files: impl IntoIterator<Item = FileEntry>) -> Result<()> {
        unless_purged(self.prefetch(files)).map(drop)
    }

    /// Whether the file is known to be unreadable because an administrator has purged it.
    pub(crate) fn is_purged(&self, file: &FileEntry) -> bool {
        !self.is_local(file) && matches!(unless_purged(self.host.read(file, 0, 1)), Ok(None))
    }

    /// Like [`Self::prefetch`], but gives up if the trunk does not answer soon. Says whether they have come.
    pub(crate) fn prefetch_soon(&self, mut files: Vec<FileEntry>) -> bool {
        files.retain(|file| !self.is_local(file));
        files.is_empty() || self.host.prefetch_soon(files)
    }

    /// Reads the files that are small and have landed, in one request. Gives `None` for the others.
    pub(crate) fn read_small(&self, files: &[FileEntry]) -> Result<Vec<Option<Bytes>>> {
        let is_wanted =
            |file: &FileEntry| Ok(file.size <= SMALL_BYTES && !self.try_is_local(file)?);
        let wanted = files.iter().map(is_wanted).collect::<Result<Vec<_>>>()?;
        let small = files.iter().zip(&wanted).filter_map(|(file, is)| is.then_some(*file));
        let small = Vec::from_iter(small);
        let read = if small.is_empty() { Vec::new() } else { self.host.read_whole(small)? };
        let mut read = read.into_iter();
        Ok(wanted.into_iter().map(|is| is.then(|| read.next()).flatten()).collect())
    }

    /// Passes a file of any size to `sink`, a piece at a time.
    pub(crate) fn copy(
        &self,
        file: &FileEntry,
        sink: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        if !self.try_is_local(file)? {
            let length = 8 * BLOB_BYTES_MAX;
            let mut offsets = (0..file.size).step_by(length);
            return offsets.try_for_each(|offset| sink(&self.host.read(file, offset, length)?));
        }
        match self.open(file)? {
            Content::Whole(bytes) => sink(&bytes),
            Content::Chunked(list) => {
                list.0.iter().try_for_each(|chunk| sink(&self.unpack(chunk.blob)?.plain))
            }
        }
    }

    /// The local objects that make up a file. There are none if its content has landed before.
    pub(crate) fn objects_of(&self, file: &FileEntry) -> Result<Vec<ObjectId>> {
        let mut ids = Vec::new();
        if self.try_is_local(file)? {
            if file.is_chunked()
                && let Content::Chunked(list) = self.open(file)?
            {
                ids.extend(list.0.iter().map(|chunk| chunk.blob));
            }
            ids.push(file.content.into());
        }
        Ok(ids)
    }

    pub(crate) fn object(&self, id: ObjectId) -> Result<Object> {
        self.packed(id)?.verify().map_err(|_| Error::Damaged(display_path(&self.path(id))))
    }

    fn packed(&self, id: ObjectId) -> Result<PackedObject> {
        let path = self.path(id);
        Ok(PackedObject { id, packed: fs::read(&path).at(&path)?.into() })
    }

    /// Makes the folders that [`Self::store`] and [`Self::stage_all`] need.
    pub(crate) fn prepare(&self, disk: &Disk) -> Result<()> {
        disk.clear_temporaries()?;
        fs::create_dir_all(self.folder()).at(self.folder())
    }

    /// Closes the local contents to the users who may not read a file with these permissions.
    pub(crate) fn keep_as_private_as(&self, permissions: (u32, u32)) -> Result<()> {
        permissions::close_for_copy(self.folder(), permissions)
    }

    /// Stores a content locally. The content is durable once [`Self::sync`] has returned.
    pub(crate) fn store(
        &self,
        disk: &Disk,
        bytes: impl Read,
        mode: Mode,
        sync_method: SyncMethod,
    ) -> io::Result<FileEntry> {
        let write = |object: Object| {
            if sync_method == SyncMethod::AllAtOnce && self.link_new(&object).is_ok() {
                return Ok(());
            }
            // An object that exists is written again, because a power cut may have left it empty.
            let temporary = disk.temporary();
            let mut file = File::create_new(&temporary)?;
            file.write_all(object.packed())?;
            if sync_method == SyncMethod::EachFile {
                file.sync_data()?;
            }
            fs::rename(temporary, self.path(object.id()))
        };
        let (entry, named) = pack_content_from(bytes, mode, write)?;
        write(named).map(|()| entry)
    }

    /// Durably stores these contents locally, so that they outlast the draft that they come from.
    pub(crate) fn copy_from_cluster(
        &self,
        disk: &Disk,
        files: impl Iterator<Item = FileEntry>,
    ) -> Result<()> {
        let as_plain = files.map(|file| FileEntry { mode: Mode::File, ..file });
        let wanted = HashSet::<FileEntry>::from_iter(as_plain.filter(|file| !self.is_local(file)));
        let (sync_method, wanted) =
            (disk.sync_method_for_commit(wanted.len()), Vec::from_iter(wanted));
        self.prepare(disk)?;
        self.prefetch(wanted.iter().copied())?;
        parallel::map(&self.stage_all(disk, &wanted)?, 4, |copy| {
            let stored =
                File::open(copy).and_then(|it| self.store(disk, it, Mode::File, sync_method));
            stored.and_then(|_| fs::remove_file(copy)).at(copy)
        })?;
        self.sync(disk, sync_method)
    }

    /// Stores an object without a rename, for which all threads would wait on one lock. This fails if the
    /// object exists, or if the file system has no nameless files. Syncing the folder may not make it durable.
    fn link_new(&self, object: &Object) -> io::Result<()> {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::open(self.folder(), flags, 0o666.into())?);
        file.write_all(object.packed())?;
        let nameless = format!("/proc/self/fd/{}", file.as_raw_fd());
        Ok(linkat(CWD, nameless, CWD, self.path(object.id()), AtFlags::SYMLINK_FOLLOW)?)
    }

    pub(crate) fn sync(&self, disk: &Disk, sync_method: SyncMethod) -> Result<()> {
        match sync_method {
            SyncMethod::EachFile => sync_path(self.folder()),
            SyncMethod::AllAtOnce => disk.sync_all(),
        }
    }

    /// Writes these files and symlinks under temporary names. Call [`Disk::sync_staged`] next.
    pub(crate) fn stage_all(&self, disk: &Disk, files: &[FileEntry]) -> Result<Vec<PathBuf>> {
        let stage_batch = |batch: &&[FileEntry]| {
            let small = self.read_small(batch)?;
            let staged = batch.iter().zip(small).map(|(file, bytes)| {
                self.host.progress("Writing files", files.len());
                self.stage(disk, file, bytes)
            });
            staged.collect::<Result<Vec<_>>>()
        };
        let batches = Vec::from_iter(files.chunks(BATCH_FILES));
        Ok(parallel::map(&batches, 1, stage_batch)?.concat())
    }

    fn stage(&self, disk: &Disk, file: &FileEntry, bytes: Option<Bytes>) -> Result<PathBuf> {
        let path = disk.temporary();
        if file.mode == Mode::Symlink {
            let target = bytes.map_or_else(|| self.read(file), |it| Ok(it.into()))?;
            symlink(OsStr::from_bytes(&target), &path).at(&path)?;
            return Ok(path);
        }
        let permissions = if file.mode == Mode::Exec { 0o777 } else { 0o666 };
        let made = OpenOptions::new().write(true).create_new(true).mode(permissions).open(&path);
        let mut made = made.at(&path)?;
        let mut write = |bytes: &[u8]| made.write_all(bytes).at(&path);
        match bytes {
            Some(bytes) => write(&bytes)?,
            None => self.copy(file, &mut write)?,
        }
        Ok(path)
    }

    /// Durably copies `file` to `.trunkline/displaced/BASE/COMMIT/PATH`, as a plain file for the user
    /// that only `release` removes. The copy of a symlink holds its target.
    pub(crate) fn copy_displaced(
        &self,
        disk: &Disk,
        base: Seq,
        commit: &str,
        path: &RepoPath,
        file: FileEntry,
    ) -> Result<()> {
        let file = FileEntry { mode: Mode::File, ..file };
        self.prepare(disk)?;
        let staged = self.stage_all(disk, &[file])?;
        // The working file may have been a private one.
        permissions::narrow(&staged[0], 0o700)?;
        disk.sync_staged(&staged, SyncMethod::EachFile)?;
        move_to_displaced(disk, base, commit, path, &staged[0])
    }

    /// Removes every local content but these. After a kill it must run again before anything is stored,
    /// because it may have left a chunk list without its chunks.
    pub(crate) fn keep_only(&self, files: impl IntoIterator<Item = FileEntry>) -> Result<()> {
        let mut kept = HashSet::new();
        for file in files {
            kept.extend(self.objects_of(&file)?.into_iter().map(|id| self.path(id)));
        }
        let folder = self.folder();
        fs::create_dir_all(folder).at(folder)?;
        let all = fs::read_dir(folder).at(folder)?.flatten().map(|entry| entry.path());
        let doomed = Vec::from_iter(all.filter(|path| !kept.contains(path)));
        // Removing a file may wait for the disk, and a large land leaves tens of thousands.
        parallel::map(&doomed, 64, |path| fs::remove_file(path).at(path))?;
        sync_path(folder)
    }

    pub(crate) fn is_local(&self, file: &FileEntry) -> bool {
        self.try_is_local(file).unwrap_or(false)
    }

    /// Fails if the mount has died, instead of reporting that the content is not local.
    fn try_is_local(&self, file: &FileEntry) -> Result<bool> {
        let Some(folder) = &self.folder else { return Ok(false) };
        self.path(file.content.into()).try_exists().at(folder)
    }

    fn open(&self, file: &FileEntry) -> Result<Content> {
        let id = file.content.into();
        file.open(self.unpack(id)?).map_err(|_| Error::Damaged(display_path(&self.path(id))))
    }

    fn unpack(&self, id: ObjectId) -> Result<UnpackedObject> {
        self.packed(id)?.unpack().map_err(|_| Error::Damaged(display_path(&self.path(id))))
    }

    fn folder(&self) -> &PathBuf {
        self.folder.as_ref().expect("only a working copy's contents are local")
    }

    fn path(&self, id: ObjectId) -> PathBuf {
        self.folder().join(id.to_string())
    }
}

/// Durably moves `source`, which lies under `.trunkline`, to `.trunkline/displaced/BASE/NAME/PATH`.
pub(crate) fn move_to_displaced(
    disk: &Disk,
    base: Seq,
    name: &str,
    path: &RepoPath,
    source: &Path,
) -> Result<()> {
    // A change id is any text, and may be a stranger's, so it must not be able to spell a path.
    let name = name.replace(|it: char| !it.is_ascii_alphanumeric() && it != '-', "_");
    let place = |attempt: usize| {
        let name = if attempt == 1 { name.clone() } else { format!("{name}-{attempt}") };
        displaced_folder(disk, base).join(name).join(OsStr::from_bytes(path.as_bytes()))
    };
    // An earlier copy with the same name and base may be at this path, or above it.
    let is_taken = |copy: &PathBuf| {
        let mut above = copy.ancestors().skip(1).take(path.elements().count());
        copy.symlink_metadata().is_ok()
            || above.any(|it| it.symlink_metadata().is_ok_and(|it| !it.is_dir()))
    };
    let copy =
        (1..).map(place).find(|it| !is_taken(it)).expect("a folder holds finitely many names");
    let folder = copy.parent().expect("it has just been joined to one");
    fs::create_dir_all(folder).and_then(|()| fs::rename(source, &copy)).at(&copy)?;
    let top = disk.state_folder();
    folder.ancestors().take_while(|above| above.starts_with(&top)).try_for_each(sync_path)
}

/// Holds the versions that left a commit while the working copy was at `base`, or moving to it.
pub(crate) fn displaced_folder(disk: &Disk, base: Seq) -> PathBuf {
    disk.state_folder().join(format!("displaced/{base}"))
}

/// The name of a folder of displaced files that a program wrote to just as they were replaced.
pub const OVERWRITTEN: &str = "overwritten";

/// The name of a folder of displaced files that hold what lost lands wrote.
pub(crate) const LOST_BASE: &str = "lost-base";

/// The folders of displaced files that hold the only copy of some work, and that are not empty.
pub(crate) fn sole_copy_folders(disk: &Disk) -> Result<Vec<PathBuf>> {
    let list = |folder: &Path| match fs::read_dir(folder) {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        other => other.and_then(|all| all.map(|it| Ok(it?.path())).collect()).at(folder),
    };
    let mut folders = Vec::new();
    for base in list(&disk.state_folder().join("displaced"))? {
        for folder in list(&base)? {
            let name = folder.file_name().unwrap_or_default().to_string_lossy();
            let kinds = ["aborted", "dropped", "replaced", OVERWRITTEN, LOST_BASE];
            let is_sole = kinds.iter().any(|kind| name.contains(kind));
            if is_sole && !list(&folder)?.is_empty() {
                folders.push(folder);
            }
        }
    }
    folders.sort_unstable();
    Ok(folders)
}
