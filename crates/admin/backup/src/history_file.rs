//! The file from which a new cluster's first replicas load their history.
//!
//! The first line says where the history ends, so a truncated file is never mistaken for a shorter
//! history. Each changeset follows, after its length in eight little-endian bytes.
//!
//! If there are drafts, the line has another label, and also gives the last event and the week. The
//! events then follow the changesets. Each has a checksum of itself, the line and all earlier events.
//!
//! If there are branches or tags, a further label adds the number of their events. Those come before the
//! events of drafts, and have the same checksums.
//!
//! The records of an administrator's backup come last, with the same checksums. A line before the
//! first gives their number, and each record repeats that number so that a checksum covers it.
//!
//! A backup without lands and drafts has a label of its own, which tells it from a new trunk.

use std::io::{self, BufRead, Read, Write};

use minicbor::Encode;
use trunkline_model::{ContentId, codec};
use trunkline_state::HistoryItem;

use crate::chain::ChainEnd;
use crate::drafts::{DraftsEnd, hash_of};

const LABEL: &str = "trunkline-history-v2";
const LABEL_WITH_DRAFTS: &str = "trunkline-history-v3";
const LABEL_WITH_RELEASES: &str = "trunkline-history-with-releases";
const LABEL_OF_ADMIN_RECORDS: &str = "trunkline-admin-records-v2 ";
const LABEL_OF_EMPTY_BACKUP: &str = "trunkline-empty-backup";

/// The history file of a new, empty trunk.
pub fn empty_history() -> Vec<u8> {
    let ChainEnd { seq, id } = ChainEnd::ROOT;
    format!("{LABEL} {seq} {id}\n").into()
}

fn header(ChainEnd { seq, id }: ChainEnd, release_count: u64, drafts: Option<DraftsEnd>) -> String {
    match drafts {
        _ if release_count > 0 => {
            let DraftsEnd { last_event, week } = drafts.unwrap_or_default();
            format!("{LABEL_WITH_RELEASES} {seq} {id} {last_event} {week} {release_count}\n")
        }
        None if seq.0 == 0 => format!("{LABEL_OF_EMPTY_BACKUP} {seq} {id}\n"),
        None => format!("{LABEL} {seq} {id}\n"),
        Some(DraftsEnd { last_event, week }) => {
            format!("{LABEL_WITH_DRAFTS} {seq} {id} {last_event} {week}\n")
        }
    }
}

/// Call this before [`HistoryWriter::begin`].
pub(crate) fn announce_admin_records(file: &mut impl Write, count: usize) -> io::Result<()> {
    if count == 0 { Ok(()) } else { writeln!(file, "{LABEL_OF_ADMIN_RECORDS}{count}") }
}

fn next_checksum(previous: ContentId, encoded: &[u8]) -> ContentId {
    hash_of(&[previous.0, hash_of(encoded).0].concat())
}

pub(crate) struct HistoryWriter<W> {
    file: W,
    checksum: ContentId,
}

impl<W: Write> HistoryWriter<W> {
    pub(crate) fn begin(
        mut file: W,
        end: ChainEnd,
        release_count: u64,
        drafts: Option<DraftsEnd>,
    ) -> io::Result<Self> {
        let line = header(end, release_count, drafts);
        file.write_all(line.as_bytes())?;
        Ok(HistoryWriter { file, checksum: hash_of(line.as_bytes()) })
    }

    pub(crate) fn append_event(&mut self, entry: &impl Encode<()>) -> io::Result<()> {
        let encoded = codec::encode(entry);
        self.checksum = next_checksum(self.checksum, &encoded);
        self.append(&[&self.checksum.0[..], &encoded].concat())
    }

    /// A land is appended as its plain encoding.
    pub(crate) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(&(bytes.len() as u64).to_le_bytes())?;
        self.file.write_all(bytes)
    }
}

