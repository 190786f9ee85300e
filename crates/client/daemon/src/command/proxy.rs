//! Reaching the cluster through a shared daemon, for a job that may have no network or certificates.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use trunkline_client::{Client, Config, Proxy, Transport};
use trunkline_protocol::{Error, Session};

use super::connection::not_listening;
use super::{Address, Connection};
use crate::calls::{Access, ClusterNodes, ExchangeToken, GetCluster, OpenTunnel};
use crate::{Failure, Result, wire};

/// A client of the cluster that the daemon on this shared socket serves.
pub fn proxied_client(socket: &Path, token: &str) -> Result<Client> {
    let ClusterNodes { urls } = connect(socket)?.call(&GetCluster {}, &[])?;
    let token = token.to_owned();
    let access = Access {
        token: token.clone(),
        urls: Vec::new(),
        ca_file: None,
        cache_bytes: None,
        login_file: None,
    };
    let config = Config { urls, token, ca_file: None, floor_folder: None };
    Ok(Client::through(config, Arc::new(Tunnels { socket: socket.to_owned(), access }))?)
}

/// Has the daemon on this shared socket exchange a workload's identity token.
pub fn exchange_token(socket: &Path, identity_token: String) -> Result<Session> {
    connect(socket)?.call(&ExchangeToken { identity_token }, &[])
}

fn connect(socket: &Path) -> Result<Connection> {
    Connection::existing(&Address::Shared(socket.to_owned()))?
        .ok_or_else(|| not_listening(socket).into())
}

struct Tunnels {
    socket: PathBuf,
    access: Access,
}

impl Proxy for Tunnels {
    fn connect(&self, url: &str) -> BoxFuture<'static, Result<Box<dyn Transport>, Error>> {
        let request = wire::encode_request(&OpenTunnel { url: url.to_owned() }, Some(&self.access));
        let socket = self.socket.clone();
        let open = async move {
            let mut stream =
                UnixStream::connect(&socket).await.map_err(|_| not_listening(&socket))?;
            // A daemon that refuses the connection may answer and hang up before it has read this.
            let _ = stream.write_all(&request).await;
            let mut header = wire::Header::default();
            stream.read_exact(&mut header).await.map_err(|_| Failure::Lost)?;
            let mut body = vec![0; wire::body_bytes(header)?];
            stream.read_exact(&mut body).await.map_err(|_| Failure::Lost)?;
            wire::decode_reply::<OpenTunnel>(&body).map(|_| Box::new(stream) as Box<dyn Transport>)
        };
        let as_cluster_error = |failure| match failure {
            Failure::Trunk(error) => error,
            other => Error::unavailable(other.to_string()),
        };
        open.map(move |opened| opened.map_err(as_cluster_error)).boxed()
    }
}
