//! What a layer must hold to turn the listing beneath it into another.

use std::cmp::Ordering;

use trunkline_model::{FileEntry, RepoPath};

/// One entry of that layer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    /// This file of the new listing.
    Show(usize),
    /// A whiteout, at the first `bytes` of this path of the old listing.
    Hide { index: usize, bytes: usize },
}

/// The steps, in path order; `None` if a file of one is a folder of the other, which is too rare to
/// be worth the cases. An old file is replaced if it is `superseded`, and becomes so if it differs.
pub(super) fn difference(
    old: &[(RepoPath, FileEntry)],
    superseded: &mut [bool],
    new: &[(RepoPath, FileEntry)],
) -> Option<Vec<Step>> {
    let (mut steps, mut is_possible, mut at_old, mut at_new) = (Vec::new(), true, 0, 0);
    let mut hidden: &[u8] = b"/";
    loop {
        let order = match (old.get(at_old), new.get(at_new)) {
            (None, None) => return is_possible.then_some(steps),
            (Some((was, _)), Some((is, _))) if was == is => Ordering::Equal,
            (Some((was, _)), Some((is, _))) => was.cmp(is),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
        };
        if order == Ordering::Equal {
            superseded[at_old] |= old[at_old].1 != new[at_new].1;
        }
        if order == Ordering::Greater || order == Ordering::Equal && superseded[at_old] {
            steps.push(Step::Show(at_new));
        }
        if order == Ordering::Less {
            let gone = &old[at_old].0;
            if !matches!(gone.as_bytes().strip_prefix(hidden), Some([b'/', ..])) {
                // Of all new paths, its neighbours share the most with it.
                let neighbours = &new[at_new.saturating_sub(1)..new.len().min(at_new + 1)];
                is_possible &= !neighbours.iter().any(|(path, _)| path.conflicts_with(gone));
                hidden = topmost_gone(gone, neighbours);
                steps.push(Step::Hide { index: at_old, bytes: hidden.len() });
            }
        }
        at_old += usize::from(order != Ordering::Greater);
        at_new += usize::from(order != Ordering::Less);
    }
}

/// The highest folder above `gone` that holds none of the neighbours, or else `gone` itself.
fn topmost_gone<'a>(gone: &'a RepoPath, neighbours: &[(RepoPath, FileEntry)]) -> &'a [u8] {
    let is_left = |folder: &[u8]| {
        neighbours.iter().any(|(path, _)| path.folders_above().any(|above| above == folder))
    };
    gone.folders_above().find(|folder| !is_left(folder)).unwrap_or(gone.as_bytes())
}
