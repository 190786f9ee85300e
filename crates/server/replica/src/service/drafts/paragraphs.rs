//! Cuts a text into paragraphs, and finds all that could give each of them its meaning.
//!
//! A *mark* is a line that begins with punctuation, such as a decorator, a comment, `#ifdef` or
//! `[section]`. Marks need not obey indentation, so a mark ends no block, and belongs to the next
//! statement even across blank lines. Every other blank line ends a *paragraph*.
//!
//! The *context* of a paragraph consists of:
//!
//! - Its own text. A *list* is a paragraph of statements that all have one shape. Its lines are
//!   taken to be independent of each other, so only that shape counts.
//! - The line that opens each block around it, with the paragraph of that line up to there.
//! - Each earlier mark or label in those blocks that could begin a section.

use std::hash::{BuildHasher, RandomState};

use super::outline::{indentation_of, lines};

/// The marks that are known to begin no section: decorators, attributes and comments.
const LOCAL_MARKS: [&[u8]; 5] = [b"@", b"#[", b"//", b"/*", b"*"];

/// What begins a comment at the end of a line of code.
const COMMENT_STARTS: [&[u8]; 3] = [b" //", b" /*", b" #"];
/// What begins and ends a string of several lines.
const LONG_QUOTES: [&[u8]; 2] = [b"\"\"\"", b"'''"];

/// Either reading can be wrong for a text, so an edit must keep its context in both.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reading {
    Plain,
    /// A comment may follow the brace or the colon that opens a block. The lines of a long string lie
    /// deeper than the line that begins it, however they are indented.
    Code,
}

/// The paragraphs of one text, in order. The first one starts at offset 0.
pub(super) struct Paragraphs {
    starts: Vec<usize>,
    contexts: Vec<u64>,
}

impl Paragraphs {
    /// The hasher's key must be secret, so that nobody can craft two contexts with one hash.
    pub(super) fn new(text: &[u8], reading: Reading, hasher: &RandomState) -> Self {
        let (mut starts, mut contexts) = (vec![0], Vec::new());
        let mut blocks = Blocks { hasher, open: Vec::new(), sections: None };
        let (mut paragraph, mut follows_blank_line, mut end) = (Paragraph::default(), false, 0);
        let mut open_string = None;
        for bytes in lines(text) {
            end += bytes.len();
            let Some(mut line) = Line::parse(bytes) else {
                follows_blank_line = true;
                continue;
            };
            if reading == Reading::Code {
                line.read_as_code(&mut open_string);
            }
            if std::mem::take(&mut follows_blank_line) && paragraph.is_complete() {
                contexts.push(std::mem::take(&mut paragraph).context(&blocks));
                starts.push(end - bytes.len());
            }
            paragraph.read(&line, &mut blocks);
        }
        contexts.push(paragraph.context(&blocks));
        Paragraphs { starts, contexts }
    }

    /// A hash of the context of each paragraph that has a line in `part`, which lies at `offset`.
    pub(super) fn contexts_of(&self, part: &[u8], offset: usize) -> &[u64] {
        let end = offset + part.trim_ascii_end().len();
        let start = end - part.trim_ascii().len();
        if start == end {
            return &[];
        }
        let first = self.starts.partition_point(|it| *it <= start) - 1;
        &self.contexts[first..self.starts.partition_point(|it| *it < end)]
    }
}

/// A line that is not blank.
struct Line<'a> {
    indentation: usize,
    /// Has no whitespace at either end.
    text: &'a [u8],
    kind: Kind,
    opener: Opener,
}

/// A long string that has not ended yet.
struct OpenString {
    quote: &'static [u8],
    /// That of the line which begins it.
    indentation: usize,
}

#[derive(PartialEq)]
enum Kind {
    Statement,
    /// Goes on with an earlier line, as `{` and `) {` do.
    Bracket,
    Mark,
}

/// A statement's indentation, and its first punctuation that cannot be part of a name or of prose.
type Shape = (usize, Option<u8>);

impl<'a> Line<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let indentation = indentation_of(bytes)?;
        let text = bytes.trim_ascii();
        // A byte order mark must not hide the first section of a file.
        let kind = match text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text) {
            [b'{' | b'}' | b')' | b']', ..] => Kind::Bracket,
            [b'_' | b'"' | b'\'', ..] | [b'-', b' ', ..] => Kind::Statement,
            [first, ..] if first.is_ascii_punctuation() => Kind::Mark,
            _ => Kind::Statement,
        };
        Some(Line { indentation, text, kind, opener: Opener::of(text) })
    }

    fn read_as_code(&mut self, open_string: &mut Option<OpenString>) {
        let (text, indentation) = (self.text, self.indentation);
        let is_comment = |at: &usize| COMMENT_STARTS.iter().any(|it| text[*at..].starts_with(it));
        if let Some(string) = open_string {
            self.indentation += string.indentation + 1;
        } else if self.opener != Opener::Brace
            && let Some(comment) = (0..text.len()).find(is_comment)
            && let opener = Opener::of(text[..comment].trim_ascii_end())
            && opener != Opener::Statement
        {
            self.opener = opener;
        }
        let mut rest = text;
        while !rest.is_empty() {
            let quote = LONG_QUOTES.into_iter().find(|it| rest.starts_with(it));
            rest = &rest[quote.map_or(1, <[u8]>::len)..];
            if let Some(quote) = quote
                && open_string.take_if(|it| it.quote == quote).is_none()
            {
                open_string.get_or_insert(OpenString { quote, indentation });
            }
        }
    }

    fn shape(&self) -> Option<Shape> {
        let is_syntax = |it: &u8| it.is_ascii_punctuation() && !b"_-.,/'\"".contains(it);
        (self.kind == Kind::Statement && self.opener == Opener::Statement)
            .then(|| (self.indentation, self.text.iter().copied().find(is_syntax)))
    }
}

