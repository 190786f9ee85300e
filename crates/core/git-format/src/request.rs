//! The requests that Git clients post: a fetch in protocol version 0 or 2, and a push.

use bytes::Bytes;
use trunkline_model::Timestamp;
use zlib_rs::{Inflate, InflateFlush, Status};

use crate::packet::{FLUSH, PacketReader};
use crate::{GitId, Malformed};

/// The most refs, and the most options, that one push may name.
const PUSH_LINES_MAX: usize = 1024;

/// A request to `git-upload-pack`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum UploadRequest {
    /// An empty request, with which Git tests its credentials before it sends a long one.
    Probe,
    /// Asks for the refs, in protocol version 2.
    ListRefs(ListRefs),
    /// Asks for objects.
    Fetch(Fetch),
}

/// The arguments of `ls-refs`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ListRefs {
    /// The client wants only refs that start with one of these, unless the list is empty.
    pub prefixes: Vec<String>,
    /// Whether to name the branch that `HEAD` points to.
    pub shows_symrefs: bool,
    /// Whether to name that branch even if it has no commit.
    pub shows_unborn: bool,
    /// Whether to name the commit of each annotated tag.
    pub shows_peeled: bool,
    /// Whether the client calls itself Git, and not a library.
    pub is_from_git: bool,
    /// The major and the minor number of Git's version, if the client has told them.
    pub git_version: Option<(u32, u32)>,
}

/// One round of a fetch. Over HTTP, each round repeats all that the server must know.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Fetch {
    /// The objects that the client asks for.
    pub wants: Vec<GitId>,
    /// Commits that the client has.
    pub haves: Vec<GitId>,
    /// Commits that the client has without their parents.
    pub shallows: Vec<GitId>,
    /// Where the client wants its history to end.
    pub deepen: Option<Deepen>,
    /// The objects that the client wants left out.
    pub filter: Filter,
    /// Whether the pack should also hold the annotated tags of its commits.
    pub includes_tags: bool,
    /// Whether the client has finished naming its commits.
    pub is_done: bool,
    /// Whether the server must not send a pack until the client is done.
    pub waits_for_done: bool,
    /// Whether the client is Git itself, and not a library. It is set only in protocol version 2.
    pub is_from_git: bool,
    /// Set in protocol version 0.
    pub version_0: Option<Version0>,
}

/// What differs between clients of protocol version 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Version0 {
    /// Whether the client takes an acknowledgement for each commit that both sides have.
    pub has_multi_ack: bool,
    /// Whether the pack travels in a band.
    pub has_side_band: bool,
    /// Whether the request ends after its wants, and so asks only where history will end.
    pub ends_after_wants: bool,
}

/// Where a shallow history ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Deepen {
    /// This many commits from each wanted commit.
    Depth(u64),
    /// This many commits beyond the client's present end.
    Relative(u64),
    /// At the last commit that is not older than this.
    Since(Timestamp),
}

impl Deepen {
    /// What `--unshallow` sends. It also covers the client's commits that the request does not want.
    pub const UNSHALLOW: Deepen = Deepen::Depth(0x7fff_ffff);
}

/// The filter of a partial clone. The default leaves nothing out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Filter {
    /// Blobs of this size or more are left out.
    pub blob_bytes_limit: u64,
    /// Trees and blobs at this depth or more are left out. The root tree has depth 0.
    pub depth_limit: u64,
}

impl Default for Filter {
    fn default() -> Self {
        Filter { blob_bytes_limit: u64::MAX, depth_limit: u64::MAX }
    }
}

impl Filter {
    fn parse(text: &str) -> Option<Self> {
        let mut filter = Filter::default();
        for part in text.strip_prefix("combine:").unwrap_or(text).split('+') {
            let (limit, value) = match part.split_once(':')? {
                ("blob", "none") => (&mut filter.blob_bytes_limit, "0"),
                ("blob", rest) => (&mut filter.blob_bytes_limit, rest.strip_prefix("limit=")?),
                ("tree", depth) => (&mut filter.depth_limit, depth),
                _ => return None,
            };
            let value = value.to_ascii_lowercase();
            let units = [('k', 10), ('m', 20), ('g', 30)];
            let scaled =
                units.iter().find_map(|(unit, bits)| Some((value.strip_suffix(*unit)?, *bits)));
            let (digits, bits) = scaled.unwrap_or((&value, 0));
            *limit = digits.parse::<u64>().ok()?.saturating_mul(1 << bits).min(*limit);
        }
        Some(filter)
    }
}

