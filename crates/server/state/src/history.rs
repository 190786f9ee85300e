//! Landed changesets. A file list is stored in pages, so that no reader has to hold all of it.

use std::borrow::Cow;
use std::io;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{
    BranchNumber, Change, ChangeId, Changes, ChangesDigest, ChangesetId, FileEntry, Header,
    LandCost, Page, RepoPath, Seq,
};

use crate::command::PreparedChangeset;
use crate::limits::{BYTES_PER_WEIGHT, PAGE_BYTES, PAGE_CHANGES_MAX};
use crate::tables::{damaged, decode, encode, read};
use crate::transaction::Transaction;
use crate::{KeyRange, Table, Tables, Tip};

/// The fields of a stored [`Change`] that the land rule needs. The path borrows from the page, so
/// the rule reads a file list without allocating for each change.
#[derive(Decode)]
pub(crate) struct BorrowedChange<'a> {
    #[cbor(b(0), with = "minicbor::bytes")]
    pub(crate) path: &'a [u8],
    #[n(1)]
    pub(crate) file: Option<FileEntry>,
}

pub(crate) fn changes_in_page(page: &[u8]) -> io::Result<Vec<BorrowedChange<'_>>> {
    decode(page)
}

pub(crate) fn stored_path(bytes: &[u8]) -> io::Result<RepoPath> {
    RepoPath::new(bytes).map_err(|cause| damaged(cause.to_string()))
}

/// Hashes a changeset's file list, and encodes it as the pages that the state will store.
pub(crate) fn prepare(header: Header, changes: &Changes) -> PreparedChangeset {
    let sizes = LandCost::of_each(changes).map(|cost| cost.list_bytes);
    let (pages, page_ends) = paginate(changes, sizes, |change| &change.path);
    let change_count = changes.len() as u64;
    PreparedChangeset { header, digest: changes.digest(), change_count, pages, page_ends }
}

/// Encodes a list that is sorted by path as pages. Also returns the last path of each page except
/// the last page. `sizes` gives the size of each item in bytes.
pub(crate) fn paginate<T: Encode<()>>(
    items: &[T],
    sizes: impl Iterator<Item = u64>,
    path_of: impl Fn(&T) -> &RepoPath,
) -> (Vec<Bytes>, Vec<RepoPath>) {
    let (mut pages, mut page_ends) = (Vec::new(), Vec::new());
    let (mut start, mut bytes) = (0, 0);
    for (size, end) in sizes.zip(1..) {
        bytes += size;
        if end - start == PAGE_CHANGES_MAX || bytes >= PAGE_BYTES || end == items.len() {
            pages.push(encode(&items[start..end]));
            page_ends.push(path_of(&items[end - 1]).clone());
            (start, bytes) = (end, 0);
        }
    }
    page_ends.pop();
    (pages, page_ends)
}

/// A landed changeset, without its file list.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct LandRecord {
    /// The changeset's number.
    #[n(0)]
    pub seq: Seq,
    /// The changeset's link in the hash chain.
    #[n(1)]
    pub id: ChangesetId,
    /// Who made the change, when and why.
    #[n(2)]
    pub header: Header,
    /// How many paths the changeset touched.
    #[n(3)]
    pub change_count: u64,
    /// The size of the file list, in ordinary changes. Very long paths count as several changes, so
    /// a bound on weight is also a bound on memory. A list of several pages weighs at least
    /// [`PAGE_CHANGES_MAX`].
    #[n(4)]
    pub weight: u64,
    /// The sum of the weights of this land and all earlier lands.
    #[n(5)]
    pub total_weight: u64,
    /// The last path of each page except the last page.
    #[n(6)]
    pub(crate) page_ends: Vec<RepoPath>,
}

pub(crate) fn page_key(seq: Seq, page: usize) -> Vec<u8> {
    [&seq.0.to_be_bytes()[..], &(page as u32).to_be_bytes()].concat()
}

impl LandRecord {
    /// The record of a number. The result is `None` for 0 and for numbers beyond the head.
    pub fn read(tables: &dyn Tables, seq: Seq) -> io::Result<Option<LandRecord>> {
        read(tables, Table::History, &seq.0.to_be_bytes())
    }

    /// The record of a number that the caller knows to lie between 1 and the head.
    pub fn read_existing(tables: &dyn Tables, seq: Seq) -> io::Result<LandRecord> {
        let missing = || io::Error::other(format!("this replica does not hold land {seq}"));
        Self::read(tables, seq)?.ok_or_else(missing)
    }

    /// Whether the whole file list is one page.
    pub fn is_single_page(&self) -> bool {
        self.page_ends.is_empty()
    }

    /// The next changes whose paths sort after `after`. Pass the root for the first page.
    pub fn changes_after(
        &self,
        tables: &dyn Tables,
        after: &RepoPath,
    ) -> io::Result<Page<Change, RepoPath>> {
        let page = self.page_ends.partition_point(|end| end <= after);
        let mut items = self.page(tables, page)?;
        items.retain(|change| change.path > *after);
        Ok(Page { items, next: self.page_ends.get(page).cloned() })
    }

    /// The changes at or beneath `path`, from the first page that can hold any.
    pub fn first_changes_under(
        &self,
        tables: &dyn Tables,
        path: &RepoPath,
    ) -> io::Result<Vec<Change>> {
        self.pages_under(tables, path).next().unwrap_or(Ok(Vec::new()))
    }

