//! One connection to a daemon, and starting and stopping a private daemon.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;

use super::Address;
use crate::calls::{Access, Call, GetCluster};
use crate::home::{Home, RUNNING_LOCK, STARTING_LOCK};
use crate::limits::{LOCK_TIMEOUT, LOG_BYTES_MAX};
use crate::{Failure, Result, wire};

/// A connection to a daemon. Closing it cancels the call that is under way.
pub struct Connection {
    stream: UnixStream,
    address: Address,
    access: Option<Access>,
}

impl Connection {
    /// Connects, if a daemon is running.
    pub fn existing(address: &Address) -> Result<Option<Self>> {
        let connected = match address {
            Address::Shared(socket) => UnixStream::connect(socket),
            Address::Private(cache_folder) => {
                let Some(home) = Home::find(cache_folder)? else { return Ok(None) };
                UnixStream::connect(home.socket())
            }
        };
        match connected {
            Ok(stream) => Ok(Some(Connection { stream, address: address.clone(), access: None })),
            Err(error) if is_nobody_there(&error) => Ok(None),
            Err(error) => Err(Failure::local(format!("cannot reach the node cache: {error}"), "")),
        }
    }

    /// Connects, and first starts a private daemon if none is running.
    ///
    /// The socket is made here and handed over as the daemon's standard input. So there is no waiting
    /// for the daemon to be ready, and if it cannot start, the call fails instead of hanging.
    pub(super) fn open(
        address: &Address,
        daemon: &dyn Fn() -> io::Result<Command>,
    ) -> Result<Self> {
        if let Some(connection) = Connection::existing(address)? {
            return Ok(connection);
        }
        let home = match address {
            Address::Private(cache_folder) => Home::find_or_make(cache_folder)?,
            Address::Shared(socket) => return Err(not_listening(socket).into()),
        };
        let _starting = home.lock(STARTING_LOCK)?;
        if let Some(connection) = Connection::existing(address)? {
            return Ok(connection);
        }
        let listener = OwnedFd::from(home.listen()?);
        let stream = UnixStream::connect(home.socket())?;
        let log = home.open("log")?;
        if log.metadata()?.len() > LOG_BYTES_MAX {
            log.set_len(0)?;
        }
        trunkline_auth::withhold_descriptors()?;
        daemon()?.current_dir("/").stdin(listener).stdout(Stdio::null()).stderr(log).spawn()?;
        Ok(Connection { stream, address: address.clone(), access: None })
    }

    /// Sends these settings with each call from now on.
    #[must_use]
    pub fn with_access(self, access: Option<Access>) -> Self {
        Connection { access, ..self }
    }

    /// Sends a call and its descriptors, and waits for the reply. After [`Failure::Lost`], the next
    /// connection is to a daemon that answers, or to none.
    ///
    /// A shared daemon takes no descriptors in a connection's first call.
    pub fn call<C: Call>(&mut self, call: &C, files: &[BorrowedFd]) -> Result<C::Reply> {
        self.send(call, files)?;
        self.receive::<C>(None)
    }

    pub(super) fn send<C: Call>(&mut self, call: &C, files: &[BorrowedFd]) -> Result<()> {
        match wire::send(&self.stream, &wire::encode_request(call, self.access.as_ref()), files) {
            // A daemon that refuses a request may answer and hang up before all of it is sent.
            Err(cause)
                if matches!(cause.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset) =>
            {
                Ok(())
            }
            other => Ok(other?),
        }
    }

    /// Waits for the next reply. If `interrupt` becomes readable first, it gives [`Failure::Lost`].
    pub(super) fn receive<C: Call>(&mut self, interrupt: Option<BorrowedFd>) -> Result<C::Reply> {
        if let Some(interrupt) = interrupt {
            let mut both = [interrupt, self.stream.as_fd()]
                .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            retry_on_intr(|| poll(&mut both, None)).map_err(io::Error::from)?;
            if !both[0].revents().is_empty() {
                return Err(Failure::Lost);
            }
        }
        let reply = self.read_reply::<C>();
        if matches!(reply, Err(Failure::Lost)) {
            self.wait_for_death()?;
        }
        reply
    }

    fn read_reply<C: Call>(&mut self) -> Result<C::Reply> {
        let mut header = wire::Header::default();
        self.stream.read_exact(&mut header).map_err(|_| Failure::Lost)?;
        let body = wire::receive_body(&self.stream, wire::body_bytes(header)?);
        wire::decode_reply::<C>(&body.map_err(|_| Failure::Lost)?)
    }

    /// A killed process closes its descriptors one by one, so its socket may take connections long
    /// after the first was lost. It has gone once the socket refuses them, or a successor answers.
    fn wait_for_death(&self) -> Result<()> {
        let started = Instant::now();
        while started.elapsed() < LOCK_TIMEOUT
            && let Some(mut probe) = Connection::existing(&self.address)?
        {
            probe.stream.set_read_timeout(Some(LOCK_TIMEOUT))?;
            probe.send(&GetCluster {}, &[])?;
            if !matches!(probe.read_reply::<GetCluster>(), Err(Failure::Lost)) {
                break;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}

fn is_nobody_there(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::ConnectionRefused | ErrorKind::NotFound)
}

/// Retryable, since a shared daemon is restarted by whatever supervises it.
pub(super) fn not_listening(socket: &Path) -> trunkline_protocol::Error {
    trunkline_protocol::Error::unavailable(format!(
        "no node cache listens on {}, which TRUNKLINE_DAEMON names; try again, or start one with \
         `trunkline daemon run --shared`",
        socket.display()
    ))
}

/// Stops a cache folder's daemon, of whatever version, and waits until it has let go of the folder.
/// Returns whether one was running.
pub fn stop(cache_folder: &Path) -> Result<bool> {
    let Some(home) = Home::find(cache_folder)? else { return Ok(false) };
    let _starting = home.lock(STARTING_LOCK)?;
    let address = Address::Private(cache_folder.to_owned());
    let Some(Connection { mut stream, .. }) = Connection::existing(&address)? else {
        return Ok(false);
    };
    // The daemon hangs up once it has read the request. Until then it may not even hold its lock.
    stream.set_read_timeout(Some(LOCK_TIMEOUT))?;
    let _ = stream.write_all(&wire::STOP).and_then(|()| stream.read(&mut [0]));
    home.lock(RUNNING_LOCK)?;
    Ok(true)
}
