//! How much two texts have in common, as far as that shows them to be one file.
//!
//! Unrelated files share licence headers, blank lines and braces. So only the lines that have a letter
//! or a digit are compared. They are compared twice, with and without comments. Comments can only be
//! guessed, and a wrong guess must never make two files pass for one.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hasher};

/// The start and the end of each kind of comment that can span lines.
const BLOCK_COMMENTS: [(&[u8], &[u8]); 8] = [
    (b"/*", b"*/"),
    (b"<!--", b"-->"),
    (b"\"\"\"", b"\"\"\""),
    (b"'''", b"'''"),
    (b"(* ", b"*)"),
    (b"{-", b"-}"),
    (b"<#", b"#>"),
    (b"--[[", b"]]"),
];

/// A common beginning is only a header if at least this many other lines follow it in each file.
const BODY_LINES_MIN: usize = 3;

/// The hashes of the lines by which a file is recognized.
pub struct FileLines {
    /// The lines that are no comments, and all lines.
    pub(crate) views: [LineSet; 2],
}

impl FileLines {
    /// Hashes the lines of `text`.
    pub fn new(text: &[u8]) -> Self {
        let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
        let text = text.strip_prefix(b"<?php").unwrap_or(text);
        let (mut code, mut all, mut open) = (Vec::new(), Vec::new(), None);
        for line in text.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii) {
            let is_code = !is_comment(line, &mut open);
            if line.iter().any(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii()) {
                let mut hasher = DefaultHasher::new();
                hasher.write(line);
                all.push(hasher.finish());
                code.extend(is_code.then(|| hasher.finish()));
            }
        }
        FileLines { views: [code, all].map(LineSet::new) }
    }

    /// Whether the file has no line by which it could be recognized.
    pub(crate) fn is_empty(&self) -> bool {
        self.views[0].in_order.is_empty()
    }

    /// How many lines besides comments two files share, if they are alike with and without those.
    pub(crate) fn likeness(&self, other: &FileLines) -> Option<usize> {
        let likeness = |view: usize| self.views[view].likeness(&other.views[view]);
        likeness(0).filter(|_| likeness(1).is_some())
    }
}

pub(crate) struct LineSet {
    /// Each line at its first place.
    in_order: Vec<u64>,
    sorted: Vec<u64>,
}

impl LineSet {
    fn new(mut in_order: Vec<u64>) -> Self {
        let mut seen = HashSet::new();
        in_order.retain(|hash| seen.insert(*hash));
        let mut sorted = in_order.clone();
        sorted.sort_unstable();
        LineSet { in_order, sorted }
    }

    /// The hash of each distinct line.
    pub(crate) fn hashes(&self) -> &[u64] {
        &self.sorted
    }

    pub(crate) fn shared_count(&self, other: &LineSet) -> usize {
        let (mut own_at, mut other_at, mut count) = (0, 0, 0);
        while let (Some(own), Some(other)) = (self.sorted.get(own_at), other.sorted.get(other_at)) {
            own_at += usize::from(own <= other);
            other_at += usize::from(other <= own);
            count += usize::from(own == other);
        }
        count
    }

    /// How many lines two files share, if that is at least half of each, and more than a header.
    pub(crate) fn likeness(&self, other: &LineSet) -> Option<usize> {
        let shared = self.shared_count(other);
        let counts = [self.in_order.len(), other.in_order.len()];
        let leading = self.in_order.iter().zip(&other.in_order).take_while(|(a, b)| a == b).count();
        // A long file of which only the last few lines have changed is still the same file.
        let has_own_body = |count: &usize| count - shared >= BODY_LINES_MIN.max(count / 4);
        let bodies_differ = counts.iter().all(|count| 3 * (shared - leading) < count - leading);
        let is_only_header = bodies_differ && counts.iter().all(has_own_body);
        (self.is_half_of_each(other, shared) && !is_only_header).then_some(shared)
    }

    fn is_half_of_each(&self, other: &LineSet, shared: usize) -> bool {
        shared > 0 && 2 * shared >= self.in_order.len().max(other.in_order.len())
    }

    /// How many lines only one of two files has, if they share at least half of each.
    pub(crate) fn distance(&self, other: &LineSet) -> Option<usize> {
        let shared =
            Some(self.shared_count(other)).filter(|it| self.is_half_of_each(other, *it))?;
        Some(self.in_order.len() + other.in_order.len() - 2 * shared)
    }
}

/// A comment or a string that an earlier line has begun.
struct OpenSpan {
    end: &'static [u8],
    is_comment: bool,
}

fn is_comment(mut line: &[u8], open: &mut Option<OpenSpan>) -> bool {
    if open.is_none()
        && let Some((start, end)) = BLOCK_COMMENTS.iter().find(|(start, _)| line.starts_with(start))
    {
        (line, *open) = (&line[start.len()..], Some(OpenSpan { end, is_comment: true }));
    }
    if let Some(OpenSpan { end, is_comment }) = *open {
        open.take_if(|_| line.windows(end.len()).any(|window| window == end));
        return is_comment;
    }
    match line {
        // `#define` and `#[test]` are code.
        [b'#', next, ..] => !next.is_ascii_lowercase() && *next != b'[',
        [b'/', b'/', ..] | [b';', ..] | [b'-', b'-', b' ', ..] | [b'%', b' ' | b'%', ..] => true,
        _ => {
            // A string that begins within a line is code, and its end must not begin a comment.
            let is_open =
                |quotes: &&[u8]| line.windows(3).filter(|it| it == quotes).count() % 2 == 1;
            let quotes = BLOCK_COMMENTS.iter().filter(|(start, end)| start == end);
            let end = quotes.map(|(_, end)| *end).find(is_open);
            *open = end.map(|end| OpenSpan { end, is_comment: false });
            false
        }
    }
}
