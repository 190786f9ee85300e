//! Merges the text of one file for the server's rebase.
//!
//! Nobody reads the result before it lands under the author's name and on the old approvals. So the
//! merge is stricter than that of a working copy: the edit must keep its lines and its place.

use std::collections::{HashMap, HashSet};

use gix_imara_diff::{Algorithm, Diff, InternedInput};
use gix_merge::blob::Resolution;
use gix_merge::blob::builtin_driver::text;

/// Merges the ancestor, our text and their text. The result is `None` for a conflict or a binary file.
///
/// It is also `None` if the merged edit adds or removes a line that our edit did not, or does so in
/// another place. A move of one block can come to be read as a move of its neighbour, and a swap of
/// two similar functions as a change of their names. For the same reason, a line may
/// leave our edit only if their edit has it in the same place.
pub(super) fn merge_texts(texts: [&[u8]; 3]) -> Option<Vec<u8>> {
    if texts.iter().any(|text| text.contains(&0)) {
        return None;
    }
    let ([ancestor, ours, theirs], mut merged) = (texts, Vec::new());
    let mut input = InternedInput::default();
    let merge = text::Merge::new(&mut input, ours, ancestor, theirs, Algorithm::Myers);
    if merge.run(&mut merged, Default::default(), Default::default()) != Resolution::Complete {
        return None;
    }
    let anchors = &unique_lines(ancestor) & &unique_lines(theirs);
    let (old, new) =
        (edited_lines(ancestor, ours, &anchors), edited_lines(theirs, &merged, &anchors));
    let is_same_edit = new == old
        || new.is_subset(&old) && {
            let their_edit = edited_lines(ancestor, theirs, &anchors);
            old.difference(&new).all(|dropped| their_edit.contains(dropped))
        };
    is_same_edit.then_some(merged)
}

#[derive(PartialEq, Eq, Hash)]
struct EditedLine<'a> {
    text: &'a [u8],
    is_added: bool,
    /// The nearest anchor above, which is a line that is unique both before and after their edit.
    beneath: Option<&'a [u8]>,
    /// A hash of the lines between that anchor and the edit, unless the edit replaces an anchor.
    /// Their edit may have swapped two similar functions and changed both headers, which leaves
    /// neither header an anchor.
    approach: Option<blake3::Hash>,
}

/// Blank lines are left out everywhere, because equally good diffs often differ in them.
fn has_text(line: &&[u8]) -> bool {
    !line.trim_ascii().is_empty()
}

fn unique_lines(text: &[u8]) -> HashSet<&[u8]> {
    let mut counts = HashMap::<&[u8], usize>::new();
    for line in text.split_inclusive(|byte| *byte == b'\n').filter(has_text) {
        *counts.entry(line).or_default() += 1;
    }
    counts.into_iter().filter(|(_, count)| *count == 1).map(|(line, _)| line).collect()
}

fn edited_lines<'a>(
    before: &'a [u8],
    after: &'a [u8],
    anchors: &HashSet<&[u8]>,
) -> HashSet<EditedLine<'a>> {
    let input = InternedInput::new(before, after);
    let (diff, mut lines) = (Diff::compute(Algorithm::Myers, &input), HashSet::new());
    let text_of = |token: &_| input.interner[*token];
    let (mut beneath, mut between, mut kept_from) = (None, blake3::Hasher::new(), 0);
    for hunk in diff.hunks() {
        let (start, end) = (hunk.before.start as usize, hunk.before.end as usize);
        for line in input.before[kept_from..start].iter().map(text_of).filter(has_text) {
            if anchors.contains(line) {
                beneath = Some(line);
                between.reset();
            } else {
                between.update(line);
            }
        }
        kept_from = end;
        let removed = &input.before[start..end];
        let replaces_anchor = removed.iter().any(|token| anchors.contains(text_of(token)));
        let approach = (!replaces_anchor).then(|| between.finalize());
        let added = &input.after[hunk.after.start as usize..hunk.after.end as usize];
        for (tokens, is_added) in [(removed, false), (added, true)] {
            let texts = tokens.iter().map(text_of).filter(has_text);
            lines.extend(texts.map(|text| EditedLine { text, is_added, beneath, approach }));
        }
    }
    lines
}
