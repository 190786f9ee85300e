//! A cluster's own certificate authority.

use std::ops::Range;
use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

use crate::file::{KeyError, read, write_public, write_secret};
use crate::tls::{REPLICA_NAME, TlsFiles};

const CA_CERTIFICATE: &str = "ca.pem";
const CA_KEY: &str = "ca.key";
/// When a certificate is valid, in days from its creation. It starts early, so that a machine whose
/// clock is behind accepts it.
const LONG_VALIDITY: Range<i64> = -366..3653;
/// Apple's systems refuse a server's certificate that is valid for over 825 days. Browsers and Git reach
/// regional caches and gateways. Replicas keep the long validity, so that a missed renewal cannot stop
/// the log.
const BROWSER_VALIDITY: Range<i64> = -94..730;

/// What a certificate is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NodeKind {
    /// Serves clients, and passes the mutual TLS between replicas.
    Replica,
    /// Only serves clients.
    Cache,
    /// Only serves clients, in Git's protocol.
    GitGateway,
    /// Only serves the searches that other nodes forward.
    Search,
}

/// Issues node certificates into its folder. No node needs the folder's `ca.key`.
pub struct CertificateAuthority {
    folder: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Makes a new authority as `ca.pem` and `ca.key` in `folder`.
    pub fn create(folder: &Path) -> Result<Self, KeyError> {
        let failed = |cause| KeyError::new(folder, cause);
        let mut params =
            params("Trunkline cluster authority", Vec::new(), LONG_VALIDITY).map_err(failed)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = new_key().map_err(failed)?;
        write_secret(&folder.join(CA_KEY), &key.serialize_pem())?;
        write_public(
            &folder.join(CA_CERTIFICATE),
            &params.self_signed(&key).map_err(failed)?.pem(),
        )?;
        Ok(CertificateAuthority { folder: folder.to_owned(), issuer: Issuer::new(params, key) })
    }

    /// Opens what [`Self::create`] made, to add a node.
    pub fn open(folder: &Path) -> Result<Self, KeyError> {
        let failed = |cause| KeyError::new(folder, cause);
        let key = KeyPair::from_pem(&read(&folder.join(CA_KEY))?).map_err(failed)?;
        let issuer = Issuer::from_ca_cert_pem(&read(&folder.join(CA_CERTIFICATE))?, key);
        Ok(CertificateAuthority { folder: folder.to_owned(), issuer: issuer.map_err(failed)? })
    }

    /// Writes `NAME.pem` and `NAME.key`, for a node that is reached by these host names or addresses.
    pub fn issue(
        &self,
        name: &str,
        kind: NodeKind,
        hosts: &[String],
    ) -> Result<TlsFiles, KeyError> {
        let files = TlsFiles {
            ca: self.folder.join(CA_CERTIFICATE),
            certificate: self.folder.join(format!("{name}.pem")),
            key: self.folder.join(format!("{name}.key")),
        };
        let (mut hosts, mut usages) = (hosts.to_vec(), vec![ExtendedKeyUsagePurpose::ServerAuth]);
        if kind == NodeKind::Replica {
            hosts.push(REPLICA_NAME.to_owned());
            usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        }
        let failed = |cause| KeyError::new(&files.certificate, cause);
        let validity = if kind == NodeKind::Replica { LONG_VALIDITY } else { BROWSER_VALIDITY };
        let mut params = params(name, hosts, validity).map_err(failed)?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = usages;
        params.use_authority_key_identifier_extension = true;
        let key = new_key().map_err(failed)?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(failed)?;
        write_secret(&files.key, &key.serialize_pem())?;
        write_public(&files.certificate, &certificate.pem())?;
        Ok(files)
    }
}

/// `rcgen` would choose P-384, for which `ring` has no fast code. That was most of a handshake, and
/// thousands of writers reconnect at once.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params(
    name: &str,
    hosts: Vec<String>,
    days: Range<i64>,
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, name);
    let now = OffsetDateTime::now_utc();
    (params.not_before, params.not_after) =
        (now + Duration::days(days.start), now + Duration::days(days.end));
    Ok(params)
}
