//! What must hold before a cluster folder is written. No check changes anything, so a command runs
//! them all before its first step.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use trunkline_auth::{CertificateAuthority, SigningKey};
use trunkline_node::ReplicaConfig;
use trunkline_store as store;

use super::bootstrap_files::bootstrap_file;
use super::keys::SIGNING_KEY;
use super::paths::without_dots;
use super::succession::Succession;
use super::{ClusterFolder, DESCRIPTION, KEYS, nodes};
use crate::description::ClusterDescription;
use crate::files::read_node_config;
use crate::store_file::is_same_store;

impl ClusterFolder {
    /// Fails if writing this description would stop halfway, destroy a key, or give one folder to two
    /// users.
    pub(crate) fn check_writable(&self) -> Result<()> {
        self.check_signing_key()?;
        self.check_authority()?;
        self.check_secrets()?;
        // An overlap that exists already must not block the command that ends it.
        let mut present = self.as_written().map_or_else(Vec::new, |written| written.overlaps());
        present.retain(|_| !self.has_edited_data_dir());
        if let Some(overlap) = self.overlaps().into_iter().find(|it| !present.contains(it)) {
            bail!("{overlap}; give each a folder of its own");
        }
        let probe = tempfile::tempfile_in(&self.dir);
        probe.map(drop).with_context(|| format!("cannot write in {}", self.dir.display()))
    }

    /// The cluster that the folder holds now.
    fn as_written(&self) -> Option<ClusterFolder> {
        let description = ClusterDescription::read(&self.dir.join(DESCRIPTION)).ok()?;
        self.dir.join(KEYS).exists().then(|| ClusterFolder { dir: self.dir.clone(), description })
    }

    /// The description is edited in place, so only the nodes' own files show what it said before.
    fn has_edited_data_dir(&self) -> bool {
        self.nodes().iter().any(|node| {
            let config = fs::read_to_string(node.config()).unwrap_or_default();
            let config = config.parse::<toml::Table>().unwrap_or_default();
            let written = config.get("data_dir").and_then(toml::Value::as_str);
            written.is_some_and(|written| {
                without_dots(&node.folder.join(written)) != without_dots(&node.data_dir)
            }) && self.sharer_of_data(node).is_some()
        })
    }

    /// The replicas' folders may hold the last copies of a trunk's key.
    pub(super) fn check_signing_key(&self) -> Result<()> {
        let (keys, folders) = (self.dir.join(KEYS), node_folders(&self.dir)?);
        let key_file = keys.join(SIGNING_KEY);
        if !key_file.try_exists()? {
            ensure!(
                folders.is_empty(),
                "{} is missing, but the folder holds the nodes of a trunk. Put the folder `keys` back, \
                 or copy `{SIGNING_KEY}` into it from a replica's folder. A new trunk needs a new folder",
                key_file.display()
            );
            return Ok(());
        }
        let (trunk, succession) = (SigningKey::load(&key_file)?.trunk(), Succession::read(&keys)?);
        for node in self.nodes() {
            let Ok(copy) = SigningKey::load(&node.folder.join(SIGNING_KEY)) else { continue };
            ensure!(
                copy.trunk() == trunk || succession.earlier_trunks.contains(&copy.trunk()),
                "{} holds the key of another trunk than {} does; put that trunk's folder `keys` back, \
                 or move the node's folder away",
                node.folder.display(),
                keys.display()
            );
            let Ok(config) = read_node_config::<ReplicaConfig>(&node.config()) else { continue };
            ensure!(
                succession.earlier_trunks.starts_with(&config.earlier_trunks),
                "{}/succession.toml lacks a loss of data that was accepted; copy the lines \
                 `earlier_trunks` and `survivor` into it from {}",
                keys.display(),
                node.config().display()
            );
        }
        Ok(())
    }

