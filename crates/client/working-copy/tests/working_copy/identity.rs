//! An edit stays with its own file, whatever other files have its name or its content.

use std::fs;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use trunkline_model::{Selection, Seq, TrunkId};
use trunkline_working_copy::{ConflictKind, Error};

use crate::sandbox::{Sandbox, numbers};

/// All such files are similar enough to merge.
fn settings_of(owner: &str) -> String {
    format!("for {owner}\n{}", numbers(1))
}

fn rename(sandbox: &Sandbox, from: &str, to: &str) {
    fs::create_dir_all(sandbox.path(to).parent().unwrap()).unwrap();
    fs::rename(sandbox.path(from), sandbox.path(to)).unwrap();
}

fn land_rename(sandbox: &Sandbox, from: &str, to: &str) {
    let head = sandbox.trunk.history().head();
    let text = sandbox.trunk.texts_at(head)[from].clone();
    sandbox.trunk.land_texts(&[(from, None, None), (to, Some(&text), Some(from))]);
}

/// The renames that a commit records if it replaces the files `old` by the files `new`.
fn recorded(old: &[(&str, &str)], new: &[(&str, &str)]) -> Vec<String> {
    let sandbox = Sandbox::new(old);
    old.iter().for_each(|(path, _)| fs::remove_file(sandbox.path(path)).unwrap());
    new.iter().for_each(|(path, text)| sandbox.write(path, text));
    sandbox.commit("Replace");
    let changes = sandbox.open().stack()[0].changes.to_vec();
    changes.into_iter().filter_map(|it| Some(format!("{} {}", it.copied_from?, it.path))).collect()
}

#[test]
fn equal_or_alike_files_go_with_their_folders_or_are_no_renames() {
    for owners in [["all"; 4], ["prod", "test", "live", "dev"]] {
        let [prod, test, live, dev] = owners.map(settings_of);
        let old = [("prod/conf", &*prod), ("test/conf", &test), ("prod/x", "p"), ("test/x", "t")];
        let new = [("live/conf", &*live), ("dev/conf", &dev), ("live/x", "p"), ("dev/x", "t")];
        let expected =
            ["test/conf dev/conf", "test/x dev/x", "prod/conf live/conf", "prod/x live/x"];
        assert_eq!(recorded(&old, &new), expected);
        assert_eq!(recorded(&old[..2], &new[..2]), [""; 0]);
    }
    let moved = recorded(&[("a/x/f", "1"), ("a/y/f", "1")], &[("b/x/f", "1"), ("b/y/f", "1")]);
    assert_eq!(moved, ["a/x/f b/x/f", "a/y/f b/y/f"]);
}

#[test]
fn an_empty_file_or_a_header_is_no_rename_by_itself() {
    let licence = numbers(1).replace('\n', ". clause\n");
    let commented = format!("/*\n{licence}*/\n");
    for init in ["", &commented] {
        let old = [("a/init", init), ("a/code", &numbers(10))];
        assert_eq!(recorded(&old, &[("b/init", init), ("b/code", &numbers(20))]), [""; 0]);
        let moved = recorded(&old, &[("b/init", init), ("b/code", &numbers(11))]);
        assert_eq!(moved, ["a/code b/code", "a/init b/init"]);
    }
    for new in ["b/init", "b/BUILD", "a/BUILD"] {
        assert_eq!(recorded(&[("a/init", &commented)], &[(new, &commented)]), [""; 0]);
    }
    for (header, old, new) in [(&commented, "a\n", "b\n"), (&licence, "a\nb\nc\n", "d\ne\nf\n")] {
        let [old, new] = [old, new].map(|body| format!("{header}{body}"));
        assert_eq!(recorded(&[("tax", &old)], &[("rank", &new)]), [""; 0]);
    }
}

/// Renames, deletes or adds a file, among so few names that each is used again.
fn land_at_random(sandbox: &Sandbox, random: &mut StdRng) {
    let head = sandbox.trunk.history().head();
    let (files, name) =
        (sandbox.trunk.texts_at(head), *["a", "b", "c", "d"].choose(random).unwrap());
    match files.keys().choose(random).filter(|_| random.random_bool(0.6)) {
        _ if files.contains_key(name) => sandbox.trunk.land_texts(&[(name, None, None)]),
        Some(from) => land_rename(sandbox, from, name),
        None => sandbox.trunk.land_texts(&[(name, Some(&settings_of(&head.to_string())), None)]),
    }
}

