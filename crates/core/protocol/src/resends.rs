//! When a sender uploads the contents of a land or a save again.

use std::collections::HashSet;

use crate::{Error, ErrorCode};

const RESENDS_MAX: usize = 64;

/// The replicas can lack a content although it was uploaded. An earlier upload of it may have expired,
/// and they drop a purged file's chunks until a change has named them. The change is then invalid.
#[derive(Default)]
pub struct Resends(HashSet<String>);

impl Resends {
    /// Whether to upload and send the change again. A refusal names one missing content, so one that
    /// comes a second time is final.
    pub fn should_follow(&mut self, refusal: &Error) -> bool {
        refusal.code == ErrorCode::Invalid
            && self.0.len() < RESENDS_MAX
            && self.0.insert(refusal.message.clone())
    }
}
