//! The key `refuse_content`: regular expressions that no written file may match.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use quick_cache::sync::Cache;
use regex::bytes::{Regex, RegexBuilder};
use serde::Deserialize;
use trunkline_model::{ChangeId, Content, FileEntry, Object, ObjectId, RepoPath};
use trunkline_protocol::{Error, Need, NeedKind, NewChangeset};

use crate::limits::{COMPILED_PATTERN_BYTES_MAX, COMPILED_PATTERNS_MAX, MATCH_OVERLAP_BYTES};
use crate::{Exemptions, Governed, Policies, TouchedFile, paths_need};

static COMPILED: LazyLock<Cache<Arc<str>, Arc<Regex>>> =
    LazyLock::new(|| Cache::new(COMPILED_PATTERNS_MAX));

/// One well-formed item of `refuse_content`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct ContentPattern(Arc<str>);

impl TryFrom<String> for ContentPattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let pattern = ContentPattern(text.as_str().into());
        let mistake = match pattern.compiled() {
            Ok(regex) if regex.is_match(b"") => "it matches an empty text".to_owned(),
            Ok(_) => return Ok(pattern),
            Err(cause) => cause.to_string().lines().last().unwrap_or_default().to_owned(),
        };
        Err(format!("`refuse_content` cannot use the regular expression {text:.80?} ({mistake})"))
    }
}

impl ContentPattern {
    /// The pattern as the policy has it.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    fn compiled(&self) -> Result<Arc<Regex>, regex::Error> {
        COMPILED.get_or_insert_with(&self.0, || {
            // Without Unicode, `.` and negated classes also match in a file that is not UTF-8.
            let mut builder = RegexBuilder::new(&self.0);
            builder.unicode(false).multi_line(true).crlf(true);
            builder.size_limit(COMPILED_PATTERN_BYTES_MAX);
            builder.dfa_size_limit(COMPILED_PATTERN_BYTES_MAX).build().map(Arc::new)
        })
    }
}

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
    /// The end of the earlier pieces. This is `None` before the first piece.
    tail: Option<Vec<u8>>,
    /// Where a search of `tail` starts. The byte before only tells `^` and `\b` what precedes.
    start: usize,
}

impl ContentScan {
    /// Takes the file's next piece, and gives a pattern that the file matches.
    pub fn find<'p>(
        &mut self,
        patterns: &'p [ContentPattern],
        mut piece: &[u8],
        is_last: bool,
    ) -> Option<&'p ContentPattern> {
        if self.tail.is_none() {
            let ([0xff, 0xfe, text @ ..]
            | [0xfe, 0xff, text @ ..]
            | [0xef, 0xbb, 0xbf, text @ ..]
            | text) = piece;
            piece = text;
        }
        let mut text = self.tail.take().unwrap_or_default();
        text.extend_from_slice(piece);
        // Without these bytes, CRLF reads as LF, and ASCII characters in UTF-16 read as they do in UTF-8.
        let plain = (text.contains(&0) || text.contains(&b'\r')).then(|| {
            let (before, searched) = text.split_at(self.start);
            let kept = searched.iter().filter(|byte| !matches!(byte, 0 | b'\r'));
            // The byte before may be half of a letter.
            let before = before.iter().map(|byte| if *byte == 0 { &b'_' } else { byte });
            Vec::from_iter(before.chain(kept).copied())
        });
        let kept_from = text.len().saturating_sub(MATCH_OVERLAP_BYTES + 1);
        let found = patterns.iter().find(|pattern| {
            let regex = pattern.compiled().expect("it compiled when it was parsed");
            plain.iter().chain([&text]).any(|text| {
                // A match that ends with the piece may rely on `$`, so the next piece decides.
                let is_certain = |found: regex::bytes::Match| {
                    is_last || found.end() < text.len() || found.len() > MATCH_OVERLAP_BYTES
                };
                regex.find_at(text, self.start).is_some_and(is_certain)
            })
        });
        self.start |= usize::from(kept_from > 0);
        self.tail = Some(if is_last { Vec::new() } else { text[kept_from..].to_vec() });
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn matches(pattern: &str, pieces: &[&[u8]]) -> bool {
        let (patterns, mut scan) =
            ([pattern.to_owned().try_into().unwrap()], ContentScan::default());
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
    fn a_useless_pattern_is_refused() {
        for text in ["", "a*", "(", r"(\w{999}){999}"] {
            assert!(ContentPattern::try_from(text.to_owned()).is_err(), "{text}");
        }
    }
}
