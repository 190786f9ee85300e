//! Reads the feeds in the order of the log, and makes the body of each event that a hook asks for.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use trunkline_model::{
    Change, DraftEventKind, Layer, RefName, ReleaseEvent, RepoPath, Revision, Seq, Timestamp,
    TrunkId,
};
use trunkline_protocol::{FeedPosition, HookSettings};
use trunkline_state::{
    LandRecord, Tables, branch_name, first_version_changes_under, next_position, read_draft_event,
    read_release_event, read_version,
};

use crate::limits::{BATCH_BYTES_MAX, BATCH_CHANGES_MAX, BATCH_EVENTS_MAX, LISTED_PATHS_MAX};

/// One event, ready to be signed. Every replica makes the same id and body of it.
pub(crate) struct Message {
    pub(crate) id: String,
    pub(crate) body: String,
    /// The place just after the event.
    pub(crate) end: FeedPosition,
}

/// All that a hook asks for up to a place.
pub(crate) struct Batch {
    pub(crate) messages: Vec<Message>,
    pub(crate) end: FeedPosition,
}

/// The first of the events between two places. This blocks.
pub(crate) fn read_batch(
    tables: &dyn Tables,
    trunk: TrunkId,
    hook: &HookSettings,
    mut position: FeedPosition,
    end: FeedPosition,
) -> io::Result<Batch> {
    let mut reader = EventReader { tables, hook, change_count: 0 };
    let (mut messages, mut bytes) = (Vec::new(), 0);
    for _ in 0..BATCH_EVENTS_MAX {
        let Some(next) = next_position(tables, position, end)? else { break };
        let (feed, number, event) = if next.trunk > position.trunk {
            ("land", next.trunk, reader.land(Seq(next.trunk))?)
        } else if next.releases > position.releases {
            ("release", next.releases, reader.release_event(next.releases)?)
        } else {
            ("draft", next.drafts, reader.draft_event(next.drafts)?)
        };
        position = next;
        if let Some(Event { kind, time, mut data }) = event {
            // A restore or a loss of data gives out the same numbers again, under a new trunk id.
            data["trunk"] = json!(trunk);
            let time = UNIX_EPOCH + Duration::from_secs(time.0.clamp(0, Timestamp::MAX.0) as u64);
            let time = humantime::format_rfc3339_seconds(time).to_string();
            let body = json!({"type": kind, "timestamp": time, "data": data}).to_string();
            bytes += body.len();
            messages.push(Message {
                id: format!("{}_{trunk}_{feed}_{number}", hook.id),
                body,
                end: next,
            });
        }
        if bytes >= BATCH_BYTES_MAX || reader.change_count >= BATCH_CHANGES_MAX {
            break;
        }
    }
    Ok(Batch { messages, end: position })
}

struct Event {
    kind: String,
    time: Timestamp,
    data: Value,
}

/// Each method gives `None` for an event that the hook does not ask for.
struct EventReader<'a> {
    tables: &'a dyn Tables,
    hook: &'a HookSettings,
    /// The length of the file lists that have been looked at.
    change_count: u64,
}

impl EventReader<'_> {
    fn land(&mut self, seq: Seq) -> io::Result<Option<Event>> {
        if !self.hook.wants_any(&["landed"]) {
            return Ok(None);
        }
        let (tables, land) = (self.tables, LandRecord::read_existing(self.tables, seq)?);
        let paths =
            self.changed_paths(land.change_count, |path| land.first_changes_under(tables, path))?;
        let Some(paths) = paths else { return Ok(None) };
        let (header, branch) = (land.header, branch_name(tables, seq.branch())?);
        let data = json!({
            "seq": seq,
            "change_id": header.change_id,
            "author": header.author,
            "landed_by": header.landed_by,
            "message": header.message,
            "change_count": land.change_count,
            "paths": paths,
            "ref": format!("refs/heads/{}", branch.as_ref().map_or("main", RefName::as_str)),
        });
        let data = with_revision(data, seq.into(), branch.as_ref());
        Ok(Some(Event { kind: "landed".into(), time: header.time, data }))
    }

    fn release_event(&mut self, number: u64) -> io::Result<Option<Event>> {
        match read_release_event(self.tables, number)? {
            ReleaseEvent::Landed(seq, _) => self.land(seq),
            ReleaseEvent::TagCreated(tag) if self.hook.wants_any(&["tagged"]) => {
                let git_ref = format!("refs/tags/{}", tag.name);
                let data = json!({"name": tag.name, "by": tag.created_by, "message": tag.message, "ref": git_ref});
                let data = with_revision(data, tag.at.into(), tag.branch.as_ref());
                Ok(Some(Event { kind: "tagged".into(), time: tag.time, data }))
            }
            _ => Ok(None),
        }
    }

    fn draft_event(&mut self, number: u64) -> io::Result<Option<Event>> {
        if !self.hook.wants_any(HookSettings::DRAFT_KINDS) {
            return Ok(None);
        }
        let (tables, event) = (self.tables, read_draft_event(self.tables, number)?);
        let mut data = json!(event);
        let kind = data["kind"].as_str().unwrap_or_default().to_owned();
        // The land itself is an event of another feed.
        if matches!(event.kind, DraftEventKind::Landed { .. }) || !self.hook.wants_any(&[&kind]) {
            return Ok(None);
        }
        let lost = || io::Error::other(format!("the version {} is lost", event.version));
        let version = read_version(tables, event.version)?.ok_or_else(lost)?;
        let paths = self.changed_paths(version.change_count, |path| {
            first_version_changes_under(tables, &version, path)
        })?;
        let Some(paths) = paths else { return Ok(None) };
        let layer = match &event.kind {
            DraftEventKind::Run { at, .. } => at.layer(),
            DraftEventKind::Checked(result) => result.at.layer(),
            DraftEventKind::Candidate(candidate) => Some(Layer::Candidate(candidate.number)),
            _ => None,
        };
        let layer = layer.unwrap_or(Layer::Draft(event.version));
        data["paths"] = json!(paths);
        data["change_count"] = json!(version.change_count);
        data["message"] = json!(version.message);
        data["ref"] = json!(layer.git_ref());
        let data =
            with_revision(data, layer.into(), branch_name(tables, version.base.branch())?.as_ref());
        Ok(Some(Event { kind, time: event.time, data }))
    }

    /// The first changed paths that the hook's paths cover, or `None` if the change does not concern the hook.
    fn changed_paths(
        &mut self,
        change_count: u64,
        changes_under: impl Fn(&RepoPath) -> io::Result<Vec<Change>>,
    ) -> io::Result<Option<Vec<String>>> {
        let mut paths = Vec::new();
        for wanted in self.hook.paths.paths() {
            self.change_count += change_count;
            let changes = changes_under(wanted)?.into_iter().take(LISTED_PATHS_MAX - paths.len());
            paths.extend(changes.map(|change| change.path.to_string()));
        }
        Ok(Some(paths)
            .filter(|paths| !paths.is_empty() || self.hook.paths.covers(&RepoPath::root())))
    }
}

/// Adds the revision, and a Git ref that never names anything else.
fn with_revision(mut data: Value, revision: Revision, branch: Option<&RefName>) -> Value {
    let text = revision.text_on(branch.filter(|_| revision.layer().is_none()));
    let land_ref = || format!("{}{text}", Revision::LAND_REFS);
    data["revision_ref"] = json!(revision.layer().map_or_else(land_ref, Layer::git_ref));
    data["revision"] = json!(text);
    if let Some(branch) = branch {
        data["branch"] = json!(branch);
    }
    data
}
