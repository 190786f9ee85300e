//! The commands of a `git fast-import` stream.

use std::io::{self, Write};

use trunkline_git_format::GitId;
use trunkline_git_format::commit::person;
use trunkline_git_format::tag::{self, GitTag};
use trunkline_git_format::tree::EntryKind;
use trunkline_model::{FileEntry, Header, RefName, RepoPath, Tag};

/// Makes Git refuse a stream that was cut short, instead of importing a part of it.
pub(super) const START: &[u8] = b"feature done\n";
pub(super) const END: &[u8] = b"done\n";
const UTC_LINE_END: &[u8] = b"+0000\n";

/// Later commands can name the commit by its `mark`.
pub(super) fn commit(
    out: &mut impl Write,
    branch: &str,
    mark: u64,
    header: &Header,
) -> io::Result<()> {
    let (person, seconds) = (person(&header.author), header.time.0.max(0));
    let message = header.message.replace('\0', "");
    writeln!(
        out,
        "commit refs/heads/{branch}\nmark :{mark}\ncommitter {person} {seconds} +0000\ndata {}\n{message}",
        message.len()
    )
}

pub(super) fn branch(out: &mut impl Write, name: &RefName, mark: u64) -> io::Result<()> {
    writeln!(out, "reset refs/heads/{name}\nfrom :{mark}")
}

pub(super) fn tag(out: &mut impl Write, tag: &Tag, mark: u64) -> io::Result<()> {
    let name = &tag.name;
    let Some(annotation) = tag::derive(tag, GitId::ZERO) else {
        return writeln!(out, "reset refs/tags/{name}\nfrom :{mark}");
    };
    let annotation = GitTag::parse(&annotation).map_err(io::Error::other)?;
    writeln!(out, "tag {name}\nfrom :{mark}")?;
    // `git fsck` accepts any time zone of four digits, but `git fast-import` none beyond 14 hours.
    let line = annotation.tagger_line();
    let (start, zone) = line.split_at(line.len() - UTC_LINE_END.len());
    out.write_all(start)?;
    out.write_all(if zone[1..] > b"1400\n"[..] { UTC_LINE_END } else { zone })?;
    writeln!(out, "data {}\n{}", annotation.message().len(), annotation.message())
}

pub(super) fn delete(out: &mut impl Write, path: &RepoPath) -> io::Result<()> {
    writeln!(out, "D {}", quoted(path))
}

/// The file's bytes must follow.
pub(super) fn file(out: &mut impl Write, path: &RepoPath, entry: &FileEntry) -> io::Result<()> {
    writeln!(
        out,
        "M {} inline {}\ndata {}",
        EntryKind::File(entry.mode).octal(),
        quoted(path),
        entry.size
    )
}

pub(super) fn gitlink(out: &mut impl Write, path: &RepoPath, commit: &str) -> io::Result<()> {
    writeln!(out, "M 160000 {commit} {}", quoted(path))
}

fn quoted(path: &RepoPath) -> String {
    let escape = |&byte: &u8| match byte {
        b' '..=b'~' if byte != b'"' && byte != b'\\' => char::from(byte).to_string(),
        _ => format!("\\{byte:03o}"),
    };
    format!("\"{}\"", path.as_bytes().iter().map(escape).collect::<String>())
}
