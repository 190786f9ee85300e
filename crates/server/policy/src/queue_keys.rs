//! The syntax of the keys `inputs` and `merge`.

use serde::Deserialize;
use trunkline_git_format::ignore::IgnoreRules;
use trunkline_model::{Guard, RepoPath};

use crate::limits::{INPUTS_MAX, MERGE_PATTERNS_MAX, NAME_BYTES_MAX};

/// The value of the key `inputs`.
#[derive(Debug, PartialEq, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub(crate) struct Inputs(pub(crate) Vec<RepoPath>);

impl TryFrom<Vec<String>> for Inputs {
    type Error = String;

    fn try_from(texts: Vec<String>) -> Result<Self, String> {
        if texts.len() > INPUTS_MAX {
            return Err(format!("`inputs` may list {INPUTS_MAX} paths; name their folders"));
        }
        let parse = |text: &String| match Guard::trim(text) {
            // Each of these would name no file, and so would guard nothing.
            text if text.is_empty() || text.contains(['*', '\\']) || text.ends_with("...") => {
                Err(format!(
                    "`inputs` lists files and folders from the root, such as \"lib/base\", with no \
                     wildcard or backslash, and {text:?} is not one"
                ))
            }
            text => Guard::parse_path(text)
                .map_err(|cause| format!("`inputs` lists paths from the root: {cause}")),
        };
        texts.iter().map(parse).collect::<Result<_, _>>().map(Inputs)
    }
}

/// The value of the key `merge`.
#[derive(Debug, PartialEq, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub(crate) struct MergePatterns(IgnoreRules);

impl TryFrom<Vec<String>> for MergePatterns {
    type Error = String;

    fn try_from(patterns: Vec<String>) -> Result<Self, String> {
        let lines = Vec::from_iter(patterns.iter().map(|pattern| Guard::trim(pattern)));
        let is_one_line = |line: &&str| {
            (1..=NAME_BYTES_MAX).contains(&line.len()) && !line.contains(char::is_control)
        };
        if lines.len() > MERGE_PATTERNS_MAX || !lines.iter().all(is_one_line) {
            return Err(format!(
                "`merge` may list {MERGE_PATTERNS_MAX} patterns, each one line of 1 to \
                 {NAME_BYTES_MAX} bytes"
            ));
        }
        Ok(MergePatterns(IgnoreRules::parse(lines.join("\n").as_bytes())))
    }
}

impl MergePatterns {
    /// What the patterns of the policy in `folder` say of a file, or else of its nearest folder.
    pub(crate) fn verdict(&self, folder: &RepoPath, file: &RepoPath) -> Option<bool> {
        let start = if folder.is_root() { 0 } else { folder.as_bytes().len() + 1 };
        let folders = file.folders_above().rev().map(|path| (path, true));
        let mut paths = std::iter::once((file.as_bytes(), false)).chain(folders);
        paths.find_map(|(path, is_folder)| self.0.ignores(path.get(start..)?, is_folder))
    }
}
