//! The compressed form: what it keeps, and what a changed folder can and cannot do.

use std::ops::Range;

use super::*;

const SIZE: usize = 20_000;

struct Machine {
    folder: TempDir,
    region: Arc<Region>,
    cache: NodeCache,
}

impl Machine {
    fn start(folder: TempDir, capacity_bytes: u64) -> Self {
        let cache = NodeCache::open(folder.path(), capacity_bytes, 0).unwrap();
        Machine { folder, region: Arc::default(), cache }
    }

    /// Reads from bundles or from upstream, checks the bytes, and counts the objects that were fetched.
    async fn read(&self, seeds: Range<u32>) -> usize {
        let contents = self.cache.contents(TRUNK, self.region.clone());
        let pinned = contents.pin(&self.region.add_many(seeds.clone(), SIZE)).await.unwrap();
        assert!(
            seeds.enumerate().all(|(index, seed)| raw(&pinned, index, SIZE) == noise(seed, SIZE))
        );
        drop(pinned);
        self.cache.evict_idle_segments();
        self.region.take_asked()
    }

    fn copy_of_folder(&self) -> TempDir {
        let copy = TempDir::new().unwrap();
        for path in bundles(&self.folder) {
            fs::copy(&path, copy.path().join(path.file_name().unwrap())).unwrap();
        }
        copy
    }
}

#[tokio::test]
async fn most_of_the_capacity_is_kept_compressed_and_works_at_another_path() {
    let machine = Machine::start(TempDir::new().unwrap(), 16 << 20);
    assert_eq!(machine.read(0..650).await, 650);
    let clone = Machine::start(machine.copy_of_folder(), 16 << 20);
    assert_eq!(clone.read(0..660).await, 10);
}

#[tokio::test]
async fn popular_files_outlast_a_scan_and_make_way_when_popularity_shifts() {
    let machine = Machine::start(TempDir::new().unwrap(), 4 << 20);
    for _ in 0..20 {
        machine.read(0..120).await;
    }
    for start in (1000..1400).step_by(20) {
        machine.read(start..start + 20).await;
    }
    assert_eq!(machine.read(0..120).await, 0);

    for _ in 0..40 {
        machine.read(200..320).await;
    }
    assert_eq!(machine.read(200..320).await, 0);
    assert!(disk_bytes(&machine.folder) <= 4 << 20);
}

#[tokio::test]
async fn a_cache_that_churns_writes_little_more_than_it_fetches() {
    let machine = Machine::start(TempDir::new().unwrap(), 4 << 20);
    // A bundle only grows, and its name is not used again, so the last sizes add up to the writes.
    let (mut sizes, mut fetched) = (std::collections::BTreeMap::new(), 0);
    for start in (1000..3000).step_by(10) {
        fetched += machine.read(0..50).await + machine.read(start..start + 10).await;
        for path in bundles(&machine.folder) {
            sizes.extend(path.metadata().map(|file| (path, file.len() as usize)));
        }
    }
    let written: usize = sizes.values().sum();
    assert_eq!(fetched, 2050, "the files in use were fetched only once");
    assert!(written <= fetched * SIZE * 11 / 10, "{written} bytes were written");
}

#[tokio::test]
async fn small_fetches_share_a_bundle() {
    let machine = Machine::start(TempDir::new().unwrap(), 1 << 30);
    for seed in 0..50 {
        machine.read(seed..seed + 1).await;
    }
    assert_eq!(bundles(&machine.folder).len(), 2, "one file of objects, and its table");
}

#[tokio::test]
async fn one_intact_object_cannot_pass_for_another() {
    for restart in [false, true] {
        let mut machine = Machine::start(TempDir::new().unwrap(), 1 << 30);
        machine.read(0..2).await;
        let path = machine.folder.path().join("0");
        let mut bytes = fs::read(&path).unwrap();
        let half = bytes.len() / 2;
        bytes.rotate_left(half);
        fs::write(path, bytes).unwrap();
        if restart {
            machine = Machine::start(machine.folder, 1 << 30);
        }
        assert_eq!(machine.read(0..2).await, 2);
    }
}

#[tokio::test]
async fn files_of_an_older_format_are_removed() {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("7"), noise(0, 5000)).unwrap();
    fs::write(folder.path().join("8.table"), noise(1, 5000)).unwrap();
    assert_eq!(bundles(&Machine::start(folder, 1 << 30).folder), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn random_damage_costs_only_fetches() {
    let original = Machine::start(TempDir::new().unwrap(), 4 << 20);
    original.read(0..12).await;
    for seed in 0..200 {
        let random = noise(seed, 16);
        let (folder, restart) = (original.copy_of_folder(), seed % 2 == 0);
        let mut paths = bundles(&folder);
        paths.sort();
        let mut machine = Machine::start(folder, 4 << 20);
        assert_eq!(machine.read(0..12).await, 0);

        let file = fs::File::options().write(true).open(&paths[random[0] as usize % paths.len()]);
        let file = file.unwrap();
        let at =
            u64::from(u16::from_le_bytes([random[1], random[2]])) % file.metadata().unwrap().len();
        match random[3] % 4 {
            0 => file.set_len(at).unwrap(),
            count => file.write_all_at(&random[4..][..1 << count], at).unwrap(),
        }
        if restart {
            machine = Machine::start(machine.folder, 4 << 20);
        }
        machine.read(0..12).await;
        assert_eq!(machine.read(0..12).await, 0, "seed {seed}: the folder is repaired");
    }
}
