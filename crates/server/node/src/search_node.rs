//! The process of a search node.

use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use trunkline_auth::PublicKey;
use trunkline_follower::Relay;
use trunkline_http::Server;
use trunkline_search::{Config, SearchNode};

use crate::disk_gauges::DiskGauges;

/// Runs a search node until `shutdown`.
pub async fn run_search_node(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let key = PublicKey::load(&config.public_key_file)?;
    let server = Server::bind(&config.server)?
        .with_limits(config.admission)
        .with_access_log(&config.data_dir);
    let node = Arc::new(SearchNode::new(&config, key.trunk(), shutdown.clone())?);
    let _gauges = DiskGauges::start(&config.data_dir, None);
    let relay = Arc::new(Relay(node.clone()));
    tokio::join!(server.with_search(node.clone()).serve(relay, key, shutdown), node.run());
    Ok(())
}
