//! Writes every file into the folder. This needs no privileges and works on any file system.
//!
//! The daemon [`send`]s the bytes of all files back to back, in the order of the listing. The command
//! knows their sizes, and [`write`]s the files with its own user, umask and limits.

mod send;
mod writer;

use std::io::{self, Read};
use std::num::NonZero;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use parking_lot::Mutex;
use trunkline_model::{FileEntry, RepoPath};

pub use self::send::{PINNED_BYTES_MAX, send_contents};
use self::writer::Writer;
use crate::error::At;
use crate::{Error, Result, Target};

const THREADS_MAX: usize = 8;
/// A batch is a run of neighbouring files. A long run keeps two threads out of one folder, where
/// they would wait for each other.
const BATCH_FILES_MAX: usize = 128;
/// A larger file is written as it arrives, so that it is never in memory as a whole.
const BATCH_BYTES_MAX: u64 = 2 << 20;
const COPY_BYTES: u64 = 1 << 20;

type Files = [(RepoPath, FileEntry)];

/// Some files, and their bytes back to back.
type Batch<'a> = (&'a Files, Vec<u8>);

pub(crate) fn write(target: &Target, files: &Files, contents: &mut dyn Read) -> Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let threads = files.len().div_ceil(BATCH_FILES_MAX).min(cores).min(THREADS_MAX);
    let (sender, receiver) = sync_channel(threads);
    // A writer that fails takes the receiver away, which stops the reading and the other writers.
    let receiver = Mutex::new(Some(receiver));
    std::thread::scope(|scope| {
        let work =
            || write_batches(target, &receiver).inspect_err(|_| drop(receiver.lock().take()));
        // The system may refuse a thread. Without any, the reading thread writes all files itself.
        let start = |_| std::thread::Builder::new().spawn_scoped(scope, work).ok();
        let writers: Vec<_> = (0..threads).map_while(start).collect();
        let sender = (!writers.is_empty()).then_some(sender);
        let read = read_batches(target, files, contents, sender);
        let written = writers.into_iter().map(|it| it.join().expect("a writer does not panic"));
        written.fold(read, Result::and)
    })
}

fn read_batches<'a>(
    target: &Target,
    mut files: &'a Files,
    contents: &mut dyn Read,
    sender: Option<SyncSender<Batch<'a>>>,
) -> Result<()> {
    let mut writer = Writer::new(target.root()).at(target.root())?;
    while let Some((path, first)) = files.first() {
        let failed = |cause| read_error(target, path, cause);
        let (mut count, mut bytes) = (0, 0);
        for (_, file) in files.iter().take(BATCH_FILES_MAX) {
            if file.size > BATCH_BYTES_MAX - bytes {
                break;
            }
            (count, bytes) = (count + 1, bytes + file.size);
        }
        if let Some(sender) = sender.as_ref().filter(|_| count > 0) {
            let mut buffer = vec![0; bytes as usize];
            contents.read_exact(&mut buffer).map_err(failed)?;
            if sender.send((&files[..count], buffer)).is_err() {
                // A writer has failed, and reports why.
                return Ok(());
            }
        } else {
            count = 1;
            writer.write(path, first, |to| copy(contents, to, first.size)).map_err(failed)?;
        }
        files = &files[count..];
    }
    expect_end(contents).map_err(|cause| read_error(target, &RepoPath::root(), cause))
}

/// Each file has taken exactly its size from the stream. A byte that is left over means that the
/// two ends disagree on where the files begin.
fn expect_end(contents: &mut dyn Read) -> io::Result<()> {
    match io::copy(&mut contents.take(1), &mut io::sink())? {
        0 => Ok(()),
        _ => Err(io::Error::other(
            "the node cache sent more bytes than the files have; run `trunkline daemon stop`, and try again",
        )),
    }
}

/// An error of the daemon or the cluster travels inside the reader's I/O error.
fn read_error(target: &Target, path: &RepoPath, cause: io::Error) -> Error {
    cause.downcast::<Error>().unwrap_or_else(|cause| target.error_at(path, cause))
}

fn copy(contents: &mut dyn Read, file: &mut dyn io::Write, mut left_bytes: u64) -> io::Result<()> {
    let mut buffer = vec![0; left_bytes.min(COPY_BYTES) as usize];
    while left_bytes > 0 {
        buffer.truncate(left_bytes.min(COPY_BYTES) as usize);
        contents.read_exact(&mut buffer)?;
        file.write_all(&buffer)?;
        left_bytes -= buffer.len() as u64;
    }
    Ok(())
}

fn write_batches(target: &Target, batches: &Mutex<Option<Receiver<Batch>>>) -> Result<()> {
    let mut writer = Writer::new(target.root()).at(target.root())?;
    let next = || batches.lock().as_ref()?.recv().ok();
    while let Some((files, buffer)) = next() {
        let mut rest = &buffer[..];
        for (path, file) in files {
            let bytes = rest.split_off(..file.size as usize).expect("a batch holds its files");
            let written = writer.write(path, file, |to| to.write_all(bytes));
            written.map_err(|cause| target.error_at(path, cause))?;
        }
    }
    Ok(())
}
