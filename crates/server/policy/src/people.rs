//! Tells whether two names belong to two people.
//!
//! The provider vouches that two accounts are two people, and an administrator vouches for the names
//! that they give out. Nobody vouches that a person who has named themselves at their first sign-in
//! holds no token under another name.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{AccountId, Actor};

/// How a name came to its holder.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NameOrigin {
    /// It is on a token, whose holder may also have any account at the provider.
    Token,
    /// The holder of an account took it at their first sign-in.
    SelfChosen,
    /// An administrator has bound it to an account, or a trust rule gives it to a workload.
    Assigned,
}

/// What the cluster knows of the holder of a name.
#[derive(Debug, Clone)]
pub struct Person {
    /// How they got the name.
    pub origin: NameOrigin,
    /// The accounts at the provider that have had the name.
    pub accounts: Vec<AccountId>,
}

/// The people behind the names on one draft.
#[derive(Debug, Clone, Default)]
pub struct People {
    /// A name that is missing here is only a token's.
    pub by_name: BTreeMap<String, Person>,
    /// The authors that have saved only as the agents of other authors.
    pub agents: BTreeSet<String>,
    /// The names on blocks whose accounts have had no name since a restore. Any owner may have cast such a block.
    pub unknown_blockers: Vec<String>,
}

impl People {
    fn origin(&self, name: &str) -> NameOrigin {
        self.by_name.get(name).map_or(NameOrigin::Token, |person| person.origin)
    }

    /// Whether the names are equal, or one account has had both.
    pub(crate) fn are_same(&self, one: &str, other: &str) -> bool {
        let accounts = |name| self.by_name.get(name).map_or(&[][..], |person| &person.accounts);
        one == other || accounts(one).iter().any(|account| accounts(other).contains(account))
    }

    /// An author who may be the reviewer under another name.
    pub(crate) fn possible_alias<'a>(
        &self,
        reviewer: &Actor,
        authors: &'a [String],
    ) -> Option<&'a String> {
        use NameOrigin::{SelfChosen, Token};
        let is_doubtful = |name: &str| {
            let origins = (self.origin(reviewer.person()), self.origin(name));
            name != reviewer.person()
                && matches!(origins, (Token, SelfChosen) | (SelfChosen, Token))
        };
        authors.iter().find(|name| !self.agents.contains(*name) && is_doubtful(name))
    }

    /// How many different people are certainly among these.
    pub(crate) fn count<'a>(&self, actors: impl Iterator<Item = &'a Actor>) -> usize {
        let mut names = Vec::<&str>::new();
        for name in actors.map(Actor::person) {
            if !names.iter().any(|counted| self.are_same(counted, name)) {
                names.push(name);
            }
        }
        let with = |origin| names.iter().filter(|name| self.origin(name) == origin).count();
        with(NameOrigin::Assigned) + with(NameOrigin::Token).max(with(NameOrigin::SelfChosen))
    }
}
