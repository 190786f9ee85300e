//! Writes many objects to a local folder with few disk operations, because the Raft log may share
//! the disk.
//!
//! Every file is synced before it gets its final name, so a crash cannot harm an older copy. Every
//! subfolder is synced before its objects count as stored. Batching saves work in two ways: files
//! that are created together share blocks of file system metadata, and each subfolder is synced
//! only once.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use trunkline_durable::sync;

use super::endpoints::TIMEOUT;
use super::guard::Guard;
use super::lane::Lane;
use super::{Area, Error, failure, staging};

/// Each thread writes one batch at a time. An fsync of the Raft log may wait behind all those
/// batches.
pub(super) const THREADS: usize = 8;
const BATCH_OBJECTS: usize = 32;
const BATCH_BYTES: usize = 512 << 10;

pub(super) const READ_THREADS: usize = 32;
/// As for a bucket, a node's reader learns this soon that the store does not answer.
const NODE_READ_SILENCE_MAX: Duration = Duration::from_secs(3);

/// The subfolder in which files are written before they get their names.
pub(super) const TEMPORARY: &str = "drafts";

/// A key, and the bytes to store under it.
type NewFile = (String, Bytes);

/// What a call gets on one of the folder's threads.
pub(super) struct Visit<'a> {
    /// A path to the folder.
    pub(super) path: &'a Path,
    guard: Option<&'a dyn Guard>,
    advance: &'a dyn Fn(),
}

impl Visit<'_> {
    pub(super) fn check_guard(&self) -> io::Result<()> {
        self.guard.map_or(Ok(()), |guard| guard.check_folder(self.path))
    }

    /// Starts the call's time limit again.
    pub(super) fn advance(&self) {
        (self.advance)()
    }
}

/// A folder of objects, with a subfolder for each first byte of an id.
pub(super) struct Folder {
    pub(super) path: PathBuf,
    canonical_path: Arc<OnceLock<PathBuf>>,
    guard: Option<Arc<dyn Guard>>,
    pub(super) reads: Lane,
    writes: Lane,
    /// Named values and listings must not queue behind a backlog of objects.
    named: Lane,
    /// A check must not queue behind other calls, or a busy folder would look silent.
    pub(super) checks: Lane,
    /// Whether the last write has found every subfolder that it needed.
    has_subfolders: AtomicBool,
    /// The week whose staging folder was most recently made durable.
    prepared_week: Mutex<Option<u64>>,
}

