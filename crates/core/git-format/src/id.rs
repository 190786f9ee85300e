//! The SHA-1 ids of Git objects.

use std::convert::Infallible;
use std::fmt;

use minicbor::bytes::{ByteArray, ByteSlice};
use trunkline_model::encode_as;

/// The id of a Git object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GitId(pub [u8; 20]);

encode_as!(GitId, |id| <&ByteSlice>::from(&id.0[..]), |bytes: ByteArray<20>| {
    Ok::<_, Infallible>(GitId(*bytes))
});

impl GitId {
    /// Git's way to say "no object".
    pub const ZERO: GitId = GitId([0; 20]);

    /// Reads exactly 40 lowercase hexadecimal digits.
    pub fn from_hex(digits: &[u8]) -> Option<Self> {
        let mut id = GitId::ZERO;
        hex::decode_to_slice(digits, &mut id.0).ok()?;
        (!digits.iter().any(u8::is_ascii_uppercase)).then_some(id)
    }

    /// The id of an object that is in memory.
    pub fn of(kind: GitKind, bytes: &[u8]) -> Result<Self, Collision> {
        let mut hasher = ObjectHasher::new(kind, bytes.len() as u64);
        hasher.update(bytes);
        hasher.finish()
    }
}

impl fmt::Display for GitId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for GitId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The kinds of Git object. Each has the number that a pack gives it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GitKind {
    /// A commit.
    Commit = 1,
    /// A folder.
    Tree = 2,
    /// A file's content.
    Blob = 3,
    /// An annotated tag.
    Tag = 4,
}

/// An object that was crafted to share its SHA-1 hash with another object. Git refuses it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Collision {
    /// A substitute id, which the other object does not share.
    pub safe_id: GitId,
}

/// Computes the id of an object whose bytes arrive in pieces.
pub struct ObjectHasher(sha1dc::mitigate::Hasher);

impl ObjectHasher {
    /// Starts on an object of this kind and size.
    pub fn new(kind: GitKind, size_bytes: u64) -> Self {
        let name = ["commit", "tree", "blob", "tag"][kind as usize - 1];
        let mut hasher = sha1dc::mitigate::Hasher::new();
        hasher.update(format!("{name} {size_bytes}\0").as_bytes());
        ObjectHasher(hasher)
    }

    /// Adds the next piece.
    pub fn update(&mut self, piece: &[u8]) {
        self.0.update(piece);
    }

    /// The object's id.
    pub fn finish(self) -> Result<GitId, Collision> {
        match self.0.finalize() {
            Ok(digest) => Ok(GitId(digest.to_bytes())),
            Err(attack) => Err(Collision { safe_id: GitId(attack.digest().to_bytes()) }),
        }
    }
}
