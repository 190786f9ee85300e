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
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use trunkline_durable::sync;
use trunkline_model::Object;

use super::endpoints::TIMEOUT;
use super::mark::Mark;
use super::{Area, Error, FOUNDERS, failure, staging};

/// Each thread writes one batch at a time. An fsync of the Raft log may wait behind all those
/// batches.
pub(super) const THREADS: usize = 8;
const BATCH_OBJECTS: usize = 32;
const BATCH_BYTES: usize = 512 << 10;

/// A folder of objects, with a subfolder for each first byte of an id.
pub(super) struct Folder {
    pub(super) path: PathBuf,
    pub(super) mark: Mark,
    threads: Arc<Semaphore>,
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
        Ok(Folder::new(path, Mark::default()))
    }

    /// Opens a trunk's folder, which is used only while it has its mark. Without the mark, this
    /// creates nothing.
    pub(super) fn open_marked(path: &Path) -> io::Result<Self> {
        let path = match path.join(FOUNDERS).is_dir() {
            true => Folder::open(path)?.path,
            false => resolve(&std::path::absolute(path)?)?,
        };
        let mark = Mark::of_store(&path);
        Ok(Folder::new(path, mark))
    }

    fn new(path: PathBuf, mark: Mark) -> Self {
        let (threads, prepared_week) = (Arc::new(Semaphore::new(THREADS)), Mutex::default());
        Folder { path, mark, threads, prepared_week }
    }

    pub(super) async fn check_mark(&self) -> Result<(), Error> {
        let mark = self.mark.clone();
        let check = tokio::task::spawn_blocking(move || mark.check());
        let checked = async { timeout(TIMEOUT, check).await?? };
        checked.await.map_err(|cause: io::Error| Error::Unavailable(cause.to_string()))
    }

    pub(super) async fn put_all(&self, area: Area, objects: Vec<Object>) -> Result<(), Error> {
        let write = move |path: &Path, batch: &[Object]| write_files(path, area, batch);
        if let Area::Staging(week) = area {
            let once = || vec![vec![week]];
            if *self.prepared_week.lock() != Some(week) {
                self.run_on_threads(once(), |path, week| make_week_folder(path, week[0])).await?;
                *self.prepared_week.lock() = Some(week);
            }
            let written = self.run_on_threads(batches(objects), write).await;
            // The folder may have been deleted, so the next put makes it again.
            written.inspect_err(|_| *self.prepared_week.lock() = None)?;
            return self
                .run_on_threads(once(), |path, week| sync(&week_folder(path, week[0])))
                .await;
        }
        let touched: BTreeSet<u8> = objects.iter().map(|object| object.id().0[0]).collect();
        self.run_on_threads(batches(objects), write).await?;
        let touched = Vec::from_iter(touched);
        let batches = touched.chunks(BATCH_OBJECTS).map(<[u8]>::to_vec).collect();
        self.run_on_threads(batches, |path, batch| {
            batch.iter().try_for_each(|it| sync(&subfolder(path, *it)))
        })
        .await
    }

    pub(super) async fn put_named(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let write = |path: &Path, named: &[(PathBuf, Bytes)]| {
            named.iter().try_for_each(|(name, bytes)| write_named(path, name, bytes))
        };
        self.run_on_threads(vec![vec![(name.into(), bytes)]], write).await
    }

    /// Deletes the staging folders of the weeks before `first_kept`, and returns those weeks.
    pub(super) async fn delete_weeks_before(&self, first_kept: u64) -> Result<Vec<u64>, Error> {
        let (path, mark) = (self.path.clone(), self.mark.clone());
        let delete = move || {
            mark.check()?;
            let entries = match fs::read_dir(path.join(staging::PREFIX)) {
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
                entries => entries?.collect::<io::Result<Vec<_>>>()?,
            };
            let weeks = entries.iter().filter_map(|it| it.file_name().to_str()?.parse().ok());
            let closed = Vec::from_iter(weeks.filter(|week| *week < first_kept));
            closed.iter().try_for_each(|week| delete_staged(&week_folder(&path, *week)))?;
            io::Result::Ok(closed)
        };
        let deleted = async { tokio::task::spawn_blocking(delete).await? };
        deleted.await.map_err(|cause: io::Error| {
            Error::Unavailable(format!("cannot delete from {}: {cause}", self.path.display()))
        })
    }

    /// Runs `work` on each batch. It never retries, because a second fsync can succeed although the
    /// data of the first was lost.
    pub(super) async fn run_on_threads<T: Send + 'static>(
        &self,
        batches: Vec<Vec<T>>,
        work: impl Fn(&Path, &[T]) -> io::Result<()> + Copy + Send + 'static,
    ) -> Result<(), Error> {
        let one = |batch: Vec<T>| async move {
            let (path, permit) = (self.path.clone(), self.threads.clone().acquire_owned().await);
            let mark = self.mark.clone();
            let work = move || {
                let _permit = permit;
                // What is written beneath a mount point goes out of sight when the volume is back.
                mark.check()?;
                if mark.is_required() {
                    make_missing_subfolders(&path)?;
                }
                work(&path, &batch)?;
                mark.check()
            };
            tokio::task::spawn_blocking(work).await?
        };
        let mut outcomes = stream::iter(batches).map(one).buffer_unordered(THREADS);
        let all = async {
            while timeout(TIMEOUT, outcomes.try_next()).await??.is_some() {}
            Ok(())
        };
        let written = all.await.map_err(|cause: io::Error| {
            Error::Unavailable(format!("cannot write to {}: {cause}", self.path.display()))
        });
        written.inspect_err(failure::report)
    }
}

