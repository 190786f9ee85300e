//! The path index: for each path and folder, the last land that touched it and what is there now.
//!
//! A land reads and writes the rows of its own paths and of the folders above them, and no others.
//! So its cost depends neither on the age of its base nor on the length of history.
//!
//! A release branch has rows only for the paths that its own lands have touched, so creating it copies
//! nothing. Those rows tell conflicts, but not which files exist. A land without a conflict finds the
//! same files at its paths at the head as at its base, which never changes. So its proposer checks the
//! fit, and the entry carries the result.

use std::collections::hash_map::Entry;
use std::io;

use bytes::Bytes;
use foldhash::HashMap;
use minicbor::{Decode, Encode};
use trunkline_model::{RepoPath, Seq};

use crate::history::{changes_in_page, stored_path};
use crate::limits::REPLAYED_ROWS_PER_WRITE;
use crate::tables::{BlankWrites, Writes, damaged, encode, read};
use crate::transaction::Transaction;
use crate::{
    LandRecord, Misfit, PathConflict, PathKey, PathWalk, PreparedLand, Refusal, Table, Tables,
};

/// The default row describes a path that no land has touched.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Encode, Decode)]
struct PathRow {
    /// The last land that wrote or deleted exactly this path.
    #[n(0)]
    touched: Seq,
    /// The last land that touched anything beneath this path.
    #[n(1)]
    touched_beneath: Seq,
    #[n(2)]
    is_file: bool,
    /// The files at any depth beneath this path. A folder exists while this is not 0.
    #[n(3)]
    files_beneath: u64,
}

/// How many files lie at any depth beneath a path other than the root.
pub fn files_beneath(tables: &dyn Tables, path: &RepoPath) -> io::Result<u64> {
    let row: Option<PathRow> = read(tables, Table::Paths, PathKey::of(path).as_bytes())?;
    Ok(row.unwrap_or_default().files_beneath)
}

/// The land that wrote the file at a path other than the root, if the head has a file there.
pub fn last_write(tables: &dyn Tables, path: &RepoPath) -> io::Result<Option<Seq>> {
    let row: Option<PathRow> = read(tables, Table::Paths, PathKey::of(path).as_bytes())?;
    Ok(row.filter(|row| row.is_file).map(|row| row.touched))
}

/// The paths at, above or beneath which a land after `base` wrote or deleted a file, in order.
/// The root is not in the index, and is never among them.
pub fn touched_since<'a>(
    tables: &dyn Tables,
    paths: impl Iterator<Item = &'a RepoPath>,
    base: Seq,
) -> io::Result<Vec<PathConflict>> {
    let mut touched = Vec::new();
    for path in paths {
        let (mut key, mut touched_by, mut touched_beneath) =
            (PathKey::root_of(base.branch()), Seq::ZERO, Seq::ZERO);
        for name in path.elements() {
            key = key.child(name);
            let row: PathRow = read(tables, Table::Paths, key.as_bytes())?.unwrap_or_default();
            (touched_by, touched_beneath) = (touched_by.max(row.touched), row.touched_beneath);
            if touched_beneath <= base {
                break;
            }
        }
        let touched_by = touched_by.max(touched_beneath);
        if touched_by > base {
            touched.push(PathConflict { path: path.clone(), touched_by });
        }
    }
    touched.sort();
    touched.dedup();
    Ok(touched)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    Write,
    Delete,
}

/// A path that a changeset changes, or a folder above one. A changeset's nodes are listed with
/// every folder before its entries, so one pass in either direction can carry facts along the tree.
struct Node {
    path: Bytes,
    /// The position of the folder's node in the same list.
    parent: Option<usize>,
    /// The position in [`IndexUpdate::rows`].
    row: usize,
    /// `None` for a folder that the changeset only passes through.
    action: Option<Action>,
}

/// The rows that one land needs, as they are before it.
#[derive(Default)]
pub(crate) struct LoadedRows {
    update: IndexUpdate,
    /// The position of each key in [`IndexUpdate::rows`].
    positions: HashMap<PathKey, usize>,
    changesets: Vec<Vec<Node>>,
}

impl LoadedRows {
    /// Reads each row that the land needs once, and lists the nodes of each changeset.
    pub(crate) fn load(tables: &dyn Tables, land: &PreparedLand) -> io::Result<Self> {
        let mut rows = LoadedRows::default();
        rows.load_next(tables, land).map(|()| rows)
    }

