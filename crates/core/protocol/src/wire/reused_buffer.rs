//! A few large buffers that manifests take turns in. The allocator returns a buffer of megabytes to the
//! kernel at once, and faulting its pages in again cost a fifth of a manifest's time.

use std::sync::{LazyLock, Mutex};

use bytes::Bytes;

/// Together these bound the memory that no caller is charged for.
const BUFFERS: usize = 16;
const KEPT_BYTES_MAX: usize = 6 << 20;

static IDLE: LazyLock<Mutex<Vec<Vec<u8>>>> =
    LazyLock::new(|| Mutex::new(vec![Vec::new(); BUFFERS]));

pub(super) struct ReusedBuffer {
    pub bytes: Vec<u8>,
    is_from_pool: bool,
}

impl ReusedBuffer {
    /// An empty buffer. It is a new one if all of the pool's are in use.
    pub fn take() -> Self {
        let idle = IDLE.lock().ok().and_then(|mut idle| idle.pop());
        ReusedBuffer { is_from_pool: idle.is_some(), bytes: idle.unwrap_or_default() }
    }

    pub fn freeze(mut self) -> Bytes {
        // A response is charged for its length, so only the pool's buffers may hold spare capacity.
        self.bytes.shrink_to(if self.is_from_pool { KEPT_BYTES_MAX } else { 0 });
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for ReusedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ReusedBuffer {
    fn drop(&mut self) {
        if self.is_from_pool {
            self.bytes.clear();
            self.bytes.shrink_to(KEPT_BYTES_MAX);
            IDLE.lock().into_iter().for_each(|mut idle| idle.push(std::mem::take(&mut self.bytes)));
        }
    }
}
