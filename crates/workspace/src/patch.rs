//! An edit as a unified diff that `git apply` and `patch -p1` understand.

use diffy::{DiffOptions, PatchFormatter};
use trunkline_model::{FileEntry, Mode};

use crate::{Edit, Rename, Result};

/// A larger file is neither merged nor shown line by line.
pub const TEXT_BYTES_MAX: u64 = 16 << 20;

pub(crate) fn is_text(bytes: &[u8]) -> bool {
    !bytes.contains(&0)
}

/// The diff of one file. The two functions read its old and its new side, if they are needed.
pub fn patch(
    edit: &Edit,
    read_old: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
    read_new: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    let path = edit.path.as_bytes();
    let mut text = [b"diff --git a/", path, b" b/", path, b"\n"].concat();
    text.extend(
        match (edit.old.map(git_mode), edit.new.map(git_mode)) {
            (None, Some(new)) => format!("new file mode {new}\n"),
            (Some(old), None) => format!("deleted file mode {old}\n"),
            (Some(old), Some(new)) if old != new => format!("old mode {old}\nnew mode {new}\n"),
            _ => String::new(),
        }
        .bytes(),
    );
    if edit.old.map(|file| file.content) == edit.new.map(|file| file.content) {
        return Ok(text);
    }
    if [edit.old, edit.new].iter().flatten().any(|file| file.size > TEXT_BYTES_MAX) {
        return Ok([&text, &b"Large files differ\n"[..]].concat());
    }
    let old = edit.old.as_ref().map(read_old).transpose()?.unwrap_or_default();
    let new = edit.new.as_ref().map(read_new).transpose()?.unwrap_or_default();
    if !is_text(&old) || !is_text(&new) {
        return Ok([&text, &b"Binary files differ\n"[..]].concat());
    }
    let patch = DiffOptions::new().create_patch_bytes(&old, &new);
    let mut hunks = Vec::new();
    let formatter = PatchFormatter::new().suppress_blank_empty(false);
    formatter.write_patch_into(&patch, &mut hunks).expect("memory can be written to");
    // The first two lines name the sides, and know only names that are text.
    if let Some(hunks) = hunks.splitn(3, |byte| *byte == b'\n').nth(2).filter(|it| !it.is_empty()) {
        let side = |prefix: &[u8], file: Option<_>| {
            file.map_or(b"/dev/null".to_vec(), |_| [prefix, path].concat())
        };
        text.extend(
            [b"--- ", &side(b"a/", edit.old)[..], b"\n+++ ", &side(b"b/", edit.new), b"\n", hunks]
                .concat(),
        );
    }
    Ok(text)
}

/// The diff of a file that has only been renamed.
pub fn rename_patch((from, to): &Rename) -> Vec<u8> {
    let (from, to) = (from.as_bytes(), to.as_bytes());
    let header = [b"diff --git a/", from, b" b/", to, b"\nsimilarity index 100%\n"].concat();
    [&header[..], b"rename from ", from, b"\nrename to ", to, b"\n"].concat()
}

fn git_mode(file: FileEntry) -> &'static str {
    match file.mode {
        Mode::File => "100644",
        Mode::Exec => "100755",
        Mode::Symlink => "120000",
        Mode::Gitlink => "160000",
    }
}
