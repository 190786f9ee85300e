//! Checks Git commits, and derives the commit that stands for a land.
//!
//! The rules in this file decide commit ids, and so can never change.

use std::borrow::Cow;

use trunkline_model::{Extensions, Header, Timestamp};

use crate::{GitId, GitKind, Malformed};

/// The longest commit that a land may carry. It is far above any real commit with its signature.
pub const COMMIT_BYTES_MAX: usize = 128 << 10;

/// These headers are signatures over the old tree and parents, or belong to a lost second parent.
const HEADERS_DROPPED_ON_REBASE: [&[u8]; 3] = [b"gpgsig", b"gpgsig-sha256", b"mergetag"];
/// These headers may not follow the committer. `jj:trees` marks a Jujutsu commit with conflicts, and
/// names trees that the trunk does not have.
const HEADERS_REFUSED: [&[u8]; 5] = [b"tree", b"parent", b"author", b"committer", b"jj:trees"];

/// A commit that `git fsck --strict` accepts.
#[derive(Debug, Clone)]
pub struct GitCommit<'a> {
    /// The root folder.
    pub tree: GitId,
    /// The parents, in order.
    pub parents: Vec<GitId>,
    /// The committer's time.
    pub time: Timestamp,
    /// The `author` and `committer` lines.
    people: &'a [u8],
    /// Each further header's name, and all of its lines.
    other_headers: Vec<(&'a [u8], &'a [u8])>,
    /// The empty line and the message, or nothing.
    body: &'a [u8],
}

impl<'a> GitCommit<'a> {
    /// Checks a commit as `git fsck --strict` does. It also refuses some headers that Git ignores,
    /// because other clients fail on them, and one such commit would break every later clone.
    pub fn parse(raw: &'a [u8]) -> Result<Self, Malformed> {
        if raw.contains(&0) {
            return Err("it contains NUL".into());
        }
        let mut rest = raw;
        let tree = take_line(&mut rest, b"tree ").and_then(GitId::from_hex);
        let tree = tree.ok_or("its `tree` line is missing or malformed")?;
        let mut parents = Vec::new();
        while let Some(parent) = take_line(&mut rest, b"parent ") {
            parents.push(GitId::from_hex(parent).ok_or("a `parent` line is malformed")?);
        }
        let people = rest;
        let author_time = take_line(&mut rest, b"author ").and_then(time_of_person);
        author_time.ok_or("its `author` line is missing or malformed")?;
        let time = take_line(&mut rest, b"committer ").and_then(time_of_person);
        let time = time.ok_or("its `committer` line is missing or malformed")?;
        let people = &people[..people.len() - rest.len()];

        let mut other_headers = Vec::new();
        while rest.first().is_some_and(|byte| *byte != b'\n') {
            let start = rest;
            let line = take_line(&mut rest, b"").ok_or("its last header has no end")?;
            let name = line.iter().position(|byte| *byte == b' ').map(|end| &line[..end]);
            let name = name.filter(|name| !name.is_empty() && name.len() + 1 < line.len());
            let name = name.ok_or("a header lacks its name or its value")?;
            if HEADERS_REFUSED.contains(&name) || name == b"mergetag" && parents.len() < 2 {
                return Err(Malformed(format!("it has a stray `{}` header", name.escape_ascii())));
            }
            while take_line(&mut rest, b" ").is_some() {}
            other_headers.push((name, &start[..start.len() - rest.len()]));
        }
        Ok(GitCommit { tree, parents, time, people, other_headers, body: rest })
    }

    /// Checks a commit that a land carries beside `message`. Git users and Trunkline's users must
    /// read the same message.
    pub fn parse_for_land(raw: &'a [u8], message: &str) -> Result<Self, Malformed> {
        if raw.len() > COMMIT_BYTES_MAX {
            return Err(Malformed(format!("it has over {} KiB", COMMIT_BYTES_MAX >> 10)));
        }
        let commit = GitCommit::parse(raw)?;
        if commit.message() != message {
            return Err("its message differs from the message of the change".into());
        }
        Ok(commit)
    }

