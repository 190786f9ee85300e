//! Keeps a push for review from changing which files belong to which draft of a stack.
//!
//! Git shows a version as one commit, which lacks all that is outside the clone's folder, and which
//! includes the drafts beneath it. Saving that commit must neither drop the first nor take in the second.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::iter;
use std::num::Wrapping;
use std::ops::Range;

use futures::StreamExt;
use trunkline_client::Client;
use trunkline_model::{
    Change, ChangeId, DraftState, DraftVersion, FileEntry, RepoPath, Seq, VersionNumber,
};
use trunkline_protocol::{Draft, Error, ErrorCode, Result, VersionSearch};

use super::commits::PushedCommit;
use super::foreign_commits::find_version;
use super::land::PushInProgress;
use crate::limits::{COMPARED_LINES_MAX, COMPARISON_BYTES, STACK_COMPARED_BYTES_MAX};

/// What each changed path holds afterwards.
pub(super) type Files = HashMap<RepoPath, Option<FileEntry>>;

/// A version that lies beneath another.
struct LowerVersion {
    number: VersionNumber,
    base: Seq,
    message: String,
    is_open: bool,
    unlanded: Files,
}

impl PushInProgress<'_> {
    /// `commit` continues `draft`, and `saved` has all drafts of this push.
    pub(super) async fn check_keeps_stack(
        &self,
        draft: &Draft,
        commit: &PushedCommit,
        saved: &[&ChangeId],
    ) -> Result<()> {
        let (client, folder) = (&self.payer.client, self.repository.name.folder());
        let is_fetched = commit.marked_version().is_some()
            || draft.versions.iter().any(|it| commit.has_author(&it.actor.name));
        let (newest, replaced) = (draft.newest(), draft.newest().number);
        let own = files_of(client, replaced).await?;
        let beneath = lower_versions(client, newest, saved).await?;
        if let Some(path) = path_outside(&folder, &own, &beneath) {
            return Err(Error::invalid(format!(
                "version {replaced} brings a change of {path:?}, which is outside this clone's \
                 folder and would be dropped; continue the draft in a clone of the whole trunk, \
                 or in a working copy"
            )));
        }
        for LowerVersion { number, base, message, is_open, unlanded } in beneath {
            // A squash keeps both messages, and a fetched commit has only that of its own draft.
            let count = |text| count_lines(text, VersionSearch::subject_of(&message));
            if !is_fetched && count(&commit.message) > count(&newest.message) {
                continue;
            }
            for change in commit.changes.iter() {
                let Some(&lower) = unlanded.get(&change.path) else { continue };
                if !is_fetched && !self.has_edit(commit, change, base, lower).await? {
                    continue;
                }
                let other_way = match is_open {
                    true => format!("after {number} has landed"),
                    false => "take out those changes, which have been withdrawn".to_owned(),
                };
                let squash =
                    if is_fetched { "" } else { "; a squash must keep both subject lines" };
                return Err(Error::invalid(format!(
                    "commit {} also holds the changes of version {number}, which lies beneath \
                     {replaced}; continue a stacked draft in a working copy, or {other_way}{squash}",
                    commit.id
                )));
            }
        }
        // The commit may have been fetched before the draft left its stack.
        let mut earlier =
            Vec::from_iter(draft.versions.iter().filter(|it| it.parent != newest.parent));
        earlier.dedup_by_key(|version| version.parent);
        for version in earlier {
            for LowerVersion { number, unlanded, .. } in
                lower_versions(client, version, saved).await?
            {
                if commit.changes.iter().any(|change| {
                    let has_it = |files: &Files| files.get(&change.path) == Some(&change.file);
                    has_it(&unlanded) && !has_it(&own)
                }) {
                    return Err(Error::invalid(format!(
                        "commit {} also holds the changes of version {number}, which no longer lies \
                         beneath its draft; fetch refs/drafts/{replaced}, and amend that commit",
                        commit.id
                    )));
                }
            }
        }
        Ok(())
    }

    /// Refuses the fetched commit of a draft if it holds changes of the drafts beneath it, or lacks
    /// changes of either outside this clone's folder. A candidate may hold drafts of any folder.
    pub(super) async fn check_is_one_whole_draft(&self, commit: &PushedCommit) -> Result<()> {
        let (client, folder) = (&self.payer.client, self.repository.name.folder());
        if !folder.is_root() && commit.is_candidate() && self.find(commit.id).await?.is_none() {
            return Err(Error::invalid(format!(
                "commit {} is a candidate of the queue, and lacks all its changes outside this clone's \
                 folder; let the queue land it, or make this part your own with \
                 `git commit --amend --reset-author`",
                commit.id
            )));
        }
        // Of several versions that were saved within one second, the commit may stand for any.
        for version in self.fetched_versions(commit).await? {
            if let Some(number) = self.hidden_version(commit, &version).await?
                && self.find(commit.id).await?.is_none()
            {
                return Err(Error::invalid(format!(
                    "commit {} also holds the changes of version {number}, which lies beneath its draft \
                     and has not landed; take those changes out, or make the commit your own with \
                     `git commit --amend --reset-author`",
                    commit.id
                )));
            }
            if !folder.is_root()
                && let files = files_of(client, version.number).await?
                && let beneath = lower_versions(client, &version, &[]).await?
                && let Some(path) = path_outside(&folder, &files, &beneath)
                && self.find(commit.id).await?.is_none()
            {
                return Err(Error::invalid(format!(
                    "commit {} lacks the change that version {} brings to {path:?}, which is outside \
                     this clone's folder; use `trunkline submit` or a clone of the whole trunk, or \
                     make this part your own with `git commit --amend --reset-author`",
                    commit.id, version.number
                )));
            }
        }
        Ok(())
    }

    /// A version beneath `top` that has an unlanded change of one of the commit's paths.
    pub(super) async fn hidden_version(
        &self,
        commit: &PushedCommit,
        top: &DraftVersion,
    ) -> Result<Option<VersionNumber>> {
        let is_touched = |lower: &&LowerVersion| {
            commit.changes.iter().any(|change| lower.unlanded.contains_key(&change.path))
        };
        let beneath = lower_versions(&self.payer.client, top, &[]).await?;
        Ok(beneath.iter().find(is_touched).map(|lower| lower.number))
    }

    pub(super) async fn file_in_parent(
        &self,
        commit: &PushedCommit,
        path: &RepoPath,
    ) -> Result<Option<FileEntry>> {
        let earlier = self.chain.commits.iter().take_while(|it| it.id != commit.id);
        let newest = earlier.flat_map(|it| it.changes.iter()).filter(|it| it.path == *path).last();
        match newest {
            Some(change) => Ok(change.file),
            None => self.payer.client.find_file(self.base().await?.0, path).await,
        }
    }

    /// Whether a commit's change includes the edit by which a version turns its base's file into `edited`.
    /// In doubt it does.
    pub(super) async fn has_edit(
        &self,
        commit: &PushedCommit,
        change: &Change,
        base: Seq,
        edited: Option<FileEntry>,
    ) -> Result<bool> {
        let (Some(edited), Some(pushed)) = (edited, change.file) else {
            return Ok(edited == change.file);
        };
        let client = &self.payer.client;
        let original = client.find_file(base, &change.path).await?;
        let parent = self.file_in_parent(commit, &change.path).await?;
        let files = [original, Some(edited), parent, Some(pushed)];
        if parent == Some(edited) {
            return Ok(false);
        }
        if original.is_some_and(|original| original.content == edited.content) {
            return Ok(pushed.mode == edited.mode && parent.is_none_or(|it| it.mode != edited.mode));
        }
        Ok(edited == pushed || self.compare(files, repeats_edit).await?.unwrap_or(true))
    }

    /// What a land has changed in this clone's folder.
    pub(super) async fn landed_files(&self, land: Seq) -> Result<Files> {
        let folder = self.repository.name.folder();
        let changes = self.payer.client.changes(land).await?.into_iter();
        Ok(changes.filter(|it| folder.covers(&it.path)).map(|it| (it.path, it.file)).collect())
    }

    /// Whether the commit makes all edits by which a land has left the files `landed`, and no others.
    /// In doubt it does not.
    pub(super) async fn repeats_land(
        &self,
        commit: &PushedCommit,
        land: Seq,
        landed: &Files,
    ) -> Result<bool> {
        let paths = commit.paths();
        if paths.len() != landed.len() || paths.iter().any(|path| !landed.contains_key(*path)) {
            return Ok(false);
        }
        for change in commit.changes.iter() {
            let (edited, pushed) = (landed[&change.path], change.file);
            if edited == pushed {
                continue;
            }
            let original = self.payer.client.find_file(Seq(land.0 - 1), &change.path).await?;
            let files =
                [original, edited, self.file_in_parent(commit, &change.path).await?, pushed];
            if !self.are_same_edits(files).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The files are those before and after each of two edits. In doubt the edits differ.
    pub(super) async fn are_same_edits(&self, files: [Option<FileEntry>; 4]) -> Result<bool> {
        let [_, first, _, second] = files;
        Ok(first == second
            || first.map(|it| it.mode) == second.map(|it| it.mode)
                && self.compare(files, |texts| Some(is_same_edit(texts))).await? == Some(true))
    }

    /// Gives the files' contents to `judge`. The result is `None` if they are too large or are gone.
    pub(super) async fn compare<T: Send + 'static>(
        &self,
        files: [Option<FileEntry>; 4],
        judge: fn(&[Vec<u8>; 4]) -> Option<T>,
    ) -> Result<Option<T>> {
        let bytes: u64 = files.iter().flatten().map(|file| file.size).sum();
        if bytes > STACK_COMPARED_BYTES_MAX {
            return Ok(None);
        }
        let _memory = self.payer.budget.reserve(bytes as usize + COMPARISON_BYTES).await?;
        let mut texts = [const { Vec::new() }; 4];
        for (text, file) in texts.iter_mut().zip(files) {
            let Some(file) = file else { continue };
            if let Some(pushed) = self.chain.blobs.get(&file.content) {
                *text = pushed.to_vec();
                continue;
            }
            let mut pieces = self.payer.client.read_file(file);
            text.reserve_exact(file.size as usize);
            while let Some(piece) = pieces.next().await {
                match piece {
                    Err(error) if !error.is_retryable() => return Ok(None),
                    piece => text.extend_from_slice(&piece?),
                }
            }
        }
        self.payer.compute(move || Ok(judge(&texts))).await
    }
}

