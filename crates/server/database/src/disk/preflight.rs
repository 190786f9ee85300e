//! Checks a database's files before `fjall` opens them, for faults that `fjall` does not survive.
//!
//! - `fjall` allocates whatever a length in its files says, before it has compared their checksum.
//!   A damaged length would end the process at every start.
//! - It panics or fails on a stray file or folder whose name is not a number.
//! - It never compares the checksum of a table's list of files.
//! - A power cut can destroy the file that names that list while `fjall` replaces it.
//! - With the settings that an earlier version stored, its compaction trusts damaged lengths.
//!
//! A crash leaves torn files too, so an impossible length does not prove damage. Such a file is cut
//! or set aside, and `fjall` and the state's flush marker then judge the rest as usual. So a start
//! that is interrupted here, however often, loses nothing.
//!
//! This file knows the private formats of `fjall` and `lsm-tree`, so both are pinned to an exact
//! version. Read their journal and table formats again before you change either pin.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

use super::{io_error, stored_settings};
use crate::damaged;

/// The kinds of entry in a journal.
const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const CLEAR: u8 = 4;
/// Marks an item that is compressed with LZ4. LZ4 shrinks nothing by more than a factor of 255.
const LZ4: u8 = 1;
const LZ4_RATIO_MAX: u64 = 255;
/// A table's file ends in a magic number, two versions, a checksum, and the offset and size of its
/// list of sections.
const TRAILER_BYTES: u64 = 38;
const SECTION_ENTRY_BYTES_MIN: u64 = 18;

/// Does nothing to a database that does not exist or is open.
pub(super) fn run(database: &Path) -> io::Result<()> {
    let Ok(lock) = File::open(database.join("lock")) else { return Ok(()) };
    if lock.try_lock().is_err() {
        return Ok(());
    }
    let steps = [set_strays_aside, verify_file_lists, cut_journals, set_tables_aside];
    let outcome = steps.into_iter().try_for_each(|step| step(database));
    let outcome = outcome
        .and_then(|()| stored_settings::update(database).map_err(|cause| io_error(cause.into())));
    // Closing the file would not unlock it while a child process that is just starting shares it.
    outcome.and(lock.unlock())
}

/// `fjall` names its journals, its tables' folders and their files by numbers.
fn set_strays_aside(database: &Path) -> io::Result<()> {
    let is_number = |name: Option<&OsStr>| {
        name.and_then(OsStr::to_str).is_some_and(|name| name.parse::<u64>().is_ok())
    };
    let mut journals = journals(database).filter(|path| !is_number(path.file_stem()));
    journals.try_for_each(|path| set_aside(database, &path, "stray"))?;
    let mut numbered = paths_in(&database.join("keyspaces")).chain(table_files(database));
    numbered.try_for_each(|path| match is_number(path.file_name()) {
        true => Ok(()),
        false => set_aside(database, &path, "stray"),
    })
}

/// With a damaged list of files, `fjall` would silently drop rows, or allocate gigabytes.
fn verify_file_lists(database: &Path) -> io::Result<()> {
    for table in paths_in(&database.join("keyspaces")) {
        // `fjall` drops a table that has no list, and the state's flush marker notices that.
        let Ok(current) = fs::read(table.join("current")) else { continue };
        if let Err(damage) = verify_named_list(&table, &current) {
            fs::rename(successor_of_current(&table).ok_or(damage)?, table.join("current"))?;
            trunkline_durable::sync(&table)?;
        }
    }
    Ok(())
}

/// Gives the number of the list that these bytes name, if they also have its checksum.
fn verify_named_list(table: &Path, current: &[u8]) -> io::Result<u64> {
    let garbled = || damaged(format!("the list of files in {table:?} is garbled"));
    let (number, checksum) = current.split_first_chunk().ok_or_else(garbled)?;
    let number = u64::from_le_bytes(*number);
    let list = fs::read(table.join(format!("v{number}"))).map_err(|it| io_error(it.into()))?;
    checksum.starts_with(&xxh3_128(&list).to_le_bytes()).then_some(number).ok_or_else(garbled)
}

/// The synced temporary file that `fjall` was renaming to `current` when the power failed. On ext4
/// with `data=writeback`, the old `current` may have lost its bytes although that rename was undone.
fn successor_of_current(table: &Path) -> Option<PathBuf> {
    let number_of = |path: PathBuf| path.file_name()?.to_str()?.strip_prefix('v')?.parse().ok();
    let newest: u64 = paths_in(table).filter_map(number_of).max()?;
    paths_in(table).find(|path| {
        path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b".tmp"))
            && fs::read(path).and_then(|it| verify_named_list(table, &it)).ok() == Some(newest)
    })
}

