//! Addresses: `/PAGE/REVISION/PATH`, where a path is any bytes.

use axum::extract::FromRequestParts;
use axum::response::{IntoResponse, Redirect, Response};
use http::Uri;
use http::request::Parts;
use maud::{Markup, html};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use trunkline_http::ApiError;
use trunkline_model::{BranchNumber, RefName, RepoPath, Revision, Seq, VersionNumber};
use trunkline_protocol::{Error, Freshness, Result};
use trunkline_repo::Repo;

use crate::text;

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

/// A path at any revision.
#[derive(Clone)]
pub(crate) struct Place {
    pub(crate) at: Revision,
    pub(crate) path: RepoPath,
    /// The name of the branch that `at` is on, if this is the place of a request.
    pub(crate) branch: Option<RefName>,
}

impl Place {
    pub(crate) fn root(at: impl Into<Revision>) -> Self {
        Place { at: at.into(), path: RepoPath::root(), branch: None }
    }

    /// The same path at another number.
    pub(crate) fn when(&self, at: Seq) -> Self {
        let branch = self.branch.clone().filter(|_| at.is_on_branch());
        Place { at: at.into(), path: self.path.clone(), branch }
    }

    /// The number, for a page that shows history.
    pub(crate) fn seq(&self) -> Result<Seq> {
        self.at
            .landed()
            .ok_or_else(|| Error::invalid("a draft has no history of its own; use a trunk number"))
    }

    pub(crate) fn revision_text(&self) -> String {
        text::revision(self.at, self.branch.as_ref())
    }

    pub(crate) fn link(&self, page: &str) -> String {
        link(page, self.at, self.path.as_bytes())
    }

    fn root_name(&self) -> &str {
        self.branch.as_ref().map_or("trunk", RefName::as_str)
    }

    /// Links to the folders above, then the name.
    pub(crate) fn breadcrumbs(&self) -> Markup {
        let mut folders = self.path.folders_above();
        html! {
            h1.crumbs {
                a href=(link("tree", self.at, b"")) { (self.root_name()) }
                @for name in self.path.elements() {
                    span.faint { "/" }
                    @if let Some(folder) = folders.next() {
                        a href=(link("tree", self.at, folder)) { (text::name(name)) }
                    } @else {
                        span { (text::name(name)) }
                    }
                }
            }
        }
    }

    pub(crate) fn title(&self) -> String {
        let name = self.path.elements().next_back().unwrap_or(self.root_name().as_bytes());
        format!("{} at {}", text::name(name), self.revision_text())
    }

    async fn of(repo: &Repo, uri: &Uri) -> Result<Result<Self, Redirect>> {
        let mut parts = uri.path().splitn(4, '/').skip(1);
        let [page, number, path] = [(); 3].map(|()| parts.next().unwrap_or_default());
        let path = RepoPath::file_or_folder(Vec::from_iter(percent_decode_str(path)))?;
        let head = repo.head(Seq::ZERO, Freshness::Known).await?;
        if number == "head" {
            let address = with_query(&link(page, head, path.as_bytes()), uri, &[]);
            return Ok(Err(Redirect::temporary(&address)));
        }
        let written = percent_decode_str(number).decode_utf8_lossy();
        let at = match parse_numbered_branch(&written) {
            Some(at) => at,
            None => repo.resolve(written.parse()?).await?,
        };
        let seq = at.trunk_seq();
        if !seq.is_on_branch() && seq > head && seq > repo.head(head, Freshness::Confirmed).await? {
            return Err(Error::not_found(format!("nothing has landed as {seq} yet")));
        }
        let base = match at.stated_seq() {
            Some(seq) => seq,
            None => repo.view(at).await?.seq(),
        };
        let place = Place { at, path, branch: repo.branch_of(base).await? };
        if place.revision_text() == written {
            return Ok(Ok(place));
        }
        let address = named_link(page, &place.revision_text(), place.path.as_bytes());
        Ok(Err(Redirect::temporary(&with_query(&address, uri, &[]))))
    }
}

