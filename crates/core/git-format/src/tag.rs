//! Checks annotated Git tags, and derives the one that stands for a tag.
//!
//! The rules in this file decide the ids of tags, and so can never change.

use std::borrow::Cow;

use trunkline_model::{Tag, Timestamp};

use crate::commit::{person, take_line, time_of_person};
use crate::{GitId, Malformed};

/// Git appends a signature to the message. It starts at the last line that begins in one of these ways.
const SIGNATURE_STARTS: [&[u8]; 4] = [
    b"-----BEGIN PGP SIGNATURE-----",
    b"-----BEGIN PGP MESSAGE-----",
    b"-----BEGIN SIGNED MESSAGE-----",
    b"-----BEGIN SSH SIGNATURE-----",
];

/// An annotated tag of a commit that `git fsck --strict` accepts.
#[derive(Debug, Clone)]
pub struct GitTag<'a> {
    /// The commit that is tagged.
    pub commit: GitId,
    /// The `tag` and `tagger` lines.
    headers: &'a [u8],
    /// Without the signature.
    message: &'a [u8],
}

impl<'a> GitTag<'a> {
    /// Checks a tag. One malformed tag would break every later clone.
    pub fn parse(raw: &'a [u8]) -> Result<Self, Malformed> {
        let mut rest = raw;
        let commit = take_line(&mut rest, b"object ").and_then(GitId::from_hex);
        let commit = commit.ok_or("its `object` line is missing or malformed")?;
        if take_line(&mut rest, b"type ") != Some(b"commit") {
            return Err("it does not name a commit".into());
        }
        let headers = rest;
        take_line(&mut rest, b"tag ").filter(|name| !name.is_empty()).ok_or("it has no name")?;
        take_line(&mut rest, b"tagger ")
            .and_then(time_of_person)
            .ok_or("its `tagger` line is missing or malformed")?;
        let headers = &headers[..headers.len() - rest.len()];
        let body = match rest {
            _ if raw.contains(&0) => return Err("it contains NUL".into()),
            [] => rest,
            [b'\n', body @ ..] => body,
            _ => return Err("it has an unknown header".into()),
        };
        let starts_signature = |at: &usize| {
            (*at == 0 || body[at - 1] == b'\n')
                && SIGNATURE_STARTS.iter().any(|start| body[*at..].starts_with(start))
        };
        let message = &body[..(0..body.len()).rfind(starts_signature).unwrap_or(body.len())];
        Ok(GitTag { commit, headers, message })
    }

    /// The whole `tagger` line, with its date.
    pub fn tagger_line(&self) -> &'a [u8] {
        self.headers.split_inclusive(|byte| *byte == b'\n').next_back().unwrap_or_default()
    }

    /// The message without its signature. Bytes that are not UTF-8 are replaced.
    pub fn message(&self) -> Cow<'a, str> {
        String::from_utf8_lossy(self.message)
    }
}

/// The annotated tag that stands for `tag` in a repository where its land is `commit`. A tag without a
/// message has none, unless it came from Git as an annotated tag. A carried tag that is unsound is ignored.
pub fn derive(tag: &Tag, commit: GitId) -> Option<Vec<u8>> {
    let opening = format!("object {commit}\ntype commit\n");
    let carried = tag.git_tag.as_deref().and_then(|raw| GitTag::parse(raw).ok());
    match carried.filter(|carried| carried.message() == tag.message) {
        Some(carried) if carried.commit == commit => tag.git_tag.clone(),
        Some(carried) => {
            Some([opening.as_bytes(), carried.headers, b"\n", carried.message].concat())
        }
        None if tag.message.is_empty() => None,
        None => {
            let (name, tagger) = (&tag.name, person(&tag.created_by));
            let seconds = tag.time.clamp(Timestamp(0), Timestamp::MAX).0;
            let message = tag.message.replace('\0', "");
            let message = message.strip_suffix('\n').unwrap_or(&message);
            Some(
                format!("{opening}tag {name}\ntagger {tagger} {seconds} +0000\n\n{message}\n")
                    .into_bytes(),
            )
        }
    }
}

#[cfg(test)]
mod tests {
    use trunkline_model::Seq;

    use super::*;

    const HEADERS: &str = "type commit\ntag v1\ntagger Ada <a@b> 7 +0100\n";

    fn signed() -> String {
        format!("object {}\n{HEADERS}\nFix\n-----BEGIN PGP SIGNATURE-----\nabc\n", GitId([1; 20]))
    }

    fn derived(message: &str, raw: Option<&[u8]>, commit: u8) -> Option<Vec<u8>> {
        let tag = Tag {
            name: "v1".parse().unwrap(),
            at: Seq(1),
            branch: None,
            message: message.into(),
            created_by: "rita".into(),
            time: Timestamp(9),
            git_tag: raw.map(Vec::from),
        };
        derive(&tag, GitId([commit; 20]))
    }

    /// Never change these results.
    #[test]
    fn a_tag_keeps_its_bytes_on_its_own_commit_and_loses_its_signature_on_another() {
        let (signed, other) = (signed(), GitId([2; 20]));
        assert_eq!(derived("Fix\n", Some(signed.as_bytes()), 1).unwrap(), signed.as_bytes());
        assert_eq!(
            derived("Fix\n", Some(signed.as_bytes()), 2).unwrap(),
            format!("object {other}\n{HEADERS}\nFix\n").as_bytes()
        );
        let built =
            format!("object {other}\ntype commit\ntag v1\ntagger rita <> 9 +0000\n\nOther\n");
        assert_eq!(derived("Other", Some(signed.as_bytes()), 2).unwrap(), built.as_bytes());
        assert_eq!(derived("", None, 2), None);
    }

    #[test]
    fn no_cut_or_changed_byte_gives_a_malformed_tag() {
        let signed = signed().into_bytes();
        for (at, byte) in
            (0..signed.len()).flat_map(|at| [0, b'\n', b'<', 0xff].map(|byte| (at, byte)))
        {
            for raw in [signed[..at].to_vec(), [&signed[..at], &[byte], &signed[at + 1..]].concat()]
            {
                let tag = derived("Fix\n", Some(&raw), 1).unwrap();
                assert_eq!(GitTag::parse(&tag).unwrap().commit, GitId([1; 20]));
            }
        }
    }
}
