//! Rules of the code base that the compiler does not check.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::repository;

/// Each crate's row in ARCHITECTURE.md's table, counted from the top.
fn rows() -> BTreeMap<String, usize> {
    let text = fs::read_to_string(repository().join("ARCHITECTURE.md")).unwrap();
    let table = text.lines().skip_while(|line| !line.starts_with("| Crate |")).skip(2);
    let cells = table.map_while(|line| line.strip_prefix('|')?.split('|').next());
    let names = |(row, cell): (usize, &str)| {
        Vec::from_iter(cell.split(',').map(|name| (name.trim().replace('`', ""), row)))
    };
    cells.enumerate().flat_map(names).collect()
}

/// Each crate, and those of ours that its product code imports.
fn imports() -> BTreeMap<String, Vec<String>> {
    let of = |folder: PathBuf| {
        let manifest: toml::Table =
            fs::read_to_string(folder.join("Cargo.toml")).unwrap().parse().unwrap();
        let all = manifest["dependencies"].as_table().unwrap().keys();
        let ours = all.filter_map(|name| Some(name.strip_prefix("trunkline-")?.to_owned()));
        (folder.file_name().unwrap().to_str().unwrap().to_owned(), ours.collect())
    };
    ["crates", "tools"].iter().flat_map(|top| crates(repository().join(top))).map(of).collect()
}

/// The folders at or below `path` that hold a crate of the workspace.
fn crates(path: PathBuf) -> Vec<PathBuf> {
    if !path.is_dir() || path.ends_with("tools/fuzz") {
        Vec::new()
    } else if path.join("Cargo.toml").exists() {
        vec![path]
    } else {
        entries(&path).into_iter().flat_map(crates).collect()
    }
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn rust_files(path: PathBuf) -> Vec<PathBuf> {
    match path.extension() {
        _ if path.is_dir() => entries(&path).into_iter().flat_map(rust_files).collect(),
        Some(extension) if extension == "rs" => vec![path],
        _ => Vec::new(),
    }
}

#[test]
fn crates_import_only_from_rows_below_their_own() {
    let (rows, imports) = (rows(), imports());
    assert!(imports["cli"].contains(&"model".to_owned()), "the manifests were not understood");
    let architecture = fs::read_to_string(repository().join("ARCHITECTURE.md")).unwrap();
    for (name, imported) in imports {
        assert!(architecture.contains(&format!("`{name}`")), "ARCHITECTURE.md lacks `{name}`");
        for other in imported {
            // Tools stand beside the table: they may import anything, and nothing imports them.
            let is_below = rows.get(&other).is_some_and(|row| Some(row) > rows.get(&name));
            assert!(is_below, "{name} imports {other}, which is not below it in ARCHITECTURE.md");
        }
    }
}

#[test]
fn nothing_is_switched_off_and_every_crate_has_a_front_page() {
    // In halves, so that this file passes.
    let forbidden = [["#[", "ignore"], ["allow(", "dead_code"], ["todo", "!("]].map(|h| h.concat());
    let folders = ["crates", "tools"].iter().flat_map(|top| crates(repository().join(top)));
    for path in folders.flat_map(rust_files) {
        let text = fs::read_to_string(&path).unwrap();
        for words in &forbidden {
            assert!(!text.contains(words), "{path:?} holds {words}");
        }
        assert!(
            !path.ends_with("lib.rs") || text.starts_with("//! "),
            "{path:?} has no front page"
        );
    }
}

#[test]
fn every_open_bug_is_a_known_issue_and_every_fixed_bug_is_in_the_journals_list() {
    for (folder, suffix, page) in [
        ("tools/cases", ".py", "docs/known-issues.md"),
        ("journal/bugs", ".md", "journal/bugs/README.md"),
    ] {
        let text = fs::read_to_string(repository().join(page)).unwrap();
        for path in entries(&repository().join(folder)) {
            let name = path.file_name().unwrap().to_str().unwrap();
            if let Some(stem) = name.strip_suffix(suffix).filter(|stem| stem.contains('-')) {
                assert!(text.contains(stem), "{page} does not name {stem}");
            }
        }
    }
}
