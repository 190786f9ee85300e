//! Whether Git would convert a file before it stores the file.
//!
//! Landing such a file as it is would publish what a filter was meant to encrypt, or leave every Git
//! clone with a change that it can neither commit nor discard.

use std::fmt;

use gix_filter::eol::Stats;
use trunkline_model::FileEntry;

/// Git LFS stores a pointer as it is. A pointer starts with this line, and is shorter than 1 KiB.
const LFS_POINTER_START: &[u8] = b"version https://git-lfs.github.com/spec/v1\n";
const LFS_POINTER_BYTES_MAX: u64 = 1023;

/// What Git would do to a file before it stored the file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum NeededConversion {
    /// Run the filter with this name.
    Filter(String),
    /// Undo the filter with this name, because the file has moved out of its reach.
    LeaveFilter(String),
    /// Convert from this encoding to UTF-8.
    Encoding(String),
    /// Shorten each `$Id: ...$` to `$Id$`.
    Ident,
    /// Replace CRLF with LF.
    LineEnds,
}

impl fmt::Display for NeededConversion {
    /// Completes a sentence that starts with the file's name.
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Filter(name) => write!(out, "must pass through the filter `{name}`"),
            Self::LeaveFilter(name) => {
                write!(out, "has moved out of the filter `{name}`, and is still in its form")
            }
            Self::Encoding(name) => write!(out, "must be stored as UTF-8, not as {name}"),
            Self::Ident => out.write_str("must be stored with `$Id$` for each `$Id: ...$`"),
            Self::LineEnds => out.write_str("must be stored with LF line ends, not CRLF"),
        }
    }
}

/// What Git does to CRLF when it stores a file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum LineEnds {
    #[default]
    Kept,
    Normalized,
    /// Normalized, unless the file looks binary, or its stored version has CRLF too.
    NormalizedInText,
}

/// The conversions that a file's attributes ask for.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Conversions {
    pub(super) filter: Option<String>,
    pub(super) encoding: Option<String>,
    pub(super) has_ident: bool,
    pub(super) line_ends: LineEnds,
}

impl Conversions {
    /// Whether Git stores every file as it is.
    pub fn is_empty(&self) -> bool {
        *self == Conversions::default()
    }

    /// The conversions that `done` does not make too.
    #[must_use]
    pub fn without(self, done: &Conversions) -> Conversions {
        Conversions {
            filter: self.filter.filter(|name| done.filter.as_ref() != Some(name)),
            encoding: self.encoding.filter(|_| done.encoding.is_none()),
            has_ident: self.has_ident && !done.has_ident,
            line_ends: if done.line_ends == LineEnds::Kept {
                self.line_ends
            } else {
                LineEnds::Kept
            },
        }
    }

    /// What `file`, which was stored under these conversions, lacks at a path that has `new` ones.
    /// Git would have moved the plain file, and nobody could read it in the filter's form.
    pub fn needed_to_leave(&self, new: &Conversions, file: &FileEntry) -> Option<NeededConversion> {
        let name = self.filter.as_ref().filter(|_| self.filter != new.filter)?;
        let is_plain = file.size == 0 || name == "lfs" && file.size > LFS_POINTER_BYTES_MAX;
        (!is_plain).then(|| NeededConversion::LeaveFilter(name.clone()))
    }

    /// The conversion that `file` lacks, if it is not in the form that Git stores. `old` is the version
    /// that it replaces. `read` passes each piece of a file to its second argument.
    pub fn needed_by<E>(
        &self,
        file: &FileEntry,
        old: Option<FileEntry>,
        read: impl Fn(&FileEntry, &mut dyn FnMut(&[u8])) -> Result<(), E>,
    ) -> Result<Option<NeededConversion>, E> {
        let whole = || {
            let mut bytes = Vec::new();
            read(file, &mut |piece| bytes.extend_from_slice(piece)).map(|()| bytes)
        };
        if let Some(name) = &self.filter {
            let is_pointer = name == "lfs"
                && file.size <= LFS_POINTER_BYTES_MAX
                && (file.size == 0 || whole()?.starts_with(LFS_POINTER_START));
            return Ok((!is_pointer).then(|| NeededConversion::Filter(name.clone())));
        }
        if self.encoding.is_some() || self.has_ident {
            let bytes = whole()?;
            // UTF-16 without a byte-order mark can be valid UTF-8, but has zero bytes.
            let is_utf8 = || str::from_utf8(&bytes).is_ok() && !bytes.contains(&0);
            if let Some(name) = self.encoding.as_ref().filter(|_| !is_utf8()) {
                return Ok(Some(NeededConversion::Encoding(name.clone())));
            }
            if self.has_ident && gix_filter::ident::undo(&bytes, &mut Vec::new()) == Ok(true) {
                return Ok(Some(NeededConversion::Ident));
            }
        }
        let is_text_with_crlf = |file: &FileEntry| {
            count_characters(file, &read).map(|found| found.crlf > 0 && !found.is_binary())
        };
        let would_lose_crlf = match self.line_ends {
            LineEnds::Kept => false,
            LineEnds::Normalized => count_characters(file, &read)?.crlf > 0,
            LineEnds::NormalizedInText => {
                is_text_with_crlf(file)? && !old.as_ref().map_or(Ok(false), is_text_with_crlf)?
            }
        };
        Ok(would_lose_crlf.then_some(NeededConversion::LineEnds))
    }
}

/// Reads the file a piece at a time, because `* text=auto` also matches the largest files.
fn count_characters<E>(
    file: &FileEntry,
    read: impl Fn(&FileEntry, &mut dyn FnMut(&[u8])) -> Result<(), E>,
) -> Result<Stats, E> {
    let (mut total, mut follows_cr) = (Stats::default(), false);
    read(file, &mut |piece| {
        let found = Stats::from_bytes(piece);
        let split_crlf = usize::from(follows_cr && piece.starts_with(b"\n"));
        total.crlf += found.crlf + split_crlf;
        total.lone_cr = total.lone_cr + found.lone_cr - split_crlf;
        total.null += found.null;
        total.printable += found.printable;
        total.non_printable += found.non_printable;
        follows_cr = piece.ends_with(b"\r");
    })?;
    Ok(total)
}