/// Sometimes swaps two files, or renames one and gives its name to a new file, in one land.
fn mix_up_at_random(sandbox: &Sandbox, random: &mut StdRng) {
    let head = sandbox.trunk.history().head();
    let (files, name) = (sandbox.trunk.texts_at(head), *["a", "b", "c"].choose(random).unwrap());
    match files.keys().choose(random).filter(|from| *from != name && random.random_bool(0.4)) {
        Some(from) => {
            let other = files.get(name).cloned().unwrap_or(settings_of(&head.to_string()));
            sandbox
                .trunk
                .land_texts(&[(name, Some(&files[from]), None), (from, Some(&other), None)]);
        }
        None => land_at_random(sandbox, random),
    }
}

#[test]
fn no_edit_reaches_another_file_without_a_conflict() {
    check_edits_across(land_at_random);
}

#[test]
fn no_edit_reaches_another_file_across_lands_that_reuse_names() {
    check_edits_across(mix_up_at_random);
}

fn check_edits_across(land_at_random: fn(&Sandbox, &mut StdRng)) {
    let (mut followed_count, mut conflict_count) = (0, 0);
    for seed in 0..std::env::var("TRUNKLINE_STEPS").map_or(300, |count| count.parse().unwrap()) {
        let (random, way) = (&mut StdRng::seed_from_u64(seed), seed % 3);
        let sandbox = Sandbox::new(&[("a", &settings_of("a")), ("b", &settings_of("b"))]);
        (0..random.random_range(1..7)).for_each(|_| land_at_random(&sandbox, random));
        if way == 2 {
            sandbox.open().pull().unwrap();
        }
        let edited = sandbox.texts().into_iter().choose_multiple(random, seed as usize % 2 + 1);
        for (path, text) in &edited {
            sandbox.write(path, &format!("{text}edit {}\n", text.lines().next().unwrap()));
            if random.random_bool(0.3) {
                sandbox.commit("Edit");
            }
            if random.random_bool(0.3) && !sandbox.path("d").exists() {
                rename(&sandbox, path, "d");
            }
        }
        let before = sandbox.texts();
        let outcome = match way {
            1 if !edited.is_empty() => {
                sandbox.open().shelve("task").unwrap();
                sandbox.open().pull().unwrap();
                sandbox.open().unshelve("task")
            }
            _ => sandbox.open().pull_to((way == 2).then_some(Seq(1))).map(|it| it.unresolved),
        };
        let conflicts = match outcome {
            Err(Error::LostGoingBack(..)) => continue,
            other => other.unwrap(),
        };
        let mut edit_count = 0;
        for (path, text) in sandbox.texts().into_iter().filter(|(_, text)| text.contains("edit ")) {
            if !conflicts.contains(&path.parse().unwrap()) {
                let own_edit = format!("9\nedit {}\n", text.lines().next().unwrap());
                assert!(text.ends_with(&own_edit), "seed {seed}: {path} has {text}");
                followed_count += usize::from(!before.contains_key(&path));
            }
            edit_count += 1;
        }
        assert!(edit_count == edited.len() || !conflicts.is_empty(), "seed {seed}");
        conflict_count += conflicts.len();
    }
    assert!(followed_count > 10 && conflict_count > 10, "{followed_count} {conflict_count}");
}

#[test]
fn a_renamed_file_conflicts_with_another_file_of_its_new_name() {
    let sandbox = Sandbox::new(&[("old", &settings_of("us"))]);
    rename(&sandbox, "old", "new");
    sandbox.commit("Rename");
    sandbox.trunk.land_texts(&[("old", None, None)]);
    sandbox.trunk.land_texts(&[("new", Some(&settings_of("them")), None)]);
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    assert!(sandbox.texts()["new"].contains("for us"));
}

