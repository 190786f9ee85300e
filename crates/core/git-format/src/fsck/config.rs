//! Finds the settings of submodules in a text with the syntax of Git's configuration files.
//!
//! Git stops reading at a syntax error, and still judges the settings before that error. This reader
//! goes on after an error, so it finds every setting that any version of Git could find.

use std::rc::Rc;

use super::before_nul;

/// How much of a submodule's name a message shows.
const NAME_SHOWN_BYTES_MAX: usize = 100;

/// What is known about a submodule's name. It is worked out once, however many settings follow.
pub(super) struct Submodule {
    pub(super) shown: String,
    /// Git makes a folder with that name, which must not be empty or contain `..` as an element.
    pub(super) is_unsafe: bool,
    /// A NUL in a section's name hides the real keys from Git, which takes this one for all of them.
    forced_key: Option<Vec<u8>>,
}

impl Submodule {
    /// `section` is a section's name and its subsection, joined by a dot.
    fn of_section(section: &[u8]) -> Option<Self> {
        let mut name = before_nul(section).strip_prefix(b"submodule.")?;
        let mut forced_key = None;
        if section.contains(&0) {
            let dot = name.iter().rposition(|byte| *byte == b'.')?;
            forced_key = Some(name[dot + 1..].iter().copied().take(NAME_SHOWN_BYTES_MAX).collect());
            name = &name[..dot];
        }
        let mut elements = name.split(|byte| matches!(byte, b'/' | b'\\'));
        Some(Submodule {
            shown: String::from_utf8_lossy(&name[..name.len().min(NAME_SHOWN_BYTES_MAX)]).into(),
            is_unsafe: name.is_empty() || elements.any(|element| element == b".."),
            forced_key,
        })
    }
}

pub(super) struct Setting {
    pub(super) submodule: Rc<Submodule>,
    /// In lower case.
    pub(super) key: Vec<u8>,
    /// Empty if the key stands alone.
    pub(super) value: Vec<u8>,
}

pub(super) fn settings(text: &[u8]) -> impl Iterator<Item = Setting> {
    let (mut reader, mut submodule) = (Reader(text), None);
    std::iter::from_fn(move || {
        while let Some(first) = reader.0.first() {
            if first.is_ascii_alphabetic() {
                let key = reader.word(b"-");
                if let Some((value, submodule)) = reader.value().zip(submodule.clone()) {
                    let submodule: Rc<Submodule> = submodule;
                    let key = submodule.forced_key.clone().unwrap_or(key);
                    return Some(Setting { submodule, key, value });
                }
                continue;
            }
            match reader.next() {
                b'#' | b';' => reader.skip_line(),
                b'[' => {
                    submodule =
                        reader.section().and_then(|it| Submodule::of_section(&it)).map(Rc::new)
                }
                _ => {}
            }
        }
        None
    })
}

/// The text that has not been read.
struct Reader<'a>(&'a [u8]);

fn is_blank(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\r')
}

impl Reader<'_> {
    /// Both CRLF and the end of the text count as a newline.
    fn next(&mut self) -> u8 {
        let (byte, rest) = match self.0 {
            [] => (b'\n', self.0),
            [b'\r', b'\n', rest @ ..] => (b'\n', rest),
            [byte, rest @ ..] => (*byte, rest),
        };
        self.0 = rest;
        byte
    }

    fn next_after_blanks(&mut self) -> u8 {
        std::iter::repeat_with(|| self.next()).find(|byte| !is_blank(*byte)).unwrap_or(b'\n')
    }

    fn skip_line(&mut self) {
        while self.next() != b'\n' {}
    }

    /// Reads letters, digits and the bytes of `punctuation`, and gives them in lower case.
    fn word(&mut self, punctuation: &[u8]) -> Vec<u8> {
        let belongs = |byte: &&u8| byte.is_ascii_alphanumeric() || punctuation.contains(byte);
        let (word, rest) = self.0.split_at(self.0.iter().take_while(belongs).count());
        self.0 = rest;
        word.to_ascii_lowercase()
    }

    /// Reads `name]` or `name "subsection"]`.
    fn section(&mut self) -> Option<Vec<u8>> {
        let mut name = self.word(b"-.");
        match self.next_after_blanks() {
            b']' => return Some(name),
            b'"' => name.push(b'.'),
            _ => return None,
        }
        loop {
            let byte = match self.next() {
                b'"' => return (self.next() == b']').then_some(name),
                b'\\' => self.next(),
                byte => byte,
            };
            name.push(Some(byte).filter(|byte| *byte != b'\n')?);
        }
    }

    /// Reads what follows a key, up to the end of its line.
    fn value(&mut self) -> Option<Vec<u8>> {
        match self.next_after_blanks() {
            b'\n' => return Some(Vec::new()),
            b'=' => {}
            _ => return None,
        }
        // Blanks at either end count only inside quotes.
        let (mut value, mut kept_bytes, mut is_quoted) = (Vec::new(), 0, false);
        loop {
            match self.next() {
                b'\n' => break,
                b'#' | b';' if !is_quoted => {
                    self.skip_line();
                    break;
                }
                blank if is_blank(blank) && !is_quoted => {
                    value.extend(Some(blank).filter(|_| kept_bytes > 0));
                    continue;
                }
                b'"' => is_quoted = !is_quoted,
                b'\\' => match self.next() {
                    b'\n' => {}
                    b'n' => value.push(b'\n'),
                    b't' => value.push(b'\t'),
                    b'b' => value.push(8),
                    other => value.push(other),
                },
                other => value.push(other),
            }
            kept_bytes = value.len();
        }
        value.truncate(kept_bytes);
        Some(value)
    }
}
