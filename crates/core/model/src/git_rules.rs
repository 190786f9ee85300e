//! What Git can hold and check out.
//!
//! History is never rewritten, so one file that Git rejects would spoil every later export. A new
//! land must follow these rules. They are not part of [`RepoPath`], because a history from before
//! the rules existed must stay readable, and its files must stay deletable.

use crate::{InvalidPath, Mode, RepoPath};

/// The length of a Git commit id in a submodule link: a SHA-1 hash in hexadecimal.
pub const GIT_COMMIT_ID_BYTES: usize = 40;

/// Linux takes paths of 4,096 bytes, including the NUL at their end.
const CHECKED_OUT_PATH_BYTES_MAX: usize = 4095;

/// A file whose text `git fsck` reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum CheckedByGit {
    /// `.gitmodules`.
    Modules,
    /// `.gitattributes`.
    Attributes,
}

/// A name that means something to Git, and the other spellings by which file systems know it.
struct SpecialName {
    name: &'static str,
    /// How NTFS starts the short name if the first four are taken. Git knows none for `.git`.
    hashed_stem: Option<&'static [u8]>,
}

const DOT_GIT: SpecialName = SpecialName { name: ".git", hashed_stem: None };
const MODULES: SpecialName = SpecialName { name: ".gitmodules", hashed_stem: Some(b"gi7eba") };
const ATTRIBUTES: SpecialName =
    SpecialName { name: ".gitattributes", hashed_stem: Some(b"gi7d29") };

const TAKEN_FOR_DOT_GIT: &str =
    "some file systems take one of its names for `.git`, so Git refuses it";
const LINKED_MODULES: &str = "Git refuses a symlink named `.gitmodules`, in any spelling";

impl SpecialName {
    fn is_spelt_as(&self, name: &[u8]) -> bool {
        self.matches_on_ntfs(name) || str::from_utf8(name).is_ok_and(|it| self.matches_on_hfs(it))
    }

    /// `git fsck` also takes a name to end where it stops being valid text.
    fn is_seen_by_fsck_in(&self, element: &[u8]) -> bool {
        let text = element.utf8_chunks().next().map_or("", |chunk| chunk.valid());
        self.matches_on_hfs(text.split(['\u{fffe}', '\u{ffff}']).next().unwrap_or_default())
            || element.split(|byte| *byte == b'\\').any(|name| self.matches_on_ntfs(name))
    }

    /// HFS+ ignores the letter case, and some invisible characters.
    fn matches_on_hfs(&self, name: &str) -> bool {
        let is_visible = |it: &char| !matches!(*it as u32, 0x200c..=0x200f | 0x202a..=0x202e | 0x206a..=0x206f | 0xfeff);
        name.chars().filter(is_visible).map(|it| it.to_ascii_lowercase()).eq(self.name.chars())
    }

    /// NTFS ignores the letter case, the name of a stream after a colon, and dots and spaces at the
    /// end. It also gives a file a short name with a tilde.
    fn matches_on_ntfs(&self, name: &[u8]) -> bool {
        // This is only a shortcut for the names of almost all files.
        if !matches!(name.first(), Some(b'.' | b'g' | b'G' | b'~')) {
            return false;
        }
        let mut name = name.split(|byte| *byte == b':').next().unwrap_or_default();
        while let [rest @ .., b'.' | b' '] = name {
            name = rest;
        }
        let Some(tilde) = name.iter().position(|byte| *byte == b'~') else {
            return name.eq_ignore_ascii_case(self.name.as_bytes());
        };
        let (stem, number) = (&name[..tilde], &name[tilde + 1..]);
        let Some(hashed_stem) = self.hashed_stem else {
            return name.eq_ignore_ascii_case(b"git~1");
        };
        let is_plain = stem.eq_ignore_ascii_case(&self.name.as_bytes()[1..7])
            && matches!(number, [b'1'..=b'4']);
        let is_hashed = name.len() == 8
            && hashed_stem.get(..tilde).is_some_and(|start| stem.eq_ignore_ascii_case(start))
            && matches!(number, [b'1'..=b'9', ..])
            && number.iter().all(u8::is_ascii_digit);
        is_plain || is_hashed
    }
}