/// The part of a paragraph that has been read.
#[derive(Default)]
struct Paragraph {
    text_hash: Option<u64>,
    /// The shape of all lines, if they have the same.
    list_shape: Option<Shape>,
    /// A hash of the blocks around the first line that is no mark.
    blocks_hash: Option<u64>,
    /// The indentation of the first mark whose statement has not come yet.
    waiting_mark: Option<usize>,
}

impl Paragraph {
    fn read(&mut self, line: &Line, blocks: &mut Blocks) {
        let shape = line.shape();
        self.list_shape = shape.filter(|_| self.text_hash.is_none() || self.list_shape == shape);
        let text_hash = blocks.hasher.hash_one((self.text_hash, line.indentation, line.text));
        self.text_hash = Some(text_hash);
        if line.kind == Kind::Mark {
            self.waiting_mark.get_or_insert(line.indentation);
            return blocks.read_mark(line, text_hash);
        }
        // Deeper lines and a closing bracket may be the mark's arguments.
        self.waiting_mark.take_if(|mark| {
            line.indentation < *mark || line.indentation == *mark && line.kind == Kind::Statement
        });
        self.blocks_hash.get_or_insert(blocks.read_code(line, text_hash));
    }

    fn is_complete(&self) -> bool {
        self.text_hash.is_some() && self.waiting_mark.is_none()
    }

    fn context(self, blocks: &Blocks) -> u64 {
        let text_hash = self.text_hash.filter(|_| self.list_shape.is_none());
        let blocks_hash = self.blocks_hash.unwrap_or_else(|| blocks.hash());
        blocks.hasher.hash_one((blocks_hash, self.list_shape, text_hash))
    }
}

/// The blocks and sections that are open after the lines that have been read.
struct Blocks<'a> {
    hasher: &'a RandomState,
    /// Outermost first.
    open: Vec<Block>,
    /// The latest marks that could begin a section. They join `open` at the next line of code,
    /// because only that line tells which blocks have ended above them.
    sections: Option<Block>,
}

#[derive(Clone, Copy)]
struct Block {
    indentation: usize,
    opener: Opener,
    /// In `open`, this covers the enclosing blocks too.
    hash: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Opener {
    /// The block ends at a line that is not deeper.
    Statement,
    /// The block ends only at a closing brace, and so goes on beneath a label.
    Brace,
    /// A line that ends with a colon. It begins a section if the next line of code is level with it.
    Label,
    /// The block ends with the one around it.
    Section,
}

impl Opener {
    fn of(code: &[u8]) -> Self {
        match code.last() {
            Some(b'{') => Opener::Brace,
            Some(b':') => Opener::Label,
            _ => Opener::Statement,
        }
    }
}

impl Blocks<'_> {
    /// `text_hash` covers the mark's paragraph up to the mark, which may underline a title.
    fn read_mark(&mut self, line: &Line, text_hash: u64) {
        if !LOCAL_MARKS.iter().any(|it| line.text.starts_with(it)) {
            let earlier = self.sections.map(|it| (it.indentation, it.hash));
            self.sections = Some(Block {
                indentation: line.indentation.min(earlier.map_or(usize::MAX, |it| it.0)),
                opener: Opener::Section,
                hash: self.hasher.hash_one((earlier, text_hash)),
            });
        }
    }

    /// Gives a hash of the blocks around the line. `text_hash` covers its paragraph up to its end.
    fn read_code(&mut self, line: &Line, text_hash: u64) -> u64 {
        if let Some(last) = self.open.last_mut()
            && (last.opener, last.indentation) == (Opener::Label, line.indentation)
        {
            last.opener = Opener::Section;
        }
        let continued = self.close_blocks(line).filter(|_| line.kind == Kind::Bracket);
        if let Some(sections) = self.sections.take().filter(|it| it.indentation <= line.indentation)
        {
            self.push(sections);
        }
        let around = self.hasher.hash_one((self.hash(), continued));
        let hash = self.hasher.hash_one((continued, text_hash));
        self.push(Block { indentation: line.indentation, opener: line.opener, hash });
        around
    }

    /// Gives the hash of the outermost block that the line ends.
    fn close_blocks(&mut self, line: &Line) -> Option<u64> {
        let (mut has_closing_brace, mut closed) = (line.text.starts_with(b"}"), None);
        while let Some(block) = self.open.pop_if(|it| match it.opener {
            Opener::Statement | Opener::Label => it.indentation >= line.indentation,
            Opener::Brace => it.indentation >= line.indentation && has_closing_brace,
            Opener::Section => it.indentation > line.indentation,
        }) {
            has_closing_brace &=
                block.opener != Opener::Brace || block.indentation > line.indentation;
            closed = Some(block.hash);
        }
        closed
    }

    fn push(&mut self, block: Block) {
        let enclosing = self.open.last().map(|it| it.hash);
        self.open.push(Block { hash: self.hasher.hash_one((enclosing, block.hash)), ..block });
    }

    fn hash(&self) -> u64 {
        self.hasher.hash_one([self.open.last(), self.sections.as_ref()].map(|it| Some(it?.hash)))
    }
}
