//! Nothing lands, merges or is lost because a rule or a marker was overlooked.

use super::{Kind, printed};

#[test]
fn an_ignored_file_conflicts_with_any_placeholder() {
    for placeholder in ["touch .env", "echo A= > .env; echo '.env merge=union' > .gitattributes"] {
        let cluster = Kind::Plain.in_new_cluster("echo .env > .gitignore");
        let script = format!(
            r#"set -e; echo secret > .env; elsewhere "{placeholder}; trunkline track .env > /dev/null"
            code pull; code land -m Other"#
        );
        assert_eq!(printed(&cluster, &script), "3\n3\n");
    }
}

#[test]
fn a_commit_by_name_obeys_an_uncommitted_filter() {
    let script = "echo '*.key filter=crypt' > .gitattributes; echo secret > a.key
        code commit -m Key a.key";
    assert_eq!(printed(&Kind::Plain.in_new_cluster("echo a > a"), script), "1\n");
}

#[test]
fn a_file_stays_unmergeable_in_a_folder_whose_move_is_not_committed() {
    let files = "mkdir app; echo 'lock -merge' > app/.gitattributes; seq 20 > app/lock";
    let script = "set -e; elsewhere 'sed -i s/^2$/theirs/ app/lock'; mv app src
        echo ours >> src/lock; code pull";
    assert_eq!(printed(&Kind::Plain.in_new_cluster(files), script), "3\n");
}

#[test]
fn markers_do_not_land_after_an_editor_has_indented_or_encoded_them() {
    let script = r"set -e; elsewhere 'echo theirs > a'; echo ours > a; quietly commit -m Ours; code pull
        sed -i 's/^/  /' a; code land; iconv -t UTF-16 a > ../wide; cp ../wide a; code land";
    assert_eq!(printed(&Kind::Plain.in_new_cluster("echo old > a"), script), "3\n3\n3\n");
}

#[test]
fn no_guess_at_comments_makes_unrelated_files_one() {
    for start in [
        r#"printf 'import db\nQ = """\nquery\n"""\n'"#,
        r"printf 'import db\n/*\n'",
        r"printf '\xef\xbb\xbf/*\n'; seq 100 199; echo '*/'",
        "seq -f 'REM %g' 15",
    ] {
        let text = |body| format!("({start}; seq {body}; echo end)");
        let cluster = Kind::Plain.in_new_cluster("echo a > a");
        let (old, new) = (text("10 19"), text("20 29"));
        let script = format!(
            "set -e; {old} > old; quietly land -m Add; rm old; {new} > new; trunkline status"
        );
        let status = printed(&cluster, &script);
        assert!(status.contains("deleted") && !status.contains("renamed"), "{start}: {status}");
    }
}

#[test]
fn a_large_file_that_is_renamed_leaves_no_edit_to_its_successor() {
    let script = "set -e; elsewhere 'mv now past; echo end >> past; seq 5 > now'
        sed -i 2iedit now; code pull";
    assert_eq!(printed(&Kind::Plain.in_new_cluster("seq 300000 > now"), script), "3\n");
}

#[test]
fn large_files_that_change_together_still_merge() {
    let files = "seq 300000 > a; seq 300000 600000 > b";
    let script = "set -e; elsewhere 'echo end | tee -a a >> b'; sed -i 2iedit a; code pull";
    assert_eq!(printed(&Kind::Plain.in_new_cluster(files), script), "0\n");
}

#[test]
fn a_conflict_of_a_whole_file_keeps_the_trunks_new_mode() {
    let script = "set -e; elsewhere 'cp run copy; echo theirs >> run; chmod +x run'
        echo ours >> run; code pull; test -x run";
    assert_eq!(printed(&Kind::Plain.in_new_cluster("seq 9 > run"), script), "3\n");
}

