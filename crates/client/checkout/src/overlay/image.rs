//! Writes an EROFS image that holds only metadata. The format is documented in Linux's
//! `Documentation/filesystems/erofs.rst`.
//!
//! A file's inode either points into a segment of the node cache, which the kernel opens as an extra
//! device, or has extended attributes that make overlayfs read a file of the data-only layer.
//!
//! ```text
//! superblock | a slot for each segment | inodes of folders | inodes of files | large folders' entries
//! ```

use std::time::Duration;

use trunkline_model::Mode;
use trunkline_node_cache::{BLOCK_BYTES, FileLocation};

const BLOCK: usize = BLOCK_BYTES as usize;
const SUPERBLOCK_AT: usize = 1024;
const MAGIC: u32 = 0xE0F5_E1E2;
/// Chunked files, and a table of devices.
const FEATURES: u32 = 0x4 | 0x8;
/// The size of the superblock too.
const DEVICE_SLOT_BYTES: usize = 128;
/// Device 0 is the image itself.
const SEGMENTS_MAX: usize = u16::MAX as usize - 1;

/// An inode's number is its offset in these units.
const NID_BYTES: usize = 32;
const INODE_BYTES: usize = 64;
/// An inode, and room for one chunk's address or for a redirect.
const FILE_BYTES: usize = 2 * INODE_BYTES;
/// No inode is at 0, a number that `readdir` takes for no entry.
const ROOT_NID: usize = 1;
const EXTENDED_FLAT: u16 = 1;
const EXTENDED_INLINE: u16 = 1 | 2 << 1;
const EXTENDED_CHUNKED: u16 = 1 | 4 << 1;
const CHUNK_NAMES_DEVICE: u32 = 0x20;
const ENTRY_BYTES: usize = 12;
const ATTRIBUTES_HEADER_BYTES: usize = 12;
const TRUSTED_NAMESPACE: u8 = 4;
const SYMLINK_MODE: u16 = 0o120_777;

const NOT_A_TREE: &str = "its list of files names a path twice";

/// What all inodes have in common.
#[derive(Debug, Clone, Copy)]
pub(super) struct Attributes {
    pub uid: u32,
    pub gid: u32,
    /// The permissions that no file or folder has.
    pub umask: u16,
    /// Since 1970.
    pub modified: Duration,
    /// Overlayfs notes in a copied-up file which inode it came from. This keeps it from looking for
    /// that number in the image of a resumed checkout.
    pub uuid: [u8; 16],
}

/// One file of an image.
pub(super) struct ImageFile<'a> {
    pub path: &'a [u8],
    pub mode: Mode,
    pub size: u64,
    /// A segment is given by its index among the image's devices.
    pub location: FileLocation,
}

/// An entry of a folder.
#[derive(Clone, Copy)]
enum Child {
    Folder(usize),
    File(usize),
}

struct Folder<'a> {
    /// Starts with `.` and `..`, which EROFS stores like any other.
    entries: Vec<(&'a [u8], Child)>,
}

impl Folder<'_> {
    /// The size of its entries, if they can follow its inode within one block, as most can.
    fn inline_bytes(&self) -> Option<usize> {
        let bytes = self.entries.iter().map(|(name, _)| ENTRY_BYTES + name.len()).sum();
        (ROOT_NID * NID_BYTES + INODE_BYTES + bytes <= BLOCK).then_some(bytes)
    }
}

/// The image of `files`, which are in path order, or the reason why there can be none.
pub(super) fn build(
    files: &[ImageFile],
    segments: usize,
    attributes: Attributes,
) -> Result<Vec<u8>, &'static str> {
    if segments > SEGMENTS_MAX {
        return Err("its files lie in too many segments of the cache");
    }
    let folders = folders(files).ok_or(NOT_A_TREE)?;
    let inodes_at = (SUPERBLOCK_AT + (1 + segments) * DEVICE_SLOT_BYTES).next_multiple_of(BLOCK);
    let mut files_at = inodes_at + ROOT_NID * NID_BYTES;
    let place = |folder: &Folder| {
        let bytes = INODE_BYTES + folder.inline_bytes().unwrap_or(0);
        let crosses_a_block = files_at % BLOCK + bytes > BLOCK;
        let at = if crosses_a_block { files_at.next_multiple_of(BLOCK) } else { files_at };
        files_at = (at + bytes).next_multiple_of(NID_BYTES);
        at
    };
    let folders_at: Vec<_> = folders.iter().map(place).collect();
    let bytes = vec![0; (files_at + files.len() * FILE_BYTES).next_multiple_of(BLOCK)];
    let mut image = Image { bytes, inodes_at, folders_at, files_at, files, attributes };

    for index in 0..files.len() {
        image.file(index)?;
    }
    for (index, folder) in folders.into_iter().enumerate() {
        image.folder(index, folder).ok_or(NOT_A_TREE)?;
    }
    image.superblock(segments);
    Ok(image.bytes)
}

