//! One connection, from its first call until the caller hangs up.
//!
//! Each connection has a thread. A caller can make system calls on its socket and its descriptors
//! block for as long as it likes, and that must hold up nobody else.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use rustix::net::{RecvFlags, recv};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use trunkline_client::Transport;
use trunkline_protocol::Error;

use super::checkout::PendingCheckout;
use super::cluster::Remote;
use super::peer::{self, Peer, Socket};
use super::quota::Permit;
use super::{Daemon, descriptors};
use crate::calls::{
    Access, AnyCall, BeginCheckout, Call, ClusterNodes, DaemonStatus, DetachOverlay, Done,
    GetCluster, GetStatus, OpenTunnel, StartMount,
};
use crate::limits::shared::{IDLE_TIMEOUT, REQUEST_BYTES_MAX, REQUEST_GROWTH};
use crate::{Failure, Resources, Result, wire};

/// Starts a thread that serves the connection, or refuses the connection. It does not block.
pub(super) fn start(daemon: &Arc<Daemon>, socket: Socket, stream: UnixStream) -> io::Result<()> {
    let Some(peer) = Peer::of(&stream, socket, &daemon.subordinate_ids)? else { return Ok(()) };
    let permit = match daemon.quotas.connections.try_take(&peer, 1) {
        Ok(permit) => permit,
        Err(refusal) => {
            let _ = wire::send(&stream, &wire::encode_failure(refusal.into()), &[]);
            return Ok(());
        }
    };
    stream.set_nonblocking(false)?;
    stream.set_read_timeout((!peer.is_trusted()).then_some(IDLE_TIMEOUT))?;
    let (daemon, runtime) = (daemon.clone(), Handle::current());
    let serve = move || {
        peer::accept_descriptors(&stream, true);
        let _runtime = runtime.enter();
        // An error here means only that the caller has gone.
        let serve = |stream: &_| drop(serve(&daemon, &peer, stream, &runtime));
        if peer.is_trusted() {
            serve(&stream)
        } else {
            daemon.orphans.watch(stream, serve)
        }
        drop(permit);
    };
    std::thread::Builder::new().name("connection".to_owned()).spawn(serve).map(drop)
}

fn serve(
    daemon: &Arc<Daemon>,
    peer: &Peer,
    stream: &UnixStream,
    runtime: &Handle,
) -> io::Result<()> {
    let (mut checkout, mut kept, mut _under_way) = (None, None, None);
    loop {
        let (header, descriptors) = match peer.is_trusted() {
            true => wire::receive_header(stream)?,
            false => descriptors::receive_header(stream)?,
        };
        drop(kept.take());
        if header == wire::STOP && peer.is_trusted() {
            daemon.stopping.cancel();
        }
        _under_way = Some(daemon.under_way.token());
        if daemon.stopping.is_cancelled() && checkout.is_none() {
            return Ok(());
        }
        let refuse = |failure| wire::send(stream, &wire::encode_failure(failure), &[]);
        let (length, memory) = match runtime.block_on(admit(daemon, peer, header)) {
            Ok(admitted) => admitted,
            // The body is still unread, so the connection cannot go on.
            Err(failure) => return refuse(failure),
        };
        match wire::decode_request(&wire::receive_body(stream, length)?) {
            Err(failure) => refuse(failure)?,
            Ok((call, access)) => {
                let offered = resources_in(&call);
                let can_start_successor = offered.is_some();
                if (access.is_some() || can_start_successor) && daemon.make_way_for(peer, offered) {
                    return Ok(());
                }
                let (checkout, sequel) = (&mut checkout, Sequel::Nothing);
                let mut request =
                    Request { daemon, peer, stream, access, descriptors, memory, checkout, sequel };
                let reply = runtime.block_on(async {
                    tokio::select! {
                        biased;
                        reply = request.answer(call) => Ok(reply),
                        Err(gone) = hang_up(stream) => Err(gone),
                    }
                })?;
                // This call may be the first to show that the daemon's network has gone.
                if reply.is_err() && can_start_successor && daemon.make_way_for(peer, None) {
                    return Ok(());
                }
                let sent = wire::send(stream, &reply.unwrap_or_else(wire::encode_failure), &[]);
                let sequel = std::mem::replace(&mut request.sequel, Sequel::Nothing);
                drop(request);
                match sequel {
                    Sequel::Nothing => {}
                    Sequel::Work(work) => work(),
                    Sequel::Keep(value) => kept = Some(value),
                    Sequel::Tunnel(node) => return runtime.block_on(tunnel(stream, node)),
                }
                sent?;
            }
        }
        _under_way.take_if(|_| checkout.is_none());
    }
}

