//! Lowercase text for stored keys.
//!
//! The standard library's tables follow the compiler's version of Unicode. With them, two builds could
//! store one name under different keys.

mod tables;

use self::tables::{CASE_IGNORABLE, CASED, UPPERCASE};

/// Like [`str::to_lowercase`], but the result is the same in every build.
pub fn stable_lowercase(text: &str) -> String {
    let mut lowercase = String::with_capacity(text.len());
    for (at, letter) in text.char_indices() {
        let ends_word = || {
            starts_with_cased(text[..at].chars().rev())
                && !starts_with_cased(text[at..].chars().skip(1))
        };
        match letter {
            'Σ' if ends_word() => lowercase.push('ς'),
            'İ' => lowercase.push_str("i\u{307}"),
            _ => lowercase.push(lowercase_letter(letter.into()).unwrap_or(letter)),
        }
    }
    lowercase
}

fn lowercase_letter(code: u32) -> Option<char> {
    let &(first, _, step, distance) =
        UPPERCASE.get(UPPERCASE.partition_point(|run| run.1 < code))?;
    let is_in_run = code.checked_sub(first)?.is_multiple_of(step);
    char::from_u32(code.checked_add_signed(distance)?).filter(|_| is_in_run)
}

fn starts_with_cased(letters: impl Iterator<Item = char>) -> bool {
    let has = |ranges: &[(u32, u32)], code: u32| {
        ranges
            .get(ranges.partition_point(|range| range.1 < code))
            .is_some_and(|range| range.0 <= code)
    };
    letters
        .map(u32::from)
        .find(|code| !has(CASE_IGNORABLE, *code))
        .is_some_and(|code| has(CASED, code))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Never change this hash. It records what `str::to_lowercase` gave when the first keys were stored.
    #[test]
    fn no_letter_ever_gets_another_key() {
        let text =
            String::from_iter((char::MIN..=char::MAX).map(|it| format!("{it}Σ A{it}Σ AΣ{it} ")));
        let hash = blake3::hash(stable_lowercase(&text).as_bytes());
        assert_eq!(&hash.to_hex()[..16], "fd303f09f3397140");
    }
}