    /// The message. Bytes that are not UTF-8 are replaced.
    pub fn message(&self) -> Cow<'a, str> {
        String::from_utf8_lossy(self.body.get(1..).unwrap_or_default())
    }

    /// The author's name and address, if they are in UTF-8.
    pub fn author(&self) -> Option<(&'a str, &'a str)> {
        let line = take_line(&mut { self.people }, b"author ")?;
        let (name, rest) = str::from_utf8(line).ok()?.split_once(" <")?;
        Some((name, rest.split_once('>')?.0))
    }

    /// The value of a single-line header, such as Jujutsu's `change-id`.
    pub fn header(&self, name: &[u8]) -> Option<&'a [u8]> {
        let (_, lines) = self.other_headers.iter().find(|(own, _)| *own == name)?;
        Some(lines[name.len()..].trim_ascii())
    }

    fn rebased(&self, tree: GitId, parent: Option<GitId>) -> Vec<u8> {
        let mut bytes = opening_lines(tree, parent).into_bytes();
        bytes.extend(self.people);
        for (name, lines) in &self.other_headers {
            if !HEADERS_DROPPED_ON_REBASE.contains(name) {
                bytes.extend(*lines);
            }
        }
        bytes.extend(self.body);
        bytes
    }
}

/// If `rest` starts with a whole line that has this prefix, takes the line and returns its remainder.
pub(crate) fn take_line<'a>(rest: &mut &'a [u8], prefix: &[u8]) -> Option<&'a [u8]> {
    let line = rest.strip_prefix(prefix)?;
    let end = line.iter().position(|byte| *byte == b'\n')?;
    *rest = &line[end + 1..];
    Some(&line[..end])
}

/// Checks `Name <address> SECONDS +HHMM`, and returns the seconds.
pub(crate) fn time_of_person(line: &[u8]) -> Option<Timestamp> {
    let is_bracket = |byte: &u8| matches!(byte, b'<' | b'>');
    let open = line.iter().position(is_bracket)?;
    let close = open + 1 + line[open + 1..].iter().position(is_bracket)?;
    let date = str::from_utf8(line[close..].strip_prefix(b"> ")?).ok()?;
    let (digits, zone) = date.split_once(' ')?;
    let time = Timestamp(digits.parse().ok()?);
    let zone = zone.strip_prefix(['+', '-'])?;
    let is_sound = line[..=open].ends_with(b" <")
        && (Timestamp(0)..=Timestamp::MAX).contains(&time)
        && time.0.to_string() == digits
        && zone.len() == 4
        && zone.bytes().all(|digit| digit.is_ascii_digit());
    is_sound.then_some(time)
}

fn opening_lines(tree: GitId, parent: Option<GitId>) -> String {
    match parent {
        Some(parent) => format!("tree {tree}\nparent {parent}\n"),
        None => format!("tree {tree}\n"),
    }
}

/// `Name <address>`, from an imported author or from the bare name on a token.
pub fn person(author: &str) -> String {
    let (name, address) = author.split_once('<').unwrap_or((author, ""));
    let plain = |text: &str| text.replace(['<', '>', '\n', '\0'], "").trim_ascii().to_owned();
    let name = Some(plain(name)).filter(|name| !name.is_empty());
    format!("{} <{}>", name.as_deref().unwrap_or("unknown"), plain(address))
}

/// The name in `Name <address>`.
pub fn name_of_person(person: &str) -> &str {
    person.split_once(" <").map_or(person, |(name, _)| name)
}

/// Whether the land holds one part of an imported commit that later lands complete. The trunk's
/// repository has no commit for such a land, so the completed commit can keep its parent and its id.
pub fn is_unfinished_import(header: &Header) -> bool {
    let part = header.change_id.as_str().strip_prefix("git:").and_then(|it| it.split_once(':'));
    part.is_some_and(|(commit, number)| {
        GitId::from_hex(commit.as_bytes()).is_some()
            && number.bytes().all(|digit| digit.is_ascii_digit())
    })
}

/// Whether a repository may hold commits whose parents it lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MissingParents {
    /// An imported merge keeps its id. Clones end at that merge.
    Allowed,
    /// A merge loses its other parents, so every clone has the whole history.
    Refused,
}

