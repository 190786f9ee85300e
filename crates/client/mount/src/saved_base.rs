//! The base as a mount keeps it on disk, so that it can come back while the cluster cannot be reached.
//!
//! The times of a base are durable before the base is. So the saved base may be behind the working
//! copy's state, but a file that differs between the two never keeps its old time.

use std::io;
use std::sync::Arc;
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
use crate::tree::{BaseTimes, Fetched, MergedTree};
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

impl SavedBase {
    fn open_tree(self, upper: &UpperLayer) -> io::Result<MergedTree> {
        let times = BaseTimes::open(upper, self.time)?;
        block_in_place(|| MergedTree::new(upper.clone(), Arc::new(self.view), times))
    }
}

/// The tree over the base that `origin` names. `view` is that base, if the caller has it.
pub(crate) async fn open_tree(
    upper: &UpperLayer,
    source: &TrunkSource,
    origin: &Origin,
    view: Option<View>,
) -> Result<MergedTree> {
    let bytes = std::fs::read(upper.private(BASE_FILE)).unwrap_or_default();
    let old = match codec::decode::<SavedBase>(&bytes).ok() {
        Some(saved) if saved.view.id() == origin.base_id => return Ok(saved.open_tree(upper)?),
        other => other,
    };
    let view = match view {
        Some(view) => view,
        None => match source.view(origin.revision()).await {
            Ok(view) => view,
            // The next command then moves the mount, or takes the killed command back.
            Err(cause) => {
                let is_usable = |old: &SavedBase| {
                    cause.is_retryable()
                        && base_before_unfinished_move(&upper.path()) == Some(old.view.id())
                        && !may_have_shown(upper, origin.base_id)
                };
                return Ok(old.filter(is_usable).ok_or(cause)?.open_tree(upper)?);
            }
        },
    };
    prepare(source, &view, origin.base_id).await?;
    // The node cache has ended in the middle of a move of the base, or the cluster has been restored.
    let changes = match &old {
        Some(old) => match differences(source, &old.view, &view, &Selection::everything()).await {
            Err(cause) if cause.is_retryable() => return Err(cause.into()),
            // A restored cluster may lack the old base.
            other => other.ok(),
        },
        None => None,
    };
    block_in_place(|| {
        let (view, has_had_base) = (Arc::new(view), old.is_some());
        let times = match old.as_ref().filter(|_| changes.is_some()) {
            Some(old) => BaseTimes::open(upper, old.time)?,
            // An edit that follows at once must be newer than the files around it.
            None => BaseTimes::restart(upper, SystemTime::now() - FILE_CLOCK_LAG_MAX)?,
        };
        let mut tree = MergedTree::new(upper.clone(), view.clone(), times)?;
        if let Some((old, changes)) = old.zip(changes) {
            tree.restamp(&Fetched::new(Arc::new(source.clone())), [&old.view, &view], &changes);
        } else if has_had_base {
            tree.restamp_upper_folders()?;
        }
        save(&mut tree)?;
        Ok(tree)
    })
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

/// Saves the tree's base, after its times.
pub(crate) fn save(tree: &mut MergedTree) -> io::Result<()> {
    tree.write_journals();
    tree.times.save(&tree.upper)?;
    let saved = SavedBase { view: View::clone(&tree.base), time: tree.times.initial() };
    tree.upper.replace_private(BASE_FILE, &codec::encode(&saved))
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
