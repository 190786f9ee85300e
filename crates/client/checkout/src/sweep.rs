//! Emptying a folder of all that is known to be of no value, while other programs may write in it.
//!
//! No symlink is followed, and only one folder is open at a time, however deep the tree is.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, AtFlags, FileType, OFlags, RenameFlags, Stat};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, RepoPath, identify_content};
use trunkline_working_copy::{CheckedFiles, FileTime, OpenFolder};

use crate::rights::OWNER_RIGHTS;
use crate::unlinked::UnlinkedFiles;

/// How the name of a file begins that a checkout is still writing.
pub(crate) const PARTIAL_PREFIX: &str = ".trunkline-partial-";
/// These bits mark a folder that a removal has entered, and whose times therefore mean nothing to
/// the next removal. Users set the sticky bit too, but set-user-id has no use on a folder. Unlike a
/// marker file, the bits need no space on the disk.
const ENTERED: u32 = 0o5000;
const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// What may be removed.
#[derive(Clone, Copy)]
pub(crate) enum Removable<'a> {
    Everything,
    /// What has not changed since a check for unlanded work began.
    UnchangedSince(FileTime),
    /// These files, in path order, as a checkout wrote them or began to write them.
    Written(&'a [(RepoPath, FileEntry)]),
}

/// A folder on the way from the top to the one that is open.
struct Level {
    /// As it was before anything in it was removed.
    stat: Stat,
    names_left: Vec<Listed>,
    /// How many paths had been kept when the folder was entered.
    kept_before: usize,
}

/// An entry of a folder, as the folder's listing showed it.
struct Listed {
    name: OsString,
    kind: FileType,
    inode: u64,
}

struct Sweep<'a> {
    removable: Removable<'a>,
    folder: OwnedFd,
    /// The path of `folder` from the top.
    path: PathBuf,
    levels: Vec<Level>,
    checked: CheckedFiles,
    unlinked: UnlinkedFiles,
    kept: Vec<PathBuf>,
}

/// Empties `top`, except for the `spared` names in it. Gives the other paths that had to stay.
pub(crate) fn sweep(top: &Path, removable: Removable, spared: &[&str]) -> io::Result<Vec<PathBuf>> {
    let open = OpenFolder::open(top)?;
    let mode = fs::stat(open.itself())?.st_mode;
    if mode & OWNER_RIGHTS != OWNER_RIGHTS {
        let _ = fs::chmod(open.itself(), (mode | OWNER_RIGHTS).into());
    }
    let folder = fs::open(&*open, FOLDER, fs::Mode::empty())?;
    let mut level = Level::read(&folder, 0)?;
    level.names_left.retain(|listed| spared.iter().all(|spared| listed.name != *spared));
    let (path, kept) = Default::default();
    let (checked, unlinked) = match removable {
        Removable::UnchangedSince(_) => (CheckedFiles::of(top), UnlinkedFiles::of(top)),
        _ => Default::default(),
    };
    let mut sweep = Sweep { removable, folder, path, levels: vec![level], checked, unlinked, kept };
    while let Some(level) = sweep.levels.last_mut() {
        let step = match level.names_left.pop() {
            Some(listed) => sweep.visit(listed),
            None => sweep.leave(),
        };
        match step {
            // Another program has removed it first.
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
            other => other?,
        }
    }
    sweep.kept.sort_unstable();
    Ok(sweep.kept.iter().map(|path| top.join(path)).collect())
}

impl Level {
    fn read(folder: &OwnedFd, kept_before: usize) -> io::Result<Self> {
        let mut names_left = Vec::new();
        for entry in fs::Dir::new(folder.try_clone()?)? {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if name != "." && name != ".." {
                let (name, kind, inode) = (name.to_owned(), entry.file_type(), entry.ino());
                names_left.push(Listed { name, kind, inode });
            }
        }
        // The times are read last, so that they cover the arrival of every name.
        Ok(Level { stat: fs::fstat(folder)?, names_left, kept_before })
    }
}

