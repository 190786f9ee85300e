//! The paths at which a search starts: where they lead, and how the files beneath them are named.

use std::cell::OnceCell;
use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use futures::TryStreamExt;
use trunkline_grep::TypedPathFilter;
use trunkline_model::{Mode, Name, PathEntry, RepoPath, Selection, Seq, View, resolve};
use trunkline_protocol::Error;

use super::SearchedFiles;
use crate::error::{CommandError, Result};
use crate::working_copy::{from_here, locate};

/// Linux follows no more links than this in one path.
const LINKS_MAX: usize = 40;

/// A file or folder to search.
pub(super) struct Root {
    pub(super) typed: PathBuf,
    pub(super) path: RepoPath,
}

impl Root {
    /// Whether the path was typed as the direct way from the current folder, or from `:/`.
    pub(super) fn is_typed_plainly(&self, current_folder: &RepoPath) -> bool {
        self.is_typed_from_root()
            || absolute(current_folder).join(&self.typed) == absolute(&self.path)
    }

    pub(super) fn is_typed_from_root(&self) -> bool {
        self.typed.as_os_str().as_bytes().starts_with(b":/")
    }
}

fn absolute(path: &RepoPath) -> PathBuf {
    Path::new("/").join(OsStr::from_bytes(path.as_bytes()))
}

/// Roots that share one search. They are sorted, and none lies beneath another.
pub(super) struct RootGroup<'a> {
    pub(super) roots: &'a [Root],
    pub(super) current_folder: &'a RepoPath,
    /// The globs, if the search itself cannot apply them.
    pub(super) filter: Option<TypedPathFilter>,
}

impl RootGroup<'_> {
    /// As in ripgrep, a path starts as the argument that led to it was typed. Gives `None` for a file
    /// that the globs leave out.
    pub(super) fn shown_path(&self, path: &RepoPath) -> Option<PathBuf> {
        let root = self.roots[..self.roots.partition_point(|root| root.path <= *path)].last()?;
        let shown = if root.is_typed_from_root() {
            // Other programs do not know `:/`, so they get the way from the current folder.
            from_here(&absolute(path), &absolute(self.current_folder))
        } else if root.path == *path {
            root.typed.clone()
        } else {
            root.typed.join(from_here(&absolute(path), &absolute(&root.path)))
        };
        self.filter.as_ref().is_none_or(|it| it.allows(&root.typed, &shown)).then_some(shown)
    }
}

/// Follows the symbolic links in the paths that a user has named, as ripgrep does.
pub(super) struct LinkFollower<'a> {
    files: &'a SearchedFiles<'a>,
    view: OnceCell<View>,
}

enum Entry {
    Missing,
    Link(PathBuf),
    Other,
}

impl<'a> LinkFollower<'a> {
    pub(super) fn new(files: &'a SearchedFiles<'a>) -> Self {
        LinkFollower { files, view: OnceCell::new() }
    }

    /// Gives the roots with paths that hold no link, and the error for the first that leads nowhere.
    pub(super) fn follow_all(&self, named: Vec<Root>) -> Result<(Vec<Root>, Option<CommandError>)> {
        let (mut roots, mut first_error) = (Vec::new(), None);
        for Root { typed, path } in named {
            let mut links = Vec::new();
            let message = match self.follow_typed(&typed, &path, &mut links)? {
                Some(path) => {
                    roots.push(Root { typed, path });
                    continue;
                }
                None if links.is_empty() => format!("there is no file or folder {typed:?}"),
                None => format!("{typed:?} leads through a link to nothing in the repository"),
            };
            // A shell's `*` also names the links to a build's output, and those must not fail a search.
            if links.first() == Some(&path) && !typed.as_os_str().as_bytes().ends_with(b"/") {
                self.files.context.ui.note(format_args!("warning: {message}"));
            } else {
                first_error.get_or_insert(Error::not_found(message).into());
            }
        }
        Ok((roots, first_error))
    }

