//! Text that resembles source code, and that resembles the text of its neighbours.
//!
//! A seed names a project and a folder as well as a file. The language, each project and each folder
//! have their own identifiers and their own stock passages, which are computed from the seed when they
//! are needed. A file mixes those with fresh lines and with repetitions of its own text.
//!
//! The shares below are fitted to real source code: see `journal/132-generated-source-code.md`.

use std::sync::LazyLock;

use crate::random::Random;

/// The top byte of a seed that selects this kind of text. Plain seeds have only 53 bits.
const SEED_TAG: u64 = 0x5c;
const WORD_COUNT: usize = 6_000;

/// `$` is a variable, `%` a type, `@` a constant, `?` a number and `~` a few words of prose.
const LINES: &str = r#"let $ = $.$($);
let mut $: % = %::$(?);
let ($, $) = self.$(&$, $);
$.$($, &mut $);
}
}
if $ == ? && !$.$() {
} else if $ >= @ {
for $ in $.iter().map(|$| $.$) {
while $ < $.len() - ? {
match self.$ {
%::%($) => $ + $ * ?,
% { $, .. } => return Err(%::%),
pub fn $(&self, $: &%, $: %) -> %<%> {
fn $<'a>($: &'a [u8]) -> Option<%> {
pub struct % {
pub $: %<%>,
$: $.$.clone(),
impl % for % {
use crate::$::{%, %};
const @: u32 = ?;
#[$($ = "$")]
assert_eq!($[?], $($), "~");
return $($ | @, $ << ?);
self.$ += $ / ?;
Ok($.$().await)
("$", ?, ?, @),
/// ~ `%` ~.
/// ~, ~.
// ~
// ~ ($).
log::warn!("~: {$}\n");"#;

static TEMPLATES: LazyLock<Vec<&[u8]>> =
    LazyLock::new(|| LINES.lines().map(str::as_bytes).collect());

/// Pronounceable words, with short ones first, as the common words of a language are short.
static WORDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    const CONSONANTS: &[u8] = b"tttttnnnnssssrrrrlllcccdddmmppffhhggbbvwkxyzjq";
    const VOWELS: &[u8] = b"eeeeeaaaiiiooouu";
    let word = |index: usize| {
        let mut random = Random::stream(0, "word", index);
        let length = 2 + (index + 1).ilog2() as usize / 4 + random.below(4);
        let mut is_vowel = random.chance(0.3);
        let letter = |_| {
            let letters = if is_vowel { VOWELS } else { CONSONANTS };
            is_vowel = !is_vowel && random.chance(0.75);
            letters[random.below(letters.len())]
        };
        (0..length).map(letter).collect()
    };
    (0..WORD_COUNT).map(word).collect()
});

/// The seed of a file in this folder of this project.
pub fn seed(project: usize, folder: usize, random: &mut Random) -> u64 {
    SEED_TAG << 56
        | (project as u64 & 0xffff) << 40
        | (folder as u64 & 0xff) << 32
        | random.next() >> 32
}

/// Whether [`seed`] made this seed.
pub(super) fn is_selected_by(seed: u64) -> bool {
    seed >> 56 == SEED_TAG
}

/// A name of one to three words, for a file or a folder.
pub fn name(random: &mut Random) -> String {
    let mut name = Vec::new();
    push_identifier(&mut name, random.next(), b'$');
    String::from_utf8(name).expect("the words are ASCII")
}

/// A body of code whose files share identifiers and passages.
#[derive(Clone, Copy)]
struct Scope {
    seed: u64,
    identifiers: usize,
    passages: usize,
}

pub(super) fn text(seed: u64, random: &mut Random, length: usize) -> Vec<u8> {
    let scope = |seed, identifiers, passages| Scope {
        seed: Random::new(seed).next(),
        identifiers,
        passages,
    };
    let scopes = [
        scope(0, 150, 300),
        scope(seed >> 40, 400, 500),
        scope(seed >> 32, 60, 60),
        scope(seed, 8 + length.isqrt() / 2, 0),
    ];
    let mut text = Vec::with_capacity(length + 1_024);
    // Every file of a project starts with the same header.
    push_passage(&mut text, &scopes[..2], 0);
    while text.len() < length {
        // A long file repeats itself more than a short one.
        let repeated_percent = text.len().ilog2() as usize;
        if random.below(100) < repeated_percent {
            push_repetition(&mut text, random);
            continue;
        }
        let depth = match random.below(100) {
            0 => 1,
            1..8 => 2,
            8..11 => 3,
            _ => {
                push_line(&mut text, &scopes, random);
                continue;
            }
        };
        push_passage(&mut text, &scopes[..depth], skewed(random, scopes[depth - 1].passages));
    }
    text.truncate(length);
    text
}

/// A number below `count`, of which the low ones are much more common.
fn skewed(random: &mut Random, count: usize) -> usize {
    let unit = random.unit();
    (unit * unit * unit * count as f64) as usize
}

fn push_repetition(text: &mut Vec<u8>, random: &mut Random) {
    let length = (20 + skewed(random, 600)).min(text.len());
    let from = text.len() - length - skewed(random, text.len() - length + 1);
    text.extend_from_within(from..from + length);
}

/// A stock passage of the last of the scopes.
fn push_passage(text: &mut Vec<u8>, scopes: &[Scope], number: usize) {
    let mut random = Random::new(scopes[scopes.len() - 1].seed.wrapping_add(number as u64));
    for _ in 0..2 + random.below(4) {
        push_line(text, scopes, &mut random);
    }
}

fn push_line(text: &mut Vec<u8>, scopes: &[Scope], random: &mut Random) {
    text.resize(text.len() + 4 * random.below(4), b' ');
    for &symbol in TEMPLATES[random.below(TEMPLATES.len())] {
        match symbol {
            b'$' | b'%' | b'@' => {
                let scope = scopes[scopes.len() - 1 - skewed(random, scopes.len())];
                let number = skewed(random, scope.identifiers) as u64;
                push_identifier(text, scope.seed ^ number, symbol);
            }
            b'?' => {
                for _ in 0..=skewed(random, 6) {
                    text.push(b'0' + random.below(10) as u8);
                }
            }
            b'~' => {
                for _ in 0..2 + random.below(5) {
                    let vocabulary = skewed(random, WORD_COUNT);
                    text.extend_from_slice(&WORDS[skewed(random, vocabulary)]);
                    text.push(b' ');
                }
                text.pop();
            }
            literal => text.push(literal),
        }
    }
    text.push(b'\n');
}

/// Spells an identifier as `snake_case`, `CamelCase` or `UPPER_CASE`, as its symbol asks.
fn push_identifier(text: &mut Vec<u8>, identifier: u64, symbol: u8) {
    let mut random = Random::new(identifier);
    for position in 0..=random.below(3) {
        if position > 0 && symbol != b'%' {
            text.push(b'_');
        }
        let start = text.len();
        text.extend_from_slice(&WORDS[skewed(&mut random, WORD_COUNT)]);
        match symbol {
            b'%' => text[start].make_ascii_uppercase(),
            b'@' => text[start..].make_ascii_uppercase(),
            _ => {}
        }
    }
}