impl UploadRequest {
    /// Reads a request of either protocol version.
    pub fn parse(body: &[u8]) -> Result<Self, Malformed> {
        if body == FLUSH {
            return Ok(UploadRequest::Probe);
        }
        let mut packets = PacketReader { rest: body };
        if body.get(4..9) == Some(b"want ") {
            return parse_version_0(&mut packets).map(UploadRequest::Fetch);
        }
        let (mut command, mut git_version, mut fetch) = (None, None, Fetch::default());
        while let Some(line) = packets.line()? {
            fetch.is_from_git |= is_agent_of_git(line);
            git_version = version_of_git(line).or(git_version);
            command = line.strip_prefix(b"command=").or(command);
            if line.starts_with(b"object-format=") && line != b"object-format=sha1" {
                return Err("this server has only SHA-1 ids".into());
            }
        }
        let mut list =
            ListRefs { is_from_git: fetch.is_from_git, git_version, ..ListRefs::default() };
        let mut is_relative = false;
        while !packets.rest.is_empty()
            && let Some(line) = packets.line()?
        {
            match split_word(line)? {
                ("ref-prefix", prefix) => list.prefixes.push(prefix.to_owned()),
                ("symrefs", _) => list.shows_symrefs = true,
                ("unborn", _) => list.shows_unborn = true,
                ("deepen-relative", _) => is_relative = true,
                ("wait-for-done", _) => fetch.waits_for_done = true,
                ("include-tag", _) => fetch.includes_tags = true,
                ("peel", _) => list.shows_peeled = true,
                ("thin-pack" | "no-progress" | "ofs-delta", _) => {}
                (word, value) => fetch.add(word, value)?,
            }
        }
        match command {
            Some(b"ls-refs") => Ok(UploadRequest::ListRefs(list)),
            Some(b"fetch") => Ok(UploadRequest::Fetch(fetch.relative_if(is_relative))),
            _ => Err("this server knows only the commands `ls-refs` and `fetch`".into()),
        }
    }
}

fn version_of_git(capability: &[u8]) -> Option<(u32, u32)> {
    let mut numbers = str::from_utf8(capability).ok()?.strip_prefix("agent=git/")?.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}

fn parse_version_0(packets: &mut PacketReader<'_>) -> Result<Fetch, Malformed> {
    let (mut fetch, mut client, mut is_relative) = (Fetch::default(), Version0::default(), false);
    while let Some(line) = packets.line()? {
        let (word, rest) = split_word(line)?;
        let mut words = rest.split(' ');
        fetch.add(word, words.next().unwrap_or_default())?;
        for capability in words {
            client.has_multi_ack |= capability == "multi_ack_detailed";
            client.has_side_band |= capability == "side-band-64k";
            fetch.includes_tags |= capability == "include-tag";
            is_relative |= capability == "deepen-relative";
        }
    }
    client.ends_after_wants = packets.rest.is_empty();
    // Some libraries put a flush before `done`.
    while !packets.rest.is_empty() && !fetch.is_done {
        if let Some(line) = packets.line()? {
            let (word, value) = split_word(line)?;
            fetch.add(word, value)?;
        }
    }
    Ok(Fetch { version_0: Some(client), ..fetch.relative_if(is_relative) })
}

/// Some libraries also start their names with `git/`, but no version number follows.
fn is_agent_of_git(capability: &[u8]) -> bool {
    let version = capability.strip_prefix(b"agent=git/").and_then(<[u8]>::first);
    version.is_some_and(u8::is_ascii_digit)
}

impl Fetch {
    fn add(&mut self, word: &str, value: &str) -> Result<(), Malformed> {
        let not_a_number = |_| Malformed(format!("`{word}` needs a number"));
        match word {
            "want" => self.wants.push(parse_id(value)?),
            "have" => self.haves.push(parse_id(value)?),
            "shallow" => self.shallows.push(parse_id(value)?),
            "done" => self.is_done = true,
            "deepen" => {
                let depth = value.parse().map_err(not_a_number)?;
                self.deepen = (depth > 0).then_some(Deepen::Depth(depth));
            }
            "deepen-since" => {
                self.deepen = Some(Deepen::Since(Timestamp(value.parse().map_err(not_a_number)?)));
            }
            "deepen-not" => {
                return Err("this server cannot exclude a branch or a tag; use --depth".into());
            }
            "filter" => {
                let known = "this server knows only the filters blob:none, blob:limit=N and tree:N";
                self.filter = Filter::parse(value).ok_or(known)?;
            }
            _ => return Err(Malformed(format!("this server does not know {word:.40?}"))),
        }
        Ok(())
    }