impl RepoPath {
    /// Fails if Git would refuse to check out a file of this mode at this path. Names that only
    /// Windows rejects, such as `con`, stay allowed, as they do in Git on Linux.
    ///
    /// A Git gateway leaves such files out of its trees. So this rule decides Git ids, and it can
    /// never change. New rules belong in [`Self::check_for_fsck`].
    pub fn check_for_git(&self, mode: Mode) -> Result<(), InvalidPath> {
        // NTFS takes a backslash for a separator, so Git also checks the name that follows one.
        for name in self.as_bytes().split(|byte| matches!(byte, b'/' | b'\\')) {
            if DOT_GIT.is_spelt_as(name) {
                return Err(InvalidPath::new(self.as_bytes(), TAKEN_FOR_DOT_GIT));
            }
            if mode == Mode::Symlink && MODULES.is_spelt_as(name) {
                return Err(InvalidPath::new(self.as_bytes(), LINKED_MODULES));
            }
        }
        Ok(())
    }

    /// Fails for the further paths that Git refuses, and tells whether `git fsck` reads the file's text.
    pub fn check_for_fsck(&self, mode: Mode) -> Result<Option<CheckedByGit>, InvalidPath> {
        let refuse = |reason| Err(InvalidPath::new(self.as_bytes(), reason));
        if self.as_bytes().len() > CHECKED_OUT_PATH_BYTES_MAX {
            return refuse("Git cannot check out a path of over 4,095 bytes");
        }
        let (mut elements, mut checked) = (self.elements().peekable(), None);
        while let Some(element) = elements.next() {
            if DOT_GIT.is_seen_by_fsck_in(element) {
                return refuse(TAKEN_FOR_DOT_GIT);
            }
            let kind = match [MODULES, ATTRIBUTES].map(|it| it.is_seen_by_fsck_in(element)) {
                [false, false] => continue,
                [true, false] => CheckedByGit::Modules,
                [false, true] => CheckedByGit::Attributes,
                [true, true] => {
                    return refuse("Git takes it for both `.gitmodules` and `.gitattributes`");
                }
            };
            if elements.peek().is_some() || mode == Mode::Gitlink {
                return refuse(
                    "Git refuses a folder or a submodule named `.gitmodules` or `.gitattributes`",
                );
            }
            if mode == Mode::Symlink && kind == CheckedByGit::Modules {
                return refuse(LINKED_MODULES);
            }
            checked = Some(kind).filter(|_| mode != Mode::Symlink);
        }
        Ok(checked)
    }
}

/// Whether the content of a submodule link is a commit id in the form that Git writes.
pub fn is_git_commit_id(content: &[u8]) -> bool {
    content.len() == GIT_COMMIT_ID_BYTES
        && content.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
        // Git reads an id of all zeros as "no object".
        && content.iter().any(|digit| *digit != b'0')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_that_linux_cannot_open_stays_readable_but_cannot_land() {
        let path = |bytes| RepoPath::new(format!("{:f<bytes$}", "d/".repeat(2000))).unwrap();
        assert!(path(4095).check_for_fsck(Mode::File).is_ok());
        assert!(path(4096).check_for_fsck(Mode::File).is_err());
    }

    /// Never change this hash. It records what `check_for_git` said at commit a0f6f1e about every
    /// name of up to four of these pieces, and existing Git ids depend on those verdicts.
    #[test]
    fn the_rule_that_decides_git_ids_never_changes() {
        let pieces = "|.|g|.git|.GiT|git|modules|gitmod|gi7eba|Gi7|~|~1|~4|~5|~0|1|234|000000| |:|\\|/|x\
            |\u{200c}|\u{202e}|\u{206a}|\u{2070}|\u{feff}|\u{ffff}|\u{130}";
        let pieces = Vec::from_iter(pieces.split('|').map(str::as_bytes).chain([&b"\xff"[..]]));
        let mut verdicts = Vec::new();
        for number in 0..pieces.len().pow(4) {
            let name = [0, 1, 2, 3].map(|at| pieces[number / pieces.len().pow(at) % pieces.len()]);
            let Ok(path) = RepoPath::new(name.concat()) else { continue };
            for mode in [Mode::File, Mode::Symlink] {
                verdicts.push(u8::from(path.check_for_git(mode).is_ok()));
            }
        }
        assert_eq!(&blake3::hash(&verdicts).to_hex()[..16], "ad179fc578479b14");
    }
}
