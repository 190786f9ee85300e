//! Hooks: URLs to which the leader posts events.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use minicbor::{Decode, Encode};
use trunkline_model::{Selection, Timestamp};

/// A place in the three feeds from which hooks get their events. Each field counts the events before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct FeedPosition {
    /// The trunk's lands.
    #[n(0)]
    pub trunk: u64,
    /// The events of branches and tags, which include the lands on branches.
    #[n(1)]
    pub releases: u64,
    /// The events of drafts.
    #[n(2)]
    pub drafts: u64,
}

impl FeedPosition {
    /// How many events come before this place. It orders the places of one history.
    pub fn total(self) -> u64 {
        self.trunk + self.releases + self.drafts
    }
}

/// What an administrator has registered. It never changes.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub struct HookSettings {
    /// A random name.
    #[n(0)]
    pub id: String,
    /// Where the events go. It may hold the receiver's own credentials.
    #[n(1)]
    pub url: String,
    /// The key of the signatures.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub secret: [u8; 32],
    /// The kinds of events to post.
    #[n(3)]
    pub kinds: Vec<String>,
    /// A land or a draft must touch one of these.
    #[n(4)]
    pub paths: Selection,
}

impl HookSettings {
    /// The kinds that come from the trunk, the branches and the tags.
    pub const HISTORY_KINDS: &[&str] = &["landed", "tagged"];
    /// The kinds that come from the feed of drafts, by their names there.
    pub const DRAFT_KINDS: &[&str] = &[
        "run",
        "saved",
        "rebased",
        "review_requested",
        "voted",
        "commented",
        "resolved",
        "check_started",
        "checked",
        "submit_waiting",
        "submit_cancelled",
        "queued",
        "dequeued",
        "candidate",
        "abandoned",
    ];

    /// Draws an id and a secret. The client does this, so that a repeated request adds only one hook.
    pub fn new(url: String, kinds: Vec<String>, paths: Selection) -> Self {
        let id = format!("h{:012x}", rand::random::<u64>() >> 16);
        HookSettings { id, url, secret: rand::random(), kinds, paths }
    }

    /// Every kind that a hook may ask for.
    pub fn all_kinds() -> impl Iterator<Item = &'static str> {
        Self::HISTORY_KINDS.iter().chain(Self::DRAFT_KINDS).copied()
    }

    /// Whether the hook asks for one of these kinds.
    pub fn wants_any(&self, kinds: &[&str]) -> bool {
        self.kinds.iter().any(|kind| kinds.contains(&kind.as_str()))
    }

    /// The secret as the libraries of Standard Webhooks take it.
    pub fn secret_text(&self) -> String {
        format!("whsec_{}", STANDARD.encode(self.secret))
    }
}

impl fmt::Debug for HookSettings {
    /// Leaves out the secret and the URL, so that they cannot reach a log.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("HookSettings").field("id", &self.id).finish_non_exhaustive()
    }
}

/// How far a hook's receiver has come.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct HookProgress {
    /// The receiver has accepted every matching event before this place.
    #[n(0)]
    pub position: FeedPosition,
    /// Since when the next event cannot be delivered, and why.
    #[n(1)]
    pub failure: Option<(Timestamp, String)>,
}

/// A hook, as the replicated state holds it.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Hook {
    /// What was registered.
    #[n(0)]
    pub settings: HookSettings,
    /// What the leader has last recorded.
    #[n(1)]
    pub progress: HookProgress,
    /// A paused hook keeps its place, and posts nothing.
    #[n(2)]
    pub is_paused: bool,
}

impl Hook {
    /// How many events before `end` the hook has yet to look at, in the feeds that have its kinds.
    pub fn events_behind(&self, end: FeedPosition) -> u64 {
        let position = self.progress.position;
        let feeds = [
            (&["landed"][..], end.trunk.saturating_sub(position.trunk)),
            (HookSettings::HISTORY_KINDS, end.releases.saturating_sub(position.releases)),
            (HookSettings::DRAFT_KINDS, end.drafts.saturating_sub(position.drafts)),
        ];
        feeds
            .into_iter()
            .filter(|(kinds, _)| self.settings.wants_any(kinds))
            .map(|(_, count)| count)
            .sum()
    }
}

/// What an administrator does to the hooks. Repeating a change has no further effect.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum HookChange {
    /// Adds a hook, which starts with the next event.
    #[n(0)]
    Add(#[n(0)] HookSettings),
    /// Removes the hook with this id.
    #[n(1)]
    Remove(#[n(0)] String),
    /// Pauses the hook with this id.
    #[n(2)]
    Pause(#[n(0)] String),
    /// Lets the hook with this id go on from its place.
    #[n(3)]
    Resume(#[n(0)] String),
}

/// All hooks, with their secrets.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct HookList {
    /// Oldest first.
    #[n(0)]
    pub hooks: Vec<Hook>,
    /// Where the feeds end.
    #[n(1)]
    pub end: FeedPosition,
    /// Rises with each change to the hooks' settings. It is `None` before the first.
    #[n(2)]
    pub version: Option<u64>,
}