/// The texts are a file before and after each of two edits. Tells whether both add and remove the same
/// lines. Edits that only move lines must give them the same neighbours.
pub(super) fn is_same_edit(texts: &[Vec<u8>; 4]) -> bool {
    match edit_hashes::<1>(texts) {
        [0, 0] => matches!(edit_hashes::<2>(texts), [first, second] if first == second),
        [first, second] => first == second,
    }
}

/// Whether two edits are the same, and so are the lines around them. Git compares three lines on each
/// side, but may place an edit a few lines away if lines repeat. So this compares seven.
pub(super) fn has_same_context(texts: &[Vec<u8>; 4]) -> bool {
    let [first, second] = edit_hashes::<8>(texts);
    first == second
}

/// For each of two edits, a hash of the runs of `LINES` lines that it adds and removes.
fn edit_hashes<const LINES: usize>(texts: &[Vec<u8>; 4]) -> [u64; 2] {
    let hasher = RandomState::new();
    let [base, edited, parent, pushed] = texts.each_ref().map(|text| {
        let lines = text.split_inclusive(|byte| *byte == b'\n').map(|line| hasher.hash_one(line));
        let mut run = [0; LINES];
        let runs = lines.chain(iter::repeat_n(0, LINES - 1)).map(|line| {
            run.rotate_left(1);
            run[LINES - 1] = line;
            Wrapping(hasher.hash_one(run))
        });
        runs.sum::<Wrapping<u64>>()
    });
    [(edited - base).0, (pushed - parent).0]
}

