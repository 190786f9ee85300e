//! A log file of bounded size, for which no request ever waits.
//!
//! Lines collect in memory, and a thread writes them a few times a second. When the file reaches half
//! of the bound, it replaces the one older file, whose name ends in `.1`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use metrics::counter;
use parking_lot::Mutex;

const WRITE_INTERVAL: Duration = Duration::from_millis(200);
/// About 40,000 lines, which is several seconds of the heaviest load.
const UNWRITTEN_BYTES_MAX: u64 = 8 << 20;

#[derive(Clone, Default)]
pub(crate) struct RotatingFile {
    unwritten: Arc<Mutex<Vec<u8>>>,
    /// The default has no room, and so keeps nothing.
    unwritten_bytes_max: usize,
}

/// Writes the last lines when it is dropped.
pub(crate) struct FileWriter(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl RotatingFile {
    /// The file's folder is not created, so a node never writes beneath a mount that has gone.
    pub(crate) fn start(path: PathBuf, bytes_max: u64) -> (Self, FileWriter) {
        let file_bytes_max = bytes_max / 2;
        let unwritten_bytes_max = file_bytes_max.min(UNWRITTEN_BYTES_MAX) as usize;
        let file = RotatingFile { unwritten: Arc::default(), unwritten_bytes_max };
        let (unwritten, (running, stopped)) = (file.unwritten.clone(), mpsc::channel());
        let writer = thread::spawn(move || {
            let (mut is_running, mut has_failed) = (true, false);
            while is_running {
                is_running = stopped.recv_timeout(WRITE_INTERVAL) == Err(RecvTimeoutError::Timeout);
                let lines = std::mem::take(&mut *unwritten.lock());
                if lines.is_empty() {
                    continue;
                }
                let outcome = write(&path, &lines, file_bytes_max);
                if let Err(cause) = &outcome {
                    count_lost(lines.iter().filter(|byte| **byte == b'\n').count());
                    if !has_failed {
                        tracing::warn!(%cause, path = %path.display(), "cannot write the access log");
                    }
                }
                has_failed = outcome.is_err();
            }
        });
        (file, FileWriter(Some((running, writer))))
    }

    pub(crate) fn append_line(&self, line: &[u8]) {
        let mut unwritten = self.unwritten.lock();
        if unwritten.len() + line.len() >= self.unwritten_bytes_max {
            return count_lost(1);
        }
        unwritten.extend_from_slice(line);
        unwritten.push(b'\n');
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        if let Some((running, writer)) = self.0.take() {
            drop(running);
            writer.join().ok();
        }
    }
}

fn count_lost(line_count: usize) {
    counter!("trunkline_access_log_lost_lines_total").increment(line_count as u64);
}

/// Opens the file each time, so that an operator may move it away.
fn write(path: &Path, lines: &[u8], file_bytes_max: u64) -> io::Result<()> {
    let mut length = fs::metadata(path).map_or(0, |file| file.len());
    if length + lines.len() as u64 > file_bytes_max {
        fs::rename(path, path.with_added_extension("1"))?;
        length = 0;
    }
    let mut file = File::options().create(true).append(true).mode(0o600).open(path)?;
    // Half a line on a full disk would spoil the next line too.
    file.write_all(lines).or_else(|cause| file.set_len(length).and(Err(cause)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_two_files_hold_the_newest_whole_lines_within_the_bound() {
        let folder = tempfile::tempdir().unwrap();
        for number in 1000..1009 {
            let (file, _writer) = RotatingFile::start(folder.path().join("log"), 24);
            file.append_line(number.to_string().as_bytes());
            file.append_line(b"a line for which there is no room");
        }
        let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
        assert_eq!([read("log.1"), read("log")], ["1006\n1007\n", "1008\n"]);
    }
}
