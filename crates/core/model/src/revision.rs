//! The address of a tree that can be read.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use serde::{Serialize, Serializer};

use crate::Seq;

/// Numbers the versions of all drafts from 1, in the order in which they were saved. Written `d7`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct VersionNumber(#[n(0)] pub u64);

/// Text that is not the version or the revision that was expected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvalidRevision {
    /// A version was expected.
    #[error("{0:?} is not a version of a draft; write one such as `d7`")]
    Version(String),
    /// A revision was expected.
    #[error("{0:?} is not a revision; write a trunk number, a version such as `d7`, or `41+d7`")]
    Revision(String),
    /// A revision was expected, in which `head` may stand for the trunk number.
    #[error("{0:?} is not a revision; write one such as `41`, `head`, `d7`, `41+d7` or `head+d7`")]
    Name(String),
}

impl fmt::Display for VersionNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("d{}", self.0))
    }
}

impl FromStr for VersionNumber {
    type Err = InvalidRevision;

    fn from_str(text: &str) -> Result<Self, InvalidRevision> {
        let number = text.strip_prefix('d').and_then(parse_digits);
        number.map(VersionNumber).ok_or_else(|| InvalidRevision::Version(text.into()))
    }
}

impl Serialize for VersionNumber {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// The standard parser would also take a leading `+`.
fn parse_digits(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

/// Names one tree that can be read. A revision never changes, so caches may keep what it names.
///
/// Every read of files takes a revision. Reads of history take a [`Seq`], since only the trunk has
/// a history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Revision {
    /// The trunk as the land with this number left it.
    #[n(0)]
    Trunk(#[n(0)] Seq),
    /// A version of a draft, with its parents, on its own base. Written `d7`.
    #[n(1)]
    Draft(#[n(0)] VersionNumber),
    /// A version of a draft, with its parents, laid over this trunk number. Written `41+d7`.
    #[n(2)]
    Over(#[n(0)] Seq, #[n(1)] VersionNumber),
}

/// Changes that are not on the trunk, and that a revision lays over a trunk number. A layer never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Layer {
    /// A version of a draft, with its parents.
    #[n(0)]
    Draft(#[n(0)] VersionNumber),
}

impl fmt::Display for Layer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Revision::from(*self).fmt(f)
    }
}

/// The layer on its own base.
impl From<Layer> for Revision {
    fn from(layer: Layer) -> Self {
        match layer {
            Layer::Draft(version) => Revision::Draft(version),
        }
    }
}

impl Revision {
    /// The tree before the first land, which has no files.
    pub const EMPTY: Revision = Revision::Trunk(Seq::ZERO);

    /// A trunk number, with or without a version of a draft over it.
    pub fn new(seq: Seq, version: Option<VersionNumber>) -> Self {
        version.map_or(Revision::Trunk(seq), |version| Revision::Over(seq, version))
    }

    /// The newest land that this revision is known to include. A draft's name does not tell its base.
    pub fn trunk_seq(self) -> Seq {
        self.stated_seq().unwrap_or(Seq::ZERO)
    }

    /// What this revision lays over a trunk number.
    pub fn layer(self) -> Option<Layer> {
        match self {
            Revision::Trunk(_) => None,
            Revision::Draft(version) | Revision::Over(_, version) => Some(Layer::Draft(version)),
        }
    }

    /// The trunk number, unless that is the layer's own base, which only the cluster can tell.
    pub fn stated_seq(self) -> Option<Seq> {
        match self {
            Revision::Trunk(seq) | Revision::Over(seq, _) => Some(seq),
            Revision::Draft(_) => None,
        }
    }

    /// The version of a draft that this revision includes.
    pub fn version(self) -> Option<VersionNumber> {
        match self {
            Revision::Trunk(_) => None,
            Revision::Draft(version) | Revision::Over(_, version) => Some(version),
        }
    }
}

impl From<Seq> for Revision {
    fn from(seq: Seq) -> Self {
        Revision::Trunk(seq)
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Revision::Trunk(seq) => seq.fmt(f),
            Revision::Draft(version) => version.fmt(f),
            Revision::Over(seq, version) => f.pad(&format!("{seq}+{version}")),
        }
    }
}

impl FromStr for Revision {
    type Err = InvalidRevision;

    fn from_str(text: &str) -> Result<Self, InvalidRevision> {
        let parse = || match text.split_once('+') {
            Some((seq, version)) => {
                Some(Revision::Over(Seq(parse_digits(seq)?), version.parse().ok()?))
            }
            None if text.starts_with('d') => text.parse().ok().map(Revision::Draft),
            None => parse_digits(text).map(|seq| Revision::Trunk(Seq(seq))),
        };
        parse().ok_or_else(|| InvalidRevision::Revision(text.into()))
    }
}

impl Serialize for Revision {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A revision as a user may write it. Unlike a [`Revision`], it can name another tree after each land.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RevisionName {
    /// `41`, `d7` or `41+d7`.
    Fixed(Revision),
    /// `head` or `head+d7`.
    Head(Option<VersionNumber>),
}

impl Default for RevisionName {
    fn default() -> Self {
        RevisionName::Head(None)
    }
}

impl RevisionName {
    /// The revision that this name stands for now. `head` is awaited only if it is needed.
    pub async fn resolve<E>(
        self,
        head: impl Future<Output = Result<Seq, E>>,
    ) -> Result<Revision, E> {
        match self {
            RevisionName::Fixed(revision) => Ok(revision),
            RevisionName::Head(version) => Ok(Revision::new(head.await?, version)),
        }
    }
}

impl FromStr for RevisionName {
    type Err = InvalidRevision;

    fn from_str(text: &str) -> Result<Self, InvalidRevision> {
        let name = match text.strip_prefix("head+") {
            Some(version) => version.parse().map(|version| RevisionName::Head(Some(version))),
            None if text == "head" => Ok(RevisionName::Head(None)),
            None => text.parse().map(RevisionName::Fixed),
        };
        name.map_err(|_| InvalidRevision::Name(text.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revision_reads_back_from_its_text_and_other_text_is_refused() {
        for text in ["0", "41", "d7", "41+d7"] {
            assert_eq!(text.parse::<Revision>().unwrap().to_string(), text);
        }
        for text in ["", "d", "+d7", "41+", "41+7", "d7+41", "d+7", "41+d+7", "D7", "-1", " 1"] {
            assert!(text.parse::<Revision>().is_err(), "{text}");
            assert!(text.parse::<RevisionName>().is_err(), "{text}");
        }
        assert_eq!("head+d7".parse(), Ok(RevisionName::Head(Some(VersionNumber(7)))));
        for text in ["head+", "head+7", "headd7", "HEAD", "d7+head"] {
            assert!(text.parse::<RevisionName>().is_err(), "{text}");
        }
    }
}
