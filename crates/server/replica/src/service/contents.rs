//! The check that every content a land names exists and is what its file says.
//!
//! Once a land is accepted its files must be readable for good, and the log cannot look: applying
//! never reads the blob store. So this is the only place where that is made sure of. A draft's
//! contents pass the same check.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::timeout;
use trunkline_admission::Budget;
use trunkline_model::{
    BLOB_BYTES_MAX, ChunkList, Content, FileEntry, Mode, Object, ObjectId, ObjectKind,
    is_git_commit_id,
};
use trunkline_protocol::{Error, NewChangeset, PackedObject, Result};
use trunkline_state::{
    StateInfo, Upload, UploadNumber, UploadReceipt, UploadStatus, Week, backlog_object,
    unstored_object, uploaded_object,
};
use trunkline_store::{Area, BlobStore};

use super::lost_contents::find_lost;
use super::staged_blobs::{forget_staged, fresh_blob_size};
use super::{Replica, disk_error, own_store, waivers};
use crate::state::LiveState;

/// A few bytes can unpack to a megabyte, so the work of verifying needs a bound of its own.
const PLAIN_BYTES_MAX: usize = 4 << 30;
/// The largest object that may enter the log. Any blob fits, and so does the chunk list of any file
/// under 14 GiB.
pub(super) const LOGGED_OBJECT_BYTES_MAX: usize = 2 << 20;
/// A land is answered within seconds even if the store hangs. What was found by then is remembered.
pub(super) const STORE_SILENCE_MAX: Duration = Duration::from_secs(3);
/// One of two stores that is slower than this counts as lacking what the other has delivered.
const SECOND_COPY_WAIT: Duration = Duration::from_secs(1);
/// Contents move between uploads, staging and the permanent keys in batches of about this size.
pub(super) const MOVE_BATCH_BYTES: usize = 8 << 20;
/// Bounds the time of a batch of small contents, so that a request can report its progress in time.
const STORE_BATCH_OBJECTS: usize = 512;

/// A content that is not durable enough for a land, with the week in which it is staged. Without a
/// week, only one of two stores has its permanent key.
pub(super) type FoundContent = (Option<Week>, Object);

/// What an object adds to a log entry.
pub(super) fn logged_bytes(object: &Object) -> usize {
    size_of::<ObjectId>() + object.packed().len()
}

/// Verifying can take seconds, so it stops when the caller has gone.
pub(super) fn verify(objects: Vec<PackedObject>, budget: &Budget) -> Result<Vec<Object>> {
    let mut plain_bytes = 0;
    let verify_one = |object: PackedObject| {
        budget.check_cancelled()?;
        let object =
            object.verify().map_err(|cause| Error::invalid(format!("{cause}; pack it again")))?;
        plain_bytes += object.plain_len();
        if plain_bytes > PLAIN_BYTES_MAX {
            return Err(Error::too_large("one request may unpack to 4 GiB; upload in parts"));
        }
        if object.kind() == ObjectKind::Tree {
            return Err(Error::invalid("trees are derived by the replicas; send only contents"));
        }
        check_chunk_list(&object)?;
        Ok(object)
    };
    objects.into_iter().map(verify_one).collect()
}

fn check_chunk_list(object: &Object) -> Result<()> {
    if object.kind() != ObjectKind::ChunkList {
        return Ok(());
    }
    ChunkList::validate(&object.unpack().plain).map_err(|reason| {
        Error::invalid(format!("the chunk list {} is refused: {reason}", object.id()))
    })
}

pub(super) fn remember_stored(replica: &Replica, object: &Object) {
    if object.kind() == ObjectKind::Blob {
        replica.stored_blobs.insert(replica.store_key(object.id()), object.plain_len() as u32);
    }
}

/// The contents of one land, while they are being accounted for.
#[derive(Default)]
pub(super) struct Contents {
    /// Came with the request, and no file has named them yet.
    offered: HashMap<ObjectId, Object>,
    /// Came with the request and are named, so they go into the log, always in one order.
    inline: BTreeMap<ObjectId, Object>,
    /// The named contents that were found in each upload.
    found_in_uploads: BTreeMap<UploadNumber, BTreeSet<ObjectId>>,
    /// The uploads that the land relies on, and that are stored whole if it is accepted.
    pub(super) uploads: BTreeSet<UploadNumber>,
    /// Of a draft: the week in which it is saved. A land cannot rely on staged contents.
    pub(super) draft_week: Option<Week>,
    /// The size of the named files, each counted once.
    size_bytes: u64,
    /// Files and chunks whose content has not been found yet.
    sought: Vec<FileEntry>,
    seen: HashSet<FileEntry>,
    /// Files and chunks that only this replica's records place in the blob store.
    reused: Vec<FileEntry>,
    /// The reused contents of which the blob store has no intact copy. They are sought again.
    lost: HashSet<ObjectId>,
    /// The chunks that were once purged. They are sought only after they have moved to `waived`.
    to_waive: BTreeSet<ObjectId>,
    waived: BTreeSet<ObjectId>,
    copies: CopyCheck,
}

