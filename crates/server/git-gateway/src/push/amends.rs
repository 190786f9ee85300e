//! Tells an amended commit from another change that has the same author, date and subject.
//!
//! Git does not say that a commit was amended. But an amend nearly always keeps or rewrites one of
//! the edits of the version before it.

use std::collections::HashMap;
use std::ops::Range;

use futures::TryStreamExt;
use trunkline_admission::Budget;
use trunkline_model::{DraftChange, DraftVersion, FileEntry, Mode, ObjectId, RepoPath};
use trunkline_protocol::{Error, ErrorCode, ObjectRequester, PackedObject, Result};
use trunkline_repo::{DIFF_BYTES_PER_TEXT_BYTE, Hunk, diff_lines};

use super::commits::PushedCommit;
use super::land::PushInProgress;
use crate::limits::{SIMILAR_BYTES_MAX, SIMILAR_FILES_MAX};

/// One file before a draft, in the draft, and in a pushed commit.
type Texts = [FileEntry; 3];

impl PushInProgress<'_> {
    /// Whether a commit leaves alone every line that a version edits. This is false if the files that
    /// they share cannot be compared by lines.
    pub(super) async fn edits_only_other_lines(
        &self,
        commit: &PushedCommit,
        version: &DraftVersion,
    ) -> Result<bool> {
        if version.digest == commit.changes.digest() {
            return Ok(false);
        }
        let Some(shared) = self.shared_texts(commit, version).await? else { return Ok(false) };
        let bytes = shared.iter().flatten().map(|file| file.size as usize).sum::<usize>();
        if bytes > SIMILAR_BYTES_MAX {
            return Ok(false);
        }
        // The texts are also held in compressed form.
        let _memory = self.payer.budget.reserve((DIFF_BYTES_PER_TEXT_BYTE + 1) * bytes).await?;
        let objects = match self.objects_of(&shared).await {
            // A push must be able to replace a version whose contents are lost.
            Err(error) if error.code == ErrorCode::NotFound => return Ok(false),
            objects => objects?,
        };
        let budget = self.payer.budget.clone();
        let compare = move || {
            let text = |file: &FileEntry| {
                let object = objects.get(&file.content.into()).and_then(|it| it.unpack().ok());
                let damaged = || Error::unavailable("a file arrived damaged; try again");
                object.map(|object| object.plain).ok_or_else(damaged)
            };
            for [before, saved, pushed] in &shared {
                if have_common_edit([&text(before)?, &text(saved)?, &text(pushed)?], &budget)? {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        self.payer.compute(compare).await
    }

    /// The files that both change, if those are few, and each is a small file with two different edits.
    async fn shared_texts(
        &self,
        commit: &PushedCommit,
        version: &DraftVersion,
    ) -> Result<Option<Vec<Texts>>> {
        let (mut shared, mut next_page) = (Vec::new(), Some(RepoPath::root()));
        while let Some(after) = next_page {
            let page = self.payer.client.draft_changes_page(version.number, after).await?;
            for DraftChange { change, before, .. } in &page.items {
                let Ok(place) = commit.changes.binary_search_by(|it| it.path.cmp(&change.path))
                else {
                    continue;
                };
                match [*before, change.file, commit.changes[place].file] {
                    [Some(before), Some(saved), Some(pushed)]
                        if shared.len() < SIMILAR_FILES_MAX
                            && are_comparable([before, saved, pushed]) =>
                    {
                        shared.push([before, saved, pushed])
                    }
                    _ => return Ok(None),
                }
            }
            next_page = page.next;
        }
        Ok(Some(shared))
    }

    async fn objects_of(&self, shared: &[Texts]) -> Result<HashMap<ObjectId, PackedObject>> {
        let (mut objects, mut wanted) = (Vec::new(), Vec::<ObjectId>::new());
        for file in shared.iter().flatten() {
            match self.chain.contents.get(&file.content) {
                Some(pushed) => objects.push(PackedObject::from(pushed[0].clone())),
                None if wanted.contains(&file.content.into()) => {}
                None => wanted.push(file.content.into()),
            }
        }
        let fetched = self.payer.client.objects(wanted, ObjectRequester::Client);
        objects.extend(fetched.try_concat().await?);
        Ok(objects.into_iter().map(|object| (object.id, object)).collect())
    }
}

fn are_comparable(texts @ [before, saved, pushed]: Texts) -> bool {
    texts.iter().all(|file| !file.is_chunked() && file.mode != Mode::Gitlink)
        && saved.mode == before.mode
        && ![before.content, pushed.content].contains(&saved.content)
}

/// Whether `pushed` keeps or rewrites an edit that `saved` makes to `before`.
fn have_common_edit([before, saved, pushed]: [&[u8]; 3], budget: &Budget) -> Result<bool> {
    let (first, second) = (diff_lines(before, saved, budget)?, diff_lines(before, pushed, budget)?);
    if have_common_line(&first, &second) {
        return Ok(true);
    }
    // Among equal lines, the two diffs can show one edit at different places. But then the two texts
    // differ less than two separate changes would.
    let size =
        |hunks: &[Hunk]| hunks.iter().map(|it| it.before.len() + it.after.len()).sum::<usize>();
    Ok(size(&diff_lines(saved, pushed, budget)?) < size(&first) + size(&second))
}

/// Both lists are sorted, and compare the same old text with a new one.
fn have_common_line(one: &[Hunk], other: &[Hunk]) -> bool {
    // Line N is at 2N + 1, and the gap before it is at 2N. An insertion touches the lines around it.
    let span = |hunk: &Hunk| -> Range<u32> {
        let Range { start, end } = hunk.before;
        if start == end {
            (2 * start).saturating_sub(1)..2 * end + 2
        } else {
            2 * start + 1..2 * end
        }
    };
    one.iter().map(span).any(|own| {
        let next = other.get(other.partition_point(|it| span(it).end <= own.start));
        next.is_some_and(|it| span(it).start < own.end)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amend_that_keeps_an_edit_among_equal_lines_is_recognized() {
        let before = ["start\n", "same\n", "same\n", "same\n", "same\n", "end\n"];
        let (longer, shorter) = ([&before[..2], &before[1..]], [&before[..1], &before[2..]]);
        for saved in [longer.concat(), shorter.concat()] {
            for place in 0..=saved.len() {
                let pushed = [&saved[..place], &["new\n"], &saved[place..]].concat();
                let texts = [&before[..], &saved, &pushed].map(|lines| lines.concat());
                let texts = texts.each_ref().map(|text| text.as_bytes());
                assert_eq!(have_common_edit(texts, &Budget::unlimited()), Ok(true), "{pushed:?}");
            }
        }
    }
}
