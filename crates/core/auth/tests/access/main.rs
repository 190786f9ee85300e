//! Tokens, key files and TLS let in those who belong, and nobody else.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use trunkline_auth::{
    CertificateAuthority, NodeKind, PublicKey, SigningKey, TokenVerifier, client_tls, now,
    replica_server_name,
};
use trunkline_model::{Timestamp, TrunkId};
use trunkline_protocol::{ErrorCode, Grant, Role};

const TRUNK: TrunkId = TrunkId([7; 16]);

fn grant() -> Grant {
    Grant {
        name: "ada".into(),
        role: Role::Land,
        paths: vec!["src".parse().unwrap()],
        acts_for: None,
    }
}

#[test]
fn a_token_says_what_was_signed_until_it_expires() {
    let key = SigningKey::generate(TRUNK);
    let verified = TokenVerifier::new(key.public()).verify(&key.sign(&grant(), 4, 1000)).unwrap();
    assert_eq!((&verified.caller.grant, verified.caller.serial), (&grant(), 4));
    assert!(verified.check_expiry(Timestamp(now().0 + 1001)).is_err());
}

#[test]
fn no_altered_or_foreign_token_passes() {
    let key = SigningKey::generate(TRUNK);
    let (token, verifier) = (key.sign(&grant(), 0, 1000), TokenVerifier::new(key.public()));
    verifier.verify(&token).unwrap();
    let altered = (0..token.len()).flat_map(|at| {
        let other = if &token[at..=at] == "A" { "B" } else { "A" };
        [format!("{}{other}{}", &token[..at], &token[at + 1..]), token[..at].to_owned()]
    });
    let foreign =
        [TRUNK, TrunkId([8; 16])].map(|id| SigningKey::generate(id).sign(&grant(), 0, 1000));
    for forged in altered.chain(foreign) {
        assert_eq!(verifier.verify(&forged).unwrap_err().code, ErrorCode::Unauthenticated);
    }
}

#[test]
fn secrets_stay_private() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    let key = SigningKey::generate(TRUNK);
    key.save(&path("signing")).unwrap();
    CertificateAuthority::create(folder.path())
        .unwrap()
        .issue("node", NodeKind::Cache, &[])
        .unwrap();
    for secret in ["signing", "ca.key", "node.key"] {
        assert_eq!(path(secret).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert_eq!(SigningKey::load(&path("signing")).unwrap().public(), key.public());
    assert!(key.save(&path("signing")).is_err(), "a key is never replaced");

    let token = key.sign(&grant(), 0, 1000);
    let verified = TokenVerifier::new(key.public()).verify(&token).unwrap();
    let shown = format!("{key:?} {verified:?} {}", PublicKey::load(&path("signing")).unwrap_err());
    let seed = std::fs::read_to_string(path("signing")).unwrap();
    assert!(!shown.contains(&token) && !shown.contains(seed.split_whitespace().last().unwrap()));
}

/// Runs a handshake in memory.
fn connect(
    client: Arc<ClientConfig>,
    name: &str,
    server: Arc<ServerConfig>,
) -> Result<(), rustls::Error> {
    let client = ClientConnection::new(client, name.to_owned().try_into().unwrap())?;
    let mut ends = [Connection::from(client), ServerConnection::new(server)?.into()];
    while ends.iter().any(|end| end.is_handshaking()) {
        let [from, to] = &mut ends;
        let mut flight = Vec::new();
        from.write_tls(&mut flight).unwrap();
        let mut unread = &flight[..];
        while !unread.is_empty() {
            to.read_tls(&mut unread).unwrap();
            to.process_new_packets()?;
        }
        ends.swap(0, 1);
    }
    assert_ne!(ends[0].handshake_kind(), Some(rustls::HandshakeKind::FullWithHelloRetryRequest));
    Ok(())
}

#[test]
fn only_this_clusters_replicas_pass_between_replicas() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let hosts = ["node.example".to_owned(), "10.0.0.1".to_owned()];
    let first = CertificateAuthority::create(ours.path())
        .unwrap()
        .issue("1", NodeKind::Replica, &hosts)
        .unwrap();
    let reopened = CertificateAuthority::open(ours.path()).unwrap();
    let second = reopened.issue("2", NodeKind::Replica, &hosts).unwrap();
    let cache = reopened.issue("cache", NodeKind::Cache, &hosts).unwrap();
    let mut stranger = CertificateAuthority::create(theirs.path())
        .unwrap()
        .issue("1", NodeKind::Replica, &hosts)
        .unwrap();
    stranger.ca = first.ca.clone();

    let name = replica_server_name().to_str().into_owned();
    let (dialer, listener) = (first.replica_dialer().unwrap(), first.replica_listener().unwrap());
    connect(dialer.clone(), &name, second.replica_listener().unwrap()).unwrap();
    for outsider in [&cache, &stranger] {
        connect(outsider.replica_dialer().unwrap(), &name, listener.clone()).unwrap_err();
        connect(dialer.clone(), &name, outsider.replica_listener().unwrap()).unwrap_err();
    }
    let anonymous = client_tls(Some(&first.ca)).unwrap();
    connect(anonymous.clone(), &name, listener).unwrap_err();

    for host in &hosts {
        connect(anonymous.clone(), host, cache.listener().unwrap()).unwrap();
        connect(anonymous.clone(), host, stranger.listener().unwrap()).unwrap_err();
    }
    connect(anonymous, "other.example", cache.listener().unwrap()).unwrap_err();
}
