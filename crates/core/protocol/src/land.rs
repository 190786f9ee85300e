//! What a writer sends to land.

use std::num::NonZeroU32;

use minicbor::{Decode, Encode};
use trunkline_model::{
    ChangeId, Changes, ChangesetId, FileEntry, LandCost, Mode, RepoPath, RetryId, Seq, Timestamp,
};

use crate::{Error, PackedObject, Result};

/// A stack of changesets that lands whole, with consecutive numbers, or not at all.
#[derive(Debug, Clone, Default)]
pub struct LandRequest {
    /// The number that the first changeset was written against.
    pub base: Seq,
    /// The id that the writer has for `base`. The land is refused if the trunk has another.
    pub base_id: Option<ChangesetId>,
    /// Oldest first, and not empty. Each is written against the one before.
    pub stack: Vec<NewChangeset>,
    /// Contents sent inline. Any other content that the stack names must have been uploaded or landed.
    pub objects: Vec<PackedObject>,
    /// Files, absent files or folders that no land after `base` may have touched. If one was
    /// touched, the land is refused as `stale`.
    pub unchanged: Vec<RepoPath>,
    /// Overrides the policy, and records this reason. Only for administrators.
    pub override_reason: Option<String>,
    /// The same in all copies of one attempt. Once the policy has refused one copy, no other lands.
    pub retry_id: Option<RetryId>,
    /// For each change of the first changeset, whether it keeps the mode of the file that it replaces.
    /// Empty if none does.
    pub keeps_mode: Vec<bool>,
    /// The earliest and the latest time at which a replica may take up this copy of the request, since
    /// the Unix epoch. Only commands of protocol version 7 set it, and they rely on it while offline.
    pub arrival_window_ms: Option<[u64; 2]>,
}

impl LandRequest {
    /// The most paths that a land may assert to be unchanged.
    pub const UNCHANGED_MAX: usize = 1000;
    /// Tells [a query of the clock](Self::is_clock_query) from a withdrawal.
    const CLOCK_QUERY_ID: RetryId = RetryId([0; 16]);

    /// A request with an empty stack withdraws the land that has the same `retry_id`. The answer is the
    /// number 0 if no copy of that land can enter the log any more, whichever token has sent it. That
    /// needs a [secret](RetryId::is_secret) id and feature level 6. Otherwise the answer is `invalid`.
    pub fn withdrawn_attempt(&self) -> Option<RetryId> {
        self.retry_id.filter(|_| self.stack.is_empty() && !self.is_clock_query())
    }

    /// Whether this request only asks for a replica's time, from which its sender works out a window. Its
    /// own window holds no time, so it is refused, and the refusal [states the time](Error::clock_s).
    pub fn is_clock_query(&self) -> bool {
        self.stack.is_empty() && self.retry_id == Some(Self::CLOCK_QUERY_ID)
    }

    /// Refuses a copy that arrives outside its [window](Self::arrival_window_ms).
    pub fn check_arrival(&self) -> Result<()> {
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        if self.arrival_window_ms.is_none_or(|[first, last]| (first..=last).contains(&now_ms)) {
            return Ok(());
        }
        let refusal = match self.is_clock_query() {
            true => Error::invalid("the request only asks for the time"),
            false => Error::unavailable(
                "the land was held up on its way, or the clocks differ; send it again",
            ),
        };
        Err(Error { clock_s: NonZeroU32::new((now_ms / 1000) as u32), ..refusal })
    }

    /// About how much memory its lists take, beside the texts and contents that they hold.
    pub fn list_bytes(&self) -> usize {
        let changes: usize = self.stack.iter().map(|draft| draft.changes.len()).sum();
        list_bytes(self.stack.len() + changes) + object_bytes(self.objects.len())
    }

    /// About how much memory it takes to refuse this land. A conflict may name every path, in JSON,
    /// where a control character takes six bytes.
    pub fn refusal_bytes(&self) -> usize {
        const COPIES: usize = 4;
        let changes = self.stack.iter().flat_map(|draft| draft.changes.iter());
        let bytes = changes.flat_map(|change| change.path.as_bytes());
        COPIES * bytes.map(|byte| if *byte < b' ' { 6 } else { 1 }).sum::<usize>()
    }
}

