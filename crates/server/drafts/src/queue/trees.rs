//! The trees that checks were run on, and how two trees differ within a guard.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use trunkline_admission::Budget;
use trunkline_model::{
    Candidate, CandidateNumber, DraftChange, DraftVersion, Layer, RepoPath, Revision, Selection,
    Seq, TreeSource, VersionNumber, View,
};
use trunkline_protocol::{Error, Result};
use trunkline_state::{Tables, Week, disk_error, read_branch, read_candidate};

use crate::Host;
use crate::base_tree::{find_all, with_changes};
use crate::queue_limits::NAMED_CAUSES_MAX;
use crate::records::{ancestry, read_changes, read_existing_version, read_record};

fn read_existing_candidate(live: &dyn Tables, number: CandidateNumber) -> Result<Candidate> {
    let unknown = || Error::not_found(format!("there is no candidate {number}"));
    read_candidate(live, number).map_err(disk_error)?.ok_or_else(unknown)
}

/// Whether the history of the number `at` has the land of a version's draft.
fn has_landed_by(live: &dyn Tables, version: &DraftVersion, at: Seq) -> Result<bool> {
    let Some(landed) = read_record(live, &version.draft)?.landed_as else { return Ok(false) };
    if let (Some(number), None) = (at.branch(), landed.branch()) {
        let branch = read_branch(live, number).map_err(disk_error)?;
        return Ok(branch.is_some_and(|branch| landed <= branch.base));
    }
    Ok(landed.branch() == at.branch() && landed <= at)
}

/// What a draft's version or a candidate is made of.
pub struct LayerParts {
    /// The trunk number on which it was made.
    pub base: Seq,
    /// The versions whose changes it has, oldest first.
    pub versions: Vec<DraftVersion>,
    /// The merged files, which lie over those changes.
    pub merged: Vec<DraftChange>,
    /// The week with which a candidate expires, even if its versions live longer.
    pub week: Option<Week>,
}

impl LayerParts {
    /// Reads the parts of a layer that lies over the number `over`, or else over its own base.
    pub fn read(live: &dyn Tables, layer: Layer, over: Option<Seq>) -> Result<Self> {
        match layer {
            Layer::Draft(number) => Self::of_version(live, number, over),
            Layer::Candidate(number) => Self::of_candidate(live, number),
        }
    }

    /// A submit does not land a parent again, so a parent that has landed by `over` is left out.
    fn of_version(live: &dyn Tables, number: VersionNumber, over: Option<Seq>) -> Result<Self> {
        let top = read_existing_version(live, number)?;
        let over = over.filter(|_| top.omits_landed_parents == Some(true));
        let (base, mut versions) = (top.base, Vec::new());
        for parent in ancestry(live, top.parent)? {
            let has_landed = match over {
                Some(over) => has_landed_by(live, &parent, over)?,
                None => false,
            };
            if !has_landed {
                versions.push(parent);
            }
        }
        versions.push(top);
        Ok(LayerParts { base, versions, merged: Vec::new(), week: None })
    }

    pub(super) fn of_candidate(live: &dyn Tables, number: CandidateNumber) -> Result<Self> {
        let Candidate { base, versions, merged, week, .. } = read_existing_candidate(live, number)?;
        let versions = versions.into_iter().map(|number| read_existing_version(live, number));
        let merged = merged.into_iter().map(|change| DraftChange::new(change, None)).collect();
        Ok(LayerParts {
            base,
            versions: versions.collect::<Result<_>>()?,
            merged,
            week: Some(week),
        })
    }
}

/// Compares tested trees with one other tree. Each tested tree is read once.
pub(super) struct Comparison<'a> {
    host: &'a dyn Host,
    budget: &'a Budget,
    tree: &'a View,
    tested: HashMap<Revision, View>,
}

impl<'a> Comparison<'a> {
    pub(super) fn with(host: &'a dyn Host, budget: &'a Budget, tree: &'a View) -> Self {
        Comparison { host, budget, tree, tested: HashMap::new() }
    }

    pub(super) async fn is_same(&mut self, tested: Revision, guard: &Selection) -> Result<bool> {
        Ok(self.differences(tested, guard).await?.1.is_empty())
    }

    /// The trunk number beneath a tested tree, and the first files within a guard that differ in it.
    pub(super) async fn differences(
        &mut self,
        tested: Revision,
        guard: &Selection,
    ) -> Result<(Seq, Vec<RepoPath>)> {
        let Comparison { host, budget, tree, .. } = *self;
        let tested = &*match self.tested.entry(tested) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unread) => unread.insert(tested_view(host, budget, tested).await?),
        };
        let mut paths = Vec::new();
        let compare = |trees: &dyn TreeSource, after: &RepoPath| {
            tree.changes_since(trees, tested, guard, after, NAMED_CAUSES_MAX)
        };
        let mut next = Some(RepoPath::root());
        // A page can be empty although more follow.
        while let Some(after) = next.filter(|_| paths.is_empty()) {
            let page = find_all(host, budget, &[after], compare).await?.remove(0);
            paths.extend(page.items.into_iter().map(|change| change.path));
            next = page.next;
        }
        Ok((tested.seq(), paths))
    }
}

/// The tree that a run at this revision has read.
async fn tested_view(host: &dyn Host, budget: &Budget, at: Revision) -> Result<View> {
    let own_budget = budget.clone();
    let read = move |_: &dyn Host, live: &dyn Tables| {
        let layer = at.layer().ok_or_else(|| Error::invalid(format!("{at} holds no draft")))?;
        let mut parts = LayerParts::read(live, layer, None)?;
        let base = at.stated_seq().unwrap_or(parts.base);
        if base != parts.base {
            parts = LayerParts::read(live, layer, Some(base))?;
        }
        let mut changes = Vec::new();
        for version in &parts.versions {
            changes.extend(read_changes(live, &own_budget, version)?);
        }
        changes.extend(parts.merged);
        Ok((base, changes))
    };
    let (base, changes) = host.compute(budget, read).await?;
    let trunk = host.trunk_view(budget, base).await?;
    Ok(with_changes(&trunk, changes.iter().map(|edit| &edit.change)))
}
