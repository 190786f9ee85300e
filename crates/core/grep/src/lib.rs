//! Finds the lines of a file that match a search, with ripgrep's own crates and settings.
//!
//! A search node runs a [`Grep`] on landed files, and the command runs it on local edits. Both therefore
//! treat binary files, byte-order marks and line ends as `rg` does when it walks a folder.
//!
//! An index can spare most files that work. [`FileGrams`] records the short sequences of bytes in a file, and
//! [`Grep::required`] tells which of them a matching file must have.

mod file_grams;
mod globs;
mod gram;
mod gram_query;
mod lines;

pub use file_grams::{FileGrams, passes_word_filter};
pub use globs::TypedPathFilter;
pub use gram::Gram;
pub use gram_query::{GramQuery, RequiredGrams};
pub use lines::{Grep, LineWindow, Scanned};

#[cfg(test)]
mod tests;
