//! Which files of a mount programs have mapped. The kernel does not tell the mount's server.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use fuser::INodeNo;

/// The files of a device that have a shared and writable map, in any process that this one can see.
/// `device` is written as in the mount table. No mount is accessed.
pub(crate) fn writable_on(device: &[u8]) -> BTreeMap<INodeNo, PathBuf> {
    let parse = |line: &str| {
        let mut fields = line.splitn(6, ' ');
        fields.nth(1).filter(|rights| rights.contains('w') && rights.ends_with('s'))?;
        let (major, minor) = fields.nth(1)?.split_once(':')?;
        let [major, minor] = [major, minor].map(|it| u32::from_str_radix(it, 16).ok());
        let (number, path) = (fields.next()?.parse().ok()?, fields.next()?.trim_start());
        let is_ours = format!("{}:{}", major?, minor?).as_bytes() == device;
        is_ours.then(|| (INodeNo(number), PathBuf::from(path)))
    };
    let mut files = BTreeMap::new();
    for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let maps = fs::read(process.path().join("maps")).unwrap_or_default();
        files.extend(String::from_utf8_lossy(&maps).lines().filter_map(parse));
    }
    files
}
