//! Finds the headers that enclose a place in a text, going by indentation alone.
//!
//! The *header* of a line is the nearest line above it that is indented less. A header includes the
//! lines of its own indentation that lead up to it, such as a decorator, the start of a signature, or
//! the `if` of an `else`. A blank line ends that run, unless a bracket follows it.

use std::hash::{BuildHasher, RandomState};

/// Reads one text from top to bottom.
#[derive(Clone)]
pub(super) struct Outline<'a> {
    text: &'a [u8],
    read_bytes: usize,
    /// The key is secret, so that nobody can craft two headers with one hash.
    hasher: &'a RandomState,
    /// The last line, and its headers, outermost first.
    open: Vec<Header>,
    follows_blank_line: bool,
}

#[derive(Clone, Copy)]
struct Header {
    indentation: usize,
    /// Covers this header and those that enclose it.
    hash: u64,
}

impl<'a> Outline<'a> {
    pub(super) fn new(text: &'a [u8], hasher: &'a RandomState) -> Self {
        Outline { text, read_bytes: 0, hasher, open: Vec::new(), follows_blank_line: false }
    }

    /// A hash of the headers that a line with this indentation would have at `offset`. The offset
    /// must be the start of a line, and must not decrease from call to call.
    pub(super) fn headers_at(&mut self, offset: usize, indentation: usize) -> Option<u64> {
        lines(&self.text[self.read_bytes..offset]).for_each(|line| self.read(line));
        self.read_bytes = offset;
        self.headers(indentation)
    }

    /// A hash of the headers of each line of `edit`, if it stood at the last offset.
    pub(super) fn headers_within(&self, edit: &[u8]) -> impl Iterator<Item = Option<u64>> {
        let mut outline = self.clone();
        lines(edit).map(move |line| {
            let headers = outline.headers(indentation_of(line).unwrap_or(0));
            outline.read(line);
            headers
        })
    }

    /// A hash of the header that would end with `edit`, if it stood at the last offset. An edit of
    /// blank lines has none.
    pub(super) fn header_ending_with(&self, edit: &[u8]) -> Option<u64> {
        lines(edit).find_map(indentation_of)?;
        let mut outline = self.clone();
        lines(edit).for_each(|line| outline.read(line));
        outline.headers(usize::MAX)
    }

    fn headers(&self, indentation: usize) -> Option<u64> {
        self.open.iter().rfind(|it| it.indentation < indentation).map(|it| it.hash)
    }

    fn read(&mut self, line: &[u8]) {
        let Some(indentation) = indentation_of(line) else {
            self.follows_blank_line = true;
            return;
        };
        while self.open.pop_if(|it| it.indentation > indentation).is_some() {}
        let continues_run = !self.follows_blank_line || is_bracket(line[indentation]);
        let run = self.open.pop_if(|it| it.indentation == indentation).filter(|_| continues_run);
        let above = run.or(self.open.last().copied()).map(|it| it.hash);
        self.open.push(Header { indentation, hash: self.hasher.hash_one((above, line)) });
        self.follows_blank_line = false;
    }
}

/// Reads one text from bottom to top, to find how a header goes on beneath one of its lines.
pub(super) struct HeaderEnds<'a> {
    unread: &'a [u8],
    hasher: &'a RandomState,
    /// The indentation of each run that can go on upwards, outermost first. Its hash covers its lines
    /// down to the last that heads a deeper line, and is `None` if no line does.
    runs: Vec<(usize, Option<u64>)>,
    precedes_bracket: bool,
}

impl<'a> HeaderEnds<'a> {
    pub(super) fn new(text: &'a [u8], hasher: &'a RandomState) -> Self {
        HeaderEnds { unread: text, hasher, runs: Vec::new(), precedes_bracket: false }
    }

    /// How the headers go on beneath `offset` that a line with this indentation would belong to or
    /// lie under. The offset must be the end of a line, and must not increase from call to call.
    pub(super) fn beneath(&mut self, offset: usize, indentation: usize) -> Vec<u64> {
        let (above, beneath) = self.unread.split_at(offset);
        lines(beneath).rev().for_each(|line| self.read(line));
        self.unread = above;
        self.runs.iter().take_while(|it| it.0 <= indentation).filter_map(|it| it.1).collect()
    }

    /// Whether a line with this indentation, just above the last offset, would be part of a header.
    pub(super) fn is_in_header(&self, indentation: usize) -> bool {
        self.runs
            .last()
            .is_some_and(|it| it.0 > indentation || it.0 == indentation && it.1.is_some())
    }

    fn read(&mut self, line: &[u8]) {
        let Some(indentation) = indentation_of(line) else {
            if let Some((_, hash)) = self.runs.last_mut().filter(|_| !self.precedes_bracket) {
                *hash = None;
            }
            return;
        };
        let mut heads_a_line = false;
        while self.runs.pop_if(|it| it.0 > indentation).is_some() {
            heads_a_line = true;
        }
        let rest = self.runs.pop_if(|it| it.0 == indentation).and_then(|it| it.1);
        let hash = (heads_a_line || rest.is_some()).then(|| self.hasher.hash_one((rest, line)));
        self.runs.push((indentation, hash));
        self.precedes_bracket = is_bracket(line[indentation]);
    }
}

fn is_bracket(byte: u8) -> bool {
    b"{}()[]".contains(&byte)
}

/// The lines of a text, with their ends.
pub(super) fn lines(text: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    text.split_inclusive(|byte| *byte == b'\n')
}

/// A blank line has no indentation.
pub(super) fn indentation_of(line: &[u8]) -> Option<usize> {
    line.iter().position(|byte| !byte.is_ascii_whitespace())
}
