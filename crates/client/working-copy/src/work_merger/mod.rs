//! How a replay merges the files of one working copy: by their attributes, with labelled markers.

mod round_trip;

use trunkline_git_format::attributes::MergeDriver;
use trunkline_model::{ChangedFiles, FileChange, FileEntry, RepoPath, Seq};
use trunkline_protocol::PathRevision;

use self::round_trip::RoundTrip;
use crate::attributes::{AttributeRules, uncommitted_attributes};
use crate::error::{Error, LaterChange, Result};
use crate::files::FileEdit;
use crate::merge::{Labels, Merged, Versions};
use crate::mix_up::{LocalTexts, is_mixed_up};
use crate::state::View;
use crate::trees::Trees;
use crate::work::{FileMerge, NamedFile, Renames, subject};

/// A marker names at most this many lands.
const LABEL_LANDS_MAX: usize = 4;

pub(crate) struct WorkMerger<'a> {
    trees: Trees<'a>,
    /// The changes of a base that is not saved yet.
    incoming: &'a [FileChange],
    uncommitted_attributes: Vec<FileChange>,
    /// The trunk's history of a file that we have renamed is under its old name.
    names_in_base: Renames,
    /// The base before the pull for whose conflicts some edits are waiting.
    base_before_pull: Option<Seq>,
    old_base: Seq,
    new_base: Seq,
    /// Whether a version that cannot be fetched makes a conflict, and not a failure.
    is_lenient: bool,
    /// What the files that are merged into lack, if the two bases do not tell.
    later_change: Option<LaterChange>,
}

impl<'a> WorkMerger<'a> {
    /// For a replay that leads from the view `before` to the view `after`, whose base has the `incoming` changes.
    pub(crate) fn new(
        trees: Trees<'a>,
        before: &View,
        after: &View,
        incoming: &'a [FileChange],
    ) -> Self {
        WorkMerger {
            trees,
            incoming,
            uncommitted_attributes: uncommitted_attributes(&after.work),
            names_in_base: after.work.names_in_base(),
            base_before_pull: before.pull_start.map(|(_, base)| base),
            old_base: before.origin.base,
            new_base: after.origin.base,
            is_lenient: false,
            later_change: None,
        }
    }
}

impl FileMerge for WorkMerger<'_> {
    fn merge(&self, path: &RepoPath, versions: Versions, label: &str) -> Result<Merged> {
        self.merge_with_labels(path, versions, || self.labels(path, label))
    }

    fn trial_merge(&self, versions: Versions) -> Result<Merged> {
        match self.trees.merger().merge(versions, Labels::default) {
            Err(Error::Trunk(cause)) if self.is_lenient || cause.is_missing_object() => {
                Ok(Merged::Impossible)
            }
            other => other,
        }
    }

    fn is_renamed(&self, old: NamedFile<'_>, new: NamedFile<'_>) -> bool {
        crate::renames::resembles(old, new, self.trees.contents)
    }

    fn is_mixed_up(&self, changed: &ChangedFiles, path: &RepoPath) -> Result<bool> {
        let contents = self.trees.contents;
        match is_mixed_up(contents, changed, path) {
            // A command that stays on its base works offline too.
            Err(Error::Trunk(_)) if self.old_base == self.new_base => {
                is_mixed_up(LocalTexts(contents), changed, path)
            }
            other => other,
        }
    }

    fn oppose(&self, path: &RepoPath, versions: Versions, label: &str) -> Result<Merged> {
        let labels = || match (self.labels(path, label), self.names_in_base.get(path)) {
            ([ours, theirs], Some(source)) if versions.theirs.is_none() => {
                let fate = match self.trees.host.is_file(self.new_base, source) {
                    Ok(true) => "may have been replaced",
                    _ => "deleted",
                };
                [ours, format!("{source} {fate} in {theirs}")]
            }
            (labels, _) => labels,
        };
        let Versions { ours, theirs, .. } = versions;
        match self.trees.merger().oppose(ours, theirs, self.driver(path)?, labels) {
            Err(Error::Trunk(_)) if self.is_lenient => Ok(Merged::Impossible),
            other => other,
        }
    }
}

