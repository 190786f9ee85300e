//! The trees that checks were run on, and how two trees differ within a guard.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use trunkline_admission::Budget;
use trunkline_model::{
    Candidate, CandidateNumber, DraftChange, DraftVersion, Layer, RepoPath, Revision, Selection,
    Seq, TreeSource, VersionNumber, View,
};
use trunkline_protocol::{Error, Result};
use trunkline_state::{Tables, Week, disk_error, read_candidate};

use crate::Host;
use crate::base_tree::{find_all, with_changes};
use crate::queue_limits::NAMED_CAUSES_MAX;
use crate::records::{ancestry, read_changes, read_existing_version};

fn read_existing_candidate(live: &dyn Tables, number: CandidateNumber) -> Result<Candidate> {
    let unknown = || Error::not_found(format!("there is no candidate {number}"));
    read_candidate(live, number).map_err(disk_error)?.ok_or_else(unknown)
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
    /// Reads the parts of a layer.
    pub fn read(live: &dyn Tables, layer: Layer) -> Result<Self> {
        match layer {
            Layer::Draft(number) => Self::of_version(live, number),
            Layer::Candidate(number) => Self::of_candidate(live, number),
        }
    }

    fn of_version(live: &dyn Tables, number: VersionNumber) -> Result<Self> {
        let versions = ancestry(live, Some(number))?;
        let base = versions.last().expect("a stack includes its top").base;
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
        let compare = |trees: &dyn TreeSource, after: &RepoPath| {
            tree.changes_since(trees, tested, guard, after, NAMED_CAUSES_MAX)
        };
        let (mut paths, mut next) = (Vec::new(), Some(RepoPath::root()));
        // A page can be empty although more follow.
        while let Some(after) = next.filter(|_| paths.is_empty()) {
            let page = find_all(host, budget, &[after], compare).await?.remove(0);
            paths.extend(page.items.into_iter().map(|change| change.path));
            next = page.next;
        }
        Ok((tested.seq(), paths))
    }
}

async fn tested_view(host: &dyn Host, budget: &Budget, at: Revision) -> Result<View> {
    let own_budget = budget.clone();
    let read = move |_: &dyn Host, live: &dyn Tables| {
        let layer = at.layer().ok_or_else(|| Error::invalid(format!("{at} holds no draft")))?;
        let LayerParts { base, versions, merged, .. } = LayerParts::read(live, layer)?;
        let mut changes = Vec::new();
        for version in &versions {
            changes.extend(read_changes(live, &own_budget, version)?);
        }
        changes.extend(merged);
        Ok((at.stated_seq().unwrap_or(base), changes))
    };
    let (base, changes) = host.compute(budget, read).await?;
    let trunk = host.trunk_view(budget, base).await?;
    Ok(with_changes(&trunk, changes.iter().map(|edit| &edit.change)))
}
