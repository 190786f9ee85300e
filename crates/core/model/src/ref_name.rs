//! The names of release branches and tags.

use std::fmt;
use std::str::FromStr;

use serde::Serialize;

use crate::{encode_as, is_deceptive};

/// Git stores a ref as a file, whose name must leave room for a suffix.
const NAME_BYTES_MAX: usize = 200;
/// The Git gateway and its clones give these names, and all beneath them, a meaning of their own.
const RESERVED_BY_GATEWAY: [&str; 5] = ["main", "land", "review", "origin", "refs"];

/// The name of a release branch or of a tag. Git accepts it, and it cannot be read as another revision.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(transparent)]
pub struct RefName(String);

encode_as!(RefName, |name| &name.0, |text: String| text.parse::<RefName>());

/// Text that no branch or tag can have as its name.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "{name:?} cannot name a branch or a tag, because {reason}; choose a name such as `release/1.56` or `v1.56.1`"
)]
pub struct InvalidRefName {
    name: String,
    reason: String,
}

impl RefName {
    /// The name as its creator wrote it.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for RefName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl FromStr for RefName {
    type Err = InvalidRefName;

    fn from_str(text: &str) -> Result<Self, InvalidRefName> {
        match objection(text) {
            None => Ok(RefName(text.into())),
            Some(reason) => {
                Err(InvalidRefName { name: format!("{text:.NAME_BYTES_MAX$}"), reason })
            }
        }
    }
}

fn objection(text: &str) -> Option<String> {
    if !(1..=NAME_BYTES_MAX).contains(&text.len()) {
        return Some(format!("a name must have 1 to {NAME_BYTES_MAX} bytes"));
    }
    let lowercase = text.to_lowercase();
    let first_element = lowercase.split('/').next().unwrap_or_default();
    let is_invisible =
        |letter: char| letter.is_whitespace() || letter == '\u{feff}' || is_deceptive(letter);
    if text.contains(is_invisible) {
        Some("it holds a space or an invisible character".into())
    } else if text.starts_with(['-', '+', '@']) {
        Some("it starts with `-`, `+` or `@`".into())
    } else if looks_like_revision(&lowercase) {
        Some("it could be read as another revision".into())
    } else if RESERVED_BY_GATEWAY.contains(&first_element) {
        Some(format!("`{first_element}` and the names beneath it are reserved"))
    } else {
        let full_name = format!("refs/heads/{text}");
        let cause = gix_validate::reference::name(full_name.as_str().into()).err()?;
        Some(format!("Git does not allow it ({cause})"))
    }
}

fn looks_like_revision(text: &str) -> bool {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_layer = |text: &str| text.strip_prefix(['c', 'd']).is_some_and(is_number);
    let start = text.split(['+', '@']).next().unwrap_or_default();
    let is_git_id =
        (7..=40).contains(&start.len()) && start.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_number(start)
        || is_layer(start)
        || is_git_id
        || matches!(start, "head" | "base")
        || text.rsplit_once('@').is_some_and(|(_, end)| is_number(end))
        || text.rsplit_once('+').is_some_and(|(_, end)| is_layer(end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_names_are_accepted() {
        for text in
            ["release/1.56", "v1", "1.0.0", "v1.0+build5", "parser@1.2.3", "mainline", "größe"]
        {
            assert_eq!(text.parse::<RefName>().unwrap().as_str(), text);
        }
    }

    #[test]
    fn each_bad_name_is_refused_with_its_reason() {
        let long = "x".repeat(201);
        for (reason, names) in [
            ("1 to 200 bytes", &["", &long][..]),
            ("invisible", &["v1 ", "v1\r", "\u{feff}v1", "v\u{202e}1"]),
            ("starts with", &["-f", "@2", "+d7"]),
            (
                "another revision",
                &["41", "d7", "c7", "HEAD", "base", "abcdef1", "v@2", "v+d7", "41+x"],
            ),
            ("reserved", &["main", "Main/x", "land/x", "review", "refs/heads/x"]),
            (
                "Git does not",
                &["a..b", "a.lock", "a/", "/a", "a//b", ".a", "a^", "a:b", "a@{b", "a\\b"],
            ),
        ] {
            for name in names {
                let refusal = name.parse::<RefName>().unwrap_err().to_string();
                assert!(refusal.contains(reason), "{refusal}");
            }
        }
    }
}
