//! The part of a backup that only an administrator's token can read: the audit stream and the hooks.
//!
//! Each file of the stream holds consecutive events, is named `audit/LAST-CHECKSUM`, and never changes.
//! Only the files that the index names count, because an interrupted run leaves others.

use serde::{Deserialize, Serialize};
use trunkline_client::Client;
use trunkline_model::{ContentId, TrunkId, codec};
use trunkline_protocol::{AuditEvent, Error, HookList};
use trunkline_state::AdminRecord;
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::drafts::{hash_of, read_checked};
use crate::hooks::HooksCopy;

const FOLDER: &str = "audit";

/// The number of a file's last event, and its checksum.
type AuditFile = (u64, ContentId);

/// What the last run with an administrator's token has saved. Other runs pass it on as it is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AdminPart {
    audit: Vec<AuditFile>,
    hooks: Option<HooksCopy>,
    /// The trunk of that run. After a take-over with a `read` token, it is not the backup's.
    pub(crate) trunk: Option<TrunkId>,
}

impl AdminPart {
    /// The part of a backup from before format 6, whose index does not name it.
    pub(crate) async fn from_listings(store: &BlobStore) -> Result<Self, BackupError> {
        // An interrupted write can leave a temporary file.
        let parse = |name: &String| {
            let (last, checksum) = name.split_once('-')?;
            Some((last.parse().ok()?, checksum.parse().ok()?))
        };
        let mut audit = Vec::from_iter(store.list_named(FOLDER).await?.iter().filter_map(parse));
        audit.sort();
        Ok(AdminPart { audit, hooks: HooksCopy::newest_file(store).await?, trunk: None })
    }

    /// Each change of a hook is an event too, so this tells which of two parts is the newer.
    pub(crate) fn last_audit_event(&self) -> u64 {
        self.audit.last().map_or(0, |(last, _)| *last)
    }

    /// Adds the cluster's events up to the number `end`, and replaces the hooks.
    pub(crate) async fn update(
        &mut self,
        store: &BlobStore,
        client: &Client,
        end: u64,
        HookList { hooks, version, .. }: HookList,
    ) -> Result<(), BackupError> {
        if let Some(&file @ (last, _)) = self.audit.last()
            && (last > end
                || client.audit_events(last).await?.first() != read_file(store, file).await?.last())
        {
            return Err(BackupError::OtherAudit(last));
        }
        while self.last_audit_event() < end {
            let mut events = client.audit_events(self.last_audit_event() + 1).await?;
            events.retain(|event| event.number <= end);
            let lags = || Error::unavailable("a node lacks a part of the audit stream; try again");
            let (last, bytes) = (events.last().ok_or_else(lags)?.number, codec::encode(&events));
            let file = (last, hash_of(&bytes));
            store.put_named(&path_of(file), bytes.into()).await?;
            self.audit.push(file);
        }
        self.hooks = version.map(|_| HooksCopy::of(&hooks));
        self.trunk = Some(client.trunk());
        Ok(())
    }

    /// All records, in the order in which a restore repeats them.
    pub(crate) async fn read(&self, store: &BlobStore) -> Result<Vec<AdminRecord>, BackupError> {
        let mut records = Vec::new();
        for file in &self.audit {
            for AuditEvent { number, entry } in read_file(store, *file).await? {
                let expected = records.len() as u64 + 1;
                // Before format 6, two runs at once wrote files that overlap.
                if number == expected {
                    records.push(AdminRecord::Audit(entry));
                } else if number > expected {
                    return Err(lacks_event(expected));
                }
            }
        }
        if let Some(hooks) = &self.hooks {
            records.push(AdminRecord::Hooks(hooks.read(store).await?));
        }
        Ok(records)
    }
}

fn lacks_event(number: u64) -> BackupError {
    BackupError::Damaged(format!("the folder {FOLDER} lacks the file with event {number}"))
}

fn path_of((last, checksum): AuditFile) -> String {
    format!("{FOLDER}/{last}-{checksum}")
}

async fn read_file(store: &BlobStore, file: AuditFile) -> Result<Vec<AuditEvent>, BackupError> {
    read_checked(store, &path_of(file), file.1).await?.ok_or_else(|| lacks_event(file.0))
}
