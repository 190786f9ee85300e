//! Writes a pack as a stream, and reads a pushed pack within limits.

use std::collections::HashMap;

use bytes::Bytes;
use zlib_rs::{Deflate, DeflateFlush, Inflate, InflateFlush, Status};

use crate::{GitId, GitKind, Malformed};

const SIGNATURE: &[u8; 8] = b"PACK\0\0\0\x02";
const HEADER_BYTES: usize = 12;
const OFFSET_DELTA: u8 = 6;
const ID_DELTA: u8 = 7;
const WINDOW_BITS: u8 = 15;
/// A pack is compressed anew for each fetch, so speed matters more than size.
const COMPRESSION_LEVEL: i32 = 2;
/// Git itself never writes a longer chain of deltas.
const DELTA_DEPTH_MAX: usize = 4095;
/// The memory of an object beside its bytes, in the lists and maps that hold it.
const OBJECT_OVERHEAD_BYTES: usize = 256;
/// Deflate cannot compress by more than this factor.
const COMPRESSION_RATIO_MAX: usize = 1032;

/// Writes a pack without deltas, one object after another.
pub struct PackWriter {
    output: Vec<u8>,
    checksum: sha1dc::Hasher,
    deflate: Deflate,
    buffer: Box<[u8]>,
    objects_left: u32,
    /// The bytes of the current object that are still to come.
    bytes_left: u64,
}

impl PackWriter {
    /// Starts a pack of this many objects.
    pub fn new(object_count: u32) -> Self {
        PackWriter {
            output: [&SIGNATURE[..], &object_count.to_be_bytes()].concat(),
            checksum: sha1dc::Hasher::new(),
            deflate: Deflate::new(COMPRESSION_LEVEL, true, WINDOW_BITS),
            buffer: vec![0; 32 << 10].into(),
            objects_left: object_count,
            bytes_left: 0,
        }
    }

    /// Adds a whole object.
    pub fn add(&mut self, kind: GitKind, bytes: &[u8]) {
        self.begin(kind, bytes.len() as u64);
        self.add_piece(bytes);
    }

    /// Starts an object, whose bytes follow through [`Self::add_piece`].
    pub fn begin(&mut self, kind: GitKind, size_bytes: u64) {
        assert!(self.objects_left > 0 && self.bytes_left == 0, "objects match the header");
        (self.objects_left, self.bytes_left) = (self.objects_left - 1, size_bytes);
        let (mut byte, mut rest) = ((kind as u8) << 4 | (size_bytes & 15) as u8, size_bytes >> 4);
        while rest > 0 {
            self.output.push(byte | 0x80);
            (byte, rest) = ((rest & 0x7f) as u8, rest >> 7);
        }
        self.output.push(byte);
        self.deflate.reset();
    }

    /// Adds the next bytes of the current object.
    pub fn add_piece(&mut self, mut piece: &[u8]) {
        self.bytes_left = self.bytes_left.checked_sub(piece.len() as u64).expect("the piece fits");
        let is_last = self.bytes_left == 0;
        let flush = if is_last { DeflateFlush::Finish } else { DeflateFlush::NoFlush };
        while is_last || !piece.is_empty() {
            let (read, written) = (self.deflate.total_in(), self.deflate.total_out());
            let status = self.deflate.compress(piece, &mut self.buffer, flush);
            piece = &piece[(self.deflate.total_in() - read) as usize..];
            self.output.extend(&self.buffer[..(self.deflate.total_out() - written) as usize]);
            if matches!(status.expect("any bytes can be compressed"), Status::StreamEnd) {
                break;
            }
        }
    }

    /// Takes the bytes that are ready to be sent.
    pub fn take(&mut self) -> Vec<u8> {
        self.checksum.update(&self.output);
        std::mem::take(&mut self.output)
    }

    /// Takes the last bytes, which end with the checksum.
    pub fn finish(mut self) -> Vec<u8> {
        assert!(self.objects_left == 0 && self.bytes_left == 0, "objects match the header");
        let mut bytes = self.take();
        let checksum = self.checksum.finalize().unwrap_or_else(|attack| attack.digest());
        bytes.extend(checksum.as_bytes());
        bytes
    }
}

/// The objects of a pack, by their ids.
pub type PackObjects = HashMap<GitId, (GitKind, Bytes)>;

/// What a delta is applied to.
#[derive(PartialEq, Eq, Hash)]
enum DeltaBase {
    Offset(usize),
    Id(GitId),
}

