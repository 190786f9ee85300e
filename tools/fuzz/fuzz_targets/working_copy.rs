//! Each file that a working copy keeps for itself, and its ignore rules, through to a scan.

#![no_main]

use std::fs;
use std::sync::LazyLock;

use trunkline_fuzz::Sample;
use trunkline_model::{Mode, RepoPath, Selection, Seq, TrunkId, pack_content};
use trunkline_working_copy::{ChangedPaths, Layout, Origin, create, has_unlanded_work};

const FILES: [&str; 5] = [
    ".trunkline/state",
    ".trunkline/base-0",
    ".trunkline/hashes",
    ".trunkline/ignores",
    "b/.gitignore",
];

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    Sample::of(|root| {
        let paths = ["b/c", "b/d"].map(|path| path.parse::<RepoPath>().unwrap());
        let selection = Selection::from_iter(["b".parse().unwrap()]);
        let origin = Origin {
            draft: None,
            branch: None,
            trunk: TrunkId([1; 16]),
            base: Seq(1),
            selection,
            layout: Layout::Checkout,
            base_id: Default::default(),
        };
        let file = pack_content(b"text", Mode::File).0;
        create(root, origin, paths.iter().map(|path| (path, &file))).unwrap();
        fs::create_dir(root.join("b")).unwrap();
        ["b/c", "b/d", "b/new"].iter().for_each(|name| fs::write(root.join(name), "text").unwrap());
    })
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((choice, bytes)) = data.split_first() else { return };
    // The input replaces one of the files, or else it is damage to them all.
    let replaced = FILES.get(usize::from(*choice) % (FILES.len() + 1));
    let root = SAMPLE.damaged(if replaced.is_some() { &[] } else { bytes });
    if let Some(name) = replaced {
        let mut file = bytes.to_vec();
        if name.starts_with(".trunkline") {
            // Between the right start and the right checksum.
            let state = fs::read(root.path().join(FILES[0])).unwrap();
            file = [&state[..b"trunkline".len() + 1], bytes].concat();
            file.extend(xxhash_rust::xxh3::xxh3_64(&file).to_le_bytes());
        }
        fs::write(root.path().join(name), file).unwrap();
    }
    let _ = has_unlanded_work(root.path(), &ChangedPaths::Anywhere);
});
