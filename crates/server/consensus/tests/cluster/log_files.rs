//! Whatever happens to the log's files, opening and reading them gives the truth or an error.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use trunkline_consensus::{DiskLog, LogStore, LogWrite};

fn entry(index: u64) -> Bytes {
    format!("entry {index}").into()
}

/// Appends, cuts at the front, replaces a tail, and jumps ahead as after a snapshot.
async fn write_history(folder: &Path) {
    let log = DiskLog::new(folder);
    log.open().await.unwrap();
    for (indexes, keep_from) in
        [(1..6, 1), (6..12, 1), (12..15, 4), (13..18, 4), (30..30, 30), (30..35, 30), (35..40, 32)]
    {
        let (first_index, header) = (indexes.start, entry(indexes.end));
        let entries = indexes.map(entry).collect();
        log.write(LogWrite { first_index, entries, keep_from, header }).await.unwrap();
    }
    log.close().await;
}

/// Returns the end of the log.
async fn read_back(folder: &Path) -> io::Result<u64> {
    let log = DiskLog::new(folder);
    let Some(stored) = log.open().await? else { return Ok(0) };
    if !stored.held.is_empty() {
        let entries = log.read(stored.held.clone(), u64::MAX).await?;
        assert_eq!(entries, stored.held.clone().map(entry).collect::<Vec<_>>());
    }
    Ok(stored.held.end)
}

#[tokio::test]
async fn damage_is_reported_as_damage_or_as_an_older_log() {
    let scratch = tempfile::tempdir().unwrap();
    let whole = scratch.path().join("whole");
    write_history(&whole).await;
    assert_eq!(read_back(&whole).await.unwrap(), 40);
    let paths = fs::read_dir(&whole).unwrap().map(|file| file.unwrap().path());
    let path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();

    let mut random = StdRng::seed_from_u64(0);
    for case in 0..600 {
        let mut bytes = fs::read(&path).unwrap();
        let at = random.random_range(0..bytes.len());
        match case % 4 {
            0 => bytes.truncate(at),
            1 => bytes[at] ^= 1 << random.random_range(0..8),
            2 => bytes.iter_mut().skip(at).take(100).for_each(|byte| *byte = 0),
            _ => bytes.iter_mut().skip(at).take(20).for_each(|byte| *byte = random.random()),
        }
        let folder = scratch.path().join(case.to_string());
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join(path.file_name().unwrap()), bytes).unwrap();
        if let Err(error) = read_back(&folder).await {
            assert_eq!(error.kind(), ErrorKind::InvalidData, "case {case}, at {at}: {error}");
        }
    }
}

#[tokio::test]
async fn a_write_to_files_that_were_deleted_or_replaced_fails() {
    let mishaps: [fn(&Path); 4] = [
        |folder| fs::remove_dir_all(folder).unwrap(),
        |folder| fs::rename(folder, folder.with_extension("moved")).unwrap(),
        |folder| fs::remove_file(folder.join("0000000000000001.raftlog")).unwrap(),
        |folder| {
            fs::copy(folder.join("0000000000000001.raftlog"), folder.join("copy")).unwrap();
            fs::rename(folder.join("copy"), folder.join("0000000000000001.raftlog")).unwrap();
        },
    ];
    let write = |index| LogWrite {
        first_index: index,
        entries: vec![entry(index)],
        keep_from: 1,
        header: entry(index),
    };
    for (case, mishap) in mishaps.into_iter().enumerate() {
        let scratch = tempfile::tempdir().unwrap();
        let log = DiskLog::new(scratch.path().join("log"));
        log.open().await.unwrap();
        log.write(write(1)).await.unwrap();
        mishap(&scratch.path().join("log"));
        assert!(log.write(write(2)).await.is_err(), "case {case}");
    }
}

/// Found by the fuzzer. With a torn end, the engine read as many bytes as the header's alignment said.
#[tokio::test]
async fn a_damaged_alignment_is_damage_and_not_an_allocation() {
    let scratch = tempfile::tempdir().unwrap();
    write_history(scratch.path()).await;
    let path = scratch.path().join("0000000000000001.raftlog");
    let mut bytes = fs::read(&path).unwrap();
    bytes[62] = 0x44;
    bytes.extend([0; 16]);
    fs::write(&path, bytes).unwrap();
    assert_eq!(read_back(scratch.path()).await.unwrap_err().kind(), ErrorKind::InvalidData);
}

/// Found by the fault suite: the engine tried to cut a file that it had opened only for reading, and
/// the replica exited where it should have been rebuilt.
#[tokio::test]
async fn damage_at_the_end_of_an_older_file_is_damage_too() {
    let scratch = tempfile::tempdir().unwrap();
    let whole = scratch.path().join("whole");
    write_history(&whole).await;
    let older = fs::read(whole.join("0000000000000001.raftlog")).unwrap();
    let empty = fs::read(whole.join("0000000000000001.rewrite")).unwrap();
    for at in older.len() - 200..older.len() {
        let (folder, mut older) = (scratch.path().join(at.to_string()), older.clone());
        older[at] ^= 4;
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("0000000000000001.raftlog"), older).unwrap();
        fs::write(folder.join("0000000000000002.raftlog"), &empty).unwrap();
        let error = read_back(&folder).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidData, "at {at}: {error}");
    }
}

