//! The process of a Git gateway.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use trunkline_auth::PublicKey;
use trunkline_follower::Relay;
use trunkline_git_gateway::{Config, GitGateway};
use trunkline_http::Server;
use trunkline_search::SearchForwarder;

use crate::disk_gauges::DiskGauges;

/// The pause before a gateway that has run tries again to start.
const RESTART_PAUSE: Duration = Duration::from_secs(1);

/// Runs a Git gateway until `shutdown`.
pub async fn run_git_gateway(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let (mut has_run, mut port) = (false, None);
    // A gateway that has discarded its database asks to be started afresh.
    while !shutdown.is_cancelled() {
        let stop_or_restart = shutdown.child_token();
        let key = PublicKey::load(&config.public_key_file)?;
        let server = Server::bind_or_take_over(&config.server, port.take())?
            .with_limits(config.admission_limits())
            .with_access_log(&config.data_dir);
        let started = GitGateway::start(&config, key.trunk(), &stop_or_restart, has_run);
        let (gateway, mut tasks) = match started {
            // Settings that have worked once are not wrong.
            Err(error) if has_run => {
                tracing::warn!(cause = format!("{error:#}"), "cannot start; retrying");
                // With the port closed, clients fail at once and can turn to another gateway.
                drop(server);
                shutdown.run_until_cancelled(sleep(RESTART_PAUSE)).await;
                continue;
            }
            started => started?,
        };
        has_run = true;
        let _gauges = DiskGauges::start(&config.data_dir, None);
        let served = gateway.clone();
        port = Some(server.keep_port_open()?);
        let server = server.merge(move |auth| served.routes(auth));
        let server = server.with_search(SearchForwarder::new(&config.server));
        let mut serving = pin!(server.serve(Arc::new(Relay(gateway)), key, stop_or_restart));
        if shutdown.run_until_cancelled(&mut serving).await.is_none() {
            // No server will follow, so new connections must not wait for the last requests.
            port = None;
            serving.await;
        }
        tasks.shutdown().await;
    }
    Ok(())
}
