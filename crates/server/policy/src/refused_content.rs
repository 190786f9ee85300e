//! The key `refuse_content`: regular expressions that no written file may match.

use std::collections::BTreeSet;
use std::sync::Arc;

use trunkline_model::{ChangeId, Content, FileEntry, Object, ObjectId, RepoPath};
use trunkline_protocol::{Error, Need, NeedKind, NewChangeset};

use crate::limits::MATCH_OVERLAP_BYTES;
use crate::{ContentPattern, Exemptions, Governed, Policies, TouchedFile, paths_need};

impl<'a> Governed<'a> {
    /// Each written file that must not match some patterns, with those patterns. A `POLICY` file is
    /// exempt, because it spells the patterns out.
    pub fn refused_contents(&self) -> Vec<(&'a RepoPath, Arc<[ContentPattern]>)> {
        let mut bound = Vec::new();
        for rule in self.rules_in_use() {
            let patterns = self.chain(rule).flat_map(|policy| &policy.refuse_content).flatten();
            let patterns: Arc<[_]> = BTreeSet::from_iter(patterns).into_iter().cloned().collect();
            let files = rule.own_files.iter().filter(|file| {
                !patterns.is_empty() && file.size.is_some() && !file.path.is_policy_file()
            });
            bound.extend(files.map(|file| (&file.path, patterns.clone())));
        }
        bound
    }
}

/// A written file, with the patterns that it must not match.
#[derive(Clone)]
pub struct Suspect {
    change: ChangeId,
    /// Where the file is written.
    pub path: RepoPath,
    /// The file.
    pub file: FileEntry,
    /// Those of every policy above the file.
    pub patterns: Arc<[ContentPattern]>,
}

impl Policies {
    /// The files of a changeset that must be searched.
    pub fn suspects(&self, changeset: &NewChangeset) -> Vec<Suspect> {
        let changes = &changeset.changes;
        let files = Vec::from_iter(changes.iter().map(|change| {
            TouchedFile::new(change.path.clone(), change.file.map(|file| file.size))
        }));
        let exemptions =
            Exemptions { policy_files: true, imported_policies: changeset.is_imported() };
        let suspect = |(path, patterns): (&RepoPath, _)| {
            let file =
                changes[changes.binary_search_by(|change| change.path.cmp(path)).ok()?].file?;
            Some(Suspect {
                change: changeset.change_id.clone(),
                path: path.clone(),
                file,
                patterns,
            })
        };
        self.govern(&files, exemptions).refused_contents().into_iter().filter_map(suspect).collect()
    }
}

impl Suspect {
    /// Takes the file's next piece. The need names the pattern, because the text that matched must
    /// reach no log.
    pub fn search(&self, scan: &mut ContentScan, piece: &[u8], is_last: bool) -> Option<Need> {
        let pattern = scan.find(&self.patterns, piece, is_last)?.as_str();
        let what = format!("to hold nothing that matches `{pattern:.200}`");
        Some(paths_need(NeedKind::OtherContent, &self.change, [&self.path].into_iter(), &what))
    }

    /// The error for what [`Self::search`] has found.
    pub fn refusal(need: Need) -> Error {
        let advice = "the policy refuses a content; take it out of every commit that has it, and \
                      replace it if it is a secret";
        Error::policy(advice, vec![need])
    }

    /// A sender's search of the whole file. `read` gives each of the file's objects.
    pub fn check<E: From<Error>>(
        &self,
        read: impl Fn(ObjectId) -> Result<Object, E>,
    ) -> Result<(), E> {
        let check = |scan: &mut ContentScan, piece: &[u8], is_last| {
            self.search(scan, piece, is_last).map_or(Ok(()), |need| Err(Self::refusal(need).into()))
        };
        let named = read(self.file.content.into())?;
        let mut scan = ContentScan::default();
        let chunks = match self.file.open(named.unpack()).map_err(Error::from)? {
            Content::Whole(text) => return check(&mut scan, &text, true),
            Content::Chunked(list) => list.0,
        };
        for (chunk, number) in chunks.iter().zip(1..) {
            check(&mut scan, &read(chunk.blob)?.unpack().plain, number == chunks.len())?;
        }
        Ok(())
    }
}

/// Searches one file, which arrives in consecutive pieces.
#[derive(Debug, Clone, Default)]
pub struct ContentScan {
    /// The last byte of the earlier pieces.
    last_byte: Option<u8>,
    /// One for each of the [`FORMS`].
    windows: [Window; FORMS.len()],
}

/// The forms in which a file is searched. Each tells from a byte and the one before it whether it stays.
const FORMS: [fn(u8, Option<u8>) -> bool; 3] = [
    |_, _| true,
    // CRLF reads as LF, and ASCII characters in UTF-16 or UTF-32 read as they do in UTF-8.
    |byte, _| !matches!(byte, 0 | b'\r'),
    // Likewise for UTF-16, but the zeros between two strings of a binary file still part them.
    |byte, before| byte != b'\r' && (byte != 0 || before == Some(0)),
];

/// The end of one form of a file, as far as the file has arrived.
#[derive(Debug, Clone, Default, PartialEq)]
struct Window {
    text: Vec<u8>,
    /// Where a search starts. The byte before only tells `^` and `\b` what precedes.
    start: usize,
}

