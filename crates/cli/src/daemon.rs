//! Reaching this machine's node cache.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use trunkline_daemon::calls::Access;
use trunkline_daemon::{Address, DaemonClient, Failure};

use crate::error::{CommandError, Result};
use crate::settings::{CACHE_MEMORY_VARIABLE, PEER_ADDRESS_VARIABLE, Settings};

/// All that a daemon takes from the environment of the command that starts it: where to find
/// `fusermount3`, and the system's certificates. Each call brings its own token and cluster.
const INHERITED_VARIABLES: [&str; 3] = ["PATH", "SSL_CERT_FILE", "SSL_CERT_DIR"];

/// The shared socket if one is named, or else the cache folder's own daemon.
pub fn address(settings: &Settings) -> Address {
    settings
        .daemon
        .clone()
        .map_or_else(|| Address::Private(settings.cache_dir.clone()), Address::Shared)
}

/// A client for calls in this command's name.
pub fn client(settings: &Settings) -> Result<DaemonClient> {
    let urls = if settings.daemon.is_some() { Vec::new() } else { settings.urls()? };
    let (token, ca_file) = (settings.token_to_renew()?, settings.ca.clone());
    Ok(client_with(
        settings,
        Some(Access {
            token,
            urls,
            ca_file,
            cache_bytes: settings.cache_bytes,
            login_file: settings.login_in_use.clone(),
        }),
    ))
}

/// A client for calls that involve no cluster.
pub fn local_client(settings: &Settings) -> DaemonClient {
    client_with(settings, None)
}

fn client_with(settings: &Settings, access: Option<Access>) -> DaemonClient {
    let (cache_dir, cache_bytes) = (settings.cache_dir.clone(), settings.cache_bytes);
    let (memory_bytes, peer_address) = (settings.cache_memory_bytes, settings.peer_address);
    let launcher = move || {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["daemon", "serve", "--cache-dir"]).arg(&cache_dir);
        command.args(cache_bytes.map(|bytes| format!("--cache-bytes={bytes}")));
        let inherited = INHERITED_VARIABLES.map(|name| Some((name, std::env::var_os(name)?)));
        command.env_clear().envs(inherited.into_iter().flatten());
        command.envs(memory_bytes.map(|bytes| (CACHE_MEMORY_VARIABLE, bytes.to_string())));
        command.envs(peer_address.map(|address| (PEER_ADDRESS_VARIABLE, address.to_string())));
        command.env("TRUNKLINE_CONFIG", "/dev/null");
        Ok(command)
    };
    DaemonClient::new(address(settings), access, Box::new(launcher))
}

/// Gives a folder that the daemon has made the mode that this process would have given it.
pub fn apply_umask(folder: &Path) -> trunkline_working_copy::Result<()> {
    let failed = |cause| trunkline_working_copy::Error::io(folder, cause);
    let mode = folder.metadata().map_err(failed)?.mode();
    let wanted = mode & !0o777 | 0o777 & !trunkline_daemon::own_umask();
    if mode != wanted {
        fs::set_permissions(folder, Permissions::from_mode(wanted)).map_err(failed)?;
    }
    Ok(())
}

impl From<Failure> for CommandError {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Trunk(error) => error.into(),
            Failure::Lost => {
                CommandError::from(trunkline_protocol::Error::unavailable(failure.to_string()))
                    .hint("try again; its log is `node/log` in the cache folder")
            }
            Failure::NoOverlay(_) => CommandError::failed(failure.to_string()).hint(
                "overlays need a node cache that runs as root, folders on a local disk, and in a \
                 container Linux 6.16; `--method plain` needs none of that",
            ),
            Failure::Local { message, hint } => {
                hint.into_iter().fold(CommandError::failed(message), CommandError::hint)
            }
        }
    }
}
