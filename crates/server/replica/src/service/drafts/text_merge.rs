//! Merges the text of one file for the server's rebase.
//!
//! Nobody reads the result before it lands under the author's name and on the old approvals. So the
//! merge is stricter than that of a working copy: the edit must keep its lines and its place.

use std::collections::{HashMap, HashSet};

use gix_imara_diff::{Algorithm, Diff, InternedInput, Token};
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
    /// What lies above the edit and below it. A function's name comes before its body, but after
    /// its attributes, so neither side alone tells to what an edit belongs.
    sides: [Side<'a>; 2],
}

/// The surroundings of an edit in one direction.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Side<'a> {
    /// The nearest line that is unique both before and after their edit.
    anchor: Option<&'a [u8]>,
    /// A hash of the lines between that anchor and the edit, unless the edit replaces an anchor.
    /// Their edit may have swapped two similar functions and changed both headers, which leaves
    /// neither header an anchor.
    between: Option<blake3::Hash>,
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
    let hunks = Vec::from_iter(Diff::compute(Algorithm::Myers, &input).hunks());
    let texts = |tokens: &[Token], start: u32, end: u32| {
        let texts = tokens[start as usize..end as usize].iter().map(|it| input.interner[*it]);
        Vec::from_iter(texts.filter(has_text))
    };
    let starts = [0].into_iter().chain(hunks.iter().map(|hunk| hunk.before.end));
    let ends = hunks.iter().map(|hunk| hunk.before.start).chain([input.before.len() as u32]);
    let kept =
        Vec::from_iter(starts.zip(ends).map(|(start, end)| texts(&input.before, start, end)));
    let above = sides_after(kept.iter().map(|run| run.iter()), anchors);
    let below = sides_after(kept[1..].iter().rev().map(|run| run.iter().rev()), anchors);

    let mut lines = HashSet::new();
    for ((hunk, above), below) in hunks.iter().zip(above).zip(below.into_iter().rev()) {
        let removed = texts(&input.before, hunk.before.start, hunk.before.end);
        let added = texts(&input.after, hunk.after.start, hunk.after.end);
        let replaces_anchor = removed.iter().any(|line| anchors.contains(line));
        let sides = [above, below]
            .map(|it| Side { between: it.between.filter(|_| !replaces_anchor), ..it });
        for (texts, is_added) in [(removed, false), (added, true)] {
            lines.extend(texts.into_iter().map(|text| EditedLine { text, is_added, sides }));
        }
    }
    lines
}

/// Walks the runs of unedited lines, and gives what an edit after each run has behind it.
fn sides_after<'a: 'b, 'b>(
    runs: impl Iterator<Item = impl Iterator<Item = &'b &'a [u8]>>,
    anchors: &HashSet<&[u8]>,
) -> Vec<Side<'a>> {
    let (mut anchor, mut between, mut sides) = (None, blake3::Hasher::new(), Vec::new());
    for run in runs {
        for &line in run {
            if anchors.contains(line) {
                anchor = Some(line);
                between.reset();
            } else {
                between.update(line);
            }
        }
        sides.push(Side { anchor, between: Some(between.finalize()) });
    }
    sides
}