impl Window {
    fn matches(&self, regex: &regex::bytes::Regex, is_last: bool) -> bool {
        // A match that ends with the piece may rely on `$`, so the next piece decides.
        regex.find_at(&self.text, self.start).is_some_and(|found| {
            is_last || found.end() < self.text.len() || found.len() > MATCH_OVERLAP_BYTES
        })
    }

    fn keep_overlap(&mut self) {
        let kept_from = self.text.len().saturating_sub(MATCH_OVERLAP_BYTES + 1);
        self.start |= usize::from(kept_from > 0);
        self.text = self.text[kept_from..].to_vec();
    }
}

impl ContentScan {
    /// Takes the file's next piece, and gives a pattern that the file matches.
    pub fn find<'p>(
        &mut self,
        patterns: &'p [ContentPattern],
        mut piece: &[u8],
        is_last: bool,
    ) -> Option<&'p ContentPattern> {
        if self.last_byte.is_none() {
            let ([0xff, 0xfe, text @ ..]
            | [0xfe, 0xff, text @ ..]
            | [0xef, 0xbb, 0xbf, text @ ..]
            | text) = piece;
            piece = text;
        }
        let is_plain = !piece.contains(&0) && !piece.contains(&b'\r');
        // All forms of a small text file are equal.
        let is_whole = is_last && self.last_byte.is_none();
        let windows = &mut self.windows[..if is_plain && is_whole { 1 } else { FORMS.len() }];
        for (window, stays) in windows.iter_mut().zip(FORMS) {
            let mut before = self.last_byte;
            match is_plain {
                true => window.text.extend_from_slice(piece),
                false => {
                    window.text.extend(piece.iter().filter(|&&it| stays(it, before.replace(it))))
                }
            }
        }
        let mut distinct = Vec::from_iter(windows.iter());
        distinct.dedup();
        let found = patterns.iter().find(|pattern| {
            let regex = pattern.compiled().expect("it compiled when it was parsed");
            distinct.iter().any(|window| window.matches(&regex, is_last))
        });
        if !is_last {
            windows.iter_mut().for_each(Window::keep_overlap);
            self.last_byte = piece.last().copied().or(self.last_byte);
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn matches(pattern: &str, pieces: &[&[u8]]) -> bool {
        let (patterns, mut scan) = ([pattern.to_owned().into()], ContentScan::default());
        let mut numbered = pieces.iter().zip(1..);
        numbered
            .any(|(piece, number)| scan.find(&patterns, piece, number == pieces.len()).is_some())
    }

    #[test]
    fn the_place_of_a_cut_changes_nothing() {
        for (line, is_secret) in
            [("\nkey=12\r\n", true), ("\nkey=12x\n", false), ("akey=12\n", false)]
        {
            let padding = "x".repeat(MATCH_OVERLAP_BYTES);
            let text = format!("{padding}{line}{padding}more").into_bytes();
            for cut in (0..=line.len() + 1).flat_map(|at| [1, 2].map(|n| n * padding.len() + at)) {
                assert_eq!(
                    matches(r"^key=\d+$", &[&text[..cut], &text[cut..]]),
                    is_secret,
                    "{cut}"
                );
            }
        }
    }

    #[test]
    fn a_file_matches_however_it_was_saved() {
        let saved: [&[u8]; 4] =
            [b"\xef\xbb\xbfk=1", b"\xff\xfek\0=\x001\0", b"\xfe\xff\0k\0=\x001", b"k\xe91\r\n"];
        assert!(saved.iter().all(|text| matches("^k.1$", &[text])));
        let saved: [&[u8]; 3] = [b"a\nb", b"a\r\nb\r\n", b"a\0\r\0\n\0b\0"];
        assert!(saved.iter().all(|text| matches(r"^a\nb$", &[text])));
        assert!(matches(r"a\r\n\x00", &[b"a\r\n\0"]));
    }

    #[test]
    fn zeros_around_a_key_in_utf_16_do_not_hide_it() {
        let wide = |text: &str| Vec::from_iter(text.bytes().flat_map(|byte| [byte, 0]));
        for (neighbour, zeros) in [("", 2 * MATCH_OVERLAP_BYTES), ("word", 2), ("word", 70_000)] {
            let text = [wide(neighbour), wide("KEY12"), wide(neighbour)].join(&vec![0; zeros][..]);
            for cut in (zeros..zeros + 20).chain([text.len() - 1]) {
                let pieces = [&text[..cut], &text[cut..]];
                assert!(matches(r"\bKEY\d\d\b", &pieces), "{zeros} zeros, cut at {cut}");
            }
        }
    }

    #[test]
    fn the_case_of_any_letter_can_be_ignored() {
        assert!(matches("(?i)nur für д+.", &["NUR FÜR дД".as_bytes(), b"\xff"]));
        assert!(!matches("für", &["fÜr".as_bytes()]));
        assert!(matches(r"(?i)f\xfcr", &[b"F\xfcR"]));
    }

    #[test]
    fn a_backspace_in_a_stored_pattern_is_the_word_boundary_that_was_typed() {
        assert!(matches("\u{8}KEY\u{8}", &[b"a KEY\n"]));
        assert!(!matches("\u{8}KEY\u{8}", &[b"MONKEY\n"]));
    }

    #[test]
    fn a_useless_pattern_is_refused() {
        for text in ["", "a*", "(", r"(\w{999}){999}"] {
            assert!(ContentPattern::from(text.to_owned()).check().is_err(), "{text}");
        }
    }
}
