//! A cluster folder: the keys, and a folder for each node, written from a [`ClusterDescription`].
//!
//! ```text
//! cluster.toml         the description; written last, so it marks the folder as complete
//! client.toml          client settings with an admin token
//! keys/                the signing key, which identifies the trunk, and the certificate authority
//! NAME/node.toml       one node's configuration, beside the keys that the node needs
//! NAME/node.bootstrap  a first replica's starting history, until its data has been created
//! NAME/token.unaudited marks a node that was added while the cluster could not record that
//! ```
//!
//! After `init`, an operator copies the node folders to their machines. `up` runs them in place.

pub(crate) mod bootstrap_files;
mod checks;
mod keys;
mod labels;
mod nodes;
mod paths;
mod restored;
mod succession;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keys::{
    ClusterKeys, FIRST_TOKENS_LIFETIME_S, SIGNING_KEY, WEB_TOKEN_LIFETIME_S, WEB_TOKEN_NAME,
};
pub use nodes::NodeFolder;
pub(crate) use restored::RestoredHistory;
use serde::{Deserialize, Serialize};
use succession::Succession;
use trunkline_auth::claimed_caller;
use trunkline_client::Client;
use trunkline_model::TrunkId;
use trunkline_protocol::{AdminReply, AdminRequest, Caller, ErrorCode, Freshness, Grant, Role};

use self::bootstrap_files::{has_bootstrap_file, remove_bootstrap_files, write_bootstrap_files};
use crate::description::{ClusterDescription, SearchNodeDescription};
use crate::error::ClusterError;
use crate::files::{ignore_not_found, replace_file};
use crate::local;
use crate::store_file::resolve_store_paths;

