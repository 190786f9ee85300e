//! Checks what a land asks for beside its changes.

use trunkline_model::RepoPath;
use trunkline_protocol::{Error, Grant, LandRequest, Result};

/// The size of the paths that a land asserts to be unchanged. All other lands wait while the log
/// reads a row for each of their elements.
const UNCHANGED_BYTES_MAX: usize = 256 << 10;
const OVERRIDE_BYTES_MAX: usize = 1024;

/// Checks what a land asserts to be unchanged, and its override of the policy.
pub(crate) fn validate_conditions(
    unchanged: &[RepoPath],
    override_reason: Option<&str>,
    grant: &Grant,
) -> Result<()> {
    let path_bytes: usize = unchanged.iter().map(|path| path.as_bytes().len()).sum();
    if unchanged.len() > LandRequest::UNCHANGED_MAX || path_bytes > UNCHANGED_BYTES_MAX {
        return Err(Error::too_large(format!(
            "`unchanged` may list {} paths of {} KiB in all; name their folders instead",
            LandRequest::UNCHANGED_MAX,
            UNCHANGED_BYTES_MAX >> 10
        )));
    }
    match override_reason {
        Some(_) if !grant.is_full_admin() => {
            Err(Error::forbidden("only an admin token with no path limit may override the policy"))
        }
        Some(reason)
            if !is_one_line(reason.trim(), OVERRIDE_BYTES_MAX)
                || reason.len() > OVERRIDE_BYTES_MAX =>
        {
            Err(Error::invalid("an override needs a reason: one line of up to 1,024 bytes"))
        }
        _ => Ok(()),
    }
}

/// Whether a text has 1 to `bytes_max` bytes, and no control character.
pub fn is_one_line(text: &str, bytes_max: usize) -> bool {
    (1..=bytes_max).contains(&text.len()) && !text.contains(char::is_control)
}