impl Contents {
    /// Verifies the objects that came with the request.
    pub(super) fn new(
        stack: &[NewChangeset],
        objects: Vec<PackedObject>,
        budget: &Budget,
    ) -> Result<Self> {
        Self::of_files(Self::files_of(stack), objects, budget)
    }

    pub(super) fn files_of(stack: &[NewChangeset]) -> Vec<FileEntry> {
        stack.iter().flat_map(|it| it.changes.iter()).filter_map(|change| change.file).collect()
    }

    pub(super) fn of_files(
        files: Vec<FileEntry>,
        objects: Vec<PackedObject>,
        budget: &Budget,
    ) -> Result<Self> {
        if objects.iter().any(|object| object.packed.len() > LOGGED_OBJECT_BYTES_MAX) {
            return Err(Error::too_large(
                "an object over 2 MiB cannot be sent inline; upload it first",
            ));
        }
        let offered =
            verify(objects, budget)?.into_iter().map(|object| (object.id(), object)).collect();
        let mut contents = Contents { offered, ..Contents::default() };
        files.into_iter().for_each(|file| contents.seek(file));
        contents.size_bytes = contents.sought.iter().fold(0, |sum, it| it.size.saturating_add(sum));
        Ok(contents)
    }

    fn seek(&mut self, file: FileEntry) {
        if self.seen.insert(file) {
            self.sought.push(file);
        }
    }

    /// Looks in the request and on this replica, and tells whether that was enough.
    pub(super) fn find_nearby(&mut self, replica: &Replica, live: &LiveState) -> Result<bool> {
        let (derived, mut elsewhere) = (replica.derived.current(), Vec::new());
        let tombstones = replica.state.tombstones();
        while let Some(file) = self.sought.pop() {
            let id = file.content.into();
            waivers::refuse_purged(&tombstones, id)?;
            if tombstones.chunks().contains(&id) && !self.waived.contains(&id) {
                self.to_waive.insert(id);
                elsewhere.push(file);
                continue;
            }
            if let Some(object) = self.offered.remove(&id) {
                self.inline.insert(id, object);
            }
            if let Some(object) = self.inline.get(&id).cloned() {
                self.accept(file, &object)?;
                continue;
            }
            if let Some(week) = self.draft_week
                && is_plain_blob(
                    &file,
                    fresh_blob_size(replica, live, id, week).map_err(disk_error)?,
                )
            {
                continue;
            }
            // Uploads come first, so that landing a content again repairs a damaged copy.
            let receipt = UploadReceipt::read(live, id).map_err(disk_error)?;
            if let Some(number) = receipt.and_then(|receipt| receipt.upload) {
                self.found_in_uploads.entry(number).or_default().insert(id);
            }
            let is_uploaded = is_in_unstored_upload(live, receipt).map_err(disk_error)?;
            // Chunks may have been uploaded with their list as a repair. They must be sought, or the
            // land would not name their uploads.
            let is_sent_again = is_uploaded && file.is_chunked();
            let is_recorded = is_plain_blob(&file, receipt.and_then(|receipt| receipt.blob_size))
                || is_plain_blob(&file, replica.stored_blobs.get(&replica.store_key(id)))
                || derived.has_landed(&file).unwrap_or(false) && !is_sent_again;
            if is_recorded && !self.lost.contains(&id) {
                if !is_uploaded && self.draft_week.is_none() {
                    let queued = backlog_object(live, id).map_err(disk_error)?;
                    self.reused.extend(queued.is_none().then_some(file));
                }
                continue;
            }
            // An upload that came after the receipt was looked for does not count. The land would
            // not name that upload, which could then expire.
            let unstored = match receipt {
                Some(_) => unstored_object(live, id),
                None => backlog_object(live, id),
            };
            match unstored.and_then(|object| live.verified(object)).map_err(disk_error)? {
                Some(object) => self.accept(file, &object)?,
                None => elsewhere.push(file),
            }
        }
        self.sought = elsewhere;
        Ok(self.sought.is_empty())
    }

