//! Authentication: tokens, keys and TLS.
//!
//! A token is a [`Grant`](trunkline_protocol::Grant), a serial, an expiry and a trunk id, signed with
//! Ed25519. Replicas hold the [`SigningKey`]. Every node checks tokens with a [`TokenVerifier`], which
//! needs only the [`PublicKey`] and never asks upstream. Revocations travel in the log, so the
//! server checks each [`VerifiedToken`] against the list that it has.
//!
//! A cluster's [`CertificateAuthority`] issues a certificate to each node. [`TlsFiles`] turns those
//! into configurations for listeners and for the mutual TLS between replicas. On loopback without
//! TLS, [`check_local_peer`] asks the kernel who is at the other end.
//!
//! Files with secrets are made with mode 0600, and no type here shows a secret through `Debug`.

mod authority;
mod cipher;
mod descriptors;
mod file;
mod folder;
mod key;
mod local_port;
mod renewal;
pub mod socket_owner;
mod tls;
mod token;

pub use authority::{CertificateAuthority, NodeKind};
pub use cipher::TokenCipher;
pub use descriptors::withhold_descriptors;
pub use file::KeyError;
pub use folder::{make_private_folder, make_trusted_folder, trusted_folder};
pub use key::{PublicKey, SigningKey};
pub use local_port::{UntrustedPort, check_local_listeners, check_local_peer};
pub use tls::{
    ListenConfig, TlsFiles, client_tls, replica_server_name, self_signed_dialer,
    self_signed_listener,
};
pub use token::{
    TOKEN_START, TokenTerms, TokenVerifier, VerifiedToken, claimed_actor, claimed_caller,
    claimed_trunk, now,
};
