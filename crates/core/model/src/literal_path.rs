//! The one check for paths that guard, limit or filter: those of policies, guards, tokens, trust rules,
//! hooks and watches.
//!
//! Such a path is compared literally, and need not exist yet. So a pattern or a list in its place would
//! match nothing, and nobody would notice.

use crate::{Guard, RepoPath};

/// A path that was probably meant as something else than one file or folder.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "{path:.300?} {reason}; name each file or folder by itself, from the root and with no wildcard, \
     or name a folder above it"
)]
pub struct NotLiteral {
    path: String,
    reason: &'static str,
}

impl RepoPath {
    /// Fails if the path is written like a pattern or a list, or has stray characters.
    ///
    /// A real file may have such a name, as `pages/[id].js` does. A caller that can read the tree
    /// therefore accepts the path if it exists.
    pub fn check_literal(&self) -> Result<(), NotLiteral> {
        let path = String::from_utf8_lossy(self.as_bytes());
        let reason = if path.contains(['*', '?', '[', '{', '|'])
            || path.starts_with(['!', '^', ':'])
            || self.elements().any(|name| name == b"...")
        {
            "looks like a pattern"
        } else if path.contains([',', ';', '\n']) {
            "looks like a list"
        } else if path.contains('\\') {
            "has a backslash"
        } else if Guard::trim(&path) != path || path.starts_with(['"', '\'']) {
            "has spaces, quotes or invisible characters around it"
        } else {
            return Ok(());
        };
        Err(NotLiteral { path: path.into_owned(), reason })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_lists_and_stray_characters_are_told_from_names() {
        let is_literal = |text: &str| RepoPath::new(text).unwrap().check_literal().is_ok();
        for text in ["", "app", "My Project/a+b (1).c", "zürich/$id.tsx", "@scope/a...b"] {
            assert!(is_literal(text), "{text}");
        }
        let patterns = ["a/**", "a.?", "a.[ch]", "a.{c}", "a/...", "!a", ":/a", "a|b"];
        for text in patterns.into_iter().chain(["a,b", "a\nb", "a\\b", "a\r", "\u{feff}a", "'a'"]) {
            assert!(!is_literal(text), "{text}");
        }
    }
}
