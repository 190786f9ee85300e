//! The process of a Git gateway.

use tokio_util::sync::CancellationToken;
use trunkline_auth::PublicKey;
use trunkline_git_gateway::{Config, GitGateway};
use trunkline_http::Server;

/// Runs a Git gateway until `shutdown`.
pub async fn run_git_gateway(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    // A gateway that has discarded its database asks to be started afresh.
    while !shutdown.is_cancelled() {
        let stop_or_restart = shutdown.child_token();
        let key = PublicKey::load(&config.public_key_file)?;
        let server = Server::bind(&config.server)?.with_limits(config.admission_limits());
        let (gateway, mut tasks) = GitGateway::start(&config, key.trunk(), &stop_or_restart)?;
        let served = gateway.clone();
        server.merge(move |auth| served.routes(auth)).serve(gateway, key, stop_or_restart).await;
        tasks.shutdown().await;
    }
    Ok(())
}