/// `head`, a tag or a branch in place of a number leads to the number, so the address that people copy is stable.
impl<S: Sync> FromRequestParts<S> for Place {
    type Rejection = Response;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Response> {
        let repo = head.extensions.get().expect("admission has opened the repository");
        let found = Place::of(repo, &head.uri).await;
        found
            .map_err(|error| ApiError::from(error).into_response())?
            .map_err(Redirect::into_response)
    }
}

pub(crate) fn link(page: &str, at: impl Into<Revision>, path: &[u8]) -> String {
    // A page need not know the name of each branch that it links to. No name can hold a `~`.
    let at = at.into();
    let branch = at.trunk_seq().branch().map(|branch| format!("~{}", branch.0));
    address(page, &format!("{}{at}", branch.unwrap_or_default()), path)
}

/// Like [`link`], for a revision as users write it.
pub(crate) fn named_link(page: &str, revision: &str, path: &[u8]) -> String {
    address(page, &encode_revision(revision), path)
}

pub(crate) fn encode_revision(revision: &str) -> String {
    const ESCAPED_IN_REVISION: &AsciiSet = &ESCAPED.add(b'/').remove(b'@').remove(b'+');
    percent_encode(revision.as_bytes(), ESCAPED_IN_REVISION).to_string()
}

/// Reads `~3@2` or `~3@2+d7`, as [`link`] writes them.
fn parse_numbered_branch(text: &str) -> Option<Revision> {
    let (branch, rest) = text.strip_prefix('~')?.split_once('@')?;
    let (start, rest) = (BranchNumber(branch.parse().ok()?).at(0), rest.parse::<Revision>().ok()?);
    Some(Revision::new(start.with_number(rest.stated_seq()?.number()), rest.version()))
}

fn address(page: &str, revision: &str, path: &[u8]) -> String {
    format!("/{page}/{revision}{}{}", if path.is_empty() { "" } else { "/" }, encode(path))
}

pub(crate) fn review_link(version: VersionNumber) -> String {
    format!("/review/{version}")
}

/// The parts of a query that pages know. A link keeps them when it changes one of them.
const QUERY_NAMES: [&str; 15] = [
    "state",
    "author",
    "reviewer",
    "awaiting",
    "path",
    "against",
    "view",
    "lines",
    "after",
    "from",
    "pattern",
    "glob",
    "ignore_case",
    "word",
    "fixed_strings",
];

/// The query of `uri` with some values replaced. An empty value removes its name.
pub(crate) fn changed_query(uri: &Uri, changes: &[(&str, &str)]) -> Vec<(&'static str, Vec<u8>)> {
    let value = |name| match changes.iter().find(|(changed, _)| *changed == name) {
        Some((_, value)) => Vec::from_iter(percent_decode_str(value)),
        None => query(uri, name),
    };
    QUERY_NAMES.into_iter().map(|name| (name, value(name))).filter(|it| !it.1.is_empty()).collect()
}

/// `address` with the query of `uri`, in which some values are replaced by percent-encoded ones.
pub(crate) fn with_query(address: &str, uri: &Uri, changes: &[(&str, &str)]) -> String {
    let pairs = changed_query(uri, changes).into_iter();
    let pairs = Vec::from_iter(pairs.map(|(name, value)| format!("{name}={}", encode(&value))));
    if pairs.is_empty() { address.to_owned() } else { format!("{address}?{}", pairs.join("&")) }
}

pub(crate) fn encode(bytes: &[u8]) -> String {
    percent_encode(bytes, ESCAPED).to_string()
}

/// A value of the query, which need not be UTF-8. Empty if it is absent.
pub(crate) fn query(uri: &Uri, name: &str) -> Vec<u8> {
    let mut pairs = uri.query().unwrap_or_default().split('&');
    let value = pairs.find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='));
    percent_decode_str(&value.unwrap_or_default().replace('+', " ")).collect()
}

pub(crate) fn query_text(uri: &Uri, name: &str) -> Option<String> {
    String::from_utf8(query(uri, name)).ok().filter(|text| !text.is_empty())
}

pub(crate) fn query_number(uri: &Uri, name: &str) -> Option<u64> {
    str::from_utf8(&query(uri, name)).ok()?.trim().parse().ok()
}
