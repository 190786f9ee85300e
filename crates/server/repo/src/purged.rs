//! Lets a reader of many files go on without one that is purged.

use trunkline_protocol::{ErrorCode, Result};

/// Gives `None` if a read has met a purged content. A look at the tombstones beforehand is not enough,
/// because a purge may come at any moment.
pub fn unless_purged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.code == ErrorCode::Purged => Ok(None),
        read => read.map(Some),
    }
}