impl WorkMerger<'_> {
    fn merge_with_labels(
        &self,
        path: &RepoPath,
        versions: Versions,
        labels: impl Fn() -> Labels,
    ) -> Result<Merged> {
        let merger = self.trees.merger();
        let may_be_secret = || {
            let ignored = || self.trees.ignored_among([path].into_iter());
            versions.ancestor.is_none()
                && !ignored().is_ok_and(|(ignored, lacks_rules)| ignored.is_empty() && !lacks_rules)
        };
        let driver = || match self.driver(path)? {
            MergeDriver::Union if may_be_secret() => Ok(MergeDriver::Text),
            driver => Ok(driver),
        };
        let merge = |versions| merger.merge_with(versions, driver, &labels);
        match merge(versions) {
            // Without its ancestor, the file counts as added on both sides.
            Err(Error::Trunk(cause)) if self.is_lenient || cause.is_missing_object() => {
                match merge(Versions { ancestor: None, ..versions }) {
                    Ok(Merged::Clean(_)) | Err(Error::Trunk(_)) => Ok(Merged::Impossible),
                    other => other,
                }
            }
            other => other,
        }
    }

    /// The check that must pass before these merges, if they lead to older files.
    pub(crate) fn round_trip(&self) -> Option<RoundTrip<'_>> {
        let of_bases =
            (self.new_base < self.old_base).then_some(LaterChange::LandAfter(self.new_base));
        self.later_change.or(of_bases).map(|later_change| self.round_trip_before(later_change))
    }

    fn round_trip_before(&self, later_change: LaterChange) -> RoundTrip<'_> {
        RoundTrip { files: self.trees.merger(), work: self, later_change }
    }

    /// Whether `edit` is known to survive a merge into an `older` version of its file.
    pub(crate) fn keeps_whole(&self, edit: &FileEdit, older: Option<FileEntry>) -> bool {
        let versions = Versions { ancestor: edit.old, ours: edit.new, theirs: older };
        let check = self.round_trip_before(LaterChange::LandAfter(self.new_base));
        check.merge(&edit.path, versions, "").is_ok()
    }

    /// For merges into files that lack a change which the edits were written on.
    pub(crate) fn going_back_before(self, later_change: Option<LaterChange>) -> Self {
        WorkMerger { later_change, ..self }
    }

    /// For a replay that must succeed although the trunk is unreachable, or lacks the old base.
    pub(crate) fn without_needing_the_trunk(self) -> Self {
        WorkMerger { is_lenient: true, base_before_pull: None, old_base: self.new_base, ..self }
    }

    /// For work that was written against another base than the transaction's first.
    pub(crate) fn for_work_written_on(self, old_base: Seq) -> Self {
        WorkMerger { old_base, ..self }
    }

    fn driver(&self, path: &RepoPath) -> Result<MergeDriver> {
        match AttributeRules(self.trees).merge_driver(
            path,
            self.incoming,
            &self.uncommitted_attributes,
        ) {
            Err(_) if self.is_lenient => Ok(MergeDriver::Manual),
            other => other,
        }
    }

    /// Names the lands that changed the file. A merge does not fail for want of a label.
    fn labels(&self, path: &RepoPath, ours: &str) -> Labels {
        let since = self.base_before_pull.unwrap_or(self.old_base);
        let line = if self.new_base.is_on_branch() { "branch" } else { "trunk" };
        let text = |seq| self.trees.state.head.origin.number_text(seq);
        if since == self.new_base {
            return [
                ours.to_owned(),
                format!("{line} {} and the commits beneath", text(self.new_base)),
            ];
        }
        let (host, limit) = (self.trees.host, LABEL_LANDS_MAX as u32 + 1);
        let history_of = |name| host.history(name, self.new_base, limit).unwrap_or_default();
        let has_news = |lands: &Vec<PathRevision>| lands.iter().any(|it| it.summary.seq > since);
        let old_name = self.names_in_base.get(path);
        let mut history = history_of(old_name.unwrap_or(path));
        // The trunk may have left our renamed file alone, and put another under its new name.
        if old_name.is_some() && !has_news(&history) {
            history = Some(history_of(path)).filter(has_news).unwrap_or(history);
        }
        let Some(PathRevision { summary: newest, .. }) = history.first() else {
            return [ours.to_owned(), format!("{line} {}", text(self.new_base))];
        };
        let (author, message) = (&newest.header.author, &newest.header.message);
        let mut theirs = format!("land {} by {author}: {}", text(newest.seq), subject(message));
        let earlier = history[1..].iter().map(|revision| revision.summary.seq);
        for (index, seq) in earlier.filter(|seq| *seq > since).map(text).enumerate() {
            theirs += &match index + 1 {
                1 => format!("; also land {seq}"),
                LABEL_LANDS_MAX => " and earlier lands".to_owned(),
                _ => format!(", {seq}"),
            };
        }
        [ours.to_owned(), theirs]
    }
}
