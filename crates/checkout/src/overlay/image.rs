//! Writes an EROFS image that holds only metadata: each file's inode points into a segment of the
//! node cache, which the kernel opens as an extra device. The format is documented in Linux's
//! `Documentation/filesystems/erofs.rst`.
//!
//! ```text
//! superblock | a slot for each segment | inodes of folders | inodes of files | folders' entries
//! ```

use trunkline_model::{FileEntry, Mode, RepoPath};
use trunkline_nodecache::{BLOCK_BYTES, Extent};

const BLOCK: usize = BLOCK_BYTES as usize;
const SUPERBLOCK_AT: usize = 1024;
const MAGIC: u32 = 0xE0F5_E1E2;
/// Chunked files, and a table of devices.
const FEATURES: u32 = 0x4 | 0x8;
/// The size of the superblock too.
const DEVICE_SLOT_BYTES: usize = 128;
/// Device 0 is the image itself.
pub(super) const SEGMENTS_MAX: usize = u16::MAX as usize - 1;

/// An inode's number is its offset in these units.
const NID_BYTES: usize = 32;
/// An extended inode of 64 bytes, and room for one chunk's address.
const INODE_BYTES: usize = 96;
const EXTENDED_FLAT: u16 = 1;
const EXTENDED_CHUNKED: u16 = 1 | 4 << 1;
const CHUNK_NAMES_DEVICE: u32 = 0x20;
const ENTRY_BYTES: usize = 12;

/// What all inodes have in common.
#[derive(Debug, Clone, Copy)]
pub(super) struct Attributes {
    pub uid: u32,
    pub gid: u32,
    pub modified_s: u64,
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

/// The image of `files`, which are in path order; `None` if they do not form a tree.
pub(super) fn build(
    files: &[(RepoPath, FileEntry)],
    extent_of: impl Fn(usize) -> Extent,
    segments: usize,
    attributes: Attributes,
) -> Option<Vec<u8>> {
    let folders = folders(files)?;
    let inodes_at = (SUPERBLOCK_AT + (1 + segments) * DEVICE_SLOT_BYTES).next_multiple_of(BLOCK);
    let inodes = 1 + folders.len() + files.len();
    let mut bytes = Vec::with_capacity(inodes_at + inodes * 128 + folders.len() * BLOCK);
    bytes.resize((inodes_at + inodes * INODE_BYTES).next_multiple_of(BLOCK), 0);
    let mut image = Image { bytes, inodes_at, folder_count: folders.len(), attributes };

    for (index, (_, file)) in files.iter().enumerate() {
        image.file(index, file, extent_of(index));
    }
    for (index, folder) in folders.into_iter().enumerate() {
        image.folder(index, folder, files)?;
    }
    image.superblock(inodes, segments);
    Some(image.bytes)
}

/// All folders, the root first.
fn folders(files: &[(RepoPath, FileEntry)]) -> Option<Vec<Folder<'_>>> {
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
    for (index, (path, file)) in files.iter().enumerate() {
        let mut elements = path.elements();
        let (name, mut parent, mut depth) = (elements.next_back()?, 0, 0);
        for element in elements {
            if open.get(depth).is_none_or(|(name, _)| *name != element) {
                open.truncate(depth);
                open.push((element, add(&mut folders, parent, element)));
            }
            (parent, depth) = (open[depth].1, depth + 1);
        }
        open.truncate(depth);
        match file.mode {
            Mode::Gitlink => drop(add(&mut folders, parent, name)),
            _ => folders[parent].entries.push((name, Child::File(index))),
        }
    }
    Some(folders)
}

struct Image {
    bytes: Vec<u8>,
    inodes_at: usize,
    folder_count: usize,
    attributes: Attributes,
}

impl Image {
    fn put<const N: usize>(&mut self, at: usize, field: [u8; N]) {
        self.bytes[at..at + N].copy_from_slice(&field);
    }

    /// Its place among the inodes. There is none at 0, a number that `readdir` takes for no entry.
    fn ordinal(&self, child: Child) -> usize {
        match child {
            Child::Folder(index) => 1 + index,
            Child::File(index) => 1 + self.folder_count + index,
        }
    }

