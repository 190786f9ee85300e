//! Landing the stack exactly once, wherever the command is killed.
//!
//! The change ids are on disk from the commit on, and [`Landing::Unanswered`] is on disk before the
//! request leaves. While it is, the stack and the base are frozen, so sending again sends the same
//! request, and the trunk gives the same number. Asking whether the id has landed would not do
//! instead: the answer may be "no" while the first request is still on its way.

use std::collections::HashSet;

use trunkline_model::{ObjectId, RepoPath, Selection, Seq};
use trunkline_protocol::{ErrorCode, Freshness, LandRequest, PackedObject};

use crate::{Error, Landing, Result, Workspace};

/// Files up to this size ride in the request, while it has room. Others are uploaded first.
const RIDING_FILE_BYTES_MAX: u64 = 256 << 10;
const RIDING_BYTES_MAX: u64 = 2 << 20;
const UPLOAD_BYTES: usize = 8 << 20;

/// The outcome of a land that the trunk accepted.
#[derive(Debug)]
pub struct Landed {
    /// The number of the last commit.
    pub seq: Seq,
    /// How many commits this call landed; 0 if an earlier one had done it all.
    pub commit_count: usize,
    /// The working copy then moves to `seq`. These uncommitted files did not merge with what
    /// others had landed meanwhile; or this is why it could not move yet.
    pub caught_up: Result<Vec<RepoPath>>,
}

/// The local objects that the stack names.
#[derive(Default)]
struct Cargo {
    riding: Vec<ObjectId>,
    uploaded: Vec<ObjectId>,
}

impl Workspace<'_> {
    /// Lands the stack, after committing all edits if there is a message.
    pub fn land(&mut self, message: Option<&str>) -> Result<Landed> {
        let unsettled_count = self.state.stack.len();
        let settled = self.settle()?;
        self.take_resolutions()?;
        if let Some(message) = message {
            self.commit_edits(message, &Selection::everything())?;
        }
        if self.state.stack.is_empty() {
            // Whoever was killed before hearing of a land must be able to ask again.
            let Landing::Finished(seq) = self.state.landing else {
                return Err(if message.is_some() {
                    Error::NothingChanged
                } else {
                    Error::NoCommit
                });
            };
            if message.is_none() && settled.is_none() && self.has_unlanded_work()? {
                return Err(Error::NoCommit);
            }
            let commit_count = settled.map_or(0, |_| unsettled_count);
            return Ok(Landed { seq, commit_count, caught_up: Ok(Vec::new()) });
        }
        self.select_committed_paths()?;
        let commit_count = self.state.stack.len();

        // If the trunk cannot be reached at all, find out while nothing is in doubt and local work
        // can go on.
        self.host.head(self.state.origin.base, Freshness::Known)?;
        self.upload(&self.cargo()?.uploaded)?;
        self.state.landing = Landing::Unanswered;
        self.save()?;
        let seq = self.send()?;
        let caught_up = self.move_base(seq).and_then(|_| self.unresolved());
        Ok(Landed { seq, commit_count, caught_up })
    }

    /// Finishes a land that an earlier command left unfinished, and gives its number if it landed.
    pub fn settle(&mut self) -> Result<Option<Seq>> {
        let seq = match self.state.landing {
            Landing::Idle | Landing::Finished(_) => return Ok(None),
            Landing::Acknowledged(seq) => seq,
            Landing::Unanswered => match self.send() {
                Err(_) if self.state.landing == Landing::Idle => return Ok(None),
                sent => sent?,
            },
        };
        self.move_base(seq)?;
        Ok(Some(seq))
    }

    /// Sends the stack, and records the verdict if one comes.
    fn send(&mut self) -> Result<Seq> {
        let riding = self.cargo()?.riding.into_iter().map(|id| self.contents.packed(id));
        let verdict = self.host.land(LandRequest {
            base: self.state.origin.base,
            stack: self.state.stack.clone(),
            objects: riding.collect::<Result<_>>()?,
        });
        let verdict = match verdict {
            Err(error) if error.is_retryable() => return Err(error.into()),
            // These two come from the log, and would be the same for every copy of the request.
            Err(error)
                if !matches!(error.code, ErrorCode::Conflict | ErrorCode::ChangeIdReused) =>
            {
                let last = self.state.stack.last().ok_or(Error::NoCommit)?;
                // Any other may have stopped only this copy, as when the token has since expired.
                self.host.find_change(&last.change_id)?.ok_or(error)
            }
            verdict => verdict,
        };
        self.state.landing =
            verdict.as_ref().map_or(Landing::Idle, |seq| Landing::Acknowledged(*seq));
        self.save()?;
        Ok(verdict?)
    }

    fn cargo(&self) -> Result<Cargo> {
        let (mut cargo, mut seen, mut room_bytes) =
            (Cargo::default(), HashSet::new(), RIDING_BYTES_MAX);
        let changes = self.state.stack.iter().flat_map(|commit| commit.changes.iter());
        for file in changes.filter_map(|change| change.file) {
            let new = self.contents.objects_of(&file)?.into_iter().filter(|id| seen.insert(*id));
            if file.size <= RIDING_FILE_BYTES_MAX.min(room_bytes) {
                room_bytes -= file.size;
                cargo.riding.extend(new);
            } else {
                cargo.uploaded.extend(new);
            }
        }
        Ok(cargo)
    }

    fn upload(&self, ids: &[ObjectId]) -> Result<()> {
        let (mut batch, mut batch_bytes) = (Vec::<PackedObject>::new(), 0);
        for (index, id) in ids.iter().enumerate() {
            let object = self.contents.packed(*id)?;
            batch_bytes += object.packed.len() + size_of::<PackedObject>();
            batch.push(object);
            if batch_bytes >= UPLOAD_BYTES || index + 1 == ids.len() {
                self.host.upload(std::mem::take(&mut batch))?;
                batch_bytes = 0;
            }
            self.host.progress("Uploading", ids.len());
        }
        Ok(())
    }
}
