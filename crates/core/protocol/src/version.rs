//! Which versions of the protocol can talk to each other.

use std::fmt;

use crate::{Error, Result};

/// The protocol versions that a program can work with. Two programs can talk if their ranges overlap.
///
/// Most changes need no new version, because readers skip unknown fields and refuse unknown calls.
/// Raise `newest` for a field that a node must not ignore, and name that version in
/// [`Call::version_min`](crate::wire::Call::version_min). Raise `oldest` only to end the support
/// for old programs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VersionRange {
    /// The oldest version that the other side may have.
    pub oldest: u32,
    /// The program's own version.
    pub newest: u32,
}

impl VersionRange {
    /// This program's range. Release 0.3.0 has version 7, and release 0.4.0 has version 8.
    pub const SUPPORTED: VersionRange = VersionRange { oldest: 7, newest: 8 };

    /// Reads a [`VERSION_HEADER`](crate::wire::VERSION_HEADER).
    pub fn parse(header: &str) -> Result<Self> {
        let (oldest, newest) = header.split_once('-').unwrap_or((header, header));
        match (oldest.parse(), newest.parse()) {
            (Ok(oldest), Ok(newest)) => Ok(VersionRange { oldest, newest }),
            _ => Err(Error::invalid("the protocol version is malformed")),
        }
    }

    /// Refuses a caller whose [`VERSION_HEADER`](crate::wire::VERSION_HEADER) does not overlap this
    /// range, and says which side to upgrade.
    pub fn check_caller(self, header: &str) -> Result<()> {
        let caller = Self::parse(header)?;
        if caller.newest < self.oldest {
            return Err(Error::unsupported(format!(
                "this client is too old for the server: it has protocol version {}, and the server \
                 needs {} or later; stop any running node cache with `trunkline daemon stop`, \
                 and upgrade trunkline on the client",
                caller.newest, self.oldest
            )));
        }
        if caller.oldest > self.newest {
            return Err(Error::unsupported(format!(
                "the server is too old for this request: it has protocol version {}, and the \
                 request needs {} or later; upgrade trunkline on the server",
                self.newest, caller.oldest
            )));
        }
        Ok(())
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.oldest, self.newest)
    }
}
