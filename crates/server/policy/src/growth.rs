//! Limits how a change may add to the policies in force.
//!
//! A limit refuses only growth. So policies that are beyond a limit already can be removed, and their
//! writers can edit them.

use std::collections::BTreeSet;

use trunkline_model::RepoPath;

use crate::Policies;
use crate::limits::{NESTED_POLICIES_MAX, NEWCOMER_USAGE_MAX, POLICIES_BYTES_MAX, POLICIES_MAX};
use crate::set::PolicyFile;

/// Who changes the policies.
#[derive(Clone, Copy)]
pub enum Writer<'a> {
    /// An administrator has a reserve of an eighth beyond the limits of the trunk.
    Administrator,
    /// Anybody else may fill only half of those limits in one top folder, beneath their token's paths,
    /// or with the policies that they were the last to land. A newcomer, who has landed very
    /// little, has a reserve of a sixteenth.
    Other {
        /// The paths to which the token is limited, if any.
        token_paths: &'a [RepoPath],
    },
}

/// The limit that a change of policies would exceed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TooManyPolicies {
    /// The limit for the whole trunk.
    #[error(
        "the trunk may have {POLICIES_MAX} POLICY files of {} MiB in all; remove some, and let \
         their folders inherit",
        POLICIES_BYTES_MAX >> 20
    )]
    InTrunk,
    /// The limit for one part of the trunk.
    #[error(
        "one top folder, or the folders of one token, may have {} POLICY files of {} MiB in all; \
         remove some, or ask an administrator to land this change",
        POLICIES_MAX / 2, POLICIES_BYTES_MAX >> 21
    )]
    InPart,
    /// The limit for one writer.
    #[error(
        "one token may have landed {} of the POLICY files in force, of {} MiB in all; remove some, \
         or ask an administrator to land this change",
        POLICIES_MAX / 2, POLICIES_BYTES_MAX >> 21
    )]
    ByWriter,
    /// The limit for one path.
    #[error(
        "more than {NESTED_POLICIES_MAX} POLICY files would govern the folder {:?}; remove some, \
         and let their folders inherit",
        .0.to_string()
    )]
    Nested(RepoPath),
}

/// A number of policies, and their size in bytes.
type Usage = [u64; 2];

const TRUNK_USAGE_MAX: Usage = [POLICIES_MAX as u64, POLICIES_BYTES_MAX];

fn usage<'a>(files: impl Iterator<Item = &'a PolicyFile>) -> Usage {
    files.fold([0, 0], |[count, bytes], file| [count + 1, bytes + file.bytes()])
}

fn outgrows(before: Usage, after: Usage, max: Usage) -> bool {
    (0..2).any(|at| after[at] > max[at].max(before[at]))
}

impl Policies {
    /// Checks these policies, which a change has made from `before` by writing those of `folders`.
    pub fn check_growth(
        &self,
        before: &Policies,
        folders: &[&RepoPath],
        writer: Writer<'_>,
    ) -> Result<(), TooManyPolicies> {
        let name = folders.iter().find_map(|it| self.at(it.as_bytes())?.source.writer.as_deref());
        let own = name.map(|name| [before, self].map(|it| usage(it.written_by(name))));
        let is_newcomer = own.is_some_and(|[_, own]| !outgrows([0, 0], own, NEWCOMER_USAGE_MAX));
        let max = match writer {
            Writer::Administrator => TRUNK_USAGE_MAX.map(|max| max + max / 8),
            Writer::Other { .. } if is_newcomer => TRUNK_USAGE_MAX.map(|max| max + max / 16),
            Writer::Other { .. } => TRUNK_USAGE_MAX,
        };
        let total = |it: &Policies| [it.len() as u64, it.bytes()];
        // Otherwise one token could take over a newcomer's policies again and again, and so let that
        // newcomer fill the whole reserve.
        let takes_from_reserve = |[own_before, own_after]: [Usage; 2]| {
            (0..2).any(|at| total(self)[at] > max[at] && own_after[at] > own_before[at])
        };
        if outgrows(total(before), total(self), max)
            || !is_newcomer && own.is_some_and(takes_from_reserve)
        {
            return Err(TooManyPolicies::InTrunk);
        }
        if let Writer::Other { token_paths } = writer {
            let names = folders.iter().filter_map(|folder| folder.elements().next());
            let tops = BTreeSet::from_iter(names.filter_map(|name| RepoPath::new(name).ok()));
            let mut parts = tops.iter().map(std::slice::from_ref).chain([token_paths]);
            let half = TRUNK_USAGE_MAX.map(|max| max / 2);
            if parts.any(|it| outgrows(before.usage_within(it), self.usage_within(it), half)) {
                return Err(TooManyPolicies::InPart);
            }
            if own.is_some_and(|[before, after]| outgrows(before, after, half)) {
                return Err(TooManyPolicies::ByWriter);
            }
        }
        let mut added = Vec::from_iter(folders.iter().copied());
        added.retain(|it| before.at(it.as_bytes()).is_none() && self.at(it.as_bytes()).is_some());
        // The walk from a folder also covers the added policies beneath it.
        added.sort();
        added.dedup_by(|folder, above| above.covers(folder));
        added.into_iter().try_for_each(|folder| self.check_nesting(folder))
    }

    fn usage_within(&self, folders: &[RepoPath]) -> Usage {
        let within = |it| self.at(RepoPath::as_bytes(it)).into_iter().chain(self.beneath(it));
        usage(folders.iter().flat_map(within))
    }

    /// Checks the policy of `folder`, and each policy beneath it.
    fn check_nesting(&self, folder: &RepoPath) -> Result<(), TooManyPolicies> {
        let mut folders = Vec::from_iter(self.beneath(folder).map(|file| &file.folder));
        folders.push(folder);
        folders.sort();
        let above = folder.parents().filter(|it| self.at(it.as_bytes()).is_some()).count();
        let mut chain = Vec::<&RepoPath>::new();
        for folder in folders {
            while chain.pop_if(|last| !last.covers(folder)).is_some() {}
            chain.push(folder);
            if above + chain.len() > NESTED_POLICIES_MAX {
                return Err(TooManyPolicies::Nested(folder.clone()));
            }
        }
        Ok(())
    }
}
