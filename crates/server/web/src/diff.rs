//! The lines in which two texts differ, with a few around them, and the words in which lines differ.

use std::ops::Range;

use trunkline_admission::Budget;
use trunkline_protocol::Result;
use trunkline_repo::{Hunk, diff_lines};

use crate::text;

/// A line with more marks than this was rewritten, and marking it would only add noise.
const MARKS_MAX: usize = 8;
/// A changed line is shown whole up to this length, because the change may be at its end.
const CHANGED_LINE_BYTES_MAX: usize = 32 << 10;
/// How much one page spends on changed lines that would otherwise be cut off.
pub(crate) const PAGE_LONG_LINE_BYTES: usize = 1 << 20;

/// Which part of a diff to show.
#[derive(Clone, Copy)]
pub(crate) struct Window {
    /// How many lines of the diff come before this part.
    pub(crate) skipped: usize,
    /// The most lines to show.
    pub(crate) limit: usize,
    /// How many unchanged lines to show around a change.
    pub(crate) context: usize,
    /// The most bytes to spend on showing long changed lines whole.
    pub(crate) long_line_bytes: usize,
}

/// A line's number in the old text and in the new. It has both if it did not change.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Numbers {
    pub(crate) old: Option<usize>,
    pub(crate) new: Option<usize>,
}

/// Lines that follow each other.
#[derive(Default)]
pub(crate) struct Stretch {
    pub(crate) numbers: Vec<Numbers>,
    pub(crate) lines: Vec<String>,
    /// For each line, the ranges in which it differs from the line that stands beside it.
    pub(crate) marks: Vec<Vec<Range<usize>>>,
}

impl Stretch {
    /// The indexes of the old and the new line in each row of a side-by-side diff.
    pub(crate) fn side_by_side(&self) -> Vec<[Option<usize>; 2]> {
        let (mut rows, mut start) = (Vec::new(), 0);
        let is_changed = |it: &Numbers| it.old.is_none() || it.new.is_none();
        for run in self.numbers.chunk_by(|a, b| is_changed(a) && is_changed(b)) {
            let indexes = |has_side: fn(&Numbers) -> bool| {
                Vec::from_iter((start..).zip(run).filter(|it| has_side(it.1)).map(|it| it.0))
            };
            let sides = [indexes(|it| it.old.is_some()), indexes(|it| it.new.is_some())];
            let row = |row| sides.each_ref().map(|side| side.get(row).copied());
            rows.extend((0..sides[0].len().max(sides[1].len())).map(row));
            start += run.len();
        }
        rows
    }

    fn mark_words(&mut self, budget: &Budget) -> Result<()> {
        self.marks = vec![Vec::new(); self.lines.len()];
        for row in self.side_by_side() {
            if let [Some(old), Some(new)] = row
                && old != new
            {
                [self.marks[old], self.marks[new]] =
                    differing_words([&self.lines[old], &self.lines[new]], budget)?;
            }
        }
        Ok(())
    }
}

/// The ranges in which two lines differ. There are none if the lines have little in common.
fn differing_words(lines: [&str; 2], budget: &Budget) -> Result<[Vec<Range<usize>>; 2]> {
    let words = lines.map(words);
    // Shown lines hold no newline, so the diff of lines can compare words.
    let [old, new] = [0, 1].map(|side| {
        String::from_iter(words[side].iter().flat_map(|word| [&lines[side][word.clone()], "\n"]))
    });
    let mut marks = [Vec::<Range<usize>>::new(), Vec::new()];
    for hunk in diff_lines(old.as_bytes(), new.as_bytes(), budget)? {
        for (side, run) in [hunk.before, hunk.after].into_iter().enumerate() {
            let run = &words[side][run.start as usize..run.end as usize];
            let (Some(first), Some(last)) = (run.first(), run.last()) else { continue };
            // Two marks with one space or sign between them read better as one.
            let earlier = marks[side].pop_if(|mark| mark.end + 1 >= first.start);
            marks[side].push(earlier.map_or(first.start, |mark| mark.start)..last.end);
        }
    }
    let is_rewritten = |side: usize| {
        3 * marks[side].iter().map(Range::len).sum::<usize>() > 2 * lines[side].trim().len()
    };
    let is_noise =
        marks.iter().any(|it| it.len() > MARKS_MAX) || is_rewritten(0) && is_rewritten(1);
    Ok(if is_noise { Default::default() } else { marks })
}