/// Land 2 renames `a` to `b`, and land 3 adds another `a`.
fn with_a_reused_name(new_owner: &str) -> Sandbox {
    let sandbox = Sandbox::new(&[("a", &settings_of("billing"))]);
    land_rename(&sandbox, "a", "b");
    sandbox.trunk.land_texts(&[("a", Some(&settings_of(new_owner)), None)]);
    sandbox
}

#[test]
fn an_edit_follows_its_file_although_an_equal_one_has_taken_its_place() {
    let sandbox = with_a_reused_name("billing");
    sandbox.replace("a", "9", "edit");
    sandbox.open().pull().unwrap();
    assert!(sandbox.texts()["b"].contains("edit") && !sandbox.texts()["a"].contains("edit"));
}

#[test]
fn neither_a_pick_nor_an_undo_puts_an_edit_into_an_earlier_file_of_that_name() {
    let sandbox = with_a_reused_name("search");
    sandbox.trunk.land_texts(&[("a", Some(&settings_of("search").replace('9', "fix")), None)]);
    assert!(matches!(sandbox.open().pick(Seq(4), Seq(1), "Fix"), Err(Error::Unresolved(..))));
    sandbox.open().undo().unwrap();
    for land in 2..=4 {
        sandbox.open().pick(Seq(land), Seq(1), "Pick").unwrap();
    }
    assert_eq!(sandbox.texts(), sandbox.trunk.texts_at(Seq(4)));

    let sandbox = with_a_reused_name("search");
    sandbox.open().pull().unwrap();
    sandbox.replace("a", "9", "edit");
    sandbox.open().undo().unwrap();
    assert_eq!(sandbox.open().unresolved().unwrap().len(), 1);
}

#[test]
fn a_file_whose_deletion_was_backed_out_is_still_the_same_file() {
    let sandbox = Sandbox::new(&[("a", &numbers(1))]);
    sandbox.replace("a", "9", "ours");
    for text in [None, Some(&*numbers(1)), Some(&*numbers(1).replace('1', "theirs"))] {
        sandbox.trunk.land_texts(&[("a", text, None)]);
    }
    assert_eq!(sandbox.open().pull().unwrap().unresolved, []);
}

#[test]
fn a_new_file_in_a_folder_that_has_moved_is_a_conflict_until_it_moves_too() {
    for (is_picked, stranded, wanted) in
        [(false, "old/added", "new/added"), (true, "new/added", "old/added")]
    {
        let sandbox = Sandbox::new(&[("old/main", "main\n")]);
        land_rename(&sandbox, "old/main", "new/main");
        if is_picked {
            sandbox.trunk.land_texts(&[(stranded, Some("added\n"), None)]);
            assert!(sandbox.open().pick(Seq(3), Seq(1), "Add").is_err());
        } else {
            sandbox.write(stranded, "added\n");
            sandbox.commit("Add");
            sandbox.open().pull().unwrap();
        }
        let conflicts = sandbox.open().status(&Selection::everything()).unwrap().unresolved;
        assert_eq!(conflicts, [(stranded.parse().unwrap(), ConflictKind::Stranded)].into());
        rename(&sandbox, stranded, wanted);
        sandbox.open().continue_pull().unwrap();
        assert_eq!(sandbox.open().stack()[0].changes[0].path.to_string(), wanted);
    }
}

/// The paths of the working files that contain `text`.
fn files_with(sandbox: &Sandbox, text: &str) -> Vec<String> {
    sandbox.texts().into_iter().filter(|(_, it)| it.contains(text)).map(|(path, _)| path).collect()
}

/// The conflicts of a pull after one side has made the `change`, and the other has edited `a`.
fn conflicts_with(change: &[(&str, Option<&str>)], is_ours: bool) -> usize {
    let (billing, search) = (settings_of("billing"), settings_of("search"));
    let (sandbox, edited) =
        (Sandbox::new(&[("a", &billing), ("b", &search)]), billing.replace('9', "edit"));
    let edit = &[("a", Some(&*edited))][..];
    let (ours, theirs) = if is_ours { (change, edit) } else { (edit, change) };
    for (path, text) in ours {
        match text {
            Some(text) => sandbox.write(path, text),
            None => fs::remove_file(sandbox.path(path)).unwrap(),
        }
    }
    sandbox
        .trunk
        .land_texts(&Vec::from_iter(theirs.iter().map(|(path, text)| (*path, *text, None))));
    sandbox.open().pull().unwrap().unresolved.len()
}

