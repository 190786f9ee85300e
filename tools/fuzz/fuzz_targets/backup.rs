//! A backup's index and its runs of changesets, and the history file that a restore writes.

#![no_main]

use std::sync::Arc;

use object_store::memory::InMemory;
use serde_json::json;
use trunkline_backup::{Backup, read_history};
use trunkline_model::{Changeset, ChangesetId, Mode, codec, pack_content};
use trunkline_store::BlobStore;

fn store() -> BlobStore {
    BlobStore::behind(vec![Arc::new(InMemory::new())])
}

/// Whatever restores gives a history file that reads back.
async fn restore(store: BlobStore, index: Vec<u8>) {
    store.put_named(Backup::INDEX, index.into()).await.unwrap();
    let Ok(backup) = Backup::open(store).await else { return };
    backup.verify(Default::default(), &|_| ()).await.unwrap();
    let mut history = Vec::new();
    if let Ok(restored) =
        backup.restore(&self::store(), None, u64::MAX, &mut history, &|_| ()).await
    {
        let read = read_history(&history[..]).unwrap().map(Result::unwrap);
        let events = backup.draft_event_count();
        // Events come after an item with their week, and an empty backup has an item that says so.
        let markers = u64::from(events > 0 || backup.seq().0 == 0);
        let gaps = u64::from(restored.has_audit_gap);
        assert_eq!(read.count() as u64, backup.seq().0 + events + markers + gaps);
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let behind_header =
        [format!("trunkline-history-v2 2 {}\n", ChangesetId::ROOT).as_bytes(), data].concat();
    for file in [data, &behind_header] {
        let _ = read_history(file).map(|history| history.take_while(Result::is_ok).count());
    }
    trunkline_fuzz::block_on(async {
        restore(store(), data.to_vec()).await;

        let run = codec::decode::<Vec<Changeset>>(data).unwrap_or_default();
        let id = run.last().map_or(ChangesetId::ROOT, Changeset::id);
        let (store, (file, objects)) = (store(), pack_content(data, Mode::File));
        store.put_all(objects).await.unwrap();
        for format in [1, 2] {
            let through = json!({"seq": run.len(), "id": id});
            let segment = json!({"through": through, "changesets": file, "format": format});
            let index = json!({"format": 2, "segments": [segment]});
            restore(store.clone(), index.to_string().into()).await;
        }
    });
});
