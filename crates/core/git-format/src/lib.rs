//! Git's formats: object ids, commits, trees, packs and the requests of its protocol. No I/O.
//!
//! - [`commit`], [`tag`] and [`tree`] decide which Git objects stand for a land. Every Git gateway must come
//!   to the same ids, so the bytes that these modules accept and produce can never change. That is
//!   why they rely on no library's parser.
//! - [`pack`] writes a pack as a stream, and reads a pushed pack within limits.
//! - [`fsck`] checks the texts of the files that Git itself reads.
//! - [`ignore`] and [`attributes`] tell what `.gitignore` and `.gitattributes` files say about a path.
//! - [`packet`] and [`request`] are the framing and the requests of Git's protocol.
//!
//! Every parser here takes hostile input. None of them panics or recurses.

pub mod attributes;
pub mod commit;
pub mod fsck;
mod id;
pub mod ignore;
pub mod pack;
pub mod packet;
pub mod request;
pub mod tag;
pub mod tree;

pub use id::{Collision, GitId, GitKind, ObjectHasher};

/// Bytes that are not what Git would write. The text says what is wrong.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub String);

impl From<&str> for Malformed {
    fn from(reason: &str) -> Self {
        Malformed(reason.to_owned())
    }
}
