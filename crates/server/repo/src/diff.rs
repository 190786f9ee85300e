//! Compares two texts line by line, in steps that can be cancelled.
//!
//! The diff library cannot be interrupted, and its time and memory grow faster than its input. So it
//! is given a window of each text at a time. Texts that differ within one window, as nearly all do,
//! get the library's diff unchanged. Longer texts are first cut at lines that both have, so that the
//! windows stay in step. They get a correct diff that may not be the shortest. The library's own
//! shortcuts can lose step after a long shift, so a long diff is tried again with such cuts.

use std::ops::Range;

pub use gix_imara_diff::Hunk;
use gix_imara_diff::{Algorithm, Diff, InternedInput};
use trunkline_admission::Budget;
use trunkline_protocol::Result;

use crate::diff_anchors::anchors;

/// Comparing this many lines takes well under a second, whatever the lines are.
const WINDOW_LINES: usize = 1 << 16;
/// The library takes no shortcut in a diff of up to this many lines.
const EXACT_LINES: usize = 256;
/// How much memory a comparison can take for each byte of its texts, the texts included.
pub const DIFF_BYTES_PER_TEXT_BYTE: usize = 4;

/// The runs of lines in which two texts differ, in order. This blocks.
pub fn diff_lines(old: &[u8], new: &[u8], budget: &Budget) -> Result<Vec<Hunk>> {
    diff_in_windows(old, new, WINDOW_LINES, budget)
}

/// A last line counts even if it does not end with a newline.
pub(crate) fn line_count(text: &[u8]) -> usize {
    let is_unfinished = text.last().is_some_and(|last| *last != b'\n');
    text.iter().filter(|byte| **byte == b'\n').count() + usize::from(is_unfinished)
}

fn diff_in_windows(old: &[u8], new: &[u8], window: usize, budget: &Budget) -> Result<Vec<Hunk>> {
    let counts = |hunks: &[Hunk]| {
        hunks.iter().fold((0, 0), |sum, hunk| (sum.0 + hunk.before.len(), sum.1 + hunk.after.len()))
    };
    let hunks = diff_in_parts(old, new, window, window, budget)?;
    let (removed, added) = counts(&hunks);
    if removed == 0 || added == 0 || removed + added <= EXACT_LINES {
        return Ok(hunks);
    }
    let other = diff_in_parts(old, new, EXACT_LINES.min(window), window, budget)?;
    Ok(if counts(&other).1 < added { other } else { hunks })
}

/// Cuts the texts into parts of up to `part_lines` lines where it can, and compares the parts.
fn diff_in_parts(
    old: &[u8],
    new: &[u8],
    part_lines: usize,
    window: usize,
    budget: &Budget,
) -> Result<Vec<Hunk>> {
    let (mut old, mut new) = without_common_lines(old, new);
    let (ends, mut all) = ([old.text, new.text].map(|text| line_count(text) as u32), Vec::new());
    let fits = |start: [u32; 2], end: [u32; 2]| {
        (0..2).all(|side| (end[side] - start[side]) as usize <= part_lines)
    };
    let mut start = [0, 0];
    if !fits(start, ends) && !ends.contains(&0) {
        let anchors = anchors([old.text, new.text], budget)?;
        for (&anchor, &next) in anchors.iter().zip(anchors.iter().skip(1).chain([&ends])) {
            if !fits(start, next) {
                let parts =
                    (old.take_lines(anchor[0] - start[0]), new.take_lines(anchor[1] - start[1]));
                add_hunks(&mut all, parts, window, budget)?;
                start = anchor;
            }
        }
    }
    add_hunks(&mut all, (old, new), window, budget).map(|()| all)
}

/// Compares a part of each text.
fn add_hunks(
    all: &mut Vec<Hunk>,
    (mut old, mut new): (Remainder<'_>, Remainder<'_>),
    window: usize,
    budget: &Budget,
) -> Result<()> {
    while !old.text.is_empty() || !new.text.is_empty() {
        budget.check_cancelled()?;
        let (old_window, new_window) = (old.first_lines(window), new.first_lines(window));
        let input = InternedInput::new(old_window, new_window);
        let mut diff = Diff::compute(Algorithm::Myers, &input);
        diff.postprocess_lines(&input);
        let mut hunks = Vec::from_iter(diff.hunks());
        let mut compared = (input.before.len() as u32, input.after.len() as u32);

        // A hunk at the end of a window may be due to the cut alone, so the next window starts
        // there. It must start well into this window, or the steps would become too many.
        let is_cut = old_window.len() < old.text.len() || new_window.len() < new.text.len();
        let is_at_cut = |hunk: &mut Hunk| {
            (hunk.before.end, hunk.after.end) == compared
                && hunk.before.start.max(hunk.after.start) as usize > window / 4
        };
        if let Some(hunk) = hunks.pop_if(|hunk| is_cut && is_at_cut(hunk)) {
            compared = (hunk.before.start, hunk.after.start);
        } else if let Some(last) =
            hunks.last_mut().filter(|it| is_cut && (it.before.end, it.after.end) == compared)
        {
            // Only the longer text moves on, since the other's lines may yet turn up in it.
            if old_window.len() < old.text.len()
                && (new_window.len() == new.text.len() || old.text.len() > new.text.len())
            {
                (last.after.end, compared.1) = (last.after.start, last.after.start);
            } else {
                (last.before.end, compared.0) = (last.before.start, last.before.start);
            }
        }
        for hunk in hunks {
            let (before, after) = (old.in_whole_text(hunk.before), new.in_whole_text(hunk.after));
            match all.last_mut() {
                Some(last) if (last.before.end, last.after.end) == (before.start, after.start) => {
                    (last.before.end, last.after.end) = (before.end, after.end);
                }
                _ => all.push(Hunk { before, after }),
            }
        }
        old.take_lines(compared.0);
        new.take_lines(compared.1);
    }
    Ok(())
}

