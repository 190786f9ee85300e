//! Paths and their elements. They are bytes, and valid by construction.
//!
//! Stored paths are decoded by the rules in this file, so those rules can never get stricter. A rule for
//! new files belongs in [`RepoPath::check_for_fsck`].

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use byteview::ByteView;
use minicbor::bytes::ByteSlice;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::encode_as;

const NAME_BYTES_MAX: usize = 255;
const PATH_BYTES_MAX: usize = 4096;

/// A path that the repository cannot hold.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{path:?} is not a valid path: {reason}")]
pub struct InvalidPath {
    path: String,
    reason: &'static str,
}

impl InvalidPath {
    pub(crate) fn new(path: &[u8], reason: &'static str) -> Self {
        let shown = &path[..path.len().min(300)];
        InvalidPath { path: String::from_utf8_lossy(shown).into_owned(), reason }
    }
}

/// The folder in which Git keeps a repository. The name is reserved.
pub const GIT_FOLDER: &str = ".git";

fn check_name(name: &[u8]) -> Result<(), &'static str> {
    match name {
        b"" => Err("it must be relative, with no empty element"),
        b"." | b".." => Err("it may not contain `.` or `..`"),
        b".git" | b".trunkline" => Err("the names `.git` and `.trunkline` are reserved"),
        _ if name.len() > NAME_BYTES_MAX => Err("an element may have at most 255 bytes"),
        _ if name.contains(&0) => Err("it may not contain NUL"),
        _ => Ok(()),
    }
}

/// One element of a path. Names sort as bytes.
///
/// A short name is stored inline. Changing a file copies the 40 or so names of its tree node, and
/// in a large tree each separate allocation would cause a CPU cache miss.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(ByteView);

impl Name {
    /// Checks one element.
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, InvalidPath> {
        let bytes = bytes.as_ref();
        if bytes.contains(&b'/') {
            return Err(InvalidPath::new(bytes, "a single name may not contain `/`"));
        }
        check_name(bytes).map_err(|reason| InvalidPath::new(bytes, reason))?;
        Ok(Name(bytes.into()))
    }

    /// The name under which a working copy lists a folder entry that the user has touched. No path can
    /// name a [`GIT_FOLDER`], so it gets a stand-in name, which no land may use either.
    pub fn of_touched(bytes: &[u8]) -> Result<Self, InvalidPath> {
        Name::new(if bytes == GIT_FOLDER.as_bytes() { b".git." } else { bytes })
    }

    /// For an element of a [`RepoPath`], which was checked with it.
    pub(crate) fn of_element(element: &[u8]) -> Self {
        Name(element.into())
    }
}

/// A file or folder, relative to the root of the repository.
///
/// Paths sort element by element, so a folder is followed at once by everything in it.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct RepoPath(Arc<[u8]>);

impl RepoPath {
    /// The root folder, whose path is empty.
    pub fn root() -> Self {
        RepoPath::default()
    }

    /// Checks a path. The empty path is the root, which no change may name.
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, InvalidPath> {
        let bytes = bytes.as_ref();
        if bytes.len() > PATH_BYTES_MAX {
            return Err(InvalidPath::new(bytes, "it may have at most 4,096 bytes"));
        }
        if !bytes.is_empty() {
            let mut elements = bytes.split(|&byte| byte == b'/');
            elements.try_for_each(check_name).map_err(|reason| InvalidPath::new(bytes, reason))?;
        }
        Ok(RepoPath(bytes.into()))
    }

    /// Like [`Self::new`], but also takes the `/` that people put after a folder.
    pub fn file_or_folder(bytes: impl AsRef<[u8]>) -> Result<Self, InvalidPath> {
        let bytes = bytes.as_ref();
        RepoPath::new(bytes.strip_suffix(b"/").filter(|rest| !rest.is_empty()).unwrap_or(bytes))
    }

    /// For a path read out of a tree, which was checked when it landed.
    pub(crate) fn of_tree(bytes: &[u8]) -> Self {
        RepoPath(bytes.into())
    }

    /// Whether this is the root folder.
    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a file at this path sets its folder's policy.
    pub fn is_policy_file(&self) -> bool {
        matches!(self.as_bytes().strip_suffix(b"POLICY"), Some([] | [.., b'/']))
    }

    /// The elements, from the top. The root has none.
    pub fn elements(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.0.split(|&byte| byte == b'/').filter(|element| !element.is_empty())
    }

    /// The paths of the folders above this path, from the top, without the root.
    pub fn folders_above(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
        let slashes = self.0.iter().enumerate().filter(|(_, byte)| **byte == b'/');
        slashes.map(|(end, _)| &self.0[..end])
    }

