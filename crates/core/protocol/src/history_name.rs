//! The name in the URL of a Git clone that says what history the clone came from.

use std::fmt;

use trunkline_model::TrunkId;

/// A restore or an accepted loss of data can take landed commits away. `git pull --rebase` would
/// then drop them from a clone too, as if they had been withdrawn. A gateway cannot see that in a
/// fetch, so it refuses the URLs that were made before.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HistoryName {
    /// Both give the cluster another trunk id.
    pub trunk: TrunkId,
}

impl HistoryName {
    /// A URL's path names a history if it starts with this, followed by the name.
    pub const PATH_PREFIX: &str = "/history/";

    /// Reads a trunk id, which may be followed by a dash and a token's name. Any other text says nothing.
    pub fn parse(text: &str) -> Option<Self> {
        Some(HistoryName { trunk: text.split('-').next()?.parse().ok()? })
    }
}

impl fmt::Display for HistoryName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.trunk, f)
    }
}