/// Cuts each journal at its first impossible item. `fjall` would cut there too, if it had the memory.
fn cut_journals(database: &Path) -> io::Result<()> {
    for journal in journals(database) {
        let file = File::options().read(true).write(true).open(&journal)?;
        if let Some(at) = or_none_if_short(impossible_item(&file))? {
            tracing::warn!(journal = %journal.display(), at, "a journal is torn or damaged");
            file.set_len(at)?;
        }
    }
    Ok(())
}

/// The offset of the first item that claims to be longer than the journal could hold.
fn impossible_item(journal: &File) -> io::Result<Option<u64>> {
    let journal_bytes = journal.metadata()?.len();
    let mut reader = BufReader::with_capacity(64 << 10, journal);
    let mut at = reader.stream_position()?;
    loop {
        let (head_bytes, body_bytes) = match take(&mut reader)? {
            [START | END] => (1, 12),
            [CLEAR] => (1, 8),
            [ITEM] => {
                let [_kind, compression, _table @ ..] = take::<10>(&mut reader)?;
                let key_bytes = u64::from(u16::from_le_bytes(take(&mut reader)?));
                let value_bytes = u64::from(u32::from_le_bytes(take(&mut reader)?));
                let stored_bytes = u64::from(u32::from_le_bytes(take(&mut reader)?));
                if at + stored_bytes > journal_bytes
                    || (compression == LZ4 && value_bytes > stored_bytes * LZ4_RATIO_MAX)
                {
                    return Ok(Some(at));
                }
                (21, key_bytes + stored_bytes)
            }
            _ => return Ok(None),
        };
        reader.seek_relative(body_bytes.cast_signed())?;
        at += head_bytes + body_bytes;
    }
}

/// `fjall` then reports such a file as missing, unless it is a crash's leftover that no list names.
fn set_tables_aside(database: &Path) -> io::Result<()> {
    for path in table_files(database).filter(|path| path.is_file()) {
        if or_none_if_short(impossible_count(&File::open(&path)?))?.is_some() {
            set_aside(database, &path, "damaged")?;
        }
    }
    Ok(())
}

/// Moves a file to the database's top folder, where `fjall` ignores it and an operator can see it.
fn set_aside(database: &Path, path: &Path, reason: &str) -> io::Result<()> {
    tracing::warn!(path = %path.display(), "setting a {reason} file aside");
    let name = path.strip_prefix(database).unwrap_or(path).to_string_lossy().replace('/', "-");
    fs::rename(path, database.join(format!("{name}.{reason}")))
}

fn journals(database: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    paths_in(database).filter(|path| path.extension() == Some("jnl".as_ref()))
}

fn table_files(database: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let tables = paths_in(&database.join("keyspaces"));
    let folders = tables.flat_map(|table| ["tables", "blobs"].map(|kind| table.join(kind)));
    folders.flat_map(|folder| paths_in(&folder))
}

/// The number of sections that a file claims, if the file has no room to list that many.
fn impossible_count(file: &File) -> io::Result<Option<u64>> {
    let Some(trailer_at) = file.metadata()?.len().checked_sub(TRAILER_BYTES) else {
        return Ok(None);
    };
    let mut place = [0; 8];
    file.read_exact_at(&mut place, trailer_at + 22)?;
    let list_at = u64::from_le_bytes(place);
    let Some(list_bytes) = trailer_at.checked_sub(list_at) else { return Ok(None) };
    let mut head = [0; 8];
    file.read_exact_at(&mut head, list_at)?;
    let [b'T', b'O', b'C', b'!', count @ ..] = head else { return Ok(None) };
    let count = u64::from(u32::from_le_bytes(count));
    Ok((count * SECTION_ENTRY_BYTES_MIN > list_bytes).then_some(count))
}

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn take<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

