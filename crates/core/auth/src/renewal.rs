//! A node's certificate, which is read again while the node runs, so that renewing it needs no restart.

use std::sync::{Arc, RwLock, Weak};
use std::time::Duration;

use rustls::client::{ResolvesClientCert, verify_server_cert_signed_by_trust_anchor};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{RootCertStore, SignatureScheme};
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use crate::file::KeyError;
use crate::tls::{REPLICA_NAME, TlsFiles, certificates, ring, roots};

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// The newest certificate and key that the files have held, and that can replace the pair before them.
#[derive(Debug)]
pub(crate) struct RenewableCertificate {
    current: RwLock<Arc<CertifiedKey>>,
    /// Nodes read their authority only when they start.
    authority: RootCertStore,
    authority_expiry: Option<i64>,
}

impl RenewableCertificate {
    /// The files are then read on a thread of their own, so that a slow disk holds up no handshake.
    pub(crate) fn load(files: &TlsFiles) -> Result<Arc<Self>, KeyError> {
        let certificate = Arc::new(RenewableCertificate {
            current: RwLock::new(files.certified_key()?.into()),
            authority: roots(&files.ca)?,
            authority_expiry: certificates(&files.ca)?.iter().filter_map(expiry).min(),
        });
        let (weak, files) = (Arc::downgrade(&certificate), files.clone());
        std::thread::spawn(move || keep_reloading(&weak, &files));
        Ok(certificate)
    }

    fn current(&self) -> Arc<CertifiedKey> {
        self.current.read().expect("no holder of the lock panics").clone()
    }

    /// Takes a new pair, unless callers that accept the present one would refuse it.
    fn renew(&self, new: CertifiedKey) -> Result<(), String> {
        let old = self.current();
        if new.cert == old.cert {
            return Ok(());
        }
        if let (Ok(()), Err(cause)) = (self.verify(&old), self.verify(&new)) {
            return Err(format!("the cluster's authority does not vouch for it ({cause})"));
        }
        let [old_names, new_names] =
            [&*old, &new].map(|key| names(&key.cert[0]).unwrap_or_default());
        let mark = GeneralName::DNSName(REPLICA_NAME);
        let keeps_a_host = old_names.iter().any(|name| *name != mark && new_names.contains(name));
        if old_names.contains(&mark) != new_names.contains(&mark) || !keeps_a_host {
            return Err("it is for another node".into());
        }
        *self.current.write().expect("no holder of the lock panics") = new.into();
        Ok(())
    }

    fn verify(&self, key: &CertifiedKey) -> Result<(), rustls::Error> {
        verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(&key.cert[0])?,
            &self.authority,
            &key.cert[1..],
            UnixTime::now(),
            ring().signature_verification_algorithms.all,
        )
    }

    fn report_expiry(&self) {
        for (name, expiry) in [
            ("trunkline_certificate_expiry_timestamp_seconds", expiry(&self.current().cert[0])),
            ("trunkline_authority_expiry_timestamp_seconds", self.authority_expiry),
        ] {
            if let Some(expiry) = expiry {
                metrics::gauge!(name).set(expiry as f64);
            }
        }
    }
}

fn expiry(certificate: &CertificateDer<'_>) -> Option<i64> {
    Some(parse_x509_certificate(certificate).ok()?.1.validity().not_after.timestamp())
}

fn names(certificate: &[u8]) -> Option<Vec<GeneralName<'_>>> {
    let (_, parsed) = parse_x509_certificate(certificate).ok()?;
    Some(parsed.subject_alternative_name().ok()??.value.general_names.clone())
}

fn keep_reloading(certificate: &Weak<RenewableCertificate>, files: &TlsFiles) {
    let mut last_refused = Vec::new();
    while let Some(certificate) = certificate.upgrade() {
        // The two files are not replaced in the same instant. The old pair serves until both are.
        if let Ok(key) = files.certified_key()
            && let Err(reason) = certificate.renew(key.clone())
            && key.cert != last_refused
        {
            tracing::warn!(
                "ignoring the new certificate in {}, because {reason}; copy this node's own pair \
                 there, or restart the node if the change is intended",
                files.certificate.display()
            );
            last_refused = key.cert;
        }
        certificate.report_expiry();
        drop(certificate);
        std::thread::sleep(RELOAD_INTERVAL);
    }
}

impl ResolvesServerCert for RenewableCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current())
    }
}

impl ResolvesClientCert for RenewableCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.current())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
