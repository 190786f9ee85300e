//! A regional cache's damaged disk costs misses, and nothing more.

#![no_main]

use std::sync::LazyLock;

use trunkline_fuzz::{Sample, run_to_the_end};
use trunkline_model::{Mode, Object, pack_content};
use trunkline_store::DiskCache;

static OBJECTS: LazyLock<[Object; 3]> =
    LazyLock::new(|| [b"a", b"b", b"c"].map(|text| pack_content(text, Mode::File).1.remove(0)));

fn with_cache(folder: &std::path::Path, work: impl AsyncFnOnce(&DiskCache)) {
    run_to_the_end(async {
        work(&DiskCache::open(folder, DiskCache::CAPACITY_BYTES_MIN).await.unwrap()).await;
    });
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    Sample::of(|folder| {
        with_cache(folder, async |cache| {
            OBJECTS.iter().for_each(|object| cache.insert(object));
            cache.flush().await;
        })
    })
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    with_cache(SAMPLE.damaged(data).path(), async |cache| {
        for object in &*OBJECTS {
            let found = cache.read(Vec::from_iter(cache.find(object.id()))).await.objects.pop();
            assert!(found.is_some() || !data.is_empty(), "the sample holds nothing");
            assert!(found.is_none_or(|found| found.unpack().plain == object.unpack().plain));
        }
        // What is appended to a damaged segment must be whole.
        let later = pack_content(&[b'd'; 3000], Mode::File).1.remove(0);
        cache.insert(&later);
        cache.flush().await;
        let found = cache.read(Vec::from_iter(cache.find(later.id()))).await.objects.pop();
        assert_eq!(found.map(|found| found.unpack().plain), Some(later.unpack().plain));
    });
});
