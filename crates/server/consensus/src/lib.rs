//! A replicated log on `openraft`. Commands and replies are opaque bytes.
//!
//! The user supplies a [`Machine`] (the replicated state), a [`LogStore`] (usually [`DiskLog`]),
//! a [`Transport`] (byte streams to peers) and a [`Witness`] (storage outside the replicas), and gets
//! a [`Consensus`], which takes proposals and read barriers on any replica. Only [`create_cluster`]
//! and a [`Takeover`] after a loss of data make a cluster; an empty disk waits to join one.
//!
//! Unlike plain Raft, a replica does not trust its disk: it may be empty, damaged or an older
//! copy. `guard` holds the argument for why that is safe.
//!
//! A replica's life, in `supervisor`: open the disk, get a floor from the `guard`, then run a
//! `session` of Raft until a fault ends it, and start over.
//!
//! The modules `log`, `state_machine`, `disk` and `peer` are the lower layer, and know nothing of the
//! rest. Above them, `node` holds what all tasks share, including the running `session`. The
//! modules `guard`, `route` and `session` work on that node.
//!
//! The crate touches clock, network and disk only through tokio's timer and those four traits,
//! and takes its randomness from [`Config::entropy`], so a simulation runs it unchanged.

// The storage suite borrows the integration tests' machine, which names this crate.
#[cfg(test)]
extern crate self as trunkline_consensus;

mod alarm;
mod anchor;
mod config;
mod disk;
mod duties;
mod encoding;
mod error;
mod guard;
mod handle;
mod lending;
mod log;
mod machine;
mod node;
mod peer;
mod peer_server;
mod route;
mod session;
mod state_machine;
mod status;
#[cfg(test)]
mod storage_suite;
mod succession;
mod supervisor;
mod transport;
mod types;
mod witness;

pub use anchor::Anchor;
pub use config::{Config, Member, Software};
pub use disk::create_cluster;
pub use duties::Duties;
pub use error::Error;
pub use guard::DiskAge;
pub use handle::Consensus;
pub use log::{DiskLog, LogStore, LogWrite, StoredLog};
pub use machine::{Chunks, Digest, Machine, Snapshot, StagedState};
#[cfg(any(test, feature = "fuzzing"))]
pub use peer::fuzzing::decode_as_everything;
pub use status::{MemberStatus, Role, Status};
pub use succession::{DiskPosition, Takeover};
pub use transport::{ByteStream, Incoming, Link, TcpTransport, Transport};
pub use witness::{MemoryWitness, NewestRecord, Position, Witness};