#[test]
fn one_change_that_gives_a_name_to_another_file_conflicts_with_an_edit() {
    let [billing, search, mail] = ["billing", "search", "mail"].map(settings_of);
    let [new_billing, new_search] = [&billing, &search].map(|text| text.replace('4', "four"));
    let [billing, search, mail, new_billing, new_search] =
        [&billing, &search, &mail, &new_billing, &new_search].map(|text| Some(text.as_str()));
    for is_ours in [false, true] {
        for change in [
            &[("c", billing), ("a", mail)][..],
            &[("c", new_billing), ("a", mail)],
            &[("a", search), ("b", billing)],
            &[("a", new_search), ("b", new_billing)],
            &[("a", search), ("b", None)],
            &[("a", search), ("b", None), ("c", billing)],
        ] {
            assert_eq!(conflicts_with(change, is_ours), 1, "{is_ours} {change:?}");
        }
        for change in [
            [("a", new_billing), ("b", new_search)],
            [("a", new_billing), ("b", None)],
            [("a", new_billing), ("c", new_billing)],
        ] {
            assert_eq!(conflicts_with(&change, is_ours), 0, "{is_ours} {change:?}");
        }
    }
}

#[test]
fn unshelve_follows_a_file_although_an_equal_one_has_taken_its_place() {
    let sandbox = with_a_reused_name("billing");
    sandbox.replace("a", "9", "edit");
    sandbox.open().shelve("task").unwrap();
    sandbox.open().pull().unwrap();
    sandbox.open().unshelve("task").unwrap();
    assert_eq!(files_with(&sandbox, "edit"), ["b"]);
}

#[test]
fn backout_follows_a_file_although_an_equal_one_has_taken_its_place() {
    let (sandbox, bad) = (Sandbox::new(&[("a", &numbers(1))]), numbers(1) + "bad\n");
    sandbox.trunk.land_texts(&[("a", Some(&bad), None)]);
    land_rename(&sandbox, "a", "b");
    sandbox.trunk.land_texts(&[("a", Some(&bad), None)]);
    sandbox.open().pull().unwrap();
    sandbox.open().back_out(Seq(2), "Back out").unwrap();
    assert_eq!(files_with(&sandbox, "bad"), ["a"]);
}

#[test]
fn a_pick_does_not_fix_an_equal_earlier_file_of_that_name() {
    let sandbox = with_a_reused_name("billing");
    sandbox.trunk.land_texts(&[("a", Some(&settings_of("billing").replace('9', "fix")), None)]);
    assert!(matches!(sandbox.open().pick(Seq(4), Seq(1), "Fix"), Err(Error::Unresolved(..))));
}

#[test]
fn an_undo_does_not_edit_an_equal_earlier_file_of_that_name() {
    for calls_left in [None, Some(0)] {
        let sandbox = Sandbox::new(&[("a", &numbers(1))]);
        land_rename(&sandbox, "a", "b");
        sandbox.trunk.land_texts(&[("a", Some(&numbers(1)), None)]);
        sandbox.open().pull().unwrap();
        sandbox.replace("a", "9", "edit");
        sandbox.trunk.history().calls_left = calls_left;
        sandbox.open().undo().unwrap();
        assert_eq!(sandbox.open().unresolved().unwrap().len(), 1);
    }
}

#[test]
fn the_trunks_new_file_in_a_folder_that_we_move_is_a_conflict_until_it_moves_too() {
    for is_committed in [false, true] {
        let sandbox = Sandbox::new(&[("old/main", "main\n"), ("stays/a", "a"), ("stays/b", "b")]);
        rename(&sandbox, "old", "new");
        rename(&sandbox, "stays/a", "new/a");
        if is_committed {
            sandbox.commit("Move");
        }
        sandbox
            .trunk
            .land_texts(&[("old/added", Some("added\n"), None), ("stays/c", Some("c"), None)]);
        sandbox.open().pull().unwrap();
        let conflicts = sandbox.open().status(&Selection::everything()).unwrap().unresolved;
        assert_eq!(conflicts, [("old/added".parse().unwrap(), ConflictKind::Stranded)].into());
        rename(&sandbox, "old/added", "new/added");
        sandbox.open().land(Some("Move")).unwrap();
        assert_eq!(sandbox.trunk.texts_at(Seq(3)), sandbox.texts());
    }
}

