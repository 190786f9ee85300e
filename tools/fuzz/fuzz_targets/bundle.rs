//! A node cache with damaged bundles still gives the right bytes.

#![no_main]

use std::path::Path;
use std::sync::{Arc, LazyLock};

use trunkline_fuzz::{Sample, run_to_the_end};
use trunkline_model::{Mode, ObjectId, TrunkId, pack_content};
use trunkline_node_cache::{NodeCache, Upstream};
use trunkline_protocol::{PackedObject, Stream};

/// The last one is long enough to be compressed.
const TEXTS: [&[u8]; 3] = [b"one", b"two", &[b'3'; 3000]];

struct Trunk;

impl Upstream for Trunk {
    fn objects(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>> {
        let all = TEXTS.iter().flat_map(|text| pack_content(text, Mode::File).1);
        let asked = all.filter(|object| ids.contains(&object.id())).map(PackedObject::from);
        Box::pin(futures::stream::iter([Ok(asked.collect())]))
    }
}

fn read_all(folder: &Path) {
    run_to_the_end(async {
        let cache = NodeCache::open(folder, 1 << 30, 0).unwrap();
        let files = TEXTS.map(|text| pack_content(text, Mode::File).0);
        let pinned = cache.contents(TrunkId([1; 16]), Arc::new(Trunk)).pin(&files).await.unwrap();
        for (index, text) in TEXTS.into_iter().enumerate() {
            let mut bytes = Vec::new();
            pinned.copier().copy(index, &mut bytes).unwrap();
            assert_eq!(bytes, text);
        }
    });
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| Sample::of(read_all));

libfuzzer_sys::fuzz_target!(|data: &[u8]| read_all(SAMPLE.damaged(data).path()));
