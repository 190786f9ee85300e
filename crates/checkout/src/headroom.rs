//! Memory that is kept ready for the next jobs, on virtual machines that hand free memory back.
//!
//! There the first touch of a page that has been free for a moment traps into the host, which takes
//! a quarter of a job's time. So an idle daemon touches some pages and keeps them. It frees them as
//! a job arrives, and the kernel uses the pages that were freed last before any other.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

use crate::crowd::Crowd;

/// A few huge pages.
const BLOCK_BYTES: u64 = 8 << 20;
/// Three jobs' worth, if they are of 40 MB.
const BYTES_MAX: u64 = 256 << 20;
const AVAILABLE_MEMORY_ONE_IN: u64 = 16;
/// Without jobs for this long, the host may have it all.
const UNUSED_MAX: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
pub(crate) struct Headroom(Arc<Shared>);

#[derive(Default)]
struct Shared {
    blocks: Mutex<Vec<MmapMut>>,
    last_wanted: Mutex<Option<Instant>>,
    filling: Mutex<()>,
}

impl Headroom {
    /// Frees about this much, if it has it.
    pub fn give(&self, bytes: u64) {
        *self.0.last_wanted.lock() = Some(Instant::now());
        self.shrink(|count| count.saturating_sub(bytes.div_ceil(BLOCK_BYTES) as usize));
    }

    /// Brings it to its due size, as far as that can be done while no job wants a core.
    pub fn replenish(&self, crowd: &Crowd) {
        let Some(_filling) = self.0.filling.try_lock() else { return };
        let is_wanted = self.0.last_wanted.lock().is_some_and(|at| at.elapsed() < UNUSED_MAX);
        let due_bytes = if is_wanted { due_bytes().unwrap_or(0) } else { 0 };
        let due = (due_bytes / BLOCK_BYTES) as usize;
        self.shrink(|_| due);
        while self.0.blocks.lock().len() < due
            && crowd.is_empty()
            && let Ok(block) = touched_block()
        {
            self.0.blocks.lock().push(block);
        }
    }

    fn shrink(&self, to: impl FnOnce(usize) -> usize) {
        let mut blocks = self.0.blocks.lock();
        let kept = to(blocks.len()).min(blocks.len());
        let freed = blocks.split_off(kept);
        drop(blocks);
        drop(freed);
    }
}

/// `None` where free memory stays with this machine.
fn due_bytes() -> Option<u64> {
    let order = fs::read_to_string("/sys/module/page_reporting/parameters/page_reporting_order");
    // Until a driver takes the reports, this is beyond the largest order that the kernel has.
    order.ok()?.trim().parse::<u8>().ok().filter(|order| *order <= 10)?;
    Some(BYTES_MAX.min(trunkline_nodecache::available_memory_bytes() / AVAILABLE_MEMORY_ONE_IN))
}

fn touched_block() -> std::io::Result<MmapMut> {
    let block = MmapMut::map_anon(BLOCK_BYTES as usize)?;
    // Small pages would cost as much to free as they save.
    block.advise(Advice::HugePage)?;
    block.advise(Advice::PopulateWrite)?;
    Ok(block)
}