#[test]
fn a_marker_names_the_land_that_took_the_new_name_of_our_file() {
    let sandbox = Sandbox::new(&[("a", "ours\n")]);
    rename(&sandbox, "a", "b");
    sandbox.commit("Move");
    sandbox.trunk.land_texts(&[("b", Some("theirs\n"), None)]);
    sandbox.open().pull().unwrap();
    let text = &sandbox.texts()["b"];
    assert!(text.contains(">>>>>>> theirs (land 2 "), "{text}");
}

#[test]
fn the_files_of_our_own_land_are_not_left_behind_by_a_later_move() {
    let sandbox = Sandbox::new(&[("old/main", "main\n")]);
    sandbox.write("old/added", "added\n");
    sandbox.commit("Add");
    rename(&sandbox, "old/main", "new/main");
    sandbox.trunk.land_texts(&[("old/theirs", Some("theirs\n"), None)]);
    // The folder keeps a file of ours, so it has not moved.
    assert_eq!(sandbox.open().land(None).unwrap().base_move.unwrap(), []);
    sandbox.open().land(Some("Move")).unwrap();
    assert_eq!(sandbox.trunk.texts_at(Seq(4)), sandbox.texts());
}

#[test]
fn a_file_that_our_own_land_deletes_does_not_keep_its_folder_in_place() {
    let sandbox = Sandbox::new(&[("old/main", "main\n"), ("old/unused", "unused\n")]);
    fs::remove_file(sandbox.path("old/unused")).unwrap();
    sandbox.commit("Delete");
    rename(&sandbox, "old", "new");
    sandbox.trunk.land_texts(&[("old/theirs", Some("theirs\n"), None)]);
    let conflicts = sandbox.open().land(None).unwrap().base_move.unwrap();
    assert_eq!(conflicts, ["old/theirs".parse().unwrap()]);
}

#[test]
fn the_backout_of_a_folders_rename_leaves_no_later_file_behind() {
    let sandbox = Sandbox::new(&[("old/main", "main\n")]);
    land_rename(&sandbox, "old/main", "new/main");
    sandbox.trunk.land_texts(&[("new/added", Some("added\n"), None)]);
    sandbox.open().pull().unwrap();
    assert!(sandbox.open().back_out(Seq(2), "Back out").is_err());
    assert_eq!(sandbox.open().unresolved().unwrap(), ["new/added".parse().unwrap()]);
}

#[test]
fn the_deletion_or_move_of_a_file_whose_rename_was_lost_is_a_conflict() {
    for (is_moved, is_committed) in [(false, false), (false, true), (true, false), (true, true)] {
        let sandbox = Sandbox::new(&[("old", &numbers(1))]);
        land_rename(&sandbox, "old", "new");
        sandbox.open().pull().unwrap();
        match is_moved {
            true => rename(&sandbox, "new", "newer"),
            false => fs::remove_file(sandbox.path("new")).unwrap(),
        }
        if is_committed {
            sandbox.commit("Remove");
        }
        sandbox.trunk.history().lands.pop();
        let pulled = sandbox.open().pull_from_lost_base(TrunkId([2; 16])).unwrap();
        assert_eq!(pulled.unresolved, ["new".parse().unwrap()]);
    }
}

