//! A command's end of the socket. It is on every job's clock, so it blocks and uses no runtime.

mod checkout;
mod connection;
mod leftovers;
mod proxy;

use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

pub use self::checkout::{CheckedOut, EarlierCheckout, own_umask, without_signals};
pub use self::connection::{Connection, stop};
pub use self::proxy::{exchange_token, proxied_client};
use crate::calls::{Access, Call};
use crate::limits::DEATHS_MAX;
use crate::{Failure, Resources, Result};

/// Where a daemon listens.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Address {
    /// The private socket in this cache folder.
    Private(PathBuf),
    /// A shared socket.
    Shared(PathBuf),
}

/// Makes the command that runs [`serve`](crate::serve) with [`Listeners::Inherited`](crate::Listeners).
type Launcher = Box<dyn Fn() -> io::Result<Command> + Send>;

/// Makes calls, and starts over when the daemon dies on the way. It connects when it is first used.
pub struct DaemonClient {
    address: Address,
    access: Option<Access>,
    launcher: Launcher,
    connection: Option<Connection>,
}

impl DaemonClient {
    /// `launcher` starts a private daemon if none is running. Only a release needs no `access`.
    pub fn new(address: Address, access: Option<Access>, launcher: Launcher) -> Self {
        DaemonClient { address, access, launcher, connection: None }
    }

    /// Makes a call that is safe to repeat.
    pub fn call<C: Call>(&mut self, call: &C) -> Result<C::Reply> {
        self.retrying(|this| this.connection()?.call(call, &[]))
    }

    /// Like [`Self::call`], for a call that is made from the resources that this process offers.
    pub fn call_with_resources<C: Call>(
        &mut self,
        call: impl Fn(Option<Resources>) -> C,
    ) -> Result<C::Reply> {
        let mut offer = offer_resources_once();
        self.retrying(|this| this.connection()?.call(&call(offer()), &[]))
    }

    fn connection(&mut self) -> Result<&mut Connection> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => Connection::open(&self.address, &self.launcher)?,
        };
        Ok(self.connection.insert(connection.with_access(self.access.clone())))
    }

    /// Runs `attempt` again, on a new connection, each time that it loses its daemon.
    fn retrying<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        for _ in 0..DEATHS_MAX {
            match attempt(self) {
                Err(Failure::Lost) => self.connection = None,
                outcome => return outcome,
            }
        }
        Err(Failure::Lost)
    }
}

/// Gives this process's resources the first time, and then nothing. A daemon with fewer resources
/// makes way, but any command may start the next, and this one must not turn them all down.
fn offer_resources_once() -> impl FnMut() -> Option<Resources> {
    let mut resources = Some(Resources::own());
    move || resources.take()
}

/// The path of `folder` without symlinks. The folder may not exist yet, and a mount whose daemon was
/// killed cannot be asked whether it is a symlink.
pub fn real_path(folder: &Path) -> PathBuf {
    let through_parent = || Some(real_path(folder.parent()?).join(folder.file_name()?));
    folder.canonicalize().ok().or_else(through_parent).unwrap_or_else(|| folder.to_owned())
}
