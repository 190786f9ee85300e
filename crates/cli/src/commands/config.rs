use serde_json::json;

use crate::context::Context;
use crate::error::Result;

/// Show the settings that commands use
///
/// A flag overrides an environment variable, which overrides the configuration file. That file is
/// `$TRUNKLINE_CONFIG`, or else `~/.config/trunkline/config.toml`. Its keys are `url`, `token`,
/// `ca`, `cache_dir`, `cache_bytes`, `cache_memory_bytes`, `peer_address` and `daemon`.
///
/// If no setting names a cluster, commands use the cluster that `trunkline up` creates by default.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(context: &Context, _args: Args) -> Result {
    let settings = context.settings()?;
    let shown = json!({
        "url": settings.urls().ok().map(|urls| urls.join(",")),
        "has_token": settings.token().is_ok(),
        "ca": settings.ca.as_ref().map(|path| path.to_string_lossy()),
        "cache_dir": settings.cache_dir.to_string_lossy(),
        "cache_bytes": settings.cache_bytes,
        "cache_memory_bytes": settings.cache_memory_bytes,
        "peer_address": settings.peer_address,
        "daemon": settings.daemon.as_ref().map(|path| path.to_string_lossy()),
    });
    let fields = shown.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null());
    let lines: Vec<_> = fields.map(|(name, value)| format!("{name} = {value}")).collect();
    context.ui.result(&shown, lines.join("\n"))
}