    /// Whether [`Self::find_in_store`] may have the chunks of a purged file waived.
    pub(super) fn may_need_waiver(&self) -> bool {
        !self.to_waive.is_empty()
    }

    /// Whether [`Self::check_reused`] has anything to do.
    pub(super) fn has_unchecked_reuse(&self) -> bool {
        !self.reused.is_empty()
    }

    /// Seeks each reused content again that the blob store has lost. Fails if the store is down.
    pub(super) async fn check_reused(&mut self, replica: &Replica, budget: &Budget) -> Result<()> {
        for file in find_lost(replica, budget, &mut self.reused).await? {
            self.lost.insert(file.content.into());
            self.sought.push(file);
        }
        Ok(())
    }

    /// Chooses the uploads to rely on, once every content has been found.
    ///
    /// An upload is stored whole. So the contents are taken out of a held upload, and treated as
    /// inline, if that upload also has objects that the land does not name. A draft takes its
    /// contents out of every held upload. This stops early once it has taken a batch.
    pub(super) fn settle_uploads(&mut self, live: &LiveState) -> io::Result<()> {
        let mut taken_bytes = 0;
        while taken_bytes < MOVE_BATCH_BYTES
            && let Some((number, ids)) = self.found_in_uploads.pop_first()
        {
            let must_take = Upload::read(live, number)?.is_some_and(|upload| {
                let is_partly_used = upload.object_count > ids.len() as u64;
                upload.status == UploadStatus::Held && (is_partly_used || self.draft_week.is_some())
            });
            for id in ids.into_iter().filter(|_| must_take) {
                if let Some(object) = live.verified(uploaded_object(live, id)?)? {
                    taken_bytes += logged_bytes(&object);
                    self.inline.insert(id, object);
                }
            }
            // An object that is absent from an unexpired upload is in the blob store. An expired
            // upload stays in the list, so that the request is refused and sent again.
            let has_expired = number <= StateInfo::read(live)?.uploads.expired_through;
            if has_expired || !must_take && self.draft_week.is_none() {
                self.uploads.insert(number);
            }
        }
        Ok(())
    }

    /// Whether [`Self::settle_uploads`] has more to do.
    pub(super) fn has_unsettled_uploads(&self) -> bool {
        !self.found_in_uploads.is_empty()
    }

    /// The size of the named files, whether or not their contents are new.
    pub(super) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Searches staging and the permanent keys until nothing is sought, or until it has found contents
    /// on which a land cannot rely. It returns those, and the caller must make them as durable as it needs them.
    /// The chunks of the lists that were found are sought next.
    pub(super) async fn find_in_store(
        &mut self,
        replica: &Replica,
        budget: &Budget,
    ) -> Result<Vec<FoundContent>> {
        if !self.to_waive.is_empty() {
            Box::pin(waivers::admit(replica, budget, self.to_waive.clone())).await?;
            self.waived.append(&mut self.to_waive);
            return Ok(Vec::new());
        }
        let mut files = std::mem::take(&mut self.sought);
        let (mut staged, mut single_copies) = (Vec::new(), Vec::new());
        let mut is_second_look = false;
        while !files.is_empty() && staged.is_empty() && single_copies.is_empty() {
            let permit = budget.fetches(batch_length(&files)).await;
            let mut batch = files.split_off(files.len() - permit.amount());
            let ids = content_ids(&batch);
            let read_held = move |_: &Replica, live: &LiveState| {
                let held = ids.into_iter().filter_map(|id| live.staged(id).transpose());
                held.collect::<io::Result<Vec<_>>>().map_err(disk_error)
            };
            staged = replica.compute(budget, read_held).await?;
            self.accept_staged(&mut batch, &staged)?;
            let (mut missing, mut absence) =
                self.read_from_store(replica, batch, &mut single_copies).await?;
            let weeks = replica.state.info().open_weeks();
            let search = replica.store.search_staging(weeks, content_ids(&missing));
            let answers = timeout(STORE_SILENCE_MAX, search).await.map_err(|_| silent_store())?;
            let mut found = Vec::new();
            for (_, answer) in answers {
                match answer {
                    Err(doubt @ trunkline_store::Error::Unconfirmed) => absence = Err(doubt.into()),
                    answer => found.extend(answer?),
                }
            }
            self.accept_staged(&mut missing, &found)?;
            staged.extend(found);
            // One missing content refuses the land, so the search ends with the batch that lacks it.
            if let Some(FileEntry { content, .. }) = missing.first() {
                // Uploads drop a purged chunk until it is waived, so it is not in the store that is down.
                let unused = replica.used_chunks.others_in(&replica.state.tombstones());
                if missing.iter().all(|file| unused.contains(&file.content.into())) {
                    absence = Ok(());
                } else if absence.is_ok() && replica.stores.is_only_a_bucket() {
                    absence = own_store::confirm_absence(replica).await;
                    // The real bucket may have replaced an older copy between the search and the check.
                    if absence.is_ok() && !std::mem::replace(&mut is_second_look, true) {
                        files.append(&mut missing);
                        continue;
                    }
                }
                permit.release_with_penalty(missing.len());
                absence?;
                missing.iter().for_each(|file| forget_staged(replica, file.content.into()));
                return Err(match self.lost.contains(&(*content).into()) {
                    true => Error::lost_content(*content),
                    // A sender takes a repeated message for final, so each waiver needs its own.
                    false if self.waived.contains(&(*content).into()) => Error::invalid(format!(
                        "a file shares the chunk {content} with a purged file, and the servers have \
                         only now agreed to store it (waiver {}); send the change again",
                        replica.state.tombstones().generation((*content).into())
                    )),
                    false => Error::invalid(format!(
                        "the content {content} was not sent with the change, and was not uploaded \
                         in the last few hours; send it again"
                    )),
                });
            }
        }
        self.sought.append(&mut files);
        let staged = staged.into_iter().map(|(week, object)| (Some(week), object));
        Ok(staged.chain(single_copies.into_iter().map(|object| (None, object))).collect())
    }

