//! Tells a watch of drafts from a backup, when both reach a node through an older one.
//!
//! A program of commit 978f3a5 or earlier would make a wrong backup of some events. A regional cache
//! of that age sends the same call for such a backup as for a watch, except for the request id. All
//! calls of one watch share an id, and each call of an older backup has a new one.
//!
//! So a node first answers with no events, and with a cursor in place of the next event's number.
//! Every older reader sends that number back. The cursor is valid only under the request id for
//! which it was made. Any node can check it, because nothing is remembered.

use trunkline_model::EventNumber;

use crate::RequestId;

const CURSOR_BIT: u64 = 1 << 63;
const BACKUP_BIT: u64 = 1 << 62;
/// No feed has this many events, so a higher number was masked with another request's id.
const EVENTS_MAX: EventNumber = 1 << 40;

/// A position in the feed of drafts that only one request can use.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DraftFeedCursor(u64);

impl DraftFeedCursor {
    /// The cursor with which this request reads from this event on.
    pub fn new(from: EventNumber, request: &RequestId) -> Self {
        DraftFeedCursor(CURSOR_BIT | (from ^ mask(request)))
    }

    /// The cursor that a number stands for, unless it is a plain number of an event.
    pub fn from_number(number: EventNumber) -> Option<Self> {
        (number & CURSOR_BIT != 0).then_some(DraftFeedCursor(number))
    }

    /// The cursor as it travels, in place of an event's number.
    pub fn to_number(self) -> EventNumber {
        self.0
    }

    /// Marks the reader as a backup that knows voided votes and renewals. The older node would pass a
    /// renewal on as a save, so the answer goes through [`crate::DraftEvents::end_at_renewal`].
    pub fn for_backup(self) -> Self {
        DraftFeedCursor(self.0 | BACKUP_BIT)
    }

    /// Whether [`Self::for_backup`] has marked the cursor.
    pub fn is_for_backup(self) -> bool {
        self.0 & BACKUP_BIT != 0
    }

    /// The number of the first event to read, if the cursor was made for this request.
    pub fn position(self, request: &RequestId) -> Option<EventNumber> {
        Some((self.0 & (BACKUP_BIT - 1)) ^ mask(request)).filter(|from| *from < EVENTS_MAX)
    }
}

fn mask(request: &RequestId) -> u64 {
    let hash = blake3::hash(request.as_str().as_bytes());
    let first_bytes = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    u64::from_le_bytes(*first_bytes) & (BACKUP_BIT - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_valid_only_for_its_own_request() {
        let [own, other] = ["own", "other"].map(|id| RequestId::parse(id).unwrap());
        let cursor = DraftFeedCursor::new(7, &own);
        assert_eq!(
            cursor.to_number(),
            9878761002832761400,
            "other versions must read the same cursor"
        );
        assert_eq!(DraftFeedCursor::from_number(cursor.to_number()), Some(cursor));
        assert_eq!(DraftFeedCursor::from_number(7), None);
        for cursor in [cursor, cursor.for_backup()] {
            assert_eq!([cursor.position(&own), cursor.position(&other)], [Some(7), None]);
        }
        assert!(!cursor.is_for_backup() && cursor.for_backup().is_for_backup());
    }
}
