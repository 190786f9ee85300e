//! Syntax highlighting, in a process of its own.
//!
//! Grammars are large sets of backtracking patterns, and whoever can land chooses their input. On a
//! node's own thread they could not be stopped, and a panic would end the node. So the node starts
//! its own binary for each page, which gets little time and memory and answers with lengths and
//! colours, a line at a time. Whatever it has not answered is shown plain.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::process::Stdio;
use std::time::Duration;

use maud::{Markup, html};
use rustix::process::{Resource, Rlimit, nice, setrlimit};
use serde::{Deserialize, Serialize};
use syntect::easy::ScopeRangeIterator;
use syntect::parsing::{ParseState, Scope, ScopeStack};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::sync::Semaphore;
use tokio::time::timeout;

const CPU_S_MAX: u64 = 1;
const MEMORY_BYTES_MAX: u64 = 1 << 30;
const NICENESS: i32 = 5;
const PATIENCE: Duration = Duration::from_secs(5);
const ANSWER_BYTES_MAX: u64 = 8 << 20;

/// Scopes, and the stylesheet's class for each. The first that fits a scope counts.
const CLASSES: [(&str, &str); 17] = [
    ("comment", "c"),
    ("string", "s"),
    ("markup.raw", "s"),
    ("constant", "n"),
    ("markup.underline.link", "n"),
    ("keyword.operator", "o"),
    ("keyword", "k"),
    ("storage", "k"),
    ("variable.language", "k"),
    ("entity.name.tag", "k"),
    ("markup.heading", "f"),
    ("entity.name.function", "f"),
    ("variable.function", "f"),
    ("support.function", "f"),
    ("support.macro", "f"),
    ("entity", "t"),
    ("support", "t"),
];

/// Lines that follow each other in a file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Passage {
    /// Chooses the grammar.
    pub(crate) file_name: String,
    pub(crate) lines: Vec<String>,
}

/// The pieces of a line: each one's length, and its place in [`CLASSES`].
type Spans = Vec<(usize, Option<usize>)>;

/// The highlighter's answer. It gives out the colours in the order in which the lines were sent.
#[derive(Default)]
pub(crate) struct Colours {
    answer: Vec<u8>,
    used: usize,
}

impl Colours {
    /// Of the passages in `question`, which is from [`question`].
    pub(crate) async fn of(highlighters: &Semaphore, question: Vec<u8>) -> Self {
        let mut answer = Vec::new();
        let ask = async {
            let _turn = highlighters.acquire().await;
            let mut command = Command::new("/proc/self/exe");
            command.arg0("trunkline").arg("highlight").env_clear().kill_on_drop(true);
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
            let mut child = command.spawn().ok()?;
            child.stdin.take()?.write_all(&question).await.ok()?;
            child.stdout.take()?.take(ANSWER_BYTES_MAX).read_to_end(&mut answer).await.ok()
        };
        let _ = timeout(PATIENCE, ask).await;
        Colours { answer, used: 0 }
    }

    /// Colours the next line. `marks` are sorted ranges of it that a diff points out.
    pub(crate) fn paint(&mut self, line: &str, marks: &[Range<usize>]) -> Markup {
        let mut answers =
            serde_json::Deserializer::from_slice(&self.answer[self.used..]).into_iter();
        let spans: Spans = answers.next().and_then(Result::ok).unwrap_or_default();
        self.used += answers.byte_offset();
        let (mut pieces, mut start) = (Vec::new(), 0);
        for (length, class) in spans.into_iter().chain([(line.len(), None)]) {
            let end = line.floor_char_boundary(length.saturating_add(start));
            // A span is cut wherever a mark begins or ends.
            let edges = marks.iter().flat_map(|mark| [mark.start, mark.end]);
            for edge in edges.filter(|edge| *edge < end).chain([end]) {
                if edge > start {
                    let is_marked = marks.iter().any(|mark| mark.contains(&start));
                    let class = class.and_then(|class| CLASSES.get(class)).map(|(_, class)| class);
                    pieces.push((&line[start..edge], class, is_marked));
                    start = edge;
                }
            }
        }
        html! {
            @for (piece, class, is_marked) in pieces {
                @if is_marked { mark class=[class] { (piece) } }
                @else if let Some(class) = class { span class=(class) { (piece) } }
                @else { (piece) }
            }
        }
    }
}

pub(crate) fn question(passages: &[Passage]) -> Vec<u8> {
    serde_json::to_vec(passages).expect("text always serialises")
}

/// The whole life of the highlighter's process, which is `trunkline highlight`. It lowers that
/// process's limits for good.
pub fn run_highlighter(mut input: impl Read, mut output: impl Write) -> io::Result<()> {
    for (resource, limit) in
        [(Resource::Cpu, CPU_S_MAX), (Resource::As, MEMORY_BYTES_MAX), (Resource::Core, 0)]
    {
        setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(limit) })?;
    }
    // A sandbox may forbid this, and the limits hold without it.
    let _ = nice(NICENESS);
    let mut question = Vec::new();
    input.read_to_end(&mut question)?;
    let grammars = two_face::syntax::extra_newlines();
    let scopes = CLASSES.map(|(scope, _)| Scope::new(scope).expect("these are well-formed"));
    let class_of = |scope: &Scope| scopes.iter().position(|known| known.is_prefix_of(*scope));
    for Passage { file_name, lines } in serde_json::from_slice::<Vec<Passage>>(&question)? {
        let grammar = (grammars.find_syntax_by_extension(&file_name))
            .or_else(|| grammars.find_syntax_by_extension(file_name.rsplit('.').next()?))
            .or_else(|| grammars.find_syntax_by_first_line(lines.first()?))
            .unwrap_or_else(|| grammars.find_syntax_plain_text());
        let (mut parser, mut stack) = (ParseState::new(grammar), ScopeStack::new());
        for line in lines {
            let ended = format!("{line}\n");
            let steps = parser.parse_line(&ended, &grammars).unwrap_or_default();
            let mut spans = Spans::new();
            for (range, step) in ScopeRangeIterator::new(&steps, &ended) {
                let _ = stack.apply(step);
                let length = range.end.min(line.len()).saturating_sub(range.start);
                let class = stack.scopes.iter().rev().find_map(class_of);
                match spans.last_mut() {
                    Some(last) if last.1 == class => last.0 += length,
                    _ if length > 0 => spans.push((length, class)),
                    _ => {}
                }
            }
            writeln!(output, "{}", serde_json::to_string(&spans)?)?;
        }
    }
    output.flush()
}
