//! Ids, paths, changesets and trees.
