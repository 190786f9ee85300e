//! The names of release branches and tags.
//!
//! Decoding checks only the length, so that a stored name stays readable whatever rules come later.
//! Parsing must accept every name that may exist. A new rule belongs in [`RefName::check_new`].

use std::fmt;
use std::str::FromStr;

use serde::Serialize;

use crate::{encode_as, is_deceptive};

/// Git stores a ref as a file, whose name must leave room for a suffix.
const NAME_BYTES_MAX: usize = 200;
/// The Git gateway and its clones give these names, and all beneath them, a meaning of their own.
const RESERVED_BY_GATEWAY: [&str; 5] = ["main", "land", "review", "origin", "refs"];

/// A clone keeps `origin/HEAD` as a file, and gets the notices of a late gateway beneath the second name.
const CLASHING_IN_CLONES: [&str; 2] = ["HEAD", "gateway-is-behind"];

/// The name of a release branch or of a tag. When it was created, Git accepted it, and it could not be
/// read as another revision.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(transparent)]
pub struct RefName(String);

encode_as!(RefName, |name| &name.0, |text: String| RefName::stored(text));

/// Text that no branch or tag can have as its name.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "{name:?} cannot name a branch or a tag, because {reason}; choose a name such as `release/1.56` or `v1.56.1`"
)]
pub struct InvalidRefName {
    name: String,
    reason: String,
}

impl InvalidRefName {
    fn new(text: &str, reason: String) -> Self {
        InvalidRefName { name: format!("{text:.NAME_BYTES_MAX$}"), reason }
    }
}

impl RefName {
    fn stored(text: String) -> Result<Self, InvalidRefName> {
        match text.len() {
            1..=NAME_BYTES_MAX => Ok(RefName(text)),
            _ => Err(InvalidRefName::new(
                &text,
                format!("a name must have 1 to {NAME_BYTES_MAX} bytes"),
            )),
        }
    }

    /// Applies every rule for the name of a new branch or tag. The replica that proposes it calls this.
    pub fn check_new(&self) -> Result<(), InvalidRefName> {
        let reason = objection(&self.0).or_else(|| self.clashing_element().map(reserved));
        reason.map_or(Ok(()), |reason| Err(InvalidRefName::new(&self.0, reason)))
    }

    /// Whether a branch of this name would make Git's fetches fail. Older versions created such branches.
    pub fn clashes_in_clones(&self) -> bool {
        self.clashing_element().is_some()
    }

    fn clashing_element(&self) -> Option<&str> {
        let first = self.0.split('/').next();
        first.filter(|first| CLASHING_IN_CLONES.iter().any(|it| it.eq_ignore_ascii_case(first)))
    }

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
        let name = RefName::stored(text.into())?;
        objection(text).map_or(Ok(name), |reason| Err(InvalidRefName::new(text, reason)))
    }
}

fn objection(text: &str) -> Option<String> {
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
        Some(reserved(first_element))
    } else {
        let full_name = format!("refs/heads/{text}");
        let cause = gix_validate::reference::name(full_name.as_str().into()).err()?;
        Some(format!("Git does not allow it ({cause})"))
    }
}

fn reserved(first_element: &str) -> String {
    format!("`{first_element}` and the names beneath it are reserved")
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
    fn a_name_that_cannot_be_created_can_still_be_decoded() {
        for text in ["HEAD/fix", "head/x", "gateway-is-behind", "a..b", "main", "v 1"] {
            let name: RefName = crate::codec::decode(&crate::codec::encode(&text)).unwrap();
            assert!(name.check_new().is_err(), "{text}");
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
