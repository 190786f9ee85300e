//! An edit as a unified diff that `git apply` and `patch -p1` understand.

use std::ops::Range;

use gix_imara_diff::{Algorithm, Diff, Hunk, InternedInput, Token};
use trunkline_model::{FileEntry, Mode, RepoPath};

use crate::error::Result;
use crate::files::{FileEdit, is_text};
use crate::limits::TEXT_BYTES_MAX;

const CONTEXT_LINES: u32 = 3;

/// The diff of one file. The two functions read its old and its new side, if they are needed.
pub fn patch(
    edit: &FileEdit,
    read_old: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
    read_new: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    rename_patch(&edit.path, edit, read_old, read_new)
}

fn of_one_kind(
    from: &RepoPath,
    edit: &FileEdit,
    read_old: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
    read_new: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    let mut text = title(from, &edit.path);
    text.extend(
        match (edit.old.map(git_mode), edit.new.map(git_mode)) {
            (None, Some(new)) => format!("new file mode {new}\n"),
            (Some(old), None) => format!("deleted file mode {old}\n"),
            (Some(old), Some(new)) if old != new => format!("old mode {old}\nnew mode {new}\n"),
            _ => String::new(),
        }
        .bytes(),
    );
    let has_same_content = edit.old.map(|file| file.content) == edit.new.map(|file| file.content);
    if *from != edit.path {
        let similarity: &[u8] = if has_same_content { b"similarity index 100%\n" } else { b"" };
        let (from, to) = (quoted("", from), quoted("", &edit.path));
        text.extend([similarity, b"rename from ", &from, b"\nrename to ", &to, b"\n"].concat());
    }
    if has_same_content {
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
    if old != new {
        let sides = [("--- ", "a/", from, edit.old), ("+++ ", "b/", &edit.path, edit.new)];
        for (mark, prefix, path, file) in sides {
            let name = file.map_or(b"/dev/null".to_vec(), |_| quoted(prefix, path));
            // Without the tab, `patch` takes a space for the name's end.
            let end: &[u8] = if name.contains(&b' ') { b"\t\n" } else { b"\n" };
            text.extend([mark.as_bytes(), &name, end].concat());
        }
        write_hunks(&mut text, &InternedInput::new(&old[..], &new[..]));
    }
    Ok(text)
}

/// The diff of a file that was renamed from `from`. `edit.old` is the file as it was under that name.
pub fn rename_patch(
    from: &RepoPath,
    edit: &FileEdit,
    read_old: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
    read_new: impl FnOnce(&FileEntry) -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    // Git shows a file that becomes a link as a deletion and an addition, not as a change of mode.
    let kind = |file: FileEntry| if file.mode == Mode::Exec { Mode::File } else { file.mode };
    if edit.old.zip(edit.new).is_some_and(|(old, new)| kind(old) != kind(new)) {
        let absent = |_: &FileEntry| Ok(Vec::new());
        let deletion = FileEdit { path: from.clone(), old: edit.old, new: None };
        let deletion = of_one_kind(from, &deletion, read_old, absent)?;
        let addition = FileEdit { old: None, ..edit.clone() };
        return Ok([deletion, of_one_kind(&edit.path, &addition, absent, read_new)?].concat());
    }
    of_one_kind(from, edit, read_old, read_new)
}

/// For each line of `new`, the index of the same line in `old`, if the line was kept.
pub(crate) fn kept_lines(old: &[u8], new: &[u8]) -> Vec<Option<usize>> {
    let input = InternedInput::new(old, new);
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_lines(&input);
    let mut kept = (0..input.before.len()).filter(|at| !diff.is_removed(*at as u32));
    let source = |at| if diff.is_added(at as u32) { None } else { kept.next() };
    (0..input.after.len()).map(source).collect()
}

fn title(from: &RepoPath, to: &RepoPath) -> Vec<u8> {
    [b"diff --git ", &quoted("a/", from)[..], b" ", &quoted("b/", to), b"\n"].concat()
}

/// Quotes a name as Git does, so that no name can be mistaken for further lines of the diff.
fn quoted(prefix: &str, path: &RepoPath) -> Vec<u8> {
    let plain = [prefix.as_bytes(), path.as_bytes()].concat();
    let is_special = |byte: &u8| byte.is_ascii_control() || b"\"\\".contains(byte);
    if !plain.iter().any(is_special) {
        return plain;
    }
    let escape =
        |byte: &u8| if is_special(byte) { format!("\\{byte:03o}").into() } else { vec![*byte] };
    [b"\"", &Vec::from_iter(plain.iter().flat_map(escape))[..], b"\""].concat()
}

/// The printer of `gix_imara_diff` cannot be used, because it handles only UTF-8.
fn write_hunks(text: &mut Vec<u8>, input: &InternedInput<&[u8]>) {
    let mut diff = Diff::compute(Algorithm::Myers, input);
    diff.postprocess_lines(input);
    let write = |text: &mut Vec<u8>, sign: u8, side: &[Token], lines: Range<u32>| {
        for line in lines.map(|line| input.interner[side[line as usize]]) {
            text.push(sign);
            text.extend(line);
            if !line.ends_with(b"\n") {
                text.extend(b"\n\\ No newline at end of file\n");
            }
        }
    };
    let hunks = Vec::from_iter(diff.hunks());
    for run in hunks.chunk_by(|one, next| next.before.start - one.before.end <= 2 * CONTEXT_LINES) {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let above = first.before.start.min(CONTEXT_LINES);
        let below = (input.before.len() as u32 - last.before.end).min(CONTEXT_LINES);
        let old = first.before.start - above..last.before.end + below;
        let new = first.after.start - above..last.after.end + below;
        text.extend(format!("@@ -{} +{} @@\n", numbers(&old), numbers(&new)).bytes());
        let mut shown_to = old.start;
        for Hunk { before, after } in run.iter().cloned() {
            write(text, b' ', &input.before, shown_to..before.start);
            shown_to = before.end;
            write(text, b'-', &input.before, before);
            write(text, b'+', &input.after, after);
        }
        write(text, b' ', &input.before, shown_to..old.end);
    }
}

fn numbers(lines: &Range<u32>) -> String {
    match lines.len() {
        0 => format!("{},0", lines.start),
        1 => lines.end.to_string(),
        count => format!("{},{count}", lines.start + 1),
    }
}

fn git_mode(file: FileEntry) -> &'static str {
    match file.mode {
        Mode::File => "100644",
        Mode::Exec => "100755",
        Mode::Symlink => "120000",
        Mode::Gitlink => "160000",
    }
}
