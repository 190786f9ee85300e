//! The state on a real disk, driven as the log drives it.

use std::fs;
use std::path::Path;

use tempfile::TempDir;
use trunkline_model::{Mode, pack_content};
use trunkline_state::{Command, FEATURE_LEVEL, KeyRange};

use super::*;

async fn open(folder: &TempDir) -> io::Result<State> {
    let state = State::new(state_folder(folder.path().into()), Threads::pool());
    state.meta().await.map(|_| state)
}

async fn apply(state: &State, command: Command) -> io::Result<()> {
    state.apply(vec![command.encode()], "position".into()).await.map(drop)
}

#[tokio::test]
async fn a_scan_joins_flushed_and_unflushed_rows_and_hides_the_flush_markers() {
    let folder = TempDir::new().unwrap();
    let state = open(&folder).await.unwrap();
    let revoke = |name: &str, through| Command::Revoke { name: name.into(), through };
    apply(&state, revoke("flushed", 1)).await.unwrap();
    apply(&state, revoke("both", 2)).await.unwrap();
    state.sync().await.unwrap();
    apply(&state, revoke("both", 3)).await.unwrap();
    apply(&state, revoke("unflushed", 4)).await.unwrap();

    let expected = [("flushed", 1), ("both", 3), ("unflushed", 4)];
    let tables = state.tables().unwrap();
    assert_eq!(revocations(&*tables).unwrap(), expected.map(|(name, n)| (name.into(), n)).into());
    assert_eq!(tables.scan(Table::History, &KeyRange::prefix(b"")).count(), 0);
}

/// Any other kind of error would have the replica rejoin, or throw its state away.
#[tokio::test]
async fn a_replica_that_is_too_old_for_the_log_or_the_state_stays_out() {
    let folder = TempDir::new().unwrap();
    let state = open(&folder).await.unwrap();
    let raise = Command::RaiseFeatureLevel(FEATURE_LEVEL + 1);
    assert_eq!(apply(&state, raise).await.unwrap_err().kind(), ErrorKind::Unsupported);
    assert_eq!(state.meta().await.unwrap_err().kind(), ErrorKind::Unsupported);
    drop(state);

    // This stands for a state that a newer version wrote.
    let live = open(&folder).await.unwrap().live().unwrap();
    let newer = StateInfo { feature_level: FEATURE_LEVEL + 1, ..StateInfo::default() };
    let mut writes = Writes::default();
    writes.set(Table::Metadata, b"info", Some(trunkline_model::codec::encode(&newer).into()));
    live.write(writes);
    live.flush().unwrap();
    drop(live);
    let failure = open(&folder).await.err().unwrap();
    assert_eq!(failure.kind(), ErrorKind::Unsupported);
    assert!(failure.to_string().ends_with("upgrade this replica"), "{failure}");
}

/// Flushes an upload with a content of about 600 bytes for each number.
async fn flush_upload(state: &State, numbers: std::ops::Range<u32>) {
    let content = |number: u32| {
        let mut bytes = [0; 600];
        blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
        (&pack_content(&bytes, Mode::File).1[0]).into()
    };
    apply(state, Command::Upload(numbers.map(content).collect())).await.unwrap();
    state.sync().await.unwrap();
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// The table of contents is the only one that keeps its values apart.
fn contents_table(folder: &TempDir) -> PathBuf {
    entries(&folder.path().join("0/keyspaces")).find(|it| it.join("blobs").is_dir()).unwrap()
}

#[tokio::test]
async fn a_table_of_contents_that_is_older_than_the_other_tables_is_damage() {
    let (folder, copies) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    flush_upload(&open(&folder).await.unwrap(), 0..1).await;
    let (table, older) = (contents_table(&folder), copies.path().join("older"));
    let copied = std::process::Command::new("cp").arg("-R").args([&table, &older]).status();
    assert!(copied.unwrap().success());
    flush_upload(&open(&folder).await.unwrap(), 1..2).await;
    drop(open(&folder).await.unwrap());

    fs::remove_dir_all(&table).unwrap();
    fs::rename(older, table).unwrap();
    assert_eq!(open(&folder).await.err().map(|it| it.kind()), Some(ErrorKind::InvalidData));
}

/// The engine reports a bad checksum that its compaction has met just as it reports a full disk.
#[tokio::test]
async fn after_a_failure_without_a_cause_a_damaged_block_is_found() {
    let folder = TempDir::new().unwrap();
    let reopen_after_a_failure = async |state: State| {
        state.live().unwrap().fail(io::Error::other("an earlier write failed"));
        state.meta().await.map(drop).map_err(|cause| cause.kind())
    };
    let state = open(&folder).await.unwrap();
    flush_upload(&state, 0..400).await;
    assert_eq!(reopen_after_a_failure(state).await, Ok(()));

    let files = entries(&contents_table(&folder).join("tables"));
    let file = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(file, bytes).unwrap();
    let state = open(&folder).await.unwrap();
    assert_eq!(reopen_after_a_failure(state).await, Err(ErrorKind::InvalidData));
}