/// Splits a line into runs of letters and digits, and single other characters.
fn words(line: &str) -> Vec<Range<usize>> {
    let (mut words, mut is_in_word) = (Vec::<Range<usize>>::new(), false);
    for (start, letter) in line.char_indices() {
        let was_in_word = std::mem::replace(&mut is_in_word, letter.is_alphanumeric());
        let earlier = words.pop_if(|_| was_in_word && is_in_word);
        words.push(earlier.map_or(start, |word| word.start)..start + letter.len_utf8());
    }
    words
}

/// A part of a diff.
#[derive(Default)]
pub(crate) struct Excerpt {
    pub(crate) stretches: Vec<Stretch>,
    pub(crate) has_more: bool,
    /// The size of the long changed lines that are shown whole.
    pub(crate) long_line_bytes: usize,
    /// Whether the end of a changed line is not shown.
    pub(crate) cuts_a_change: bool,
    /// In the whole diff.
    pub(crate) added: u32,
    pub(crate) removed: u32,
}

pub(crate) fn excerpt(
    old: &[u8],
    new: &[u8],
    Window { skipped, limit, context, long_line_bytes }: Window,
    budget: &Budget,
) -> Result<Excerpt> {
    let hunks = diff_lines(old, new, budget)?;
    let mut excerpt = Excerpt {
        added: hunks.iter().map(|hunk| hunk.after.len() as u32).sum(),
        removed: hunks.iter().map(|hunk| hunk.before.len() as u32).sum(),
        ..Excerpt::default()
    };
    let (mut old_line, mut new_line) = (line_reader(old), line_reader(new));
    let old_count = old.split_inclusive(|byte| *byte == b'\n').count();
    let mut rows = rows(hunks, old_count, context).skip(skipped);
    for (follows_gap, numbers) in rows.by_ref().take(limit) {
        if follows_gap || excerpt.stretches.is_empty() {
            excerpt.stretches.push(Stretch::default());
        }
        let bytes = numbers.old.map(&mut old_line).or_else(|| numbers.new.map(&mut new_line));
        let bytes = bytes.expect("a line is in one text at least");
        let mut line = text::line(bytes);
        if numbers.old.is_none() || numbers.new.is_none() {
            let whole = text::without_end(bytes);
            if whole.len() > text::LINE_BYTES_MAX {
                let room = CHANGED_LINE_BYTES_MAX.min(long_line_bytes - excerpt.long_line_bytes);
                if whole.len() <= room {
                    excerpt.long_line_bytes += whole.len();
                    line = text::name(whole);
                } else {
                    excerpt.cuts_a_change = true;
                }
            }
            // Or else a change of nothing but the line's end would show as two equal lines.
            line += match bytes {
                [.., b'\r', b'\n'] => "␍",
                [.., b'\n'] => "",
                _ => " ⊘",
            };
        }
        let stretch = excerpt.stretches.last_mut().expect("one was just begun");
        stretch.numbers.push(numbers);
        stretch.lines.push(line);
    }
    excerpt.has_more = rows.next().is_some();
    excerpt.stretches.iter_mut().try_for_each(|stretch| stretch.mark_words(budget))?;
    Ok(excerpt)
}

/// Gives lines by their numbers, which must rise. A list of all lines could be larger than the text.
fn line_reader<'a>(text: &'a [u8]) -> impl FnMut(usize) -> &'a [u8] {
    let mut lines = (1..).zip(text.split_inclusive(|byte| *byte == b'\n'));
    move |wanted| lines.find(|(number, _)| *number == wanted).map_or(&[], |(_, line)| line)
}