#[test]
fn undo_keeps_an_ignored_file_that_the_pull_has_brought_too() {
    for kind in Kind::all() {
        let script = "set -e; echo same > local
            elsewhere 'echo same > local; trunkline track local > /dev/null'
            quietly pull; quietly undo; cat local; trunkline diff";
        assert_eq!(printed(&kind.in_new_cluster("echo local > .gitignore"), script), "same\n");
    }
}

#[test]
fn unchanged_guards_the_links_on_its_path_and_their_target() {
    for change in ["echo 2 > v2/schema", "ln -sfn v3 current"] {
        let files = "mkdir v2; echo 1 > v2/schema; ln -s v2 current";
        let script = format!(
            "set -e; elsewhere '{change}'; echo 1 > a; code land -m Use --unchanged current/schema
            quietly pull; code land --unchanged current/schema --unchanged current"
        );
        assert_eq!(printed(&Kind::Plain.in_new_cluster(files), &script), "3\n0\n");
    }
}

#[test]
fn a_moved_file_with_a_rewritten_end_leaves_no_edit_to_its_successor() {
    let script = "set -e; elsewhere '(seq 14; seq 31 36; echo 21) > past; (seq 4; seq 41 50) > now'
        sed -i s/^2$/edit/ now; code pull";
    assert_eq!(printed(&Kind::Plain.in_new_cluster("seq 21 > now"), script), "3\n");
}

#[test]
fn a_shared_licence_makes_no_conflict() {
    let files = "(seq -f '# Clause %g' 13; seq 4) > a";
    let script =
        "set -e; elsewhere 'head -13 a > b; seq 5 8 >> a'; sed -i s/^1$/edit/ a; code pull";
    assert_eq!(printed(&Kind::Plain.in_new_cluster(files), script), "0\n");
}

#[test]
fn the_server_tells_an_unrelated_large_file_from_a_moved_one() {
    for (large, code) in [("head -c 1200000 /dev/urandom", "0\n"), ("seq 190000", "3\n")] {
        let rest = if code == "0\n" { 120_001 } else { 9 };
        let script = format!(
            "set -e; sed -i s/^2$/edit/ a; quietly draft save -m Edit
            elsewhere '{large} > b; seq {rest} > a'; code draft rebase d1"
        );
        assert_eq!(printed(&Kind::Plain.in_new_cluster("seq 120000 > a"), &script), code);
    }
}

#[test]
fn a_pull_leaves_no_new_file_in_a_renamed_folder_that_a_landed_commit_made() {
    for (theirs, code) in [("mv old new", "3\n"), ("rm -r old", "0\n")] {
        let script = format!(
            "set -e; mkdir old; seq 20 > old/a; quietly commit -m Lower; echo b > old/b
            quietly draft save -m Upper; (cd ..; quietly submit d1); elsewhere '{theirs}'; code pull"
        );
        assert_eq!(printed(&Kind::Plain.in_new_cluster("echo a > a"), &script), code, "{theirs}");
    }
}

#[test]
fn an_ignored_file_that_waited_behind_a_conflict_does_not_land() {
    let ending = "rm env; quietly pull --continue";
    for ending in [
        ending,
        "rm env",
        "rm env; quietly resolve env",
        &format!("quietly shelve; code unshelve > /dev/null; {ending}"),
        "elsewhere 'rm env; : > .gitignore'; rm env; quietly pull",
    ] {
        let cluster = Kind::Plain.in_new_cluster(
            "echo shared > env; echo env > .gitignore; seq 3 > code; trunkline track env",
        );
        let script = format!(
            "set -e; rm env; quietly commit -m Untrack; echo secret > env; elsewhere 'echo edited >> env'
            code pull; {ending}; echo 4 >> code; quietly land -m Code; cat env; trunkline ls | grep -c env || true"
        );
        assert_eq!(printed(&cluster, &script), "3\nsecret\n0\n", "{ending}");
    }
}

