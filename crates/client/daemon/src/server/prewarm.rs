//! Prewarms the cache with the files that the region reads most.

use std::sync::Arc;
use std::time::Duration;

use trunkline_node_cache::{PrewarmEnd, PrewarmLimits, Prewarmed};
use trunkline_protocol::{Error, ErrorCode, ObjectRequester};

use super::cluster::Remote;
use super::session::Request;
use super::upstream::Sources;
use crate::Result;
use crate::calls::{Prewarm, PrewarmOutcome};

impl Request<'_> {
    pub async fn prewarm(
        &mut self,
        Prewarm { bytes, timeout_ms, umask }: Prewarm,
    ) -> Result<PrewarmOutcome> {
        let Remote { client, contents, .. } = self.remote().await?;
        let limits = PrewarmLimits { bytes, time: Duration::from_millis(timeout_ms) };
        let (pages, peers) = (client.popular_files(), self.daemon.peers.clone());
        let upstream = Sources { client, requester: ObjectRequester::Prewarm, peers };
        // A job may be waiting for this daemon to make way for another.
        let prewarm = self.daemon.stopping.run_until_cancelled(contents.prewarm(
            pages,
            Arc::new(upstream),
            limits,
            umask,
        ));
        let stopping = || Err(Error::unavailable("the node cache is stopping; try again"));
        let outcome = prewarm.await.unwrap_or_else(stopping);
        let Prewarmed { held_bytes, fetched_bytes, end } = match outcome {
            // A machine must start all the same in a cluster without regional caches.
            Err(error) if error.code == ErrorCode::Unsupported => {
                return Ok(PrewarmOutcome {
                    held_bytes: 0,
                    fetched_bytes: 0,
                    end: "unsupported".into(),
                });
            }
            other => other?,
        };
        let end = match end {
            PrewarmEnd::Complete => "complete",
            PrewarmEnd::Bytes => "bytes",
            PrewarmEnd::Time => "timeout",
        };
        Ok(PrewarmOutcome { held_bytes, fetched_bytes, end: end.into() })
    }
}
