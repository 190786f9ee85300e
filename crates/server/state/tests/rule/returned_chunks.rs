//! A chunk that returns after a purge stays on the replicas until its new batch has been read back.

use trunkline_model::{Mode, Object, Tombstone, pack_content};
use trunkline_state::{Command, FEATURE_LEVEL, is_retained, staged_object, unstored_object};

use crate::support::{Trunk, file, path, proposal};

/// How a content enters the log.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Route {
    Inline,
    Upload,
    Staged,
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Purge,
    Waive,
    Send(u64),
    Mark(u64),
    Release(u64),
}

/// The batch that brings the chunk back. The batches before it are older than the purge.
const NEW: u64 = 3;

/// Every order in which the marks and releases can fall among the steps of the chunk's return.
fn orders(returning: &[Step], marked: u64, released: u64) -> Vec<Vec<Step>> {
    let mut continuations = Vec::new();
    if let Some((&step, rest)) = returning.split_first() {
        continuations.push((step, orders(rest, marked, released)));
    }
    if marked < NEW - u64::from(!returning.is_empty()) {
        continuations.push((Step::Mark(marked + 1), orders(returning, marked + 1, released)));
    }
    if released < marked {
        continuations.push((Step::Release(released + 1), orders(returning, marked, released + 1)));
    } else if released == NEW {
        return vec![Vec::new()];
    }
    let prepend = |(step, rests): (Step, Vec<Vec<Step>>)| {
        rests.into_iter().map(move |rest| [vec![step], rest].concat())
    };
    continuations.into_iter().flat_map(prepend).collect()
}

fn take(trunk: &mut Trunk, route: Route, chunk: &Object, step: Step) {
    let chunks = vec![chunk.id()];
    let purge =
        Tombstone { chunks: chunks.clone(), ..Tombstone::new(file(9).content, path("key")) };
    let command = match (step, route) {
        (Step::Purge, _) => Command::RestoreTombstone(Box::new(purge)),
        (Step::Waive, _) => Command::RestoreTombstone(Box::new(purge.rekeying_waiver(chunks))),
        (Step::Send(number), Route::Inline) => {
            let land = proposal(number - 1, &[(&number.to_string(), "a")]).unwrap();
            let land = land.with_tombstone_count(trunk.info().tombstone_count());
            return assert_eq!(
                trunk.send(land.into_entries(vec![chunk.clone().into()])),
                Ok(number)
            );
        }
        (Step::Send(_), Route::Upload) => Command::NamedUpload(vec![chunk.into()]),
        (Step::Send(_), Route::Staged) => Command::StagedUpload(vec![chunk.into()]),
        (Step::Mark(number), Route::Inline) => Command::StoredThrough(number),
        (Step::Mark(number), _) => Command::UploadsStored(vec![number]),
        (Step::Release(number), _) => Command::Release(number),
    };
    trunk.command(command).unwrap();
}

fn holds_the_chunk_until_its_new_batch_is_released(route: Route, level: u32) {
    let chunk = pack_content(b"chunk", Mode::File).1.remove(0);
    let all = orders(&[Step::Purge, Step::Waive, Step::Send(NEW)], 0, 0);
    assert!(all.len() > 100);
    for order in all {
        let mut trunk = Trunk::default();
        trunk.command(Command::RaiseFeatureLevel(level)).unwrap();
        (1..NEW).for_each(|number| take(&mut trunk, route, &chunk, Step::Send(number)));
        let (mut is_needed, mut is_stored) = (None, false);
        for &step in &order {
            take(&mut trunk, route, &chunk, step);
            match step {
                Step::Waive | Step::Release(NEW) => (is_needed, is_stored) = (Some(false), false),
                Step::Send(NEW) => is_needed = Some(true),
                Step::Mark(NEW) => is_stored = route != Route::Staged,
                _ => {}
            }
            let Some(is_needed) = is_needed else { continue };
            let read = if route == Route::Staged { staged_object } else { unstored_object };
            let is_held = read(&trunk.0, chunk.id()).unwrap().is_some();
            assert_eq!(is_held, is_needed, "after {step:?} in {order:?}");
            let counts_as_stored = is_retained(&trunk.0, chunk.id()).unwrap();
            assert_eq!(counts_as_stored, is_stored, "after {step:?} in {order:?}");
        }
    }
}

#[test]
fn a_chunk_that_returns_with_a_land_outlasts_older_batches() {
    holds_the_chunk_until_its_new_batch_is_released(Route::Inline, FEATURE_LEVEL);
}

#[test]
fn a_chunk_that_returns_in_an_upload_outlasts_older_batches() {
    holds_the_chunk_until_its_new_batch_is_released(Route::Upload, FEATURE_LEVEL);
}

#[test]
fn a_chunk_that_returns_for_a_draft_outlasts_older_batches() {
    holds_the_chunk_until_its_new_batch_is_released(Route::Staged, FEATURE_LEVEL);
}

/// An open bug, which `docs/known-issues.md` lists.
#[test]
#[should_panic = "after Release(1)"]
fn a_chunk_that_returns_before_the_upgrade_is_complete_is_still_lost() {
    holds_the_chunk_until_its_new_batch_is_released(Route::Staged, 5);
}