#[test]
fn reverting_a_file_that_our_move_leaves_behind_keeps_it() {
    for command in ["pull", "unshelve", "backout"] {
        let sandbox = Sandbox::new(&[("old/main", "main\n")]);
        rename(&sandbox, "old", "new");
        sandbox.commit("Move");
        match command {
            "unshelve" => sandbox.open().shelve("task").unwrap(),
            "backout" => drop(sandbox.open().land(None).unwrap()),
            _ => {}
        }
        let added = if command == "backout" { "new/added" } else { "old/added" };
        sandbox.trunk.land_texts(&[(added, Some("added\n"), None)]);
        sandbox.open().pull().unwrap();
        match command {
            "unshelve" => drop(sandbox.open().unshelve("task").unwrap()),
            "backout" => assert!(sandbox.open().back_out(Seq(2), "Back out").is_err()),
            _ => {}
        }
        assert_eq!(sandbox.open().unresolved().unwrap(), [added.parse().unwrap()]);
        sandbox.open().revert(&Selection::everything()).unwrap();
        sandbox.open().land(None).unwrap();
        let head = sandbox.trunk.history().head();
        assert!(sandbox.trunk.texts_at(head).contains_key(added), "{command}");
    }
}

#[test]
fn a_pick_needs_proof_that_the_tip_has_the_newer_file_of_a_name() {
    for step in ["copy", "replace", "add"] {
        let sandbox = Sandbox::new(&[(if step == "add" { "x" } else { "a" }, &settings_of("old"))]);
        let [older, newer] = ["older", "newer"].map(settings_of);
        for text in [Some(&*older), None, Some(&newer), Some(&newer.replace('9', "fix"))] {
            sandbox.trunk.land_texts(&[("a", text, None)]);
        }
        if step == "copy" {
            sandbox.write("example", &settings_of("old"));
        } else if step == "replace" {
            fs::remove_file(sandbox.path("a")).unwrap();
            sandbox.commit("Delete");
        }
        sandbox.write("a", &older);
        sandbox.commit("Write");
        let picked = sandbox.open().pick(Seq(5), Seq(1), "Fix").map(drop);
        assert!(matches!(picked, Err(Error::Unresolved(..))), "{step}");
    }
}

fn land_files(sandbox: &Sandbox, files: impl Iterator<Item = (String, Option<String>)>) {
    let files = Vec::from_iter(files);
    let changes = files.iter().map(|(path, text)| (path.as_str(), text.as_deref(), None));
    sandbox.trunk.land_texts(&Vec::from_iter(changes));
}

#[test]
fn a_large_folder_that_is_moved_over_another_gets_none_of_its_edits() {
    for ending in ["", "edited\n"] {
        let folder = |name: &'static str, version: Option<&'static str>, ending: &'static str| {
            (100..200).map(move |number| {
                let text = version.map(|it| format!("top\n{}{it}\n{ending}", numbers(10 * number)));
                (format!("{name}/{number}"), text)
            })
        };
        let sandbox = Sandbox::new(&[("other", "other")]);
        land_files(&sandbox, folder("v1", Some("one"), "").chain(folder("v2", Some("two"), "")));
        sandbox.open().pull().unwrap();
        land_files(&sandbox, folder("v1", Some("two"), ending).chain(folder("v2", None, "")));
        sandbox.replace("v1/199", "top", "edit");
        assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    }
}

#[test]
fn a_reused_name_is_noticed_among_many_files_that_are_nearer_in_size() {
    let [billing, search, mail] = ["billing", "search and more", "mail"].map(settings_of);
    for (target, successor) in [("far/new", &mail), ("far/a", &search), ("app/b", &search)] {
        let others = |letter: &str| {
            let text = letter.repeat(billing.len() + 1);
            (0..100).map(move |number| (format!("other/{number}"), Some(text.clone())))
        };
        let second = if *successor == search { target } else { "unrelated" };
        let sandbox = Sandbox::new(&[("app/a", &billing), (second, &search)]);
        land_files(&sandbox, others("x"));
        let moved = [(target, &billing), ("app/a", successor)];
        let moved =
            moved.map(|(path, text)| (path.to_owned(), Some(format!("a new line\n{text}"))));
        land_files(&sandbox, others("y").chain(moved));
        sandbox.replace("app/a", "9", "edit");
        assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1, "{target}");
    }
}

#[test]
fn a_recorded_move_over_a_file_gets_none_of_its_edits() {
    let sandbox = Sandbox::new(&[("a", &settings_of("billing")), ("b", &settings_of("search"))]);
    land_rename(&sandbox, "b", "a");
    sandbox.replace("a", "9", "edit");
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
}

