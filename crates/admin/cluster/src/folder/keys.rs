//! A cluster's keys, and the copies that each node gets.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use trunkline_auth::{CertificateAuthority, NodeKind, PublicKey, SigningKey, TlsFiles};
use trunkline_model::TrunkId;
use trunkline_protocol::{Grant, Revocations, Role};

use super::succession::Succession;
use crate::description::Host;
use crate::files::{ignore_not_found, replace_file};

pub const SIGNING_KEY: &str = "signing.key";

/// The first admin token and the caches' tokens last ten years, as the certificate authority does.
pub const FIRST_TOKENS_LIFETIME_S: u64 = 3653 * 24 * 3600;
pub const WEB_TOKEN_LIFETIME_S: u64 = 30 * 24 * 3600;
pub const WEB_TOKEN_NAME: &str = "web";

pub struct ClusterKeys {
    folder: PathBuf,
    signing: SigningKey,
    authority: Option<CertificateAuthority>,
    pub succession: Succession,
}

impl ClusterKeys {
    /// Loads the keys, and creates the certificate authority if that is needed and missing.
    pub fn open(folder: &Path, tls: bool) -> Result<Self> {
        let signing_file = folder.join(SIGNING_KEY);
        let open = if folder.join("ca.pem").exists() {
            CertificateAuthority::open
        } else {
            CertificateAuthority::create
        };
        let authority = tls.then(|| open(folder)).transpose()?;
        Ok(ClusterKeys {
            folder: folder.to_owned(),
            signing: SigningKey::load(&signing_file)?,
            authority,
            succession: Succession::read(folder)?,
        })
    }

    /// Replaces the signing key if its trunk has been given up.
    pub fn renew_if_given_up(&mut self) -> Result<()> {
        if self.succession.earlier_trunks.contains(&self.trunk()) {
            let (new_file, key) = (self.folder.join("signing.new"), new_signing_key());
            ignore_not_found(fs::remove_file(&new_file))?;
            key.save(&new_file)?;
            copy_into(&self.folder, &new_file, SIGNING_KEY)?;
            fs::remove_file(new_file)?;
            self.signing = key;
        }
        Ok(())
    }

    pub fn trunk(&self) -> TrunkId {
        self.signing.trunk()
    }

    pub fn first_admin_token(&self) -> String {
        self.token("admin", Role::Admin, FIRST_TOKENS_LIFETIME_S)
    }

    /// It has a name of its own, because the name of any earlier token may have been revoked.
    pub fn further_admin_token(&self) -> String {
        let name = format!("admin-{:08x}", rand::random::<u32>());
        self.token(&name, Role::Admin, FIRST_TOKENS_LIFETIME_S)
    }

    /// A token for the link that `up` prints. A browser remembers the link, so it may only read.
    pub fn web_token(&self) -> String {
        self.token(WEB_TOKEN_NAME, Role::Read, WEB_TOKEN_LIFETIME_S)
    }

    /// Copies the signing key into a replica's folder. Each `install_` function returns the name
    /// of the file that it wrote.
    pub fn install_signing_key(&self, node: &Path) -> Result<PathBuf> {
        copy_into(node, &self.folder.join(SIGNING_KEY), SIGNING_KEY)
    }

    pub fn install_public_key(&self, node: &Path) -> Result<PathBuf> {
        let (file, key) = (node.join("public.key"), self.signing.public());
        if PublicKey::load(&file).ok() != Some(key) {
            ignore_not_found(fs::remove_file(&file))?;
            key.save(&file)?;
        }
        Ok("public.key".into())
    }

    /// Writes a node's own read token, under the name by which `token revoke` revokes it.
    pub fn install_token(&self, node: &Path, name: &str) -> Result<PathBuf> {
        let present = fs::read_to_string(node.join("token")).ok();
        if present.is_none() && self.folder.with_file_name(super::DESCRIPTION).exists() {
            replace_file(&node.join(super::UNAUDITED_TOKEN), "")?;
        }
        if present.is_none_or(|token| self.succession.has_outdated(&token)) {
            let token = self.token(name, Role::Read, FIRST_TOKENS_LIFETIME_S);
            replace_file(&node.join("token"), token)?;
        }
        Ok("token".into())
    }

    /// Issues a certificate each time, since the host may have changed.
    pub fn install_certificate(
        &self,
        node: &Path,
        name: &str,
        kind: NodeKind,
        host: &Host,
    ) -> Result<Option<TlsFiles>> {
        let Some(authority) = &self.authority else { return Ok(None) };
        // The authority refuses to overwrite files, and a killed run may have left these behind.
        for extension in ["pem", "key"] {
            ignore_not_found(fs::remove_file(self.folder.join(name).with_extension(extension)))?;
        }
        let issued = authority.issue(name, kind, std::slice::from_ref(&host.0))?;
        let files = TlsFiles {
            ca: copy_into(node, &issued.ca, "ca.pem")?,
            certificate: copy_into(node, &issued.certificate, "node.pem")?,
            key: copy_into(node, &issued.key, "node.key")?,
        };
        fs::remove_file(issued.certificate)?;
        fs::remove_file(issued.key)?;
        Ok(Some(files))
    }

    fn token(&self, name: &str, role: Role, lifetime_s: u64) -> String {
        let grant = Grant { name: name.to_owned(), role, paths: Vec::new(), acts_for: None };
        let serial = Revocations::first_serial(self.succession.earlier_trunks.len());
        self.signing.sign(&grant, serial, lifetime_s)
    }
}

pub fn new_signing_key() -> SigningKey {
    SigningKey::generate(TrunkId(rand::random()))
}

/// Copies a file into a node's folder, and gives its name there.
pub fn copy_into(node: &Path, source: &Path, name: &str) -> Result<PathBuf> {
    let content = fs::read(source).with_context(|| format!("cannot read {}", source.display()))?;
    replace_file(&node.join(name), content)?;
    Ok(name.into())
}
