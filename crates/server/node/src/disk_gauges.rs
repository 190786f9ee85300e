//! Reports how full the file systems under a node's data folder and a folder store are.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use metrics::gauge;

const INTERVAL: Duration = Duration::from_secs(10);

/// Keeps the gauges current until it is dropped.
pub(crate) struct DiskGauges {
    _keep_running: Vec<mpsc::Sender<Infallible>>,
}

impl DiskGauges {
    pub(crate) fn start<'a>(
        data_dir: &Path,
        stores: impl IntoIterator<Item = &'a trunkline_store::Config>,
    ) -> Self {
        let mut senders = vec![watch("data", data_dir.into())];
        for (disk, store) in ["store", "second_store"].into_iter().zip(stores) {
            if let trunkline_store::Config::Folder(folder) = store {
                senders.push(watch(disk, folder.clone()));
            }
        }
        DiskGauges { _keep_running: senders }
    }
}

/// A network file system can hang for ever, so each disk has a thread that nobody waits for.
fn watch(disk: &'static str, folder: PathBuf) -> mpsc::Sender<Infallible> {
    let (keep_running, stopped) = mpsc::channel();
    thread::spawn(move || {
        measure(disk, &folder);
        while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
            measure(disk, &folder);
        }
    });
    keep_running
}

fn measure(disk: &'static str, folder: &Path) {
    // Whatever uses a folder that has gone reports that failure.
    let Ok(usage) = rustix::fs::statvfs(folder) else { return };
    let bytes = |blocks: u64| blocks as f64 * usage.f_frsize as f64;
    gauge!("trunkline_disk_size_bytes", "disk" => disk).set(bytes(usage.f_blocks));
    gauge!("trunkline_disk_free_bytes", "disk" => disk).set(bytes(usage.f_bavail));
    gauge!("trunkline_disk_inodes", "disk" => disk).set(usage.f_files as f64);
    gauge!("trunkline_disk_free_inodes", "disk" => disk).set(usage.f_favail as f64);
}