    /// Fills in what every inode has, and gives its offset.
    fn inode(&mut self, child: Child, format: u16, mode: u16, size: u64, links: u32) -> usize {
        let (ordinal, Attributes { uid, gid, modified_s }) = (self.ordinal(child), self.attributes);
        let at = self.inodes_at + ordinal * INODE_BYTES;
        self.put(at, format.to_le_bytes());
        self.put(at + 4, mode.to_le_bytes());
        self.put(at + 8, size.to_le_bytes());
        self.put(at + 20, (ordinal as u32).to_le_bytes());
        self.put(at + 24, uid.to_le_bytes());
        self.put(at + 28, gid.to_le_bytes());
        self.put(at + 32, modified_s.to_le_bytes());
        self.put(at + 44, links.to_le_bytes());
        at
    }

    fn file(&mut self, index: usize, file: &FileEntry, extent: Extent) {
        let mode = match file.mode {
            Mode::File => 0o100_644,
            Mode::Exec => 0o100_755,
            Mode::Symlink => 0o120_777,
            Mode::Gitlink => return,
        };
        let at = self.inode(Child::File(index), EXTENDED_CHUNKED, mode, file.size, 1);
        // One chunk, of the least power of two that holds the whole file.
        let chunk_bits = file.size.div_ceil(BLOCK_BYTES).next_power_of_two().ilog2();
        self.put(at + 16, (CHUNK_NAMES_DEVICE | chunk_bits).to_le_bytes());
        self.put(at + 66, (extent.segment as u16 + 1).to_le_bytes());
        self.put(at + 68, ((extent.offset / BLOCK_BYTES) as u32).to_le_bytes());
    }

    /// Each block holds as many entries as fit, followed by their names.
    fn folder(
        &mut self,
        index: usize,
        Folder { mut entries }: Folder<'_>,
        files: &[(RepoPath, FileEntry)],
    ) -> Option<()> {
        entries.sort_by_key(|(name, _)| *name);
        if entries.array_windows().any(|[left, right]| left.0 == right.0) {
            return None;
        }
        let start = self.bytes.len();
        let (mut rest, mut end) = (&entries[..], start);
        while !rest.is_empty() {
            let mut used = 0;
            let fits = |(name, _): &&(&[u8], Child)| {
                used += ENTRY_BYTES + name.len();
                used <= BLOCK
            };
            let block;
            (block, rest) = rest.split_at(rest.iter().take_while(fits).count());
            let mut name_at = block.len() * ENTRY_BYTES;
            for &(name, child) in block {
                let nid = (self.ordinal(child) * INODE_BYTES / NID_BYTES) as u64;
                let kind = match child {
                    Child::Folder(_) => 2,
                    Child::File(index) if files[index].1.mode == Mode::Symlink => 7,
                    Child::File(_) => 1,
                };
                self.bytes.extend(nid.to_le_bytes());
                self.bytes.extend((name_at as u16).to_le_bytes());
                self.bytes.extend([kind, 0]);
                name_at += name.len();
            }
            block.iter().for_each(|(name, _)| self.bytes.extend_from_slice(name));
            end = self.bytes.len();
            self.bytes.resize(end.next_multiple_of(BLOCK), 0);
        }
        let links = entries.iter().filter(|(_, child)| matches!(child, Child::Folder(_))).count();
        let size = (end - start) as u64;
        let at = self.inode(Child::Folder(index), EXTENDED_FLAT, 0o040_755, size, links as u32);
        self.put(at + 16, ((start / BLOCK) as u32).to_le_bytes());
        Some(())
    }

    /// The devices' slots need nothing but their zeros.
    fn superblock(&mut self, inodes: usize, segments: usize) {
        let at = SUPERBLOCK_AT;
        self.put(at, MAGIC.to_le_bytes());
        self.put(at + 12, [BLOCK.ilog2() as u8]);
        self.put(at + 14, ((INODE_BYTES / NID_BYTES) as u16).to_le_bytes());
        self.put(at + 16, (inodes as u64).to_le_bytes());
        self.put(at + 36, ((self.bytes.len() / BLOCK) as u32).to_le_bytes());
        self.put(at + 40, ((self.inodes_at / BLOCK) as u32).to_le_bytes());
        self.put(at + 80, FEATURES.to_le_bytes());
        self.put(at + 86, (segments as u16).to_le_bytes());
        self.put(at + 88, ((at / DEVICE_SLOT_BYTES + 1) as u16).to_le_bytes());
    }
}
