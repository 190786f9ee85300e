//! What an attack has shown.

use std::collections::BTreeMap;

/// What an attack achieved: whether each result is acceptable, and its description.
pub(super) type Findings = Vec<(bool, String)>;

/// A note of the statuses that the attacker got. An attack whose requests were malformed or
/// unauthorized has shown nothing, and so fails the test. So does an internal error.
pub(super) fn statuses(what: &str, statuses: impl IntoIterator<Item = u16>) -> (bool, String) {
    let mut counts = BTreeMap::<u16, usize>::new();
    statuses.into_iter().for_each(|status| *counts.entry(status).or_default() += 1);
    let is_real =
        !counts.is_empty() && [400, 403, 404, 500].iter().all(|it| !counts.contains_key(it));
    (is_real, format!("the attacker's {what}, by status (0 is no answer): {counts:?}"))
}