/// The part of a text that has not been compared yet.
struct Remainder<'a> {
    text: &'a [u8],
    first_line: u32,
}

impl<'a> Remainder<'a> {
    fn first_lines(&self, count: usize) -> &'a [u8] {
        let lines = self.text.split_inclusive(|byte| *byte == b'\n');
        &self.text[..lines.take(count).map(<[u8]>::len).sum()]
    }

    fn take_lines(&mut self, count: u32) -> Self {
        let taken =
            Remainder { text: self.first_lines(count as usize), first_line: self.first_line };
        self.text = &self.text[taken.text.len()..];
        self.first_line += count;
        taken
    }

    fn in_whole_text(&self, lines: Range<u32>) -> Range<u32> {
        lines.start + self.first_line..lines.end + self.first_line
    }
}

/// Drops most of the lines with which both texts begin and end. Most edits are small, and comparing
/// bytes is far cheaper than hashing every line.
fn without_common_lines<'a>(old: &'a [u8], new: &'a [u8]) -> (Remainder<'a>, Remainder<'a>) {
    let equal_bytes = |blocks: &mut dyn Iterator<Item = (&[u8], &[u8])>| -> usize {
        blocks.take_while(|(old, new)| old == new).map(|(block, _)| block.len()).sum()
    };
    let same = equal_bytes(&mut old.chunks(256).zip(new.chunks(256)));
    let start = old[..same].iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
    let (first_line, old, new) = (line_count(&old[..start]) as u32, &old[start..], &new[start..]);
    let same = equal_bytes(&mut old.rchunks(256).zip(new.rchunks(256)));
    let line_end = old[old.len() - same..].iter().position(|byte| *byte == b'\n');
    let tail = line_end.map_or(0, |end| same - end - 1);
    let remainder = |text: &'a [u8]| Remainder { text: &text[..text.len() - tail], first_line };
    (remainder(old), remainder(new))
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use proptest::prelude::*;
    use trunkline_admission::{Admission, Limits, Workload};

    use super::*;

    proptest! {
        #[test]
        fn the_hunks_turn_the_old_text_into_the_new_whatever_the_window(
            old in "[ab\n]{0,200}", new in "[ab\n]{0,200}", window in 1..40_usize,
        ) {
            let hunks = diff_in_windows(old.as_bytes(), new.as_bytes(), window, &Budget::unlimited());
            let [mut lines, wanted] = [&old, &new].map(|it| Vec::from_iter(it.split_inclusive('\n')));
            for Hunk { before, after } in hunks.unwrap() {
                let (start, end) = (after.start as usize, after.end as usize);
                lines.splice(start..start + before.len(), wanted[start..end].iter().copied());
            }
            prop_assert_eq!(lines, wanted);
        }

        #[test]
        fn no_kept_line_counts_as_changed_however_far_it_has_shifted(
            runs in prop::collection::vec((0..3_usize, 1..400_usize), 1..8),
        ) {
            let (mut texts, mut changed, mut serial) = ([String::new(), String::new()], 0, 0);
            for (kind, length) in runs {
                let lines = String::from_iter((serial..serial + length).map(|n| format!("{n}\n")));
                (0..2).filter(|side| *side != kind).for_each(|side| texts[side] += &lines);
                changed += if kind < 2 { length } else { 0 };
                serial += length;
            }
            let hunks = diff_in_windows(texts[0].as_bytes(), texts[1].as_bytes(), 64, &Budget::unlimited());
            let sizes = hunks.unwrap().into_iter().map(|hunk| hunk.before.len() + hunk.after.len());
            prop_assert_eq!(sizes.sum::<usize>(), changed);
        }
    }

    #[test]
    fn no_kept_line_counts_as_changed_in_a_text_without_a_distinctive_line() {
        for (values, lines, dropped) in
            [(500, 100_000, 70_000), (2, 100_000, 70_000), (50, 30_000, 12_000), (10, 3000, 1200)]
        {
            let value = |number: usize| BuildHasherDefault::<DefaultHasher>::new().hash_one(number);
            let text = |numbers: Range<usize>| {
                String::from_iter(numbers.map(|it| format!("{}\n", value(it) % values)))
            };
            let (old, new) = (text(0..lines), text(dropped..lines + dropped));
            let hunks = diff_lines(old.as_bytes(), new.as_bytes(), &Budget::unlimited()).unwrap();
            let added: usize = hunks.iter().map(|hunk| hunk.after.len()).sum();
            assert_eq!(added, dropped, "{values} values in {lines} lines");
        }
    }

    #[test]
    fn small_edits_stay_small_across_many_windows() {
        let line = |number| format!("{number}\n");
        let old = String::from_iter((0..1000).map(line));
        let new = String::from_iter((0..1000).filter(|number| number % 50 != 7).map(line));
        let hunks = diff_in_windows(old.as_bytes(), new.as_bytes(), 64, &Budget::unlimited());
        let sizes = hunks.unwrap().into_iter().map(|hunk| (hunk.before.len(), hunk.after.len()));
        assert_eq!(Vec::from_iter(sizes), [(1, 0); 20]);
    }

    #[test]
    fn a_comparison_stops_when_its_caller_has_gone() {
        let budget =
            Admission::new(&Limits::default()).admit(&"ada".into(), Workload::History, false);
        let budget = budget.unwrap();
        drop(budget.cancel_on_drop());
        assert!(diff_lines(b"a\n", b"b\n", &budget).unwrap_err().is_retryable());
    }
}