    /// `path` is what `typed` means by its names alone. But after a link, `..` goes up from the link's target.
    fn follow_typed(
        &self,
        typed: &Path,
        path: &RepoPath,
        links: &mut Vec<RepoPath>,
    ) -> Result<Option<RepoPath>> {
        let steps = Vec::from_iter(typed);
        if let Some(last_name) = steps.windows(2).position(|it| it[0] != ".." && it[1] == "..")
            && let (names, rest) = steps.split_at(last_name + 1)
            && let Ok(start) = locate(&PathBuf::from_iter(names))
            && let reached = self.follow(&start, rest, links)?
            && !links.is_empty()
        {
            return Ok(reached);
        }
        self.follow(path, &[], links)
    }

    /// Where `path` and then `rest` lead, unless that is outside the repository or missing. Adds the
    /// links on the way to `links`.
    fn follow(
        &self,
        path: &RepoPath,
        rest: &[&OsStr],
        links: &mut Vec<RepoPath>,
    ) -> Result<Option<RepoPath>> {
        let steps = path.elements().chain(rest.iter().map(|step| step.as_bytes()));
        let mut steps = Vec::from_iter(steps.rev().map(<[u8]>::to_vec));
        let mut reached = RepoPath::root();
        while let Some(step) = steps.pop() {
            let next = match &step[..] {
                b"" | b"." => continue,
                b".." if reached.is_root() => None,
                b".." => Some(reached.parent().unwrap_or_default()),
                name => Name::new(name).ok().and_then(|name| reached.join(&name).ok()),
            };
            let Some(next) = next.filter(|_| links.len() <= LINKS_MAX) else { return Ok(None) };
            match self.entry(&next)? {
                Entry::Missing => return Ok(None),
                Entry::Other => reached = next,
                Entry::Link(target) => {
                    links.push(next);
                    let mut target = target.as_path();
                    if target.is_absolute() {
                        let root = self.files.working_copy.as_ref().map(|current| current.root());
                        let Some(Ok(inside)) = root.map(|root| target.strip_prefix(root)) else {
                            return Ok(None);
                        };
                        (reached, target) = (RepoPath::root(), inside);
                    }
                    steps.extend(target.iter().rev().map(|step| step.as_bytes().to_vec()));
                }
            }
        }
        Ok(Some(reached))
    }

    /// What is at a path whose folders are no links.
    fn entry(&self, path: &RepoPath) -> Result<Entry> {
        let SearchedFiles { context, client, at, working_copy } = self.files;
        let (selection, mut deleted) = (Selection::from(vec![path.clone()]), HashSet::new());
        if let Some(current) = working_copy {
            let on_disk = current.on_disk(path);
            if on_disk.symlink_metadata().is_ok() {
                return Ok(on_disk.read_link().map_or(Entry::Other, Entry::Link));
            }
            // Unless it has been deleted, the path may be one that this checkout does not hold.
            deleted.extend(current.open_to_read()?.paths_unlike_base(&selection)?);
            if deleted.contains(path) {
                return Ok(Entry::Missing);
            }
        }
        context.block_on(async {
            let view = match self.view.get() {
                Some(view) => view,
                None => client.view(*at).await.map(|view| self.view.get_or_init(|| view))?,
            };
            Ok(match resolve(client, |trees| view.find(trees, path)).await? {
                Some(PathEntry::File(file)) if file.mode == Mode::Symlink => {
                    let target = client.read_file(file).try_collect::<Vec<_>>().await?.concat();
                    Entry::Link(OsString::from_vec(target).into())
                }
                Some(_) if !deleted.is_empty() => {
                    let files = client.manifest(*at, Seq::ZERO, &selection).await?.items;
                    let is_gone = files.iter().all(|file| deleted.contains(&file.path));
                    if is_gone { Entry::Missing } else { Entry::Other }
                }
                Some(_) => Entry::Other,
                None => Entry::Missing,
            })
        })
    }
}
