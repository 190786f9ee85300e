//! Reads and compares the files of one page of a land or a draft.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use http::Uri;
use trunkline_admission::Budget;
use trunkline_model::{Change, FileEntry, Mode, RepoPath, Revision};
use trunkline_protocol::Result;
use trunkline_repo::{Repo, unless_purged};

use crate::code::{self, TEXT_BYTES_MAX};
use crate::diff::{self, Excerpt, PAGE_LONG_LINE_BYTES, Window};
use crate::highlight::{Colours, Passage, question};
use crate::layout::PAGE_LINES;
use crate::link::query;
use crate::{Web, text};

pub(crate) const PAGE_FILES: usize = 100;
/// The most lines of a diff that shares its page with other diffs.
const SHARED_LINES_MAX: usize = 300;
const CONTEXT_LINES: usize = 3;
pub(crate) const READS_AT_ONCE: usize = 16;
const PURGED: &str = "An administrator has purged one of the two versions.";

/// One path's change, with the file that it is compared to.
pub(crate) struct Edit {
    pub(crate) path: RepoPath,
    pub(crate) old: Option<FileEntry>,
    pub(crate) new: Option<FileEntry>,
    /// The revision that holds `old`.
    pub(crate) old_at: Revision,
    /// The revision that holds `new`.
    pub(crate) new_at: Revision,
    /// Where `old` is, if it is at another path.
    pub(crate) source: Option<Source>,
    /// What the reader must know about this comparison.
    pub(crate) warnings: Vec<&'static str>,
    pub(crate) body: Body,
}

pub(crate) struct Source {
    pub(crate) path: RepoPath,
    /// Whether this edit also stands for the deletion of the source.
    pub(crate) is_deleted: bool,
}

pub(crate) enum Body {
    /// The page had no space left, so the diff is on a page of its own.
    Elsewhere,
    /// Says why there is no diff.
    Note(&'static str),
    Images,
    Texts([Vec<u8>; 2]),
    Diff(Excerpt),
}

impl Edit {
    pub(crate) fn new(path: RepoPath, [(old, old_at), (new, new_at)]: [Side; 2]) -> Self {
        let (source, warnings, body) = (None, Vec::new(), Body::Elsewhere);
        Edit { path, old, new, old_at, new_at, source, warnings, body }
    }

    /// Whether the contents differ, although there is no diff whose lines could be counted.
    pub(crate) fn is_uncounted(&self) -> bool {
        let content = |file: Option<FileEntry>| file.filter(|it| it.size > 0).map(|it| it.content);
        content(self.old) != content(self.new) && !matches!(self.body, Body::Diff(_))
    }