impl Folder {
    /// Opens the folder, creating it if needed. No later call creates it, because a missing folder
    /// may be an unmounted volume.
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        trunkline_auth::make_private_folder(path)?;
        (0..=u8::MAX).try_for_each(|first_byte| fs::create_dir_all(subfolder(path, first_byte)))?;
        // Only writers need the temporary folders, and a reader may lack the permission to create
        // them.
        (0..THREADS).for_each(|number| _ = fs::create_dir_all(temporary_folder(path, number)));
        let path = path.canonicalize()?;
        path.ancestors().take(2).try_for_each(sync)?;
        Ok(Folder::new(path, None))
    }

    /// Opens a folder that is used only while it passes the guard. Until then, this creates nothing.
    pub(super) fn open_guarded(path: &Path, guard: Arc<dyn Guard>) -> io::Result<Self> {
        Ok(Folder::new(std::path::absolute(path)?, Some(guard)))
    }

    /// Whether this is a node's folder, which may be a volume that comes and goes.
    pub(super) fn is_guarded(&self) -> bool {
        self.guard.is_some()
    }

    fn new(path: PathBuf, guard: Option<Arc<dyn Guard>>) -> Self {
        let read_silence_max = if guard.is_some() { NODE_READ_SILENCE_MAX } else { TIMEOUT };
        Folder {
            path,
            canonical_path: Arc::default(),
            guard,
            reads: Lane::new(READ_THREADS, read_silence_max),
            writes: Lane::new(THREADS, TIMEOUT),
            named: Lane::new(2 * THREADS, TIMEOUT),
            checks: Lane::new(THREADS, TIMEOUT),
            has_subfolders: AtomicBool::new(false),
            prepared_week: Mutex::default(),
        }
    }

    /// Runs `work` on whatever the path leads to. Every call to the file system goes through here.
    pub(super) async fn visit<T: Send + 'static>(
        &self,
        lane: &Lane,
        work: impl FnOnce(&Visit) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (given, canonical) = (self.path.clone(), self.canonical_path.clone());
        let guard = self.guard.clone();
        let outcome = lane.run(move |advance| {
            let path = match canonical.get() {
                Some(path) => path,
                None => {
                    let path = resolve(&given)?;
                    if path.is_dir()
                        && guard.as_ref().is_none_or(|it| it.check_folder(&path).is_ok())
                    {
                        trunkline_auth::make_private_folder(&path)?;
                    }
                    canonical.get_or_init(|| path)
                }
            };
            work(&Visit { path, guard: guard.as_deref(), advance })
        });
        outcome.await.map_err(|cause| {
            let path = self.canonical_path.get().unwrap_or(&self.path);
            Error::Unavailable(format!("cannot use {}: {cause}", path.display()))
        })
    }

    /// Like [`Self::visit`], for work that must not take whatever lies beneath a mount point for the store.
    async fn visit_guarded<T: Send + 'static>(
        &self,
        lane: &Lane,
        work: impl FnOnce(&Visit) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let while_guarded = |visit: &Visit| {
            visit.check_guard()?;
            let outcome = work(visit)?;
            visit.check_guard().map(|()| outcome)
        };
        self.visit(lane, while_guarded).await.inspect_err(failure::report)
    }

    pub(super) async fn check_guard(&self) -> Result<(), Error> {
        self.visit(&self.checks, |visit| visit.check_guard()).await
    }

    pub(super) async fn put_all(&self, area: Area, files: Vec<NewFile>) -> Result<(), Error> {
        if let Area::Staging(week) = area
            && *self.prepared_week.lock() != Some(week)
        {
            self.visit_guarded(&self.writes, move |visit| make_week_folder(visit.path, week))
                .await?;
            *self.prepared_week.lock() = Some(week);
        }
        let touched = files.iter().filter_map(|(key, _)| Some(key.rsplit_once('/')?.0.to_owned()));
        let touched = Vec::from_iter(BTreeSet::from_iter(touched));
        let written = self.run_on_threads(batches(files), write_files).await;
        // The week's folder may have been deleted, so the next put makes it again.
        written.inspect_err(|_| *self.prepared_week.lock() = None)?;
        let batches = touched.chunks(BATCH_OBJECTS).map(<[_]>::to_vec).collect();
        self.run_on_threads(batches, |path, batch| {
            batch.iter().try_for_each(|subfolder| sync(&path.join(subfolder)))
        })
        .await
    }

    pub(super) async fn get_named(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let name = name.to_owned();
        let read = move |visit: &Visit| match fs::read(visit.path.join(name)) {
            Err(cause) if cause.kind() == io::ErrorKind::IsADirectory => Ok(None),
            found => if_present(found.map(Bytes::from)),
        };
        self.visit_guarded(&self.named, read).await
    }

    pub(super) async fn put_named(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let name = PathBuf::from(name);
        self.visit_guarded(&self.named, move |visit| write_named(visit.path, &name, &bytes)).await
    }

    /// Creates an empty file, and the folders above it, each with the owner of its parent.
    pub(super) async fn create_for_owner(&self, name: &str) -> Result<(), Error> {
        let name = PathBuf::from(name);
        let create = move |visit: &Visit| {
            let file = visit.path.join(name);
            let missing = Vec::from_iter(file.ancestors().take_while(|path| !path.exists()));
            for path in missing.into_iter().rev() {
                let parent = path.parent().expect("the root exists");
                if path == file {
                    File::create_new(path)?.sync_all()?;
                } else if path == visit.path {
                    trunkline_auth::make_private_folder(path)?;
                } else {
                    make_folder(path)?;
                }
                // Only root may give a file away. Any other user who can write here is the nodes' own.
                let owner = parent.metadata()?;
                lchown(path, Some(owner.uid()), Some(owner.gid())).ok();
                sync(parent)?;
            }
            Ok(())
        };
        self.visit_guarded(&self.named, create).await
    }

    pub(super) async fn delete_named(&self, name: &str) -> Result<(), Error> {
        let name = name.to_owned();
        self.visit_guarded(&self.named, move |visit| delete_file(visit.path, &name)).await
    }

    /// The names in a subfolder, without the general client's temporary files.
    pub(super) async fn list(&self, subfolder: &str) -> Result<Vec<String>, Error> {
        let subfolder = subfolder.to_owned();
        let list = move |visit: &Visit| names_in(visit, &visit.path.join(subfolder));
        let mut names = self.visit_guarded(&self.named, list).await?;
        names.retain(|name| !name.contains('#'));
        Ok(names)
    }

    /// Deletes these objects of a week, and the week's folder unless it holds other files.
    pub(super) async fn delete_staged(&self, week: u64, names: Vec<String>) -> Result<(), Error> {
        let delete = move |visit: &Visit| {
            let folder = week_folder(visit.path, week);
            for name in names {
                if_present(fs::remove_file(folder.join(name)))?;
                visit.advance();
            }
            fs::remove_dir(folder).ok();
            Ok(())
        };
        self.visit_guarded(&self.named, delete).await
    }

    /// Runs `work` on each batch. It never retries, because a second fsync can succeed although the
    /// data of the first was lost.
    pub(super) async fn run_on_threads<T: Send + 'static>(
        &self,
        batches: Vec<Vec<T>>,
        work: impl Fn(&Path, &[T]) -> io::Result<()> + Copy + Send + 'static,
    ) -> Result<(), Error> {
        if self.is_guarded() && !batches.is_empty() {
            let was_whole = self.has_subfolders.load(Ordering::Relaxed);
            self.visit_guarded(&self.writes, move |visit| make_subfolders(visit, was_whole))
                .await?;
            self.has_subfolders.store(true, Ordering::Relaxed);
        }
        let one =
            |batch: Vec<T>| self.visit_guarded(&self.writes, move |visit| work(visit.path, &batch));
        let written = stream::iter(batches).map(one).buffer_unordered(THREADS).try_collect().await;
        Result::inspect_err(written, |_| self.has_subfolders.store(false, Ordering::Relaxed))
    }
}

