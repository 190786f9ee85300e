//! The gateway's fixed limits, each with its reason.

use std::time::Duration;

/// Git does not retry a refusal, so a request waits at least this long for its turn.
pub(crate) const QUEUE_WAIT_MS_MIN: u64 = 30_000;
/// For the same reason, the gateway retries the nodes behind it for several elections.
pub(crate) const UPSTREAM_RETRY_FOR: Duration = Duration::from_secs(15);
/// How many callers keep their connections to the caches between requests.
pub(crate) const CALLER_CLIENTS_MAX: usize = 1024;
/// The pause before background work tries again after an error.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// The time from a request to the start of its response.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
/// A request waits this long for its repository. The work that is done by then is kept.
pub(crate) const DERIVE_WAIT: Duration = Duration::from_secs(120);
/// A fetch waits this long for the trunk's head, and then takes an older commit if it may.
pub(crate) const BEHIND_WAIT: Duration = Duration::from_secs(3);
/// How many listed heads are remembered. A client asks for its pack within moments.
pub(crate) const LISTED_HEADS_MAX: usize = 16_384;
/// The background derives at most this many folders that are behind, since no caller pays for them.
pub(crate) const OVERDUE_FOLDERS_MAX: usize = 2;
/// How long a request waits for the feed to deliver a head that the quorum has confirmed.
pub(crate) const FEED_WAIT: Duration = Duration::from_secs(15);

/// A repository within these recent lands catches up without asking the replicas for history.
pub(crate) const RECENT_LANDS_BYTES: usize = 32 << 20;
/// An open repository takes little memory. Opening one again costs two round trips.
pub(crate) const REPOSITORIES_OPEN_MAX: usize = 16_384;
/// The trunk's repository is derived no more often than this, so that a surge comes in batches.
pub(crate) const BACKGROUND_INTERVAL: Duration = Duration::from_millis(10);
/// How often the lag of that work is reported, and the pause after it has failed.
pub(crate) const BACKGROUND_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A request waits this long for another request that derives its folder and makes no progress.
pub(crate) const TURN_WAIT: Duration = Duration::from_secs(3);
/// How often the gateway checks that its database's files still exist.
pub(crate) const FOLDER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A repository is usually few lands behind, so the first page of its history is short.
pub(crate) const LOG_PAGE_LANDS: [u32; 2] = [16, 1024];
/// A reader of lands holds some tens of MiB before it can know what to charge. This bounds how many
/// readers one caller has, and so the memory that the caller is not charged for.
pub(crate) const LAND_READERS_PER_CALLER: usize = 4;
/// How many file lists are fetched at once. Each has at most about 1 MiB.
pub(crate) const FILE_LISTS_AT_ONCE: usize = 16;
/// The contents of this many lands are fetched together, unless their lists reach the size below.
pub(crate) const DERIVE_BATCH_LANDS: usize = 256;
pub(crate) const DERIVE_BATCH_BYTES: usize = 8 << 20;
/// The lands before a land with more bytes of files than this are served before it is hashed.
pub(crate) const DERIVE_ALONE_FILE_BYTES: u64 = 16 << 20;
/// Contents are fetched in batches of this size, a few batches at a time.
pub(crate) const CONTENT_BATCH_BYTES: u64 = 2 << 20;
pub(crate) const CONTENT_BATCHES_AT_ONCE: usize = 4;
/// The client library reads this far ahead in a large file.
pub(crate) const LARGE_FILE_MEMORY_BYTES: u64 = 18 << 20;
/// The smallest, usual and largest size of the pieces in which a large tree is stored.
pub(crate) const TREE_PIECE_BYTES: [usize; 3] = [2 << 10, 8 << 10, 32 << 10];
/// The text of a longer commit is stored once for all repositories. For a shorter one, the second
/// row would cost about as much as it saves.
pub(crate) const UNSHARED_COMMIT_BYTES_MAX: usize = 512;

/// How often a gateway compares its commits with the Git index, and adds its new ones.
pub(crate) const INDEX_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A page of the index ends after this many commits or bytes. A new gateway derives less than a page.
pub(crate) const INDEX_PAGE_COMMITS: usize = 1024;
pub(crate) const INDEX_PAGE_BYTES: usize = 256 << 10;
/// A page with more objects is sent in parts, each of which fits in one entry of the replicas' log.
pub(crate) const INDEX_PAGE_OBJECTS: usize = 25_000;
/// How many calls one request makes at once to find old objects.
pub(crate) const INDEX_CALLS_AT_ONCE: usize = 4;
/// How many ids are remembered that need no further search of the index.
pub(crate) const SEARCHED_COMMITS_MAX: usize = 262_144;

/// A fetch request has 50 bytes for each object that it names, so this allows 300,000 objects.
pub(crate) const FETCH_REQUEST_BYTES_MAX: usize = 16 << 20;
/// The memory of one object in the list and the set from which a pack is written.
pub(crate) const LISTED_OBJECT_BYTES: usize = 192;
/// A fetch names at most this many of the commits that leave out a file.
pub(crate) const INCOMPLETE_COMMITS_SHOWN_MAX: usize = 20;

/// A pushed pack is held in memory, as are its objects and their copies for the land.
pub(crate) const PUSH_BYTES_MAX: usize = 128 << 20;
pub(crate) const PUSH_UNPACKED_BYTES_MAX: usize = 256 << 20;
/// Each commit of a push costs a lookup if the push is repeated.
pub(crate) const PUSH_COMMITS_MAX: usize = 10_000;
/// How many trees and blobs a push may leave out that only old commits have. Each costs a search.
pub(crate) const PUSH_OLD_OBJECTS_MAX: usize = 100_000;
/// A small pack can name one large tree many times. This bounds the trees that a push compares.
pub(crate) const PUSH_COMPARED_BYTES_MAX: usize = 1 << 30;
/// Finding the files that a commit moves and edits compares every added file with every deleted one.
/// With more files on either side, or more bytes in all, only unchanged files count as moved.
pub(crate) const SIMILAR_FILES_MAX: usize = 200;
pub(crate) const SIMILAR_BYTES_MAX: usize = 8 << 20;
/// Parsed `.gitignore` and `.gitattributes` files take about this many times their size.
pub(crate) const MEMORY_PER_RULE_BYTE: usize = 64;
/// How many of the heads that a token fetched are offered as bases for its pushes.
pub(crate) const FETCHED_HEADS_MAX: usize = 128;
/// How many drafts of one token may land with the same `Change-Id:`. A push for review reads them one
/// after another.
pub(crate) const DRAFTS_PER_CHANGE_ID_MAX: u32 = 1000;
/// How many conflicting paths a refusal lists.
pub(crate) const CONFLICTS_SHOWN_MAX: usize = 100;
/// Growing memory is charged in steps of this size.
pub(crate) const MEMORY_STEP_BYTES: usize = 256 << 10;

/// The lists of branches and tags of all repositories together. A list of 50,000 tags takes about 20 MiB.
pub(crate) const REF_LISTS_BYTES: u64 = 256 << 20;
/// The memory of one branch or tag in such a list, and also in the answer to one request.
pub(crate) const LISTED_REF_BYTES: usize = 256;
/// Of how many commits and trees the gateway remembers whether they have a purged file.
pub(crate) const WITHHELD_VERDICTS_MAX: usize = 262_144;