fn resources_in(call: &AnyCall) -> Option<&Resources> {
    match call {
        AnyCall::BeginCheckout(BeginCheckout { resources, .. })
        | AnyCall::DetachOverlay(DetachOverlay { resources })
        | AnyCall::StartMount(StartMount { resources, .. }) => resources.as_ref(),
        _ => None,
    }
}

/// The length of the request that follows `header`, and the memory to read and decode it.
async fn admit(daemon: &Daemon, peer: &Peer, header: wire::Header) -> Result<(usize, Permit)> {
    let length = wire::body_bytes(header)?;
    if length > REQUEST_BYTES_MAX && !peer.is_trusted() {
        let message =
            "the request is too large for a shared node cache; name folders instead of files";
        return Err(Error::too_large(message).into());
    }
    Ok((length, daemon.quotas.memory_bytes.take(peer, length as u64 * REQUEST_GROWTH).await?))
}

/// Fails once the caller has gone. A command sends nothing while it waits for a reply.
#[expect(unsafe_code, reason = "the safe way to watch a socket would make it non-blocking")]
async fn hang_up(stream: &UnixStream) -> io::Result<std::convert::Infallible> {
    // SAFETY: the borrow keeps the descriptor open, and the same, for as long as it is registered.
    let watched = unsafe { AsyncFd::register_with_interest(stream.as_fd(), Interest::READABLE) }?;
    let peek = |stream: &_| Ok(recv(stream, &mut [0u8], RecvFlags::PEEK | RecvFlags::DONTWAIT)?);
    watched.async_io(Interest::READABLE, peek).await?;
    Err(io::ErrorKind::ConnectionAborted.into())
}

async fn tunnel(stream: &UnixStream, mut node: Box<dyn Transport>) -> io::Result<()> {
    stream.set_nonblocking(true)?;
    let mut caller = tokio::net::UnixStream::from_std(stream.try_clone()?)?;
    let ((mut from_caller, mut to_caller), (mut from_node, mut to_node)) =
        (caller.split(), tokio::io::split(&mut node));
    // HTTP/2 has no use for a connection that is closed in one direction, so either end ends it.
    tokio::select! {
        copied = tokio::io::copy(&mut from_caller, &mut to_node) => copied.map(drop),
        copied = tokio::io::copy(&mut from_node, &mut to_caller) => copied.map(drop),
    }
}

/// What a connection does once it has sent a reply.
enum Sequel {
    Nothing,
    Work(Box<dyn FnOnce()>),
    Keep(Box<dyn Send>),
    Tunnel(Box<dyn Transport>),
}

/// One call, with all that its handler may use. Handlers run on the connection's thread and may block.
pub(super) struct Request<'a> {
    pub daemon: &'a Arc<Daemon>,
    pub peer: &'a Peer,
    pub stream: &'a UnixStream,
    pub descriptors: Vec<OwnedFd>,
    /// Held until the reply has been sent.
    pub memory: Permit,
    pub checkout: &'a mut Option<PendingCheckout>,
    access: Option<Access>,
    sequel: Sequel,
}

