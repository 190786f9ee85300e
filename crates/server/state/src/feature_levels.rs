//! The feature levels, which let replicas of two versions share one log.

use std::io;

/// The highest feature level that this version of the program can apply.
///
/// All replicas must compute the same state from the same log, even in the middle of an upgrade. So
/// the state holds the cluster's feature level, which is raised once every replica supports the
/// new level, and every entry names the level that it needs.
///
/// - An entry that needs more than the cluster's level is refused unread. Old and new replicas
///   give the same refusal.
/// - A replica that finds the cluster at a level above its own cannot follow the log. It leaves the
///   cluster and asks to be upgraded.
///
/// Raise this constant when you add a command, add a field that affects a command's outcome, or
/// change what a command writes. A new field of a row must stay absent below the new level, because
/// replicas compare digests of the bytes that they write. One level serves a whole release.
pub const FEATURE_LEVEL: u32 = 7;

/// From this level on, every replica looks for contents in the blob store's staging area.
pub const STAGING_FEATURE_LEVEL: u32 = 2;

/// From this level on, the state holds drafts and policies, and a land may assert `unchanged`.
pub const DRAFTS_FEATURE_LEVEL: u32 = 2;

/// From this level on, the state counts how much of its daily quota each token has used.
pub const SHARED_QUOTA_FEATURE_LEVEL: u32 = 4;

/// From this level on, the state lists the tokens that are created.
pub const TOKEN_LIST_FEATURE_LEVEL: u32 = 2;

/// From this level on, the state applies stricter rules to drafts, and numbers their versions so that
/// no number is used again after a loss of data. Entries from before this level replay as they did.
pub const STRICT_RULES_FEATURE_LEVEL: u32 = 3;

/// From this level on, saving a version again in a later week renews it, and makes no new version.
pub const RENEWAL_FEATURE_LEVEL: u32 = 4;

/// From this level on, the state remembers each vote or result that was refused, and refuses
/// later copies of it too.
pub const LASTING_REFUSALS_FEATURE_LEVEL: u32 = 4;

/// From this level on, others cannot take the room that a draft's creator needs in its history.
pub const CREATOR_ROOM_FEATURE_LEVEL: u32 = 4;

/// From this level on, each policy names the token that landed it, so that one token cannot use up
/// the room for all policies.
pub const POLICY_WRITERS_FEATURE_LEVEL: u32 = 4;

/// From this level on, the state records the heads that the Git gateways have offered.
pub const GIT_HEADS_FEATURE_LEVEL: u32 = 5;

/// From this level on, stored contents are retained until they are released, seals are recorded, and
/// staged contents go through the log.
pub const RETENTION_FEATURE_LEVEL: u32 = 5;

/// From this level on, the state records which nodes have confirmed the revocations.
pub const INFORMED_NODES_FEATURE_LEVEL: u32 = 5;

/// From this level on, a version is renewed by each version and candidate that contains it.
pub const KEPT_PARTS_FEATURE_LEVEL: u32 = 6;

/// From this level on, a result on a candidate counts while its entry is outside the queue, and a
/// draft remembers whom it has asked for each run.
pub const LAST_RESULT_FEATURE_LEVEL: u32 = 6;

/// From this level on, others can neither fill a draft by making the queue work on it, nor end its
/// waiting submit by saving a version.
pub const UNDISTURBED_SUBMITS_FEATURE_LEVEL: u32 = 6;

/// From this level on, the state keeps each name's history and the token behind a save for a branch.
/// A revocation of `CREATOR/NAME` reaches that token, and a binding is known by its retry id.
pub const AUTHORITY_FEATURE_LEVEL: u32 = 6;

/// Fails with an error of kind `Unsupported` if this version is too old for the cluster's level.
pub fn check_feature_level(cluster_level: u32) -> io::Result<()> {
    if cluster_level <= FEATURE_LEVEL {
        return Ok(());
    }
    let message = format!(
        "the cluster uses feature level {cluster_level}, and this version of Trunkline supports \
         only level {FEATURE_LEVEL}; upgrade this replica"
    );
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}
