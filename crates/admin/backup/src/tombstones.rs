//! Purged contents in a backup and in a history file.
//!
//! A backup keeps a copy of each tombstone, and none of its objects. A history file with tombstones
//! begins with a line that holds their size and hash. They follow, and then the usual file does.

use std::collections::BTreeSet;
use std::io::{self, BufRead, Read, Write};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_client::Client;
use trunkline_model::{Tombstone, Tombstones, TrunkId, codec};
use trunkline_protocol::Error;
use trunkline_store::BlobStore;
use trunkline_store::ownership::claims::{self, agreed_tombstones};

use crate::contents::{OBJECTS_IN_FLIGHT, StoreArea, chunks_of};
use crate::drafts::hash_of;
use crate::named_files::{self, Files, NamedFile};
use crate::{Backup, BackupError};

const FOLDER: &str = "tombstones";
/// How the name of an empty value begins. The id of a trunk that has written to the backup follows.
const WRITER_PREFIX: &str = "from-";
const LABEL: &str = "trunkline-tombstones";
const LAG_PAUSE: Duration = Duration::from_millis(200);
const LAG_PAUSES_MAX: usize = 100;

impl Backup {
    pub(crate) async fn tombstones(&self) -> Result<Tombstones, BackupError> {
        Ok(self.store.tombstones_in(FOLDER).await.inspect(|own| self.store.learn(own))?)
    }

    /// The trunks that have begun a run, whether or not it has finished.
    pub(crate) async fn writers(&self) -> Result<Vec<TrunkId>, BackupError> {
        let names = self.store.list_named(FOLDER).await?;
        Ok(names.iter().filter_map(|it| it.strip_prefix(WRITER_PREFIX)?.parse().ok()).collect())
    }

    /// Stores the tombstones, and deletes their objects. If one stays, the result says why, and the update goes on.
    ///
    /// Call this only once the backup is known to hold this cluster's history. Another history may need the objects.
    pub(crate) async fn record_purges(
        &self,
        trunk: TrunkId,
        current: &Tombstones,
    ) -> Result<Option<trunkline_store::Error>, BackupError> {
        let own = self.tombstones().await?;
        if !current.includes(&own) {
            return Err(BackupError::OtherPurges);
        }
        let writer = format!("{FOLDER}/{WRITER_PREFIX}{trunk}");
        if self.store.get_named(&writer).await?.is_none() {
            self.store.put_named(&writer, Default::default()).await?;
        }
        for (stored, completed) in own.iter().zip(own.completed_from(current).iter()) {
            if stored != completed {
                self.store.put_tombstone(FOLDER, completed).await?;
            }
        }
        // The backup has no file yet that needs a newly waived chunk, and perhaps no such file will land.
        // Its old key may go only if the waiver gives it a new one.
        let before_rekeying = current.iter().filter(|record| !record.rekeys()).cloned().collect();
        let mut refusal = None;
        for tombstones in [&own.union(&before_rekeying), current] {
            self.store.put_tombstones(FOLDER, tombstones).await?;
            refusal = self.store.delete_purged(tombstones).await.err();
        }
        match refusal {
            Some(refusal) => unless_harmless(refusal, &self.store, current).await,
            None => Ok(None),
        }
    }

    /// Tells a restore whether to keep the purges of another trunk of its blob store.
    pub fn decide_purges_of(&mut self, trunk: TrunkId, keep: bool) {
        self.keeps_purges_of.insert(trunk, keep);
    }

    /// Keeps a restore from giving chunks new keys, which the blob store's cluster would not know.
    pub fn use_for_repair(&mut self) {
        self.is_repair = true;
    }