/// The texts are a file before and after an edit, and before and after a commit. Tells whether the commit
/// adds or removes over half of the edit's lines that its parent lacks. The result is `None` if the
/// edit has too many lines.
pub(super) fn repeats_edit(texts: &[Vec<u8>; 4]) -> Option<bool> {
    let is_lacking = |[base, edited, parent, _]: &&[u32; 4]| edited.cmp(base) == edited.cmp(parent);
    let is_repeated =
        |[_, edited, parent, pushed]: &&[u32; 4]| edited.cmp(parent) == pushed.cmp(parent);
    let mut lines = count_edited(texts, |_, line| line)?;
    // Unrelated edits share blank lines and brackets.
    lines.retain(|line, _| {
        !line.iter().all(|byte| byte.is_ascii_whitespace() || byte.is_ascii_punctuation())
    });
    if !lines.is_empty() {
        let lacking = lines.values().filter(is_lacking);
        return Some(2 * lacking.clone().filter(is_repeated).count() > lacking.count());
    }
    drop(lines);
    // An edit of only such lines, or of the order of lines, shows in which lines are neighbours.
    let pairs = count_edited(texts, |previous, line| previous.start..line.end)?;
    Some(pairs.is_empty() || pairs.values().any(|it| is_lacking(&it) && is_repeated(&it)))
}