    /// The changes at or beneath `path`, in order, a page at a time.
    pub fn pages_under<'a>(
        &'a self,
        tables: &'a dyn Tables,
        path: &'a RepoPath,
    ) -> impl Iterator<Item = io::Result<Vec<Change>>> + 'a {
        let first = self.page_ends.partition_point(|end| end < path);
        let last = self.page_ends.partition_point(|end| end < path || path.covers(end));
        (first..=last).map(move |page| {
            let mut changes = self.page(tables, page)?;
            changes.retain(|change| path.covers(&change.path));
            Ok(changes)
        })
    }

    /// The file that this land wrote at each path. Sorted paths read each page only once.
    pub fn files_written<'a>(
        &self,
        tables: &dyn Tables,
        paths: impl Iterator<Item = &'a RepoPath>,
    ) -> io::Result<Vec<Option<FileEntry>>> {
        let (mut files, mut loaded_page, mut changes) = (Vec::new(), None, Vec::new());
        for path in paths {
            let page = self.page_ends.partition_point(|end| end < path);
            if loaded_page.replace(page) != Some(page) {
                changes = self.page(tables, page)?;
            }
            let found = changes.binary_search_by(|change| change.path.cmp(path));
            files.push(found.ok().and_then(|at| changes[at].file));
        }
        Ok(files)
    }

    /// All the changes, in order, a page at a time.
    pub fn pages<'a>(
        &'a self,
        tables: &'a dyn Tables,
    ) -> impl Iterator<Item = io::Result<Vec<Change>>> + 'a {
        (0..=self.page_ends.len()).map(move |page| self.page(tables, page))
    }

    fn page(&self, tables: &dyn Tables, page: usize) -> io::Result<Vec<Change>> {
        if self.change_count == 0 {
            return Ok(Vec::new());
        }
        let lost = || damaged(format!("page {page} of land {} is lost", self.seq));
        decode(&tables.get(Table::History, &page_key(self.seq, page))?.ok_or_else(lost)?)
    }
}

#[derive(Encode, Decode)]
pub(crate) struct ChangeIdRow {
    #[n(0)]
    pub(crate) seq: Seq,
    /// Tells a retry from a reuse of the id with other files.
    #[n(1)]
    pub(crate) digest: ChangesDigest,
}

/// The number that a change id landed as, on a branch or else on the trunk.
pub fn find_change(
    tables: &dyn Tables,
    branch: Option<BranchNumber>,
    id: &ChangeId,
) -> io::Result<Option<Seq>> {
    Ok(change_id_row(tables, branch, id)?.map(|row| row.seq))
}

/// The change ids that begin with `start`, each with its land, on a branch or else on the trunk.
pub fn changes_starting_with(
    tables: &dyn Tables,
    branch: Option<BranchNumber>,
    start: &ChangeId,
) -> impl Iterator<Item = io::Result<(String, Seq)>> + use<> {
    let prefix = change_id_key(branch, start);
    let id_offset = prefix.len() - start.as_str().len();
    tables.scan(Table::ChangeIds, &KeyRange::prefix(&prefix)).map(move |row| {
        let (key, value) = row?;
        Ok((String::from_utf8_lossy(&key[id_offset..]).into(), decode::<ChangeIdRow>(&value)?.seq))
    })
}

pub(crate) fn change_id_row(
    tables: &dyn Tables,
    branch: Option<BranchNumber>,
    id: &ChangeId,
) -> io::Result<Option<ChangeIdRow>> {
    read(tables, Table::ChangeIds, &change_id_key(branch, id))
}

fn change_id_key(branch: Option<BranchNumber>, id: &ChangeId) -> Cow<'_, [u8]> {
    /// No UTF-8 text starts with this byte, so no id on the trunk has such a key.
    const BRANCH_PREFIX: &[u8] = &[0x80];
    let id = id.as_str().as_bytes();
    branch.map_or(id.into(), |branch| [BRANCH_PREFIX, &branch.0.to_be_bytes(), id].concat().into())
}

impl PreparedChangeset {
    /// See [`LandRecord::weight`].
    pub(crate) fn weight(&self) -> u64 {
        let list_bytes: u64 = self.pages.iter().map(|page| page.len() as u64).sum();
        let least_weight = if self.page_ends.is_empty() { 0 } else { PAGE_CHANGES_MAX as u64 };
        self.change_count.max(list_bytes / BYTES_PER_WEIGHT).max(least_weight)
    }
}

/// Gives a changeset the next number, with the head as its parent. That is the whole rebase.
pub(crate) fn append(
    state: &mut Transaction<'_>,
    tip: &mut Tip,
    changeset: PreparedChangeset,
) -> io::Result<()> {
    let weight = changeset.weight();
    let PreparedChangeset { header, digest, change_count, pages, page_ends } = changeset;
    let (seq, id) = (tip.head.next(), header.id_on(tip.head_id, digest));
    let total_weight = tip.total_weight.saturating_add(weight);
    (tip.head, tip.head_id, tip.total_weight) = (seq, id, total_weight);

    state.put(
        Table::ChangeIds,
        &change_id_key(seq.branch(), &header.change_id),
        &ChangeIdRow { seq, digest },
    );
    for (page, bytes) in pages.into_iter().enumerate() {
        state.set(Table::History, &page_key(seq, page), Some(bytes));
    }
    let record = LandRecord { seq, id, header, change_count, weight, total_weight, page_ends };
    state.put(Table::History, &seq.0.to_be_bytes(), &record);
    tip.save(state)
}
