//! Reads the feeds in the order of the log, and makes the body of each event that a hook asks for.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use trunkline_model::{
    Change, DraftEventKind, DraftVersion, Layer, Name, RefName, ReleaseEvent, RepoPath, Revision,
    Selection, Seq, Timestamp, TrunkId, VersionNumber,
};
use trunkline_protocol::{FeedPosition, HookSettings};
use trunkline_state::{
    LandRecord, Tables, branch_name, first_version_changes_under, next_position, read_candidate,
    read_draft_event, read_release_event, read_version,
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
        let mut data = json!({
            "seq": seq,
            "change_id": header.change_id,
            "author": header.author,
            "landed_by": header.landed_by,
            "message": header.message,
            "change_count": land.change_count,
            "paths": paths,
            "ref": format!("refs/heads/{}", branch.as_ref().map_or("main", RefName::as_str)),
        });
        if !header.co_authors().is_empty() {
            data["co_authors"] = header.co_authors().into();
        }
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
        let version = self.version(event.version)?;
        let paths = self.changed_paths(version.change_count, |path| {
            first_version_changes_under(tables, &version, path)
        })?;
        let paths = match (paths, &event.kind) {
            (Some(paths), _) => paths,
            (None, DraftEventKind::Run { at, .. }) if self.may_need_run(&version, *at)? => {
                Vec::new()
            }
            (None, _) => return Ok(None),
        };
        let revision = match event.kind.revision() {
            Some(Revision::Over(seq, number)) if self.version(number)?.base == seq => {
                Revision::Draft(number)
            }
            Some(revision) => revision,
            None => Revision::Draft(event.version),
        };
        let layer = revision.layer().unwrap_or(Layer::Draft(event.version));
        data["paths"] = json!(paths);
        data["change_count"] = json!(version.change_count);
        data["message"] = json!(version.message);
        data["ref"] = json!(layer.git_ref());
        let data =
            with_revision(data, revision, branch_name(tables, version.base.branch())?.as_ref());
        Ok(Some(Event { kind, time: event.time, data }))
    }

    fn version(&self, number: VersionNumber) -> io::Result<DraftVersion> {
        let lost = || io::Error::other(format!("the version {number} is lost"));
        read_version(self.tables, number)?.ok_or_else(lost)
    }

    /// Whether a run can be for a check of the hook's paths, although `top` touches none of them.
    /// A lower draft may need that check, and so does a change of a policy above those paths.
    fn may_need_run(&mut self, top: &DraftVersion, at: Revision) -> io::Result<bool> {
        let paths = self.hook.paths.paths();
        let policy = Name::new("POLICY").expect("the name is valid");
        let folders = paths.iter().flat_map(RepoPath::parents).chain([RepoPath::root()]);
        let policies = folders.filter_map(|folder| folder.join(&policy).ok());
        let wanted = Selection::from_iter(policies.chain(paths.iter().cloned()));
        for version in self.tested_versions(top, at)? {
            for path in wanted.paths() {
                self.change_count += version.change_count;
                if !first_version_changes_under(self.tables, &version, path)?.is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The versions whose checks a run answers. On a candidate, that is the stack without its landed drafts.
    fn tested_versions(&self, top: &DraftVersion, at: Revision) -> io::Result<Vec<DraftVersion>> {
        let (mut tested, mut parent) = (vec![top.clone()], top.parent);
        let (Revision::Candidate(number), Some(_)) = (at, parent) else { return Ok(tested) };
        let lost = || io::Error::other(format!("the candidate {number} is lost"));
        let versions = read_candidate(self.tables, number)?.ok_or_else(lost)?.versions;
        let drafts = versions.into_iter().map(|number| Ok(self.version(number)?.draft));
        let open_drafts = drafts.collect::<io::Result<Vec<_>>>()?;
        while let Some(number) = parent {
            let lower = self.version(number)?;
            parent = lower.parent;
            if open_drafts.contains(&lower.draft) {
                tested.push(lower);
            }
        }
        Ok(tested)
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

/// Adds the revision, and a Git ref that never names anything else. A version that is laid over another
/// number than its base has no such ref.
fn with_revision(mut data: Value, revision: Revision, branch: Option<&RefName>) -> Value {
    let text = revision.text_on(branch.filter(|_| revision.trunk_seq().is_on_branch()));
    match (revision.stated_seq(), revision.layer()) {
        (_, None) => data["revision_ref"] = json!(format!("{}{text}", Revision::LAND_REFS)),
        (None, Some(layer)) => data["revision_ref"] = json!(layer.git_ref()),
        (Some(_), Some(_)) => {}
    }
    data["revision"] = json!(text);
    if let Some(branch) = branch {
        data["branch"] = json!(branch);
    }
    data
}
