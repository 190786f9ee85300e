//! An attack with HTTP/2 frames that are written by hand, because no client library sends such frames.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;

use super::Target;
use super::findings::Findings;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const END_HEADERS: u8 = 4;

pub(super) async fn tiny_frames(target: &Target) -> Result<Findings> {
    let attacker = target.new_token("attacker", &["--role=land"]).await?;
    let address = target.cache().split_once("://").context("a URL has no scheme")?.1;
    let host = ServerName::try_from(address.rsplit_once(':').context("a URL has no port")?.0)?;
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&attacker.ca)?)?;
    #[expect(deprecated, reason = "ring builds without cmake")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let tls = tls.with_root_certificates(roots).with_no_client_auth();
    let tls = TlsConnector::from(Arc::new(tls));
    let requests = ["none", &attacker.token].map(request);
    let send = async |number: usize| {
        let mut socket = tls.connect(host.to_owned(), TcpStream::connect(address).await?).await?;
        socket.write_all(&requests[number % 2]).await?;
        socket.flush().await.map(|()| socket)
    };
    let sockets = stream::iter(0..target.scaled(600)).map(send).buffer_unordered(8);
    let sockets: Vec<_> = sockets.try_collect().await?;
    sleep(target.length.max(Duration::from_secs(5))).await;
    Ok(vec![(true, format!("{} connections sent their frames", sockets.len()))])
}

/// The start of a connection, with a land whose body comes in frames of one byte and never ends.
fn request(token: &str) -> Vec<u8> {
    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags, 0, 0, 0, stream], payload].concat()
    };
    // HPACK writes a length below 127 in one byte, and the excess in further bytes of seven bits.
    let text = |text: &str| match text.len().checked_sub(127) {
        None => [&[text.len() as u8], text.as_bytes()].concat(),
        Some(excess) => [&[127, excess as u8 | 128, (excess >> 7) as u8], text.as_bytes()].concat(),
    };
    let authorization = format!("Bearer {token}");
    let fields = [
        (":method", "POST"),
        (":scheme", "https"),
        (":authority", "node"),
        (":path", "/v1/land"),
        ("authorization", &authorization),
    ];
    let fields = fields.map(|(name, value)| [vec![0], text(name), text(value)].concat());
    [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(SETTINGS, 0, 0, b""),
        frame(HEADERS, END_HEADERS, 1, &fields.concat()),
        frame(DATA, 0, 1, b" ").repeat(32_000),
    ]
    .concat()
}