/// Each line to show, and whether lines were left out before it.
fn rows(
    hunks: Vec<Hunk>,
    old_count: usize,
    context: usize,
) -> impl Iterator<Item = (bool, Numbers)> {
    let (mut hunks, mut shown_to) = (hunks.into_iter().peekable(), 0);
    let rows_of_next_hunk = move || {
        let hunk = hunks.next()?;
        let [old, new] = [hunk.before, hunk.after].map(|it| it.start as usize..it.end as usize);
        let start = old.start.saturating_sub(context).max(shown_to);
        let next_start = hunks.peek().map_or(old_count, |next| next.before.start as usize);
        let (follows_gap, end) = (start > shown_to, next_start.min(old.end + context));
        shown_to = end;
        let same = |(old, new): (usize, usize)| Numbers { old: Some(old + 1), new: Some(new + 1) };
        let rows = ((start..old.start).zip(new.start - (old.start - start)..).map(same))
            .chain(old.clone().map(|line| Numbers { old: Some(line + 1), new: None }))
            .chain(new.clone().map(|line| Numbers { old: None, new: Some(line + 1) }))
            .chain((old.end..end).zip(new.end..).map(same));
        Some(rows.enumerate().map(move |(index, row)| (follows_gap && index == 0, row)))
    };
    std::iter::from_fn(rows_of_next_hunk).flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Window = Window { skipped: 0, limit: 100, context: 3, long_line_bytes: 0 };

    #[test]
    fn changed_lines_stand_side_by_side_with_their_changed_words_marked() {
        let old = "same\nlet größe = area(1);\nentirely other\ngone\nsame\n";
        let new = "same\nlet größe = volume(1, 2);\nnothing in common\nsame\n";
        let found = excerpt(old.as_bytes(), new.as_bytes(), WINDOW, &Budget::unlimited()).unwrap();
        let stretch = &found.stretches[0];
        let marked = |index: usize| {
            let marks = stretch.marks[index].iter().map(|it| &stretch.lines[index][it.clone()]);
            Vec::from_iter(marks).join("|")
        };
        let rows = stretch.side_by_side().into_iter().map(|row| row.map(|side| side.map(marked)));
        let rows = rows.map(|row| row.map(|side| side.unwrap_or("none".to_owned())));
        let expected = [["", ""], ["area", "volume|, 2"], ["", ""], ["", "none"], ["", ""]];
        assert_eq!(Vec::from_iter(rows), expected);
    }

    #[test]
    fn every_row_is_the_line_that_its_numbers_name() {
        let text = |lines: &[u32]| String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        let budget = Budget::unlimited();
        for kept in 0..1u32 << 12 {
            let some = Vec::from_iter((0..12).filter(|line| kept >> line & 1 == 1));
            let all = Vec::from_iter(0..12);
            for (old, new) in [(&all, &some), (&some, &all)] {
                let found =
                    excerpt(text(old).as_bytes(), text(new).as_bytes(), WINDOW, &budget).unwrap();
                let rows = found.stretches.iter().flat_map(|it| it.numbers.iter().zip(&it.lines));
                for (numbers, line) in rows.clone() {
                    for (number, lines) in [(numbers.old, old), (numbers.new, new)] {
                        assert!(number.is_none_or(|it| lines[it - 1].to_string() == *line));
                    }
                }
                let shown =
                    Vec::from_iter(rows.clone().map(|(_, line)| line.parse::<u32>().unwrap()));
                assert!(shown.is_sorted_by(|a, b| a < b), "{shown:?}");
                let changed = rows.filter(|(it, _)| it.old.is_none() || it.new.is_none());
                assert_eq!(changed.count(), 12 - some.len());
            }
        }
    }
}