/// The memory of objects beside their bytes. A replica holds each in several lists and maps while it
/// verifies them and prepares their log entries.
pub(crate) fn object_bytes(objects: usize) -> usize {
    512 * objects
}

/// The memory of decoded list items. A change takes 144 bytes, and other items take no more.
pub(crate) fn list_bytes(items: usize) -> usize {
    144 * items
}

/// A changeset that has no parent and no number yet.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct NewChangeset {
    /// Makes a retry safe: an id lands at most once.
    #[n(0)]
    pub change_id: ChangeId,
    /// Why the change was made.
    #[n(1)]
    pub message: String,
    /// For imports, and only from administrators. Otherwise the token and the clock decide.
    #[n(2)]
    pub authorship: Option<Authorship>,
    /// The files.
    #[n(3)]
    pub changes: Changes,
    /// The Git commit that was pushed or imported, which lets that commit keep its id. An older
    /// server drops it, and Git gateways then build the commit from the other fields.
    #[cbor(n(4), with = "minicbor::bytes")]
    pub git_commit: Option<Vec<u8>>,
}

impl NewChangeset {
    /// How the change id of a commit imported from Git begins. No other land may use it.
    pub const GIT_ID_PREFIX: &str = "git:";

    /// What the changeset costs the replicas.
    pub fn cost(&self) -> LandCost {
        LandCost::of(&self.message, &self.changes).with_git_commit(self.git_commit.as_deref())
    }

    /// Gives each change that states no mode the mode of the file that it replaces. `keeps_mode` and
    /// `replaced` have an item for each change.
    pub fn keep_modes(
        &mut self,
        keeps_mode: &[bool],
        replaced: &[Option<FileEntry>],
    ) -> Result<()> {
        let (changes, mut updated) = (&mut self.changes, None);
        for (at, (change, (keeps, old))) in
            changes.iter().zip(keeps_mode.iter().zip(replaced)).enumerate()
        {
            let (true, Some(old), Some(new)) = (keeps, old, change.file) else { continue };
            match old.mode {
                Mode::Exec => {
                    let updated = updated.get_or_insert_with(|| changes.to_vec());
                    updated[at].file = Some(FileEntry { mode: Mode::Exec, ..new });
                }
                // The caller may mean a new target, or a file in the link's place.
                Mode::Symlink => {
                    return Err(Error::invalid(format!(
                        "{:?} is a symlink; send the `mode` `symlink` to change its target, or `file` to \
                     replace it",
                        change.path.to_string()
                    )));
                }
                _ => {}
            }
        }
        if let Some(updated) = updated {
            *changes = Changes::new(updated)?;
        }
        Ok(())
    }

    /// Whether it comes from another system's history, which only an administrator may claim.
    pub fn is_imported(&self) -> bool {
        self.authorship.is_some()
    }
}

/// Who wrote an imported change, when, and whose work it merges.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Authorship {
    /// As the other system has it, such as `Ada <ada@example.com>`.
    #[n(0)]
    pub author: String,
    /// When it was written.
    #[n(1)]
    pub time: Timestamp,
    /// Of a merge, the value of [`Extensions::MERGED_COMMITS`](trunkline_model::Extensions::MERGED_COMMITS).
    #[n(2)]
    pub merged_commits: Option<String>,
}

impl Authorship {
    /// The longest author, with the address.
    pub const AUTHOR_BYTES_MAX: usize = 1024;

    /// Refuses an author or a time that could not be shown or exported as it is.
    pub fn validate(&self) -> Result<()> {
        let Authorship { author, time, .. } = self;
        if !(1..=Self::AUTHOR_BYTES_MAX).contains(&author.len())
            || author.contains(char::is_control)
        {
            return Err(Error::invalid("an author must be one line of 1 to 1,024 bytes"));
        }
        if !(Timestamp(0)..=Timestamp::MAX).contains(time) {
            return Err(Error::invalid("a change's time must be in the years 1970 to 9999"));
        }
        Ok(())
    }
}
