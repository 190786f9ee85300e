//! Puts a new tree together from spare parts, with few renames.
//!
//! Moving a file costs more than reading it, and moving a whole folder costs no more than moving a
//! file. So each wanted folder starts as the spare folder of its path that is nearest to it in size.
//! What that has too much goes back to the shelf. What it lacks comes from the shelf, or out of the other
//! spare folders of that path, which are the *donors*.

use std::io;
use std::os::fd::OwnedFd;

use rustix::fs;
use rustix::io::Errno;
use trunkline_model::Mode;

use super::node::{Files, Folder, Node, join, split};
use super::spare::{Part, PartsByPath, Shelf};
use super::writer::{PathInListing, TreeWriter};

/// What is left to do for a tree that has taken its spare parts.
#[derive(Default)]
pub(super) struct Arranged {
    /// The files that no spare part had, as indexes into the listing.
    pub missing: Vec<usize>,
    pub inherited: Vec<PathInListing>,
    pub folders: Vec<PathInListing>,
}

pub(super) struct Arranger<'a> {
    pub writer: &'a TreeWriter,
    pub shelf: &'a Shelf,
    pub parts: &'a mut PartsByPath,
    /// What all spare parts take.
    pub spare_bytes: &'a mut u64,
    /// The heat that this use adds to a file.
    pub clock: f64,
    pub arranged: Arranged,
}

/// A spare folder, and its path from the shelf.
type Donor<'a> = (Vec<u8>, &'a mut Folder);

/// A file or a folder of the new tree.
struct Wanted<'a> {
    path: &'a [u8],
    name: &'a [u8],
    /// The file itself, or all that lies beneath the folder.
    files: &'a Files,
    /// Where those start in the listing.
    first: usize,
    is_folder: bool,
}

impl<'a> Wanted<'a> {
    /// The entries of this folder, in the order of their names.
    fn entries(&self) -> impl Iterator<Item = Wanted<'a>> + use<'a> {
        let name_start = if self.path.is_empty() { 0 } else { self.path.len() + 1 };
        let (mut left, mut next) = (self.files, self.first);
        std::iter::from_fn(move || {
            let (whole, mode) = left.first().map(|(path, file)| (path.as_bytes(), file.mode))?;
            let slash = whole[name_start..].iter().position(|byte| *byte == b'/');
            let path = &whole[..slash.map_or(whole.len(), |length| name_start + length)];
            let count = slash.map_or(1, |_| {
                let name_and_slash = &whole[name_start..=path.len()];
                left.partition_point(|(other, _)| {
                    other.as_bytes()[name_start..].starts_with(name_and_slash)
                })
            });
            let (mut files, first) = (left.split_off(..count)?, next);
            next += count;
            // A submodule is an empty folder.
            if slash.is_none() && mode == Mode::Gitlink {
                files = &[];
            }
            let is_folder = slash.is_some() || files.is_empty();
            Some(Wanted { path, name: &path[name_start..], files, first, is_folder })
        })
    }

    fn in_listing(&self) -> PathInListing {
        PathInListing { file: self.first, length: self.path.len() }
    }
}

