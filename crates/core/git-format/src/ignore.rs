//! What `.gitignore` files say about a path.
//!
//! Anyone who can land can write these rules, so their cost must stay in proportion to their size.
//! They are matched one by one, as Git does, and never compiled.

use gix_ignore::glob::pattern::Case;
use gix_ignore::glob::{Pattern, wildmatch};

/// The name of the files that hold ignore rules.
pub const IGNORE_FILE: &str = ".gitignore";

/// The patterns of one file, in their order.
#[derive(Debug, Default, PartialEq)]
pub struct IgnoreRules(Vec<Pattern>);

impl IgnoreRules {
    /// Reads the text of one file.
    pub fn parse(text: &[u8]) -> Self {
        IgnoreRules(gix_ignore::parse(text, false).map(|(pattern, ..)| pattern).collect())
    }

    /// The verdict of the last pattern that matches `path`, which is relative to the rules' folder.
    pub fn ignores(&self, path: &[u8], is_folder: bool) -> Option<bool> {
        let name_start = path.iter().rposition(|byte| *byte == b'/').map(|slash| slash + 1);
        let matches = |pattern: &&Pattern| {
            let mode = wildmatch::Mode::NO_MATCH_SLASH_LITERAL;
            let (path, case) = (path.into(), Case::Sensitive);
            pattern.matches_repo_relative_path(path, name_start, Some(is_folder), case, mode)
        };
        self.0.iter().rfind(matches).map(|pattern| !pattern.is_negative())
    }
}