/// Reads the history, oldest first. If the file was altered, the iterator yields an error before it
/// would yield the last item.
pub fn read_history(
    mut file: impl BufRead,
) -> io::Result<impl Iterator<Item = io::Result<HistoryItem>>> {
    let mut line = String::new();
    file.by_ref().take(200).read_line(&mut line)?;
    let tombstones = crate::tombstones::read_from_history(&line, &mut file)?;
    if tombstones.is_some() {
        line.clear();
        file.by_ref().take(200).read_line(&mut line)?;
    }
    let tombstones = Vec::from_iter(tombstones.unwrap_or_default().iter().cloned().map(Box::new));
    let admin_count = line.strip_prefix(LABEL_OF_ADMIN_RECORDS);
    let admin_count: u64 = admin_count.and_then(|count| count.trim().parse().ok()).unwrap_or(0);
    if admin_count > 0 {
        line.clear();
        file.by_ref().take(200).read_line(&mut line)?;
    }
    let parse = || {
        let (mut words, mut release_count) = (Vec::from_iter(line.split_whitespace()), 0);
        if let [LABEL_WITH_RELEASES, seq, id, last_event, week, count] = words[..] {
            release_count = count.parse().ok().filter(|count| *count > 0)?;
            words = if last_event == "0" {
                vec![LABEL, seq, id]
            } else {
                vec![LABEL_WITH_DRAFTS, seq, id, last_event, week]
            };
        }
        let (seq, id, drafts) = match words[..] {
            [LABEL, seq, id] | [LABEL_OF_EMPTY_BACKUP, seq @ "0", id] => (seq, id, None),
            [LABEL_WITH_DRAFTS, seq, id, last_event, week] => (
                seq,
                id,
                Some(DraftsEnd { last_event: last_event.parse().ok()?, week: week.parse().ok()? }),
            ),
            _ => return None,
        };
        let end = ChainEnd { seq: seq.parse().ok()?, id: id.parse().ok()? };
        let is_sound =
            (end.seq.0 > 0 || end == ChainEnd::ROOT) && drafts.is_none_or(|it| it.last_event > 0);
        is_sound.then_some((end, release_count, drafts))
    };
    let (end, release_count, drafts) = parse().ok_or_else(|| {
        io::Error::other("it is not a history file; make it again with this version of trunkline")
    })?;
    let (mut tip, mut checksum) = (ChainEnd::ROOT, hash_of(line.as_bytes()));
    let DraftsEnd { last_event, week } = drafts.unwrap_or_default();
    let damaged = |place: String| {
        io::Error::other(format!("the history is damaged near {place}; copy it again"))
    };
    let read = move |index: u64| {
        let bytes = read_one(&mut file).unwrap_or_default();
        let Some(earlier_events) = index.checked_sub(end.seq.0) else {
            let changeset =
                codec::decode(&bytes).ok().filter(|changeset| tip.advance(changeset).is_ok());
            let changeset = changeset.filter(|_| tip.seq < end.seq || tip == end);
            return vec![
                changeset
                    .map(HistoryItem::Land)
                    .ok_or_else(|| damaged(format!("land {}", tip.seq))),
            ];
        };
        let (stated, encoded) = bytes.split_at(bytes.len().min(size_of::<ContentId>()));
        checksum = next_checksum(checksum, encoded);
        let Some(earlier_events) = earlier_events.checked_sub(release_count) else {
            let entry = codec::decode(encoded).ok().filter(|_| stated == checksum.0);
            return vec![
                entry.map(HistoryItem::Release).ok_or_else(|| damaged("a branch or a tag".into())),
            ];
        };
        if earlier_events >= last_event {
            return vec![match codec::decode::<(u64, _)>(encoded) {
                Ok((count, record)) if count == admin_count && stated == checksum.0 => {
                    Ok(HistoryItem::Admin(record))
                }
                _ => Err(damaged("the administrator's records".into())),
            }];
        }
        match codec::decode(encoded).ok().filter(|_| stated == checksum.0) {
            // The first checksum covers the week, which is not trusted before that.
            Some(entry) if earlier_events == 0 => {
                vec![Ok(HistoryItem::Week(week)), Ok(HistoryItem::Draft(entry))]
            }
            Some(entry) => vec![Ok(HistoryItem::Draft(entry))],
            None => vec![Err(damaged(format!("event {} of the drafts", earlier_events + 1)))],
        }
    };
    let empty = line.starts_with(LABEL_OF_EMPTY_BACKUP).then_some(Ok(HistoryItem::EmptyBackup));
    Ok((0..end
        .seq
        .0
        .saturating_add(release_count)
        .saturating_add(last_event)
        .saturating_add(admin_count))
        .flat_map(read)
        .chain(empty)
        .chain(tombstones.into_iter().map(HistoryItem::Tombstone).map(Ok)))
}

