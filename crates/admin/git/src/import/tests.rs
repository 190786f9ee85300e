//! Reads real Git repositories. The tests that need a cluster are in the `cli` crate.

use std::collections::BTreeSet;
use std::process::Command;

use tempfile::TempDir;
use trunkline_model::{Change, Changes, LandCost, Mode, RepoPath, pack_content};

use super::commit::{CommitReader, FileRules};
use super::repository::Repository;
use super::sources::SourceFinders;
use super::split::{is_within, split};
use super::{CopySearch, LeftOut};
use crate::GitError;

/// Runs a script in a new repository. `save` commits all files, and `stage MODE PATH` adds a file
/// to the index without Git's checks on its name.
fn repository(script: &str) -> (TempDir, Repository) {
    let prelude = r#"
        export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=ada
        git init -q -b main; git config core.protectNTFS false
        save() { git add -A; git commit -q --allow-empty -m saved; }
        stage() { git update-index --add --cacheinfo "$1,$(echo -n x | git hash-object -w --stdin),$2"; }
    "#;
    let folder = TempDir::new().unwrap();
    let mut bash = Command::new("bash");
    let status = bash.args(["-ec", &format!("{prelude}{script}")]).current_dir(&folder).status();
    assert!(status.unwrap().success());
    let repository = Repository::open(folder.path()).unwrap();
    (folder, repository)
}

/// Describes each commit on one line: `+` adds, `=` edits, `-` deletes, and `<` names a source.
fn describe(
    repository: &Repository,
    search: CopySearch,
    skip_invalid_files: bool,
) -> Result<(Vec<String>, BTreeSet<String>), GitError> {
    let history = repository.first_parents("HEAD")?;
    let rules = FileRules { skips_invalid_files: skip_invalid_files, ..FileRules::default() };
    let mut reader = CommitReader::new(repository, rules)?;
    let mut commits = Vec::new();
    for (index, id) in history.iter().enumerate() {
        commits.push(reader.read(id, history[..index].last())?);
    }
    SourceFinders::new(repository, search)?.note_sources(&mut commits)?;
    let lines = commits.iter().map(|commit| {
        let files = commit.files.iter().map(|file| match (&file.new, &file.source) {
            (None, _) => format!("-{}", file.path),
            (_, Some(source)) => format!("+{}<{source}", file.path),
            _ if file.is_added => format!("+{}", file.path),
            _ => format!("={}", file.path),
        });
        Vec::from_iter(files).join(" ")
    });
    Ok((lines.collect(), reader.into_skipped()))
}

#[test]
fn renames_with_edits_and_copies_are_found_as_git_finds_them() {
    let (_folder, repository) = repository(
        "seq 100 > a; seq 200 300 > b; save
         mv a edited; echo more >> edited; save
         rm edited; seq 500 600 > unrelated; save
         cp b copy; echo more >> copy; save
         git checkout -qb side; mv unrelated merged; echo more >> merged; save
         git checkout -q main; git merge -q --no-ff -m merge side",
    );
    let expected = |copy| {
        ["+a +b", "-a +edited<a", "-edited +unrelated", copy, "+merged<unrelated -unrelated"]
    };
    assert_eq!(describe(&repository, CopySearch::AllFiles, false).unwrap().0, expected("+copy<b"));
    assert_eq!(
        describe(&repository, CopySearch::ChangedFiles, false).unwrap().0,
        expected("+copy")
    );
}

#[test]
fn invalid_files_stop_the_import_or_are_skipped_for_their_whole_life() {
    let (_folder, repository) = repository(
        "stage 100644 git~1/config; stage 100644 .trunkline; git commit -qm 1
         git rm -q --cached .trunkline; git commit -qm 2
         seq 9 > .gitmodules; git add .gitmodules; git commit -qm 3
         link=$(echo -n target | git hash-object -w --stdin)
         tree=$(printf '120000 blob %s\t.gitmodules' $link | git mktree)
         git update-ref HEAD $(git commit-tree -p HEAD -m 4 $tree)
         git update-ref HEAD $(git commit-tree -p HEAD -m 5 $(git mktree </dev/null))",
    );
    let error = describe(&repository, CopySearch::AllFiles, false).unwrap_err().to_string();
    assert!(error.contains(".trunkline") && error.contains("--skip-invalid-files"), "{error}");

    let (commits, skipped) = describe(&repository, CopySearch::AllFiles, true).unwrap();
    assert_eq!(commits, ["", "", "+.gitmodules", "-.gitmodules", ""]);
    assert_eq!(Vec::from_iter(skipped), [".gitmodules", ".trunkline", "git~1/config"]);
}

