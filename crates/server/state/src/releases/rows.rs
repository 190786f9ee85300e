//! The rows of branches and tags, and how to read them. All are in [`Table::History`].

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{Branch, BranchNumber, RefName, ReleaseEvent, Tag, stable_lowercase};

use crate::tables::{damaged, decode, read};
use crate::{KeyRange, Table, Tables};

/// The last numbers that were given out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct ReleaseTotals {
    /// The newest branch.
    #[n(0)]
    pub last_branch: BranchNumber,
    /// How many [events](ReleaseEvent) there have been.
    #[n(1)]
    pub event_count: u64,
}

/// What has a name. Each kind has a list of its own, so that listing one never reads the others.
#[derive(Clone, Copy)]
pub(super) enum NameKind {
    /// The row holds a [`BranchNumber`].
    Branch = b'n' as isize,
    /// The row holds a [`Tag`].
    Tag = b't' as isize,
    /// Likewise.
    DeletedTag = b'x' as isize,
}

impl NameKind {
    /// Names that differ only in letter case share a key, as their files do in many Git clones.
    pub(super) fn key(self, name: &str) -> Vec<u8> {
        [&[b'r', self as u8], stable_lowercase(name).as_bytes()].concat()
    }

    fn keys_after(self, after: Option<&RefName>) -> KeyRange {
        KeyRange::prefix(&self.key("")).after(&self.key(after.map_or("", RefName::as_str)))
    }
}

pub(super) fn branch_key(number: BranchNumber) -> Vec<u8> {
    [&b"rb"[..], &number.0.to_be_bytes()].concat()
}

const EVENT_PREFIX: &[u8] = b"re";

pub(super) fn event_key(number: u64) -> Vec<u8> {
    [EVENT_PREFIX, &number.to_be_bytes()].concat()
}

/// The holder of a name.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Named {
    /// A branch, open or closed.
    Branch(Branch),
    /// A tag.
    Tag(Tag),
    /// A tag that has been deleted, and keeps its name from being used again.
    DeletedTag(Tag),
}

impl Named {
    pub(super) fn name(&self) -> &RefName {
        match self {
            Named::Branch(branch) => &branch.name,
            Named::Tag(tag) | Named::DeletedTag(tag) => &tag.name,
        }
    }

    pub(super) fn decode(tables: &dyn Tables, kind: NameKind, row: &[u8]) -> io::Result<Self> {
        Ok(match kind {
            NameKind::Branch => Named::Branch(existing_branch(tables, decode(row)?)?),
            NameKind::Tag => Named::Tag(decode(row)?),
            NameKind::DeletedTag => Named::DeletedTag(decode(row)?),
        })
    }

    /// The holder of a name in any letter case, among these kinds.
    pub(super) fn read(
        tables: &dyn Tables,
        kinds: &[NameKind],
        name: &str,
    ) -> io::Result<Option<Self>> {
        for &kind in kinds {
            if let Some(row) = tables.get(Table::History, &kind.key(name))? {
                return Self::decode(tables, kind, &row).map(Some);
            }
        }
        Ok(None)
    }
}

pub(super) const ALL_KINDS: &[NameKind] = &[NameKind::Branch, NameKind::Tag, NameKind::DeletedTag];

/// The holder of exactly this name.
pub fn find_name(tables: &dyn Tables, name: &RefName) -> io::Result<Option<Named>> {
    Ok(Named::read(tables, ALL_KINDS, name.as_str())?.filter(|holder| holder.name() == name))
}

/// A branch. The result is `None` for a number that has not been given out.
pub fn read_branch(tables: &dyn Tables, number: BranchNumber) -> io::Result<Option<Branch>> {
    read(tables, Table::History, &branch_key(number))
}

pub(crate) fn existing_branch(tables: &dyn Tables, number: BranchNumber) -> io::Result<Branch> {
    read_branch(tables, number)?.ok_or_else(|| damaged(format!("branch {} is lost", number.0)))
}

/// The name of an existing branch, or `None` for the trunk.
pub fn branch_name(
    tables: &dyn Tables,
    number: Option<BranchNumber>,
) -> io::Result<Option<RefName>> {
    number.map(|number| Ok(existing_branch(tables, number)?.name)).transpose()
}

/// The branches whose names sort after `after`.
pub fn branches_after<'a>(
    tables: &'a dyn Tables,
    after: Option<&RefName>,
) -> impl Iterator<Item = io::Result<Branch>> + use<'a> {
    let rows = tables.scan(Table::History, &NameKind::Branch.keys_after(after));
    rows.map(|row| existing_branch(tables, decode(&row?.1)?))
}

/// The tags whose names sort after `after`, without the deleted ones.
pub fn tags_after(
    tables: &dyn Tables,
    after: Option<&RefName>,
) -> impl Iterator<Item = io::Result<Tag>> + use<> {
    tables.scan(Table::History, &NameKind::Tag.keys_after(after)).map(|row| decode(&row?.1))
}

/// The tags that were deleted, whose names stay taken.
pub fn deleted_tags(tables: &dyn Tables) -> impl Iterator<Item = io::Result<Tag>> + use<> {
    tables.scan(Table::History, &NameKind::DeletedTag.keys_after(None)).map(|row| decode(&row?.1))
}

/// An event whose number has been given out.
pub fn read_release_event(tables: &dyn Tables, number: u64) -> io::Result<ReleaseEvent> {
    let event = read(tables, Table::History, &event_key(number))?;
    event.ok_or_else(|| damaged(format!("the event {number} of the branches and tags is lost")))
}

/// The events that follow the first `count`.
pub fn release_events_after(
    tables: &dyn Tables,
    count: u64,
) -> impl Iterator<Item = io::Result<ReleaseEvent>> + use<> {
    let keys = KeyRange::prefix(EVENT_PREFIX).after(&event_key(count));
    tables.scan(Table::History, &keys).map(|row| decode(&row?.1))
}
