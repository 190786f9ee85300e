//! What `.gitattributes` files say about storing and merging a file.

mod conversions;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gix_attributes::glob::pattern::Case;
use gix_attributes::glob::search::pattern::List;
use gix_attributes::search::{MetadataCollection, Outcome};
use gix_attributes::{AssignmentRef, Search, StateRef};
use trunkline_model::{Name, RepoPath};

use self::conversions::LineEnds;

pub use self::conversions::{Conversions, NeededConversion};

/// The name of the files that hold attributes.
pub const ATTRIBUTES_FILE: &str = ".gitattributes";
/// `crlf` is the older name of `text`.
const NAMES: [&str; 7] =
    ["filter", "working-tree-encoding", "ident", "text", "crlf", "eol", "merge"];

/// How two changes to a file are combined.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum MergeDriver {
    /// Line by line, with markers where the changes overlap.
    #[default]
    Text,
    /// Line by line, keeping the lines of both sides where the changes overlap.
    Union,
    /// Not at all: the file is binary, or only a program in Git's settings can merge it.
    Manual,
}

/// The attributes of one file.
#[derive(Debug, Clone, Default)]
pub struct FileAttributes {
    /// What Git does before it stores the file.
    pub conversions: Conversions,
    /// How Git merges the file.
    pub merge_driver: MergeDriver,
}

/// The parsed `.gitattributes` files of some folders.
pub struct Attributes {
    by_folder: HashMap<RepoPath, Search>,
    outcome: Outcome,
}

/// The path of the `.gitattributes` in `folder`.
pub fn attributes_path(folder: &RepoPath) -> Option<RepoPath> {
    Name::new(ATTRIBUTES_FILE).and_then(|name| folder.join(&name)).ok()
}

/// The attributes in the text of a `.gitattributes` that make Git convert files when it checks them out.
pub fn checkout_conversions(text: &[u8]) -> BTreeSet<String> {
    let assignments =
        gix_attributes::parse(text).flatten().flat_map(|(_, assignments, _)| assignments);
    let converts = |found: &AssignmentRef<'_>| match (found.name.as_str(), value(found.state)) {
        ("eol", Some(end)) => end == "crlf",
        ("filter" | "working-tree-encoding", Some(_)) => true,
        (name, _) => name == "ident" && found.state.is_set(),
    };
    assignments.flatten().filter(converts).map(|found| found.to_string()).collect()
}

impl Attributes {
    /// Parses the text of each `.gitattributes`, given by its path.
    pub fn parse(texts: &BTreeMap<RepoPath, Vec<u8>>) -> Self {
        let (mut names, no_files) = (MetadataCollection::default(), None::<&str>);
        // This defines the macro `binary`.
        Search::new_globals(no_files, &mut Vec::new(), &mut names).expect("it reads no file");
        let mut by_folder = HashMap::new();
        for (path, text) in texts.iter().filter(|(_, text)| !text.is_empty()) {
            let (folder, mut search) = (path.parent().unwrap_or_default(), Search::default());
            let parser = gix_attributes::search::Attributes;
            let patterns = List::from_bytes(text, ATTRIBUTES_FILE.into(), None, parser);
            // As in Git, only the root may define macros.
            let patterns = patterns.expect("only a root folder can be invalid, and none is given");
            search.add_pattern_list(patterns, &mut names, folder.is_root());
            by_folder.insert(folder, search);
        }
        let mut outcome = Outcome::default();
        outcome.initialize_with_selection(&names, NAMES);
        Attributes { by_folder, outcome }
    }

    /// As in Git, the nearest folder's last matching line decides each attribute.
    pub fn of(&mut self, path: &RepoPath) -> FileAttributes {
        if self.by_folder.is_empty() {
            return FileAttributes::default();
        }
        self.outcome.reset();
        for folder in path.parents() {
            if let Some(search) = self.by_folder.get(&folder) {
                let start = if folder.is_root() { 0 } else { folder.as_bytes().len() + 1 };
                let (relative, outcome) = (path.as_bytes()[start..].into(), &mut self.outcome);
                search.pattern_matching_relative_path(
                    relative,
                    Case::Sensitive,
                    Some(false),
                    outcome,
                );
            }
        }
        let states =
            Vec::from_iter(self.outcome.iter_selected().map(|found| found.assignment.state));
        let [filter, encoding, ident, text, crlf, eol, merge] = states[..] else {
            unreachable!("each selected name has a state");
        };
        let line_ends = match (line_ends(text).or(line_ends(crlf)), value(eol).as_deref()) {
            (None, Some("lf" | "crlf")) => LineEnds::Normalized,
            (line_ends, _) => line_ends.unwrap_or_default(),
        };
        let merge_driver = match (merge, value(merge).as_deref()) {
            (StateRef::Set | StateRef::Unspecified, _) | (_, Some("text")) => MergeDriver::Text,
            (_, Some("union")) => MergeDriver::Union,
            _ => MergeDriver::Manual,
        };
        let (filter, encoding, has_ident) = (value(filter), value(encoding), ident.is_set());
        FileAttributes {
            conversions: Conversions { filter, encoding, has_ident, line_ends },
            merge_driver,
        }
    }
}

fn value(state: StateRef<'_>) -> Option<String> {
    state.as_bstr().map(ToString::to_string).filter(|value| !value.is_empty())
}

fn line_ends(text: StateRef<'_>) -> Option<LineEnds> {
    match (text, value(text).as_deref()) {
        (StateRef::Set, _) | (_, Some("input")) => Some(LineEnds::Normalized),
        (StateRef::Unset, _) => Some(LineEnds::Kept),
        (_, Some("auto")) => Some(LineEnds::NormalizedInText),
        _ => None,
    }
}
