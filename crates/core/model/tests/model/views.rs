use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use trunkline_model::*;

use crate::repo::{Files, Trees, file};

/// Few names, so that files and folders keep replacing each other. `a-` sorts between `a` and `a/`
/// as bytes, but not as elements.
fn any_path() -> impl Strategy<Value = RepoPath> {
    let element = prop::sample::select(vec!["a", "a-", "b"]);
    prop::collection::vec(element, 1..4).prop_map(|elements| elements.join("/").parse().unwrap())
}

/// Clears what is in the way of `path`, then writes it if there is a version.
fn land(files: &mut Files, path: &RepoPath, version: Option<u64>) -> Vec<Change> {
    let in_the_way = files.extract_if(.., |other, _| other.conflicts_with(path));
    let mut changes: Vec<_> = in_the_way.map(|(other, _)| Change::delete(other)).collect();
    if let Some(version) = version {
        files.insert(path.clone(), file(version));
        changes.push(Change::write(path.clone(), file(version)));
    }
    changes
}

pub fn all_changes(
    trees: &Trees,
    old: &View,
    new: &View,
    selection: &Selection,
    limit: usize,
) -> Vec<FileChange> {
    let (mut all, mut cursor) = (Vec::new(), Some(RepoPath::root()));
    while let Some(after) = cursor {
        let page = trees.cold(|source| new.changes_since(source, old, selection, &after, limit)).0;
        all.extend(page.items);
        cursor = page.next;
    }
    // A server that is short of memory ends each page early.
    let (mut short, mut cursor) = (Vec::new(), Some(RepoPath::root()));
    while let Some(after) = cursor {
        let walk = |source: &dyn trunkline_model::TreeSource| {
            let mut room = limit.max(1);
            new.changes_while(source, old, selection, &after, usize::MAX, &mut |_| {
                room = room.saturating_sub(1);
                room > 0
            })
        };
        let page = trees.cold(walk).0;
        short.extend(page.items);
        cursor = page.next;
    }
    assert_eq!(short, all);
    all
}

fn all_entries(
    trees: &Trees,
    view: &View,
    folder: &RepoPath,
    limit: usize,
) -> Option<Vec<(Name, PathEntry)>> {
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let page = trees.cold(|source| view.list(source, folder, after.as_ref(), limit)).0?;
        assert!(page.items.len() <= limit.max(1), "a page of {}", page.items.len());
        all.extend(page.items);
        after = page.next;
        if after.is_none() {
            return Some(all);
        }
    }
}

fn expected_entries(files: &Files, folder: &RepoPath) -> Option<Vec<(Name, PathEntry)>> {
    let mut entries = BTreeMap::new();
    for (path, file) in files.iter().filter(|(path, _)| folder.covers(path) && *path != folder) {
        let mut rest = path.elements().skip(folder.elements().count());
        let name = Name::new(rest.next().unwrap()).unwrap();
        entries.insert(
            name,
            if rest.next().is_some() { PathEntry::Folder } else { PathEntry::File(*file) },
        );
    }
    (folder.is_root() || !entries.is_empty()).then(|| entries.into_iter().collect())
}

proptest! {
    #[test]
    fn views_agree_with_a_plain_map(
        lands in prop::collection::vec((any_path(), prop::option::weighted(0.7, 0..3u64), prop::bool::weighted(0.2)), 1..40),
        probes in prop::collection::vec(any_path(), 1..5),
        other in any::<prop::sample::Index>(),
        limit in 1..6usize,
    ) {
        let (mut trees, mut files) = (Trees::default(), Files::new());
        let (mut checkpoint, mut since) = (Checkpoint::default(), Vec::new());
        let mut history = vec![(View::default(), Files::new())];
        for (path, version, is_checkpoint) in lands {
            let seq = Seq(history.len() as u64);
            let changes = land(&mut files, &path, version);
            since.extend(changes.iter().cloned());
            let (advanced, whole) = (history.last().unwrap().0.advanced(seq, Default::default(), &changes), View::new(seq, Default::default(), checkpoint, &since));
            prop_assert_eq!(advanced.overlay(), whole.overlay());
            if is_checkpoint {
                checkpoint = Checkpoint { seq, root: trees.apply(checkpoint.root, &std::mem::take(&mut since)).0 };
                prop_assert_eq!(checkpoint.root, Trees::default().view_of(&files).checkpoint().root);
            }
            history.push((View::new(seq, Default::default(), checkpoint, &since), files.clone()));
        }

        let (old_view, old_files) = other.get(&history);
        for (view, files) in &history {
            for probe in probes.iter().chain([&RepoPath::root()]) {
                let entries = expected_entries(files, probe);
                let expected = files.get(probe).copied().map(PathEntry::File).or(entries.as_ref().map(|_| PathEntry::Folder));
                prop_assert_eq!(trees.cold(|source| view.find(source, probe)).0, expected);
                prop_assert_eq!(all_entries(&trees, view, probe, limit), entries);
            }
            for selected in [probes.clone(), vec![RepoPath::root()]] {
                let paths: BTreeSet<_> = old_files.keys().chain(files.keys()).collect();
                let expected: Vec<_> = paths
                    .into_iter()
                    .filter(|path| selected.iter().any(|folder| folder.covers(path)))
                    .filter(|path| old_files.get(path) != files.get(path))
                    .map(|path| FileChange { path: path.clone(), file: files.get(path).copied() })
                    .collect();
                prop_assert_eq!(all_changes(&trees, old_view, view, &selected.into(), limit), expected);
            }
        }
    }
}
