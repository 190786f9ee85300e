//! Nodes of other regions, which a client uses only while its own region has failed.
//!
//! Such a node is written as `fallback=URL` in the list of URLs. Nothing is sent to it, not even a probe,
//! until every other node has been unreachable or unready for a moment. A region that is only slow or
//! overloaded keeps its clients, so it cannot pull down the next one. See journal/155-regions.md.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::node::Node;

/// Marks a URL as that of a fallback node.
pub const FALLBACK_PREFIX: &str = "fallback=";
/// How long a node must have failed before it counts as lost. Each client draws its own time, so that a
/// region's clients do not all arrive at the next region in the same instant.
pub(crate) const LOST_AFTER: Range<Duration> =
    Duration::from_millis(250)..Duration::from_millis(750);

/// An entry of a list of URLs, without any [`FALLBACK_PREFIX`] and final `/`.
pub fn bare_url(entry: &str) -> &str {
    entry.strip_prefix(FALLBACK_PREFIX).unwrap_or(entry).trim_end_matches('/')
}

/// Tells for a node whether a client with these nodes may use it now.
pub(crate) fn usable_among(nodes: &[Arc<Node>]) -> impl Fn(&Node) -> bool + use<> {
    let is_region_lost = nodes.iter().all(|node| node.is_fallback || node.is_lost());
    move |node| is_region_lost || !node.is_fallback
}

/// How many of the nodes are used while all is well.
pub(crate) fn usual_count(nodes: &[Arc<Node>]) -> usize {
    nodes.iter().filter(|node| !node.is_fallback).count().max(1)
}
