//! Reads and writes the files of a working copy.

use std::fs;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use crate::change::{Content, Mode, digest};
use crate::record::SeenFile;
use crate::rig::disk;

/// Every file of a checkout, or those of a mount that are below these folders.
pub async fn read(
    root: &Path,
    folders: &[String],
    is_mount: bool,
) -> anyhow::Result<Vec<SeenFile>> {
    let (root, folders) = (root.to_owned(), folders.to_vec());
    Ok(tokio::task::spawn_blocking(move || read_all(&root, &folders, is_mount)).await??)
}

fn read_all(root: &Path, tops: &[String], is_mount: bool) -> io::Result<Vec<SeenFile>> {
    let mut files = Vec::new();
    // A checkout must hold nothing but what was asked for, so all of it is read.
    let tops = if is_mount {
        tops.iter().map(|top| root.join(top)).collect()
    } else {
        vec![root.to_owned()]
    };
    let mut folders = Vec::new();
    for top in tops {
        if top.try_exists()? {
            folders.push(top);
        }
    }
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let name = path.strip_prefix(root).unwrap_or(&path).to_string_lossy().into_owned();
            if name == ".trunkline" || name == ".git" {
                continue;
            }
            let metadata = path.symlink_metadata()?;
            if metadata.is_symlink() {
                files.push((name, Mode::Symlink, digest(path.read_link()?.as_os_str().as_bytes())));
            } else if metadata.is_file() {
                let is_exec = metadata.permissions().mode() & 0o100 != 0;
                let mode = if is_exec { Mode::Exec } else { Mode::File };
                files.push((name, mode, digest(fs::read(&path)?)));
            } else {
                folders.push(path);
            }
        }
    }
    files.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(files)
}

/// Has the kernel forget what it has read of these files, as it would if memory were short.
pub async fn evict(root: &Path) {
    let root = root.to_owned();
    let evict = move || {
        for file in disk::files(&root).into_iter().flat_map(fs::File::open) {
            let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
    };
    let _ = tokio::task::spawn_blocking(evict).await;
}

/// Gives a file this content, in place where it can, or deletes it. Syncs it and its folder.
pub async fn write(path: &Path, content: Option<Content>) -> anyhow::Result<()> {
    let path = path.to_owned();
    Ok(tokio::task::spawn_blocking(move || write_now(&path, content)).await??)
}

fn write_now(path: &Path, content: Option<Content>) -> io::Result<()> {
    let is_regular = content.is_some_and(|content| content.mode != Mode::Symlink);
    match path.symlink_metadata() {
        Ok(old) if old.is_symlink() || !is_regular => fs::remove_file(path)?,
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    match content {
        Some(content) if is_regular => {
            let mut file = fs::File::create(path)?;
            file.write_all(content.text().as_bytes())?;
            let mode = if content.mode == Mode::Exec { 0o755 } else { 0o644 };
            file.set_permissions(fs::Permissions::from_mode(mode))?;
            file.sync_all()?;
        }
        Some(content) => symlink(content.text(), path)?,
        None => {}
    }
    path.parent().map_or(Ok(()), |folder| fs::File::open(folder)?.sync_all())
}
