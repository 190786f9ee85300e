//! Compares the drafts that lie beneath two versions of one draft.
//!
//! Whoever amends a parent can edit the draft above it. For example, a parent that briefly contains
//! one hunk of its child makes two rebases drop that hunk. Such a person becomes an author of the
//! child. Work that has landed in the newer version's base counts as lying beneath it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};

use trunkline_admission::Budget;
use trunkline_model::{DraftChange, DraftVersion, RepoPath, Seq, VersionNumber};
use trunkline_protocol::Result;
use trunkline_state::Tables;

use crate::records::{ancestry, read_changes, read_existing_version, read_record};

/// What lies beneath an older and a newer version of one draft, oldest first.
pub(crate) struct Lineage {
    old: Vec<DraftVersion>,
    /// The versions in which the drafts of `old` have landed, and then the newer version's parents.
    new: Vec<DraftVersion>,
    /// How many versions at the start of `new` have landed.
    landed_count: usize,
}

/// Each path of a version, in order, with the version in which it last changed.
type Edits = Vec<(RepoPath, VersionNumber)>;

/// The edits of the versions that one request has read. The drafts of a stack share their parents.
#[derive(Default)]
pub(crate) struct EditCache(HashMap<VersionNumber, Edits>);

impl Lineage {
    /// Compares `older` with a version on `base` and `parents`.
    pub(crate) fn new(
        tables: &dyn Tables,
        older: &DraftVersion,
        base: Seq,
        parents: Vec<DraftVersion>,
    ) -> Result<Self> {
        let (old, mut landed) = (ancestry(tables, older.parent)?, Vec::new());
        for parent in old.iter().filter(|old| parents.iter().all(|it| it.draft != old.draft)) {
            let record = read_record(tables, &parent.draft)?;
            landed.extend(record.landed_as.filter(|seq| *seq <= base).zip(record.landed_version));
        }
        landed.sort();
        let landed_count = landed.len();
        let landed = landed.into_iter().map(|(_, number)| read_existing_version(tables, number));
        let new = landed.chain(parents.into_iter().map(Ok)).collect::<Result<_>>()?;
        Ok(Lineage { old, new, landed_count })
    }

    /// Compares two saved versions.
    pub(crate) fn between(
        tables: &dyn Tables,
        older: &DraftVersion,
        newer: &DraftVersion,
    ) -> Result<Self> {
        Self::new(tables, older, newer.base, ancestry(tables, newer.parent)?)
    }

    /// Whether the drafts beneath both versions write the same files, in the same order.
    pub(crate) fn has_same_files(&self) -> bool {
        let digest = |version: &DraftVersion| version.digest;
        self.old.iter().map(digest).eq(self.new.iter().map(digest))
    }

    /// Whether the same saves lie beneath both versions, in the same order.
    pub(crate) fn has_same_saves(&self) -> bool {
        self.old.iter().map(DraftVersion::saved_as).eq(self.new.iter().map(DraftVersion::saved_as))
    }

    /// The places of those parents of the newer version that were not beneath the older version.
    pub(crate) fn amended_parents(&self) -> impl Iterator<Item = usize> {
        let parents = &self.new[self.landed_count..];
        (0..parents.len())
            .filter(|at| self.old.iter().all(|it| it.saved_as() != parents[*at].saved_as()))
    }

    /// The paths of `own` for which the edits beneath the two versions differ, or their order does.
    pub(crate) fn amended_paths(
        &self,
        tables: &dyn Tables,
        budget: &Budget,
        cache: &mut EditCache,
        own: &[DraftChange],
    ) -> Result<BTreeSet<RepoPath>> {
        let pairs = self.old.iter().zip(&self.new);
        let shared = pairs.take_while(|(old, new)| old.number == new.number).count();
        let mut edits_by_path = HashMap::<usize, [Vec<VersionNumber>; 2]>::new();
        for (side, versions) in [&self.old, &self.new].into_iter().enumerate() {
            for version in &versions[shared..] {
                budget.check_cancelled()?;
                let edits = cache.edits_of(tables, budget, version)?;
                for (at, DraftChange { change, .. }) in own.iter().enumerate() {
                    if let Ok(found) = edits.binary_search_by(|(path, _)| path.cmp(&change.path)) {
                        edits_by_path.entry(at).or_default()[side].push(edits[found].1);
                    }
                }
            }
        }
        let amended = edits_by_path.into_iter().filter(|(_, [old, new])| old != new);
        Ok(amended.map(|(at, _)| own[at].change.path.clone()).collect())
    }
}

impl EditCache {
    fn edits_of(
        &mut self,
        tables: &dyn Tables,
        budget: &Budget,
        version: &DraftVersion,
    ) -> Result<&Edits> {
        Ok(match self.0.entry(version.number) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unread) => {
                let edit = |it: DraftChange| {
                    (it.change.path, it.unchanged_since.unwrap_or(version.number))
                };
                let changes = read_changes(tables, budget, version)?;
                unread.insert(changes.into_iter().map(edit).collect())
            }
        })
    }
}

/// Whether `version` is `earlier`, a version of the same draft, or differs from it only by what has
/// landed beneath it.
pub(crate) fn is_clean_rebase(
    tables: &dyn Tables,
    version: &DraftVersion,
    earlier: VersionNumber,
) -> Result<bool> {
    if earlier == version.number || !version.is_rebase_of(earlier) {
        return Ok(earlier == version.number);
    }
    let earlier = read_existing_version(tables, earlier)?;
    Ok(Lineage::between(tables, &earlier, version)?.has_same_saves())
}