fn read_one(file: &mut impl Read) -> Option<Vec<u8>> {
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    file.read_exact(&mut length).ok()?;
    file.take(u64::from_le_bytes(length)).read_to_end(&mut bytes).ok()?;
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use trunkline_model::{
        Actor, ChangeId, Changes, Changeset, DraftEvent, DraftEventKind, Header, ReleaseEvent,
        Timestamp, VersionNumber,
    };
    use trunkline_state::{DraftHistoryEntry, ReleaseHistoryEntry};

    use super::*;

    fn read_all(file: &[u8]) -> io::Result<Vec<HistoryItem>> {
        read_history(file)?.collect()
    }

    #[test]
    fn no_cut_or_flipped_byte_gives_another_history() {
        let (mut tip, mut lands) = (ChainEnd::ROOT, Vec::new());
        for id in ["one", "two"] {
            let (change_id, time) = (ChangeId::new(id).unwrap(), Timestamp(7));
            let (author, landed_by, message) = ("ada".into(), "ada".into(), id.into());
            let header = Header {
                change_id,
                author,
                landed_by,
                time,
                message,
                extensions: Default::default(),
            };
            let changeset = Changeset { parent: tip.id, header, changes: Changes::default() };
            tip.advance(&changeset).unwrap();
            lands.push(changeset);
        }
        let entry = |number| DraftHistoryEntry {
            event: DraftEvent {
                number,
                draft: ChangeId::new("draft").unwrap(),
                version: VersionNumber(1),
                actor: Actor { name: "ada".into(), acts_for: None },
                time: Timestamp(7),
                kind: DraftEventKind::Abandoned,
                is_by_administrator: None,
                credential: None,
            },
            version: None,
            changes: Vec::new(),
            is_void: None,
            standing: None,
        };
        let two_drafts = Some(DraftsEnd { last_event: 2, week: 9 });
        for (release_count, drafts) in [(0, None), (0, two_drafts), (1, None), (3, two_drafts)] {
            let mut writer = HistoryWriter::begin(Vec::new(), tip, release_count, drafts).unwrap();
            lands.iter().for_each(|land| writer.append(&codec::encode(land)).unwrap());
            let mut history = Vec::from_iter(lands.iter().cloned().map(HistoryItem::Land));
            for _ in 0..release_count {
                let event = ReleaseEvent::BranchClosed("old".parse().unwrap());
                let entry = ReleaseHistoryEntry { event, changeset: None };
                writer.append_event(&entry).unwrap();
                history.push(HistoryItem::Release(entry.into()));
            }
            history.extend(drafts.map(|it| HistoryItem::Week(it.week)));
            for entry in (1..=drafts.map_or(0, |it| it.last_event)).map(entry) {
                writer.append_event(&entry).unwrap();
                history.push(HistoryItem::Draft(entry.into()));
            }
            expect_all_damage_to_be_found(writer.file, history);
        }
    }

    fn expect_all_damage_to_be_found(file: Vec<u8>, history: Vec<HistoryItem>) {
        assert_eq!(read_all(&file).unwrap(), history);
        for (at, bit) in (0..file.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            assert!(read_all(&file[..at]).is_err(), "cut at {at}");
            let mut flipped = file.clone();
            flipped[at] ^= 1 << bit;
            assert!(
                read_all(&flipped).ok().is_none_or(|read| read == history),
                "bit {bit} of {at}"
            );
        }
    }
}