impl Sweep<'_> {
    fn visit(&mut self, listed: Listed) -> io::Result<()> {
        let name = listed.name.as_os_str();
        let may_be_folder = matches!(listed.kind, FileType::Directory | FileType::Unknown);
        if matches!(self.removable, Removable::Everything) && !may_be_folder {
            return Ok(fs::unlinkat(&self.folder, name, AtFlags::empty())?);
        }
        let stat = fs::statat(&self.folder, name, AtFlags::SYMLINK_NOFOLLOW)?;
        let is_dealt_with = match kind_of(&stat) {
            FileType::Directory => self.enter_if_removable(&listed, &stat)?,
            _ => self.may_remove(&listed, &stat) && self.remove_unless_changed(name, &stat)?,
        };
        self.kept.extend((!is_dealt_with).then(|| self.path.join(name)));
        Ok(())
    }

    /// Whether the entry has had its name since before `time`. Its arrival would have changed its
    /// parent, unless it came after the listing, and then it is not the inode that was listed.
    fn was_here_before(&self, listed: &Listed, stat: &Stat, time: FileTime) -> bool {
        let parent = &self.levels.last().expect("an entry is in a folder").stat;
        ctime(parent) < time && stat.st_ino == listed.inode
    }

    fn may_enter(&self, listed: &Listed, stat: &Stat) -> bool {
        match self.removable {
            Removable::Everything => true,
            // A folder that was moved here holds files with old times, which no check has seen. The
            // move has changed the folder's own ctime.
            Removable::UnchangedSince(time) => {
                stat.st_mode & ENTERED == ENTERED
                    || ctime(stat) < time
                    || self.was_here_before(listed, stat, time)
            }
            Removable::Written(files) => self
                .first_beneath(files, &listed.name)
                .is_some_and(|(is_exact, file)| !is_exact || file.mode == Mode::Gitlink),
        }
    }

    fn may_remove(&self, listed: &Listed, stat: &Stat) -> bool {
        let name = listed.name.as_os_str();
        let holds_data = matches!(kind_of(stat), FileType::RegularFile | FileType::Symlink);
        match self.removable {
            Removable::Everything => true,
            // A removal was killed between its last two steps.
            _ if name == name_aside(stat) => true,
            Removable::UnchangedSince(time) => {
                // The ctime of a file that a package manager shares changes with its names elsewhere.
                let is_shared = stat.st_nlink > 1 && self.was_here_before(listed, stat, time);
                let is_old = ctime(stat) < time
                    || is_shared && mtime(stat) < time
                    || self.unlinked.contains(&name_aside(stat));
                let path = self.path.join(name);
                !holds_data
                    || is_old && self.checked.contains(path.as_os_str().as_bytes(), mtime(stat))
            }
            Removable::Written(files) => match self.first_beneath(files, name) {
                Some((true, file)) if holds_data => self.holds(name, stat, file).unwrap_or(false),
                _ => name.as_bytes().starts_with(PARTIAL_PREFIX.as_bytes()),
            },
        }
    }

    /// The first of `files` at or beneath this name, and whether it is exactly at it.
    fn first_beneath<'a>(
        &self,
        files: &'a [(RepoPath, FileEntry)],
        name: &OsStr,
    ) -> Option<(bool, &'a FileEntry)> {
        let wanted = RepoPath::new(self.path.join(name).as_os_str().as_bytes()).ok()?;
        let (path, file) = files.get(files.partition_point(|(path, _)| *path < wanted))?;
        wanted.covers(path).then_some((*path == wanted, file))
    }

    /// Whether the name holds `file`, or is empty, as a killed writer of a small file leaves it.
    fn holds(&self, name: &OsStr, stat: &Stat, file: &FileEntry) -> io::Result<bool> {
        let size = stat.st_size as u64;
        let found = if kind_of(stat) == FileType::Symlink {
            identify_content(fs::readlinkat(&self.folder, name, Vec::new())?.as_bytes(), file.mode)?
        } else if size != file.size {
            return Ok(size == 0);
        } else {
            let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let opened = fs::openat(&self.folder, name, flags, fs::Mode::empty())?;
            identify_content(File::from(opened), file.mode)?
        };
        Ok(found.content == file.content)
    }

    /// No call removes a file only if it is unchanged. So the file first loses its name, and is
    /// then checked again. A save that was finished while the file had its name is thus never lost.
    fn remove_unless_changed(&mut self, name: &OsStr, stat: &Stat) -> io::Result<bool> {
        let (folder, aside) = (&self.folder, name_aside(stat));
        // A later ctime may come from a save that has set an old mtime, so the last name must stay.
        let is_checked =
            matches!(self.removable, Removable::UnchangedSince(time) if ctime(stat) < time);
        if stat.st_nlink > 1 && is_checked {
            self.unlinked.add(&aside);
        }
        let name_now = match fs::renameat(folder, name, folder, &aside) {
            // Space is often the reason for a removal, and the longer name may need some.
            Err(Errno::NOSPC | Errno::DQUOT) => name,
            other => other.map(|()| aside.as_os_str())?,
        };
        if name_aside(&fs::statat(folder, name_now, AtFlags::SYMLINK_NOFOLLOW)?) == aside {
            fs::unlinkat(folder, name_now, AtFlags::empty())?;
            return Ok(true);
        }
        if fs::renameat_with(folder, name_now, folder, name, RenameFlags::NOREPLACE).is_err() {
            self.kept.extend((name_now != name).then(|| self.path.join(name_now)));
        }
        Ok(false)
    }

    fn enter_if_removable(&mut self, listed: &Listed, stat: &Stat) -> io::Result<bool> {
        if !self.may_enter(listed, stat) {
            return Ok(false);
        }
        let name = listed.name.as_os_str();
        let open = || fs::openat(&self.folder, name, FOLDER | OFlags::NOFOLLOW, fs::Mode::empty());
        let folder = match open() {
            Err(Errno::ACCESS) => {
                fs::chmodat(&self.folder, name, (OWNER_RIGHTS | ENTERED).into(), AtFlags::empty())?;
                open()?
            }
            other => other?,
        };
        let level = Level::read(&folder, self.kept.len())?;
        // Another folder may have taken the name since this one was judged.
        if level.stat.st_ino != stat.st_ino && !matches!(self.removable, Removable::Everything) {
            return Ok(false);
        }
        if !matches!(self.removable, Removable::Written(_)) {
            // Some build tools leave folders that nobody may write to. Another user's folder cannot
            // be changed, but may be writable as it is.
            let _ = fs::fchmod(&folder, (level.stat.st_mode | OWNER_RIGHTS | ENTERED).into());
        }
        self.folder = folder;
        self.path.push(name);
        self.levels.push(level);
        Ok(true)
    }

    fn leave(&mut self) -> io::Result<()> {
        let left = self.levels.pop().expect("a folder is open");
        let (Some(parent), Some(name)) = (self.levels.last(), self.path.file_name()) else {
            return Ok(());
        };
        let is_parent = |folder: &OwnedFd| {
            let identity = |stat: &Stat| (stat.st_dev, stat.st_ino);
            fs::fstat(folder).is_ok_and(|now| identity(&now) == identity(&parent.stat))
        };
        let above = fs::openat(&self.folder, "..", FOLDER, fs::Mode::empty());
        let moved = || io::Error::other("a folder was moved while it was being removed");
        self.folder = above.ok().filter(is_parent).ok_or_else(moved)?;
        let removed = match fs::unlinkat(&self.folder, name, AtFlags::REMOVEDIR) {
            Err(Errno::NOTEMPTY) if !matches!(self.removable, Removable::Everything) => {
                self.kept.extend((self.kept.len() == left.kept_before).then(|| self.path.clone()));
                Ok(())
            }
            other => other,
        };
        self.path.pop();
        Ok(removed?)
    }
}

/// The name that a file has just before it is removed. It says what was found to be removable.
fn name_aside(stat: &Stat) -> OsString {
    let (seconds, nanoseconds) = mtime(stat);
    format!(".trunkline-{}-{}-{seconds}-{nanoseconds}", stat.st_ino, stat.st_size).into()
}

fn kind_of(stat: &Stat) -> FileType {
    FileType::from_raw_mode(stat.st_mode)
}

fn ctime(stat: &Stat) -> FileTime {
    (stat.st_ctime, stat.st_ctime_nsec as i64)
}

fn mtime(stat: &Stat) -> FileTime {
    (stat.st_mtime, stat.st_mtime_nsec as i64)
}
