//! Compares the versions of a file line by line, for diffs and for blame.

use gix_imara_diff::{Algorithm, Diff, InternedInput};
use trunkline_model::{FileEntry, FilePatch, RepoPath};

use crate::error::{Result, unless_purged};
use crate::files::FileEdit;
use crate::limits::TEXT_BYTES_MAX;

/// The diff of one file. The two functions read its old and its new side, if they are needed.
pub fn patch(
    edit: &FileEdit,
    read_old: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
    read_new: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    rename_patch(&edit.path, edit, read_old, read_new)
}

/// The diff of a file that was renamed from `from`. `edit.old` is the file as it was under that name.
pub fn rename_patch(
    from: &RepoPath,
    edit: &FileEdit,
    read_old: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
    read_new: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    let (patch, mut texts) =
        (FilePatch { from, to: &edit.path, old: edit.old, new: edit.new }, None);
    if patch.needs_texts(TEXT_BYTES_MAX) {
        let old = unless_purged(edit.old.as_ref().map(read_old).transpose())?;
        let new = unless_purged(edit.new.as_ref().map(read_new).transpose())?;
        texts = old.zip(new).map(|(old, new)| [old, new].map(Option::unwrap_or_default));
    }
    let changed_lines = |old: &[u8], new: &[u8]| {
        let diff = compare(&InternedInput::new(old, new));
        Ok(diff.hunks().map(|hunk| (hunk.before, hunk.after)).collect())
    };
    patch.write(texts.as_ref().map(|[old, new]| [&old[..], new]), &changed_lines)
}

/// For each line of `new`, the index of the same line in `old`, if the line was kept.
pub(crate) fn kept_lines(old: &[u8], new: &[u8]) -> Vec<Option<usize>> {
    let input = InternedInput::new(old, new);
    let diff = compare(&input);
    let mut kept = (0..input.before.len()).filter(|at| !diff.is_removed(*at as u32));
    let source = |at| if diff.is_added(at as u32) { None } else { kept.next() };
    (0..input.after.len()).map(source).collect()
}

fn compare(input: &InternedInput<&[u8]>) -> Diff {
    let mut diff = Diff::compute(Algorithm::Myers, input);
    diff.postprocess_lines(input);
    diff
}
