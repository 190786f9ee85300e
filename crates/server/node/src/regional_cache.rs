//! The process of a regional cache.

use tokio_util::sync::CancellationToken;
use trunkline_auth::PublicKey;
use trunkline_http::Server;
use trunkline_regional_cache::{Config, RegionalCache};
use trunkline_search::SearchForwarder;

use crate::disk_gauges::DiskGauges;

/// Runs a regional cache until `shutdown`.
pub async fn run_regional_cache(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    // A cache that holds lands which the replicas have lost asks to be started afresh.
    while !shutdown.is_cancelled() {
        let stop_or_restart = shutdown.child_token();
        let key = PublicKey::load(&config.public_key_file)?;
        let web = trunkline_web::routes(&config.server, &config.token_file)?;
        let limits = config.admission.without_land_queue();
        let server = Server::bind(&config.server)?
            .with_limits(limits)
            .with_access_log(&config.data_dir)
            .merge(web);
        let server = server.with_search(SearchForwarder::new(&config.server));
        let background = server.background_priority();
        let (cache, _tasks) =
            RegionalCache::start(&config, key.trunk(), background, &stop_or_restart).await?;
        let _gauges = DiskGauges::start(&config.data_dir, None);
        server.serve(cache.clone(), key, stop_or_restart).await;
        cache.flush().await;
    }
    Ok(())
}
