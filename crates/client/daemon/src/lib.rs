//! The node cache's process, and how commands talk to it.
//!
//! The daemon keeps what a short-lived command cannot: warm connections, the index of the cache, and
//! fetches that other jobs can join. It [`serve`]s typed [`calls`] on Unix sockets. A command makes
//! them through a [`DaemonClient`], which blocks and needs no runtime and no TLS.
//!
//! - The *private socket* lies in the cache folder, and only that folder's owner can reach it. A
//!   command starts the daemon behind it when none is running, and names the cluster in each call.
//! - The *shared socket* is optional, and open to every user and container. Calls on it go only to
//!   the daemon's own cluster, need a token that the cluster has just accepted, and have quotas.
//!
//! The command does all the work in its own folder, with its own user, umask and limits. The daemon
//! lists files, sends their bytes, and attaches an overlay to a folder that the command has opened.
//! FUSE mounts are the exception: the daemon works in their folders, so only its owner gets them.
//!
//! Nothing that matters lives only in the daemon. It may be killed at any time.

pub mod calls;
mod command;
mod failure;
mod home;
mod limits;
mod resources;
mod server;
mod wire;

pub use command::{
    Address, CheckedOut, Connection, DaemonClient, EarlierCheckout, exchange_token, own_umask,
    proxied_client, real_path, stop, without_signals,
};
pub use failure::{Failure, Result};
pub use resources::Resources;
pub use server::{CacheLimits, Listeners, SharedCluster, serve};
#[cfg(feature = "fuzzing")]
pub use wire::decode_as_every_call;