    /// Keeps a restore from putting back what this history has purged, even since the last backup, or
    /// what has been erased from the new cluster's stores.
    ///
    /// Any other trunk of those stores may be a trial or a successor. Only the operator knows which.
    pub(crate) async fn restore_tombstones(
        &self,
        target: &BlobStore,
        second_store: Option<&BlobStore>,
        history: &mut impl Write,
    ) -> Result<Tombstones, BackupError> {
        let (mut all, writers) = (self.tombstones().await?, self.writers().await?.into_iter());
        let kept = self.keeps_purges_of.iter().filter_map(|(trunk, keep)| keep.then_some(*trunk));
        let (heeded, mut undecided) = (Vec::from_iter(writers.chain(kept)), Vec::new());
        for store in [target].into_iter().chain(second_store) {
            for &trunk in &heeded {
                let stored = claims::tombstones_of(store, trunk).await?;
                all = all.union(&stored).completed_from(&stored);
            }
        }
        // Of two records for one content the earlier stays, and only a heeded one has kept the right chunks.
        for store in [target].into_iter().chain(second_store) {
            let mut claimants = claims::claimants(store).await?;
            all = all.union(&agreed_tombstones(&claimants));
            all = claimants.values().fold(all, |all, stored| all.completed_from(stored));
            claimants.retain(|trunk, _| !self.keeps_purges_of.contains_key(trunk));
            undecided.extend(claimants);
        }
        for (trunk, purged) in undecided {
            let mut paths = Vec::new();
            for Tombstone { content, path, .. } in purged.iter() {
                let file = Tombstones::from_iter([Tombstone::new(*content, path.clone())]);
                if purged.covers(*content)
                    && !all.covers(*content)
                    && holds_any(&self.store, &file).await?
                {
                    paths.push(path.to_string());
                }
            }
            if !paths.is_empty() {
                return Err(BackupError::UndecidedPurges { trunk, paths });
            }
        }
        if !all.is_empty() {
            all = self.waiving_landed_chunks(all.with_repetitions_recognised()).await?;
            target.learn(&all);
            let encoded = codec::encode(&all);
            writeln!(history, "{LABEL} {} {}", encoded.len(), hash_of(&encoded))?;
            history.write_all(&encoded)?;
        }
        Ok(all)
    }

    /// Adds a waiver for each purged chunk that a landed file of the backup has. A cluster without that
    /// file has purged the chunk, and may still delete its key, so the chunk gets a new one.
    async fn waiving_landed_chunks(&self, all: Tombstones) -> Result<Tombstones, BackupError> {
        let own = self.tombstones().await?;
        if self.is_repair || all.chunks().iter().all(|id| !all.covers(*id) || own.covers(*id)) {
            return Ok(all);
        }
        let (store, mut files) =
            (self.store.reading_older_keys(), self.large_landed_files().await?);
        files.retain(|id, _| !all.covers(*id));
        let area = StoreArea::permanent(&store);
        let read = |(id, file)| async move { chunks_of(&file, &area.get(id).await?) };
        let mut lists = stream::iter(files).map(read).buffer_unordered(OBJECTS_IN_FLIGHT);
        let mut needed = BTreeSet::new();
        while let Some(chunks) = lists.try_next().await? {
            needed.extend(chunks.into_iter().filter(|id| all.covers(*id)));
        }
        let waivers = all.iter().filter(|record| record.waives.is_none()).filter_map(|purge| {
            let mut chunks = purge.chunks.clone();
            chunks.retain(|id| needed.contains(id));
            for earlier in all.iter().filter(|record| record.waives == Some(purge.content)) {
                let waived = BTreeSet::from_iter(&earlier.chunks);
                chunks.retain(|id| !waived.contains(id));
            }
            (!chunks.is_empty()).then(|| purge.rekeying_waiver(chunks))
        });
        Ok(all.iter().cloned().chain(waivers).collect())
    }

    async fn large_landed_files(&self) -> Result<Files, BackupError> {
        let lost = self.index.lost.clone();
        let large = move |named: Vec<NamedFile<'_>>| -> Files {
            let held = lost.held(named).into_iter();
            held.filter(|it| it.file.is_chunked()).map(|it| (it.id(), it.file)).collect()
        };
        let mut files = Files::new();
        for segment in &self.index.releases {
            let entries = self.read_release_segment(segment).await?;
            files.extend(large(named_files::of_releases(&entries)));
        }
        let mut segments =
            self.map_segments(move |before, run| large(named_files::of_lands(before, &run)));
        while let Some(more) = segments.try_next().await? {
            files.extend(more);
        }
        Ok(files)
    }
}

/// A bucket without the right to delete also refuses the keys that it does not have.
async fn unless_harmless(
    refusal: trunkline_store::Error,
    store: &BlobStore,
    purged: &Tombstones,
) -> Result<Option<trunkline_store::Error>, BackupError> {
    Ok(match holds_any(store, purged).await? {
        true => Some(refusal),
        false => store.delete_hidden_copies(purged).await.err(),
    })
}

