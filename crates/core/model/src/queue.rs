//! The records of the merge queue that events carry.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Serialize, Serializer};
use utoipa::ToSchema;

use crate::{
    CandidateNumber, Change, InvalidPath, RepoPath, Selection, Seq, VersionNumber, encode_as,
    is_deceptive,
};

/// The land rule takes this many paths that must be unchanged.
const GUARD_PATHS_MAX: usize = 1000;
/// Every follower of the events gets each guard.
const GUARD_BYTES_MAX: usize = 64 << 10;

/// The tree that the trunk is expected to have once an entry of the queue has landed. It never changes.
///
/// It names versions and does not copy their file lists, because each entry of a chain would
/// otherwise repeat the files of all entries ahead.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct Candidate {
    /// The candidate's number.
    #[n(0)]
    #[serde(rename = "candidate")]
    #[schema(value_type = String, example = "c12")]
    pub number: CandidateNumber,
    /// The trunk number beneath it.
    #[n(1)]
    #[schema(value_type = u64)]
    pub base: Seq,
    /// The versions whose changes lie over the base, in order.
    #[n(2)]
    #[schema(value_type = Vec<String>)]
    pub versions: Vec<VersionNumber>,
    /// The merged files, which lie over those changes.
    #[n(3)]
    #[serde(skip)]
    pub merged: Vec<Change>,
    /// The week of staging with which the candidate expires.
    #[n(4)]
    #[serde(skip)]
    pub week: u64,
    /// The version of the top draft of the entry for which the candidate was made.
    #[n(5)]
    #[serde(skip)]
    pub top: VersionNumber,
}

/// Where an entry of the queue stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum EntryState {
    /// It has no candidate yet.
    Waiting,
    /// A check has yet to report on its candidate.
    Testing,
    /// Its results hold, and it lands after those that it waits for.
    Passed,
    /// A check failed or is late, but an entry ahead may be the cause.
    Failed,
    /// It waits outside, because it cannot be merged with an entry ahead.
    Blocked,
    /// It waits outside, because its submitter's share is full.
    Held,
}

impl EntryState {
    /// Every state, each at the index of its discriminant.
    pub const ALL: [EntryState; 6] =
        [Self::Waiting, Self::Testing, Self::Passed, Self::Failed, Self::Blocked, Self::Held];

    /// Whether later entries take the entry into account.
    pub fn has_place(self) -> bool {
        !matches!(self, Self::Blocked | Self::Held)
    }

    /// Whether it is known which files the entry will land.
    pub fn is_planned(self) -> bool {
        matches!(self, Self::Testing | Self::Passed | Self::Failed)
    }
}

encode_as!(EntryState, |state| *state as u8, |number: usize| {
    EntryState::ALL.get(number).copied().ok_or("an entry's state is unknown")
});

impl fmt::Display for EntryState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["waiting", "testing", "passed", "failed", "blocked", "held"][*self as usize])
    }
}

/// Why the queue has ended a submit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum EjectionCause {
    /// The draft does not merge with the head.
    Conflict,
    /// A check failed on its candidate.
    Failed,
    /// A check did not report in time.
    Deadline,
}

encode_as!(EjectionCause, |cause| *cause as u8, |number: usize| {
    let causes = [EjectionCause::Conflict, EjectionCause::Failed, EjectionCause::Deadline];
    causes.get(number).copied().ok_or("the cause of an ejection is unknown")
});

impl fmt::Display for EjectionCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["conflict", "failed", "deadline"][*self as usize])
    }
}

/// The end of a submit that the queue could not land.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct Ejection {
    /// For programs.
    #[n(0)]
    pub cause: EjectionCause,
    /// For people: what happened, and what to do next.
    #[n(1)]
    pub message: String,
    /// The first of the files that conflict.
    #[n(2)]
    #[serde(serialize_with = "paths_as_text")]
    #[schema(value_type = Vec<String>)]
    pub paths: Vec<RepoPath>,
}

fn paths_as_text<S: Serializer>(paths: &[RepoPath], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(paths.iter().map(RepoPath::to_string))
}

/// A set of files and folders that is short enough for the land rule to check, such as those on
/// which a check's result depends.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Guard(Selection);

encode_as!(Guard, |guard| &guard.0, |paths: Vec<RepoPath>| {
    Ok::<_, InvalidPath>(Guard::from_iter(paths))
});

