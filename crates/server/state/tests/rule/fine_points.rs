//! What the interface says of lands, case by case.

use trunkline_model::{Change, Changes, LandTooLarge, RepoPath, Seq};
use trunkline_state::{
    EntryHeader, InvalidProposal, LandRecord, Misfit, PAGE_CHANGES_MAX, Proposal, Refusal, apply,
};

use crate::support::{Trunk, file, header, path, proposal, token};

fn conflicts(verdict: Result<u64, Refusal>) -> Vec<(String, u64)> {
    let Err(Refusal::Conflict(conflicts)) = verdict else { panic!("{verdict:?}") };
    conflicts.iter().map(|it| (it.path.to_string(), it.touched_by.0)).collect()
}

/// A path with 2,047 folders above its file.
fn deep(top: usize) -> String {
    format!("{:02x}{} ", top, "/d".repeat(2047))
}

#[test]
fn a_conflict_names_every_conflicting_path_of_the_change_and_no_other() {
    let mut trunk = Trunk::default();
    trunk.land(0, "1", "same folder/deep/x file sibling/x").unwrap();
    trunk.land(1, "2", "-file").unwrap();
    let verdict = trunk.land(0, "3", "same folder file/beneath sibling/y same.rs folder2/x");
    let expected = [("file/beneath", 2), ("folder", 1), ("same", 1)];
    assert_eq!(conflicts(verdict), expected.map(|(path, seq)| (path.to_owned(), seq)));
}

#[test]
fn an_edit_that_was_undone_still_touched_its_path() {
    let mut trunk = Trunk::default();
    trunk.land_stack(0, &[("add", "a/b"), ("undo", "-a/b")]).unwrap();
    assert_eq!(conflicts(trunk.land(0, "late", "a")), [("a".into(), 2)]);
    assert_eq!(trunk.land(2, "late", "a"), Ok(3));
}

#[test]
fn a_copy_source_is_not_a_touched_path() {
    let mut trunk = Trunk::default();
    trunk.land(0, "1", "source").unwrap();
    let copy = Change { copied_from: Some(path("source")), ..Change::write(path("copy"), file(1)) };
    let changes = Changes::new(vec![copy]).unwrap();
    let stale = Proposal::new(token(0), Seq(0), [(header("2"), &changes)]).unwrap();
    assert_eq!(trunk.send(stale.into_entries(Vec::new())), Ok(2));
    assert_eq!(trunk.land(1, "3", "source"), Ok(3));
    let kept = LandRecord::read(&trunk.0, Seq(2)).unwrap().unwrap();
    assert_eq!(kept.changes_after(&trunk.0, &RepoPath::root()).unwrap().items, *changes);
}

#[test]
fn nothing_is_deleted_implicitly() {
    let mut trunk = Trunk::default();
    trunk.land(0, "1", "a/x a/y/z b").unwrap();
    for (list, at, misfit) in [
        ("a", "a", Misfit::ReplacesFolder(2)),
        ("a -a/x", "a", Misfit::ReplacesFolder(1)),
        ("b/x/y", "b/x/y", Misfit::BeneathFile(path("b"))),
        ("-a", "a", Misfit::DeletesFolder),
        ("-nothing", "nothing", Misfit::DeletesNothing),
        ("-b/x", "b/x", Misfit::DeletesNothing),
    ] {
        assert_eq!(trunk.land(1, "2", list), Err(Refusal::Misfit(path(at), misfit)));
    }
    assert_eq!(trunk.land(1, "2", "a -a/x -a/y/z -b b/x"), Ok(2));
}

#[test]
fn the_change_id_comes_before_the_base_and_conflicts_before_validity() {
    let mut trunk = Trunk::default();
    trunk.land(0, "1", "a").unwrap();
    assert_eq!(trunk.land(99, "1", "a"), Ok(1));
    assert!(matches!(trunk.land(99, "1", "b"), Err(Refusal::ChangeIdReused(_, Seq(1)))));
    assert!(matches!(trunk.land(99, "2", "a"), Err(Refusal::UnknownBase { .. })));
    assert_eq!(conflicts(trunk.land(0, "2", "a/b -nothing")).len(), 1);
}

#[test]
fn a_refusal_takes_neither_a_number_nor_its_id_and_an_empty_land_takes_both() {
    let mut trunk = Trunk::default();
    assert!(matches!(trunk.land(0, "id", "-a"), Err(Refusal::Misfit(..))));
    assert_eq!(trunk.land(0, "id", ""), Ok(1));
    assert!(matches!(trunk.land(1, "id", "a"), Err(Refusal::ChangeIdReused(..))));
}

