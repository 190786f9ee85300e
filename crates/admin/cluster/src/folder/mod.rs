//! A cluster folder: the keys, and a folder for each node, written from a [`ClusterDescription`].
//!
//! ```text
//! cluster.toml         the description; written last, so it marks the folder as complete
//! client.toml          client settings with an admin token
//! keys/                the signing key, which identifies the trunk, and the certificate authority
//! NAME/node.toml       one node's configuration, beside the keys that the node needs
//! NAME/node.bootstrap  a first replica's starting history, until its data has been created
//! ```
//!
//! After `init`, an operator copies the node folders to their machines. `up` runs them in place.

mod keys;
mod nodes;
mod restored;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keys::ClusterKeys;
pub use nodes::NodeFolder;
pub(crate) use restored::RestoredHistory;
use serde::{Deserialize, Serialize};
use trunkline_client::Client;

use crate::bootstrap::write_bootstrap_files;
use crate::description::ClusterDescription;
use crate::error::ClusterError;
use crate::files::replace_file;
use crate::store_file::resolve_store_paths;

const DESCRIPTION: &str = "cluster.toml";
const KEYS: &str = "keys";

/// A complete cluster folder.
pub struct ClusterFolder {
    /// The folder's absolute path.
    pub dir: PathBuf,
    /// The nodes and the blob store.
    pub description: ClusterDescription,
}

/// Stops other commands from changing a cluster folder, until it is dropped.
pub struct FolderLock {
    _folder: File,
}

impl FolderLock {
    /// Waits for the lock.
    pub fn acquire(dir: &Path) -> Result<Self> {
        let lock = File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
        Ok(FolderLock { _folder: lock.with_context(|| format!("cannot lock {}", dir.display()))? })
    }
}

/// The part of a client's settings file that a cluster folder provides.
#[derive(Serialize, Deserialize)]
struct AdminSettings {
    url: Option<String>,
    token: Option<String>,
    ca: Option<PathBuf>,
}

impl ClusterFolder {
    /// Writes the cluster that a description file describes. See [`Self::write`].
    pub fn init(dir: &Path, description_file: &Path) -> Result<Self> {
        let mut description = ClusterDescription::read(description_file)?;
        resolve_store_paths(&mut description.store, description_file)?;
        Self::write(dir, description)
    }

    /// Opens the cluster in `dir` in order to change it.
    pub fn open_locked(dir: &Path) -> Result<(Self, FolderLock), ClusterError> {
        if !dir.is_dir() {
            return Err(ClusterError::NoCluster(dir.to_owned()));
        }
        let lock = FolderLock::acquire(dir)?;
        Ok((Self::open_existing(dir)?, lock))
    }

    /// Opens the cluster in `dir`, and fails if there is none.
    pub fn open_existing(dir: &Path) -> Result<Self, ClusterError> {
        Self::open(dir)?.ok_or_else(|| ClusterError::NoCluster(dir.to_owned()))
    }

    /// Opens the cluster in `dir`. Gives `None` if the folder holds no cluster.
    pub fn open(dir: &Path) -> Result<Option<ClusterFolder>> {
        if !dir.join(DESCRIPTION).try_exists()? {
            return Ok(None);
        }
        let description = ClusterDescription::read(&dir.join(DESCRIPTION))?;
        ensure!(
            dir.join(KEYS).exists(),
            "{dir:?} has a description and no keys; run `trunkline init`"
        );
        Ok(Some(ClusterFolder { dir: dir.canonicalize()?, description }))
    }

    /// Creates a new trunk in `dir`. If the folder holds a trunk already, the trunk and its keys
    /// are kept, and only the node folders are rewritten.
    pub fn write(dir: &Path, description: ClusterDescription) -> Result<ClusterFolder> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let cluster = ClusterFolder { dir: dir.canonicalize()?, description };
        // A description without keys is not a cluster yet: an operator may keep the file here.
        let is_new = !(cluster.dir.join(DESCRIPTION).exists() && cluster.dir.join(KEYS).exists());
        let restored = RestoredHistory::in_folder(&cluster.dir);
        restored.check_store(&cluster.description.store)?;
        let keys = ClusterKeys::open(&cluster.dir.join(KEYS), is_new, cluster.description.tls)?;
        nodes::write_all(&cluster, &keys)?;
        if is_new {
            write_bootstrap_files(&cluster)?;
        }
        let token =
            cluster.admin_token().ok().filter(|_| !is_new).unwrap_or_else(|| keys.admin_token());
        let settings = AdminSettings {
            url: Some(cluster.description.client_url()),
            token: Some(token),
            ca: cluster.description.tls.then(|| "keys/ca.pem".into()),
        };
        replace_file(&cluster.settings_file(), toml::to_string(&settings)?)?;
        replace_file(&cluster.dir.join(DESCRIPTION), toml::to_string(&cluster.description)?)?;
        restored.remove()?;
        Ok(cluster)
    }

    /// The replicas, then the caches, then the Git gateways.
    pub fn nodes(&self) -> Vec<NodeFolder> {
        nodes::list(self)
    }

    /// The client settings with the admin token, for use as `TRUNKLINE_CONFIG`.
    pub fn settings_file(&self) -> PathBuf {
        self.dir.join("client.toml")
    }

    pub(crate) fn admin_token(&self) -> Result<String> {
        // An operator may have added other client settings to the file, so those are ignored.
        let file = self.settings_file();
        let read = || anyhow::Ok(toml::from_str::<AdminSettings>(&fs::read_to_string(&file)?)?);
        let settings = read().with_context(|| format!("cannot use {}", file.display()))?;
        settings.token.with_context(|| format!("{} has no token", file.display()))
    }

    /// A link that opens the web view and signs in with a read token. The token is in the URL's
    /// fragment, which browsers never send.
    pub fn web_link(&self) -> Result<String> {
        let token = ClusterKeys::open(&self.dir.join(KEYS), false, false)?.web_token();
        let urls = self.description.client_url();
        Ok(format!("{}/#token={token}", urls.split(',').next().unwrap_or_default()))
    }

    /// A command that clones the trunk from the first Git gateway, if there is one. The shell reads
    /// the admin token from the settings, so the command shows no secret.
    pub fn git_clone_command(&self) -> Option<String> {
        let url = self.description.git_gateway_urls(None).into_iter().next()?;
        let (scheme, address) = url.split_once("://")?;
        let trust = self.ca().map(|ca| format!("-c http.sslCAInfo='{}' ", ca.display()));
        let login = "git:$(trunkline token print)";
        Some(format!(
            "git clone {}{scheme}://{login}@{address}/trunk.git",
            trust.unwrap_or_default()
        ))
    }

    /// A client that asks the replicas directly, with the folder's admin token.
    pub fn client(&self) -> Result<Client> {
        let urls = self.description.replica_urls().join(",");
        let config = trunkline_client::Config::new(&urls, &self.admin_token()?);
        Ok(Client::new(trunkline_client::Config { ca_file: self.ca(), ..config })?)
    }

    pub(crate) fn ca(&self) -> Option<PathBuf> {
        self.description.tls.then(|| self.dir.join("keys/ca.pem"))
    }
}