/// Gives `None` if the file or the folder does not exist.
pub(super) fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// The names in a folder. One that does not exist has none.
pub(super) fn names_in(visit: &Visit, folder: &Path) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(folder) {
        Err(cause) if cause.kind() == io::ErrorKind::NotADirectory => None,
        entries => if_present(entries)?,
    };
    let mut names = Vec::new();
    for entry in entries.into_iter().flatten() {
        names.extend(entry?.file_name().into_string());
        visit.advance();
    }
    Ok(names)
}

pub(super) fn delete_file(store: &Path, key: &str) -> io::Result<()> {
    let (path, mut count) = (store.join(key), 0);
    // The general client writes to `KEY#1`, or to the next free number, and a crash leaves that file.
    while if_present(fs::remove_file(store.join(format!("{key}#{}", count + 1))))?.is_some() {
        count += 1;
    }
    match if_present(fs::remove_file(&path))?.is_some() || count > 0 {
        true => sync(path.parent().expect("it is inside the store")),
        false => Ok(()),
    }
}

/// The canonical form of an absolute path whose last elements may not exist yet.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    path.canonicalize().or_else(|cause| match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => Ok(resolve(parent)?.join(name)),
        _ => Err(cause),
    })
}

fn subfolder(path: &Path, first_byte: u8) -> PathBuf {
    path.join(format!("{first_byte:02x}"))
}