    pub(crate) fn old_path(&self) -> &RepoPath {
        self.source.as_ref().map_or(&self.path, |source| &source.path)
    }
}

/// A file, or its absence, and the revision that it is in.
pub(crate) type Side = (Option<FileEntry>, Revision);

/// The edits that turn `old_at` into `new_at`. Each change comes with the file that it replaces.
///
/// An added file and a deleted file become one rename if the writer noted so, or if their contents
/// are equal. Only changes in this list are joined, so that no deletion is hidden from every page.
pub(crate) async fn of_changes(
    repo: &Repo,
    changes: Vec<(Change, Option<FileEntry>)>,
    [old_at, new_at]: [Revision; 2],
) -> Result<Vec<Edit>> {
    let deletions = changes.iter().filter(|(change, _)| change.file.is_none());
    let deletions = Vec::from_iter(deletions.filter_map(|(it, old)| Some((&it.path, (*old)?))));
    let (mut edits, mut renamed) = (Vec::new(), BTreeSet::new());
    for (Change { path, file, copied_from }, old) in &changes {
        let mut edit = Edit::new(path.clone(), [(*old, old_at), (*file, new_at)]);
        // A file that existed is compared with its own old version, whatever source its writer noted.
        // A new policy is shown whole, because some of its reviewers never had to read its source.
        if let (None, Some(new), false) = (old, file, path.is_policy_file()) {
            let is_equal = |(path, old): &&(&RepoPath, FileEntry)| {
                old.content == new.content && new.size > 0 && !renamed.contains(*path)
            };
            let equal = deletions.iter().find(is_equal).map(|(path, _)| *path);
            if let Some(source) = copied_from.as_ref().or(equal)
                && let Some(old) = repo.find(old_at, source).await?.and_then(|it| it.file())
            {
                let is_deleted = deletions.iter().any(|(path, _)| *path == source)
                    && renamed.insert(source.clone());
                (edit.old, edit.source) =
                    (Some(old), Some(Source { path: source.clone(), is_deleted }));
            }
        }
        edits.push(edit);
    }
    edits.retain(|edit| !renamed.contains(&edit.path));
    Ok(edits)
}

/// Fills in the edits' bodies, as far as one page has space, and colours their lines.
pub(crate) async fn compare(
    web: &Web,
    repo: &Repo,
    edits: Vec<Edit>,
    window: Window,
) -> Result<(Vec<Edit>, Colours)> {
    let (mut edits, budget) = (read_texts(repo, edits).await?, repo.context().budget.clone());
    let compare = move || Ok((question(&diff_texts(&mut edits, window, &budget)?), edits));
    let (question, edits) = repo.context().compute(compare).await?;
    Ok((edits, Colours::of(&web.highlighters, question).await))
}

/// The part of each diff that an address asks for.
pub(crate) fn window(uri: &Uri, is_one_file: bool) -> Window {
    let long_line_bytes = PAGE_LONG_LINE_BYTES;
    if !is_one_file {
        return Window {
            skipped: 0,
            limit: SHARED_LINES_MAX,
            context: CONTEXT_LINES,
            long_line_bytes,
        };
    }
    let context = if query(uri, "lines") == b"all" { u32::MAX as usize } else { CONTEXT_LINES };
    Window { skipped: code::lines_skipped(uri), limit: PAGE_LINES, context, long_line_bytes }
}

async fn read_texts(repo: &Repo, edits: Vec<Edit>) -> Result<Vec<Edit>> {
    let tombstones = repo.tombstones()?;
    let (mut bytes_left, mut reads) = (2 * TEXT_BYTES_MAX, Vec::new());
    for mut edit in edits {
        let files = [edit.old, edit.new];
        let [old_content, new_content] = files.map(|file| file.map(|file| file.content));
        let sizes = files.map(|file| file.map_or(0, |file| file.size));
        let is_image = code::image_type(&edit.path).is_some_and(|it| it != code::SVG)
            && files.iter().flatten().all(|file| file.mode == Mode::File);
        let unread = if files == [None, None] {
            Some(Body::Note("No file was here, before or after."))
        } else if sizes == [0, 0] {
            Some(Body::Note("An empty file."))
        } else if old_content == new_content && tombstones.covers_file(edit.new) {
            Some(Body::Note("The same contents, which an administrator has purged."))
        } else if old_content == new_content {
            Some(Body::Note("The same contents."))
        } else if files.into_iter().any(|file| tombstones.covers_file(file)) {
            Some(Body::Note(PURGED))
        } else if sizes.iter().any(|size| *size > TEXT_BYTES_MAX) {
            Some(Body::Note("Too large to compare here."))
        } else if sizes[0] + sizes[1] > bytes_left {
            Some(Body::Elsewhere)
        } else {
            bytes_left -= sizes[0] + sizes[1];
            None
        };
        reads.push(async move {
            edit.body = match unread {
                Some(body) => body,
                None => {
                    let texts = futures::try_join!(read(repo, files[0]), read(repo, files[1]));
                    let Some(texts) = unless_purged(texts)? else {
                        return Ok(Edit { body: Body::Note(PURGED), ..edit });
                    };
                    let texts = <[_; 2]>::from(texts);
                    // Text under an image's name is shown as text, so that it cannot escape review.
                    let is_shown = |text: &Vec<u8>| text.is_empty() || text::is_binary(text);
                    if is_image && texts.iter().all(is_shown) {
                        Body::Images
                    } else {
                        Body::Texts(texts)
                    }
                }
            };
            Ok(edit)
        });
    }
    stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await
}

async fn read(repo: &Repo, file: Option<FileEntry>) -> Result<Vec<u8>> {
    match file {
        Some(file) => code::read_start(repo, file).await,
        None => Ok(Vec::new()),
    }
}

/// Turns texts into diffs, and gives their lines for highlighting. Once the page is full, a diff
/// has no lines but still has its totals.
fn diff_texts(edits: &mut [Edit], mut window: Window, budget: &Budget) -> Result<Vec<Passage>> {
    let (mut passages, mut lines_left) = (Vec::new(), PAGE_LINES);
    for Edit { path, body, warnings, .. } in edits {
        let Body::Texts([old, new]) = body else { continue };
        if text::is_binary(old) && !new.is_empty() && !text::is_binary(new) {
            warnings.push("This text replaces a binary file, which is not shown.");
            old.clear();
        }
        // One NUL in a comment must not hide what else a change does to a text.
        *body = if text::is_binary(old) || old.is_empty() && text::is_binary(new) {
            Body::Note("A binary file.")
        } else {
            window.limit = window.limit.min(lines_left);
            let excerpt = diff::excerpt(old, new, window, budget)?;
            window.long_line_bytes -= excerpt.long_line_bytes;
            for stretch in &excerpt.stretches {
                lines_left -= stretch.lines.len();
                passages.push(code::passage(path, stretch.lines.clone()));
            }
            Body::Diff(excerpt)
        };
    }
    Ok(passages)
}
