//! The nodes, and plots of how they have been doing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use maud::{Markup, html};
use trunkline_http::ApiResult;
use trunkline_protocol::{NodeRole, Result, Status};
use trunkline_repo::Repo;

use crate::layout::{self, Section};
use crate::plot::{Series, plot};
use crate::survey::{NODE_NAMES_FILE, Reading, Sample};
use crate::{Site, Web, text};

/// A longer time between two samples means that nobody was watching.
const STEP_MAX: Duration = Duration::from_secs(10);

pub(crate) async fn page(State(web): Site, Extension(repo): Extension<Repo>) -> ApiResult {
    let scope = match repo.status().role {
        NodeRole::Cache => {
            "The replicas, the caches of this region, the Git gateways and the search nodes."
        }
        _ => "The nodes that this replica knows.",
    };
    let content = html! {
        .bar { h1 { "Cluster" } button #pulse { "Live" } }
        (board(&web, &repo).await?)
        p.faint { (scope) " Nodes are sampled only while this page is open." }
    };
    layout::page(&repo, Section::Cluster, "Cluster", content)
}

pub(crate) async fn live(State(web): Site, Extension(repo): Extension<Repo>) -> ApiResult {
    layout::fragment(board(&web, &repo).await?)
}

async fn board(web: &Web, repo: &Repo) -> Result<Markup> {
    let samples = web.survey.samples(repo).await?;
    let own = repo.status();
    let render = move || html! { div data-live="/live/cluster" { (outage(&samples, &own)) (plots(&samples)) (nodes(&samples, &own)) } };
    Ok(repo.context().budget.compute(render).await?)
}

/// Two samples in a row.
struct Step<'a>(&'a Sample, &'a Sample);

impl Step<'_> {
    fn readings(&self, node: usize) -> Option<(&Reading, &Reading)> {
        Some((reading(self.0, node)?, reading(self.1, node)?))
    }

    fn lands_per_s(&self) -> Option<f64> {
        let lands = head(self.1)?.checked_sub(head(self.0)?)?;
        Some(lands as f64 / (self.1.time - self.0.time).as_secs_f64())
    }

    /// Estimated from the replicas' histograms, as Prometheus would.
    fn land_ms(&self, quantile: f64) -> Option<f64> {
        let mut within = BTreeMap::<u64, f64>::new();
        for (old, new) in (0..self.1.nodes.len()).filter_map(|node| self.readings(node)) {
            for (bound_us, count) in &new.lands_within_us {
                let before = old.lands_within_us.get(bound_us).unwrap_or(&0.0);
                *within.entry(*bound_us).or_default() += (count - before).max(0.0);
            }
        }
        let rank = quantile * within.pop_last().filter(|(_, all)| *all > 0.0)?.1;
        let (mut low_ms, mut below) = (0.0, 0.0);
        for (bound_us, count) in within {
            let high_ms = bound_us as f64 / 1e3;
            if count >= rank {
                return Some(low_ms + (high_ms - low_ms) * (rank - below) / (count - below));
            }
            (low_ms, below) = (high_ms, count);
        }
        Some(low_ms)
    }

    fn hit_percent(&self, node: usize) -> Option<f64> {
        let (old, new) = self.readings(node)?;
        hit_percent(new.hits - old.hits, new.misses - old.misses)
    }
}

fn reading(sample: &Sample, node: usize) -> Option<&Reading> {
    sample.nodes.get(node)?.1.as_ref()
}

fn head(sample: &Sample) -> Option<u64> {
    sample.nodes.iter().filter_map(|(_, reading)| Some(reading.as_ref()?.status.head.0)).max()
}

fn lag(sample: &Sample, node: usize) -> Option<u64> {
    Some(head(sample)? - reading(sample, node)?.status.head.0)
}

/// Counts fall when a node restarts.
fn hit_percent(hits: f64, misses: f64) -> Option<f64> {
    (hits >= 0.0 && misses >= 0.0 && hits + misses > 0.0).then(|| 100.0 * hits / (hits + misses))
}

fn last_reading(samples: &[Arc<Sample>], node: usize) -> Option<&Reading> {
    samples.iter().rev().find_map(|sample| reading(sample, node))
}

