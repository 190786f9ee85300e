//! Finds the lines of a file that match a search, with ripgrep's own crates and settings.
//!
//! A search node runs a [`Grep`] on landed files, and the command runs it on local edits. Both therefore
//! treat binary files, byte-order marks and line ends as `rg` does when it walks a folder.
//!
//! An index can spare most files that work. [`TrigramSet`] lists the trigrams of a file, and
//! [`Grep::required_trigrams`] tells which of them a matching file must have.

mod globs;
mod lines;
mod trigram_query;
mod trigram_set;

pub use lines::{Grep, LineWindow, Scanned};
pub use trigram_query::TrigramQuery;
pub use trigram_set::{Trigram, TrigramSet};

#[cfg(test)]
mod tests;
