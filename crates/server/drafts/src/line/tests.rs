use trunkline_model::{Actor, Guard, VersionNumber};

use super::*;

fn entry(place: Place, state: EntryState, writes: &[&str], inputs: &[&str]) -> QueueEntry {
    let guard = |paths: &[&str]| Guard::from_iter(paths.iter().map(|path| path.parse().unwrap()));
    let id = ChangeId::new(format!("e{place}")).unwrap();
    let submitter = Actor { name: format!("person-{}", place % 4), acts_for: None };
    let guards = [guard(writes), guard(&[writes, inputs].concat())];
    QueueEntry { place, state, ..QueueEntry::new(id, VersionNumber(place), submitter, guards) }
}

fn put(line: &mut Line, entry: QueueEntry) -> Concerned {
    line.apply(EntryChange { id: entry.id.clone(), entry: Some(entry), has_landed: false })
}

fn remove(line: &mut Line, place: Place, has_landed: bool) -> Concerned {
    line.apply(EntryChange { id: line.entries[&place].id.clone(), entry: None, has_landed })
}

fn chain(line: &Line, place: Place) -> Result<Vec<Place>, Place> {
    Ok(line.chain(&line.entries[&place])?.iter().map(|entry| entry.place).collect())
}

fn waits_for(line: &Line, place: Place) -> Vec<Place> {
    line.waits_for(&line.entries[&place], 9).iter().map(|entry| entry.place).collect()
}

/// Two programs that use one library, and a third that does not.
fn projects() -> Line {
    let mut line = Line::default();
    put(&mut line, entry(1, EntryState::Testing, &["app/a"], &["app", "lib"]));
    put(&mut line, entry(2, EntryState::Testing, &["lib/a"], &["lib"]));
    put(&mut line, entry(3, EntryState::Testing, &["web/a"], &["web", "lib"]));
    put(&mut line, entry(4, EntryState::Testing, &["doc/a"], &["doc"]));
    line
}

#[test]
fn an_entry_waits_for_overlaps_in_both_directions_and_contains_only_its_guards_writers() {
    let line = projects();
    assert_eq!([2, 3, 4].map(|place| waits_for(&line, place)), [vec![1], vec![2], vec![]]);
    assert_eq!([2, 3].map(|place| chain(&line, place)), [Ok(vec![]), Ok(vec![2])]);
}

#[test]
fn a_candidate_contains_the_entries_with_which_its_entries_were_merged() {
    let mut line = Line::default();
    put(&mut line, entry(1, EntryState::Testing, &["lock", "doc/a"], &[]));
    put(&mut line, entry(2, EntryState::Testing, &["lock", "app/a"], &[]));
    put(&mut line, entry(3, EntryState::Testing, &["lock"], &[]));
    put(&mut line, entry(4, EntryState::Waiting, &["app/b"], &["app"]));
    assert_eq!(chain(&line, 4), Ok(vec![1, 2]));
}

#[test]
fn an_ejection_disturbs_those_that_contained_the_entry_and_a_planned_land_disturbs_nobody() {
    assert_eq!(remove(&mut projects(), 2, false).disturbed, [3].into());
    let mut line = projects();
    assert!([1, 2].iter().all(|place| remove(&mut line, *place, true).disturbed.is_empty()));
}

#[test]
fn an_entry_that_yields_holds_up_nobody_and_is_disturbed_by_those_that_pass_it() {
    let mut line = projects();
    let yielding = QueueEntry { restarts: RESTARTS_BEFORE_YIELDING, ..(*line.entries[&1]).clone() };
    put(&mut line, yielding);
    assert_eq!(waits_for(&line, 2), [0; 0]);
    assert_eq!(remove(&mut line, 2, true).disturbed, [1].into());
}

#[test]
fn an_entry_beyond_a_full_chain_waits_for_one_entry_so_that_a_land_wakes_few() {
    let (mut line, planned) = (Line::default(), CHAIN_ENTRIES_MAX as Place + 1);
    for place in 1..=planned + 9 {
        let state = if place <= planned { EntryState::Testing } else { EntryState::Waiting };
        put(&mut line, entry(place, state, &[&format!("app/{place}")], &["app"]));
    }
    assert_eq!(chain(&line, planned).unwrap().len(), CHAIN_ENTRIES_MAX);
    assert_eq!(chain(&line, planned + 1), Err(1));
    assert_eq!(chain(&line, planned + 9), Err(planned + 8));
}

#[test]
fn a_full_share_holds_only_that_persons_entries_with_that_guard_and_frees_them_in_order() {
    let (mut line, end) = (Line::default(), 4 * SHARE_PLACES_MAX as Place);
    let in_app = |place, state| entry(place, state, &[&format!("app/{place}")], &["app"]);
    for place in (0..end + 9).step_by(4) {
        put(
            &mut line,
            in_app(place, if place < end { EntryState::Testing } else { EntryState::Held }),
        );
    }
    assert!(line.must_stay_outside(&line.entries[&end]));
    assert!(!line.is_over_share(&in_app(end + 13, EntryState::Waiting)));
    assert!(!line.is_over_share(&entry(end + 12, EntryState::Waiting, &["doc/a"], &["doc"])));
    assert_eq!(remove(&mut line, 0, true).outside, [end].into());
}