/// Reads a pack that holds the bases of all its deltas.
///
/// `reserve` is called before each allocation, with its size. It bounds the memory and the work, and
/// its error ends the reading.
pub fn read<E: From<Malformed>>(
    pack: &[u8],
    mut reserve: impl FnMut(usize) -> Result<(), E>,
) -> Result<PackObjects, E> {
    let (body, count) = check_frame(pack)?;
    let (mut rest, mut inflate) = (&body[HEADER_BYTES..], Inflate::new(true, WINDOW_BITS));
    let (mut ready, mut deltas) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    for _ in 0..count {
        let offset = body.len() - rest.len();
        let (kind, size) = read_entry_header(&mut rest, offset).ok_or_else(bad_entry)?;
        if size > rest.len().saturating_mul(COMPRESSION_RATIO_MAX) {
            return Err(bad_entry().into());
        }
        reserve(size + OBJECT_OVERHEAD_BYTES)?;
        let bytes = inflate_entry(&mut inflate, &mut rest, size).ok_or_else(bad_entry)?;
        match kind {
            Ok(kind) => ready.push((offset, kind, bytes, 0)),
            Err(base) => deltas.entry(base).or_default().push((offset, bytes)),
        }
    }
    if !rest.is_empty() {
        return Err(Malformed::from("it has bytes after its last object").into());
    }

    let mut objects = PackObjects::new();
    while let Some((offset, kind, bytes, depth)) = ready.pop() {
        let id = GitId::of(kind, &bytes);
        let id =
            id.map_err(|_| Malformed::from("an object is part of a SHA-1 collision attack"))?;
        let bases = [DeltaBase::Offset(offset), DeltaBase::Id(id)];
        for (offset, delta) in bases.iter().filter_map(|base| deltas.remove(base)).flatten() {
            if depth == DELTA_DEPTH_MAX {
                return Err(Malformed::from("a chain of deltas is too long").into());
            }
            let bad_delta = || Malformed::from("a delta does not fit its base");
            let mut delta = &delta[..];
            read_size(&mut delta, 0, 0)
                .filter(|size| *size == bytes.len())
                .ok_or_else(bad_delta)?;
            let size = read_size(&mut delta, 0, 0).ok_or_else(bad_delta)?;
            reserve(size)?;
            let result = apply_delta(&bytes, delta, size).ok_or_else(bad_delta)?;
            ready.push((offset, kind, result, depth + 1));
        }
        objects.insert(id, (kind, bytes.into()));
    }
    if !deltas.is_empty() {
        return Err(Malformed::from("it lacks the base of a delta; push with --no-thin").into());
    }
    Ok(objects)
}

fn bad_entry() -> Malformed {
    "an object is damaged".into()
}

/// Checks the signature and the checksum. Returns all but the checksum, and the number of objects.
fn check_frame(pack: &[u8]) -> Result<(&[u8], u32), Malformed> {
    let (body, checksum) = pack.split_last_chunk::<20>().ok_or("it is cut short")?;
    let count = body.strip_prefix(SIGNATURE).and_then(<[u8]>::first_chunk);
    let count = u32::from_be_bytes(*count.ok_or("it does not start as a pack of version 2")?);
    match sha1dc::digest(body) {
        Ok(digest) if digest == *checksum => Ok((body, count)),
        _ => Err("it is cut short or damaged, since its checksum is wrong".into()),
    }
}

/// Reads an entry's kind, or else the base of its delta, and its size.
fn read_entry_header(
    rest: &mut &[u8],
    offset: usize,
) -> Option<(Result<GitKind, DeltaBase>, usize)> {
    let first = *rest.split_off_first()?;
    let low_bits = usize::from(first & 15);
    let size = if first < 0x80 { low_bits } else { read_size(rest, low_bits, 4)? };
    let kind = match first >> 4 & 7 {
        OFFSET_DELTA => {
            let mut byte = *rest.split_off_first()?;
            let mut distance = usize::from(byte & 0x7f);
            while byte >= 0x80 {
                byte = *rest.split_off_first()?;
                distance = distance.checked_add(1)?.checked_mul(128)? | usize::from(byte & 0x7f);
            }
            Err(DeltaBase::Offset(offset.checked_sub(distance)?))
        }
        ID_DELTA => Err(DeltaBase::Id(GitId(rest.split_off(..20)?.try_into().ok()?))),
        number => {
            let kinds = [GitKind::Commit, GitKind::Tree, GitKind::Blob, GitKind::Tag];
            Ok(kinds.into_iter().find(|kind| *kind as u8 == number)?)
        }
    };
    Some((kind, size))
}

