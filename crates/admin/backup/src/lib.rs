//! Backs up a trunk, restores it, and checks a backup or a cluster for damage.
//!
//! A [`Backup`] is a blob store of its own, in a folder or behind the S3 API. It holds every content
//! that ever landed, the changesets cut into segments, and one small index that names the segments.
//! It also holds the events of all branches, tags and drafts, in segments of their own, and the contents of the drafts
//! that have not expired. It holds no trees, tokens or keys: trees are derived again, and a restored cluster is a new trunk.
//!
//! - [`Backup::update`] brings it up to one position of the cluster's log, through an ordinary client.
//!   A backup belongs to one trunk, whose log records its place, so that purges wait for it.
//! - [`Backup::restore`] fills a new cluster's blob store, and writes the history with which its
//!   first replicas are bootstrapped. [`read_history`] reads that history.
//! - [`Backup::verify`] and [`verify_cluster`] name whatever is damaged. With a [`VerifyRecord`], they
//!   go on from where earlier checks ended.

mod admin_part;
mod archive;
mod chain;
mod contents;
mod copy;
mod drafts;
mod format_1;
mod history_file;
mod hooks;
mod index;
mod listing;
mod lost_files;
mod moment;
mod named_files;
mod place;
mod progress;
mod purged_heads;
mod releases;
mod restore;
mod segments;
mod tombstones;
mod update;
mod verify;
mod verify_backup;
mod verify_cluster;
mod verify_record;
mod verify_trees;
mod voided;

use std::io;

pub use archive::Backup;
pub use history_file::{empty_history, read_history};
use progress::ProgressCounter;
pub use progress::{BackupProgress, OnProgress};
pub use restore::Restored;
use trunkline_model::{Seq, TrunkId, VersionNumber};
pub use trunkline_state::HistoryItem;
pub use update::{Destination, Updated};
pub use verify::VerifyReport;
pub use verify_cluster::verify_cluster;
pub use verify_record::VerifyRecord;

/// Why a backup, a restore or a check stopped.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The cluster refused, or did not answer.
    #[error(transparent)]
    Cluster(#[from] trunkline_protocol::Error),
    /// A blob store did not answer.
    #[error(transparent)]
    Store(#[from] trunkline_store::Error),
    /// The history file cannot be written.
    #[error("cannot write the history: {0}")]
    Output(#[from] io::Error),
    /// An object or a changeset is missing, or does not match its hash.
    #[error("{0}")]
    Damaged(String),
    /// The location holds no backup.
    #[error("there is no backup there; name the place that `trunkline backup` was given")]
    NoBackup,
    /// The backup was written by a newer version.
    #[error("the backup has format {0}, and this program reads formats 1 to {known}; upgrade trunkline", known = index::FORMAT)]
    Format(u32),
    /// A trial must not end the backups of the real cluster.
    #[error(
        "the backup belongs to the trunk {0}; back up to a new place, or add `--take-over` if this \
         cluster has replaced that trunk for good"
    )]
    OtherTrunk(TrunkId),
    /// A backup decodes each record and encodes it again, which drops the fields that it does not know.
    #[error(
        "the cluster uses feature level {0}, so this program would leave some of its records out; \
         upgrade trunkline on the machine that runs `backup`"
    )]
    NewerCluster(u32),
    /// Adding to the backup would mix two histories.
    #[error(
        "the backup ends at a land {0} that this cluster does not have; back up to a new place"
    )]
    OtherHistory(Seq),
    /// Adding to the backup would mix two histories of drafts.
    #[error(
        "the backup ends at an event {0} of drafts that this cluster does not have; back up to a new place"
    )]
    OtherDrafts(u64),
    /// Adding to the backup would mix two histories of branches and tags.
    #[error(
        "the backup holds branches or tags that this cluster does not have; back up to a new place"
    )]
    OtherReleases,
    /// The cluster may land a content again that the backup would leave out.
    #[error("the backup holds a purge that this cluster does not have; back up to a new place")]
    OtherPurges,
    /// The restored cluster would inherit that purge.
    #[error(
        "another cluster of this blob store has purged a part of a file that the backup needs; restore into an empty blob store"
    )]
    PurgedByOtherTrunk,
    /// A guess would either serve a secret or lose a file.
    #[error(
        "the trunk {trunk} has purged files that the backup holds: \
         {paths:?}; restore with `--keep-purges-of {trunk}` if they must stay purged, or with \
         `--ignore-purges-of {trunk}` if that cluster was only a trial"
    )]
    UndecidedPurges {
        /// The trunk that has purged the files.
        trunk: TrunkId,
        /// The paths by which they were purged.
        paths: Vec<String>,
    },
    /// Adding to the backup would mix two audit streams.
    #[error(
        "the backup ends at an audit event {0} that this cluster does not have; back up to a new place"
    )]
    OtherAudit(u64),
    /// Later events would name a version that the backup holds under another number.
    #[error(
        "the backup holds a version {0} that this cluster has lost or renumbered; back up to a new place"
    )]
    OtherVersion(VersionNumber),
    /// Believing the index's week would delete the contents of drafts that have not expired.
    #[error(
        "the backup was updated in week {backup}, and this cluster is only in week {cluster}, so the \
         backup's index is damaged or belongs to another cluster; back up to a new place"
    )]
    LaterWeek {
        /// The week in the backup's index.
        backup: u64,
        /// The cluster's week.
        cluster: u64,
    },
}
