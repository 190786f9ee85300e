//! What a checkout asks of the node cache.

use std::io::Read;
use std::os::fd::BorrowedFd;

use crate::{Durability, Result};

/// What one checkout needs from the daemon, which knows the checkout's files already.
pub trait Supplier {
    /// Waits until the lower layers of the overlay are ready.
    fn wait_for_layers(&mut self) -> Result<()>;

    /// Whether an overlay in any mount namespace still writes to the layers beneath `root`.
    fn is_in_use(&mut self, root: BorrowedFd) -> Result<bool>;

    /// Mounts the overlay on `root`. The daemon keeps `lock` open while it works, so the folder stays
    /// locked even if this process is killed meanwhile.
    fn attach(&mut self, root: BorrowedFd, lock: BorrowedFd, durability: Durability) -> Result<()>;

    /// The bytes of all files, back to back. The reader ends only once the supplier has
    /// confirmed them. An [`Error`](crate::Error) may travel inside the reader's errors.
    fn contents(&mut self) -> Result<&mut dyn Read>;

    /// Fails if the caller wants the checkout undone. Waiting for the daemon fails then too.
    fn check_not_interrupted(&mut self) -> Result<()> {
        Ok(())
    }
}
