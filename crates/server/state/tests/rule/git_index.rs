//! The Git index takes only the next page, and finds whatever its pages have named.

use std::collections::BTreeSet;

use proptest::prelude::*;
use trunkline_model::{ChangesetId, Seq};
use trunkline_protocol::{GitIndexPage, IndexedCommit};
use trunkline_state::{Command, LandRecord, git_index};

use crate::support::Trunk;

/// A trunk, and the first page for it, which has two commits.
fn start() -> (Trunk, GitIndexPage) {
    let mut trunk = Trunk::default();
    trunk.command(Command::RaiseFeatureLevel(5)).unwrap();
    trunk.land(0, "1", "a").unwrap();
    let land = (Seq(1), LandRecord::read_existing(&trunk.0, Seq(1)).unwrap().id);
    let commits = vec![IndexedCommit::default(); 2];
    (trunk, GitIndexPage { first: 1, land, commits, ..Default::default() })
}

fn add(trunk: &mut Trunk, page: GitIndexPage) -> Vec<u64> {
    trunk.command(Command::AddToGitIndex(Box::new(page))).unwrap();
    git_index::tips(&trunk.0).unwrap()
}

#[test]
fn a_page_is_ignored_if_it_leaves_a_gap_names_a_lost_land_or_is_of_another_epoch() {
    let (mut trunk, page) = start();
    let at = |first| GitIndexPage { first, ..page.clone() };
    assert!(add(&mut trunk, at(3)).is_empty());
    assert!(
        add(&mut trunk, GitIndexPage { land: (Seq(1), ChangesetId::ROOT), ..at(1) }).is_empty()
    );
    assert_eq!([1, 3, 1, 6].map(|first| add(&mut trunk, at(first))), [[2], [4], [4], [4]]);
    trunk.command(Command::ClearGitIndex(0)).unwrap();
    assert!(add(&mut trunk, at(1)).is_empty());
    assert_eq!(add(&mut trunk, GitIndexPage { epoch: 1, ..at(1) }), [2]);
    trunk.command(Command::ClearGitIndex(0)).unwrap();
    assert_eq!(git_index::tips(&trunk.0).unwrap(), [2]);
}

proptest! {
    /// The fingerprints differ in few bits, so that they share rows.
    #[test]
    fn a_search_gives_the_commits_that_brought_the_objects(
        objects in prop::collection::btree_map((0..3u64, 0..50u64), (0..6u64, any::<bool>()), 0..60),
    ) {
        let (mut trunk, page) = start();
        let objects = Vec::from_iter(
            objects.into_iter().map(|((high, low), (commit, is_asked))| (high << 32 | low, commit, is_asked)),
        );
        for number in 0..3 {
            let own = objects.iter().filter(|(_, commit, _)| commit / 2 == number);
            let objects = own.map(|(fingerprint, commit, _)| (fingerprint << 16) | (commit % 2)).collect();
            add(&mut trunk, GitIndexPage { first: 2 * number + 1, objects, ..page.clone() });
        }
        let asked = objects.iter().filter(|(.., is_asked)| *is_asked);
        let (ranges, expected): (_, BTreeSet<_>) = asked.map(|(id, commit, _)| ((*id, *id), commit + 1)).unzip();
        prop_assert_eq!(git_index::find(&trunk.0, ranges).unwrap(), Vec::from_iter(expected));
    }
}
