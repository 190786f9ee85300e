//! A folder at a number.

use axum::Extension;
use axum::extract::State;
use axum::response::{IntoResponse, Redirect};
use http::Uri;
use maud::{Markup, html};
use trunkline_http::ApiResult;
use trunkline_model::{Mode, Name, PathEntry, RepoPath, RevisionName};
use trunkline_protocol::{Error, ErrorCode, Result};
use trunkline_repo::Repo;

use super::{file, files_at};
use crate::code::{self, mode_tag};
use crate::layout::{self, Holds, Section, pager, place_bar};
use crate::link::{Place, encode, encode_revision, query, query_text};
use crate::{Site, markdown, text};

const PAGE_ENTRIES: usize = 500;

pub(crate) async fn tree(
    State(web): Site,
    place: Place,
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult {
    if let Some(found) = files_at(&repo, place.at, &[&place.path]).await?[0] {
        return file::show(&web, repo, place, found, None, &uri).await;
    }
    let cursor = query(&uri, "after");
    let after = (!cursor.is_empty()).then(|| Name::new(&cursor)).transpose()?;
    let missing =
        || Error::not_found(format!("there is no {:?} at {}", place.path, place.revision_text()));
    let page = repo.list(place.at, &place.path, after.clone(), PAGE_ENTRIES);
    let mut page = page.await?.ok_or_else(missing)?;
    if after.is_none() && page.next.is_none() {
        page.items.sort_by_key(|(_, found)| *found != PathEntry::Folder);
    }
    let (folder, next) = (place.link("tree"), page.next.as_ref().map(Name::as_bytes));
    let tombstones = repo.tombstones()?;
    let content = html! {
        (place_bar(&place, "tree", Holds::Folder))
        (pager(&folder, &uri, next))
        ul.entries.card {
            @for (name, found) in &page.items {
                li.folder[*found == PathEntry::Folder] {
                    a href={ (folder) "/" (encode(name.as_bytes())) } { (text::name(name.as_bytes())) }
                    @if let PathEntry::File(file) = found {
                        (mode_tag(file.mode))
                        @if tombstones.covers(file.content) { span.tag.removed { "purged" } }
                        span.faint { (text::size(file.size)) }
                    }
                }
            }
            @if page.items.is_empty() { li.faint { "Nothing here." } }
        }
        @if cursor.is_empty() { (readme(&repo, &place).await?) }
    };
    layout::page(&repo, Section::Files, &place.title(), content)
}

async fn readme(repo: &Repo, folder: &Place) -> Result<Markup> {
    let separator: &[u8] = if folder.path.is_root() { b"" } else { b"/" };
    let Ok(path) = RepoPath::new([folder.path.as_bytes(), separator, b"README.md"].concat()) else {
        return Ok(html! {});
    };
    let found = files_at(repo, folder.at, &[&path]).await?[0];
    let Some(found) = found.filter(|it| it.mode == Mode::File && markdown::fits(&path, *it)) else {
        return Ok(html! {});
    };
    // The folder can be listed even if this one file is purged, or the blob store is down.
    let source = match code::read_start(repo, found).await {
        Ok(source) => source,
        Err(error) => {
            let is_purged = error.code == ErrorCode::Purged;
            let reason =
                if is_purged { "an administrator has purged this version" } else { &error.message };
            return Ok(html! { p.card.empty { "README.md cannot be shown: " (reason) "." } });
        }
    };
    let place = Place { path, ..folder.clone() };
    repo.context().compute(move || Ok(file::document(&place, &source))).await
}

/// Where the form that changes the revision leads. `to` is one of our pages, at 0.
pub(crate) async fn go(uri: Uri) -> ApiResult {
    let to = String::from_utf8_lossy(&query(&uri, "to")).into_owned();
    let at = query_text(&uri, "at").unwrap_or_default();
    at.trim().parse::<RevisionName>()?;
    let at = encode_revision(at.trim());
    let is_ours = ["/tree/0", "/log/0", "/blame/0"].iter().any(|page| to.starts_with(page));
    if !is_ours || !to.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(Error::invalid("that is not the address of a page").into());
    }
    Ok(Redirect::to(&to.replacen('0', &at, 1)).into_response())
}