/// Deletes the objects in a week's folder, and the folder unless somebody keeps other files in it.
fn delete_staged(week_folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(week_folder).into_iter().flatten() {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(staging::names_object) {
            fs::remove_file(entry.path())?;
        }
    }
    fs::remove_dir(week_folder).ok();
    Ok(())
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
    path.join(format!("drafts/{number}"))
}

fn week_folder(path: &Path, week: u64) -> PathBuf {
    path.join(staging::PREFIX).join(week.to_string())
}

/// An operator may replace a lost store under a running node with a folder that has only its mark.
fn make_missing_subfolders(path: &Path) -> io::Result<()> {
    // The temporary folders come last, so the others are durable before any thread uses them.
    if temporary_folder(path, THREADS - 1).is_dir() {
        return Ok(());
    }
    let here = Path::new("");
    (0..=u8::MAX).try_for_each(|first_byte| make_inside(path, &subfolder(here, first_byte)))?;
    (0..THREADS).try_for_each(|number| make_inside(path, &temporary_folder(here, number)))
}

fn make_week_folder(path: &Path, week: u64) -> io::Result<()> {
    make_inside(path, &Path::new(staging::PREFIX).join(week.to_string()))
}

fn make_inside(path: &Path, subfolders: &Path) -> io::Result<()> {
    // `create_dir_all` would also make the store's own folder, which may be an unmounted volume.
    let mut folder = path.to_owned();
    for name in subfolders {
        folder.push(name);
        match fs::create_dir(&folder) {
            Err(cause) if cause.kind() != io::ErrorKind::AlreadyExists => return Err(cause),
            _ => sync(folder.parent().expect("it is inside the store"))?,
        }
    }
    Ok(())
}

fn write_named(path: &Path, name: &Path, bytes: &[u8]) -> io::Result<()> {
    let subfolders = name.parent().expect("a name is not empty");
    make_inside(path, subfolders)?;
    let temporary = temporary_folder(path, 0);
    let file = tempfile::Builder::new().make_in(temporary, |name| File::create_new(name))?;
    trunkline_durable::replace(&path.join(name), file.path(), bytes)
}

fn batches(objects: Vec<Object>) -> Vec<Vec<Object>> {
    let (mut batches, mut bytes) = (Vec::<Vec<Object>>::new(), 0);
    for object in objects {
        if batches.last().is_none_or(|batch| batch.len() >= BATCH_OBJECTS || bytes >= BATCH_BYTES) {
            batches.push(Vec::new());
            bytes = 0;
        }
        bytes += object.packed().len();
        batches.last_mut().expect("one was just added").push(object);
    }
    batches
}

/// Writes, syncs and renames a file for each object. The caller must still sync the subfolders.
fn write_files(path: &Path, area: Area, objects: &[Object]) -> io::Result<()> {
    // Files created in one folder are adjacent on the disk. Threads use different folders to avoid
    // lock contention.
    static NEXT_FOLDER: AtomicUsize = AtomicUsize::new(0);
    let temporary = temporary_folder(path, NEXT_FOLDER.fetch_add(1, Ordering::Relaxed) % THREADS);
    let mut files = Vec::with_capacity(objects.len());
    for object in objects {
        let mut file =
            tempfile::Builder::new().make_in(&temporary, |name| File::create_new(name))?;
        file.as_file_mut().write_all(object.packed())?;
        files.push(file);
    }
    // This starts the writes without waiting, so the first fsync does most of the others' work.
    files.iter().for_each(|file| _ = fadvise(file, 0, None, Advice::DontNeed));
    files.iter().rev().try_for_each(|file| file.as_file().sync_all())?;

    // The kernel renames across folders one file at a time. Waiting here keeps threads from
    // spinning in the kernel.
    static MOVING: Mutex<()> = Mutex::new(());
    let _moving = MOVING.lock();
    for (file, object) in files.into_iter().zip(objects) {
        file.persist(path.join(area.key(object.id())))?;
    }
    Ok(())
}
