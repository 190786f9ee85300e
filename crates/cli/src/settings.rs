//! Where a client finds its cluster: flags, then the environment, then a configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{env, fs, io};

use serde::{Deserialize, Serialize};
use trunkline_client::LoginFile;

use crate::error::{CommandError, Result};

/// The settings that every command takes.
#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct SettingsFlags {
    /// The URLs of the caches or replicas to ask, separated by commas [env: TRUNKLINE_URL]
    #[arg(long, global = true)]
    url: Option<String>,
    /// The access token [env: TRUNKLINE_TOKEN]
    #[arg(long, global = true)]
    token: Option<String>,
    /// The folder in which this machine caches files [env: TRUNKLINE_CACHE_DIR]
    #[arg(long, global = true, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most that this machine's cache may hold [env: TRUNKLINE_CACHE_BYTES]
    #[arg(long, global = true, value_name = "BYTES")]
    cache_bytes: Option<u64>,
    /// The socket of a shared node cache, which then also chooses the cluster [env: TRUNKLINE_DAEMON]
    #[arg(long, global = true, value_name = "SOCKET")]
    daemon: Option<PathBuf>,
    /// The PEM file of the certificate authority that the servers use [env: TRUNKLINE_CA]
    #[arg(long, global = true, value_name = "FILE")]
    ca: Option<PathBuf>,
}

/// Sets [`Settings::cache_memory_bytes`], which has no flag.
pub const CACHE_MEMORY_VARIABLE: &str = "TRUNKLINE_CACHE_MEMORY_BYTES";
/// Sets [`Settings::peer_address`], which has no flag.
pub const PEER_ADDRESS_VARIABLE: &str = "TRUNKLINE_PEER_ADDRESS";

/// The configuration file: `$TRUNKLINE_CONFIG`, or `~/.config/trunkline/config.toml`.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SettingsFile {
    pub url: Option<String>,
    pub token: Option<String>,
    pub cache_dir: Option<PathBuf>,
    pub cache_bytes: Option<u64>,
    pub cache_memory_bytes: Option<u64>,
    pub peer_address: Option<String>,
    pub daemon: Option<PathBuf>,
    pub ca: Option<PathBuf>,
}

/// The settings in force. Paths are absolute, so that they can be handed to the node cache.
pub struct Settings {
    url: Option<String>,
    token: OnceLock<String>,
    /// Set if the token comes from `trunkline login`.
    pub login_in_use: Option<PathBuf>,
    /// Where `trunkline login` keeps its token for this cluster.
    pub login_file: LoginFile,
    /// Whether a setting gives a token, which then counts instead of a login.
    pub has_own_token: bool,
    /// The node cache's folder, which may not exist yet.
    pub cache_dir: PathBuf,
    /// How much the node cache may hold, unless its default is to be used.
    pub cache_bytes: Option<u64>,
    /// How much memory a node cache that starts now may use for contents, unless its default is to be used.
    pub cache_memory_bytes: Option<u64>,
    /// Where a node cache that starts now serves those of other machines.
    pub peer_address: Option<SocketAddr>,
    /// The socket of a shared node cache. If it is set, all requests to the cluster go through it.
    pub daemon: Option<PathBuf>,
    /// The authority that signed the servers' certificates.
    pub ca: Option<PathBuf>,
    /// The folder of the file that `$TRUNKLINE_CONFIG` names, which may be a cluster folder.
    pub config_dir: Option<PathBuf>,
}

impl Settings {
    /// Takes each setting from the first place that has it.
    pub fn resolve(flags: &SettingsFlags) -> Result<Self> {
        let url = flags.url.clone().or_else(|| variable("TRUNKLINE_URL"));
        let config = path_variable("TRUNKLINE_CONFIG");
        let mut file = match &config {
            Some(path) => SettingsFile::read(path)?.ok_or_else(|| {
                CommandError::usage(format!("TRUNKLINE_CONFIG names no file: {}", path.display()))
            })?,
            None => {
                SettingsFile::read(&user_dir("XDG_CONFIG_HOME", ".config").join("config.toml"))?
                    .unwrap_or_default()
            }
        };
        let daemon = flags
            .daemon
            .clone()
            .or_else(|| path_variable("TRUNKLINE_DAEMON"))
            .or(file.daemon.take());
        let own_token =
            flags.token.clone().or_else(|| variable("TRUNKLINE_TOKEN")).or(file.token.take());
        // With no cluster named anywhere, use the one that a plain `trunkline up` made. A shared
        // node cache chooses its own cluster.
        if url.is_none()
            && file.url.is_none()
            && daemon.is_none()
            && let Some(local) = SettingsFile::read(&default_cluster_dir().join("client.toml"))?
        {
            file = SettingsFile {
                url: local.url,
                token: local.token,
                ca: file.ca.or(local.ca),
                ..file
            };
        }
        let (url, daemon) = (url.or(file.url), daemon.map(std::path::absolute).transpose()?);
        let login_path = login_path(url.as_deref(), daemon.as_deref())?;
        let uses_login = own_token.is_none() && login_path.exists();
        let cache_dir = (flags.cache_dir.clone())
            .or_else(|| path_variable("TRUNKLINE_CACHE_DIR"))
            .or(file.cache_dir)
            .unwrap_or_else(|| user_dir("XDG_CACHE_HOME", ".cache"));
        let ca = flags.ca.clone().or_else(|| path_variable("TRUNKLINE_CA")).or(file.ca);
        Ok(Settings {
            daemon,
            url,
            has_own_token: own_token.is_some(),
            token: own_token
                .or(file.token)
                .filter(|_| !uses_login)
                .map(OnceLock::from)
                .unwrap_or_default(),
            login_in_use: uses_login.then(|| login_path.clone()),
            login_file: LoginFile::new(login_path),
            cache_dir: std::path::absolute(cache_dir)?,
            cache_bytes: flags
                .cache_bytes
                .or(bytes_variable("TRUNKLINE_CACHE_BYTES")?)
                .or(file.cache_bytes),
            cache_memory_bytes: bytes_variable(CACHE_MEMORY_VARIABLE)?.or(file.cache_memory_bytes),
            peer_address: variable(PEER_ADDRESS_VARIABLE)
                .or(file.peer_address)
                .map(parse_peer_address)
                .transpose()?,
            ca: ca.map(std::path::absolute).transpose()?,
            config_dir: config.and_then(|path| Some(path.canonicalize().ok()?.parent()?.into())),
        })
    }

