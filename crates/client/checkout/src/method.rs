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
    /// Like `Volatile`, but the folder is a tree in the node cache's memory, with no overlay.
    // A large job then costs about half the CPU time. It is off because all that the job writes takes
    // memory and is gone once the folder is unmounted, and because a job that hides a bind mount from
    // `/proc` can reach the files of later jobs. Turn it on for CI jobs that trust each other, and whose
    // builds write elsewhere or little. See journal entries 204 and 240.
    #[n(4)]
    Memory,
}
