//! Finds which added files of one change are its deleted files under new names.
//!
//! Other people's edits follow a recorded rename, so a wrong one puts an edit into another file, while a
//! missed one only makes a conflict. Therefore a tie is no rename. Neither is an empty file, or one that
//! holds only a header, unless its folder has made the same move.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;

use crate::{FileLines, RepoPath};

/// A larger file holds more than a header, so it need not be fetched to find that out.
pub const HEADER_BYTES_MAX: u64 = 16 << 10;

/// Two unrelated folders may have this many equal files by chance, such as a header for each language.
const CHANCE_MOVES_MAX: usize = 8;

/// A search for renames. It first pairs equal files, and then compares the texts that it is given.
#[derive(Clone, Default)]
pub struct RenameSearch {
    /// The old path of each renamed file, by its new path.
    sources: HashMap<RepoPath, RepoPath>,
    /// The old and the new paths in `sources`.
    paired: HashSet<RepoPath>,
    /// The equal files of which the contents alone do not tell which is which.
    ties: Vec<EqualFiles>,
}

#[derive(Clone, Default)]
struct EqualFiles {
    deleted: Vec<RepoPath>,
    added: Vec<RepoPath>,
    is_empty: bool,
}

/// A possible rename: how good it is, its old path and its new path.
type Candidate<Rank> = (Rank, RepoPath, RepoPath);

