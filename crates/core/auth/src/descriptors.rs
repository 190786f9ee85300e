//! What a background process must not inherit.

use std::os::fd::BorrowedFd;
use std::{fs, io};

use rustix::io::{FdFlags, fcntl_setfd};

/// Call this before starting a process that outlives the command. That process would otherwise hold the
/// pipes and locks that the command has inherited, while whoever ran the command waits for them to close.
#[expect(unsafe_code, reason = "inherited descriptors have no owner to borrow them from")]
pub fn withhold_descriptors() -> io::Result<()> {
    for entry in fs::read_dir("/proc/self/fd")? {
        if let Some(Ok(number @ 3..)) = entry?.file_name().to_str().map(str::parse) {
            // SAFETY: only a flag is set, which every descriptor that Rust opens has already. If
            // the number has been closed meanwhile, the call fails and does nothing.
            let _ = fcntl_setfd(unsafe { BorrowedFd::borrow_raw(number) }, FdFlags::CLOEXEC);
        }
    }
    Ok(())
}
