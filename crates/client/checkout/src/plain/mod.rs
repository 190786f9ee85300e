//! Writes every file into the folder. This needs no privileges and works on any file system.
//!
//! The daemon [`send`]s the bytes of all files back to back, in the order of the listing. The command
//! knows their sizes, and [`write`]s the files with its own user, umask and limits.

mod send;
mod writer;

use std::io::{self, Read};
use std::num::NonZero;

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
const BATCH_BYTES_MAX: u64 = 1 << 20;

type Files = [(RepoPath, FileEntry)];

/// The files that no thread has taken yet, and their bytes.
struct Remaining<'a> {
    files: &'a Files,
    contents: &'a mut (dyn Read + Send),
}

pub(crate) fn write(
    target: &Target,
    files: &Files,
    contents: &mut (dyn Read + Send),
) -> Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let threads = files.len().div_ceil(BATCH_FILES_MAX).min(cores).min(THREADS_MAX);
    let remaining = Mutex::new(Remaining { files, contents });
    // A thread that fails leaves no files for the others.
    let work = || write_batches(target, &remaining).inspect_err(|_| remaining.lock().files = &[]);
    std::thread::scope(|scope| {
        let others: Vec<_> = (1..threads).map(|_| scope.spawn(work)).collect();
        let own = work();
        let others = others.into_iter().map(|it| it.join().expect("a writer does not panic"));
        others.fold(own, Result::and)
    })
}

/// Takes turns with the other threads at reading a batch, and then writes that batch.
fn write_batches(target: &Target, remaining: &Mutex<Remaining>) -> Result<()> {
    let mut writer = Writer::new(target.root()).at(target.root())?;
    // One buffer serves all batches, because faulting in fresh memory costs more than filling it.
    let mut buffer = vec![0; BATCH_BYTES_MAX as usize];
    loop {
        let mut turn = remaining.lock();
        // The files are put back only after a good read. A failed read loses its place in the stream.
        let files = std::mem::take(&mut turn.files);
        let Some((path, first)) = files.first() else { return Ok(()) };
        // An error of the daemon or the cluster travels inside the reader's I/O error.
        let failed = |cause: io::Error| {
            cause.downcast::<Error>().unwrap_or_else(|cause| target.error_at(path, cause))
        };
        let (count, bytes) = batch_size(files);
        if count == 0 {
            let copy = |to: &mut dyn io::Write| {
                (0..first.size).step_by(buffer.len()).try_for_each(|offset| {
                    let part = &mut buffer[..BATCH_BYTES_MAX.min(first.size - offset) as usize];
                    turn.contents.read_exact(part).and_then(|()| to.write_all(part))
                })
            };
            writer.write(path, first.mode, copy).map_err(failed)?;
        } else {
            turn.contents.read_exact(&mut buffer[..bytes as usize]).map_err(failed)?;
        }
        turn.files = &files[count.max(1)..];
        drop(turn);

        let mut rest = &buffer[..];
        for (path, file) in &files[..count] {
            let bytes = rest.split_off(..file.size as usize).expect("a batch holds its files");
            let written = writer.write(path, file.mode, |to| to.write_all(bytes));
            written.map_err(|cause| target.error_at(path, cause))?;
        }
    }
}

/// How many of the first files make a batch, and their bytes. The count is 0 for a large file.
fn batch_size(files: &Files) -> (usize, u64) {
    let (mut count, mut bytes) = (0, 0);
    for (_, file) in files.iter().take(BATCH_FILES_MAX) {
        if file.size > BATCH_BYTES_MAX - bytes {
            break;
        }
        (count, bytes) = (count + 1, bytes + file.size);
    }
    (count, bytes)
}
