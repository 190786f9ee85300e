//! A node's certificate, which is read again while the node runs, so that renewing it needs no restart.

use std::sync::{Arc, RwLock, Weak};
use std::time::Duration;

use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::file::KeyError;
use crate::tls::TlsFiles;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// The newest certificate and key that the files have held, and that belong together.
#[derive(Debug)]
pub(crate) struct RenewableCertificate(RwLock<Arc<CertifiedKey>>);

impl RenewableCertificate {
    /// The files are then read on a thread of their own, so that a slow disk holds up no handshake.
    pub(crate) fn load(files: &TlsFiles) -> Result<Arc<Self>, KeyError> {
        let certificate =
            Arc::new(RenewableCertificate(RwLock::new(files.certified_key()?.into())));
        let (weak, files) = (Arc::downgrade(&certificate), files.clone());
        std::thread::spawn(move || keep_reloading(&weak, &files));
        Ok(certificate)
    }

    fn current(&self) -> Arc<CertifiedKey> {
        self.0.read().expect("no holder of the lock panics").clone()
    }

    fn report_expiry(&self) {
        if let Ok((_, parsed)) = x509_parser::parse_x509_certificate(&self.current().cert[0]) {
            let expiry = parsed.validity().not_after.timestamp();
            metrics::gauge!("trunkline_certificate_expiry_timestamp_seconds").set(expiry as f64);
        }
    }
}

fn keep_reloading(certificate: &Weak<RenewableCertificate>, files: &TlsFiles) {
    while let Some(certificate) = certificate.upgrade() {
        // The two files are not replaced in the same instant. The old pair serves until both are.
        if let Ok(key) = files.certified_key() {
            *certificate.0.write().expect("no holder of the lock panics") = key.into();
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