/// How often each text has the pieces whose number differs between the first two texts.
/// `piece` gets the places of the previous line and of each line.
fn count_edited(
    texts: &[Vec<u8>; 4],
    piece: fn(Range<usize>, Range<usize>) -> Range<usize>,
) -> Option<HashMap<&[u8], [u32; 4]>> {
    let pieces = |side: usize| {
        let (text, mut place) = (&texts[side], 0..0);
        text.split_inclusive(|byte| *byte == b'\n').map(move |line| {
            let previous = place.clone();
            place = previous.end..previous.end + line.len();
            &text[piece(previous, place.clone())]
        })
    };
    // A table of all pieces would be many times larger than the texts. In these sums, the hashes of
    // the pieces that the edit leaves alone cancel out.
    let (hasher, mut sums) = (RandomState::new(), vec![Wrapping(0u64); COMPARED_LINES_MAX]);
    let slot = |hash: u64| hash as usize % COMPARED_LINES_MAX;
    pieces(0).map(|it| hasher.hash_one(it)).for_each(|hash| sums[slot(hash)] += hash);
    pieces(1).map(|it| hasher.hash_one(it)).for_each(|hash| sums[slot(hash)] -= hash);
    let mut counts = HashMap::<&[u8], [u32; 4]>::new();
    for side in 0..texts.len() {
        for piece in pieces(side).filter(|it| sums[slot(hasher.hash_one(it))].0 != 0) {
            counts.entry(piece).or_default()[side] += 1;
            if counts.len() > COMPARED_LINES_MAX {
                return None;
            }
        }
    }
    counts.retain(|_, [base, edited, ..]| base != edited);
    Some(counts)
}

/// How many lines of a message are this subject, even behind a bullet.
fn count_lines(message: &str, subject: &str) -> usize {
    let starts = message.lines().filter_map(|line| line.trim_end().strip_suffix(subject));
    starts.filter(|start| !subject.is_empty() && !start.contains(char::is_alphanumeric)).count()
}

/// A path outside the folder that a version changes, or an open draft beneath it.
fn path_outside<'a>(
    folder: &RepoPath,
    own: &'a Files,
    beneath: &'a [LowerVersion],
) -> Option<&'a RepoPath> {
    let open = beneath.iter().filter(|lower| lower.is_open).flat_map(|it| it.unlanded.keys());
    own.keys().chain(open).filter(|path| !folder.covers(path)).min()
}

/// The versions beneath `top`. They end before a draft in `saved`, which is checked in its own turn.
async fn lower_versions(
    client: &Client,
    top: &DraftVersion,
    saved: &[&ChangeId],
) -> Result<Vec<LowerVersion>> {
    let (mut found, mut next) = (Vec::new(), top.parent);
    while let Some(number) = next {
        let Some(version) = find_version(client, number).await? else { break };
        if saved.contains(&&version.draft) {
            break;
        }
        let draft = client.draft(version.draft).await?;
        let mut unlanded = files_of(client, number).await?;
        if let Some(seq) = draft.seq {
            // A rebase by the server gives the same changes other contents.
            let rebased = match draft.newest() {
                newest if newest.is_rebase_of(number) => files_of(client, newest.number).await?,
                _ => unlanded.clone(),
            };
            unlanded.retain(|path, _| rebased.contains_key(path));
            for change in client.changes(seq).await? {
                if rebased.get(&change.path) == Some(&change.file) {
                    unlanded.remove(&change.path);
                }
            }
        }
        found.push(LowerVersion {
            number,
            base: version.base,
            message: version.message,
            is_open: draft.state == DraftState::Open,
            unlanded,
        });
        next = version.parent;
    }
    Ok(found)
}

/// Whether the version changes one of these paths. An expired version may have changed any.
pub(super) async fn may_change_any(
    client: &Client,
    number: VersionNumber,
    paths: &[&RepoPath],
) -> Result<bool> {
    let files = files_of(client, number).await?;
    Ok(paths.iter().any(|path| files.is_empty() || files.contains_key(*path)))
}

/// An expired version has no files left.
pub(super) async fn files_of(client: &Client, number: VersionNumber) -> Result<Files> {
    match client.draft_changes(number).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(Files::new()),
        changes => Ok(changes?.into_iter().map(|it| (it.change.path, it.change.file)).collect()),
    }
}