    /// Turns to another land. The rows that are loaded already stay as they are.
    pub(crate) fn load_next(&mut self, tables: &dyn Tables, land: &PreparedLand) -> io::Result<()> {
        let LoadedRows { update, positions, changesets } = self;
        changesets.clear();
        for changeset in &land.stack {
            let (mut walk, mut nodes) = (PathWalk::on(land.base.branch()), Vec::<Node>::new());
            // The positions of the nodes on the way to the current path, from the top.
            let mut ancestors = Vec::<usize>::new();
            for page in &changeset.pages {
                for change in changes_in_page(page)? {
                    let action = if change.file.is_some() { Action::Write } else { Action::Delete };
                    for (depth, path, key) in walk.visit(change.path) {
                        ancestors.truncate(depth);
                        let parent = ancestors.last().copied();
                        let row = match positions.entry(key) {
                            Entry::Occupied(known) => *known.get(),
                            Entry::Vacant(unknown) => {
                                let folder = parent.map(|parent| &nodes[parent]);
                                *unknown.insert(update.load_row(tables, key, folder)?)
                            }
                        };
                        let action = (path.len() == change.path.len()).then_some(action);
                        ancestors.push(nodes.len());
                        nodes.push(Node { path: page.slice_ref(path), parent, row, action });
                    }
                }
            }
            changesets.push(nodes);
        }
        Ok(())
    }

    pub(crate) fn count(&self) -> usize {
        self.positions.len()
    }

    pub(crate) fn with_room_for_writes(mut self) -> Self {
        let keys = self.update.rows.iter().map(|(key, _)| &key.as_bytes()[..]);
        self.update.blank_writes = Some(Box::new(BlankWrites::new(Table::Paths, keys)));
        self
    }

    /// Reads again those rows that another land has written.
    pub(crate) fn reload(&mut self, tables: &dyn Tables, other: &LandRecord) -> io::Result<()> {
        let mut walk = PathWalk::on(other.seq.branch());
        for page in other.pages(tables) {
            for change in page? {
                for (_, _, key) in walk.visit(change.path.as_bytes()) {
                    if let Some(&position) = self.positions.get(&key) {
                        let row = read(tables, Table::Paths, key.as_bytes())?;
                        self.update.rows[position].1 = row.unwrap_or_default();
                    }
                }
            }
        }
        Ok(())
    }

    /// Checks the land against the index, and computes the rows after it. The land's first changeset
    /// would take the number after `head`.
    pub(crate) fn judge(
        mut self,
        land: &PreparedLand,
        head: Seq,
    ) -> io::Result<Result<IndexUpdate, Refusal>> {
        let conflicts = self.update.conflicts(&self.changesets, land.base)?;
        if !conflicts.is_empty() {
            return Ok(Err(Refusal::Conflict(conflicts)));
        }
        if let Some(message) = &land.misfit_at_base {
            return Ok(Err(Refusal::MisfitAtBase(message.clone())));
        }
        Ok(self.make_changes(head)?.map_or(Ok(self.update), Err))
    }

    /// Brings the rows to their state after the land, or stops at its first change that does not fit.
    pub(crate) fn make_changes(&mut self, head: Seq) -> io::Result<Option<Refusal>> {
        let LoadedRows { update, changesets, .. } = self;
        for (nodes, seq) in changesets.iter().zip(head.0 + 1..) {
            // Deletions go first, because they make room for a file or a folder of the same name.
            for action in [Action::Delete, Action::Write] {
                if !head.is_on_branch()
                    && let Some(refusal) = update.first_misfit(nodes, action)?
                {
                    return Ok(Some(refusal));
                }
                update.record(nodes, action, Seq(seq))?;
            }
        }
        Ok(None)
    }

    /// The rows in parts of bounded size. They are sorted, which spares the database most of its compaction.
    pub(crate) fn into_writes(self) -> impl Iterator<Item = Writes> {
        let mut rows = self.update.rows;
        rows.sort_unstable_by(|(left, _), (right, _)| left.as_bytes().cmp(right.as_bytes()));
        (0..rows.len()).step_by(REPLAYED_ROWS_PER_WRITE).map(move |start| {
            let mut writes = Writes::default();
            for (key, row) in rows[start..].iter().take(REPLAYED_ROWS_PER_WRITE) {
                writes.set(Table::Paths, key.as_bytes(), Some(encode(row)));
            }
            writes
        })
    }
}

/// The rows that one land writes, held in memory until the land is accepted.
#[derive(Default)]
pub(crate) struct IndexUpdate {
    rows: Vec<(PathKey, PathRow)>,
    blank_writes: Option<Box<BlankWrites>>,
}

