//! A change to one file as a unified diff that `git apply` and `patch -p1` understand.
//!
//! The caller reads the texts and compares their lines, because a server and a client bound that work
//! in different ways.

use std::borrow::Cow;
use std::ops::Range;

use crate::{FileEntry, Mode, RepoPath};

const CONTEXT_LINES: u32 = 3;

/// A run of lines of the old text, and the run of the new text that replaces it. Lines count from 0.
pub type ChangedLines = (Range<u32>, Range<u32>);

/// The two sides of a change to one file. The paths differ if the file was renamed.
#[derive(Debug, Clone, Copy)]
pub struct FilePatch<'a> {
    /// The path before the change.
    pub from: &'a RepoPath,
    /// The path after the change.
    pub to: &'a RepoPath,
    /// `None` if the file was added.
    pub old: Option<FileEntry>,
    /// `None` if the file was deleted.
    pub new: Option<FileEntry>,
}

impl FilePatch<'_> {
    /// Whether the diff shows lines, given that no text longer than `bytes_max` is compared.
    pub fn needs_texts(&self, bytes_max: u64) -> bool {
        (!self.has_same_content() || self.changes_kind())
            && [self.old, self.new].iter().flatten().all(|file| file.size <= bytes_max)
    }

    /// The diff. `texts` are the old and the new text if they are [needed](Self::needs_texts), where an
    /// absent file is empty. `compare` gives the lines in which two texts differ, in order.
    pub fn write<E>(
        &self,
        texts: Option<[&[u8]; 2]>,
        compare: &impl Fn(&[u8], &[u8]) -> Result<Vec<ChangedLines>, E>,
    ) -> Result<Vec<u8>, E> {
        // Git shows a file that becomes a link as a deletion and an addition, not as a change of mode.
        if self.changes_kind() {
            let deletion = FilePatch { to: self.from, new: None, ..*self };
            let addition = FilePatch { from: self.to, old: None, ..*self };
            let deletion = deletion.write(texts.map(|[old, _]| [old, b""]), compare)?;
            let addition = addition.write(texts.map(|[_, new]| [b"", new]), compare)?;
            return Ok([deletion, addition].concat());
        }
        let mut patch = self.header();
        match texts {
            _ if self.has_same_content() => {}
            None => patch.extend(self.without_lines()),
            Some(texts) if texts.iter().any(|text| text.contains(&0)) => {
                patch.extend(self.without_lines());
            }
            Some([old, new]) if old == new => {}
            Some([old, new]) => {
                if self.old.and(self.new).is_some_and(|file| file.mode == Mode::Gitlink) {
                    // No other line of this header says that the path is a submodule.
                    patch.extend([b"index ", old, b"..", new, b" 160000\n"].concat());
                }
                let (old, new) = (&*shown_text(self.old, old), &*shown_text(self.new, new));
                for (mark, name) in ["--- ", "+++ "].into_iter().zip(self.names()) {
                    // Without the tab, `patch` takes a space for the name's end.
                    let end: &[u8] = if name.contains(&b' ') { b"\t\n" } else { b"\n" };
                    patch.extend([mark.as_bytes(), &name, end].concat());
                }
                write_hunks(&mut patch, old, new, &compare(old, new)?);
            }
        }
        Ok(patch)
    }

    /// Git's words for a file that is binary or too large to compare. Git refuses to apply such a patch.
    /// With other words, or without the `index` line, it would skip the file and report success.
    fn without_lines(&self) -> Vec<u8> {
        let [old, new] = self.names();
        [b"index 0000000..0000000\nBinary files ", &old[..], b" and ", &new, b" differ\n"].concat()
    }

    fn names(&self) -> [Vec<u8>; 2] {
        [("a/", self.from, self.old), ("b/", self.to, self.new)].map(|(prefix, path, file)| {
            file.map_or(b"/dev/null".to_vec(), |_| quoted(prefix, path))
        })
    }

    fn has_same_content(&self) -> bool {
        self.old.map(|file| file.content) == self.new.map(|file| file.content)
    }

    fn changes_kind(&self) -> bool {
        let kind = |file: FileEntry| if file.mode == Mode::Exec { Mode::File } else { file.mode };
        self.old.zip(self.new).is_some_and(|(old, new)| kind(old) != kind(new))
    }

    fn header(&self) -> Vec<u8> {
        let (from, to) = (quoted("a/", self.from), quoted("b/", self.to));
        let modes = match (self.old.map(git_mode), self.new.map(git_mode)) {
            (None, Some(new)) => format!("new file mode {new}\n"),
            (Some(old), None) => format!("deleted file mode {old}\n"),
            (Some(old), Some(new)) if old != new => format!("old mode {old}\nnew mode {new}\n"),
            _ => String::new(),
        };
        let mut header = [b"diff --git ", &from[..], b" ", &to, b"\n", modes.as_bytes()].concat();
        if self.from != self.to {
            if self.has_same_content() {
                header.extend(b"similarity index 100%\n");
            }
            let (from, to) = (quoted("", self.from), quoted("", self.to));
            header.extend([b"rename from ", &from[..], b"\nrename to ", &to, b"\n"].concat());
        }
        header
    }
}

/// Git shows the link to a submodule as one line of text.
fn shown_text(file: Option<FileEntry>, content: &[u8]) -> Cow<'_, [u8]> {
    match file.map(|file| file.mode) {
        Some(Mode::Gitlink) => [b"Subproject commit ", content, b"\n"].concat().into(),
        _ => content.into(),
    }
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
fn write_hunks(patch: &mut Vec<u8>, old: &[u8], new: &[u8], changes: &[ChangedLines]) {
    let old_line_count = Lines::of(old).lines.count() as u32;
    let (mut old, mut new) = (Lines::of(old), Lines::of(new));
    for run in changes.chunk_by(|(one, _), (next, _)| next.start - one.end <= 2 * CONTEXT_LINES) {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let above = first.0.start.min(CONTEXT_LINES);
        let below = (old_line_count - last.0.end).min(CONTEXT_LINES);
        let old_range = first.0.start - above..last.0.end + below;
        let new_range = first.1.start - above..last.1.end + below;
        patch.extend(format!("@@ -{} +{} @@\n", numbers(&old_range), numbers(&new_range)).bytes());
        let mut shown_to = old_range.start;
        for (before, after) in run.iter().cloned() {
            old.write(patch, b' ', shown_to..before.start);
            shown_to = before.end;
            old.write(patch, b'-', before);
            new.write(patch, b'+', after);
        }
        old.write(patch, b' ', shown_to..old_range.end);
    }
}

/// Reads a text's lines in order, so that no index of them takes memory.
struct Lines<'a> {
    lines: std::slice::SplitInclusive<'a, u8, fn(&u8) -> bool>,
    next_number: u32,
}

impl<'a> Lines<'a> {
    fn of(text: &'a [u8]) -> Self {
        Lines { lines: text.split_inclusive(|byte| *byte == b'\n'), next_number: 0 }
    }

    /// Each range must start at or after the end of the one before.
    fn write(&mut self, patch: &mut Vec<u8>, sign: u8, range: Range<u32>) {
        let lines = self.lines.by_ref().take((range.end - self.next_number) as usize);
        for line in lines.skip((range.start - self.next_number) as usize) {
            patch.push(sign);
            patch.extend(line);
            if !line.ends_with(b"\n") {
                patch.extend(b"\n\\ No newline at end of file\n");
            }
        }
        self.next_number = range.end;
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