#[test]
fn what_is_left_out_is_counted() {
    let (_folder, repository) = repository(
        "save; git tag v1; git tag -a -m two v2; git checkout -qb side; touch a; save; touch b; save
         git checkout -q main; git merge -q --no-ff -m merge side; git branch same",
    );
    let left_out = repository.left_out(&repository.first_parents("main").unwrap()).unwrap();
    let expected =
        LeftOut { merges: 1, merged_commits: 2, branches: 1, tags: 2, ..LeftOut::default() };
    assert_eq!(left_out, expected);
}

#[test]
fn a_large_commit_is_cut_into_parts_that_can_land_in_order() {
    let path = |text: &str| RepoPath::new(text).unwrap();
    let file = pack_content(b"", Mode::File).0;
    let deleted = ["old/1", "old/2", "was-file", "was-folder/a"].map(path).map(Change::delete);
    let written = ["new/1", "new/2", "new/3", "was-file/a", "was-folder"];
    let written = written.map(|name| Change::write(path(name), file));
    let changes = Changes::new([&deleted[..], &written].concat()).unwrap();

    let limit = LandCost { rows: 6, ..LandCost::MAX };
    let parts = split("", changes.clone(), limit);
    assert!(parts.iter().all(|part| is_within(LandCost::of("", part), limit)));
    let names =
        |part: &Changes| Vec::from_iter(part.iter().map(|it| it.path.to_string())).join(" ");
    assert_eq!(
        Vec::from_iter(parts.iter().map(names)),
        ["was-file was-folder/a", "new/1 new/2", "new/3", "was-file/a was-folder", "old/1 old/2"]
    );
    assert_eq!(split("", changes.clone(), LandCost::MAX), [changes]);
}

/// Each of these moves would cost a Git process of its own.
#[test]
fn a_commit_with_very_many_edited_moves_keeps_the_sources_that_git_gives_it_as_a_whole() {
    let second_source = |moves: u32| {
        let (_folder, repository) = repository(&format!(
            "seq 200 300 > near; seq 210 300 > far
             for n in $(seq {moves}); do printf \"$n %s\\n\" {{1..20}} > old$n; done; save
             for n in $(seq {moves}); do printf \"$n %s\\n\" {{1..21}} > new$n; done
             seq 200 301 > nearest; seq 201 302 > second; rm near far old*; save"
        ));
        let moved = describe(&repository, CopySearch::AllFiles, false).unwrap().0.remove(1);
        assert!(moved.contains("+new2<old2 "), "{moved}");
        moved.rsplit_once('<').unwrap().1.to_owned()
    };
    assert_eq!((second_source(2), second_source(200)), ("near".into(), "far".into()));
}

/// An older program may have landed the first parts, and the same parts must be sent again.
#[test]
fn a_commit_that_may_land_in_parts_keeps_the_sources_that_git_gives_it_as_a_whole() {
    let (_folder, repository) = repository(
        r#"seq 100 | tee a > b; save; deep=$(printf 'd/%.0s' $(seq 1000)); text=$(git rev-parse HEAD:a)
        { echo -e 'commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\nfrom main^0'
          echo -e "D a\nD b\nM 644 $text x\nM 644 $text y"
          for n in $(seq 300); do echo -e "M 644 inline $deep$n\ndata 0"; done
        } | git fast-import --quiet"#,
    );
    let moved = describe(&repository, CopySearch::AllFiles, false).unwrap().0.remove(1);
    assert!(moved.ends_with("+x<a +y<b"));
}

#[test]
fn all_files_are_searched_for_copies_only_where_that_is_cheap() {
    let searches_all =
        |files, commits| CopySearch::for_history(files, commits) == CopySearch::AllFiles;
    assert!(searches_all(25_000, 2_000) && searches_all(500, 100_000));
    assert!(!searches_all(25_001, 2) && !searches_all(20_000, 10_000));
}