impl IndexUpdate {
    pub(crate) fn save(self, state: &mut Transaction<'_>) {
        // Most rows of a land are equal, so they share one encoding.
        let mut encodings = HashMap::default();
        let rows = self.rows.iter().map(|(key, row)| {
            (&key.as_bytes()[..], encodings.entry(row).or_insert_with(|| encode(row)).clone())
        });
        match self.blank_writes {
            Some(blank) => state.set_all(*blank, rows),
            None => rows.for_each(|(key, value)| state.set(Table::Paths, key, Some(value))),
        }
    }

    fn load_row(
        &mut self,
        tables: &dyn Tables,
        key: PathKey,
        folder: Option<&Node>,
    ) -> io::Result<usize> {
        // There is no row beneath a folder that no land has entered. That saves an import nearly
        // all of its reads.
        let is_new = folder.is_some_and(|folder| self.row(folder).touched_beneath == Seq::ZERO);
        let row = if is_new { None } else { read(tables, Table::Paths, key.as_bytes())? };
        self.rows.push((key, row.unwrap_or_default()));
        Ok(self.rows.len() - 1)
    }

    fn row(&self, node: &Node) -> &PathRow {
        &self.rows[node.row].1
    }

    /// The changed paths at, above or beneath which a land after `base` wrote or deleted a file.
    fn conflicts(&self, changesets: &[Vec<Node>], base: Seq) -> io::Result<Vec<PathConflict>> {
        let mut conflicts = Vec::new();
        for nodes in changesets {
            let mut touched_at_or_above = Vec::<Seq>::with_capacity(nodes.len());
            for node in nodes {
                let above = node.parent.map_or(Seq::ZERO, |parent| touched_at_or_above[parent]);
                let newest = above.max(self.row(node).touched);
                touched_at_or_above.push(newest);
                let touched_by = newest.max(self.row(node).touched_beneath);
                if node.action.is_some() && touched_by > base {
                    conflicts.push(PathConflict { path: stored_path(&node.path)?, touched_by });
                }
            }
        }
        conflicts.sort();
        conflicts.dedup();
        Ok(conflicts)
    }

    /// The refusal for the first change with this action that does not fit the files.
    fn first_misfit(&self, nodes: &[Node], action: Action) -> io::Result<Option<Refusal>> {
        let mut file_at_or_above = Vec::<Option<&[u8]>>::with_capacity(nodes.len());
        for node in nodes {
            let row = self.row(node);
            let file_above = node.parent.and_then(|parent| file_at_or_above[parent]);
            file_at_or_above.push(file_above.or(row.is_file.then_some(&node.path[..])));
            if node.action != Some(action) || row.is_file {
                continue;
            }
            let misfit = match (action, row.files_beneath, file_above) {
                (Action::Delete, 0, _) => Misfit::DeletesNothing,
                (Action::Delete, _, _) => Misfit::DeletesFolder,
                (Action::Write, 0, None) => continue,
                (Action::Write, 0, Some(file)) => Misfit::BeneathFile(stored_path(file)?),
                (Action::Write, files, _) => Misfit::ReplacesFolder(files),
            };
            return Ok(Some(Refusal::Misfit(stored_path(&node.path)?, misfit)));
        }
        Ok(None)
    }

    /// Makes the changes with this action, and updates the folders above them.
    fn record(&mut self, nodes: &[Node], action: Action, seq: Seq) -> io::Result<()> {
        // For each node with such a change beneath it: how many files it gains.
        let mut gained_beneath = vec![None::<i64>; nodes.len()];
        for (at, node) in nodes.iter().enumerate().rev() {
            let (row, mut gained) = (&mut self.rows[node.row].1, gained_beneath[at]);
            if let Some(gained) = gained {
                row.touched_beneath = seq;
                row.files_beneath = (row.files_beneath.checked_add_signed(gained))
                    .ok_or_else(|| damaged("the path index miscounts a folder's files"))?;
            }
            if node.action == Some(action) {
                let is_file = action == Action::Write && !seq.is_on_branch();
                *gained.get_or_insert(0) += i64::from(is_file) - i64::from(row.is_file);
                (row.touched, row.is_file) = (seq, is_file);
            }
            // The rows come from the disk, so a broken invariant is damage and not a panic.
            if row.is_file && row.files_beneath > 0 {
                return Err(damaged("the path index holds a file and a folder of one name"));
            }
            if let (Some(parent), Some(gained)) = (node.parent, gained) {
                assert!(parent < at, "a folder's node comes before its entries");
                *gained_beneath[parent].get_or_insert(0) += gained;
            }
        }
        Ok(())
    }
}