/// The commit that stands for a land.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DerivedCommit {
    /// The commit's id.
    pub id: GitId,
    /// The commit itself.
    pub bytes: Vec<u8>,
    /// Whether it names a parent that the repository lacks. Clients must treat it as shallow.
    pub is_boundary: bool,
    /// The id of the pushed or imported commit, if the derived commit differs from it.
    pub original_id: Option<GitId>,
}

/// The commit for the land with this header, given the land's tree and the commit before it.
///
/// The header may hold anything: it can come from a backup, or from a server with other checks. A
/// carried commit that is unsound is ignored.
pub fn derive(
    header: &Header,
    tree: GitId,
    parent: Option<GitId>,
    missing_parents: MissingParents,
) -> DerivedCommit {
    let carried = header.extensions.get(Extensions::GIT_COMMIT).and_then(|raw| {
        let commit = GitCommit::parse_for_land(raw, &header.message).ok()?;
        Some((raw, commit, GitId::of(GitKind::Commit, raw).ok()?))
    });
    let new_commit = |bytes: Vec<u8>, original_id| DerivedCommit {
        id: GitId::of(GitKind::Commit, &bytes).unwrap_or_else(|collision| collision.safe_id),
        bytes,
        is_boundary: false,
        original_id,
    };
    let Some((raw, commit, id)) = carried else {
        return new_commit(from_header(header, tree, parent), None);
    };
    // Only an administrator's import can use this change id, so nobody else can cut off history.
    let may_be_boundary = missing_parents == MissingParents::Allowed
        && header.change_id.as_str() == format!("git:{id}")
        // The first commit of a shallow clone names a parent that was never imported.
        && (parent.is_none() || commit.parents.first() == parent.as_ref());
    let is_boundary = commit.parents != parent.as_slice();
    if commit.tree == tree && (!is_boundary || may_be_boundary) {
        return DerivedCommit { id, bytes: raw.to_vec(), is_boundary, original_id: None };
    }
    new_commit(commit.rebased(tree, parent), Some(id))
}

