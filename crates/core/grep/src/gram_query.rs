//! Works out which grams a file must have if a pattern is to match in it.
//!
//! The pattern is read from left to right, with the set of the last few bytes that a match can have
//! reached. Each further byte then requires one of a few grams. Where the set would grow large, it is
//! forgotten. That only weakens the condition, so no matching file is ever left out.

use std::collections::BTreeSet;

use regex_syntax::ParserBuilder;
use regex_syntax::hir::{Class, Hir, HirKind};
use trunkline_protocol::SearchQuery;

use crate::gram::{Gram, GramKind};

/// A choice among more grams than this excludes few files, and is slow to look up.
const CHOICES_MAX: usize = 16;
/// Each trigram is looked up in every segment of an index.
const GRAMS_MAX: usize = 4096;

/// A condition on the grams of a file.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum GramQuery {
    /// Every file meets it.
    Anything,
    /// The file has this gram.
    Has(Gram),
    /// All of these hold. None of them is [`Self::Anything`].
    AllOf(BTreeSet<GramQuery>),
    /// One of these holds. None of them is [`Self::Anything`].
    OneOf(BTreeSet<GramQuery>),
}

/// What every file has in which a pattern matches.
pub struct RequiredGrams {
    /// The condition on its trigrams.
    pub trigrams: GramQuery,
    /// The condition on its word parts.
    pub word_parts: GramQuery,
}

impl RequiredGrams {
    pub(crate) fn of(query: &SearchQuery) -> Self {
        let escaped = query.is_literal.then(|| regex_syntax::escape(&query.pattern));
        // The matcher parses the pattern inside a group too, and with these settings.
        let pattern = format!("(?:{})", escaped.as_ref().unwrap_or(&query.pattern));
        let mut parser = ParserBuilder::new();
        parser.utf8(false).multi_line(true).case_insensitive(query.ignores_case);
        let parsed = parser.build().parse(&pattern).unwrap_or_else(|_| Hir::empty());
        let read = |kind| {
            PatternReader { kind, endings: unknown_ending(), grams_left: GRAMS_MAX }.read(&parsed)
        };
        RequiredGrams { trigrams: read(GramKind::Trigram), word_parts: read(GramKind::WordPart) }
    }
}

impl GramQuery {
    pub(crate) fn is_met(&self, has: &impl Fn(Gram) -> bool) -> bool {
        match self {
            Self::Anything => true,
            Self::Has(gram) => has(*gram),
            Self::AllOf(parts) => parts.iter().all(|part| part.is_met(has)),
            Self::OneOf(parts) => parts.iter().any(|part| part.is_met(has)),
        }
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

fn unknown_ending() -> BTreeSet<Gram> {
    [Gram::UNKNOWN].into()
}

struct PatternReader {
    kind: GramKind,
    /// Every match of the pattern so far ends with one of these.
    endings: BTreeSet<Gram>,
    grams_left: usize,
}

impl PatternReader {
    /// Moves past a part of the pattern, and gives what that part requires.
    fn read(&mut self, part: &Hir) -> GramQuery {
        match part.kind() {
            HirKind::Empty | HirKind::Look(_) => GramQuery::Anything,
            HirKind::Literal(literal) => self.read_bytes(&literal.0),
            HirKind::Capture(group) => self.read(&group.sub),
            HirKind::Concat(parts) => GramQuery::all_of(parts.iter().map(|part| self.read(part))),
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
                _ => GramQuery::all_of([self.read(&repeated.sub), self.forget()]),
            },
        }
    }

    fn read_bytes(&mut self, bytes: &[u8]) -> GramQuery {
        GramQuery::all_of(bytes.iter().map(|byte| {
            let kind = self.kind;
            let grams = Vec::from_iter(self.endings.iter().map(|end| kind.advance(*end, *byte)));
            self.endings = grams.iter().map(|gram| kind.ending(*gram)).collect();
            if self.grams_left == 0 || !grams.iter().all(|gram| kind.is_complete(*gram)) {
                return GramQuery::Anything;
            }
            self.grams_left = self.grams_left.saturating_sub(grams.len());
            GramQuery::one_of(grams.into_iter().map(GramQuery::Has))
        }))
    }

    fn read_one_of<T>(
        &mut self,
        choices: &[T],
        read: impl Fn(&mut Self, &T) -> GramQuery,
    ) -> GramQuery {
        let (before, mut after) = (self.endings.clone(), BTreeSet::new());
        let required = GramQuery::one_of(choices.iter().map(|choice| {
            self.endings = before.clone();
            let required = read(self, choice);
            after.extend(&self.endings);
            required
        }));
        self.endings = if after.len() > CHOICES_MAX { unknown_ending() } else { after };
        required
    }

    fn forget(&mut self) -> GramQuery {
        self.endings = unknown_ending();
        GramQuery::Anything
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