    /// Takes the files whose contents are among `staged` out of `files`.
    fn accept_staged(
        &mut self,
        files: &mut Vec<FileEntry>,
        staged: &[(Week, Object)],
    ) -> Result<()> {
        let by_id: HashMap<_, _> = staged.iter().map(|(_, object)| (object.id(), object)).collect();
        let mut found = files.extract_if(.., |file| by_id.contains_key(&file.content.into()));
        found.try_for_each(|file| self.accept(file, by_id[&file.content.into()]))
    }

    /// Returns the files whose contents have no permanent key in the blob store, and an error if that is
    /// not certain because one of two stores is down. A content that one of two stores may lack goes to `single_copies`.
    async fn read_from_store(
        &mut self,
        replica: &Replica,
        files: Vec<FileEntry>,
        single_copies: &mut Vec<Object>,
    ) -> Result<(Vec<FileEntry>, Result<()>)> {
        if !files.is_empty() {
            replica.own_store().await?;
        }
        let get =
            |file: FileEntry| async move { (file, replica.store.get(file.content.into()).await) };
        let mut answers = stream::iter(files).map(get).buffer_unordered(replica.store.reads_max());
        let (mut missing, mut absence) = (Vec::new(), Ok(()));
        let (has_two_stores, mut found) = (replica.store.each().len() > 1, Vec::new());
        while let Some((file, answer)) =
            timeout(STORE_SILENCE_MAX, answers.next()).await.map_err(|_| silent_store())?
        {
            let is_lost = self.lost.contains(&file.content.into());
            match answer {
                Ok(Some(object)) if has_two_stores => {
                    self.accept(file, &object)?;
                    found.push(object);
                }
                Ok(Some(object)) => {
                    remember_stored(replica, &object);
                    self.accept(file, &object)?;
                }
                Ok(None) => missing.push(file),
                Err(trunkline_store::Error::Damaged(_)) if is_lost => missing.push(file),
                Err(doubt @ trunkline_store::Error::Unconfirmed) => {
                    missing.push(file);
                    absence = Err(doubt.into());
                }
                Err(failure) => return Err(failure.into()),
            }
        }
        let ids = Vec::from_iter(found.iter().map(Object::id));
        let lacking = self.copies.lacking_in_any(&replica.store, &ids).await;
        for object in found {
            match lacking.contains(&object.id()) {
                true => single_copies.push(object),
                false => remember_stored(replica, &object),
            }
        }
        Ok((missing, absence))
    }

    /// Checks an object against the file that names it, and goes on to seek its chunks.
    fn accept(&mut self, file: FileEntry, object: &Object) -> Result<()> {
        let blob_size = (object.kind() == ObjectKind::Blob).then_some(object.plain_len() as u32);
        if is_plain_blob(&file, blob_size) {
            return Ok(());
        }
        // A list in the blob store may be from before uploads were checked.
        check_chunk_list(object)?;
        let content = file.open(object.unpack())?;
        if file.mode == Mode::Gitlink && !names_a_commit(&content) {
            return Err(Error::invalid(
                "a submodule link must hold a commit id in lower-case hexadecimal",
            ));
        }
        let Content::Chunked(list) = content else { return Ok(()) };
        list.0.into_iter().for_each(|chunk| self.seek(chunk.as_file()));
        Ok(())
    }

