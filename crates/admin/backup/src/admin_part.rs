//! The part of a backup that only an administrator's token can read: the audit stream and the hooks.
//!
//! Runs with a `read` token and with an admin token may share one backup, so this part stays out of
//! the index. Each file holds consecutive events, is named `audit/LAST-CHECKSUM`, and never changes.

use trunkline_client::Client;
use trunkline_model::{ContentId, codec};
use trunkline_protocol::{AuditEvent, ErrorCode};
use trunkline_state::AdminRecord;
use trunkline_store::BlobStore;

use crate::drafts::{hash_of, read_checked};
use crate::{Backup, BackupError, hooks};

const FOLDER: &str = "audit";

/// The number of a file's last event, and its checksum.
type AuditFile = (u64, ContentId);

impl Backup {
    /// Adds the new events, and the hooks as they are now. Returns false if the token may not read them, or the cluster keeps none.
    pub async fn update_admin_part(&self, client: &Client) -> Result<bool, BackupError> {
        let mut last = match list(&self.store).await?.pop() {
            Some(file) => read_file(&self.store, file).await?.pop(),
            None => None,
        };
        loop {
            // The page begins with the backup's last event, which shows that both have one stream.
            let from = last.as_ref().map_or(0, |event| event.number);
            let mut events = match client.audit_events(from).await {
                Err(error)
                    if matches!(error.code, ErrorCode::Forbidden | ErrorCode::Unsupported) =>
                {
                    return Ok(false);
                }
                events => events?.into_iter(),
            };
            if last.is_some() && events.next() != last {
                return Err(BackupError::OtherAudit(from));
            }
            let bytes = codec::encode(events.as_slice());
            let Some(newest) = events.next_back() else {
                return hooks::update(&self.store, client).await.map(|()| true);
            };
            self.store.put_named(&path_of((newest.number, hash_of(&bytes))), bytes.into()).await?;
            last = Some(newest);
        }
    }
}

/// All records, in the order in which a restore repeats them.
pub(crate) async fn read(store: &BlobStore) -> Result<Vec<AdminRecord>, BackupError> {
    let mut records = Vec::new();
    for file in list(store).await? {
        for AuditEvent { number, entry } in read_file(store, file).await? {
            let expected = records.len() as u64 + 1;
            // Two runs at once write files that overlap, so a lower number is no damage.
            if number == expected {
                records.push(AdminRecord::Audit(entry));
            } else if number > expected {
                let why = format!("the folder {FOLDER} lacks the file with event {expected}");
                return Err(BackupError::Damaged(why));
            }
        }
    }
    records.extend(hooks::read(store).await?.map(AdminRecord::Hooks));
    Ok(records)
}

fn path_of((last, checksum): AuditFile) -> String {
    format!("{FOLDER}/{last}-{checksum}")
}

async fn list(store: &BlobStore) -> Result<Vec<AuditFile>, BackupError> {
    // An interrupted write can leave a temporary file.
    let parse = |name: &String| {
        let (last, checksum) = name.split_once('-')?;
        Some((last.parse().ok()?, checksum.parse().ok()?))
    };
    let mut files = Vec::from_iter(store.list_named(FOLDER).await?.iter().filter_map(parse));
    files.sort();
    Ok(files)
}

async fn read_file(store: &BlobStore, file: AuditFile) -> Result<Vec<AuditEvent>, BackupError> {
    read_checked(store, &path_of(file), file.1).await
}