/// Reads the rest of a size whose lowest `bits` are in `size`. Each byte holds 7 more bits.
fn read_size(rest: &mut &[u8], mut size: usize, bits: u32) -> Option<usize> {
    for shift in (bits..48).step_by(7) {
        let byte = *rest.split_off_first()?;
        size |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(size);
        }
    }
    None
}

fn inflate_entry(inflate: &mut Inflate, rest: &mut &[u8], size: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; size];
    inflate.reset(true);
    let status = inflate.decompress(rest, &mut bytes, InflateFlush::Finish).ok()?;
    *rest = rest.get(inflate.total_in() as usize..)?;
    (matches!(status, Status::StreamEnd) && inflate.total_out() == size as u64).then_some(bytes)
}

fn apply_delta(base: &[u8], mut delta: &[u8], size: usize) -> Option<Vec<u8>> {
    let mut result = Vec::new();
    result.try_reserve_exact(size).ok()?;
    while let Some(&command) = delta.split_off_first() {
        let piece = match command {
            0 => return None,
            1..0x80 => delta.split_off(..usize::from(command))?,
            // Bits 0 to 3 say which bytes of the offset follow, and bits 4 to 6 of the length.
            _ => {
                let mut fields = [0; 8];
                for bit in (0..7).filter(|bit| command >> bit & 1 == 1) {
                    fields[bit] = *delta.split_off_first()?;
                }
                let [start, length] = [0, 1].map(|at| u32::from_le_bytes(fields.as_chunks().0[at]));
                let length = if length == 0 { 0x10000 } else { length };
                base.get(start as usize..)?.get(..length as usize)?
            }
        };
        if result.len() + piece.len() > size {
            return None;
        }
        result.extend_from_slice(piece);
    }
    (result.len() == size).then_some(result)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn read_within(pack: &[u8], bytes_max: usize) -> Result<PackObjects, Malformed> {
        let mut total = 0;
        read(pack, |bytes| {
            total += bytes;
            if total > bytes_max { Err("it is too large".into()) } else { Ok(()) }
        })
    }

    /// Twenty versions of one file, which Git stores as deltas.
    fn pack_from_git(flags: &str) -> Vec<u8> {
        let folder = tempfile::tempdir().unwrap();
        let script = format!(
            "git init -q; for n in $(seq 20); do seq $((n + 300)) | git hash-object -w --stdin; done |
             git pack-objects -q --stdout {flags}"
        );
        Command::new("sh").args(["-c", &script]).current_dir(&folder).output().unwrap().stdout
    }

    #[test]
    fn both_kinds_of_delta_are_resolved() {
        let by_id = read_within(&pack_from_git(""), 1 << 20).unwrap();
        assert_eq!(by_id.len(), 20);
        assert_eq!(read_within(&pack_from_git("--delta-base-offset"), 1 << 20), Ok(by_id));
        assert_eq!(read_within(&pack_from_git(""), 20_000), Err("it is too large".into()));
    }

    #[test]
    fn a_written_pack_is_read_back() {
        let large = Vec::from_iter((0..200_000u32).flat_map(|n| n.wrapping_mul(n).to_le_bytes()));
        let mut writer = PackWriter::new(2);
        writer.add(GitKind::Tree, b"");
        writer.begin(GitKind::Blob, large.len() as u64);
        large.chunks(300_000).for_each(|piece| writer.add_piece(piece));
        let objects = read_within(&[writer.take(), writer.finish()].concat(), 1 << 20).unwrap();
        assert_eq!(objects[&GitId::of(GitKind::Blob, &large).unwrap()].1, large);
        assert_eq!(objects.len(), 2);
    }

    #[test]
    fn damage_under_a_correct_checksum_never_panics() {
        let pack = pack_from_git("--delta-base-offset --compression=0");
        let body = &pack[..pack.len() - 20];
        let sealed = |body: &[u8]| [body, sha1dc::digest(body).unwrap().as_bytes()].concat();
        for at in 0..body.len() {
            assert!(read_within(&sealed(&body[..at]), 1 << 20).is_err());
            let mut damaged = body.to_vec();
            damaged[at] = !damaged[at];
            assert!(read_within(&sealed(&damaged), 1 << 20).is_err(), "byte {at}");
        }
    }
}
