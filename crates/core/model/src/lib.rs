//! What a repository is made of: ids, paths, contents, changesets and trees. No I/O.
//!
//! - A [`Changeset`] lists the changed files against its parent. It holds no tree hash, so rebasing
//!   it only changes its parent.
//! - An [`Object`] is immutable bytes named by their hash: a blob, the chunk list of a large file,
//!   or a tree node. Every value of this type has been verified.
//! - Trees are derived from changesets, and only at [`Checkpoint`]s. A [`View`] is the tree at any
//!   number: a checkpoint, plus an overlay of the changes since that checkpoint.
//!
//! Walks over trees are synchronous, and report the nodes that they lack. [`resolve`] fetches those
//! nodes and repeats the walk.
//!
//! There are two encodings. Ids, tree nodes and chunk lists use a positional encoding (serde and
//! postcard) that can never change, because it is hashed. Everything else uses [`codec`].

mod change;
mod changeset;
pub mod codec;
mod content;
mod cost;
mod deceptive;
mod draft;
mod former_name;
mod git_rules;
mod id;
mod identity;
mod literal_path;
mod lowercase;
mod mix_up;
mod object;
mod overlay;
mod patch;
mod path;
mod queue;
mod ref_name;
mod release;
mod renames;
mod revision;
mod selection;
mod seq;
mod similarity;
mod tombstone;
mod tree;
mod view;

pub use change::{Change, Changes, FileEntry, InvalidChanges, Mode, SYMLINK_BYTES_MAX};
pub use changeset::{Changeset, Extensions, Header, Timestamp};
pub use content::{
    Chunk, ChunkList, Content, WrongContent, identify_content, pack_content, pack_content_from,
    pack_content_with,
};
pub use cost::{LandCost, LandTooLarge};
pub use deceptive::is_deceptive;
pub use draft::{
    Actor, ChangeSinceReview, CheckReport, CheckResult, CheckRun, Comment, Credential, DraftChange,
    DraftEvent, DraftEventKind, DraftState, DraftVersion, EventNumber, RetryId, Review, Vote,
};
pub use former_name::{FolderSources, former_name};
pub use git_rules::{CheckedByGit, GIT_COMMIT_ID_BYTES, is_git_commit_id};
pub use id::{
    AccountId, ChangeId, ChangesDigest, ChangesetId, ContentId, InvalidId, ObjectId, TreeId,
    TrunkId,
};
pub use identity::{FileHistory, FileLife, NewNames, PathVersion, follow_file, new_names};
pub use literal_path::NotLiteral;
pub use lowercase::stable_lowercase;
pub use mix_up::{ChangedFiles, CrossedLands, FileTexts};
pub use object::{
    BLOB_BYTES_MAX, Compression, DamagedObject, OBJECT_BYTES_MAX, Object, ObjectKind,
    PACKED_HEADER_BYTES, UnpackedObject,
};
pub use overlay::Overlay;
pub use patch::{ChangedLines, FilePatch};
pub use path::{GIT_FOLDER, InvalidPath, Name, RepoPath, shared_prefix_len};
pub use queue::{Candidate, Ejection, EjectionCause, EntryState, Guard};
pub use ref_name::{InvalidRefName, RefName};
pub use release::{Branch, ReleaseEvent, Tag, TagJson};
pub use renames::{HEADER_BYTES_MAX, RenameSearch, folders_moved_with, shared_last_names};
pub use revision::{
    CandidateNumber, InvalidRevision, Layer, Revision, RevisionName, VersionNumber,
};
pub use selection::Selection;
pub use seq::{BranchNumber, Seq};
pub use similarity::FileLines;
pub use tombstone::{Tombstone, Tombstones};
pub use tree::{
    DerivedTree, FileVisitor, MissingNodes, TreeEntry, TreeFetcher, TreeItem, TreeLevel, TreeNode,
    TreeShard, TreeSource, derive, resolve,
};
pub use view::{Checkpoint, FileChange, Listing, Page, PathEntry, View, net_changes};
