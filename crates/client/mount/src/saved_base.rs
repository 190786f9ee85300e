//! The base as a mount keeps it on disk, so that it can come back while the cluster cannot be reached.
//!
//! The times of a base are durable before the base is. So the saved base may be behind the working
//! copy's state, but a file that differs between the two never keeps its old time.

use std::io;
use std::time::SystemTime;

use minicbor::{Decode, Encode};
use tokio::task::block_in_place;
use trunkline_model::{
    ChangesetId, FileChange, RepoPath, Selection, TreeFetcher, TreeSource, View, codec, resolve,
};
use trunkline_working_copy::{Origin, base_before_unfinished_move};

use crate::error::Result;
use crate::limits::FILE_CLOCK_LAG_MAX;
use crate::source::TrunkSource;
use crate::tree::BaseTimes;
use crate::upper::UpperLayer;

const BASE_FILE: &str = "base";
/// Holds the id of the last base that the mount has begun to show, whether or not that was saved.
const SHOWN_FILE: &str = "shown-base";

#[derive(Encode, Decode)]
struct SavedBase {
    #[n(0)]
    view: View,
    /// See [`BaseTimes::initial`].
    #[n(1)]
    time: SystemTime,
}

/// The base that `origin` names, and its times. `view` is that base, if the caller has it.
pub(crate) async fn load(
    upper: &UpperLayer,
    source: &TrunkSource,
    origin: &Origin,
    view: Option<View>,
) -> Result<(View, BaseTimes)> {
    let bytes = std::fs::read(upper.private(BASE_FILE)).unwrap_or_default();
    let old = match codec::decode::<SavedBase>(&bytes).ok() {
        Some(SavedBase { view, time }) if view.id() == origin.base_id => {
            return Ok((view, BaseTimes::open(upper, time)?));
        }
        other => other,
    };
    let view = match view {
        Some(view) => view,
        None => match source.client.view(origin.revision()).await {
            Ok(view) => view,
            // The next command then moves the mount, or takes the killed command back.
            Err(cause) => {
                let is_usable = |old: &SavedBase| {
                    cause.is_retryable()
                        && base_before_unfinished_move(&upper.path()) == Some(old.view.id())
                        && !may_have_shown(upper, origin.base_id)
                };
                let SavedBase { view, time } = old.filter(is_usable).ok_or(cause)?;
                return Ok((view, BaseTimes::open(upper, time)?));
            }
        },
    };
    prepare(source, &view, origin.base_id).await?;
    let mut times = None;
    if let Some(old) = old {
        // The node cache has ended in the middle of a move of the base.
        match differences(source, &old.view, &view, &Selection::everything()).await {
            Ok(changes) => {
                let (times, now) =
                    (times.insert(BaseTimes::open(upper, old.time)?), SystemTime::now());
                changes.iter().for_each(|change| times.note_change(&change.path, now));
            }
            Err(cause) if cause.is_retryable() => return Err(cause.into()),
            // A restored cluster may lack the old base.
            Err(_) => {}
        }
    }
    // An edit that follows at once must be newer than the files around it.
    let restart = || BaseTimes::restart(upper, SystemTime::now() - FILE_CLOCK_LAG_MAX);
    let mut times = block_in_place(|| times.map_or_else(restart, Ok))?;
    block_in_place(|| times.save(upper).and_then(|()| save(upper, &view, times.initial())))?;
    Ok((view, times))
}

/// Fetches the view's root folder, so that the mount can be entered offline. Fails unless this is
/// the view of the land `id`.
pub(crate) async fn prepare(source: &TrunkSource, view: &View, id: ChangesetId) -> Result<()> {
    if view.id() != id {
        return Err(trunkline_protocol::Error::lost_base(view.seq()).into());
    }
    if let Some(root) = view.checkpoint().root.filter(|root| source.node(*root).is_none()) {
        source.fetch(vec![root]).await?;
    }
    Ok(())
}

/// Call this before the mount shows another base. The user's edits may then no longer fit the saved one.
pub(crate) fn note_shown(upper: &UpperLayer, id: ChangesetId) -> io::Result<()> {
    upper.replace_private(SHOWN_FILE, &codec::encode(&id))
}

fn may_have_shown(upper: &UpperLayer, id: ChangesetId) -> bool {
    match std::fs::read(upper.private(SHOWN_FILE)) {
        Ok(bytes) => bytes == codec::encode(&id),
        Err(cause) => cause.kind() != io::ErrorKind::NotFound,
    }
}

/// Saves a base whose times have been saved.
pub(crate) fn save(upper: &UpperLayer, view: &View, initial_time: SystemTime) -> io::Result<()> {
    let saved = SavedBase { view: view.clone(), time: initial_time };
    upper.replace_private(BASE_FILE, &codec::encode(&saved))
}

/// The selected files that differ between two bases, as they are in `new`, in path order.
pub(crate) async fn differences(
    source: &TrunkSource,
    old: &View,
    new: &View,
    selection: &Selection,
) -> trunkline_protocol::Result<Vec<FileChange>> {
    let start = RepoPath::root();
    let compare =
        |trees: &dyn TreeSource| new.changes_since(trees, old, selection, &start, usize::MAX);
    Ok(resolve(source, compare).await?.items)
}
