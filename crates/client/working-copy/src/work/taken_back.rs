//! Files or lines that one layer changes and a later layer puts back.
//!
//! Such work leaves them alone. If a new base has the first change too, that edit merges to nothing,
//! and the second edit alone would undo somebody's land. Only the user can tell whether that is meant.

use std::collections::BTreeMap;

use trunkline_model::{FileEntry, RepoPath};

use super::{ConflictCause, Edit, FileMerge, Layer, Tree, rename_sources};
use crate::error::Result;
use crate::merge::{Merged, Versions};

/// Follows each path through the layers of a replay. A path that needs no attention has `None`.
#[derive(Default)]
pub(super) struct TakenBack(BTreeMap<RepoPath, Option<Course>>);

/// The versions of a file that differs between the two bases.
#[derive(Clone, Copy)]
struct Course {
    in_old_base: Option<FileEntry>,
    in_new_base: Option<FileEntry>,
    /// What the layers so far had made of the file on the old base.
    written: Option<FileEntry>,
    /// Whether an earlier layer has an edit of the file.
    is_edited: bool,
}

impl TakenBack {
    /// Makes a conflict of each edit of the next layer that would leave another file than one merge of
    /// all layers so far. `tree` holds the layers that have been replayed.
    pub(super) fn dispute(
        &mut self,
        layer: &mut Layer,
        tree: &Tree<'_>,
        merger: &dyn FileMerge,
        is_blocked: impl Fn(&RepoPath) -> bool,
    ) -> Result<()> {
        let sources = rename_sources(layer);
        let targets = BTreeMap::from_iter(sources.iter().map(|(to, from)| (from, to)));
        let mut unlinked = Vec::new();
        for (path, edit) in layer.iter_mut() {
            let theirs = tree.get(path);
            let first = Course {
                in_old_base: edit.old,
                in_new_base: theirs,
                written: edit.old,
                is_edited: false,
            };
            // The other side's edit leaves with a renamed file, and returns with it.
            let first = (edit.old != theirs && !targets.contains_key(path)).then_some(first);
            let slot = self.0.entry(path.clone()).or_insert(first);
            slot.take_if(|course| {
                course.written != edit.old
                    || edit.conflict.is_some()
                    || is_blocked(path)
                    || sources.contains_key(path)
            });
            let Some(course) = slot else { continue };
            let is_first = !std::mem::replace(&mut course.is_edited, true);
            course.written = edit.new;
            let at_once = Versions {
                ancestor: course.in_old_base,
                ours: edit.new,
                theirs: course.in_new_base,
            };
            let versions = Versions { ancestor: edit.old, ours: edit.new, theirs };
            if !is_first
                && let Merged::Clean(expected) = merger.trial_merge(at_once)?
                && let Merged::Clean(merged) = merger.merge(path, versions, "")?
                && merged != expected
            {
                *edit = Edit::between(theirs, merged).disputed(ConflictCause::Unconfirmed);
                unlinked.extend(targets.get(path).copied());
            }
        }
        // The user may keep the old file, so the new one is no longer its rename.
        for target in unlinked {
            layer.entry(RepoPath::clone(target)).and_modify(|edit| edit.copied_from = None);
        }
        Ok(())
    }
}
