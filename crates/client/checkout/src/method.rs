//! The ways in which files can reach a folder.

use minicbor::{Decode, Encode};
use serde::Serialize;

/// How files reach the folder.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
pub enum Method {
    /// An overlay, if there are many files and the system allows it; otherwise plain.
    #[default]
    #[n(0)]
    Auto,
    /// Every file is written.
    #[n(1)]
    Plain,
    /// An overlay, or an error.
    #[n(2)]
    Overlay,
    /// Like `Auto`, but for a folder that need not survive a power cut: an overlay ignores `fsync`.
    /// In return, releasing it does not make the kernel sync the whole disk beneath it.
    #[n(3)]
    Volatile,
    /// Like `Volatile`, but the folder is a tmpfs of the job's own, with no overlay.
    // Reading a file then costs about a third of the CPU time, but every file is unpacked anew. It is off
    // because all that the job writes takes memory and is gone once the folder is unmounted. Turn it on for
    // CI jobs that read their files many times, and write elsewhere or little. See journal entries 204 and 295.
    #[n(4)]
    Memory,
}
