//! A landed change: its parent, who made it and why, and the files that it touched.

use std::collections::BTreeMap;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::id::{Domain, encode};
use crate::{ChangeId, Changes, ChangesDigest, ChangesetId};

/// Seconds since 1970, UTC.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[serde(transparent)]
#[cbor(transparent)]
pub struct Timestamp(#[n(0)] pub i64);

impl Timestamp {
    /// The last second of the year 9999. A later time has no standard written form.
    pub const MAX: Timestamp = Timestamp(253_402_300_799);
}

/// Everything about a changeset but its parent and its files.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Header {
    /// The writer's name for the change.
    #[n(0)]
    pub change_id: ChangeId,
    /// Who wrote the change, by the name that policies know. For a draft, that is who saved it last.
    /// An administrator's import may name anybody.
    #[n(1)]
    pub author: String,
    /// The name on the token that landed it, or that of the limited administrator who created the token.
    #[n(2)]
    pub landed_by: String,
    /// When it was written.
    #[n(3)]
    pub time: Timestamp,
    /// Why it was made.
    #[n(4)]
    pub message: String,
    /// Optional fields. Most headers have none.
    #[cbor(n(5), skip_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

/// The optional fields of a [`Header`], each a number and its bytes.
///
/// A header gains fields only here. The changeset's id covers them, so a node must store and pass
/// on the fields that it does not understand, and a node would drop an ordinary unknown field.
/// Declare each number as a constant of this type.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Extensions(#[n(0)] BTreeMap<u32, ByteVec>);

impl Extensions {
    /// The Git commit that was pushed or imported, byte for byte. Any writer can set this field, so
    /// only `landed_by` proves who landed the change.
    pub const GIT_COMMIT: u32 = 1;
    /// The texts of the `POLICY` files that the changeset puts in force, and the policies that it
    /// removes. Only a replica sets this field.
    pub const POLICY_EDITS: u32 = 2;
    /// The reason that an administrator gave for overriding the policy.
    pub const POLICY_OVERRIDE: u32 = 3;
    /// Of an imported merge: its further parents, and for each branch and tag the newest commit that it brings
    /// in. The other merged commits follow with short ids. Spaces separate the ids. Older imports left out
    /// the parents, or recorded nothing.
    pub const MERGED_COMMITS: u32 = 4;
    /// That list ends after this many ids, because it must fit in a header.
    pub const MERGED_COMMITS_MAX: usize = 1000;
    /// The length of those short ids.
    pub const SHORT_ID_DIGITS: usize = 16;
    /// Of a submit: the draft's other authors, one on each line. Only a replica sets this field.
    pub const CO_AUTHORS: u32 = 5;

    /// Whether there is no field.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes of a field.
    pub fn get(&self, number: u32) -> Option<&[u8]> {
        self.0.get(&number).map(|bytes| bytes.as_slice())
    }

    /// A field that holds text.
    pub fn text(&self, number: u32) -> Option<String> {
        self.get(number).map(|bytes| String::from_utf8_lossy(bytes).into_owned())
    }

    /// Sets a field.
    pub fn insert(&mut self, number: u32, bytes: Vec<u8>) {
        self.0.insert(number, bytes.into());
    }

    /// The fields, in the order of their numbers.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &[u8])> {
        self.0.iter().map(|(number, bytes)| (*number, bytes.as_slice()))
    }
}

impl Header {
    /// The size of the fields that have no small bound: the message, the author and the extensions.
    pub fn variable_bytes(&self) -> usize {
        let extensions: usize = self.extensions.iter().map(|(_, bytes)| bytes.len()).sum();
        self.message.len() + self.author.len() + extensions
    }

    /// The author without the address that Git adds.
    pub fn author_name(&self) -> &str {
        self.author.split_once(" <").map_or(&self.author, |(name, _)| name)
    }

    /// The other authors of the draft that has landed, in the order of their first saves.
    pub fn co_authors(&self) -> Vec<&str> {
        let names = self.extensions.get(Extensions::CO_AUTHORS).unwrap_or_default();
        str::from_utf8(names).unwrap_or_default().lines().collect()
    }

    /// The names of the co-authors and then of the author, as one text for people.
    pub fn author_names(&self) -> String {
        [self.co_authors(), vec![self.author_name()]].concat().join(", ")
    }

    /// The id that the changeset has on top of `parent`. The files enter the id by their digest, so
    /// a rebase costs the same for any number of files.
    pub fn id_on(&self, parent: ChangesetId, changes: ChangesDigest) -> ChangesetId {
        let Header { change_id, author, landed_by, time, message, extensions } = self;
        let mut bytes = encode(&(parent, change_id, author, landed_by, time, message, changes));
        // Optional fields come last, so they do not affect the id of a header that has none.
        for field in extensions.iter() {
            bytes.extend(encode(&field));
        }
        ChangesetId(Domain::Changeset.hash(&bytes))
    }
}

/// The changed files against the parent. It holds no tree hash.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Changeset {
    /// The changeset with the number before, or [`ChangesetId::ROOT`].
    #[n(0)]
    pub parent: ChangesetId,
    /// Who, when and why.
    #[n(1)]
    pub header: Header,
    /// What changed.
    #[n(2)]
    pub changes: Changes,
}

impl Changeset {
    /// The changeset's id. It covers the parent's id, so history is a hash chain.
    pub fn id(&self) -> ChangesetId {
        self.header.id_on(self.parent, self.changes.digest())
    }
}