impl Guard {
    /// Reads the paths that a runner has sent. An empty list is no guard, because a failed query of a
    /// build graph gives one too.
    pub fn parse(texts: &[String]) -> Result<Option<Guard>, InvalidPath> {
        // A path that names no file guards nothing. Any of these forms may also be a file's real name,
        // so the guard covers both readings.
        let readings = texts.iter().flat_map(|text| [Self::parse_path(text), Self::as_meant(text)]);
        let guard = readings.collect::<Result<Guard, _>>()?;
        Ok(Some(guard).filter(|_| !texts.is_empty()))
    }

    /// What a runner means by a path with a star, a backslash or a line end.
    pub fn as_meant(text: &str) -> Result<RepoPath, InvalidPath> {
        let names = Self::trim(text).split(['/', '\\']);
        let names = Vec::from_iter(names.take_while(|name| !name.contains('*') && *name != "..."));
        Self::parse_path(&names.join("/"))
    }

    /// Drops the spaces and invisible characters, such as a byte-order mark, that come with a path
    /// which was read from a file or pasted.
    pub fn trim(text: &str) -> &str {
        text.trim_matches(|letter: char| {
            letter.is_whitespace() || letter == '\u{feff}' || is_deceptive(letter)
        })
    }

    /// Reads a path from the root as people and build tools write it, such as `./lib/base/`.
    pub fn parse_path(text: &str) -> Result<RepoPath, InvalidPath> {
        let names = text.split('/').filter(|name| !matches!(*name, "" | "."));
        RepoPath::new(Vec::from_iter(names).join("/"))
    }
}

impl std::ops::Deref for Guard {
    type Target = Selection;

    fn deref(&self) -> &Selection {
        &self.0
    }
}

/// The guard covers all the paths. If they are too many, the deepest give way to their folders.
impl FromIterator<RepoPath> for Guard {
    fn from_iter<I: IntoIterator<Item = RepoPath>>(paths: I) -> Self {
        let fits = |selection: &Selection| {
            let lengths = selection.paths().iter().map(|path| path.as_bytes().len());
            lengths.len() <= GUARD_PATHS_MAX && lengths.sum::<usize>() <= GUARD_BYTES_MAX
        };
        let exact = Selection::from_iter(paths);
        if fits(&exact) {
            return Guard(exact);
        }
        let cut_to = |depth: usize| {
            let cut = |path: &RepoPath| match path.folders_above().nth(depth - 1) {
                Some(folder) => RepoPath::of_tree(folder),
                None => path.clone(),
            };
            Selection::from_iter(exact.paths().iter().map(cut))
        };
        let deepest = exact.paths().iter().map(|path| path.elements().count()).max();
        let depths = Vec::from_iter(1..deepest.unwrap_or(0));
        match depths.partition_point(|depth| fits(&cut_to(*depth))) {
            0 => Guard(Selection::everything()),
            depth => Guard(cut_to(depth)),
        }
    }
}

impl Serialize for Guard {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        paths_as_text(self.paths(), serializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn guard(paths: impl Iterator<Item = String>) -> Vec<String> {
        let guard = Guard::from_iter(paths.map(|path| Guard::parse_path(&path).unwrap()));
        guard.paths().iter().map(RepoPath::to_string).collect()
    }

    #[test]
    fn a_guard_covers_what_a_runner_means_by_a_wildcard_a_backslash_or_a_line_end() {
        for text in [
            "\u{feff}lib",
            "lib/base\r",
            "lib\\base",
            "lib/base/**",
            "//lib/base/...",
            "lib/*/file",
        ] {
            let guard = Guard::parse(&[text.into()]).unwrap().unwrap();
            let covers = |path: &str| guard.covers(&path.parse().unwrap());
            assert!(covers("lib/base/file") && !covers("app/file"), "{text}");
        }
        assert_eq!(Guard::parse(&[]), Ok(None));
    }

    #[test]
    fn a_long_guard_is_widened_no_further_than_it_must_be() {
        let files = |count| (0..count).map(|number| format!("lib/{}/{number}", number % 2));
        assert_eq!(guard(files(1000)).len(), 1000);
        assert_eq!(guard(files(1000).chain(["./top/".into()])), ["lib/0", "lib/1", "top"]);
        assert_eq!(guard((0..1001).map(|number| format!("{number}/file"))), [""]);
        assert_eq!(guard((0..400).map(|number| format!("lib/{number:0200}"))), ["lib"]);
    }
}
