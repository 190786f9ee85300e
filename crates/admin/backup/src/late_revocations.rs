//! The revocations that came after a backup's last run, as far as a reused blob store has copies of them.
//!
//! A backup does not know which token was behind a vote. So such a revocation voids all that its name has
//! said in favour of the drafts that have not landed. If it has no name, it voids what anybody has said.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{ChangeId, DraftEventKind, TrunkId, Vote};
use trunkline_protocol::{AuditEntry, AuditKind, Revocations};
use trunkline_state::{AdminRecord, DraftHistoryEntry};
use trunkline_store::{BlobStore, StoredRevocations};

use crate::{Backup, BackupError};

/// The holder in the revocation of one token that the cluster does not list, such as one from a sign-in.
const UNKNOWN_HOLDER: &str = "";

#[derive(Default)]
pub(crate) struct LateRevocations {
    names: BTreeSet<String>,
    landed_drafts: BTreeSet<ChangeId>,
}

impl LateRevocations {
    pub(crate) async fn read(
        backup: &Backup,
        stores: &[&BlobStore],
        admin_records: &[AdminRecord],
    ) -> Result<Self, BackupError> {
        let mut late = LateRevocations::default();
        for name in late_names(backup, stores).await? {
            match Revocations::serial_in(&name) {
                Some((serial, UNKNOWN_HOLDER)) => {
                    late.names.extend([holder_of_sign_in(admin_records, serial).into()])
                }
                Some((_, holder)) => late.names.extend([holder.into()]),
                // Release 0.1.0 recorded a loss of data as a revocation of the empty name.
                None => late.names.extend(Some(name).filter(|name| !name.is_empty())),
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
            && parts
                .into_iter()
                .flatten()
                .chain([name, UNKNOWN_HOLDER])
                .any(|name| self.names.contains(name))
            && !self.landed_drafts.contains(&event.draft)
    }
}

fn holder_of_sign_in(admin_records: &[AdminRecord], revoked: u64) -> &str {
    let holder = admin_records.iter().find_map(|record| match record {
        AdminRecord::Audit(AuditEntry { kind: AuditKind::SignedIn { serial, .. }, by, .. }) => {
            (*serial == revoked).then_some(by.as_str())
        }
        _ => None,
    });
    holder.unwrap_or(UNKNOWN_HOLDER)
}

/// What the trunk of the last run has revoked since, and what any trunk has revoked that may have succeeded it.
async fn late_names(backup: &Backup, stores: &[&BlobStore]) -> Result<Vec<String>, BackupError> {
    let copies_of = async |trunk: TrunkId| {
        let mut copies = BTreeMap::new();
        for store in stores {
            copies.extend(StoredRevocations::new((*store).clone(), trunk).read_all().await?);
        }
        Ok::<_, BackupError>(copies)
    };
    // A name's newest revocation covers its earlier ones.
    let newest = |copies: &BTreeMap<u64, String>| {
        BTreeMap::from_iter(copies.iter().map(|(serial, name)| (name.clone(), *serial)))
    };
    let (index, decided) = (&backup.index, &backup.keeps_purges_of);
    let mut others = BTreeSet::from_iter(decided.keys().copied());
    for store in stores {
        others.extend(trunkline_store::ownership::claims::claimants(store).await?.into_keys());
    }
    // Release 0.2.0 does not record which revocations a run has seen, so any of them may be late.
    let (mut own, mut names) = (BTreeMap::new(), Vec::new());
    if let Some((trunk, last_known)) = index.last_revocation {
        own = copies_of(trunk).await?;
        let mut late = newest(&own);
        late.retain(|_, serial| match &index.revocation_serials {
            Some(known) => known.binary_search(serial).is_err(),
            None => *serial > last_known,
        });
        names.extend(late.into_keys());
        // The last run may be by an old trunk that has outlived the first run of its successor.
        let earlier = Vec::from_iter(index.saved_by.iter().take_while(|it| **it != trunk));
        others.retain(|it| *it != trunk && (decided.contains_key(it) || !earlier.contains(&it)));
    }
    for trunk in others.into_iter().filter(|trunk| decided.get(trunk) != Some(&false)) {
        let mut late = newest(&copies_of(trunk).await?);
        // A trunk that has followed a loss of data inherits the revocations, with the deployment's mark.
        // A restored one inherits none, and counts its serials anew.
        let is_shared = |name: &String, serial: &u64| own.get(serial) == Some(name);
        let has_inherited =
            late.iter().any(|(name, serial)| name.starts_with('\n') && is_shared(name, serial));
        late.retain(|name, serial| !(has_inherited && is_shared(name, serial)));
        names.extend(late.into_keys());
    }
    Ok(names)
}
