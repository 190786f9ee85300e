//! The syntax of the key `inputs`.

use serde::Deserialize;
use trunkline_model::{Guard, RepoPath};

use crate::limits::INPUTS_MAX;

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
