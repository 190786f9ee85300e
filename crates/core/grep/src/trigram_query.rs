//! Works out which trigrams a file must have if a pattern is to match in it.
//!
//! The pattern is read from left to right, with the set of the last two bytes that a match can have
//! reached. Each further byte then requires one of a few trigrams. Where the set would grow large, it is
//! forgotten. That only weakens the condition, so no matching file is ever left out.

use std::collections::BTreeSet;

use regex_syntax::ParserBuilder;
use regex_syntax::hir::{Class, Hir, HirKind};
use trunkline_protocol::SearchQuery;

use crate::Trigram;

/// A choice among more trigrams than this excludes few files, and is slow to look up.
const CHOICES_MAX: usize = 16;
/// Each trigram is looked up in every segment of an index.
const TRIGRAMS_MAX: usize = 4096;

/// A condition on the trigrams of a file.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrigramQuery {
    /// Every file meets it.
    Anything,
    /// The file has this trigram.
    Has(Trigram),
    /// All of these hold. None of them is [`Self::Anything`].
    AllOf(BTreeSet<TrigramQuery>),
    /// One of these holds. None of them is [`Self::Anything`].
    OneOf(BTreeSet<TrigramQuery>),
}

impl TrigramQuery {
    pub(crate) fn of(query: &SearchQuery) -> Self {
        let escaped = query.is_literal.then(|| regex_syntax::escape(&query.pattern));
        // The matcher parses the pattern inside a group too, and with these settings.
        let pattern = format!("(?:{})", escaped.as_ref().unwrap_or(&query.pattern));
        let mut parser = ParserBuilder::new();
        parser.utf8(false).multi_line(true).case_insensitive(query.ignores_case);
        let mut reader = PatternReader { endings: unknown_ending(), trigrams_left: TRIGRAMS_MAX };
        parser.build().parse(&pattern).map_or(Self::Anything, |parsed| reader.read(&parsed))
    }

    fn all_of(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut all = BTreeSet::new();
        for part in parts {
            match part {
                Self::Anything => {}
                Self::AllOf(inner) => all.extend(inner),
                other => all.extend([other]),
            }
        }
        if all.len() > 1 { Self::AllOf(all) } else { all.pop_first().unwrap_or(Self::Anything) }
    }

    fn one_of(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut choices = BTreeSet::from_iter(parts);
        match choices.len() {
            _ if choices.contains(&Self::Anything) => Self::Anything,
            2.. => Self::OneOf(choices),
            _ => choices.pop_first().unwrap_or(Self::Anything),
        }
    }
}

fn unknown_ending() -> BTreeSet<Trigram> {
    [Trigram::UNKNOWN].into()
}

struct PatternReader {
    /// Every match of the pattern so far ends with the last two bytes of one of these.
    endings: BTreeSet<Trigram>,
    trigrams_left: usize,
}

impl PatternReader {
    /// Moves past a part of the pattern, and gives what that part requires.
    fn read(&mut self, part: &Hir) -> TrigramQuery {
        match part.kind() {
            HirKind::Empty | HirKind::Look(_) => TrigramQuery::Anything,
            HirKind::Literal(literal) => self.read_bytes(&literal.0),
            HirKind::Capture(group) => self.read(&group.sub),
            HirKind::Concat(parts) => {
                TrigramQuery::all_of(parts.iter().map(|part| self.read(part)))
            }
            HirKind::Alternation(choices) => self.read_one_of(choices, Self::read),
            HirKind::Class(class) => match members(class) {
                Some(members) => {
                    self.read_one_of(&members, |reader, bytes| reader.read_bytes(bytes))
                }
                None => self.forget(),
            },
            HirKind::Repetition(repeated) => match (repeated.min, repeated.max) {
                (0, Some(1)) => self
                    .read_one_of(&[&Hir::empty(), &repeated.sub], |reader, part| reader.read(part)),
                (0, _) => self.forget(),
                _ => TrigramQuery::all_of([self.read(&repeated.sub), self.forget()]),
            },
        }
    }

    fn read_bytes(&mut self, bytes: &[u8]) -> TrigramQuery {
        TrigramQuery::all_of(bytes.iter().map(|byte| {
            let trigrams = Vec::from_iter(self.endings.iter().map(|end| end.followed_by(*byte)));
            self.endings = trigrams.iter().map(|trigram| trigram.last_two()).collect();
            if self.trigrams_left == 0 || !trigrams.iter().all(|trigram| trigram.is_indexed()) {
                return TrigramQuery::Anything;
            }
            self.trigrams_left = self.trigrams_left.saturating_sub(trigrams.len());
            TrigramQuery::one_of(trigrams.into_iter().map(TrigramQuery::Has))
        }))
    }

    fn read_one_of<T>(
        &mut self,
        choices: &[T],
        read: impl Fn(&mut Self, &T) -> TrigramQuery,
    ) -> TrigramQuery {
        let (before, mut after) = (self.endings.clone(), BTreeSet::new());
        let required = TrigramQuery::one_of(choices.iter().map(|choice| {
            self.endings = before.clone();
            let required = read(self, choice);
            after.extend(&self.endings);
            required
        }));
        self.endings = if after.len() > CHOICES_MAX { unknown_ending() } else { after };
        required
    }

    fn forget(&mut self) -> TrigramQuery {
        self.endings = unknown_ending();
        TrigramQuery::Anything
    }
}

/// The bytes of each member of a small class, with ASCII letters in lower case.
fn members(class: &Class) -> Option<Vec<Vec<u8>>> {
    let members: Box<dyn Iterator<Item = Vec<u8>>> = match class {
        Class::Unicode(class) => {
            let letters = class.iter().flat_map(|range| range.start()..=range.end());
            Box::new(letters.map(|letter| letter.to_string().into_bytes()))
        }
        Class::Bytes(class) => Box::new(
            class.iter().flat_map(|range| range.start()..=range.end()).map(|byte| vec![byte]),
        ),
    };
    let members = Vec::from_iter(members.take(CHOICES_MAX + 1));
    let distinct = BTreeSet::from_iter(members.iter().map(|bytes| bytes.to_ascii_lowercase()));
    (1..=CHOICES_MAX).contains(&members.len()).then(|| distinct.into_iter().collect())
}
