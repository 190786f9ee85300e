//! Every call that a command can make, with its number and its reply.
//!
//! A daemon may outlive the binary that started it, and a container brings its own binary. So calls
//! follow the rules for tagged formats in CONTRIBUTING.md, and a call's number is never reused.

use std::path::PathBuf;
use std::time::SystemTime;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_checkout::Method;
use trunkline_model::codec::foreign;
use trunkline_model::{
    ChangesetId, FileChange, FileEntry, Layer, RefName, RepoPath, Selection, Seq, TrunkId,
};
use trunkline_protocol::wire::Wire;
use trunkline_protocol::{Freshness, Manifest};

use crate::{Resources, Result};

/// A request to the daemon.
pub trait Call: Encode<()> + for<'b> Decode<'b, ()> {
    /// Identifies the call on the wire.
    const NUMBER: u32;
    /// What the daemon answers.
    type Reply: Encode<()> + for<'b> Decode<'b, ()>;

    /// A call has a second number for when it uses a field that an older daemon must not skip. That
    /// daemon would serve the trunk in place of a draft, but it refuses an unknown number.
    fn number(&self) -> u32 {
        Self::NUMBER
    }
}

/// Declares structs with public, numbered fields.
macro_rules! messages {
    ($($(#[$doc:meta])* $name:ident { $($(#[$attribute:meta])* $field:ident: $type:ty,)* })*) => {$(
        $(#[$doc])*
        #[derive(Clone, Encode, Decode)]
        pub struct $name { $($(#[$attribute])* pub $field: $type,)* }
    )*};
}

macro_rules! calls {
    ($($number:literal: $call:ident => $reply:ty $(, or $second:literal with $($draft:ident)|+)?;)*) => {
        $(impl Call for $call {
            const NUMBER: u32 = $number;
            type Reply = $reply;
            $(fn number(&self) -> u32 {
                if $(self.$draft.is_some())||+ { $second } else { $number }
            })?
        })*

        /// A call of any kind, as the daemon receives it.
        pub(crate) enum AnyCall {
            $($call($call),)*
        }

        impl AnyCall {
            /// `None` for a call that only a later version knows.
            pub(crate) fn decode(number: u32, bytes: &[u8]) -> Result<Option<Self>> {
                Ok(Some(match number {
                    $($number $(| $second)? => AnyCall::$call(crate::wire::decode(bytes)?),)*
                    _ => return Ok(None),
                }))
            }
        }
    };
}

calls! {
    1: GetStatus => DaemonStatus;
    2: GetCluster => ClusterNodes;
    3: OpenTunnel => Done;
    4: ExchangeToken => trunkline_protocol::Session;

    10: BeginCheckout => CheckoutListing, or 110 with draft;
    11: FetchLayers => FetchedBytes;
    12: AttachOverlay => Done;
    13: SendContents => ContentsPiece;
    // The numbers 14 and 113 were used once, and must not be used again.
    15: DetachOverlay => Done;
    16: ProbeOverlay => OverlayUse;

    20: GetHead => Head;
    29: GetDraftBase => Head;
    21: GetManifest => ManifestPages, or 121 with at_draft | since_draft;
    22: GetTouchedSince => ManifestPages;
    23: Prefetch => Done;
    24: ReadRange => FileBytes;
    25: ReadFiles => FilesBytes;
    50: Prewarm => PrewarmOutcome;

    30: StartMount => Mounted, or 130 with draft;
    31: StopMount => Done;
    32: MoveMount => Done;
    33: GetTouchedInMount => TouchedPaths;
    34: ListMountBase => BaseFiles;
    35: FindLandedInMount => LandedFiles;
    36: PinInMount => Done;
    37: SetBypass => Done;
    // 38 was `CheckMountLayout`.
}

messages! {
    /// The caller's settings, which go with each call that involves the cluster. On the shared
    /// socket only the token counts.
    Access {
        /// The caller's token.
        #[n(0)] token: String,
        /// The nodes to ask.
        #[n(1)] urls: Vec<String>,
        /// The absolute path of the authority that signed the servers' certificates.
        #[cbor(n(2), with = "foreign")] ca_file: Option<PathBuf>,
        /// If given, the cache's capacity from now on.
        #[n(3)] cache_bytes: Option<u64>,
        /// The file of `trunkline login`, if the token is from there. A mount renews its token in it.
        #[cbor(n(4), encode_with = "foreign::encode", decode_with = "foreign::decode")]
        #[cbor(is_nil = "Option::is_none", nil = "absent_field")]
        login_file: Option<PathBuf>,
    }
    /// The reply of a call that has nothing to report.
    Done {}

    /// Asks for the daemon's account of itself.
    GetStatus {}
    /// The daemon's account of itself.
    DaemonStatus {
        /// Its process.
        #[n(0)] pid: u32,
        /// In Prometheus's text format.
        #[n(1)] metrics: String,
    }
    /// Asks which nodes the daemon uses for the shared socket.
    GetCluster {}
    /// The nodes to which [`OpenTunnel`] can connect.
    ClusterNodes {
        /// Empty on the private socket.
        #[n(0)] urls: Vec<String>,
    }
    /// After its reply, the connection carries bytes to and from one node of the daemon's cluster.
    /// The daemon does the TLS, and the caller speaks HTTP/2 with its own token.
    OpenTunnel {
        /// One of [`ClusterNodes::urls`].
        #[n(0)] url: String,
    }
    /// Exchanges a workload's identity token, for a job that has no token with which to open a tunnel.
    ExchangeToken {
        /// What the job's platform has issued.
        #[n(0)] identity_token: String,
    }

    /// Lists a checkout's files. The connection remembers them for the calls that follow: either
    /// [`FetchLayers`] and [`AttachOverlay`], or [`SendContents`].
    BeginCheckout {
        /// `None` for the head, as a quorum confirms it.
        #[n(0)] at: Option<Seq>,
        /// The files and folders.
        #[n(1)] selection: Selection,
        /// How they should get there.
        #[n(2)] method: Method,
        /// What a daemon would inherit from the caller.
        #[n(3)] resources: Option<Resources>,
        /// A draft's version to lay over that number.
        #[n(8)] draft: Option<Layer>,
        /// The umask for the files of an overlay.
        #[n(9)] umask: Option<u32>,
        /// The modification time for the files of an overlay. The default is the present.
        #[n(10)] modified: Option<SystemTime>,
        // Numbers 11 and 12 asked for a tmpfs in place of an overlay.
    }
    /// The files of a checkout.
    CheckoutListing {
        /// The trunk of the caller's token.
        #[n(0)] trunk: TrunkId,
        /// The number that the checkout shows.
        #[n(1)] base: Seq,
        /// All of its files.
        #[n(2)] manifest: ManifestPages,
        /// Whether the daemon has begun to make the layers of an overlay.
        #[n(3)] is_overlay: bool,
        /// What has crossed the wire for the checkout so far.
        #[n(4)] fetched_bytes: u64,
        // Number 5 gave the umask back.
        /// The attributes in and above the checkout that would make Git convert files.
        #[n(6)] conversions: Option<Vec<String>>,
        /// The release branch that `base` is on.
        #[n(7)] branch: Option<RefName>,
        // Number 8 described a checkout in a tmpfs.
    }
    /// Waits until the layers of the overlay are ready.
    FetchLayers {}
    /// How much a checkout has fetched.
    FetchedBytes {
        /// What has crossed the wire for it, leaving out the fetches that it only joined.
        #[n(0)] fetched_bytes: u64,
    }
    /// Mounts the overlay on the folder whose descriptor comes last with the call. Any other
    /// descriptors stay open until the call ends.
    AttachOverlay {
        /// Whether the overlay ignores `fsync`.
        #[n(0)] is_volatile: bool,
        /// The caller's user, as the caller sees it.
        #[n(1)] inner_uid: u32,
        /// The caller's group, as the caller sees it.
        #[n(2)] inner_gid: u32,
    }
    /// Asks for the bytes of all files, back to back. It has replies until one is the last.
    SendContents {}
    /// The next bytes of a plain checkout.
    ContentsPiece {
        /// They need not end where a file ends.
        #[cbor(n(0), with = "foreign")] bytes: Bytes,
        /// Set in the last reply only.
        #[n(1)] end: Option<FetchedBytes>,
    }
    /// Unmounts the overlay whose root's descriptor comes with the call. It does nothing unless
    /// that is an overlay that a daemon attached there for the caller.
    DetachOverlay {
        /// What a daemon would inherit from the caller.
        #[n(0)] resources: Option<Resources>,
    }
    /// Asks about the unmounted checkout whose root's descriptor comes with the call.
    ProbeOverlay {}
    /// The outcome of [`ProbeOverlay`].
    OverlayUse {
        /// Whether an overlay in any mount namespace still writes to the checkout's layers.
        #[n(0)] is_in_use: bool,
    }

    /// Asks for the head, on behalf of a working copy.
    GetHead {
        /// The working copy's base. The call fails if the trunk now ends before it.
        #[n(0)] base: Seq,
        /// How new the head must be.
        #[n(1)] freshness: Freshness,
    }
    /// Asks for the trunk number on which a draft's version was written.
    GetDraftBase {
        /// The version.
        #[n(0)] draft: Layer,
    }
    /// A trunk number.
    Head {
        /// The number.
        #[n(0)] seq: Seq,
    }
    /// Asks for the selected files that differ between two numbers.
    GetManifest {
        /// The number to read.
        #[n(0)] at: Seq,
        /// The number to compare it with.
        #[n(1)] since: Seq,
        /// The files and folders of interest.
        #[n(2)] selection: Selection,
        /// A draft's version to lay over `at`.
        #[n(3)] at_draft: Option<Layer>,
        /// A draft's version to lay over `since`.
        #[n(4)] since_draft: Option<Layer>,
    }
    /// Asks for all files that differ between two numbers. The reply may also hold files that were
    /// changed and changed back.
    GetTouchedSince {
        /// The number to read.
        #[n(0)] at: Seq,
        /// An earlier one.
        #[n(1)] since: Seq,
    }
    /// A whole manifest.
    ManifestPages {
        /// At least one, each in the compact form that the cluster sends.
        #[cbor(n(0), with = "foreign")] pages: Vec<Bytes>,
        /// The files that the pages show as absent, because they are purged.
        #[n(14)] purged: Option<Vec<FileChange>>,
    }
    /// Brings contents into the cache.
    Prefetch {
        /// The files that will be read next.
        #[n(0)] files: Vec<FileEntry>,
    }
    /// Reads a part of a file. On the private socket, cached bytes are served even while the cluster
    /// cannot be reached.
    ReadRange {
        /// The file.
        #[n(0)] file: FileEntry,
        /// The first byte.
        #[n(1)] offset: u64,
        /// The most bytes to read.
        #[n(2)] length: u64,
    }
    /// A part of a file.
    FileBytes {
        /// Verified against the file's content id.
        #[cbor(n(0), with = "foreign")] bytes: Bytes,
    }
    /// Like [`ReadRange`], for the whole of several small files.
    ReadFiles {
        /// The files.
        #[n(0)] files: Vec<FileEntry>,
    }
    /// Whole files.
    FilesBytes {
        /// One for each file that was asked for.
        #[cbor(n(0), with = "foreign")] files: Vec<Bytes>,
    }

    /// Makes a FUSE mount, or brings back the one in that folder.
    StartMount {
        /// The folder's real path.
        #[cbor(n(0), with = "foreign")] root: PathBuf,
        /// `None` for the head, or for the base of the mount that is there.
        #[n(1)] at: Option<Seq>,
        /// Whether to make a working copy if the folder holds none.
        #[n(2)] may_create: bool,
        /// What a daemon would inherit from the caller.
        #[n(3)] resources: Option<Resources>,
        /// A draft's version to lay over that number.
        #[n(4)] draft: Option<Layer>,
    }
    /// A mount that is usable.
    Mounted {
        /// The number that it shows.
        #[n(0)] base: Seq,
        /// What crossed the wire to make it usable.
        #[n(1)] fetched_bytes: u64,
        /// What programs have saved in the folder beneath the mount. It is `None` rather than empty.
        #[n(2)] stray_names: Option<Vec<String>>,
        /// The notes in `.trunkline` of writes through memory maps that may have been lost.
        #[n(3)] lost_writes: Option<Vec<String>>,
    }
    /// Unmounts a mount that is being released, whether its daemon is this one or has died.
    StopMount {
        /// The mount's real path.
        #[cbor(n(0), with = "foreign")] root: PathBuf,
        /// Marks it as released. Otherwise a live mount must have been marked already.
        #[n(1)] force: bool,
    }
    /// Moves a mount to another base.
    MoveMount {
        /// The mount's real path.
        #[cbor(n(0), with = "foreign")] root: PathBuf,
        /// The new base.
        #[n(1)] base: Seq,
        /// The land that has that number.
        #[n(2)] base_id: ChangesetId,
        /// Every file that differs from the present base.
        #[n(3)] changes: Vec<FileChange>,
    }
    /// Asks where a mount differs from its base.
    GetTouchedInMount {
        /// The mount's real path.
        #[cbor(n(0), with = "foreign")] root: PathBuf,
    }
    /// Fetches the files that the region reads most.
    Prewarm {
        /// The compressed bytes of such files to hold.
        #[n(0)] bytes: u64,
        /// How long it may take.
        #[n(1)] timeout_ms: u64,
        /// The umask that the machine's jobs are expected to have.
        #[n(2)] umask: u32,
    }
    /// The outcome of [`Prewarm`].
    PrewarmOutcome {
        /// The compressed bytes of the popular files that the cache holds.
        #[n(0)] held_bytes: u64,
        /// What has crossed the network for them.
        #[n(1)] fetched_bytes: u64,
        /// `complete`, `bytes`, `timeout` or `unsupported`.
        #[n(2)] end: String,
    }

    /// Where a mount differs from its base.
    TouchedPaths {
        /// Files and folders.
        #[n(0)] paths: Selection,
    }
    /// Lists the selected files of a mount's base.
    ListMountBase {
        /// The mount's real path.
        #[cbor(n(0), with = "foreign")] root: PathBuf,
        /// The files and folders of interest.
        #[n(1)] selection: Selection,
    }
    /// Files of a mount's base.
    BaseFiles {
        /// In path order.
        #[n(0)] files: Vec<FileChange>,
    }
    /// Asks which of these files of a mount are known to be unchanged landed files.
    FindLandedInMount {
        /// The mount's real path.
        #[cbor(n(0), with = "foreign")] root: PathBuf,
        /// The files.
        #[n(1)] paths: Vec<RepoPath>,
    }
    /// The outcome of [`FindLandedInMount`].
    LandedFiles {
        /// One for each path that was asked about.
        #[n(0)] files: Vec<Option<FileEntry>>,
    }
    /// Keeps these paths of a mount as they are when it next moves.
    PinInMount {
        /// The mount's real path.
        #[cbor(n(0), with = "foreign")] root: PathBuf,
        /// Files, present or not.
        #[n(1)] paths: Vec<RepoPath>,
    }
    /// Lets a folder of a mount go around FUSE, or ends that.
    SetBypass {
        /// The mount's real path.
        #[cbor(n(0), with = "foreign")] root: PathBuf,
        /// The folder.
        #[n(1)] folder: RepoPath,
        /// Whether it goes around FUSE from now on.
        #[n(2)] is_on: bool,
    }
}

impl GetManifest {
    /// Compares two trunk numbers.
    pub fn of_trunk(at: Seq, since: Seq, selection: Selection) -> Self {
        GetManifest { at, since, selection, at_draft: None, since_draft: None }
    }
}

impl ManifestPages {
    /// Like [`Self::decode`], with the purged files as they have landed.
    pub fn decode_with_purged(mut self) -> trunkline_protocol::Result<Manifest> {
        let (purged, mut manifest) = (self.purged.take(), self.decode()?);
        if let Some(purged) = purged {
            manifest.items.splice(..0, purged);
            manifest.items.sort_by(|one, other| one.path.cmp(&other.path));
            manifest.items.dedup_by(|later, kept| later.path == kept.path);
        }
        Ok(manifest)
    }

    /// Joins the pages.
    pub fn decode(self) -> trunkline_protocol::Result<Manifest> {
        let empty = || trunkline_protocol::Error::invalid("the node cache sent an empty manifest");
        let mut pages = self.pages.into_iter().map(<Manifest as Wire>::decode);
        let mut whole = pages.next().ok_or_else(empty)??;
        for page in pages {
            whole.items.extend(page?.items);
        }
        Ok(Manifest { next: None, ..whole })
    }
}

/// The value of an optional field that a message leaves out.
fn absent_field<T>() -> Option<Option<T>> {
    Some(None)
}