#[test]
fn a_stack_lands_whole_or_not_at_all() {
    let mut trunk = Trunk::default();
    assert!(matches!(trunk.land_stack(0, &[("1", "a"), ("2", "-b")]), Err(Refusal::Misfit(..))));
    assert_eq!(trunk.info().head, Seq::ZERO);
    let stack = [("1", "a"), ("2", "-a a/b")];
    assert_eq!(trunk.land_stack(0, &stack), Ok(2));
    assert_eq!(trunk.land_stack(0, &stack), Ok(2));

    let partly = trunk.land_stack(2, &[stack[0], stack[1], ("3", "c")]);
    assert!(matches!(partly, Err(Refusal::PartlyLanded(_, Seq(2)))));
    assert_eq!(trunk.info().head, Seq(2));
}

#[test]
fn malformed_stacks_never_become_commands() {
    assert_eq!(proposal(0, &[]).unwrap_err(), InvalidProposal::EmptyStack);
    let twice = proposal(0, &[("twice", "a"), ("twice", "b")]);
    assert!(matches!(twice, Err(InvalidProposal::RepeatedChangeId(_))));
}

#[test]
fn the_author_does_not_count_against_the_size_of_a_message() {
    let propose = |message_bytes, author_bytes| {
        let mut header = header("long");
        (header.message, header.author) = ("m".repeat(message_bytes), "a".repeat(author_bytes));
        Proposal::new(token(0), Seq(0), [(header, &Changes::default())]).map(drop)
    };
    assert_eq!(propose(1 << 20, 100), Ok(()));
    assert_eq!(propose((1 << 20) + 1, 1), Err(InvalidProposal::MessageTooLong));
    assert!(propose(1 << 20, 1 << 20).is_err());
}

#[test]
fn the_limit_counts_the_folders_of_every_changeset_in_a_stack() {
    let list: String = (0..100).map(deep).collect();
    assert!(proposal(0, &[("one", &list)]).is_ok());
    let refusal = proposal(0, &[("one", &list), ("two", &list)]).unwrap_err();
    assert_eq!(refusal, InvalidProposal::TooLarge(LandTooLarge::Rows(409_606)));
}

#[test]
fn an_entry_states_at_least_the_memory_that_its_deep_paths_take() {
    let list: String = (0..8).map(deep).collect();
    let entry = proposal(0, &[("deep", &list)]).unwrap().into_entries(Vec::new()).verdict;
    let stated = EntryHeader::split(&entry).unwrap().0.memory_bytes;
    let written = apply(&Trunk::default().0, &[entry]).unwrap().writes.memory_bytes() as u64;
    assert!(written < 4 << 20 && written < stated, "it wrote {written} bytes, and stated {stated}");
}

#[test]
fn long_paths_end_a_page_early_and_weigh_more() {
    let folder = format!("{}/", "d".repeat(250)).repeat(16);
    let mut trunk = Trunk::default();
    trunk.land(0, "long", &(0..1000).map(|n| format!("{folder}{n} ")).collect::<String>()).unwrap();
    let record = LandRecord::read(&trunk.0, Seq(1)).unwrap().unwrap();
    let pages = Vec::from_iter(record.pages(&trunk.0).map(|page| page.unwrap().len()));
    assert_eq!(pages, [258, 258, 258, 226]);
    assert!(!record.is_single_page() && record.weight > 15_000);
}

#[test]
fn a_long_file_list_is_read_in_pages() {
    let count = 2 * PAGE_CHANGES_MAX + 1;
    let list: String = (0..count).map(|n| format!("d{}/f{n} ", n % 7)).collect();
    let mut trunk = Trunk::default();
    trunk.land(0, "long", &list).unwrap();

    let record = LandRecord::read(&trunk.0, Seq(1)).unwrap().unwrap();
    let (mut pages, mut cursor) = (Vec::new(), Some(RepoPath::root()));
    while let Some(after) = cursor {
        let page = record.changes_after(&trunk.0, &after).unwrap();
        pages.push(page.items);
        cursor = page.next;
    }
    let all = crate::support::changes(&list);
    assert_eq!((pages.len(), pages.concat()), (3, all.to_vec()));
    let from_the_middle = record.changes_after(&trunk.0, &all[5000].path).unwrap();
    assert_eq!(from_the_middle.items[0], all[5001]);
}