const DESCRIPTION: &str = "cluster.toml";
const KEYS: &str = "keys";
/// Exists from before a new trunk's keys are made until the folder is complete. Keys without it may
/// have signed a history, and must never start another.
const NEW_KEYS_MARK: &str = "keys.new";
const TOKEN_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const UNAUDITED_TOKEN: &str = "token.unaudited";
/// Exists until the audit stream has the tokens with which the trunk began. It may hold a first
/// admin token that has been replaced since.
const UNAUDITED_FOUNDING: &str = "keys/founding.unaudited";
/// The text of that file if the stream lacks only the admin token that has followed a lost one.
const ONLY_ADMIN: &str = "only-admin";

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
    /// Writes the cluster that a description file describes, and labels its new blob stores. If the folder
    /// holds a trunk already, the trunk and its keys are kept. Also gives notes for the operator.
    pub async fn init(dir: &Path, description_file: &Path) -> Result<(Self, Vec<String>)> {
        // A change that is under way may be about to rewrite the description.
        let _lock = dir.is_dir().then(|| FolderLock::acquire(dir)).transpose()?;
        let mut description = ClusterDescription::read(description_file)?;
        for store in std::iter::once(&mut description.store).chain(&mut description.second_store) {
            resolve_store_paths(store, description_file)?;
        }
        crate::sign_in_file::resolve_secret_path(&mut description.sign_in, description_file)?;
        let mut cluster = Self::in_folder(dir, description)?;
        let typed = [std::path::absolute(dir)?, std::path::absolute(description_file)?];
        let mut aliases =
            Vec::from_iter(typed.iter().flat_map(|it| it.ancestors()).map(PathBuf::from));
        aliases.retain(|path| path.canonicalize().is_ok_and(|path| path == cluster.dir));
        cluster.make_paths_relative(local::is_local(&cluster), &aliases);
        cluster.check_signing_key()?;
        cluster.check_keeps_replicas()?;
        let describe =
            |part| format!("The cluster no longer has {part}, which the description lacks.");
        let mut notes = Vec::from_iter(cluster.dropped_parts().into_iter().map(describe));
        cluster.found_trunk_if_absent().await?;
        cluster.check_writable()?;
        notes.extend(cluster.label_new_partner().await?);
        Ok((Self::write(dir, cluster.description)?, notes))
    }

    fn in_folder(dir: &Path, description: ClusterDescription) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        Ok(ClusterFolder { dir: dir.canonicalize()?, description })
    }

    /// Opens the cluster in `dir` in order to change it.
    pub fn open_locked(dir: &Path) -> Result<(Self, FolderLock), ClusterError> {
        if !dir.is_dir() {
            return Err(ClusterError::NoCluster(dir.to_owned()));
        }
        let lock = FolderLock::acquire(dir)?;
        let cluster = Self::open_existing(dir)?.finish_creation()?;
        Ok((if local::is_local(&cluster) { cluster.run_in_place()? } else { cluster }, lock))
    }

    /// Lets a folder whose nodes run inside it be copied or moved as a whole. Needs the folder's lock.
    pub(crate) fn run_in_place(mut self) -> Result<Self> {
        match self.is_on_loopback() && self.make_paths_relative(true, &[]) {
            true => Self::write(&self.dir, self.description),
            false => Ok(self),
        }
    }

    pub(crate) fn is_on_loopback(&self) -> bool {
        self.nodes().iter().all(|node| node.host.is_loopback())
    }

    /// Finishes an `init` or `up` that was interrupted after it had written the description. Its mark
    /// would otherwise make a later change found the running cluster again. Also finishes an
    /// interrupted [`Self::found_successor`]. Needs the folder's lock.
    pub(crate) fn finish_creation(self) -> Result<Self> {
        let succession = Succession::read(&self.dir.join(KEYS))?;
        // The settings are written after every node's folder.
        let is_outdated = self.admin_token().is_ok_and(|token| succession.has_outdated(&token));
        match is_outdated || self.dir.join(NEW_KEYS_MARK).try_exists()? {
            true => Self::write(&self.dir, self.description),
            false => Ok(self),
        }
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
        let cluster = ClusterFolder { dir: dir.canonicalize()?, description };
        if !dir.join(KEYS).exists() {
            cluster.check_signing_key()?;
            bail!("{dir:?} has a description and no keys; run `trunkline init`");
        }
        Ok(Some(cluster))
    }

    /// Writes the node folders of the trunk whose key is in `dir`.
    pub(crate) fn write(dir: &Path, description: ClusterDescription) -> Result<ClusterFolder> {
        let mut cluster = Self::in_folder(dir, description)?;
        cluster.check_writable()?;
        let new_keys_mark = cluster.dir.join(NEW_KEYS_MARK);
        let is_complete = cluster.dir.join(DESCRIPTION).exists() && cluster.dir.join(KEYS).exists();
        let is_new = new_keys_mark.try_exists()?;
        if is_new {
            cluster.description.search_nodes.get_or_insert_default();
        }
        let restored = RestoredHistory::in_folder(&cluster.dir);
        cluster.check_restored_store()?;
        ensure!(
            is_new || is_complete || !restored.history().exists(),
            "{dir:?} holds the keys of an earlier cluster; restore into a new folder"
        );
        let mut keys = ClusterKeys::open(&cluster.dir.join(KEYS), cluster.description.tls)?;
        keys.renew_if_given_up()?;
        nodes::write_all(&cluster, &keys)?;
        if is_new {
            write_bootstrap_files(&cluster)?;
        }
        let present = cluster.admin_token().ok();
        let token = match &present {
            _ if is_new => keys.first_admin_token(),
            Some(token) if keys.succession.has_outdated(token) => keys.first_admin_token(),
            Some(token) => token.clone(),
            None => keys.further_admin_token(),
        };
        if present.as_ref() != Some(&token) {
            let mark = cluster.dir.join(UNAUDITED_FOUNDING);
            let are_others_audited = !is_new
                && present.is_none()
                && fs::read_to_string(&mark).ok().is_none_or(|text| text == ONLY_ADMIN);
            replace_file(&mark, if are_others_audited { ONLY_ADMIN } else { "" })?;
        }
        let settings = AdminSettings {
            url: Some(cluster.description.client_url()),
            token: Some(token),
            ca: cluster.description.tls.then(|| "keys/ca.pem".into()),
        };
        cluster.write_settings(settings)?;
        replace_file(&cluster.dir.join(DESCRIPTION), toml::to_string(&cluster.description)?)?;
        ignore_not_found(fs::remove_file(new_keys_mark))?;
        File::open(&cluster.dir)?.sync_all()?;
        restored.remove()?;
        Ok(cluster)
    }

    fn check_restored_store(&self) -> Result<()> {
        RestoredHistory::in_folder(&self.dir).check_store(&self.dir, &self.description.store)
    }

    /// Keeps the other settings that an operator has added to the file.
    fn write_settings(&self, settings: AdminSettings) -> Result<()> {
        let present = fs::read_to_string(self.settings_file()).unwrap_or_default();
        let mut others = present.parse::<toml::Table>().unwrap_or_default();
        others.retain(|key, _| !["url", "token", "ca"].contains(&key));
        replace_file(&self.settings_file(), toml::to_string(&settings)? + &others.to_string())
    }

    /// Adds search nodes, and leaves the other nodes' configuration as it is. Needs the folder's lock.
    pub(crate) fn add_search_nodes(&mut self, added: Vec<SearchNodeDescription>) -> Result<()> {
        self.description.search_nodes.get_or_insert_default().extend(added);
        nodes::write_search(self, &ClusterKeys::open(&self.dir.join(KEYS), self.description.tls)?)?;
        replace_file(&self.dir.join(DESCRIPTION), toml::to_string(&self.description)?)
    }

    /// Gives up the folder's trunk, and writes every node's folder for a new one, which continues from
    /// the disk of `survivor`. Returns the new trunk's id. Needs the folder's lock.
    pub(crate) fn found_successor(&self, survivor: &str) -> Result<TrunkId> {
        let keys = self.keys()?;
        let earlier_trunks = [&keys.succession.earlier_trunks[..], &[keys.trunk()]].concat();
        remove_bootstrap_files(self)?;
        // The new trunk gives out the ids of disks afresh.
        self.nodes().iter().try_for_each(|node| node.set_lost_disks(&[]))?;
        Succession { earlier_trunks, survivor: Some(survivor.into()) }
            .write(&self.dir.join(KEYS))?;
        // Every node gets a new token, even if the folder has lost the administrator's.
        replace_file(&self.dir.join(UNAUDITED_FOUNDING), "")?;
        Ok(Self::write(&self.dir, self.description.clone())?.keys()?.trunk())
    }

    fn keys(&self) -> Result<ClusterKeys> {
        ClusterKeys::open(&self.dir.join(KEYS), false)
    }

    /// Takes note that a quorum of `trunk` has answered. If `dir` is that trunk's cluster folder, it
    /// loses its bootstrap files, and the audit stream gets the tokens that the folder has signed.
    pub async fn note_running(dir: &Path, trunk: TrunkId) -> Result<()> {
        if !dir.join(KEYS).join(SIGNING_KEY).exists() {
            return Ok(());
        }
        let Some(cluster) = Self::open(dir)? else { return Ok(()) };
        cluster.audit_founding_tokens(false).await.ok();
        cluster.audit_added_nodes().await;
        if cluster.nodes().iter().any(has_bootstrap_file) && cluster.keys()?.trunk() == trunk {
            remove_bootstrap_files(&cluster)?;
        }
        Ok(())
    }

    fn is_founding_token(&self, token: &str) -> Result<bool> {
        Ok(claimed_caller(token.trim())?.serial
            == claimed_caller(&self.keys()?.web_token())?.serial)
    }

    /// The keys or a node's folder that an earlier cluster has left in `dir`, if there are any.
    pub(crate) fn find_leftover(dir: &Path) -> Result<Option<PathBuf>> {
        let keys = Some(dir.join(KEYS)).filter(|keys| keys.exists());
        Ok(keys.or(checks::node_folders(dir)?.pop()))
    }

    /// The node with this name.
    pub(crate) fn node(&self, name: &str) -> Option<NodeFolder> {
        self.nodes().into_iter().find(|node| node.name == name)
    }

    /// Gives a node that is about to be added a token from the cluster. The audit stream then shows the
    /// addition, and no earlier revocation of the name covers the token.
    pub(crate) async fn issue_node_token(&self, node: &NodeFolder) -> Result<()> {
        let Some(name) = node.token_name() else { return Ok(()) };
        // A token expires with its creator, and the operator may keep a brief one in the settings.
        let token =
            Self::create_read_token(self.client_from_key()?, name, FIRST_TOKENS_LIFETIME_S).await?;
        replace_file(&node.folder.join("token"), token)?;
        Ok(crate::files::ignore_not_found(fs::remove_file(node.folder.join(UNAUDITED_TOKEN)))?)
    }

    /// Tells the audit stream of the tokens that were signed before the trunk had a log. If that fails, the next call tries again.
    pub(crate) async fn audit_founding_tokens(&self, has_web_link: bool) -> Result<()> {
        let mark = self.dir.join(UNAUDITED_FOUNDING);
        if !mark.exists() {
            return Ok(());
        }
        let (client, web) =
            (self.client()?.with_deadline(TOKEN_CHECK_TIMEOUT), self.keys()?.web_token());
        let replaced = fs::read_to_string(&mark).ok().filter(|token| !token.is_empty());
        let of_nodes = self
            .nodes()
            .into_iter()
            .filter_map(|node| fs::read_to_string(node.folder.join("token")).ok());
        let mut tokens = vec![self.admin_token()?];
        if replaced.as_deref() != Some(ONLY_ADMIN) {
            tokens.splice(..0, replaced);
            tokens.extend(of_nodes.chain(has_web_link.then_some(web)));
        }
        for token in tokens {
            let Caller { grant, expires, .. } = claimed_caller(token.trim())?;
            if self.is_founding_token(&token)? {
                client.admin(AdminRequest::AuditFoundingToken { grant, expires }).await?;
            }
        }
        Ok(ignore_not_found(fs::remove_file(mark))?)
    }

    /// Has the cluster issue the tokens of the nodes that were added without it. What fails is left for
    /// the next call, because those nodes work with the tokens that they have.
    pub(crate) async fn audit_added_nodes(&self) {
        for node in self.nodes().iter().filter(|node| node.folder.join(UNAUDITED_TOKEN).exists()) {
            if self.issue_node_token(node).await.is_err() {
                return;
            }
        }
    }

    /// Gives a read token back, or a new one of that name if the cluster refuses it. A token that is
    /// signed with this folder's key alone counts as older than every revocation.
    async fn unless_revoked(&self, token: String, name: String, lifetime_s: u64) -> Result<String> {
        let client = self.client_with(token.trim())?.with_deadline(TOKEN_CHECK_TIMEOUT);
        let answer = client.head(Freshness::Confirmed).await;
        if !answer.is_err_and(|error| error.code == ErrorCode::Unauthenticated) {
            return Ok(token);
        }
        Self::create_read_token(self.client()?, name, lifetime_s).await
    }

    async fn create_read_token(client: Client, name: String, lifetime_s: u64) -> Result<String> {
        let grant = Grant { name, role: Role::Read, paths: Vec::new(), acts_for: None };
        let request = AdminRequest::CreateToken {
            grant,
            lifetime_s,
            retry_id: Some(trunkline_protocol::new_retry_id()),
        };
        match client.admin(request).await? {
            AdminReply::Token(token) => Ok(token),
            _ => bail!("the cluster answered with no token"),
        }
    }

    /// The replicas, then the caches, the Git gateways and the search nodes.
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
    pub async fn web_link(&self) -> Result<String> {
        let token = self.keys()?.web_token();
        // The cluster has started even if its admin token is void too, so that is no failure here.
        let renewed =
            self.unless_revoked(token.clone(), WEB_TOKEN_NAME.into(), WEB_TOKEN_LIFETIME_S);
        let token = renewed.await.unwrap_or(token);
        let urls = self.description.client_url();
        Ok(format!("{}/#token={token}", urls.split(',').next().unwrap_or_default()))
    }

    /// A command that clones the trunk, if there is a Git gateway. `git-url` gives Git the token, and supplies
    /// the user name that protects the clone after a restore.
    pub fn git_clone_command(&self) -> Option<String> {
        let trust = self.ca().map(|ca| format!("-c http.sslCAInfo='{}' ", ca.display()));
        let command = format!("git clone {}\"$(trunkline git-url)\"", trust.unwrap_or_default());
        (!self.description.git_gateways.is_empty()).then_some(command)
    }

    /// A client that asks the replicas directly, with the folder's admin token.
    pub fn client(&self) -> Result<Client> {
        self.client_with(&self.admin_token()?)
    }

    /// Like [`Self::client`], with a token that is signed now. It works although the folder's admin
    /// token has expired or been revoked, which only a working cluster could mend.
    pub(crate) fn client_from_key(&self) -> Result<Client> {
        self.client_with(&self.keys()?.further_admin_token())
    }

    fn client_with(&self, token: &str) -> Result<Client> {
        let urls = self.description.replica_urls().join(",");
        let config = trunkline_client::Config::new(&urls, token);
        Ok(Client::new(trunkline_client::Config { ca_file: self.ca(), ..config })?)
    }

    pub(crate) fn ca(&self) -> Option<PathBuf> {
        self.description.tls.then(|| self.dir.join("keys/ca.pem"))
    }
}
