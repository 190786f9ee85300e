//! The address of a tree that can be read.

use std::fmt;
use std::str::FromStr;

use minicbor::data::Int;
use minicbor::{Decode, Encode};
use serde::{Serialize, Serializer};

use crate::{BranchNumber, RefName, Seq, encode_as};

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
    #[error(
        "{0:?} is not a revision; write one such as `41`, `head`, `d7`, `41+d7`, `head+d7`, a tag, a branch or `BRANCH@2`"
    )]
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

/// Numbers the queue's candidates in the order in which they were made. Written `c12`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct CandidateNumber(#[n(0)] pub u64);

impl fmt::Display for CandidateNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("c{}", self.0))
    }
}

impl FromStr for CandidateNumber {
    type Err = InvalidRevision;

    fn from_str(text: &str) -> Result<Self, InvalidRevision> {
        let number = text.strip_prefix('c').and_then(parse_digits);
        number.map(CandidateNumber).ok_or_else(|| InvalidRevision::Revision(text.into()))
    }
}

impl Serialize for CandidateNumber {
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
/// Every read of files takes a revision. Reads of history take a [`Seq`], since a draft has no history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Revision {
    /// The trunk as the land with this number left it.
    #[n(0)]
    Trunk(#[n(0)] Seq),
    /// A version of a draft, with its parents, on its own base. Written `d7`.
    #[n(1)]
    Draft(#[n(0)] VersionNumber),
    /// A version of a draft, with its parents, laid over this number of the trunk or of a branch. Written `41+d7`.
    #[n(2)]
    Over(#[n(0)] Seq, #[n(1)] VersionNumber),
    /// A candidate of the merge queue. Written `c12`.
    #[n(3)]
    Candidate(#[n(0)] CandidateNumber),
    /// A release branch after this many lands of its own. Written `@2`, behind the branch's name.
    #[n(4)]
    Branch(#[n(0)] BranchNumber, #[n(1)] u32),
}

/// Changes that are not on the trunk, and that a revision lays over a trunk number. A layer never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Layer {
    /// A version of a draft, with its parents.
    Draft(VersionNumber),
    /// A candidate of the merge queue.
    Candidate(CandidateNumber),
}

// A version is stored as its bare number, so a candidate takes the negative numbers.
encode_as!(
    Layer,
    |layer| match *layer {
        Layer::Draft(version) => Int::from(version.0),
        Layer::Candidate(number) => Int::try_from(!i128::from(number.0)).expect("CBOR has 65 bits"),
    },
    |number: Int| match u64::try_from(number) {
        Ok(version) => Ok(Layer::Draft(VersionNumber(version))),
        Err(_) => u64::try_from(!i128::from(number)).map(CandidateNumber).map(Layer::Candidate),
    }
);

impl Layer {
    /// Git fetches each version of a draft from beneath this.
    pub const DRAFT_REFS: &str = "refs/drafts/";
    /// Git fetches each candidate from beneath this.
    pub const CANDIDATE_REFS: &str = "refs/candidates/";

    /// The name by which Git fetches the layer on its own base.
    pub fn git_ref(self) -> String {
        match self {
            Layer::Draft(_) => format!("{}{self}", Self::DRAFT_REFS),
            Layer::Candidate(_) => format!("{}{self}", Self::CANDIDATE_REFS),
        }
    }

    /// The reverse of [`Self::git_ref`].
    pub fn from_git_ref(name: &str) -> Option<Self> {
        let revision: Revision = name.rsplit_once('/')?.1.parse().ok()?;
        revision.layer().filter(|layer| layer.git_ref() == name)
    }

    /// What people call a layer of this kind.
    pub fn kind(self) -> &'static str {
        match self {
            Layer::Draft(_) => "draft version",
            Layer::Candidate(_) => "candidate",
        }
    }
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
            Layer::Candidate(number) => Revision::Candidate(number),
        }
    }
}

impl Revision {
    /// The tree before the first land, which has no files.
    pub const EMPTY: Revision = Revision::Trunk(Seq::ZERO);
    /// Git fetches a land by this and its [text](Self::text_on), as in `refs/lands/41`.
    pub const LAND_REFS: &str = "refs/lands/";

    /// A trunk number, with or without a version of a draft over it.
    pub fn new(seq: Seq, version: Option<VersionNumber>) -> Self {
        version.map_or(seq.into(), |version| Revision::Over(seq, version))
    }

    /// Like [`Self::new`], for any layer. For a candidate, `seq` must be its base.
    pub fn with_layer(seq: Seq, layer: Option<Layer>) -> Self {
        match layer {
            None => seq.into(),
            Some(Layer::Draft(version)) => Revision::Over(seq, version),
            Some(Layer::Candidate(number)) => Revision::Candidate(number),
        }
    }

    /// The newest land that this revision is known to include. A draft's name does not tell its base.
    pub fn trunk_seq(self) -> Seq {
        self.stated_seq().unwrap_or(Seq::ZERO)
    }

    /// What this revision lays over a trunk number.
    pub fn layer(self) -> Option<Layer> {
        match self {
            Revision::Trunk(_) | Revision::Branch(..) => None,
            Revision::Draft(version) | Revision::Over(_, version) => Some(Layer::Draft(version)),
            Revision::Candidate(number) => Some(Layer::Candidate(number)),
        }
    }

    /// The revision as users write it, given the name of the branch that it is on.
    pub fn text_on(self, branch: Option<&RefName>) -> String {
        format!("{}{self}", branch.map_or("", RefName::as_str))
    }