    /// The size of the contents that go into the log with the land.
    pub(super) fn inline_bytes(&self) -> usize {
        self.inline.values().map(logged_bytes).sum()
    }

    /// Sends contents that [`Self::find_in_store`] returned into the log with the land.
    pub(super) fn add_inline(&mut self, objects: Vec<Object>) {
        self.inline.extend(objects.into_iter().map(|object| (object.id(), object)));
    }

    pub(super) fn take_inline(&mut self) -> Vec<Object> {
        std::mem::take(&mut self.inline).into_values().collect()
    }

    /// Whether every content has been found.
    pub(super) fn are_all_found(&self) -> bool {
        self.sought.is_empty()
    }
}

/// Asks whether both stores have the contents that one request has found under their permanent keys.
///
/// A permanent key that no land has caused may be in only one store. Another trunk may have written it,
/// or the week of a draft may have been reopened there.
#[derive(Default)]
struct CopyCheck {
    /// A store was slow or failed. It counts as lacking the later batches too, or each would wait for it.
    has_given_up: bool,
}

impl CopyCheck {
    async fn lacking_in_any(&mut self, stores: &BlobStore, ids: &[ObjectId]) -> HashSet<ObjectId> {
        if !ids.is_empty() && !self.has_given_up {
            let ask = |store| async move {
                let search = trunkline_upkeep::find_lost(&store, Area::Permanent, ids.to_vec());
                timeout(SECOND_COPY_WAIT, search).await.ok()?.ok()
            };
            let answers = join_all(stores.each().into_iter().map(ask)).await;
            match answers.into_iter().collect::<Option<Vec<_>>>() {
                Some(lost) => return lost.into_iter().flatten().collect(),
                None => self.has_given_up = true,
            }
        }
        ids.iter().copied().collect()
    }
}

fn content_ids(files: &[FileEntry]) -> Vec<ObjectId> {
    Vec::from_iter(BTreeSet::from_iter(files.iter().map(|file| file.content.into())))
}

/// Whether the receipt names an upload that is not stored yet.
fn is_in_unstored_upload(live: &LiveState, receipt: Option<UploadReceipt>) -> io::Result<bool> {
    let Some(number) = receipt.and_then(|receipt| receipt.upload) else { return Ok(false) };
    Ok(Upload::read(live, number)?.is_none_or(|upload| upload.status != UploadStatus::Stored))
}

/// How many of the last files to read from the blob store at once.
pub(super) fn batch_length(files: &[FileEntry]) -> usize {
    let mut bytes = 0;
    let fits = |file: &&FileEntry| {
        let had_room = bytes < MOVE_BATCH_BYTES as u64;
        bytes += file.size.min(BLOB_BYTES_MAX as u64);
        had_room
    };
    files.iter().rev().take(STORE_BATCH_OBJECTS).take_while(fits).count()
}

pub(super) fn silent_store() -> Error {
    Error::unavailable("the blob store does not answer; retry shortly")
}

/// Whether a blob of this size fits the file, with no need to see its bytes.
fn is_plain_blob(file: &FileEntry, blob_size: Option<u32>) -> bool {
    matches!(file.mode, Mode::File | Mode::Exec) && blob_size.map(u64::from) == Some(file.size)
}

fn names_a_commit(content: &Content) -> bool {
    matches!(content, Content::Whole(id) if is_git_commit_id(id))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use trunkline_store::{Config, S3Config};

    use super::*;

    #[tokio::test]
    async fn a_request_waits_only_once_for_a_silent_store() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let secret = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&secret, "secret").unwrap();
        let config = Config::S3(S3Config {
            endpoints: vec![format!("http://{}", silent.local_addr().unwrap())],
            bucket: "silent".into(),
            region: "here".into(),
            access_key_id: Some("key".into()),
            secret_key_file: Some(secret.path().into()),
            allow_http: true,
            atomic_puts: true,
            checksums: false,
            requests_max: 1,
        });
        let (store, mut check) = (BlobStore::open(&config).unwrap(), CopyCheck::default());
        let [first, second] = [1, 2].map(|byte| [ObjectId([byte; 32])]);
        assert_eq!(check.lacking_in_any(&store, &first).await, first.into());
        assert_eq!(check.lacking_in_any(&store, &second).now_or_never(), Some(second.into()));
    }
}