fn from_header(header: &Header, tree: GitId, parent: Option<GitId>) -> Vec<u8> {
    let (author, committer) = (person(&header.author), person(&header.landed_by));
    let seconds = header.time.clamp(Timestamp(0), Timestamp::MAX).0;
    let mut message = header.message.replace('\0', "");
    if !message.is_empty() && !message.ends_with('\n') {
        message.push('\n');
    }
    let people = format!("author {author} {seconds} +0000\ncommitter {committer} {seconds} +0000");
    format!("{}{people}\n\n{message}", opening_lines(tree, parent)).into_bytes()
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::{Command, Stdio};

    use trunkline_model::ChangeId;

    use super::*;

    const TREE: GitId = GitId([0x11; 20]);
    const PARENT: GitId = GitId([0x22; 20]);
    const OTHER: GitId = GitId([0x33; 20]);
    const PEOPLE: &str =
        "author Ada <ada@example.com> 1700000000 +0100\ncommitter Bo <> 1700000001 -0800\n";

    fn header(change_id: &str, raw: Option<&str>) -> Header {
        let mut extensions = Extensions::default();
        raw.iter().for_each(|raw| extensions.insert(Extensions::GIT_COMMIT, raw.as_bytes().into()));
        Header {
            change_id: ChangeId::new(change_id).unwrap(),
            author: "Ada <ada@example.com>".into(),
            landed_by: "admin".into(),
            time: Timestamp(1_700_000_000),
            message: "Fix it".into(),
            extensions,
        }
    }

    fn on_trunk(header: &Header) -> DerivedCommit {
        derive(header, TREE, Some(PARENT), MissingParents::Allowed)
    }

    /// Git's own verdict on a commit, and its id.
    fn id_from_git(raw: &[u8]) -> Option<GitId> {
        let mut git = Command::new("git");
        git.args(["hash-object", "-t", "commit", "--stdin"]).current_dir(std::env::temp_dir());
        let git = git.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut git = git.spawn().unwrap();
        git.stdin.take().unwrap().write_all(raw).unwrap();
        GitId::from_hex(git.wait_with_output().unwrap().stdout.trim_ascii())
    }

    /// Never change these samples. Every clone depends on them.
    #[test]
    fn derived_commits_never_change() {
        let opening = format!("tree {TREE}\nparent {PARENT}\n");
        let signed = format!(
            "tree {OTHER}\nparent {OTHER}\n{PEOPLE}change-id xyz\ngpgsig a\n b\n \nnote c\n d\n\nFix it"
        );
        let odd = Header {
            author: "<a>\n<b>".into(),
            time: Timestamp(-5),
            message: "a\0b".into(),
            ..header("c", None)
        };
        let samples = [
            (
                header("c", None),
                "author Ada <ada@example.com> 1700000000 +0000\n\
                 committer admin <> 1700000000 +0000\n\nFix it\n"
                    .to_owned(),
            ),
            (odd, "author unknown <ab> 0 +0000\ncommitter admin <> 0 +0000\n\nab\n".to_owned()),
            (header("c", Some(&signed)), format!("{PEOPLE}change-id xyz\nnote c\n d\n\nFix it")),
        ];
        for (header, rest) in samples {
            let commit = on_trunk(&header);
            assert_eq!(String::from_utf8_lossy(&commit.bytes), format!("{opening}{rest}"));
            assert_eq!(Some(commit.id), id_from_git(&commit.bytes));
        }
    }

    #[test]
    fn a_commit_that_fits_keeps_its_id_and_signature() {
        let raw = format!("tree {TREE}\nparent {PARENT}\n{PEOPLE}gpgsig a\n b\n\nFix it");
        assert_eq!(on_trunk(&header("c", Some(&raw))).bytes, raw.as_bytes());
    }

    #[test]
    fn only_an_import_on_the_trunk_keeps_a_missing_parent() {
        let raw = format!("tree {TREE}\nparent {PARENT}\nparent {OTHER}\n{PEOPLE}\nFix it");
        let id = GitId::of(GitKind::Commit, raw.as_bytes()).unwrap();
        let imported = header(&format!("git:{id}"), Some(&raw));
        assert_eq!((on_trunk(&imported).id, on_trunk(&imported).is_boundary), (id, true));
        assert!(derive(&imported, TREE, None, MissingParents::Allowed).is_boundary);
        for flattened in [
            on_trunk(&header("c", Some(&raw))),
            derive(&imported, TREE, Some(PARENT), MissingParents::Refused),
            derive(&imported, TREE, Some(OTHER), MissingParents::Allowed),
        ] {
            assert_eq!(GitCommit::parse(&flattened.bytes).unwrap().parents.len(), 1);
            assert_eq!((flattened.is_boundary, flattened.original_id), (false, Some(id)));
        }
    }

    #[test]
    fn an_unsound_carried_commit_is_ignored() {
        let sound = format!("tree {TREE}\nparent {PARENT}\n{PEOPLE}\nFix it");
        let edits = [
            ("Fix it", "Something else"),
            ("Ada <", "<"),
            ("Ada <", "Ada<"),
            ("Ada <", "A>a <"),
            ("<>", "<<>"),
            (" 1700000000", " 01700000000"),
            (" 1700000000", " -1"),
            (" 1700000000", " 99999999999999999999"),
            ("+0100", "+01"),
            ("Bo", "B\0"),
            ("committer", "author"),
            ("\n\n", "\nnovalue\n\n"),
            ("\n\n", "\n continued\n\n"),
            ("\n\n", "\nparent x\n\n"),
            ("\n\n", "\nmergetag x\n\n"),
            ("\n\n", "\njj:trees x\n\n"),
            ("\n\n", &format!("\nlong {}\n\n", "x".repeat(COMMIT_BYTES_MAX))),
        ];
        for (old, new) in edits {
            let hostile = header("c", Some(&sound.replacen(old, new, 1)));
            assert_eq!(on_trunk(&hostile), on_trunk(&header("c", None)), "{new:?}");
        }
    }

    #[test]
    fn git_accepts_every_damaged_commit_that_passes_here() {
        let sound = format!("tree {TREE}\nparent {PARENT}\n{PEOPLE}a b\n c\n\nx").into_bytes();
        let mut passed = 0;
        for at in 90..sound.len() {
            for byte in *b" \n<>0" {
                let mut raw = sound.clone();
                raw[at] = byte;
                if GitCommit::parse(&raw).is_ok() {
                    assert!(id_from_git(&raw).is_some(), "{}", raw.escape_ascii());
                    passed += 1;
                }
            }
        }
        assert!(passed > 50);
    }
}
