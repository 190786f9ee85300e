//! What a job can change about a folder, beside its entries and its mode.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{self, Stat};
use rustix::io::Errno;

/// A longer value or list of names fails to be read, and its folder is then made anew.
const ATTRIBUTE_BYTES_MAX: usize = 1024;

/// A folder's owner, group and extended attributes. A default ACL is such an attribute, and decides
/// the modes of the files that are made in the folder.
#[derive(PartialEq, Eq)]
pub(crate) struct FolderTraits {
    user: u32,
    group: u32,
    attributes: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl FolderTraits {
    pub fn of(folder: impl AsFd, stat: &Stat) -> io::Result<Self> {
        let names = read_whole(|buffer| fs::flistxattr(&folder, buffer))?;
        let mut attributes = BTreeMap::new();
        for name in names.split(|byte| *byte == 0).filter(|name| !name.is_empty()) {
            let value = read_whole(|buffer| fs::fgetxattr(&folder, name, buffer))?;
            attributes.insert(name.to_vec(), value);
        }
        Ok(FolderTraits { user: stat.st_uid, group: stat.st_gid, attributes })
    }

    /// Only the file system knows what a folder inherits, so this makes one and removes it again.
    pub fn of_new_folder_in(parent: &Path) -> io::Result<Self> {
        let path = parent.join(format!(".trunkline-{:016x}", rand::random::<u64>()));
        std::fs::create_dir(&path)?;
        let folder = File::open(&path)?;
        let traits = Self::of(&folder, &fs::fstat(&folder)?);
        std::fs::remove_dir(path).and(traits)
    }
}

fn read_whole(read: impl FnOnce(&mut [u8]) -> Result<usize, Errno>) -> io::Result<Vec<u8>> {
    let mut buffer = [0; ATTRIBUTE_BYTES_MAX];
    match read(&mut buffer) {
        Err(Errno::NOTSUP) => Ok(Vec::new()),
        length => Ok(buffer[..length?].to_vec()),
    }
}