fn or_none_if_short(found: io::Result<Option<u64>>) -> io::Result<Option<u64>> {
    found.or_else(
        |cause| if cause.kind() == ErrorKind::UnexpectedEof { Ok(None) } else { Err(cause) },
    )
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use tempfile::TempDir;

    use super::*;
    use crate::disk::tests::one_table;
    use crate::{Durability, Engine};

    fn open(root: &TempDir) -> io::Result<Box<dyn Engine>> {
        one_table(root.path()).open(0)
    }

    /// Has one row in a table and a file of values, and then three commits in the journal.
    async fn sample() -> TempDir {
        let root = tempfile::tempdir().unwrap();
        let engine = open(&root).unwrap();
        engine
            .fill(0, stream::iter([Ok(("filled".into(), vec![7; 999].into()))]).boxed())
            .await
            .unwrap();
        let writes: [(_, &[u8], Option<&[u8]>); 3] = [
            (0, b"early", Some(&[0xff; 70_000])),
            (0, b"gone", None),
            (0, b"late", Some(b"value")),
        ];
        for write in writes {
            engine.commit(&mut [write].into_iter(), Durability::Synced).unwrap();
        }
        root
    }

    /// Overwrites bytes at a distance from the last place that holds `mark`.
    fn overwrite(path: &Path, mark: &[u8], distance: isize, bytes: &[u8]) {
        let content = fs::read(path).unwrap();
        let at = content.windows(mark.len()).rposition(|found| found == mark).unwrap();
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(bytes, at.checked_add_signed(distance).unwrap() as u64).unwrap();
    }

    fn has(engine: &dyn Engine, key: &str) -> bool {
        engine.get(0, key.as_bytes()).unwrap().is_some()
    }

    /// Whether reserving gigabytes fails depends on the machine, so this looks at what was reserved.
    fn reserved_peak_bytes() -> u64 {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmPeak:")).unwrap();
        peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
    }

    #[tokio::test]
    async fn a_huge_length_in_the_journal_is_its_torn_end_and_reserves_nothing() {
        for compression in [0, LZ4] {
            let root = sample().await;
            let journal = root.path().join("0/0.jnl");
            overwrite(&journal, b"latevalue", -19, &[compression]);
            overwrite(&journal, b"latevalue", if compression == LZ4 { -8 } else { -4 }, &[0xf0; 4]);
            let before = reserved_peak_bytes();
            let engine = open(&root).unwrap();
            assert!(reserved_peak_bytes() - before < 3 << 30);
            assert!(has(&*engine, "filled") && has(&*engine, "early") && !has(&*engine, "late"));
        }
    }

    #[tokio::test]
    async fn a_huge_count_of_sections_is_damage_at_every_start_and_the_file_is_kept() {
        for kind in ["tables", "blobs"] {
            let root = sample().await;
            let path = paths_in(&root.path().join("0/keyspaces/1").join(kind)).next().unwrap();
            overwrite(&path, b"TOC!", 4, &[0xff; 4]);
            let damaged = fs::read(&path).unwrap();
            for _ in 0..2 {
                assert_eq!(open(&root).err().unwrap().kind(), ErrorKind::InvalidData);
            }
            let mut kept = paths_in(&root.path().join("0"));
            assert!(kept.any(|path| fs::read(path).is_ok_and(|found| found == damaged)));
        }
    }

    #[tokio::test]
    async fn what_crashes_and_broken_off_starts_leave_costs_nothing() {
        let root = sample().await;
        let database = root.path().join("0");
        let tables = database.join("keyspaces/1/tables");
        let whole = fs::read(paths_in(&tables).next().unwrap()).unwrap();
        for length in 0..=whole.len() {
            fs::write(tables.join((1000 + length).to_string()), &whole[..length]).unwrap();
        }
        overwrite(&tables.join((1000 + whole.len()).to_string()), b"TOC!", 4, &[0xff; 4]);
        (0..5).for_each(|_| run(&database).unwrap());
        let engine = open(&root).unwrap();
        assert!(["filled", "early", "late"].iter().all(|key| has(&*engine, key)));
    }

    #[tokio::test]
    async fn a_power_cut_that_zeroes_the_name_of_the_list_of_files_costs_nothing() {
        let root = sample().await;
        let [current, temporary, newer_list] = ["current", ".tmpAbc123", "v1000"]
            .map(|name| root.path().join("0/keyspaces/1").join(name));
        let length = fs::copy(&current, temporary).unwrap();
        fs::write(current, vec![0; length as usize]).unwrap();
        // What an earlier crash has left must not set the table back.
        fs::write(&newer_list, "").unwrap();
        assert_eq!(open(&root).err().unwrap().kind(), ErrorKind::InvalidData);
        fs::remove_file(newer_list).unwrap();
        let engine = open(&root).unwrap();
        assert!(["filled", "early", "late"].iter().all(|key| has(&*engine, key)));
    }

    #[tokio::test]
    async fn the_journal_of_an_open_database_is_not_cut() {
        let root = sample().await;
        let (_engine, journal) = (open(&root).unwrap(), root.path().join("0/0.jnl"));
        overwrite(&journal, b"latevalue", -4, &[0xf0; 4]);
        let before = fs::read(&journal).unwrap();
        assert!(open(&root).is_err());
        assert!(fs::read(&journal).unwrap() == before);
    }
}
