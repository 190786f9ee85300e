//! Reading files, and showing a page of their lines.

use futures::TryStreamExt;
use http::Uri;
use maud::{Markup, html};
use trunkline_model::{FileEntry, Mode, RepoPath};
use trunkline_protocol::Result;
use trunkline_repo::{DIFF_BYTES_PER_TEXT_BYTE, Repo};

use crate::highlight::Passage;
use crate::layout::{PAGE_LINES, other_fields};
use crate::link::{query_number, with_query};
use crate::text;

/// No more of a file than this is read for a page.
pub(crate) const TEXT_BYTES_MAX: u64 = 4 << 20;

/// The file, or its first [`TEXT_BYTES_MAX`]. The caller is charged for comparing it, too.
pub(crate) async fn read_start(repo: &Repo, file: FileEntry) -> Result<Vec<u8>> {
    let wanted = file.size.min(TEXT_BYTES_MAX) as usize;
    let budget = &repo.context().budget;
    budget.keep(budget.reserve(DIFF_BYTES_PER_TEXT_BYTE * wanted).await?);
    let (mut pieces, mut bytes) = (repo.read_file(file).await?, Vec::with_capacity(wanted));
    while bytes.len() < wanted
        && let Some(piece) = pieces.try_next().await?
    {
        bytes.extend_from_slice(&piece[..piece.len().min(wanted - bytes.len())]);
    }
    Ok(bytes)
}

pub(crate) fn passage(path: &RepoPath, lines: Vec<String>) -> Passage {
    Passage { file_name: text::name(path.elements().next_back().unwrap_or_default()), lines }
}

/// How many lines come before the page that the address asks for.
pub(crate) fn lines_skipped(uri: &Uri) -> usize {
    query_number(uri, "from").map_or(0, |first| first.clamp(1, u32::MAX.into()) as usize - 1)
}

pub(crate) fn line_pager(uri: &Uri, has_more: bool) -> Markup {
    let skipped = lines_skipped(uri);
    let after = |lines: usize| with_query(uri.path(), uri, &[("from", &(lines + 1).to_string())]);
    html! {
        @if skipped > 0 || has_more {
            .pager {
                form {
                    (other_fields(uri, "from"))
                    input name="from" placeholder="Start at line…" aria-label="Start at line" inputmode="numeric";
                }
                @if skipped > 0 { a.button href=(after(skipped.saturating_sub(PAGE_LINES))) { "Previous" } }
                @if has_more { a.button rel="next" href=(after(skipped + PAGE_LINES)) { "Next" } }
            }
        }
    }
}

pub(crate) const SVG: &str = "image/svg+xml";

/// The media type of a file whose name says that a browser can show it as an image.
pub(crate) fn image_type(path: &RepoPath) -> Option<&'static str> {
    Some(match text::extension(path).as_str() {
        "png" => "image/png",
        "jpg" | "jpeg" => "image/jpeg",
        "gif" => "image/gif",
        "webp" => "image/webp",
        "avif" => "image/avif",
        "ico" => "image/x-icon",
        "svg" => SVG,
        _ => return None,
    })
}

pub(crate) fn mode_name(mode: Mode) -> &'static str {
    match mode {
        Mode::File => "file",
        Mode::Exec => "executable",
        Mode::Symlink => "symlink",
        Mode::Gitlink => "submodule",
    }
}

/// A word for any mode but the usual one.
pub(crate) fn mode_tag(mode: Mode) -> Markup {
    html! { @if mode != Mode::File { span.tag { (mode_name(mode)) } } }
}
