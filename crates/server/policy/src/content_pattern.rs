//! One regular expression of `refuse_content`, and how it is compiled.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};

use quick_cache::sync::Cache;
use regex::bytes::{Regex, RegexBuilder};
use regex_syntax::ast::{self, Ast, ClassSetItem, Flag, Flags, Literal, LiteralKind};
use serde::Deserialize;

use crate::limits::{COMPILED_PATTERN_BYTES_MAX, COMPILED_PATTERNS_MAX};

static COMPILED: LazyLock<Cache<Arc<str>, Arc<Regex>>> =
    LazyLock::new(|| Cache::new(COMPILED_PATTERNS_MAX));

/// One item of `refuse_content`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(from = "String")]
pub struct ContentPattern(Arc<str>);

impl From<String> for ContentPattern {
    fn from(text: String) -> Self {
        ContentPattern(text.into())
    }
}

impl ContentPattern {
    /// The pattern as the policy has it.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        match self.compiled() {
            Ok(regex) if regex.is_match(b"") => Err(self.unusable("it matches an empty text")),
            Ok(_) => Ok(()),
            Err(cause) => Err(self.unusable(cause.to_string().lines().last().unwrap_or_default())),
        }
    }

    pub(crate) fn unusable(&self, mistake: &str) -> String {
        let start = format!("{:.80}", self.0);
        format!("`refuse_content` cannot use the regular expression {start:?} ({mistake})")
    }

    /// The number of the pattern's character classes if it turns Unicode on, and else 0.
    pub(crate) fn unicode_class_count(&self) -> usize {
        let survey = Survey::of(&self.0);
        if survey.sets_unicode { survey.class_count } else { 0 }
    }

    pub(crate) fn compiled(&self) -> Result<Arc<Regex>, regex::Error> {
        COMPILED.get_or_insert_with(&self.0, || {
            let (mut text, replacements) = (self.0.to_string(), Survey::of(&self.0).replacements);
            // A stored pattern that has fitted without the replacements must still fit.
            let growth = if replacements.is_empty() { 1 } else { 8 };
            for (span, replacement) in replacements.iter().rev() {
                text.replace_range(span.start.offset..span.end.offset, replacement);
            }
            // Without Unicode, `.` and negated classes also match in a file that is not UTF-8.
            let mut builder = RegexBuilder::new(&text);
            builder.unicode(false).multi_line(true).crlf(true);
            builder.size_limit(growth * COMPILED_PATTERN_BYTES_MAX);
            builder.dfa_size_limit(COMPILED_PATTERN_BYTES_MAX).build().map(Arc::new)
        })
    }
}

/// What a pattern's syntax tree shows. Unlike compiling, reading that tree costs little.
#[derive(Default)]
struct Survey {
    /// The literals that must be written differently to match what their author means, in order.
    replacements: Vec<(ast::Span, String)>,
    class_count: usize,
    sets_unicode: bool,
}

impl Survey {
    /// Finds nothing in a malformed pattern, whose mistake the compiler then names.
    fn of(pattern: &str) -> Survey {
        let Ok(tree) = ast::parse::Parser::new().parse(pattern) else { return Survey::default() };
        let Ok(survey) = ast::visit(&tree, Survey::default());
        survey
    }

    fn note_literal(&mut self, literal: &Literal) {
        let replacement = match literal.c {
            // TOML has made this of a `\b` between double quotes. Only a stored policy can have one.
            '\u{8}' if literal.kind == LiteralKind::Verbatim => r"(?:\b|\x08)".to_owned(),
            // Without Unicode, `(?i)` would fold only the letters of ASCII.
            letter if !letter.is_ascii() && literal.byte().is_none() => {
                format!("(?u:{})", letter.escape_unicode())
            }
            _ => return,
        };
        self.replacements.push((literal.span, replacement));
    }

    fn note_flags(&mut self, flags: &Flags) {
        self.sets_unicode |= flags.flag_state(Flag::Unicode) == Some(true);
    }
}

impl ast::Visitor for Survey {
    type Output = Survey;
    type Err = Infallible;

    fn finish(self) -> Result<Survey, Infallible> {
        Ok(self)
    }

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Infallible> {
        match node {
            Ast::Literal(literal) => self.note_literal(literal),
            Ast::Flags(set) => self.note_flags(&set.flags),
            Ast::Group(group) => group.flags().into_iter().for_each(|flags| self.note_flags(flags)),
            Ast::ClassUnicode(_) | Ast::ClassPerl(_) | Ast::ClassBracketed(_) => {
                self.class_count += 1;
            }
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        let is_class = matches!(item, ClassSetItem::Bracketed(_) | ClassSetItem::Unicode(_));
        self.class_count += usize::from(is_class);
        Ok(())
    }

    fn visit_class_set_binary_op_pre(
        &mut self,
        _: &ast::ClassSetBinaryOp,
    ) -> Result<(), Infallible> {
        self.class_count += 1;
        Ok(())
    }
}
