//! The number of a land, on the trunk or on a release branch.

use std::fmt;
use std::str::FromStr;

use minicbor::data::Type;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
use serde::{Deserialize, Serialize};

use crate::codec::EncodeResult;

/// The top byte of every number on a branch. The trunk never gets so far.
const BRANCH_MARK: u64 = 0xb7;

/// Branches are numbered from 1, in the order in which they were created.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct BranchNumber(#[n(0)] pub u32);

impl BranchNumber {
    /// A [`Seq`] has 24 bits for the branch.
    pub const MAX: BranchNumber = BranchNumber((1 << 24) - 1);

    /// The branch after this many lands of its own.
    pub fn at(self, lands: u32) -> Seq {
        Seq(BRANCH_MARK << 56 | u64::from(self.min(Self::MAX).0) << 32 | u64::from(lands))
    }
}

/// The number of a land. Trunk 0 is the empty tree, and every landed changeset takes the next.
///
/// A number on a release branch also says which branch that is, so it cannot be taken for a trunk
/// number. It is greater than every trunk number. Order and subtraction therefore work along a
/// branch's history as along the trunk's: before its land 1 comes its number 0, which stands for its base.
///
/// JSON holds only [`Self::number`], so store a `Seq` with [`codec`](crate::codec).
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "JsonNumber", into = "JsonNumber")]
pub struct Seq(pub u64);

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct JsonNumber(u64);

impl From<JsonNumber> for Seq {
    fn from(JsonNumber(number): JsonNumber) -> Self {
        Seq::on_trunk(number)
    }
}

impl From<Seq> for JsonNumber {
    fn from(seq: Seq) -> Self {
        JsonNumber(seq.number())
    }
}

impl Seq {
    /// The empty tree, before the first land.
    pub const ZERO: Seq = Seq(0);

    /// A trunk number from outside the program. However large it is, it never means a branch.
    pub fn on_trunk(number: u64) -> Seq {
        Seq(if number >> 56 == BRANCH_MARK { u64::MAX } else { number })
    }

    /// The branch, or `None` for a trunk number.
    pub fn branch(self) -> Option<BranchNumber> {
        self.is_on_branch().then_some(BranchNumber((self.0 >> 32) as u32 & BranchNumber::MAX.0))
    }

    /// Whether this is a number on a release branch.
    pub fn is_on_branch(self) -> bool {
        self.0 >> 56 == BRANCH_MARK
    }

    /// The number as users count it, on the trunk or on its branch.
    pub fn number(self) -> u64 {
        if self.is_on_branch() { u64::from(self.0 as u32) } else { self.0 }
    }

    /// Another [number](Self::number) on the same branch, or on the trunk.
    #[must_use]
    pub fn with_number(self, number: u64) -> Seq {
        match self.branch() {
            Some(branch) => branch.at(u32::try_from(number).unwrap_or(u32::MAX)),
            None => Seq::on_trunk(number),
        }
    }

    /// Whether this is a branch's number 0, which stands for its base and is no land of its own.
    pub fn is_branch_start(self) -> bool {
        self.is_on_branch() && self.number() == 0
    }

    /// The number after this one.
    #[must_use]
    pub fn next(self) -> Seq {
        Seq(self.0.saturating_add(1))
    }
}

/// A number on a branch is written `@2`, so that the branch's name can be put in front.
impl fmt::Display for Seq {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_on_branch() { f.pad(&format!("@{}", self.number())) } else { self.0.fmt(f) }
    }
}

impl FromStr for Seq {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Seq::on_trunk)
    }
}

/// A number on a branch is a pair. A program that knows no branches refuses the whole message, where
/// it would take a plain number for the trunk's head.
impl<C> Encode<C> for Seq {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> EncodeResult<W> {
        match self.branch() {
            Some(branch) => encoder.encode((branch, self.number()))?.ok(),
            None => encoder.u64(self.0)?.ok(),
        }
    }
}

impl<'b, C> Decode<'b, C> for Seq {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, minicbor::decode::Error> {
        match decoder.datatype()? {
            Type::Array => decoder.decode().map(|(branch, lands)| BranchNumber::at(branch, lands)),
            _ => decoder.u64().map(Seq::on_trunk),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_number_on_a_branch_keeps_its_branch_and_no_plain_number_has_one() {
        let seq = BranchNumber(3).at(2);
        assert_eq!((seq.branch(), seq.number()), (Some(BranchNumber(3)), 2));
        assert_eq!(codec::decode::<Seq>(&codec::encode(&seq)).unwrap(), seq);
        assert!(
            codec::decode::<u64>(&codec::encode(&seq)).is_err(),
            "it must not pass for a trunk number"
        );
        assert_eq!(codec::decode::<Seq>(&codec::encode(&seq.0)).unwrap().branch(), None);
        assert_eq!(seq.0.to_string().parse::<Seq>().unwrap().branch(), None);
    }
}
