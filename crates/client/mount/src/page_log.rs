//! The pages of one mapped file that the kernel has sent, and that the upper layer does not have yet.
//!
//! On disk this is a list of records, each a length, a [`Header`] and the pages' bytes. What the disk
//! refuses stays in memory, and a note of [`lost_writes`] stands for it meanwhile.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use trunkline_model::{FileEntry, codec};

use crate::lost_writes;
use crate::upper::UpperLayer;

const NAME_PREFIX: &str = "pages-";

#[derive(Encode, Decode)]
struct Header {
    #[n(0)]
    path: ByteVec,
    #[n(1)]
    base: Option<FileEntry>,
    #[n(2)]
    time: SystemTime,
    #[n(3)]
    offset: u64,
    #[n(4)]
    length: u32,
}

/// The file to which pages belong.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct PageOwner {
    /// Empty if the file has been deleted.
    pub path: PathBuf,
    /// The landed file that the pages change, or `None` for a file of the upper layer.
    pub base: Option<FileEntry>,
}

/// Pages that the kernel has sent together.
struct Run {
    offset: u64,
    length: usize,
    /// Where their bytes start in the log.
    position: u64,
}

pub(crate) struct PageLog {
    pub owner: PageOwner,
    /// When the newest pages arrived.
    pub time: SystemTime,
    upper: UpperLayer,
    name: String,
    file: Option<File>,
    /// Oldest first.
    runs: Vec<Run>,
    written_bytes: u64,
    /// The records that follow those on the disk.
    unwritten: Vec<u8>,
    /// The note that this log has made for `unwritten`.
    note: Option<PathBuf>,
}

impl PageLog {
    pub fn new(upper: &UpperLayer) -> Self {
        PageLog {
            owner: PageOwner::default(),
            time: SystemTime::now(),
            upper: upper.clone(),
            name: format!("{NAME_PREFIX}{:032x}", rand::random::<u128>()),
            file: None,
            runs: Vec::new(),
            written_bytes: 0,
            unwritten: Vec::new(),
            note: None,
        }
    }

    /// The logs that an earlier server has left.
    pub fn open_all(upper: &UpperLayer) -> io::Result<Vec<Self>> {
        let mut logs = Vec::new();
        for entry in fs::read_dir(upper.private(""))? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with(NAME_PREFIX) {
                let file = File::options().read(true).write(true).open(upper.private(&name))?;
                let mut log = PageLog { name, ..PageLog::new(upper) };
                while let Some((header, position)) = read_header(&file, log.written_bytes) {
                    log.written_bytes = position + u64::from(header.length);
                    log.remember(header, position);
                }
                // The rest of a torn record must not be read as the start of another.
                file.set_len(log.written_bytes)?;
                logs.push(PageLog { file: Some(file), ..log });
            }
        }
        Ok(logs)
    }

    pub fn append(&mut self, owner: PageOwner, time: SystemTime, offset: u64, pages: &[u8]) {
        let path = owner.path.as_os_str().as_bytes().to_vec().into();
        let header = Header { path, base: owner.base, time, offset, length: pages.len() as u32 };
        let encoded = codec::encode(&header);
        self.unwritten.extend((encoded.len() as u16).to_be_bytes());
        self.unwritten.extend(encoded);
        self.remember(header, self.written_bytes + self.unwritten.len() as u64);
        self.unwritten.extend_from_slice(pages);
        self.write();
    }

    fn remember(&mut self, Header { path, base, time, offset, length }: Header, position: u64) {
        let path = std::ffi::OsString::from_vec(path.into()).into();
        (self.owner, self.time) = (PageOwner { path, base }, time);
        self.runs.push(Run { offset, length: length as usize, position });
    }

    /// Moves the records that are in memory to the disk, if that takes them.
    pub fn write(&mut self) {
        if self.try_write().is_ok() {
            self.written_bytes += std::mem::take(&mut self.unwritten).len() as u64;
            self.remove_note();
        } else if self.note.is_none() && self.owner.path != Path::new("") {
            self.note = lost_writes::note(&self.upper.path(), &self.owner.path);
        }
    }

    fn try_write(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(File::create_new(self.upper.private(&self.name))?),
        };
        file.write_all_at(&self.unwritten, self.written_bytes)
    }

    pub fn memory_bytes(&self) -> usize {
        self.unwritten.len()
    }

    /// Keeps the note of a loss, even if the other pages are saved later.
    pub fn note_loss(&mut self) {
        if self.note.take().is_none() && self.owner.path != Path::new("") {
            lost_writes::note(&self.upper.path(), &self.owner.path);
        }
    }

    /// The offset and the bytes of each run that overlaps this part of the file, oldest first.
    pub fn runs(
        &self,
        offset: u64,
        length: u64,
    ) -> impl Iterator<Item = io::Result<(u64, Vec<u8>)>> {
        let overlaps = move |run: &&Run| {
            run.offset < offset.saturating_add(length) && offset < run.offset + run.length as u64
        };
        self.runs.iter().filter(overlaps).map(|run| {
            if let Some(start) = run.position.checked_sub(self.written_bytes) {
                return Ok((run.offset, self.unwritten[start as usize..][..run.length].to_vec()));
            }
            let (file, mut bytes) = (self.file.as_ref(), vec![0; run.length]);
            file.expect("records have been written").read_exact_at(&mut bytes, run.position)?;
            Ok((run.offset, bytes))
        })
    }

    /// Leaves nothing for a later server. The pages stay readable for as long as this value lives.
    pub fn erase(&mut self) -> io::Result<()> {
        match fs::remove_file(self.upper.private(&self.name)) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(cause),
            _ => self.remove_note(),
        }
        self.owner.path.clear();
        Ok(())
    }

    fn remove_note(&mut self) {
        self.note.take().map(fs::remove_file);
    }
}

/// The header of the record at `position`, and where its pages start, if the whole record is there.
fn read_header(file: &File, position: u64) -> Option<(Header, u64)> {
    let mut length = [0; 2];
    file.read_exact_at(&mut length, position).ok()?;
    let mut encoded = vec![0; u16::from_be_bytes(length).into()];
    file.read_exact_at(&mut encoded, position + 2).ok()?;
    let (header, start) =
        (codec::decode::<Header>(&encoded).ok()?, position + 2 + encoded.len() as u64);
    (start + u64::from(header.length) <= file.metadata().ok()?.len()).then_some((header, start))
}