impl Request<'_> {
    async fn answer(&mut self, call: AnyCall) -> Result<Vec<u8>> {
        /// The compiler checks that each handler returns the reply of its call.
        macro_rules! dispatch {
            ($($call:ident => $handler:ident,)*) => {
                match call {$(
                    AnyCall::$call(call) => {
                        let reply: Result<<crate::calls::$call as Call>::Reply> =
                            self.$handler(call).await;
                        reply.map(|reply| wire::encode_reply(&reply))
                    }
                )*}
            };
        }
        let needs_cluster = matches!(
            call,
            AnyCall::BeginCheckout(_)
                | AnyCall::GetHead(_)
                | AnyCall::GetManifest(_)
                | AnyCall::GetDraftBase(_)
                | AnyCall::GetTouchedSince(_)
        );
        let outcome = dispatch! {
            GetStatus => get_status,
            GetCluster => get_cluster,
            OpenTunnel => open_tunnel,
            ExchangeToken => exchange_token,
            BeginCheckout => begin_checkout,
            FetchLayers => fetch_layers,
            AttachOverlay => attach_overlay,
            SendContents => send_contents,
            DetachOverlay => detach_overlay,
            ProbeOverlay => probe_overlay,
            GetHead => get_head,
            GetManifest => get_manifest,
            GetTouchedSince => get_touched_since,
            Prefetch => prefetch,
            ReadRange => read_range,
            ReadFiles => read_files,
            Prewarm => prewarm,
            GetDraftBase => get_draft_base,
            StartMount => start_mount,
            StopMount => stop_mount,
            MoveMount => move_mount,
            GetTouchedInMount => get_touched_in_mount,
            ListMountBase => list_mount_base,
            FindLandedInMount => find_landed_in_mount,
            PinInMount => pin_in_mount,
            SetBypass => set_bypass,
        };
        // Other calls may be answered from the cache, so only their failures say anything.
        if needs_cluster || outcome.is_err() {
            self.daemon.note_contact(&outcome);
        }
        outcome
    }

    /// For a call that asks the cluster with the caller's token before it uses the cache.
    ///
    /// A job's new token is checked first, under a quota, so that no job can flood the connections that
    /// all jobs share with forged tokens.
    pub async fn remote(&self) -> Result<Remote> {
        let Daemon { clusters, quotas, .. } = &**self.daemon;
        let remote = self.daemon.remote(self.peer, self.access.clone())?;
        if clusters.is_new_token(&remote) {
            let _place = quotas.new_tokens.take(self.peer, 1).await?;
            clusters.check_token(&remote).await?;
        }
        Ok(remote)
    }

    /// For a call that may be answered without the cluster.
    pub async fn checked_remote(&self) -> Result<Remote> {
        let remote = self.remote().await?;
        self.daemon.clusters.check_token(&remote).await.map(|()| remote)
    }

    /// The one descriptor that came with the call.
    pub fn descriptor(&mut self) -> Result<OwnedFd> {
        self.descriptors.pop().ok_or_else(|| Failure::local("the call lacks its descriptor", ""))
    }

    /// Does work that the caller need not wait for.
    pub fn after_reply(&mut self, work: impl FnOnce() + 'static) {
        self.sequel = Sequel::Work(Box::new(work));
    }

    /// Drops `value` once the caller has sent its next call or hung up.
    pub fn keep_until_next_call(&mut self, value: impl Send + 'static) {
        self.sequel = Sequel::Keep(Box::new(value));
    }

    async fn get_status(&mut self, _: GetStatus) -> Result<DaemonStatus> {
        Ok(self.daemon.status())
    }

    async fn get_cluster(&mut self, _: GetCluster) -> Result<ClusterNodes> {
        Ok(ClusterNodes { urls: self.daemon.clusters.shared_urls() })
    }

    async fn exchange_token(
        &mut self,
        call: crate::calls::ExchangeToken,
    ) -> Result<trunkline_protocol::Session> {
        let _place = self.daemon.quotas.exchanges.take(self.peer, 1).await?;
        self.daemon.clusters.exchange(call.identity_token).await
    }

    /// The node checks the token of each request that goes through the tunnel.
    async fn open_tunnel(&mut self, OpenTunnel { url }: OpenTunnel) -> Result<Done> {
        let remote = self.checked_remote().await?;
        self.sequel = Sequel::Tunnel(remote.client.open_transport(&url).await?);
        Ok(Done {})
    }
}
