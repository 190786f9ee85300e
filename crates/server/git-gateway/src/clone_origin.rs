//! Refuses a clone that may be older than a restore or an accepted loss of data.
//!
//! Such a clone sends the same requests as a new one, so only its URL can tell them apart. Once
//! lands may have been lost, a fetch must name the present history in its URL's path. The user name
//! is not enough for that, because a credential helper gives one clone's user name to all others.

use trunkline_client::Client;
use trunkline_model::TrunkId;
use trunkline_protocol::{Error, ErrorCode, HistoryName, Result};

/// Follows every refusal of a URL or a token that is from an earlier history.
pub(crate) const OUTDATED_CLONE_ADVICE: &str = "An older clone may hold the only copy of commits that the trunk has lost, and `git pull --rebase` would drop them.\n\
    Give the remote a new URL from `trunkline git-url`, and run `git fetch`. Then run\n\
    `git rebase --no-fork-point origin/main` on each of your branches, and push again.";

/// What a request says about the history that its clone came from.
#[derive(Clone, Copy)]
pub(crate) enum CloneOrigin {
    /// The path names this trunk.
    Path,
    Unknown,
}

impl CloneOrigin {
    /// Refuses another trunk than `trunk`. Also gives the rest of the path.
    pub(crate) fn read(
        path: &str,
        user: Option<HistoryName>,
        trunk: TrunkId,
    ) -> Result<(Self, &str)> {
        let in_path = path.strip_prefix(HistoryName::PATH_PREFIX).and_then(|rest| {
            let (name, rest) = rest.split_at(rest.find('/')?);
            Some((HistoryName::parse(name)?, rest))
        });
        match (in_path, user) {
            (Some((name, rest)), _) if name.trunk == trunk => Ok((Self::Path, rest)),
            (None, user) if user.is_none_or(|name| name.trunk == trunk) => {
                Ok((Self::Unknown, path))
            }
            _ => Err(Error::new(
                ErrorCode::WrongTrunk,
                "this URL is from another trunk, or from before a restore or a loss of data",
            )),
        }
    }

    /// Fails if the clone may have commits that the trunk has lost. A push drops no commit, so it passes.
    pub(crate) async fn check(self, client: &Client, is_fetch: bool) -> Result<()> {
        if matches!(self, Self::Path) || !is_fetch {
            return Ok(());
        }
        let Some(present) = client.rewound_history().await? else { return Ok(()) };
        let prefix = HistoryName::PATH_PREFIX;
        let message = format!(
            "this trunk was restored or has lost data, so a URL's path must now start with {prefix}{present}/trunk.git"
        );
        Err(Error::new(ErrorCode::WrongTrunk, message))
    }
}
