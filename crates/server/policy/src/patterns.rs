//! The syntax of the keys that hold patterns of names: `merge`, and the tables `[[pattern]]`.

use serde::Deserialize;
use trunkline_git_format::ignore::IgnoreRules;
use trunkline_model::{Guard, RepoPath};

use crate::limits::{MATCHED_DEPTH_MAX, NAME_BYTES_MAX, PATTERNS_MAX};

/// One table `[[pattern]]`.
#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PatternOwners {
    pub(crate) files: Patterns,
    pub(crate) owners: Vec<String>,
}

/// A list of patterns, as in a `.gitignore`.
#[derive(Debug, PartialEq, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub(crate) struct Patterns {
    rules: IgnoreRules,
    pub(crate) lines: Vec<String>,
}

impl TryFrom<Vec<String>> for Patterns {
    type Error = String;

    fn try_from(patterns: Vec<String>) -> Result<Self, String> {
        let lines = Vec::from_iter(patterns.iter().map(|pattern| Guard::trim(pattern).to_owned()));
        let is_one_line = |line: &String| {
            (1..=NAME_BYTES_MAX).contains(&line.len()) && !line.contains(char::is_control)
        };
        if lines.len() > PATTERNS_MAX || !lines.iter().all(is_one_line) {
            return Err(format!(
                "`merge` and `files` may list {PATTERNS_MAX} patterns, each one line of 1 to \
                 {NAME_BYTES_MAX} bytes"
            ));
        }
        Ok(Patterns { rules: IgnoreRules::parse(lines.join("\n").as_bytes()), lines })
    }
}

impl Patterns {
    /// What the patterns of the policy in `folder` say of a file, or else of its nearest folder.
    pub(crate) fn verdict(&self, folder: &RepoPath, file: &RepoPath) -> Option<bool> {
        let start = if folder.is_root() { 0 } else { folder.as_bytes().len() + 1 };
        let folders = file.folders_above().rev().map(|path| (path, true));
        let mut paths = std::iter::once((file.as_bytes(), false)).chain(folders);
        paths.find_map(|(path, is_folder)| self.rules.ignores(path.get(start..)?, is_folder))
    }
}

pub(crate) fn is_too_deep_to_match(file: &RepoPath) -> bool {
    file.folders_above().nth(MATCHED_DEPTH_MAX).is_some()
}