    /// No running node and no client would trust the certificates of a new authority.
    fn check_authority(&self) -> Result<()> {
        let Some(ca) = self.ca() else { return Ok(()) };
        if ca.try_exists()? {
            CertificateAuthority::open(&self.dir.join(KEYS))?;
        } else if self.nodes().iter().any(|node| node.folder.join("ca.pem").exists()) {
            bail!(
                "{} is missing, but the nodes trust that authority; put the folder `keys` back. To \
                 start a new authority, which every node and client must then be given, delete \
                 `ca.pem` from each node's folder",
                ca.display()
            );
        }
        Ok(())
    }

    fn check_secrets(&self) -> Result<()> {
        let of_stores = self.description.stores().filter_map(|store| match store {
            store::Config::S3(bucket) => bucket.secret_key_file.as_ref(),
            store::Config::Folder(_) => None,
        });
        for secret in of_stores.chain(&self.description.sign_in.client_secret_file) {
            let file = self.dir.join(secret);
            fs::read(&file).with_context(|| {
                format!("cannot read {}, a secret that the description names", file.display())
            })?;
        }
        Ok(())
    }

    /// Fails if this description forgets a replica of a cluster that has run, or where that replica
    /// is. The replica would stay a member, and no command would ask it any more.
    pub(crate) fn check_keeps_replicas(&self) -> Result<()> {
        let described = |name: &str| self.description.replicas.iter().find(|it| it.name == name);
        let read = |folder: PathBuf| {
            let file = folder.join(nodes::CONFIG);
            Some((read_node_config::<ReplicaConfig>(&file).ok()?, bootstrap_file(&file).exists()))
        };
        let mut replicas = Vec::from_iter(node_folders(&self.dir)?.into_iter().filter_map(read));
        // The folder of a removed replica stays, with the members of its time.
        if replicas.iter().any(|(config, _)| described(&config.name).is_some()) {
            replicas.retain(|(config, _)| described(&config.name).is_some());
        }
        if replicas.iter().any(|(_, awaits_bootstrap)| *awaits_bootstrap) {
            return Ok(());
        }
        let lists = replicas.into_iter().map(|(config, _)| config.members);
        let lists = lists.map(|members| BTreeSet::from_iter(members.into_iter().map(|it| it.name)));
        let mut lacking = Vec::from_iter(lists.reduce(|a, b| &a & &b).unwrap_or_default());
        lacking.retain(|name| described(name).is_none());
        let own_file = self.dir.join(DESCRIPTION);
        ensure!(
            lacking.is_empty(),
            "the description lacks the cluster's {}; start from {}, and remove a replica only with \
             `trunkline cluster remove-replica`",
            lacking.join(" and "),
            own_file.display()
        );
        for old in self.as_written().map_or_else(Vec::new, |written| written.description.replicas) {
            ensure!(
                described(&old.name).is_none_or(|new| new.host == old.host),
                "{} is on {}, and the description names another host; start from {}, and move a \
                 replica with `trunkline cluster replace-replica`",
                old.name,
                old.host.0,
                own_file.display()
            );
        }
        Ok(())
    }

    /// The nodes and blob stores that the folder has now, and that this description lacks.
    pub(super) fn dropped_parts(&self) -> Vec<String> {
        let Some(written) = self.as_written() else { return Vec::new() };
        let names = written.nodes().into_iter().map(|node| node.name);
        let mut dropped = Vec::from_iter(names.filter(|name| self.node(name).is_none()));
        for old in written.description.stores() {
            let is_kept = self.description.stores().any(|new| match (old, new) {
                (store::Config::S3(old), store::Config::S3(new)) => old.bucket == new.bucket,
                _ => is_same_store(&self.dir, old, new),
            });
            dropped.extend((!is_kept).then(|| match old {
                store::Config::Folder(path) => format!("the blob store {}", path.display()),
                store::Config::S3(old) => format!("the bucket {}", old.bucket),
            }));
        }
        dropped
    }
}

/// The subfolders that hold a node's configuration, whether or not the description names that node.
pub(super) fn node_folders(dir: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path()));
    let mut folders = paths.collect::<Result<Vec<_>>>()?;
    folders.retain(|folder| folder.join(nodes::CONFIG).exists());
    Ok(folders)
}
