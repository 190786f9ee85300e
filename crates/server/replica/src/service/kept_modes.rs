//! Gives a change that states no mode the mode of the file that it replaces.

use std::collections::BTreeMap;

use trunkline_admission::Budget;
use trunkline_model::Seq;
use trunkline_protocol::{Error, LandRequest, Result};
use trunkline_state::{LandRecord, Refusal, find_change, last_write};

use super::{Replica, disk_error};
use crate::state::{LiveState, refusal_error};

/// Finds the modes in the path index and the history, because a land must not wait for trees.
/// On a release branch this serves only a retry, since that path index lacks the files of the base.
pub(super) async fn apply_to_land(
    replica: &Replica,
    budget: &Budget,
    mut request: LandRequest,
) -> Result<LandRequest> {
    if !request.base.is_on_branch() && replica.state.info().head < request.base {
        replica.confirm().await?;
    }
    let own_budget = budget.clone();
    let resolve = move |replica: &Replica, live: &LiveState| {
        let LandRequest { base, base_id, stack, keeps_mode, .. } = &mut request;
        let Some(changeset) = stack.first_mut() else { return Ok(request) };
        let (head, mut places_by_land) =
            (replica.state.info().head, BTreeMap::<Seq, Vec<_>>::new());
        let places = Vec::from_iter(
            (0..changeset.changes.len().min(keeps_mode.len())).filter(|at| keeps_mode[*at]),
        );
        for &at in &places {
            // A path that was written after the base conflicts, whatever its mode.
            let written = last_write(live, &changeset.changes[at].path).map_err(disk_error)?;
            if let Some(seq) = written.filter(|seq| seq <= base) {
                places_by_land.entry(seq).or_default().push(at);
            }
        }
        match find_change(live, base.branch(), &changeset.change_id).map_err(disk_error)? {
            // A retry must have the modes that its first copy got.
            Some(landed) => places_by_land = BTreeMap::from([(landed, places)]),
            None if head < *base && base_id.is_some() => return Err(Error::lost_base(*base)),
            None if head < *base => {
                return Err(refusal_error(Refusal::UnknownBase { base: *base, head }));
            }
            None => {}
        }
        let mut replaced = vec![None; changeset.changes.len()];
        for (seq, places) in places_by_land {
            own_budget.check_cancelled()?;
            let paths = places.iter().map(|at| &changeset.changes[*at].path);
            let land = LandRecord::read_existing(live, seq).map_err(disk_error)?;
            for (at, file) in
                places.iter().zip(land.files_written(live, paths).map_err(disk_error)?)
            {
                replaced[*at] = file;
            }
        }
        changeset.keep_modes(keeps_mode, &replaced)?;
        Ok(request)
    };
    replica.compute(budget, resolve).await
}