#[test]
fn similar_files_pass_lines_on_only_if_they_keep_as_many_of_their_own() {
    // With one line of its own, `live` may as well be `test`, moved there and given that line.
    for (own_count, next_tag, conflict_count) in [(2, 3, 0), (1, 3, 2), (1, 1, 2)] {
        let text = |name: &str, tag: u32| {
            let host = if own_count == 2 { name } else { "any" };
            format!("tag {tag}\ndigest {tag}\nhost {host}\n{}", settings_of(name))
        };
        let sandbox = Sandbox::new(&[("live", &text("live", 1)), ("test", &text("test", 2))]);
        let tags = [("live", 2), ("test", next_tag)].into_iter();
        land_files(&sandbox, tags.map(|(name, tag)| (name.to_owned(), Some(text(name, tag)))));
        sandbox.replace("live", "9", "edit");
        sandbox.replace("test", "9", "edit");
        assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), conflict_count);
    }
}

#[test]
fn an_edited_swap_of_distant_files_is_noticed_in_a_sweeping_land() {
    let [billing, search] = ["billing", "search"].map(settings_of);
    let others = |letter: &str| {
        let text = letter.repeat(billing.len());
        (0..200).map(move |number| (format!("app/{number}"), Some(text.clone())))
    };
    let sandbox = Sandbox::new(&[("app/first", &billing), ("far/second", &search)]);
    land_files(&sandbox, others("x"));
    let swapped = [("app/first", &search), ("far/second", &billing)];
    let swapped = swapped.map(|(path, text)| (path.to_owned(), Some(format!("more\n{text}"))));
    land_files(&sandbox, others("y").chain(swapped));
    sandbox.replace("app/first", "9", "edit");
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
}

#[test]
fn a_pull_follows_files_while_the_trunk_has_no_path_history() {
    let sandbox = with_a_reused_name("billing");
    sandbox.trunk.land_texts(&[("b", Some(&settings_of("accounts")), None)]);
    sandbox.trunk.history().lacks_path_history = true;
    sandbox.replace("a", "9", "edit");
    assert_eq!(sandbox.open().pull().unwrap().unresolved, []);
    assert_eq!(files_with(&sandbox, "edit"), ["b"]);
}

#[test]
fn a_marker_does_not_call_a_file_deleted_that_is_only_in_doubt() {
    let [old, new] = ["billing", "search"].map(settings_of);
    let sandbox = Sandbox::new(&[("a", &old)]);
    rename(&sandbox, "a", "ours");
    sandbox.commit("Rename");
    sandbox.trunk.land_texts(&[("a", Some(&new), None), ("copy", Some(&old), None)]);
    sandbox.open().pull().unwrap();
    assert_eq!(files_with(&sandbox, "a may have been replaced in land 2"), ["ours"]);
}

#[test]
fn undo_asks_nothing_of_a_cluster_that_does_not_answer_soon() {
    let sandbox = Sandbox::new(&[("a", "old")]);
    sandbox.trunk.land_texts(&[("b", Some("new"), None)]);
    sandbox.open().pull().unwrap();
    sandbox.write("a", "edit");
    sandbox.trunk.history().is_slow = true;
    sandbox.trunk.history().calls_left = Some(100);
    sandbox.open().undo().unwrap();
    assert_eq!(sandbox.trunk.history().calls_left, Some(100));
}

#[test]
fn an_offline_undo_of_an_edited_swap_leaves_no_edit_to_the_other_file() {
    let text = |name: &str, end: &str| format!("{name}\n{}{end}", numbers(1));
    let sandbox = Sandbox::new(&[("a", &text("a", "")), ("b", &text("b", ""))]);
    let [a, b] = ["a", "b"].map(|name| text(name, "more\n"));
    sandbox.trunk.land_texts(&[("a", Some(&b), None), ("b", Some(&a), None)]);
    sandbox.open().pull().unwrap();
    sandbox.replace("a", "5", "edit");
    sandbox.trunk.history().is_slow = true;
    sandbox.open().undo().unwrap();
    assert_eq!(sandbox.open().unresolved().unwrap().len(), 1);
}
