//! The form of a person's name.

use trunkline_protocol::Grant;
use unicode_security::{RestrictionLevel, RestrictionLevelDetection, skeleton};

/// The name that the provider gives for a person.
pub struct ClaimedName {
    /// The value of `name_claim`.
    pub text: String,
    /// Whether the person cannot have chosen it: it is their subject, or a verified email address.
    pub is_verified: bool,
}

/// Says why no person can have this name.
///
/// Other characters mean something in a name: `:` marks a node, `/` a delegated token, and a first `@` a group.
pub fn check_name(name: &str) -> Result<(), &'static str> {
    Grant::check_name(name).map_err(|_| "must be one line of 1 to 256 bytes")?;
    let is_plain = |letter: char| {
        (letter.is_alphanumeric() || " .-_+@'".contains(letter))
            && !trunkline_model::is_deceptive(letter)
    };
    let has_stray_space = name.split(' ').any(str::is_empty);
    if name.starts_with(char::is_alphanumeric) && name.chars().all(is_plain) && !has_stray_space {
        return Ok(());
    }
    Err("must begin with a letter or a digit, and may also hold single spaces and any of .-_+@'")
}

/// Whether a name mixes alphabets, has unusual forms of letters, or only looks like ASCII, by Unicode's standard 39.
pub fn is_look_alike(name: &str) -> bool {
    let letters = String::from_iter(name.chars().filter(|letter| letter.is_alphanumeric()));
    let looks_like_ascii = skeleton(&letters).all(|letter| letter.is_ascii());
    let is_ordinary = letters.as_str().check_restriction_level(RestrictionLevel::HighlyRestrictive);
    !name.is_ascii() && (looks_like_ascii || !is_ordinary)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_in_any_language_pass_and_imitations_do_not() {
        for name in ["ada@example.com", "O'Neil 2", "José", "Jörg Weiß", "Юлия", "山田 たろう"]
        {
            assert!(check_name(name).is_ok() && !is_look_alike(name), "{name}");
        }
        for name in
            ["\u{430}da", "a\u{ff44}a", "\u{440}\u{430}\u{443}", "J\u{43e}sé", "\u{1d5ba}da"]
        {
            assert!(is_look_alike(name), "{name}");
        }
        for name in ["Ada  King", "ada ", "ada\u{200b}", "cache:eu", "team/ada", "@owners"] {
            assert!(check_name(name).is_err(), "{name}");
        }
        assert!(check_name(&"a".repeat(257)).unwrap_err().contains("256 bytes"));
    }
}
