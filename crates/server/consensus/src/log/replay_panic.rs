//! Turns a panic of `raft-engine` over the log's files into damage at the next start.
//!
//! The engine panics when it replays entries with a gap between them, and a release build cannot
//! catch a panic. So a panic hook leaves a file in the log's folder. That file is never written in
//! advance, because a power cut during a start would then look like damage on every replica.

use std::panic::{self, PanicHookInfo};
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::{fs, io};

use parking_lot::Mutex;

use crate::types::damaged;

pub(super) const MARK_NAME: &str = "damaged";

/// The mark of the log that is being opened. The engine replays on threads of its own.
static CURRENT_MARK: Mutex<Option<PathBuf>> = Mutex::new(None);

/// Runs `open`, unless the engine has panicked over this folder's entries before.
pub(super) fn guard<T>(folder: &Path, open: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    static HOOK: Once = Once::new();
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

    let mark = folder.join(MARK_NAME);
    if mark.is_file() {
        return Err(damaged("the log is damaged: its files do not fit together"));
    }
    HOOK.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            leave_mark(panic);
            previous(panic);
        }));
    });
    let _turn = ONE_AT_A_TIME.lock();
    *CURRENT_MARK.lock() = Some(mark);
    let opened = open();
    *CURRENT_MARK.lock() = None;
    opened
}

/// Only the engine's index of entries counts. It does no I/O, so a full disk cannot make it panic.
fn leave_mark(panic: &PanicHookInfo<'_>) {
    let file = panic.location().map_or("", |location| location.file());
    if file.contains("raft-engine")
        && file.ends_with("memtable.rs")
        && let Some(mark) = CURRENT_MARK.lock().take()
    {
        // If this fails, the next start panics again and makes another attempt.
        let _ = fs::write(mark, "");
    }
}
