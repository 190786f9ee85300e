//! Requests and answers for searching the files of a revision.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{ChangesetId, RepoPath, Revision, Selection, Seq, codec};

/// What to look for, and in which files. The options are those of ripgrep.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct SearchQuery {
    /// A regular expression, which is matched against each line.
    #[n(0)]
    pub pattern: String,
    /// Whether letters match in either case.
    #[n(1)]
    pub ignores_case: bool,
    /// Whether the pattern is plain text.
    #[n(2)]
    pub is_literal: bool,
    /// Whether a match must not be a part of a longer word.
    #[n(3)]
    pub is_word: bool,
    /// Whether to give the matching files without their lines.
    #[n(4)]
    pub names_only: bool,
    /// How many lines to give before and after each matching line.
    #[n(5)]
    pub context_lines: u32,
    /// The files and folders to search.
    #[n(6)]
    pub selection: Selection,
    /// Globs that choose among the files beneath the selected folders. One that starts with `!` excludes.
    #[n(7)]
    pub globs: Vec<String>,
    /// The folder at which a glob with a `/` starts.
    #[n(8)]
    pub glob_folder: RepoPath,
}

impl SearchQuery {
    /// A search of all files, with no option.
    pub fn new(pattern: impl Into<String>) -> Self {
        SearchQuery {
            pattern: pattern.into(),
            ignores_case: false,
            is_literal: false,
            is_word: false,
            names_only: false,
            context_lines: 0,
            selection: Selection::everything(),
            globs: Vec::new(),
            glob_folder: RepoPath::root(),
        }
    }
}

/// Asks for one page of a search.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct SearchRequest {
    /// What to look for.
    #[n(0)]
    pub query: SearchQuery,
    /// The revision to search.
    #[n(1)]
    pub at: Revision,
    /// The last page's `next`, or the default for the first page.
    #[n(2)]
    pub after: SearchCursor,
    /// The most lines that the page may have, or files if only names are asked for.
    #[n(3)]
    pub limit: u32,
    /// The first node that gets the request fills this in, which saves the search node a call.
    #[n(4)]
    pub position: Option<RevisionPosition>,
}

impl SearchRequest {
    /// Asks for a first page that is as long as the node allows.
    pub fn new(query: SearchQuery, at: Revision) -> Self {
        SearchRequest { query, at, after: SearchCursor::default(), limit: u32::MAX, position: None }
    }
}

/// Where a revision lies in the history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct RevisionPosition {
    /// The land under the revision's number.
    #[n(0)]
    pub land: ChangesetId,
    /// A trunk number whose files are mostly the same.
    #[n(1)]
    pub near: Seq,
}

/// How far a search has come. It means the same to every search node.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct SearchCursor {
    /// The files up to and including this path are done.
    #[n(0)]
    pub done_through: RepoPath,
    /// A later file whose lines have been given up to and including this line number.
    #[n(1)]
    pub unfinished: Option<(RepoPath, u64)>,
}

/// A part of a search's result, in path order.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct SearchPage {
    /// The land under the number that was searched.
    #[n(0)]
    pub land: ChangesetId,
    /// There may be none although more follow. One file's lines may go on in the next page.
    #[n(1)]
    pub files: Vec<MatchedFile>,
    /// The cursor for the next page, or `None` if the search is complete.
    #[n(2)]
    pub next: Option<SearchCursor>,
    /// The first few of this page's files that could not be searched, because they are purged. They are
    /// named whatever the pattern is, so that the answer confirms no guess at a secret.
    #[n(3)]
    pub purged: Option<Vec<RepoPath>>,
}

/// A file in which the pattern matches.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct MatchedFile {
    /// The file's path.
    #[n(0)]
    pub path: RepoPath,
    /// The matching lines and their context. There are none if only names were asked for.
    #[n(1)]
    pub lines: Vec<FoundLine>,
}

/// A line that matches, or that is near one that does.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct FoundLine {
    /// Counted from 1.
    #[n(0)]
    pub number: u64,
    /// Without the final `\n`. UTF-16 has become UTF-8, and other bytes are as in the file.
    #[cbor(n(1), with = "codec::foreign")]
    pub text: Bytes,
    /// Whether the line is only near a match.
    #[n(2)]
    pub is_context: bool,
    /// The start and the end of the first few matches in `text`, for highlighting.
    #[n(3)]
    pub spans: Vec<[u32; 2]>,
}

impl FoundLine {
    /// The text in pieces, each with whether it is a match.
    pub fn pieces(&self) -> Vec<(&[u8], bool)> {
        let (mut pieces, mut done) = (Vec::new(), 0);
        for [start, end] in self.spans.iter().map(|span| span.map(|offset| offset as usize)) {
            if let Some((before, found)) = self.text.get(done..start).zip(self.text.get(start..end))
            {
                pieces.extend([(before, false), (found, true)]);
                done = end;
            }
        }
        pieces.push((&self.text[done..], false));
        pieces
    }
}