    /// The folders above sorted paths, each only once, and each with the first path beneath it.
    pub fn distinct_folders_above<'a>(
        paths: impl IntoIterator<Item = &'a RepoPath>,
    ) -> impl Iterator<Item = (&'a [u8], &'a RepoPath)> {
        let mut previous: &[u8] = b"";
        paths.into_iter().flat_map(move |path| {
            let shared = path.0.iter().zip(previous).take_while(|(a, b)| a == b).count();
            previous = &path.0;
            path.folders_above().filter(move |it| it.len() >= shared).map(move |it| (it, path))
        })
    }

    /// The folder that holds this path; `None` for the root.
    pub fn parent(&self) -> Option<RepoPath> {
        let parent = self.folders_above().next_back().unwrap_or_default();
        (!self.is_root()).then(|| RepoPath(parent.into()))
    }

    /// Every folder above this path, from its parent up to the root.
    pub fn parents(&self) -> impl Iterator<Item = RepoPath> + use<> {
        std::iter::successors(self.parent(), RepoPath::parent)
    }

    /// The name that this path gets when `from`, which is this path or a folder above it, moves to `to`.
    pub fn moved_with(&self, from: &RepoPath, to: &RepoPath) -> Result<RepoPath, InvalidPath> {
        let names = to.elements().chain(self.elements().skip(from.elements().count()));
        RepoPath::new(Vec::from_iter(names).join(&b'/'))
    }

    /// The last element; `None` for the root.
    pub fn name(&self) -> Option<Name> {
        self.elements().next_back().map(Name::of_element)
    }

    /// The path of `name` in this folder. Fails only if that is too long.
    pub fn join(&self, name: &Name) -> Result<RepoPath, InvalidPath> {
        if self.is_root() {
            return Ok(RepoPath(name.as_bytes().into()));
        }
        RepoPath::new([&self.0, &b"/"[..], &name.0].concat())
    }

    /// Whether `other` is this path or lies beneath it. Only whole elements match.
    pub fn covers(&self, other: &RepoPath) -> bool {
        covers(&self.0, &other.0)
    }

    /// Whether the land rule treats the two paths as overlapping: they are equal, or one is above
    /// the other.
    pub fn conflicts_with(&self, other: &RepoPath) -> bool {
        self.covers(other) || other.covers(self)
    }
}

pub(crate) fn covers(folder: &[u8], path: &[u8]) -> bool {
    folder.is_empty() || matches!(path.strip_prefix(folder), Some([] | [b'/', ..]))
}

/// Orders paths element by element, by ranking `/` below every other byte.
pub(crate) fn compare(left: &[u8], right: &[u8]) -> Ordering {
    let rank = |byte: u8| if byte == b'/' { 0 } else { byte };
    let shared = shared_prefix_len(left, right);
    match (left.get(shared), right.get(shared)) {
        (Some(left), Some(right)) => rank(*left).cmp(&rank(*right)),
        _ => left.len().cmp(&right.len()),
    }
}

/// How many bytes two paths have in common at their start.
#[inline]
pub fn shared_prefix_len(left: &[u8], right: &[u8]) -> usize {
    // Paths that are compared usually share a long prefix, so skip it eight bytes at a time.
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
    let same = 8 * words.take_while(|(left, right)| left == right).count();
    let bytes = left[same..].iter().zip(&right[same..]);
    same + bytes.take_while(|(left, right)| left == right).count()
}

impl Ord for RepoPath {
    fn cmp(&self, other: &Self) -> Ordering {
        compare(&self.0, &other.0)
    }
}

impl PartialOrd for RepoPath {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// What names and paths have in common. Their serde form is for binary formats only, because JSON
/// needs a separate field for bytes that are not UTF-8.
macro_rules! byte_string {
    ($name:ident) => {
        impl $name {
            /// The exact bytes.
            pub fn as_bytes(&self) -> &[u8] {
                &self.0
            }

            /// The text, unless the bytes are not UTF-8.
            pub fn as_str(&self) -> Option<&str> {
                std::str::from_utf8(&self.0).ok()
            }
        }

        encode_as!($name, |it| <&ByteSlice>::from(it.as_bytes()), |bytes: &ByteSlice| {
            $name::new(bytes)
        });

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                String::from_utf8_lossy(&self.0).fmt(f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "\"{}\"", self.0.escape_ascii())
            }
        }

        impl FromStr for $name {
            type Err = InvalidPath;

            fn from_str(text: &str) -> Result<Self, InvalidPath> {
                $name::new(text)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(&self.0)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $name::new(<&[u8]>::deserialize(deserializer)?).map_err(de::Error::custom)
            }
        }
    };
}

byte_string!(Name);
byte_string!(RepoPath);