impl RenameSearch {
    /// Pairs the deleted and the added files that have equal contents. `None` is the empty content.
    pub fn new<'a, Content: Eq + Hash>(
        deleted: impl IntoIterator<Item = (&'a RepoPath, Option<Content>)>,
        added: impl IntoIterator<Item = (&'a RepoPath, Option<Content>)>,
    ) -> Self {
        let (mut search, mut groups) = (RenameSearch::default(), HashMap::<_, EqualFiles>::new());
        for (path, content) in deleted {
            groups.entry(content).or_default().deleted.push(path.clone());
        }
        for (path, content) in added {
            groups.entry(content).and_modify(|group| group.added.push(path.clone()));
        }
        for (content, group) in groups {
            match (&group.deleted[..], &group.added[..]) {
                (_, []) => {}
                ([from], [to]) if content.is_some() => search.pair(from, to),
                _ => search.ties.push(EqualFiles { is_empty: content.is_none(), ..group }),
            }
        }
        search.break_ties_by_folder(false);
        search.break_ties_by_name();
        search
    }

    /// Tells for a deleted or an added file whether it may have been renamed and edited.
    pub fn unexplained(&self) -> impl Fn(&RepoPath) -> bool {
        let tied = self.ties.iter().flat_map(|tie| tie.deleted.iter().chain(&tie.added));
        let tied = HashSet::<_>::from_iter(tied);
        move |path| !self.paired.contains(path) && !tied.contains(path)
    }

    /// The added files that equal a deleted file, unless they have moved along with many others.
    /// [`Self::compare`] should get their texts too, which may be only a header.
    pub fn lone_moves(&self) -> HashSet<&RepoPath> {
        let mut by_folders = HashMap::<_, Vec<_>>::new();
        for (to, from) in &self.sources {
            by_folders.entry((from.parent(), to.parent())).or_default().push((from, to));
        }
        for moves in by_folders.values_mut().filter(|moves| moves.len() > CHANCE_MOVES_MAX) {
            moves.retain(|(from, to)| from.name() != to.name());
        }
        by_folders.into_values().flatten().map(|(_, to)| to).collect()
    }

    /// Pairs files that were renamed and edited. Every added file is compared with every deleted one.
    pub fn compare(&mut self, deleted: &[(RepoPath, FileLines)], added: &[(RepoPath, FileLines)]) {
        for (to, _) in added.iter().filter(|(_, lines)| lines.is_empty()) {
            if let Some(from) = self.sources.remove(to) {
                self.paired.remove(&from);
                self.paired.remove(to);
                let (deleted, added) = (vec![from], vec![to.clone()]);
                self.ties.push(EqualFiles { deleted, added, is_empty: true });
            }
        }
        let mut alike = Vec::new();
        for (from, old) in deleted {
            alike.extend(added.iter().filter_map(|(to, new)| Some((old.likeness(new)?, from, to))));
        }
        // The files that resemble only each other show where the folders have gone.
        self.pair_best(alike.iter().map(|(_, from, to)| ((), (*from).clone(), (*to).clone())));
        let folders = self.folder_moves();
        self.pair_best(alike.into_iter().map(|(likeness, from, to)| {
            let rank = (folders.explain(from, to), likeness, shared_last_names(from, to));
            (rank, from.clone(), to.clone())
        }));
    }

    /// The old path of each renamed file, by its new path.
    pub fn finish(mut self) -> HashMap<RepoPath, RepoPath> {
        self.break_ties_by_folder(true);
        self.sources
    }

    fn pair(&mut self, from: &RepoPath, to: &RepoPath) {
        self.paired.extend([from.clone(), to.clone()]);
        self.sources.insert(to.clone(), from.clone());
    }

    /// Takes the best candidates first. A file whose best candidates are equally good stays unpaired.
    fn pair_best<Rank: Ord>(&mut self, candidates: impl IntoIterator<Item = Candidate<Rank>>) {
        let mut by_rank = BTreeMap::<_, Vec<_>>::new();
        for (rank, from, to) in candidates {
            by_rank.entry(rank).or_default().push([from, to]);
        }
        let mut tied = HashSet::new();
        for mut equals in by_rank.into_values().rev() {
            equals.retain(|ends| !ends.iter().any(|end| self.paired.contains(end)));
            let mut seen = HashSet::new();
            tied.extend(equals.iter().flatten().filter(|end| !seen.insert(*end)).cloned());
            for [from, to] in equals.iter().filter(|ends| !ends.iter().any(|it| tied.contains(it)))
            {
                self.pair(from, to);
            }
        }
        for EqualFiles { deleted, added, .. } in &mut self.ties {
            [deleted, added]
                .into_iter()
                .for_each(|side| side.retain(|it| !self.paired.contains(it)));
        }
        self.ties.retain(|tie| !tie.deleted.is_empty() && !tie.added.is_empty());
    }

    fn folder_moves(&self) -> FolderMoves {
        FolderMoves::of(self.sources.iter().map(|(to, from)| (from, to)))
    }

    fn break_ties_by_folder(&mut self, includes_empty: bool) {
        if self.ties.is_empty() {
            return;
        }
        let (folders, mut candidates) = (self.folder_moves(), Vec::new());
        for tie in self.ties.iter().filter(|tie| includes_empty || !tie.is_empty) {
            let added = HashSet::<_>::from_iter(&tie.added);
            for from in &tie.deleted {
                let to = folders.new_path(from).filter(|to| added.contains(to));
                candidates.extend(to.map(|to| ((), from.clone(), to)));
            }
        }
        self.pair_best(candidates);
    }

    /// Pairs two equal files if their paths are the only ones that end in the same names.
    fn break_ties_by_name(&mut self) {
        let ties = self.ties.iter().filter(|tie| !tie.is_empty);
        let sides = ties.map(|tie| (0, [&tie.deleted, &tie.added].map(Vec::from_iter)));
        let (mut left, mut candidates) = (Vec::from_iter(sides), Vec::new());
        while let Some((name_count, sides)) = left.pop() {
            let mut by_name = HashMap::<_, [Vec<&RepoPath>; 2]>::new();
            for (side, paths) in sides.into_iter().enumerate() {
                for path in paths {
                    by_name.entry(path.elements().nth_back(name_count)).or_default()[side]
                        .push(path);
                }
            }
            by_name.remove(&None);
            for sides in by_name.into_values() {
                match sides.each_ref().map(Vec::as_slice) {
                    [[], _] | [_, []] => {}
                    [[from], [to]] => candidates.push(((), (*from).clone(), (*to).clone())),
                    _ => left.push((name_count + 1, sides)),
                }
            }
        }
        self.pair_best(candidates);
    }
}

/// For each folder, the folder to which most of its renamed files have gone.
pub(crate) struct FolderMoves(HashMap<RepoPath, RepoPath>);

impl FolderMoves {
    /// Each rename is an old path and a new path.
    pub(crate) fn of<'a>(renames: impl Iterator<Item = (&'a RepoPath, &'a RepoPath)>) -> Self {
        let mut votes = HashMap::<_, HashMap<_, usize>>::new();
        for (from, to) in renames {
            let folders = from.parents().zip(to.parents());
            for (old, new) in folders.take(shared_last_names(from, to).max(1)) {
                *votes.entry(old).or_default().entry(new).or_default() += 1;
            }
        }
        let winner = |(old, votes): (_, HashMap<_, usize>)| {
            let total: usize = votes.values().sum();
            votes.into_iter().find(|(_, count)| 2 * count > total).map(|(new, _)| (old, new))
        };
        FolderMoves(votes.into_iter().filter_map(winner).collect())
    }

    /// Whether the file at `from` gets the path `to` if it moves with its folder.
    pub(crate) fn explain(&self, from: &RepoPath, to: &RepoPath) -> bool {
        self.new_path(from).as_ref() == Some(to)
    }

    fn new_path(&self, path: &RepoPath) -> Option<RepoPath> {
        let (old, new) = path.parents().find_map(|folder| self.0.get_key_value(&folder))?;
        path.moved_with(old, new).ok()
    }
}

/// The folders whose rename would explain that a file has moved from one path to another.
pub fn folders_moved_with(from: &RepoPath, to: &RepoPath) -> impl Iterator<Item = RepoPath> {
    from.parents().take(shared_last_names(from, to)).filter(|folder| !folder.is_root())
}

/// How many names two paths have in common at their ends.
pub fn shared_last_names(one: &RepoPath, other: &RepoPath) -> usize {
    let names = one.elements().rev().zip(other.elements().rev());
    names.take_while(|(one, other)| one == other).count()
}
