//! Rules of the code base that the compiler does not check.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::repository;

const FILE_LINES_MAX: usize = 500;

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
    entries(&repository().join("crates")).into_iter().map(of).collect()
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
fn files_are_short_and_nothing_is_switched_off() {
    // In halves, so that this file passes.
    let forbidden = [["#[", "ignore"], ["allow(", "dead_code"], ["todo", "!("]].map(|h| h.concat());
    for path in rust_files(repository().join("crates")) {
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.lines().count() <= FILE_LINES_MAX, "{path:?} is long; does it do one job?");
        for words in &forbidden {
            assert!(!text.contains(words), "{path:?} holds {words}");
        }
        assert!(
            !path.ends_with("lib.rs") || text.starts_with("//! "),
            "{path:?} has no front page"
        );
    }
}
