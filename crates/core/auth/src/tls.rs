//! TLS 1.3 configurations for listeners, for clients, and between replicas.
//!
//! Two marks set a replica's certificate apart from a cache's. Only it may authenticate a client,
//! so a cache cannot dial a replica's peer port. Only it holds [`REPLICA_NAME`], which a dialling
//! replica asks for, so a cache cannot pose as that port either.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::file::{KeyError, read};
use crate::renewal::RenewableCertificate;

pub(crate) const REPLICA_NAME: &str = "replica.trunkline.invalid";
const SELF_SIGNED_NAME: &str = "peer.trunkline.invalid";
const VERSIONS: &[&rustls::SupportedProtocolVersion] = &[&rustls::version::TLS13];

/// Where and how a node listens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListenConfig {
    /// The address and port. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// Needed unless the address is loopback.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsFiles>,
}

/// Where a node's PEM files are.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TlsFiles {
    /// The cluster's authority, by which other nodes are checked.
    pub ca: PathBuf,
    /// This node's certificate.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl TlsFiles {
    /// For the HTTP listener, whose clients show tokens rather than certificates.
    pub fn listener(&self) -> Result<Arc<ServerConfig>, KeyError> {
        let mut config = self.server(WebPkiClientVerifier::no_client_auth())?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Arc::new(config))
    }

    /// For the port on which replicas hear from each other. Only replicas pass.
    pub fn replica_listener(&self) -> Result<Arc<ServerConfig>, KeyError> {
        let verifier = WebPkiClientVerifier::builder_with_provider(roots(&self.ca)?.into(), ring());
        self.server(verifier.build().map_err(|cause| KeyError::new(&self.ca, cause))?).map(Arc::new)
    }

    /// For dialling that port, with [`replica_server_name`].
    pub fn replica_dialer(&self) -> Result<Arc<ClientConfig>, KeyError> {
        let certificate = RenewableCertificate::load(self)?;
        Ok(Arc::new(trusting(roots(&self.ca)?).with_client_cert_resolver(certificate)))
    }

    fn server(&self, clients: Arc<dyn ClientCertVerifier>) -> Result<ServerConfig, KeyError> {
        Ok(ServerConfig::builder_with_provider(ring_for_listeners())
            .with_protocol_versions(VERSIONS)
            .expect("ring supports TLS 1.3")
            .with_client_cert_verifier(clients)
            .with_cert_resolver(RenewableCertificate::load(self)?))
    }

    /// Fails unless the key is the certificate's.
    pub(crate) fn certified_key(&self) -> Result<CertifiedKey, KeyError> {
        CertifiedKey::from_der(certificates(&self.certificate)?, self.private_key()?, &ring())
            .map_err(|cause| KeyError::new(&self.key, cause))
    }

    fn private_key(&self) -> Result<PrivateKeyDer<'static>, KeyError> {
        // The parser's own error may quote the file.
        PrivateKeyDer::from_pem_slice(read(&self.key)?.as_bytes())
            .map_err(|_| KeyError::new(&self.key, "it holds no private key in PEM form"))
    }
}

/// The name to ask for when dialling a replica's peer port, whatever its host.
pub fn replica_server_name() -> ServerName<'static> {
    ServerName::try_from(REPLICA_NAME).expect("it is a valid host name")
}

/// For an HTTP/2 client that trusts this authority alone, or without one the system's.
pub fn client_tls(ca: Option<&Path>) -> Result<Arc<ClientConfig>, KeyError> {
    let system_roots = || {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        Ok(roots)
    };
    let mut config = trusting(ca.map_or_else(system_roots, roots)?).with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config))
}

/// A new certificate, and the configuration to listen with. Its key never leaves this process.
pub fn self_signed_listener() -> io::Result<(Vec<u8>, Arc<ServerConfig>)> {
    let made = rcgen::generate_simple_self_signed([SELF_SIGNED_NAME.to_owned()])
        .map_err(io::Error::other)?;
    let config = ServerConfig::builder_with_provider(ring_for_listeners())
        .with_protocol_versions(VERSIONS)
        .expect("ring supports TLS 1.3")
        .with_no_client_auth()
        .with_single_cert(
            vec![made.cert.der().clone()],
            PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into()),
        );
    Ok((made.cert.der().to_vec(), Arc::new(config.map_err(io::Error::other)?)))
}

/// For dialling the listener that has this certificate, and no other.
pub fn self_signed_dialer(
    certificate: &[u8],
) -> io::Result<(Arc<ClientConfig>, ServerName<'static>)> {
    let mut roots = RootCertStore::empty();
    roots.add(certificate.into()).map_err(io::Error::other)?;
    let name = ServerName::try_from(SELF_SIGNED_NAME).expect("it is a valid host name");
    Ok((Arc::new(trusting(roots).with_no_client_auth()), name))
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
pub(crate) fn ring() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{cipher_suite, default_provider, kx_group};
    // The library would begin with P-384, which takes each end over half a millisecond, and AES-256.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(CryptoProvider { kx_groups, cipher_suites, ..default_provider() })
}

/// A listener takes the strongest curve that it shares with the client, whatever their order. P-384
/// would cost every handshake a second round trip.
fn ring_for_listeners() -> Arc<CryptoProvider> {
    let mut provider = ring();
    Arc::make_mut(&mut provider)
        .kx_groups
        .retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    provider
}

fn trusting(roots: RootCertStore) -> ConfigBuilder<ClientConfig, rustls::client::WantsClientCert> {
    ClientConfig::builder_with_provider(ring())
        .with_protocol_versions(VERSIONS)
        .expect("ring supports TLS 1.3")
        .with_root_certificates(roots)
}

pub(crate) fn roots(ca: &Path) -> Result<RootCertStore, KeyError> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(ca)? {
        roots.add(certificate).map_err(|cause| KeyError::new(ca, cause))?;
    }
    Ok(roots)
}

pub(crate) fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, KeyError> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(read(path)?.as_bytes()).collect();
    let found = found.ok().filter(|found| !found.is_empty());
    found.ok_or_else(|| KeyError::new(path, "it holds no certificate in PEM form"))
}
