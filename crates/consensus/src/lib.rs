//! A replicated log on `openraft`. Commands and replies are opaque bytes.
//!
//! The user supplies a [`Machine`] (the replicated state) and a [`Transport`] (byte streams to
//! peers).

mod config;
mod error;
mod machine;
mod status;
mod transport;

pub use config::{Config, Member};
pub use error::Error;
pub use machine::{Chunks, Digest, Machine, Snapshot, StagedState};
pub use status::{MemberStatus, Role, Status};
pub use transport::{ByteStream, Incoming, Link, TcpTransport, Transport};
