//! Serves release branches and tags as refs.
//!
//! The gateway keeps a copy of all their events, and asks a quorum for newer ones before each listing. So
//! no branch that it lists is ever behind. `refs` applies the new events to one repository's list, and
//! `branches` derives the commits.

mod branches;
mod refs;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use trunkline_model::{BranchNumber, RefName, ReleaseEvent, Seq};
use trunkline_protocol::Result;

pub(crate) use self::refs::{ReleaseRef, ReleaseRefs};
use crate::limits::REF_LISTS_BYTES;
use crate::store::RepositoryKey;
use crate::{GitGateway, Payer};

pub(crate) const BRANCH_PREFIX: &str = "refs/heads/";
pub(crate) const TAG_PREFIX: &str = "refs/tags/";

#[derive(Clone)]
pub(crate) struct KnownBranch {
    pub(crate) number: BranchNumber,
    pub(crate) name: RefName,
    pub(crate) base: Seq,
    pub(crate) head: Seq,
}

/// All branches and tags at one moment.
#[derive(Clone, Default)]
pub(crate) struct Catalog {
    events: Vec<Arc<ReleaseEvent>>,
    pub(crate) branches: BTreeMap<BranchNumber, KnownBranch>,
    numbers: BTreeMap<RefName, BranchNumber>,
}

impl Catalog {
    pub(crate) fn branch(&self, name: &RefName) -> Option<&KnownBranch> {
        self.branches.get(self.numbers.get(name)?)
    }

    fn add(&mut self, event: ReleaseEvent) {
        match &event {
            ReleaseEvent::BranchCreated(name, base) => {
                let number = BranchNumber(self.branches.len() as u32 + 1);
                self.numbers.insert(name.clone(), number);
                self.branches.insert(
                    number,
                    KnownBranch { number, name: name.clone(), base: *base, head: number.at(0) },
                );
            }
            ReleaseEvent::Landed(seq, _) => {
                if let Some(branch) = seq.branch().and_then(|number| self.branches.get_mut(&number))
                {
                    branch.head = *seq;
                }
            }
            _ => {}
        }
        self.events.push(Arc::new(event));
    }
}

/// What a gateway remembers of branches and tags.
pub(crate) struct ReleaseCache {
    catalog: Mutex<Arc<Catalog>>,
    /// By the store's number and the repository.
    lists: Cache<(u64, RepositoryKey), Arc<ReleaseRefs>, ListWeight>,
}

#[derive(Clone)]
struct ListWeight;

impl Weighter<(u64, RepositoryKey), Arc<ReleaseRefs>> for ListWeight {
    fn weight(&self, _: &(u64, RepositoryKey), refs: &Arc<ReleaseRefs>) -> u64 {
        refs.memory_bytes() as u64
    }
}

impl Default for ReleaseCache {
    fn default() -> Self {
        // A list must fit in its shard.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(REF_LISTS_BYTES)
            .estimated_items_capacity(1024)
            .build();
        let options = options.expect("both capacities are given");
        ReleaseCache {
            catalog: Mutex::default(),
            lists: Cache::with_options(options, ListWeight, <_>::default(), <_>::default()),
        }
    }
}

impl GitGateway {
    /// The branches and tags, with all that was acknowledged before this call.
    pub(crate) async fn catalog(&self, payer: &Payer) -> Result<Arc<Catalog>> {
        let known = self.releases.catalog.lock().events.len();
        let (events, _) = payer.client.release_events(known as u64).await?;
        let mut catalog = self.releases.catalog.lock();
        let added_meanwhile = catalog.events.len() - known;
        for event in events.into_iter().skip(added_meanwhile) {
            Arc::make_mut(&mut catalog).add(event);
        }
        Ok(catalog.clone())
    }
}
