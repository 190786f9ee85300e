//! What every end-to-end test stands on.
//!
//! A [`Sandbox`] is a folder with its own home, node cache and ports. A [`Cluster`] is a sandbox in
//! which `trunkline up --detach` has run. Whatever a test starts or mounts in one is cleaned up,
//! even if the test is killed. When a test fails, the end of each node's log is printed.

mod cluster;
mod files;
mod http;
mod load;
pub mod needs;
mod network;
mod nodes;
mod run;
mod sandbox;

use std::thread::sleep;
use std::time::{Duration, Instant};

pub use cluster::Cluster;
pub use files::numbered;
pub use load::Load;
pub use network::{Host, Network};
pub use run::{Run, Running};
pub use sandbox::Sandbox;

/// Long enough for a busy machine. No test passes by waiting it out.
const PATIENCE: Duration = Duration::from_secs(60);

/// Waits for a condition, and fails the test if it never holds.
#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        sleep(Duration::from_millis(20));
    }
}

/// Gives this thread, and all that it starts, a mount namespace of its own if it may have one.
///
/// A test that imitates a reboot by unmounting needs that. Another test's new namespace would
/// otherwise get a copy of the mount, and keep it in use.
#[expect(unsafe_code, reason = "unsharing is unsafe for descriptor tables, which stay shared here")]
pub fn hide_mounts_from_other_tests() {
    use rustix::mount::{MountPropagationFlags as Flags, mount_change};
    // SAFETY: only the mounts, the root, the current folder and the umask become private.
    if unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }.is_ok() {
        mount_change("/", Flags::PRIVATE | Flags::REC).unwrap();
    }
}

/// Shows a figure that is of interest, and that no test may assert.
pub fn note(line: String) {
    std::io::Write::write_all(&mut std::io::stderr(), (line + "\n").as_bytes()).unwrap();
}

/// The root of the source tree.
pub fn repository() -> &'static std::path::Path {
    std::path::Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}