/// All folders, the root first.
fn folders<'a>(files: &[ImageFile<'a>]) -> Option<Vec<Folder<'a>>> {
    fn add<'a>(folders: &mut Vec<Folder<'a>>, parent: usize, name: &'a [u8]) -> usize {
        let index = folders.len();
        let entries = vec![(&b"."[..], Child::Folder(index)), (&b".."[..], Child::Folder(parent))];
        folders.push(Folder { entries });
        if index > 0 {
            folders[parent].entries.push((name, Child::Folder(index)));
        }
        index
    }
    let mut folders = Vec::new();
    add(&mut folders, 0, b"");
    // The folders down to the last file, without the root.
    let mut open: Vec<(&[u8], usize)> = Vec::new();
    for (index, ImageFile { path, mode, .. }) in files.iter().enumerate() {
        let mut elements = path.split(|&byte| byte == b'/');
        let (name, mut parent, mut depth) =
            (elements.next_back().filter(|name| !name.is_empty())?, 0, 0);
        for element in elements {
            if open.get(depth).is_none_or(|(name, _)| *name != element) {
                open.truncate(depth);
                open.push((element, add(&mut folders, parent, element)));
            }
            (parent, depth) = (open[depth].1, depth + 1);
        }
        open.truncate(depth);
        match mode {
            Mode::Gitlink => drop(add(&mut folders, parent, name)),
            _ => folders[parent].entries.push((name, Child::File(index))),
        }
    }
    Some(folders)
}

struct Image<'a> {
    bytes: Vec<u8>,
    inodes_at: usize,
    folders_at: Vec<usize>,
    files_at: usize,
    files: &'a [ImageFile<'a>],
    attributes: Attributes,
}