    /// The number of a revision that is a land, with nothing over it.
    pub fn landed(self) -> Option<Seq> {
        self.stated_seq().filter(|_| self.layer().is_none())
    }

    /// The number on the trunk or on a branch, unless that is the layer's own base, which only the cluster can tell.
    pub fn stated_seq(self) -> Option<Seq> {
        match self {
            Revision::Trunk(seq) | Revision::Over(seq, _) => Some(seq),
            Revision::Branch(branch, lands) => Some(branch.at(lands)),
            Revision::Draft(_) | Revision::Candidate(_) => None,
        }
    }

    /// The version of a draft that this revision includes.
    pub fn version(self) -> Option<VersionNumber> {
        match self {
            Revision::Trunk(_) | Revision::Branch(..) | Revision::Candidate(_) => None,
            Revision::Draft(version) | Revision::Over(_, version) => Some(version),
        }
    }
}

impl From<Seq> for Revision {
    fn from(seq: Seq) -> Self {
        seq.branch()
            .map_or(Revision::Trunk(seq), |branch| Revision::Branch(branch, seq.number() as u32))
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Revision::Trunk(seq) => seq.fmt(f),
            Revision::Branch(branch, lands) => branch.at(*lands).fmt(f),
            Revision::Draft(version) => version.fmt(f),
            Revision::Candidate(number) => number.fmt(f),
            Revision::Over(seq, version) => f.pad(&format!("{seq}+{version}")),
        }
    }
}

impl FromStr for Revision {
    type Err = InvalidRevision;

    fn from_str(text: &str) -> Result<Self, InvalidRevision> {
        let parse = || match text.split_once('+') {
            Some((seq, version)) => {
                Some(Revision::Over(Seq::on_trunk(parse_digits(seq)?), version.parse().ok()?))
            }
            None if text.starts_with('d') => text.parse().ok().map(Revision::Draft),
            None if text.starts_with('c') => text.parse().ok().map(Revision::Candidate),
            None => parse_digits(text).map(|seq| Revision::Trunk(Seq::on_trunk(seq))),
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
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RevisionName {
    /// `41`, `d7` or `41+d7`.
    Fixed(Revision),
    /// `head` or `head+d7`.
    Head(Option<VersionNumber>),
    /// `v1.56.1`, `release/1.56` or `release/1.56@2`, each with or without `+d7`.
    Named(RefName, Option<u64>, Option<VersionNumber>),
}

impl Default for RevisionName {
    fn default() -> Self {
        RevisionName::Head(None)
    }
}

impl RevisionName {
    /// Parses a name that can never come to mean another tree: a [`Revision`], or a number on a branch.
    pub fn parse_fixed(text: &str) -> Result<Self, InvalidRevision> {
        match text.parse() {
            Ok(fixed @ RevisionName::Named(_, Some(_), _)) => Ok(fixed),
            _ => text.parse().map(RevisionName::Fixed),
        }
    }

    /// The revision that this name stands for now. `head` is awaited only if it is needed. `find` looks
    /// up a tag, a branch's head, or a number on a branch.
    pub async fn resolve<E, Found: Future<Output = Result<Seq, E>>>(
        self,
        head: impl Future<Output = Result<Seq, E>>,
        find: impl FnOnce(RefName, Option<u64>) -> Found,
    ) -> Result<Revision, E> {
        match self {
            RevisionName::Fixed(revision) => Ok(revision),
            RevisionName::Head(version) => Ok(Revision::new(head.await?, version)),
            RevisionName::Named(name, number, version) => {
                Ok(Revision::new(find(name, number).await?, version))
            }
        }
    }
}

impl FromStr for RevisionName {
    type Err = InvalidRevision;

    fn from_str(text: &str) -> Result<Self, InvalidRevision> {
        if let Ok(revision) = text.parse() {
            return Ok(RevisionName::Fixed(revision));
        }
        let (start, version) = split_suffix(text, '+', |version| version.parse().ok());
        if start == "head" {
            return Ok(RevisionName::Head(version));
        }
        let (name, number) = split_suffix(start, '@', parse_digits);
        let name = name.parse().map_err(|_| InvalidRevision::Name(text.into()))?;
        Ok(RevisionName::Named(name, number, version))
    }
}

/// Takes off what follows the last `separator`, if that parses.
fn split_suffix<T>(text: &str, separator: char, parse: fn(&str) -> Option<T>) -> (&str, Option<T>) {
    let parts = text.rsplit_once(separator).map(|(start, suffix)| (start, parse(suffix)));
    parts.filter(|(_, suffix)| suffix.is_some()).unwrap_or((text, None))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revision_reads_back_from_its_text_and_other_text_is_refused() {
        for text in ["0", "41", "d7", "41+d7"] {
            assert_eq!(text.parse::<Revision>().unwrap().to_string(), text);
        }
        for text in ["", "+d7", "41+", "41+7", "d7+41", "@2", "41+d+7", "D7", "-1", " 1"] {
            assert!(text.parse::<Revision>().is_err(), "{text}");
            assert!(text.parse::<RevisionName>().is_err(), "{text}");
        }
        assert_eq!("head+d7".parse(), Ok(RevisionName::Head(Some(VersionNumber(7)))));
        let named =
            RevisionName::Named("a@b/1.0+c".parse().unwrap(), Some(2), Some(VersionNumber(7)));
        assert_eq!("a@b/1.0+c@2+d7".parse(), Ok(named));
        for text in ["head+", "head+7", "head@2", "HEAD", "d7+head"] {
            assert!(text.parse::<RevisionName>().is_err(), "{text}");
        }
    }
}
