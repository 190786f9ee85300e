//! Signs callers in on a replica, which this module reaches only through [`Host`].

mod host;
mod provider_relay;
mod renewal_turns;
mod renewals;
mod sessions;

use std::sync::Arc;

use bytes::Bytes;

pub use self::host::{Host, Work};
pub(crate) use self::renewal_turns::RenewalTurns;
pub use self::renewals::confirm_submitter;
pub use self::sessions::{record_settings, step};

/// Answers another replica's question, if it is about a sign-in.
pub async fn answer(replica: &Arc<dyn Host>, question: &[u8]) -> Option<Bytes> {
    match question.strip_prefix(renewal_turns::QUESTION_PREFIX) {
        Some(sealed) => Some(renewal_turns::answer(replica, sealed).await),
        None => {
            let sealed = question.strip_prefix(provider_relay::QUESTION_PREFIX)?;
            Some(provider_relay::answer(replica, sealed).await)
        }
    }
}