impl Image<'_> {
    fn put(&mut self, at: usize, field: impl AsRef<[u8]>) {
        self.bytes[at..at + field.as_ref().len()].copy_from_slice(field.as_ref());
    }

    fn offset(&self, child: Child) -> usize {
        match child {
            Child::Folder(index) => self.folders_at[index],
            Child::File(index) => self.files_at + index * FILE_BYTES,
        }
    }

    fn nid(&self, child: Child) -> u64 {
        ((self.offset(child) - self.inodes_at) / NID_BYTES) as u64
    }

    /// Fills in what every inode has, and returns its offset.
    fn inode(&mut self, child: Child, format: u16, mode: u16, size: u64, links: u32) -> usize {
        let (at, Attributes { uid, gid, umask, modified, .. }) =
            (self.offset(child), self.attributes);
        self.put(at, format.to_le_bytes());
        let mode = if mode == SYMLINK_MODE { mode } else { mode & !umask };
        self.put(at + 4, mode.to_le_bytes());
        self.put(at + 8, size.to_le_bytes());
        self.put(at + 20, (self.nid(child) as u32).to_le_bytes());
        self.put(at + 24, uid.to_le_bytes());
        self.put(at + 28, gid.to_le_bytes());
        self.put(at + 32, modified.as_secs().to_le_bytes());
        self.put(at + 40, modified.subsec_nanos().to_le_bytes());
        self.put(at + 44, links.to_le_bytes());
        at
    }

    fn file(&mut self, index: usize) -> Result<(), &'static str> {
        let (child, ImageFile { mode, size, location, .. }) =
            (Child::File(index), &self.files[index]);
        let bits = match mode {
            Mode::File => 0o100_644,
            Mode::Exec => 0o100_755,
            Mode::Symlink => SYMLINK_MODE,
            Mode::Gitlink => return Ok(()),
        };
        match *location {
            FileLocation::Segment { segment, offset } => {
                let at = self.inode(child, EXTENDED_CHUNKED, bits, *size, 1);
                // One chunk, of the least power of two that holds the whole file.
                let chunk_bits = size.div_ceil(BLOCK_BYTES).next_power_of_two().ilog2();
                self.put(at + 16, (CHUNK_NAMES_DEVICE | chunk_bits).to_le_bytes());
                self.put(at + 66, (segment as u16 + 1).to_le_bytes());
                self.put(at + 68, ((offset / BLOCK_BYTES) as u32).to_le_bytes());
            }
            FileLocation::Memory(_) if *mode == Mode::Symlink => {
                return Err("a symlink's target is too long");
            }
            FileLocation::Memory(name) => {
                // The inode has no data of its own. Overlayfs never reads it.
                let at = self.inode(child, EXTENDED_FLAT, bits, *size, 1);
                let entries_at = at + INODE_BYTES + ATTRIBUTES_HEADER_BYTES;
                let next = self.attribute(entries_at, b"overlay.metacopy", &[]);
                let end = self.attribute(next, b"overlay.redirect", &[b"/", name.as_bytes()]);
                assert_eq!(end, at + FILE_BYTES, "a redirect fills the space after its inode");
                // The header counts as one unit, and the entries in units of four bytes.
                self.put(at + 2, (1 + (end - entries_at) as u16 / 4).to_le_bytes());
            }
        }
        Ok(())
    }

    /// Writes an extended attribute in the `trusted` namespace, and returns where the next may start.
    fn attribute(&mut self, at: usize, name: &[u8], value_parts: &[&[u8]]) -> usize {
        let value_bytes: usize = value_parts.iter().map(|part| part.len()).sum();
        self.put(at, [name.len() as u8, TRUSTED_NAMESPACE]);
        self.put(at + 2, (value_bytes as u16).to_le_bytes());
        let mut end = at + 4;
        for part in [name].iter().chain(value_parts) {
            self.put(end, part);
            end += part.len();
        }
        end.next_multiple_of(4)
    }

    fn folder(&mut self, index: usize, mut folder: Folder<'_>) -> Option<()> {
        folder.entries.sort_by_key(|(name, _)| *name);
        let entries = &folder.entries[..];
        if entries.array_windows().any(|[left, right]| left.0 == right.0) {
            return None;
        }
        let at = self.folders_at[index];
        let (format, size) = match folder.inline_bytes() {
            Some(_) => (EXTENDED_INLINE, self.entries(at + INODE_BYTES, entries)),
            None => {
                self.put(at + 16, ((self.bytes.len() / BLOCK) as u32).to_le_bytes());
                (EXTENDED_FLAT, self.append_blocks(entries))
            }
        };
        let links = entries.iter().filter(|(_, child)| matches!(child, Child::Folder(_))).count();
        self.inode(Child::Folder(index), format, 0o040_755, size as u64, links as u32);
        Some(())
    }

    /// Puts as many entries as fit into each block, and returns where the last one ends.
    fn append_blocks(&mut self, mut entries: &[(&[u8], Child)]) -> usize {
        let (start, mut end) = (self.bytes.len(), 0);
        while !entries.is_empty() {
            let (at, mut used) = (self.bytes.len(), 0);
            let fits = |(name, _): &&(&[u8], Child)| {
                used += ENTRY_BYTES + name.len();
                used <= BLOCK
            };
            let (block, rest) = entries.split_at(entries.iter().take_while(fits).count());
            self.bytes.resize(at + BLOCK, 0);
            (end, entries) = (at + self.entries(at, block), rest);
        }
        end - start
    }

    /// Writes entries, then their names, and returns the size of both.
    fn entries(&mut self, at: usize, entries: &[(&[u8], Child)]) -> usize {
        let mut name_offset = entries.len() * ENTRY_BYTES;
        for (entry_at, &(name, child)) in (at..).step_by(ENTRY_BYTES).zip(entries) {
            let kind = match child {
                Child::Folder(_) => 2,
                Child::File(index) => match self.files[index].mode {
                    Mode::Symlink => 7,
                    _ => 1,
                },
            };
            self.put(entry_at, self.nid(child).to_le_bytes());
            self.put(entry_at + 8, (name_offset as u16).to_le_bytes());
            self.put(entry_at + 10, [kind]);
            self.put(at + name_offset, name);
            name_offset += name.len();
        }
        name_offset
    }

    /// The devices' slots are left as zeros, since each chunk names its device.
    fn superblock(&mut self, segments: usize) {
        let (at, inodes) = (SUPERBLOCK_AT, self.folders_at.len() + self.files.len());
        self.put(at, MAGIC.to_le_bytes());
        self.put(at + 12, [BLOCK.ilog2() as u8]);
        self.put(at + 14, (ROOT_NID as u16).to_le_bytes());
        self.put(at + 16, (inodes as u64).to_le_bytes());
        self.put(at + 36, ((self.bytes.len() / BLOCK) as u32).to_le_bytes());
        self.put(at + 40, ((self.inodes_at / BLOCK) as u32).to_le_bytes());
        self.put(at + 48, self.attributes.uuid);
        self.put(at + 80, FEATURES.to_le_bytes());
        self.put(at + 86, (segments as u16).to_le_bytes());
        self.put(at + 88, ((at / DEVICE_SLOT_BYTES + 1) as u16).to_le_bytes());
    }
}