fn plots(samples: &[Arc<Sample>]) -> Markup {
    let Some(now) = samples.last() else { return html! {} };
    let series = |name: &str, value: &dyn Fn(Step<'_>) -> Option<f64>| {
        let points = samples.array_windows().map(|[old, new]| {
            let value = value(Step(old, new)).filter(|_| new.time - old.time <= STEP_MAX);
            ((now.time - new.time).as_secs_f64(), value)
        });
        Series { name: name.to_owned(), points: points.collect() }
    };
    let known =
        (0..now.nodes.len()).filter_map(|it| Some((it, &last_reading(samples, it)?.status)));
    let lags = known.clone().map(|(node, status)| {
        series(&status.name, &|step| lag(step.1, node).map(|lands| lands as f64))
    });
    let caches = known.filter(|(_, status)| status.role == NodeRole::Cache);
    let hits = caches.map(|(node, status)| series(&status.name, &|step| step.hit_percent(node)));
    let latencies = [("median", 0.5), ("99th percentile", 0.99)]
        .map(|(name, quantile)| series(name, &|step| step.land_ms(quantile)));
    html! {
        .plots {
            (plot("Land rate", "lands a second", &[series("trunk", &|step| step.lands_per_s())]))
            (plot("Land latency", "ms, at the replicas", &latencies))
            (plot("Lag", "lands behind the head", &Vec::from_iter(lags)))
            (plot("Hit rate", "% of objects found in memory", &Vec::from_iter(hits)))
        }
    }
}

fn outage(samples: &[Arc<Sample>], own: &Status) -> Markup {
    let replica_count = own.replicas.len();
    let roles = Vec::from_iter(
        (0..replica_count).filter_map(|node| Some(reading(samples.last()?, node)?.status.role)),
    );
    html! {
        @if replica_count > 0 && (2 * roles.len() <= replica_count || !roles.contains(&NodeRole::Leader)) {
            p.note.warning #outage {
                "As far as this node can tell, lands have stopped. They need a leader and a majority of the replicas, and "
                (roles.len()) " of " (replica_count) " answer."
            }
        }
    }
}

fn nodes(samples: &[Arc<Sample>], own: &Status) -> Markup {
    let Some(now) = samples.last() else { return html! {} };
    let names = std::fs::read_to_string(NODE_NAMES_FILE).unwrap_or_default();
    let names = BTreeMap::from_iter(names.lines().filter_map(|line| line.split_once(' ')));
    let kind = |url: &String| match (own.replicas.contains(url), own.region.contains(url)) {
        (true, _) => "a replica",
        (_, true) => "a regional cache",
        _ if own.search_nodes.iter().flatten().any(|node| node == url) => "a search node",
        _ => "a Git gateway",
    };
    // The file lacks the nodes that were added since this node's folder was copied.
    let name = |url: &String| names.get(url.as_str()).copied().unwrap_or(kind(url));
    let titles =
        ["Node", "Role", "Address", "Head", "Lag", "Hits since start", "Unstored", "Memory"];
    html! {
        .card { table.nodes {
            tr { @for title in titles { th { (title) } } }
            @for (node, (url, reading)) in now.nodes.iter().enumerate() {
                tr {
                    td { b { (last_reading(samples, node).map_or(name(url), |last| &last.status.name)) } }
                    @if let Some(Reading { status, hits, misses, backlog, memory_bytes, .. }) = reading {
                        td {
                            span.state.well[status.ready] { (format!("{:?}", status.role).to_lowercase()) }
                            @if let Some(what) = &status.waiting_for { span.faint { " waiting for " (what) } }
                        }
                        td.faint { (url) }
                        td { (status.head) }
                        td { (lag(now, node).unwrap_or(0)) }
                        td { @if let Some(percent) = hit_percent(*hits, *misses) { (format!("{percent:.1}%")) } }
                        td { @if !matches!(status.role, NodeRole::Cache | NodeRole::Git | NodeRole::Search) { (backlog) } }
                        td { (text::size(*memory_bytes as u64)) }
                    } @else {
                        td { span.state.down { "no answer" } }
                        td.faint colspan="6" { (url) }
                    }
                }
            }
        } }
    }
}
