//! The short sequences of bytes by which an index knows a file.

/// A few bytes in a row, with ASCII letters in lower case. The last byte is the lowest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Gram(pub u64);

impl Gram {
    /// What comes before any known text. No match holds a NUL byte, so that byte stands for "unknown".
    pub(crate) const UNKNOWN: Gram = Gram(0);
}

/// Which sequences count as grams. Files and patterns are both read through this, so they agree.
#[derive(Debug, Clone, Copy)]
pub(crate) enum GramKind {
    /// Any three bytes of a line.
    Trigram,
    /// Six bytes of a word. A large file has most trigrams of most identifiers, and few of these.
    WordPart,
}

impl GramKind {
    fn length(self) -> u32 {
        match self {
            GramKind::Trigram => 3,
            GramKind::WordPart => 6,
        }
    }

    /// The bytes that the next gram shares with this one.
    pub(crate) fn ending(self, gram: Gram) -> Gram {
        Gram(gram.0 & ((1 << (8 * (self.length() - 1))) - 1))
    }

    /// The gram that ends one byte further on.
    pub(crate) fn advance(self, gram: Gram, byte: u8) -> Gram {
        let belongs = match self {
            GramKind::Trigram => byte != b'\n' && byte != 0,
            GramKind::WordPart => byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii(),
        };
        let longer = Gram(self.ending(gram).0 << 8 | u64::from(byte.to_ascii_lowercase()));
        if belongs { longer } else { Gram::UNKNOWN }
    }

    /// Whether all of its bytes are known. Other grams are neither recorded nor required.
    pub(crate) fn is_complete(self, gram: Gram) -> bool {
        self.ending(gram) != gram
    }
}
