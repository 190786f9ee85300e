//! The name in the URL of a Git clone that says what history the clone came from.

use std::fmt;

use trunkline_model::TrunkId;

/// A restore or an accepted loss of data can take landed commits away. `git pull --rebase` would
/// then drop them from a clone too, as if they had been withdrawn. A gateway cannot see that in a
/// fetch, so it refuses the URLs that were made before.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HistoryName {
    /// A restored cluster has another trunk id.
    pub trunk: TrunkId,
    /// How many losses of data had been accepted.
    pub era: u64,
}

impl HistoryName {
    /// A URL's path names a history if it starts with this, followed by the name.
    pub const PATH_PREFIX: &str = "/history/";

    /// Reads `TRUNK` or `TRUNK-ERA`. Any other text says nothing.
    pub fn parse(text: &str) -> Option<Self> {
        let (trunk, era) = text.split_once('-').unwrap_or((text, "0"));
        Some(HistoryName { trunk: trunk.parse().ok()?, era: era.parse().ok()? })
    }
}

impl fmt::Display for HistoryName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.era {
            0 => write!(f, "{}", self.trunk),
            era => write!(f, "{}-{era}", self.trunk),
        }
    }
}
