//! The client library, which the command line, the caches and the importer all use.
//!
//! A [`Client`] knows several nodes and keeps HTTP/2 connections to them. It has a method for every
//! call that a node serves, and hides the failure of single nodes from its caller:
//!
//! - After a retryable error or a refused connection, the call goes to the next node. Once every
//!   node has been tried, attempts continue with jittered backoff until the deadline. Every call is
//!   safe to repeat.
//! - An unresponsive node is detected in about 0.4 s, and the call is then also sent to another
//!   node. A slow node is avoided while another is prompt. If all are slow, calls wait, so that
//!   overload does not cause more load.
//! - The head never goes back, because every number that the client sees raises its [`HeadFloor`].
//! - The feed and object streams resume on another node, with nothing missed or repeated.
//!
//! ```no_run
//! use trunkline_client::{Client, Config, FileSource};
//! use trunkline_model::{Change, ChangeId, Changes, Mode};
//! use trunkline_protocol::{NewChangeset, Freshness};
//!
//! # async fn example(token: &str) -> trunkline_protocol::Result<()> {
//! let client = Client::new(Config::new("http://127.0.0.1:7400", token))?;
//! let base = client.head(Freshness::Confirmed).await?;
//! let mut staging = client.stage();
//! let file = staging.add(FileSource::Bytes("hello\n".into()), Mode::File).await?;
//! let changeset = NewChangeset {
//!     change_id: ChangeId::new("greeting")?,
//!     message: "Say hello".into(),
//!     authorship: None,
//!     changes: Changes::new(vec![Change::write("hello.txt".parse()?, file)])?,
//!     git_commit: None,
//! };
//! let landed = staging.land(base, vec![changeset]).await?;
//! # Ok(()) }
//! ```

mod arrivals;
mod calls;
mod client;
mod connection;
mod drafts;
mod fallback;
mod feed;
mod files;
mod floor;
mod hedging;
mod login;
mod node;
mod objects;
mod popularity;
mod purges;
mod refused_content;
mod releases;
mod request;
mod retry;
mod shared_history;
mod staging;
mod upload_routes;

pub use client::{Client, Config};
pub use connection::{Proxy, Transport};
pub use fallback::{FALLBACK_PREFIX, bare_url};
pub use floor::HeadFloor;
pub use login::{Login, LoginFile};
pub use request::metric_value;
pub use staging::{FileSource, Staging};
