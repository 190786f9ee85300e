//! Compiles a query, and runs it on one file.

use std::io::{self, Read};

use grep_matcher::Matcher;
use grep_regex::{RegexMatcher, RegexMatcherBuilder};
use grep_searcher::{
    BinaryDetection, Searcher, SearcherBuilder, Sink, SinkContext, SinkMatch, sinks,
};
use regex_syntax::ast::parse::Parser;
use trunkline_model::RepoPath;
use trunkline_protocol::{Error, FoundLine, Result, SearchQuery};

use crate::globs::PathFilter;
use crate::gram_query::RequiredGrams;

const PATTERN_BYTES_MAX: usize = 16 << 10;
/// The time to match one byte can grow with the compiled size. This allows about `\w{200}`.
const COMPILED_BYTES_MAX: usize = 10 << 20;
/// The two bytes `\w` stand for several hundred ranges of letters.
const PARSED_BYTES_PER_PATTERN_BYTE: usize = 8 << 10;
/// Each thread of a search may keep this much of the states that it has computed.
const STATE_CACHE_BYTES: usize = 16 << 20;
const CONTEXT_LINES_MAX: u32 = 10_000;
/// A line and the context before it are in memory together.
const LINE_BYTES_MAX: usize = 128 << 20;
/// The costliest pattern matches this many bytes in a few seconds.
const TRIAL_PIECE_BYTES: usize = 16 << 10;
const SPANS_MAX: usize = 16;
/// What a line takes in an answer beside its text and its path.
const LINE_OVERHEAD_BYTES: usize = 48;

/// A compiled query. Any number of threads may use it at once.
pub struct Grep {
    matcher: RegexMatcher,
    searcher: SearcherBuilder,
    paths: PathFilter,
    required: RequiredGrams,
    names_only: bool,
}

/// Which of a file's found lines are wanted.
#[derive(Debug, Clone, Copy)]
pub struct LineWindow {
    /// Only lines with a higher number are wanted.
    pub after_line: u64,
    /// The room for lines.
    pub lines_left: usize,
    /// The room for their bytes. The last line may go beyond it.
    pub bytes_left: usize,
}

impl LineWindow {
    /// Every line.
    pub const ALL: Self = Self { after_line: 0, lines_left: usize::MAX, bytes_left: usize::MAX };

    /// Takes the room for one line of this file, and tells whether there was any.
    pub fn take(&mut self, path: &RepoPath, text: &[u8]) -> bool {
        let had_room = !self.is_full();
        let bytes = LINE_OVERHEAD_BYTES + path.as_bytes().len() + text.len();
        self.lines_left = self.lines_left.saturating_sub(1);
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
        had_room
    }

    /// Whether no further line fits.
    pub fn is_full(&self) -> bool {
        self.lines_left == 0 || self.bytes_left == 0
    }
}

/// What a query has found in one file.
#[derive(Debug, Default)]
pub struct Scanned {
    /// Whether the file belongs in the answer.
    pub is_found: bool,
    /// The lines in the window. There are none if the query asks only for names.
    pub lines: Vec<FoundLine>,
    /// Whether more lines follow the window.
    pub is_cut: bool,
}

impl Grep {
    /// Fails with a message for the user if the pattern or a glob is wrong or too large.
    pub fn new(query: &SearchQuery) -> Result<Self> {
        if query.pattern.len() > PATTERN_BYTES_MAX {
            return Err(Error::invalid("the pattern has over 16 KiB; split the search"));
        }
        if query.context_lines > CONTEXT_LINES_MAX {
            return Err(Error::invalid(format!(
                "ask for at most {CONTEXT_LINES_MAX} lines of context"
            )));
        }
        let query = &SearchQuery { pattern: enclosable_pattern(query)?.into(), ..query.clone() };
        let matcher = RegexMatcherBuilder::new()
            .multi_line(true)
            .line_terminator(Some(b'\n'))
            .ban_byte(Some(0))
            .case_insensitive(query.ignores_case)
            .fixed_strings(query.is_literal)
            .word(query.is_word)
            .size_limit(COMPILED_BYTES_MAX)
            .dfa_size_limit(STATE_CACHE_BYTES)
            .build(&query.pattern)
            .map_err(unusable_pattern)?;
        let mut searcher = searcher();
        let context_lines = if query.names_only { 0 } else { query.context_lines as usize };
        searcher.before_context(context_lines).after_context(context_lines);
        Ok(Grep {
            matcher,
            searcher,
            paths: PathFilter::new(query)?,
            required: RequiredGrams::of(query),
            names_only: query.names_only,
        })
    }

    /// Whether the query's selection and globs include the file at this path.
    pub fn includes(&self, path: &RepoPath) -> bool {
        self.paths.allows(path)
    }

    /// The grams that every matching file has.
    pub fn required(&self) -> &RequiredGrams {
        &self.required
    }

    /// Searches one file. The search ends before the first buffer that holds a NUL byte, so `file` must fill
    /// each buffer as far as it can, as a file on a disk does.
    pub fn scan(
        &self,
        path: &RepoPath,
        file: &mut dyn Read,
        window: LineWindow,
    ) -> io::Result<Scanned> {
        self.scan_short_lines(path, file, window, LINE_BYTES_MAX)
    }

