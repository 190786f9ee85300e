//! Finding in the operation log which versions a commit descends from.
//!
//! What a commit lacks of an ancestor, the user has taken out. But a commit that has returned from a shelf,
//! or from before its own land, never held the versions that the log has for the time in between.

use trunkline_model::{ChangeId, ChangesDigest, Seq};

use crate::error::Result;
use crate::state::{Command, Operation};
use crate::trees::Trees;
use crate::work::{Commit, Work};

/// A commit as it once was.
#[derive(Clone, PartialEq)]
pub(crate) struct LoggedVersion {
    pub(crate) base: Seq,
    pub(crate) commit: Commit,
}

impl LoggedVersion {
    pub(crate) fn digest(&self) -> Option<ChangesDigest> {
        Some(self.commit.to_changeset().ok()?.changes.digest())
    }
}

#[derive(PartialEq)]
pub(crate) struct Ancestor {
    pub(crate) version: LoggedVersion,
    /// If the user has gone back to this version after the commit's land: what they had made of it.
    pub(crate) successors: Vec<LoggedVersion>,
}

/// What one operation has done to one change id.
struct Step {
    number: u64,
    command: Command,
    before: Option<LoggedVersion>,
    after: Option<LoggedVersion>,
    shelved_before: Vec<LoggedVersion>,
}

/// What the operation log remembers of one change id, oldest first.
pub(crate) struct CommitLog(Vec<Step>);

impl CommitLog {
    /// Reads the operations from the number `first` on.
    pub(crate) fn read(trees: Trees<'_>, id: &ChangeId, first: u64) -> Result<CommitLog> {
        let find = |base, work: &Work| {
            let commit = work.stack.iter().find(|commit| commit.change_id == *id)?.clone();
            Some(LoggedVersion { base, commit })
        };
        let (head, mut steps) = (&trees.state.head, Vec::new());
        for entry in head.log.iter().filter(|entry| entry.number >= first) {
            let Operation { before, after, .. } =
                head.read(&trees.disk.state_folder(), entry.number)?;
            steps.push(Step {
                number: entry.number,
                command: entry.command,
                before: find(before.origin.base, &before.work),
                after: find(after.origin.base, &after.work),
                shelved_before: before
                    .shelves
                    .values()
                    .flat_map(|it| find(it.base, &it.work))
                    .collect(),
            });
        }
        Ok(CommitLog(steps))
    }

    /// Whether the commit is older than the log.
    pub(crate) fn lacks_oldest(&self) -> bool {
        self.0.first().is_some_and(|step| step.before.is_some() || !step.shelved_before.is_empty())
    }

    /// The versions that were made of the first operation's, if the commit has landed since.
    pub(crate) fn successors_until_land(&self) -> Option<Vec<LoggedVersion>> {
        successors_until_land(&self.0)
    }

    /// Whether the stack is known not to have had this change id while `shelved` lay on its shelf.
    pub(crate) fn is_untouched_since_shelved(&self, shelved: &Commit) -> bool {
        let (before, since) = self.0.split_at(self.count_before_shelf(shelved));
        !before.is_empty() && since.iter().all(|step| step.before.is_none() && step.after.is_none())
    }

    fn count_before_shelf(&self, shelved: &Commit) -> usize {
        let lacks_it = |step: &Step| step.shelved_before.iter().all(|it| it.commit != *shelved);
        self.0.iter().rposition(lacks_it).map_or(0, |at| at + 1)
    }

    /// The ancestors of the `present` version, newest first. It is in the stack, or else on a shelf.
    pub(crate) fn ancestors_of(&self, present: LoggedVersion) -> Vec<Ancestor> {
        let plain = |version| Ancestor { version, successors: Vec::new() };
        let (mut left, mut ancestors) = (&self.0[..], Vec::new());
        if left.last().is_some_and(|step| step.after.is_none()) {
            left = &left[..self.count_before_shelf(&present.commit)];
            ancestors.push(plain(present));
        }
        while let Some((step, older)) = left.split_last() {
            left = older;
            if let Some((number, version)) = step.goes_back_to().zip(step.after.clone()) {
                let (kept, undone) = older.split_at(older.partition_point(|it| it.number < number));
                if let Some(successors) = successors_until_land(undone) {
                    ancestors.push(Ancestor { version, successors });
                    left = kept;
                    continue;
                }
            }
            ancestors.extend(step.before.iter().chain(&step.shelved_before).cloned().map(plain));
            ancestors.dedup();
        }
        ancestors
    }
}

impl Step {
    fn goes_back_to(&self) -> Option<u64> {
        match self.command {
            Command::Undo(number) | Command::Restore(number) => Some(number),
            _ => None,
        }
    }
}

fn successors_until_land(steps: &[Step]) -> Option<Vec<LoggedVersion>> {
    let land = steps.iter().position(|step| {
        matches!(step.command, Command::Pull | Command::Landed(_))
            && step.before.is_some()
            && step.after.is_none()
    })?;
    let goes_on = |step: &&Step| {
        step.command != Command::Take && step.goes_back_to().is_none_or(|it| it >= steps[0].number)
    };
    let versions = steps[..land].iter().take_while(goes_on).filter_map(|step| step.after.clone());
    let mut versions = Vec::from_iter(versions);
    versions.dedup();
    Some(versions)
}
