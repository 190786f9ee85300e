//! The ways in which files can reach a folder.

use minicbor::{Decode, Encode};
use serde::Serialize;

/// How files reach the folder.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
pub enum Method {
    /// Like `Plain`. An overlay differs from a disk in a few ways, so nobody gets one without asking.
    #[default]
    #[n(0)]
    Auto,
    /// Every file is written.
    #[n(1)]
    Plain,
    /// An overlay, or an error.
    #[n(2)]
    Overlay,
    /// An overlay that ignores `fsync`, if there are many files and the system allows it; otherwise plain.
    /// Releasing such an overlay does not make the kernel sync the whole disk beneath it.
    #[n(3)]
    Volatile,
    // Number 4 was a tmpfs with no overlay.
}