    /// How to reach the cluster. The highest number seen is kept in the cache folder, so the head
    /// never goes back from one command to the next.
    pub fn client_config(&self) -> Result<trunkline_client::Config> {
        Ok(trunkline_client::Config {
            urls: self.urls()?,
            token: self.token_to_renew()?,
            ca_file: self.ca.clone(),
            floor_folder: Some(self.cache_dir.join("heads")),
        })
    }

    /// The nodes to ask; at least one.
    pub fn urls(&self) -> Result<Vec<String>> {
        let urls = trunkline_client::Config::new(self.url.as_deref().unwrap_or_default(), "").urls;
        if urls.is_empty() {
            return Err(CommandError::usage("no cluster is named")
                .hint("set TRUNKLINE_URL, or start a cluster here with `trunkline up --detach`"));
        }
        Ok(urls)
    }

    /// The access token. That of a login is renewed first, if that is due.
    pub fn token(&self) -> Result<&str> {
        if self.login_in_use.is_some() && self.token.get().is_none() {
            self.token.set(self.login_file.session()?.token).ok();
        }
        self.token.get().map(|token| token.trim()).ok_or_else(|| {
            CommandError::usage("no access token is given").hint(
                "run `trunkline login`, or set TRUNKLINE_TOKEN; an administrator makes one with `trunkline token create`",
            )
        })
    }

    /// The token for a client or a private node cache, which renew a sign-in by themselves once they
    /// need the cluster. It may have expired, so that work goes on offline.
    pub fn token_to_renew(&self) -> Result<String> {
        Ok(match self.login_in_use.is_some() && self.daemon.is_none() {
            true => self.login_file.saved_token()?,
            false => self.token()?.to_owned(),
        })
    }
}

impl SettingsFile {
    /// `None` if there is no such file. Relative paths in it start at its folder, and `~` is the
    /// home folder.
    pub(crate) fn read(path: &Path) -> Result<Option<Self>> {
        let unusable = |cause: &dyn std::fmt::Display| {
            CommandError::usage(format!("cannot use the settings in {}: {cause}", path.display()))
        };
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            // A job that runs as another user may have inherited a home folder that is closed to it.
            Err(_) if path.symlink_metadata().is_err() => return Ok(None),
            other => other.map_err(|error| unusable(&error))?,
        };
        let mut file: SettingsFile = toml::from_str(&text).map_err(|e| unusable(&e.message()))?;
        for named in [&mut file.cache_dir, &mut file.daemon, &mut file.ca].into_iter().flatten() {
            *named = match named.strip_prefix("~") {
                Ok(rest) => {
                    let unknown = || unusable(&"a path starts with `~`, but HOME is not set");
                    env::home_dir().ok_or_else(unknown)?.join(rest)
                }
                Err(_) => path.parent().unwrap_or(path).join(&named),
            };
        }
        Ok(Some(file))
    }
}

/// Each list of nodes has a login of its own, so that no token goes to a cluster that did not give it.
fn login_path(url: Option<&str>, daemon: Option<&Path>) -> io::Result<PathBuf> {
    let mut nodes = trunkline_client::Config::new(url.unwrap_or_default(), "").urls;
    nodes.extend(daemon.map(|socket| socket.display().to_string()));
    let mut nodes = Vec::from_iter(nodes.iter().map(|node| trunkline_client::bare_url(node)));
    nodes.sort();
    let name =
        format!("logins/{:.32}.json", blake3::hash(nodes.join(",").as_bytes()).to_hex().as_str());
    std::path::absolute(user_dir("XDG_CONFIG_HOME", ".config").join(name))
}

/// Where `git-url` saves tokens for Git.
pub fn git_credentials_file() -> PathBuf {
    user_dir("XDG_CONFIG_HOME", ".config").join("git-credentials")
}

/// Where `up` and `down` work when they are given no folder.
pub fn default_cluster_dir() -> PathBuf {
    user_dir("XDG_DATA_HOME", ".local/share").join("cluster")
}

fn user_dir(xdg_variable: &str, beneath_home: &str) -> PathBuf {
    let home = || env::home_dir().unwrap_or_else(env::temp_dir).join(beneath_home);
    path_variable(xdg_variable).unwrap_or_else(home).join("trunkline")
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

fn path_variable(name: &str) -> Option<PathBuf> {
    env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from)
}

fn parse_peer_address(text: String) -> Result<SocketAddr> {
    let address =
        text.trim().parse().ok().filter(|address: &SocketAddr| !address.ip().is_unspecified());
    address.ok_or_else(|| {
        CommandError::usage(format!("the peer address is {text:?}"))
            .hint("give the IP address at which other machines reach this one, and a port, as in 10.1.2.3:7410")
    })
}

fn bytes_variable(name: &str) -> Result<Option<u64>> {
    let Some(text) = variable(name) else { return Ok(None) };
    text.parse()
        .map(Some)
        .map_err(|_| CommandError::usage(format!("{name} is {text:?}, not a number of bytes")))
}
