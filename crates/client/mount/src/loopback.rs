//! The threads of this process that may make system calls on its own mounts.
//!
//! A thread that waits for an answer from a FUSE mount cannot be killed until the mount's device is
//! closed. The device closes only when the last thread that shares its descriptor has ended. So a
//! killed node cache would wait for itself forever, unless the waiting thread shares no descriptors.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Instant;

use crate::limits::{LOOPBACK_JOBS_MAX, REFRESH_DELAY};

type Job = Box<dyn FnOnce() + Send>;

static JOBS: LazyLock<SyncSender<Job>> = LazyLock::new(|| {
    start_thread("replay", || {
        THREAD_ID.store(rustix::thread::gettid().as_raw_nonzero().get() as u32, Ordering::Relaxed);
    })
});
/// These have their own queue, so that a search of many files makes no watcher miss an event.
static REFRESHES: LazyLock<SyncSender<Job>> = LazyLock::new(|| start_thread("refresh", || ()));

/// No thread has this id, which stands until the loopback thread has started.
static THREAD_ID: AtomicU32 = AtomicU32::new(u32::MAX);

/// Queues a job, or drops it if the queue is full.
///
/// The job runs with a descriptor table of its own. So it must not own, use or drop a descriptor that
/// another thread has opened, and must not log.
pub(crate) fn submit(job: impl FnOnce() + Send + 'static) {
    let _ = JOBS.try_send(Box::new(job));
}

/// Runs a job that must not be dropped on a thread of its own, and waits for it. The rules of
/// [`submit`] apply to the job.
pub(crate) fn run_now(job: impl FnOnce() + Send) -> std::io::Result<()> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("loopback".to_owned());
        let running = thread.spawn_scoped(scope, || give_up_descriptors().map(|()| job()))?;
        running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Whether the loopback thread has caused this request of the kernel.
pub(crate) fn has_sent(request: &fuser::Request) -> bool {
    request.pid() == THREAD_ID.load(Ordering::Relaxed)
}

/// Has the kernel fetch the attributes of a file or folder that has just been read through the mount.
///
/// Every read that reaches this process makes the kernel distrust the file's atime, even under
/// `noatime`. The next `stat` would therefore be a request too, and nearly every program calls `fstat`
/// on what it opens. No notification can renew attributes, so a thread here calls `stat` first.
pub(crate) fn refresh_attributes(path: PathBuf) {
    let due = Instant::now() + REFRESH_DELAY;
    let _ = REFRESHES.try_send(Box::new(move || {
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let _ = path.symlink_metadata();
    }));
}

fn start_thread(name: &str, on_start: fn()) -> SyncSender<Job> {
    let (sender, jobs) = sync_channel::<Job>(LOOPBACK_JOBS_MAX);
    // Without the thread every job is dropped, which no caller depends on.
    let _ = std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        if give_up_descriptors().is_ok() {
            on_start();
            jobs.into_iter().for_each(|job| job());
        }
    });
    sender
}

#[expect(unsafe_code, reason = "no safe wrapper gives one thread an empty descriptor table")]
fn give_up_descriptors() -> std::io::Result<()> {
    // SAFETY: the table is unshared first, so other threads keep every descriptor. This thread owns
    // none, and its jobs use only the descriptors that they open themselves.
    unsafe {
        if libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0 {
            return Ok(());
        }
        // Linux before 5.9 lacks that call, and so do some sandboxes.
        if libc::unshare(libc::CLONE_FILES) != 0 {
            return Err(std::io::Error::last_os_error());
        }
        let names = std::fs::read_dir("/proc/thread-self/fd")?.map(|it| Ok(it?.file_name()));
        for name in names.collect::<std::io::Result<Vec<_>>>()? {
            if let Some(descriptor) = name.to_str().and_then(|it| it.parse().ok()) {
                libc::close(descriptor);
            }
        }
    }
    Ok(())
}