    fn relative_if(self, is_relative: bool) -> Self {
        match self.deepen {
            Some(Deepen::Depth(depth)) if is_relative => {
                Fetch { deepen: Some(Deepen::Relative(depth)), ..self }
            }
            _ => self,
        }
    }
}

/// A request to `git-receive-pack`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Push {
    /// The refs to change. A request without any only tests the client's credentials.
    pub updates: Vec<RefUpdate>,
    /// The values of `git push -o`.
    pub options: Vec<String>,
    /// Whether the report travels in a band, beside messages for the user.
    pub has_side_band: bool,
    /// Whether all refs must change, or none.
    pub is_atomic: bool,
    /// The pack, not checked yet.
    pub pack: Bytes,
}

/// What a push asks of one ref.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RefUpdate {
    /// The ref's full name.
    pub name: String,
    /// The commit that the client believes the ref has, or zero.
    pub old: GitId,
    /// The pushed commit, or zero to delete the ref.
    pub new: GitId,
}

impl Push {
    /// Reads all but the pack.
    pub fn parse(body: &Bytes) -> Result<Self, Malformed> {
        let (mut packets, mut push) = (PacketReader { rest: body }, Push::default());
        let mut has_options = false;
        while let Some(line) = packets.line()? {
            let (old, rest) = split_word(line)?;
            if old == "shallow" {
                continue;
            }
            let (rest, capabilities) = rest.split_once('\0').unwrap_or((rest, ""));
            let (new, name) = rest.split_once(' ').ok_or("a ref has no name")?;
            if name.len() > 1024 || name.contains(|c: char| c.is_control() || c == ' ') {
                return Err("a ref's name is malformed".into());
            }
            push.updates.push(RefUpdate {
                name: name.into(),
                old: parse_id(old)?,
                new: parse_id(new)?,
            });
            push.has_side_band |= capabilities.split(' ').any(|it| it == "side-band-64k");
            push.is_atomic |= capabilities.split(' ').any(|name| name == "atomic");
            has_options |= capabilities.split(' ').any(|it| it == "push-options");
            if push.updates.len() > PUSH_LINES_MAX {
                return Err("the push names too many refs; push fewer at a time".into());
            }
        }
        // Some libraries repeat every capability of the server, and then send no list of options.
        while has_options
            && !packets.rest.starts_with(b"PACK")
            && !packets.rest.is_empty()
            && let Some(option) = packets.line()?
        {
            push.options.push(String::from_utf8_lossy(option).into_owned());
            if push.options.len() > PUSH_LINES_MAX {
                return Err("the push has too many options".into());
            }
        }
        Ok(Push { pack: body.slice(body.len() - packets.rest.len()..), ..push })
    }
}

fn split_word(line: &[u8]) -> Result<(&str, &str), Malformed> {
    let line = str::from_utf8(line).map_err(|_| "a line of the request is not UTF-8")?;
    Ok(line.split_once(' ').unwrap_or((line, "")))
}

fn parse_id(text: &str) -> Result<GitId, Malformed> {
    Ok(GitId::from_hex(text.as_bytes()).ok_or("an object id is not 40 hexadecimal digits")?)
}

/// Decompresses a request body that Git sent with `Content-Encoding: gzip`.
pub fn gunzip(body: &[u8], bytes_max: usize) -> Result<Vec<u8>, Malformed> {
    /// zlib reads a gzip header if 16 is added to the window's size of 15 bits.
    const GZIP_WINDOW_BITS: u8 = 31;
    // The last four bytes of a gzip stream give the size of its content.
    let size = body.last_chunk().map_or(0, |size| u32::from_le_bytes(*size)) as usize;
    if size > bytes_max {
        return Err(Malformed(format!("the request has over {bytes_max} bytes; ask for less")));
    }
    let (mut plain, mut inflate) = (vec![0; size], Inflate::new(true, GZIP_WINDOW_BITS));
    match inflate.decompress(body, &mut plain, InflateFlush::Finish) {
        Ok(Status::StreamEnd) if inflate.total_out() == size as u64 => Ok(plain),
        _ => Err("the request is not valid gzip".into()),
    }
}