#[test]
fn two_new_files_are_joined_under_the_union_driver() {
    let cluster = Kind::Plain.in_new_cluster("echo 'news merge=union' > .gitattributes");
    let script = "set -e; elsewhere 'echo theirs > news'; echo ours > news; code pull; cat news";
    assert_eq!(printed(&cluster, script), "0\nours\ntheirs\n");
}

#[test]
fn a_change_of_mode_does_not_resolve_a_conflict_of_contents() {
    let script = "set -e; elsewhere 'echo theirs >> a'; echo ours >> a; code pull
        chmod +x a; code land -m Ours";
    assert_eq!(printed(&Kind::Plain.in_new_cluster("head -c 9 /dev/zero > a"), script), "3\n3\n");
}

#[test]
fn a_resolution_obeys_an_uncommitted_filter() {
    let script = "set -e; echo ours > a.key; quietly commit -m Key; elsewhere 'echo theirs > a.key'
        code pull; echo '*.key filter=crypt' > .gitattributes; echo secret > a.key
        quietly resolve a.key; code land";
    assert_eq!(printed(&Kind::Plain.in_new_cluster("echo old > a.key"), script), "3\n1\n");
}

#[test]
fn an_edit_follows_a_renamed_file_of_one_long_string() {
    let files = r#"(echo 'A = """'; seq 40; echo '"""') > a"#;
    let script = "set -e; elsewhere 'sed s/A/B/ a > b; rm a'; sed -i s/^20/edit/ a; code pull";
    assert_eq!(printed(&Kind::Plain.in_new_cluster(files), script), "0\n");
}

#[test]
fn a_secret_that_has_met_a_shelved_file_stays_hidden_without_its_rule() {
    let script = "set -e; echo example > key; quietly shelve; elsewhere 'echo key > .gitignore'
        quietly pull; echo secret > key; code unshelve; cat key
        elsewhere 'echo log > .gitignore'; quietly pull; touch other; quietly land -m Other
        cd ..; code cat key";
    assert_eq!(printed(&Kind::Plain.in_new_cluster("echo a > a"), script), "1\nsecret\n1\n");
}

#[test]
fn an_ignored_folder_stays_hidden_when_an_edited_file_takes_its_name() {
    for kind in Kind::all() {
        let files = "echo /env > .gitignore; mkdir tools; seq 20 > tools/env";
        let script = "set -e; mkdir env; echo secret > env/key; echo 21 >> tools/env
            elsewhere 'mv tools/env env; echo /venv > .gitignore'; code pull
            quietly pull --abort; cat env/key; code pull; quietly resolve .; quietly land -m Edit
            cat env~local/key; cd ..; code cat env~local/key";
        let shown = printed(&kind.in_new_cluster(files), script);
        assert_eq!(shown, "3\nsecret\n3\nsecret\n1\n", "{kind:?}");
    }
}

#[test]
fn going_back_to_before_a_track_leaves_the_file_ignored_and_as_it_is() {
    for kind in Kind::all() {
        let script = "set -e; echo 1 > key; quietly track key
            track=$(trunkline op log | awk 'NR == 1 { print $1 }'); echo 2 > key
            quietly undo --to $track; code undo; quietly track key; cat key; quietly commit -m Mistake
            quietly undo --to $track; echo 1 > other; quietly land -m Other; cat key
            cd ..; code cat key";
        assert_eq!(printed(&kind.in_new_cluster("echo key > .gitignore"), script), "1\n2\n2\n1\n");
    }
}

#[test]
fn resolving_a_folder_keeps_an_ignored_file_that_was_moved_aside() {
    let cluster = Kind::Plain.in_new_cluster("echo /env > .gitignore");
    let script = "set -e; echo secret > env
        elsewhere 'mkdir env; touch env/theirs; trunkline track env > /dev/null'
        code pull; trunkline resolve .; code pull --continue; code land -m Ours; cat env~local";
    assert_eq!(printed(&cluster, script), "3\nResolved 1 conflict.\n0\n1\nsecret\n");
}
