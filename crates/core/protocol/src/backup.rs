//! What a run of `backup` asks and tells a cluster.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use trunkline_model::ContentId;

use crate::{Error, FeedPosition, Result};

/// Asks where the log stands, as a quorum confirms it, after recording the report if there is one.
#[derive(Debug, Encode, Decode)]
pub struct LogPositionCall(#[n(0)] pub Option<BackupReport>);

impl LogPositionCall {
    pub(crate) fn needed_version(&self) -> u32 {
        PlaceId::PROTOCOL_VERSION
    }
}

/// The counters of the replicated state after one entry of the log. A backup ends at such a position.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct LogPosition {
    /// The ends of the trunk, of the branches and tags, and of the drafts.
    #[n(0)]
    pub feeds: FeedPosition,
    /// The week, which says which versions of drafts have expired.
    #[n(1)]
    pub week: u64,
    /// The end of the audit stream.
    #[n(2)]
    pub last_audit_event: u64,
    /// See [`HookList::version`](crate::HookList::version).
    #[n(3)]
    pub hooks_version: Option<u64>,
    /// How many tombstones and waivers there are.
    #[n(4)]
    pub tombstone_count: u64,
    /// The cluster's feature level.
    #[n(5)]
    pub feature_level: u32,
}

/// Says that a place holds a backup of this trunk. From then on, every purge waits for that place.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct BackupReport {
    /// The place.
    #[n(0)]
    pub place: BackupPlace,
    /// The purged contents whose tombstones the place holds, and none of whose objects.
    #[n(1)]
    pub erased: Vec<ContentId>,
}

/// A folder or a bucket that holds a backup.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct BackupPlace {
    /// Whoever knows it can confirm purges for the place, so only administrators are shown it.
    #[n(0)]
    pub id: PlaceId,
    /// The folder's path or the bucket's name.
    #[n(1)]
    pub location: String,
}

impl BackupPlace {
    /// The location only helps a person to recognize the place, so it is cut to this length.
    const LOCATION_CHARS_MAX: usize = 200;

    /// Makes the location one short line.
    pub fn new(id: PlaceId, location: &str) -> Self {
        let visible = location.chars().filter(|it| !it.is_control());
        BackupPlace { id, location: visible.take(Self::LOCATION_CHARS_MAX).collect() }
    }
}

/// Tells the places of backups apart. It is written as 16 hexadecimal digits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct PlaceId(#[n(0)] pub u64);

impl PlaceId {
    /// How an item of [`PurgeStatus::waiting_for`](crate::PurgeStatus::waiting_for) begins if it names a place.
    pub const PREFIX: &str = "backup:";
    /// The oldest protocol version that knows of places.
    pub const PROTOCOL_VERSION: u32 = 8;
}

impl fmt::Display for PlaceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for PlaceId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let digits = text.trim();
        let id = u64::from_str_radix(digits.strip_prefix(Self::PREFIX).unwrap_or(digits), 16);
        id.map(PlaceId).map_err(|_| {
            Error::invalid("a backup's id has 16 hexadecimal digits; see `trunkline purge status`")
        })
    }
}