async fn append(folder: &Path, indexes: Range<u64>) {
    let log = DiskLog::new(folder);
    log.open().await.unwrap();
    let (first_index, header) = (indexes.start, entry(indexes.end));
    let entries = indexes.map(entry).collect();
    log.write(LogWrite { first_index, entries, keep_from: 1, header }).await.unwrap();
    log.close().await;
}

/// A full disk leaves such a file, and the engine then gives it a header without an alignment.
#[tokio::test]
async fn an_empty_newest_file_is_no_damage_at_any_later_start() {
    let scratch = tempfile::tempdir().unwrap();
    append(scratch.path(), 1..5).await;
    fs::write(scratch.path().join("0000000000000002.raftlog"), "").unwrap();
    append(scratch.path(), 5..10).await;
    assert_eq!(read_back(scratch.path()).await.unwrap(), 10);
}

#[tokio::test]
async fn a_gap_between_two_files_is_damage_at_the_next_start() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = &scratch.path().join("log");
    let first_file = folder.join("0000000000000001.raftlog");
    append(folder, 1..5).await;
    let older = fs::read(&first_file).unwrap();
    append(folder, 5..10).await;
    fs::copy(folder.join("0000000000000001.rewrite"), folder.join("0000000000000002.raftlog"))
        .unwrap();
    append(folder, 10..15).await;
    fs::write(first_file, older).unwrap();

    // The engine panics, which ends the process in a release build.
    assert!(read_back(folder).await.is_err());
    assert_eq!(read_back(folder).await.unwrap_err().kind(), ErrorKind::InvalidData);
    DiskLog::new(folder).discard().await.unwrap();
    assert_eq!(read_back(folder).await.unwrap(), 0);
}

#[tokio::test]
async fn discarding_a_log_keeps_the_other_files_in_its_folder() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("log");
    write_history(&folder).await;
    fs::write(folder.join("notes.txt"), "mine").unwrap();
    DiskLog::new(&folder).discard().await.unwrap();
    assert_eq!(fs::read(folder.join("notes.txt")).unwrap(), b"mine");
    assert!(!root.path().join("log.discarded").exists());
}

#[tokio::test]
async fn an_interrupted_discard_leaves_no_log_and_no_damage() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("log");
    write_history(&folder).await;
    let obstacle = folder.join("obstacle.raftlog");
    fs::create_dir_all(obstacle.join("inside")).unwrap();
    DiskLog::new(&folder).discard().await.unwrap_err();
    fs::remove_dir_all(obstacle).unwrap();

    assert!(DiskLog::new(&folder).open().await.unwrap().is_none());
    write_history(&folder).await;
    assert!(read_back(&folder).await.unwrap() > 0);
}

#[tokio::test]
async fn erasing_leaves_only_the_live_entries_in_the_files() {
    let folder = tempfile::tempdir().unwrap();
    let log = DiskLog::new(folder.path().join("log"));
    let append = |first_index, texts: &[&'static str], keep_from| {
        let entries = texts.iter().map(|text| (*text).into()).collect();
        log.write(LogWrite { first_index, entries, keep_from, header: "header".into() })
    };
    let is_on_disk = |text| {
        let mut grep = std::process::Command::new("grep");
        grep.args(["-rq", text]).arg(folder.path()).status().unwrap().success()
    };
    log.open().await.unwrap();
    append(1, &["cut off", "live", "replaced"], 1).await.unwrap();
    append(3, &["newest"], 2).await.unwrap();
    assert!(is_on_disk("cut off") && is_on_disk("replaced"));
    log.erase_dropped().await.unwrap();
    assert!(!is_on_disk("cut off") && !is_on_disk("replaced"));
    append(4, &["later"], 2).await.unwrap();
    assert_eq!(log.open().await.unwrap().unwrap().held, 2..5);
    assert_eq!(log.read(2..5, 1 << 20).await.unwrap(), ["live", "newest", "later"]);

    append(5, &[], 5).await.unwrap();
    log.erase_dropped().await.unwrap();
    assert!(!is_on_disk("later"));
    assert_eq!(log.open().await.unwrap().unwrap().header, "header");
}

/// A mount point cannot be renamed or replaced.
#[tokio::test]
async fn a_log_is_discarded_inside_its_folder() {
    use std::os::unix::fs::MetadataExt;

    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("log");
    write_history(&folder).await;
    let before = fs::File::open(&folder).unwrap();
    DiskLog::new(&folder).discard().await.unwrap();
    assert_eq!(folder.metadata().unwrap().ino(), before.metadata().unwrap().ino());
    assert_eq!(read_back(&folder).await.unwrap(), 0);
}