pub(super) fn temporary_folder(path: &Path, number: usize) -> PathBuf {
    path.join(format!("{TEMPORARY}/{number}"))
}

fn week_folder(path: &Path, week: u64) -> PathBuf {
    path.join(staging::PREFIX).join(week.to_string())
}

/// An operator may replace a lost store under a running node with a folder that has only its label.
fn make_subfolders(visit: &Visit, was_whole: bool) -> io::Result<()> {
    let path = visit.path;
    // The temporary folders come last, so the others are durable before any thread uses them.
    if was_whole && temporary_folder(path, THREADS - 1).is_dir() {
        return Ok(());
    }
    for first_byte in 0..=u8::MAX {
        make_folder(&subfolder(path, first_byte))?;
        visit.advance();
    }
    make_inside(path, Path::new(TEMPORARY))?;
    (0..THREADS).try_for_each(|number| make_folder(&temporary_folder(path, number)))
}

fn make_folder(folder: &Path) -> io::Result<()> {
    match fs::create_dir(folder) {
        Err(cause) if cause.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        outcome => outcome,
    }
}

fn make_week_folder(path: &Path, week: u64) -> io::Result<()> {
    make_inside(path, &Path::new(staging::PREFIX).join(week.to_string()))
}

fn make_inside(path: &Path, subfolders: &Path) -> io::Result<()> {
    // `create_dir_all` would also make the store's own folder, which may be an unmounted volume.
    let mut folder = path.to_owned();
    for name in subfolders {
        folder.push(name);
        make_folder(&folder)?;
        sync(folder.parent().expect("it is inside the store"))?;
    }
    Ok(())
}

pub(super) fn write_named(path: &Path, name: &Path, bytes: &[u8]) -> io::Result<()> {
    let subfolders = name.parent().expect("a name is not empty");
    make_inside(path, subfolders)?;
    let temporary = temporary_folder(path, 0);
    [&path.join(TEMPORARY), &temporary].into_iter().try_for_each(|folder| make_folder(folder))?;
    let file = tempfile::Builder::new().make_in(temporary, |name| File::create_new(name))?;
    trunkline_durable::replace(&path.join(name), file.path(), bytes)
}

fn batches(files: Vec<NewFile>) -> Vec<Vec<NewFile>> {
    let (mut batches, mut bytes) = (Vec::<Vec<NewFile>>::new(), 0);
    for file in files {
        if batches.last().is_none_or(|batch| batch.len() >= BATCH_OBJECTS || bytes >= BATCH_BYTES) {
            batches.push(Vec::new());
            bytes = 0;
        }
        bytes += file.1.len();
        batches.last_mut().expect("one was just added").push(file);
    }
    batches
}

/// Writes, syncs and renames a file for each object. The caller must still sync the subfolders.
fn write_files(path: &Path, objects: &[NewFile]) -> io::Result<()> {
    // Files created in one folder are adjacent on the disk. Threads use different folders to avoid
    // lock contention.
    static NEXT_FOLDER: AtomicUsize = AtomicUsize::new(0);
    let temporary = temporary_folder(path, NEXT_FOLDER.fetch_add(1, Ordering::Relaxed) % THREADS);
    let mut files = Vec::with_capacity(objects.len());
    for (_, bytes) in objects {
        let mut file =
            tempfile::Builder::new().make_in(&temporary, |name| File::create_new(name))?;
        file.as_file_mut().write_all(bytes)?;
        files.push(file);
    }
    // This starts the writes without waiting, so the first fsync does most of the others' work.
    files.iter().for_each(|file| _ = fadvise(file, 0, None, Advice::DontNeed));
    files.iter().rev().try_for_each(|file| file.as_file().sync_all())?;

    // The kernel renames across folders one file at a time. Waiting here keeps threads from
    // spinning in the kernel.
    static MOVING: Mutex<()> = Mutex::new(());
    let _moving = MOVING.lock();
    for (file, (key, _)) in files.into_iter().zip(objects) {
        file.persist(path.join(key))?;
    }
    Ok(())
}