    /// Like [`Self::scan`]. Fails with [`io::ErrorKind::OutOfMemory`] if a line and the context before it
    /// have more than `bytes_max` bytes.
    pub fn scan_short_lines(
        &self,
        path: &RepoPath,
        file: &mut dyn Read,
        window: LineWindow,
        bytes_max: usize,
    ) -> io::Result<Scanned> {
        let mut collector = Collector { grep: self, path, window, scanned: Scanned::default() };
        let mut file = WatchedFile { file, has_failed: false };
        let mut searcher =
            self.searcher.clone().heap_limit(Some(bytes_max.min(LINE_BYTES_MAX))).build();
        match searcher.search_reader(&self.matcher, &mut file, &mut collector) {
            // Neither the matcher nor the collector fails, so the searcher has reached its limit.
            Err(cause) if !file.has_failed => {
                Err(io::Error::new(io::ErrorKind::OutOfMemory, cause))
            }
            outcome => outcome.map(|()| collector.scanned),
        }
    }

    /// The most memory that [`Self::scan`] takes for a file of this size. The buffer for a line triples
    /// as it grows, and a line that is found is copied.
    pub fn scan_bytes(file_bytes: u64) -> usize {
        let line_bytes = file_bytes.min(LINE_BYTES_MAX as u64) as usize;
        (3 * line_bytes).min(LINE_BYTES_MAX) + line_bytes
    }

    /// About the most memory that [`Self::new`] takes to parse a query.
    pub fn compile_bytes(query: &SearchQuery) -> usize {
        query.pattern.len().min(PATTERN_BYTES_MAX) * PARSED_BYTES_PER_PATTERN_BYTE
    }

    /// Wraps a file for [`Self::scan`], so that `check` can end a costly search inside a long line.
    ///
    /// Nothing can interrupt the matching of one line. So each piece of a long line is first matched alone as
    /// it is read, which takes about as long in all, and `check` is called between the pieces.
    pub fn interruptible(&self, file: impl Read, check: impl Fn() -> io::Result<()>) -> impl Read {
        InterruptibleFile { matcher: &self.matcher, file, check }
    }

    /// Whether any query could find a line in this file. None can if the file is binary from its start.
    pub fn is_searchable(file: &mut dyn Read) -> io::Result<bool> {
        let every_line = RegexMatcher::new("").expect("the empty pattern is valid");
        let mut has_line = false;
        let note_line = sinks::Bytes(|_, _| {
            has_line = true;
            Ok(false)
        });
        searcher().build().search_reader(every_line, file, note_line)?;
        Ok(has_line)
    }
}

/// The matcher puts a pattern inside a group before it parses it. That would mend the unbalanced `a)(b`,
/// and a final comment would swallow the group's end. So this parses the pattern alone, and cuts off such a comment.
fn enclosable_pattern(SearchQuery { pattern, is_literal, .. }: &SearchQuery) -> Result<&str> {
    if *is_literal {
        return Ok(pattern);
    }
    let parsed = Parser::new().parse_with_comments(pattern).map_err(unusable_pattern)?;
    let last = parsed.comments.last().filter(|comment| comment.span.end.offset == pattern.len());
    Ok(last.map_or(pattern, |comment| &pattern[..comment.span.start.offset]))
}

fn unusable_pattern(cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!("the pattern cannot be used: {cause}"))
}

fn searcher() -> SearcherBuilder {
    let mut searcher = SearcherBuilder::new();
    searcher.binary_detection(BinaryDetection::quit(0)).heap_limit(Some(LINE_BYTES_MAX));
    searcher
}

/// Tells the errors of a file from those of the searcher that reads it.
struct WatchedFile<'a> {
    file: &'a mut dyn Read,
    has_failed: bool,
}

impl Read for WatchedFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect_err(|_| self.has_failed = true)
    }
}

struct InterruptibleFile<'a, R, C> {
    matcher: &'a RegexMatcher,
    file: R,
    check: C,
}

impl<R: Read, C: Fn() -> io::Result<()>> Read for InterruptibleFile<'_, R, C> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        for piece in buffer[..length].chunks_exact(TRIAL_PIECE_BYTES) {
            if memchr::memchr(b'\n', piece).is_none() {
                let _ = std::hint::black_box(self.matcher.is_match(piece));
                (self.check)()?;
            }
        }
        (self.check)().map(|()| length)
    }
}

struct Collector<'a> {
    grep: &'a Grep,
    path: &'a RepoPath,
    window: LineWindow,
    scanned: Scanned,
}

impl Collector<'_> {
    /// Tells whether the search should go on.
    fn add(&mut self, number: Option<u64>, line: &[u8], is_context: bool) -> bool {
        let number = number.expect("the searcher counts lines");
        if number <= self.window.after_line {
            return true;
        }
        self.scanned.is_found = true;
        if self.grep.names_only {
            return false;
        }
        let text = line.strip_suffix(b"\n").unwrap_or(line);
        if !self.window.take(self.path, text) {
            self.scanned.is_cut = true;
            return false;
        }
        let mut spans = Vec::new();
        if !is_context {
            // This matcher has no errors.
            let _ = self.grep.matcher.find_iter(text, |span| {
                spans.push([span.start() as u32, span.end() as u32]);
                spans.len() < SPANS_MAX
            });
        }
        self.scanned.lines.push(FoundLine {
            number,
            text: text.to_vec().into(),
            is_context,
            spans,
        });
        true
    }
}

impl Sink for Collector<'_> {
    type Error = io::Error;

    fn matched(&mut self, _: &Searcher, line: &SinkMatch<'_>) -> io::Result<bool> {
        Ok(self.add(line.line_number(), line.bytes(), false))
    }

    fn context(&mut self, _: &Searcher, line: &SinkContext<'_>) -> io::Result<bool> {
        Ok(self.add(line.line_number(), line.bytes(), true))
    }
}