pub(crate) async fn holds_any(store: &BlobStore, purged: &Tombstones) -> Result<bool, BackupError> {
    let (store, ids) = (store.reading_older_keys(), Vec::from_iter(purged.objects().clone()));
    for area in store.areas().await? {
        let mut answers = store.get_all_in(area, ids.clone()).flat_map(stream::iter);
        while let Some((_, answer)) = answers.next().await {
            if !matches!(answer, Ok(None)) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// At least `count` of the cluster's tombstones. A cache hears of a purge or a waiver a little later.
pub(crate) async fn tombstones_of(client: &Client, count: u64) -> Result<Tombstones, Error> {
    for _ in 0..LAG_PAUSES_MAX {
        let known = client.tombstones().await?;
        if known.len() as u64 >= count {
            return Ok(known);
        }
        tokio::time::sleep(LAG_PAUSE).await;
    }
    Err(Error::unavailable("the node has not heard of the newest purge; try again"))
}

/// The tombstones that follow this first line of a history file, if it announces any.
pub(crate) fn read_from_history(
    line: &str,
    file: &mut impl BufRead,
) -> io::Result<Option<Tombstones>> {
    let [LABEL, length, hash] = Vec::from_iter(line.split_whitespace())[..] else {
        return Ok(None);
    };
    let mut encoded = Vec::new();
    file.take(length.parse().unwrap_or(0)).read_to_end(&mut encoded)?;
    let intact = codec::decode(&encoded).ok().filter(|_| hash_of(&encoded).to_string() == hash);
    intact
        .map(Some)
        .ok_or_else(|| io::Error::other("the history's tombstones are damaged; copy it again"))
}

#[cfg(test)]
mod tests {
    use trunkline_model::{ContentId, ObjectId};

    use super::*;

    #[tokio::test]
    async fn a_backup_reports_a_purged_content_of_which_a_hidden_copy_may_stay() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let config = serde_json::json!({
            "endpoints": [format!("http://{}", listener.local_addr().unwrap())],
            "bucket": "b", "region": "r", "allow_http": true,
            "access_key_id": "id", "secret_key_file": "/dev/null",
        });
        // This bucket has no current keys, and refuses every request about versions.
        std::thread::spawn(move || {
            for mut link in listener.incoming().flatten() {
                let lines = io::BufReader::new(&link).lines().map_while(Result::ok);
                let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
                let answers = [
                    ("list-type", 200, "<ListBucketResult></ListBucketResult>"),
                    ("?version", 403, "<Error><Code>AccessDenied</Code></Error>"),
                    ("", 404, "<Error><Code>NoSuchKey</Code></Error>"),
                ];
                let (_, status, body) = answers.iter().find(|it| head.contains(it.0)).unwrap();
                let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
                write!(link, "HTTP/1.1 {status} Answer\r\n{headers}\r\n\r\n{body}").ok();
            }
        });
        let config = trunkline_store::Config::S3(serde_json::from_value(config).unwrap());
        let store = BlobStore::open(&config).unwrap();
        let purged =
            Tombstones::from_iter([Tombstone::new(ContentId([1; 32]), "key".parse().unwrap())]);
        let refusal = trunkline_store::Error::Unavailable("refused".into());
        let reported = unless_harmless(refusal, &store, &purged).await.unwrap().unwrap();
        assert!(reported.to_string().contains("old versions"), "{reported}");
    }

    #[test]
    fn every_cut_and_every_flipped_bit_of_the_tombstones_is_noticed() {
        let (content, path, chunks) =
            (ContentId([1; 32]), "key".parse().unwrap(), vec![ObjectId([2; 32])]);
        let all = Tombstones::from_iter([Tombstone { chunks, ..Tombstone::new(content, path) }]);
        let encoded = codec::encode(&all).to_vec();
        let line = format!("{LABEL} {} {}", encoded.len(), hash_of(&encoded));
        assert_eq!(read_from_history(&line, &mut &encoded[..]).unwrap(), Some(all));
        for bit in 0..8 * encoded.len() {
            let mut damaged = encoded.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(read_from_history(&line, &mut &damaged[..]).is_err());
            assert!(read_from_history(&line, &mut &encoded[..bit / 8]).is_err());
        }
    }
}