impl Arranger<'_> {
    /// Gives the record of the whole tree, missing files and folders included. After an error, the record of the
    /// spare parts is wrong.
    pub fn arrange(mut self) -> io::Result<(Folder, Arranged)> {
        let (mut root, files) = (Folder::default(), &self.writer.files[..]);
        let wanted = Wanted { path: &[], name: &[], files, first: 0, is_folder: true };
        self.fill(&mut root, &wanted, &mut [])?;
        Ok((root, self.arranged))
    }

    /// Makes `folder`, which is in its place, hold exactly what is wanted.
    fn fill(
        &mut self,
        folder: &mut Folder,
        wanted: &Wanted,
        donors: &mut [Donor],
    ) -> io::Result<()> {
        let room = Vec::with_capacity(folder.entries.len());
        let mut held = std::mem::replace(&mut folder.entries, room).into_iter().peekable();
        for entry in wanted.entries() {
            while let Some((name, node)) = held.next_if(|(name, _)| **name < *entry.name) {
                self.move_out(&join(wanted.path, &name), node)?;
            }
            let same_name = held.next_if(|(name, _)| **name == *entry.name);
            let (name, present) = same_name.unwrap_or_else(|| (entry.name.into(), None));
            let node = match entry.is_folder {
                true => Node::Folder(self.place_folder(&entry, present, donors)?),
                false => self.place_file(&entry, present, donors)?,
            };
            folder.entries.push((name, Some(node)));
        }
        held.try_for_each(|(name, node)| self.move_out(&join(wanted.path, &name), node))?;
        folder.add_up();
        Ok(())
    }

    fn place_file(
        &mut self,
        wanted: &Wanted,
        present: Option<Node>,
        donors: &mut [Donor],
    ) -> io::Result<Node> {
        let file = wanted.files[0].1;
        let mut old_heat = present.as_ref().and_then(|node| node.heat_as(&file));
        if old_heat.is_none() {
            self.move_out(wanted.path, present)?;
            let mut parts = self.borrow_parts(wanted.path);
            for (source, slot) in candidates(&mut parts, donors, wanted.name) {
                old_heat = slot.as_ref().and_then(|node| node.heat_as(&file));
                if old_heat.is_some() {
                    self.move_in(&source, wanted.path)?;
                    *slot = None;
                    break;
                }
            }
            self.return_parts(wanted.path, parts);
        }
        match old_heat {
            Some(_) => self.arranged.inherited.push(wanted.in_listing()),
            None => self.arranged.missing.push(wanted.first),
        }
        let earlier_uses = old_heat.map_or(0.0, |heat| (heat - self.clock).exp2());
        Ok(Node::File { file, heat: self.clock + (earlier_uses + 1.0).log2() })
    }

    fn place_folder(
        &mut self,
        wanted: &Wanted,
        mut present: Option<Node>,
        donors: &mut [Donor],
    ) -> io::Result<Folder> {
        // About how many files would have to move. Another folder must be better by the moves of the swap.
        let distance = |node: &Option<Node>| match node {
            Some(Node::Folder(folder)) => folder.totals.file_count.abs_diff(wanted.files.len()),
            _ => usize::MAX,
        };
        let new_folder_distance = wanted.files.len() + 1;
        let mut parts = self.borrow_parts(wanted.path);
        if distance(&present) > 2 {
            let others =
                candidates(&mut parts, donors, wanted.name).map(|(_, slot)| distance(slot));
            if others.fold(new_folder_distance, usize::min) + 2 < distance(&present)
                && let Some(node) = present.take()
            {
                parts.push(self.shelf.put(self.root(), wanted.path, node)?);
            }
        }
        let mut others = Vec::from_iter(candidates(&mut parts, donors, wanted.name));
        if present.is_none()
            && let Some((source, slot)) = others.iter_mut().min_by_key(|(_, slot)| distance(slot))
            && distance(slot) < new_folder_distance
        {
            self.move_in(source, wanted.path)?;
            present = slot.take();
        }
        let mut folder = match present {
            Some(Node::Folder(folder)) => folder,
            _ => Folder::default(),
        };

        let others = others.into_iter();
        let mut donors = Vec::from_iter(
            others.filter_map(|(source, slot)| Some((source, slot.as_mut()?.as_folder()?))),
        );
        self.fill(&mut folder, wanted, &mut donors)?;
        donors.into_iter().for_each(|(_, donor)| donor.add_up());
        self.return_parts(wanted.path, parts);
        self.arranged.folders.push(wanted.in_listing());
        Ok(folder)
    }

    fn root(&self) -> &OwnedFd {
        &self.writer.root
    }

    /// Other trees are waiting, so a new folder is made now only if something must move into it.
    fn move_in(&self, source: &[u8], path: &[u8]) -> io::Result<()> {
        let rename = || fs::renameat(&self.shelf.folder, source, self.root(), path);
        match rename() {
            Err(Errno::NOENT) => self.writer.make_folder(split(path).0)?,
            other => return Ok(other?),
        }
        Ok(rename()?)
    }

    fn move_out(&mut self, path: &[u8], node: Option<Node>) -> io::Result<()> {
        let part = node.map(|node| self.shelf.put(self.root(), path, node)).transpose()?;
        self.return_parts(path, Vec::from_iter(part));
        Ok(())
    }

    fn borrow_parts(&mut self, path: &[u8]) -> Vec<Part> {
        let parts = self.parts.remove(path).unwrap_or_default();
        *self.spare_bytes -= parts.iter().map(Part::bytes).sum::<u64>();
        parts
    }

    fn return_parts(&mut self, path: &[u8], mut parts: Vec<Part>) {
        parts.retain(|part| part.node.is_some());
        if !parts.is_empty() {
            *self.spare_bytes += parts.iter().map(Part::bytes).sum::<u64>();
            let listed = self.parts.entry(path.into()).or_default();
            listed.reserve_exact(parts.len());
            listed.extend(parts);
        }
    }
}

/// The spare nodes of one path, each with its path from the shelf.
fn candidates<'a>(
    parts: &'a mut [Part],
    donors: &'a mut [Donor],
    name: &'a [u8],
) -> impl Iterator<Item = (Vec<u8>, &'a mut Option<Node>)> {
    let in_donors = donors.iter_mut().filter_map(move |(source, folder)| {
        folder.entry(name).map(|slot| (join(source, name), slot))
    });
    parts.iter_mut().map(|part| (part.name(), &mut part.node)).chain(in_donors)
}
