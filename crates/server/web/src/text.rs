//! Bytes and numbers as text that is honest to the eye. Escaping for HTML is left to `maud`.

use std::fmt::Write;
use std::time::{Duration, UNIX_EPOCH};

use trunkline_model::{RefName, RepoPath, Revision, Seq, Timestamp, is_deceptive};

pub(crate) const LINE_BYTES_MAX: usize = 1000;
/// The last second of the year 9999.
const TIME_MAX_S: u64 = 253_402_300_799;

/// Spells out bytes that are not UTF-8, control characters, and letters that deceive the eye.
pub(crate) fn name(bytes: &[u8]) -> String {
    let mut shown = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for letter in chunk.valid().chars() {
            if is_deceptive(letter) {
                shown.extend(letter.escape_default());
            } else {
                shown.push(letter);
            }
        }
        for byte in chunk.invalid() {
            let _ = write!(shown, "\\x{byte:02x}");
        }
    }
    shown
}

pub(crate) fn without_end(line: &[u8]) -> &[u8] {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    line.strip_suffix(b"\r").unwrap_or(line)
}

/// One line without its end, cut short if it is long.
pub(crate) fn line(bytes: &[u8]) -> String {
    let bytes = without_end(bytes);
    if bytes.len() <= LINE_BYTES_MAX {
        return name(bytes);
    }
    let starts_letter = |index: &usize| bytes[*index] & 0xc0 != 0x80;
    let end = (LINE_BYTES_MAX - 3..=LINE_BYTES_MAX).rfind(starts_letter).unwrap_or(LINE_BYTES_MAX);
    format!("{} … {} more", name(&bytes[..end]), size((bytes.len() - end) as u64))
}

/// With their ends, as blame counts them.
pub(crate) fn lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    bytes.split_inclusive(|byte| *byte == b'\n')
}

/// The first line of a message, or of a name.
pub(crate) fn subject(message: &str) -> String {
    line(lines(message.as_bytes()).next().unwrap_or_default())
}

/// What follows the last dot of a path, in lower case.
pub(crate) fn extension(path: &RepoPath) -> String {
    let path = name(path.as_bytes());
    path.rsplit_once('.').map_or("", |(_, extension)| extension).to_ascii_lowercase()
}

pub(crate) fn is_binary(bytes: &[u8]) -> bool {
    bytes[..bytes.len().min(8000)].contains(&0)
}

/// A revision as commands accept it. `branch` is the one that the page is about.
pub(crate) fn revision(at: impl Into<Revision>, branch: Option<&RefName>) -> String {
    let at = at.into();
    at.text_on(branch.filter(|_| at.stated_seq().is_some_and(Seq::is_on_branch)))
}

pub(crate) fn size(bytes: u64) -> String {
    let power = (bytes.max(1).ilog2() / 10).min(4);
    match ["B", "KiB", "MiB", "GiB", "TiB"][power as usize] {
        "B" => format!("{bytes} B"),
        unit => format!("{:.1} {unit}", bytes as f64 / (1u64 << (10 * power)) as f64),
    }
}

/// `1 file`, `50,000 files`.
pub(crate) fn count(count: u64, noun: &str) -> String {
    let digits = count.to_string();
    let groups = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
    format!("{} {noun}{}", Vec::from_iter(groups).join(","), if count == 1 { "" } else { "s" })
}

/// The day and the time of day, in UTC. An imported change may claim any time at all.
pub(crate) fn day_and_time(Timestamp(seconds): Timestamp) -> (String, String) {
    let Some(seconds) = u64::try_from(seconds).ok().filter(|it| *it <= TIME_MAX_S) else {
        return ("undated".to_owned(), String::new());
    };
    let text = humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(seconds)).to_string();
    (text[..10].to_owned(), text[11..19].to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_hidden_and_nothing_is_endless() {
        assert_eq!(name(b"caf\xe9\n\xe2\x80\xae\xc3\xa9"), r"caf\xe9\n\u{202e}é");
        assert_eq!(name("\u{200e}\u{200f}\u{61c}".as_bytes()), r"\u{200e}\u{200f}\u{61c}");
        assert!(line(format!("a{}", "é".repeat(5000)).as_bytes()).ends_with("é … 8.8 KiB more"));
        assert_eq!(count(1_234_567, "file"), "1,234,567 files");
        assert_eq!(day_and_time(Timestamp(TIME_MAX_S as i64)).0, "9999-12-31");
        for seconds in [i64::MIN, -1, i64::MAX] {
            assert_eq!(day_and_time(Timestamp(seconds)).0, "undated");
        }
    }
}
