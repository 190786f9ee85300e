//! Keeps the pages that finished jobs have freed, blank, for the next jobs.
//!
//! Many virtual machines return free memory to their host within seconds. The next use of each such
//! page traps to the host, which costs about three times as much as decompressing a page of files. The
//! reserve therefore allocates as many pages as a job has just freed, and frees them again just before
//! another job needs pages. The kernel hands out the most recently freed pages first.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::fs::{self, AtFlags, FallocateFlags, Mode, OFlags};

use crate::limits::{RESERVE_FILE_BYTES, RESERVE_LIFETIME};

/// Blank files in a tmpfs of their own, which ends with this process.
#[derive(Debug)]
pub(crate) struct PageReserve {
    root: OwnedFd,
    limit_bytes: u64,
    level: Mutex<ReserveLevel>,
    has_risen: Condvar,
}

#[derive(Debug)]
struct ReserveLevel {
    /// What has been freed and not used again.
    wanted_bytes: u64,
    /// The files are named by their numbers, from 0.
    file_count: u64,
    last_use: Instant,
}

impl ReserveLevel {
    fn wanted_count(&self) -> u64 {
        self.wanted_bytes / RESERVE_FILE_BYTES
    }
}

impl PageReserve {
    /// An empty reserve in the tmpfs at `root`, with a thread that fills it.
    pub fn start(root: OwnedFd, limit_bytes: u64) -> io::Result<Arc<Self>> {
        let level =
            ReserveLevel { wanted_bytes: 0, file_count: 0, last_use: Instant::now() }.into();
        let reserve = Arc::new(PageReserve { root, limit_bytes, level, has_risen: Condvar::new() });
        let weak = Arc::downgrade(&reserve);
        std::thread::Builder::new()
            .name("page-reserve".into())
            .spawn(move || keep_filled(&weak))?;
        Ok(reserve)
    }

    /// Frees this many bytes of the reserve, if it has them, because they are about to be allocated.
    pub fn lend(self: &Arc<Self>, bytes: u64) -> PageLoan {
        let mut level = self.level.lock();
        (level.wanted_bytes, level.last_use) =
            (level.wanted_bytes.saturating_sub(bytes), Instant::now());
        self.shrink(&mut level);
        PageLoan { reserve: self.clone(), bytes }
    }

    fn shrink(&self, level: &mut ReserveLevel) {
        while level.file_count > level.wanted_count() {
            level.file_count -= 1;
            let _ = fs::unlinkat(&self.root, level.file_count.to_string(), AtFlags::empty());
        }
    }
}

fn keep_filled(reserve: &Weak<PageReserve>) {
    while let Some(reserve) = reserve.upgrade() {
        if !has_idle_core() {
            std::thread::sleep(Duration::from_millis(10));
            continue;
        }
        let mut level = reserve.level.lock();
        if level.last_use.elapsed() >= RESERVE_LIFETIME {
            level.wanted_bytes = 0;
            reserve.shrink(&mut level);
        }
        if level.file_count == level.wanted_count() {
            reserve.has_risen.wait_for(&mut level, RESERVE_LIFETIME);
            continue;
        }
        // A failure only leaves the reserve smaller.
        let flags = OFlags::CREATE | OFlags::WRONLY | OFlags::CLOEXEC;
        let _ = fs::openat(&reserve.root, level.file_count.to_string(), flags, Mode::empty())
            .and_then(|file| fs::fallocate(file, FallocateFlags::empty(), 0, RESERVE_FILE_BYTES));
        level.file_count += 1;
    }
}

fn has_idle_core() -> bool {
    static CORES: std::sync::LazyLock<usize> =
        std::sync::LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let runnable = load.split([' ', '/']).nth(3).and_then(|count| count.parse::<usize>().ok());
    runnable.is_none_or(|count| count <= *CORES)
}

/// Stands for memory that is in use. Drop it once that memory has been freed.
#[derive(Debug)]
pub struct PageLoan {
    reserve: Arc<PageReserve>,
    bytes: u64,
}

impl Drop for PageLoan {
    fn drop(&mut self) {
        let PageReserve { limit_bytes, level, has_risen, .. } = &*self.reserve;
        let mut level = level.lock();
        level.wanted_bytes = level.wanted_bytes.saturating_add(self.bytes).min(*limit_bytes);
        level.last_use = Instant::now();
        if level.file_count < level.wanted_count() {
            has_risen.notify_one();
        }
    }
}
