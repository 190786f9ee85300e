//! The revocations that came after a backup's last run, as far as a reused blob store has copies of them.
//!
//! A backup does not know which token was behind a vote. So such a revocation voids all that its name has
//! said in favour of the drafts that have not landed.

use std::collections::BTreeSet;

use trunkline_model::{ChangeId, DraftEventKind, Vote};
use trunkline_protocol::Revocations;
use trunkline_state::DraftHistoryEntry;
use trunkline_store::{BlobStore, StoredRevocations};

use crate::{Backup, BackupError};

#[derive(Default)]
pub(crate) struct LateRevocations {
    names: BTreeSet<String>,
    landed_drafts: BTreeSet<ChangeId>,
}

impl LateRevocations {
    pub(crate) async fn read(backup: &Backup, stores: &[&BlobStore]) -> Result<Self, BackupError> {
        let mut late = LateRevocations::default();
        let Some((trunk, known)) = backup.index.last_revocation else { return Ok(late) };
        for store in stores {
            for name in
                StoredRevocations::new((*store).clone(), trunk).names_revoked_after(known).await?
            {
                late.names.insert(
                    Revocations::serial_in(&name).map_or(&*name, |(_, holder)| holder).into(),
                );
            }
        }
        let mut after = 0;
        for segment in backup.index.drafts.segments.iter().filter(|_| !late.names.is_empty()) {
            let events =
                backup.read_draft_segment(after, segment).await?.into_iter().map(|it| it.event);
            let lands = events.filter(|event| matches!(event.kind, DraftEventKind::Landed { .. }));
            late.landed_drafts.extend(lands.map(|event| event.draft));
            after = segment.through;
        }
        Ok(late)
    }

    pub(crate) fn void(
        &self,
        DraftHistoryEntry { event, version, .. }: &DraftHistoryEntry,
    ) -> bool {
        let is_in_favour = match &event.kind {
            DraftEventKind::Voted { vote } => *vote == Vote::Approve,
            DraftEventKind::Checked(result) => result.passed,
            // A release owner backs a draft for a branch by saving it.
            DraftEventKind::Saved => version.as_ref().is_some_and(|it| it.base.is_on_branch()),
            _ => false,
        };
        // A token that acts as `ISSUER/NAME` is also revoked with either part.
        let name = &event.actor.name;
        let issuer = event.actor.acts_for.as_deref();
        let parts = issuer.and_then(|it| Some([it, name.strip_prefix(it)?.strip_prefix('/')?]));
        is_in_favour
            && parts.into_iter().flatten().chain([&**name]).any(|name| self.names.contains(name))
            && !self.landed_drafts.contains(&event.draft)
    }
}
