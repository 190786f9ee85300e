//! A type for each kind of id, so that one cannot be passed for another.

use std::fmt;
use std::str::FromStr;

use minicbor::bytes::{ByteArray, ByteSlice};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::encode_as;

/// Text that is not the id that was expected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvalidId {
    /// Not the right number of hexadecimal digits.
    #[error("expected {0} hexadecimal digits")]
    Hex(usize),
    /// A change id that is empty or too long.
    #[error("a change id must have 1 to {max} bytes, and this one has {0}", max = ChangeId::BYTES_MAX)]
    ChangeIdLength(usize),
}

/// The writer's own name for a change. The trunk lands each at most once.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct ChangeId(String);

encode_as!(ChangeId, |id| &id.0, |text: String| ChangeId::new(text));

impl ChangeId {
    /// The longest change id.
    pub const BYTES_MAX: usize = 128;

    /// Accepts any text of 1 to [`Self::BYTES_MAX`] bytes. Stored ids are decoded by this rule, so it can
    /// never get stricter.
    pub fn new(text: impl Into<String>) -> Result<Self, InvalidId> {
        let text = text.into();
        match text.len() {
            1..=Self::BYTES_MAX => Ok(ChangeId(text)),
            length => Err(InvalidId::ChangeIdLength(length)),
        }
    }

    /// The id as the writer gave it.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for ChangeId {
    type Error = InvalidId;

    fn try_from(text: String) -> Result<Self, InvalidId> {
        ChangeId::new(text)
    }
}

impl fmt::Display for ChangeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Declares an id of fixed size: hexadecimal in text formats, raw bytes in binary ones.
macro_rules! binary_id {
    ($(#[$doc:meta])* $name:ident, $bytes:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $bytes]);

        encode_as!($name, |id| <&ByteSlice>::from(&id.0[..]), |bytes: ByteArray<$bytes>| {
            Ok::<_, InvalidId>($name(*bytes))
        });

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({})", stringify!($name), hex::encode(&self.0[..6]))
            }
        }

        impl FromStr for $name {
            type Err = InvalidId;

            fn from_str(text: &str) -> Result<Self, InvalidId> {
                let mut bytes = [0; $bytes];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| InvalidId::Hex(2 * $bytes))?;
                Ok($name(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    serializer.serialize_bytes(&self.0)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
                } else {
                    let bytes = <&[u8]>::deserialize(deserializer)?;
                    bytes.try_into().map($name).map_err(de::Error::custom)
                }
            }
        }
    };
}

binary_id!(
    /// Identifies one trunk's history. Creating or restoring a cluster chooses a new random id.
    TrunkId, 16
);

impl TrunkId {
    /// Whether a name has the form `TRUNKID-NUMBER`. Caches and gateways give their folders such
    /// names, and may delete no others.
    pub fn names_folder(name: &std::ffi::OsStr) -> bool {
        let parts = name.to_str().and_then(|name| name.split_once('-'));
        parts
            .is_some_and(|(id, number)| id.parse::<Self>().is_ok() && number.parse::<u64>().is_ok())
    }
}

binary_id!(
    /// The hash of an object of any kind: the key in the blob store and in every cache.
    ObjectId, 32
);
binary_id!(
    /// A file's bytes: the id of its blob or, if it is large, of its chunk list.
    ContentId, 32
);
binary_id!(
    /// A tree node.
    TreeId, 32
);
binary_id!(
    /// A landed changeset and, through its parent, all history before it.
    ChangesetId, 32
);
binary_id!(
    /// The hash of a list of file changes. It distinguishes a retried land from a reused change id.
    ChangesDigest, 32
);
binary_id!(
    /// The hash of an account at the identity provider. Unlike a name, it never passes to another person.
    AccountId, 32
);

impl ChangesetId {
    /// The parent of the first changeset.
    pub const ROOT: ChangesetId = ChangesetId([0; 32]);
}

impl Default for ChangesetId {
    fn default() -> Self {
        ChangesetId::ROOT
    }
}

impl From<ContentId> for ObjectId {
    fn from(id: ContentId) -> Self {
        ObjectId(id.0)
    }
}

impl From<TreeId> for ObjectId {
    fn from(id: TreeId) -> Self {
        ObjectId(id.0)
    }
}

/// What is being hashed. Equal bytes in different domains have unrelated ids.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    Blob,
    ChunkList,
    Tree,
    Changes,
    Changeset,
}

impl Domain {
    /// The key also holds the version of the encoding, so a new encoding cannot reuse an old id.
    fn key(self) -> &'static [u8; 32] {
        match self {
            Domain::Blob => b"trunkline v1 blob...............",
            Domain::ChunkList => b"trunkline v1 chunk list.........",
            Domain::Tree => b"trunkline v1 tree...............",
            Domain::Changes => b"trunkline v1 changes............",
            Domain::Changeset => b"trunkline v1 changeset..........",
        }
    }

    pub(crate) fn hash(self, bytes: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(self.key(), bytes).into()
    }

    pub(crate) fn hasher(self) -> blake3::Hasher {
        blake3::Hasher::new_keyed(self.key())
    }
}

/// The positional encoding that ids are computed from. It can never change.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the model's types always serialise into memory")
}
