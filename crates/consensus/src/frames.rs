//! Files of checksummed frames, in which a torn tail can be told from damage.
//!
//! A file appears whole, by renaming, with its first frame. After that each frame is synced before the next is
//! written, so a crash can tear only the last. A bad frame with a good one anywhere after it is therefore damage.
//! Damage to the last frame looks like a tear, and leaves what amounts to a slightly old disk.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};

/// The payload's length, its checksum, and a checksum of both and of the frame's offset, so that a payload that
/// happens to contain a frame is not taken for one.
const HEADER_BYTES: usize = 12;

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32).to_le_bytes()
}

fn seal(offset: usize, length_and_checksum: &[u8]) -> [u8; 4] {
    checksum(&[length_and_checksum, &(offset as u64).to_le_bytes()].concat())
}

fn payload_at(file: &[u8], offset: usize) -> Option<&[u8]> {
    let (header, rest) = file.get(offset..)?.split_first_chunk::<HEADER_BYTES>()?;
    let payload = rest.get(..u32::from_le_bytes(*header.first_chunk()?) as usize)?;
    (!payload.is_empty() && header[8..] == seal(offset, &header[..8]) && header[4..8] == checksum(payload))
        .then_some(payload)
}

/// The good frames at the start of a file, and whether what follows them is damage.
pub fn parse(file: &[u8]) -> (Vec<&[u8]>, bool) {
    let (mut payloads, mut offset) = (Vec::new(), 0);
    while let Some(payload) = payload_at(file, offset) {
        payloads.push(payload);
        offset += HEADER_BYTES + payload.len();
    }
    let damaged = payloads.is_empty() || (offset..file.len()).any(|later| payload_at(file, later).is_some());
    (payloads, damaged)
}

/// Names the last frame that a [`Writer`] has synced.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Synced {
    frames: usize,
    checksum: [u8; 4],
}

impl Synced {
    /// Whether the file at `path` still has every frame through this one. An error says nothing either way.
    pub(crate) fn is_in(self, path: &Path) -> io::Result<bool> {
        let mut file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            opened => opened?,
        };
        evict(&file);
        let mut bytes = Vec::new();
        // What can't be read is missing from `bytes`.
        let _ = file.read_to_end(&mut bytes);
        let last = parse(&bytes).0.into_iter().nth(self.frames.saturating_sub(1));
        Ok(last.is_some_and(|last| checksum(last) == self.checksum))
    }
}

/// Has the next read go to the disk, and not to the page cache.
#[cfg(target_os = "linux")]
fn evict(file: &File) {
    use std::os::fd::AsRawFd;
    // SAFETY: this call takes only integers, and the descriptor is open.
    unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
}

#[cfg(not(target_os = "linux"))]
fn evict(_: &File) {}

/// An open file. An error consumes it, so that a failed sync cannot be tried again.
pub(crate) struct Writer {
    file: File,
    offset: usize,
    pub synced: Synced,
}

impl Writer {
    /// Replaces the file, atomically and durably, with one of a single frame.
    pub(crate) fn create(path: &Path, payload: &[u8]) -> io::Result<Self> {
        let draft = path.with_extension("draft");
        let writer = Self { file: File::create(&draft)?, offset: 0, synced: Synced::default() }.append(payload)?;
        fs::rename(&draft, path)?;
        sync_entry(path)?;
        Ok(writer)
    }

    pub(crate) fn append(mut self, payload: &[u8]) -> io::Result<Self> {
        let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
        let checksum = checksum(payload);
        let header = [length.to_le_bytes(), checksum].concat();
        let frame = [&header[..], &seal(self.offset, &header), payload].concat();
        self.file.write_all(&frame)?;
        host::Syncs::count(|| self.file.sync_data())?;
        self.offset += frame.len();
        self.synced = Synced { frames: self.synced.frames + 1, checksum };
        Ok(self)
    }
}

/// Makes the path's entry in its folder durable.
pub(crate) fn sync_entry(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    host::Syncs::count(|| File::open(parent.unwrap_or(Path::new(".")))?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYLOADS: [&[u8]; 3] = [b"first", b"second", b"third"];
    const LAST_FRAME_BYTES: usize = HEADER_BYTES + 5;

    fn written() -> Vec<u8> {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        Writer::create(&path, PAYLOADS[0]).unwrap().append(PAYLOADS[1]).unwrap().append(PAYLOADS[2]).unwrap();
        fs::read(path).unwrap()
    }

    #[test]
    fn a_last_frame_that_is_cut_short_or_zeroed_is_a_torn_tail() {
        let file = written();
        assert_eq!(parse(&file), (PAYLOADS.to_vec(), false));
        for kept in file.len() - LAST_FRAME_BYTES..file.len() {
            let mut torn = file[..kept].to_vec();
            assert_eq!(parse(&torn), (PAYLOADS[..2].to_vec(), false));
            torn.resize(4096, 0);
            assert_eq!(parse(&torn), (PAYLOADS[..2].to_vec(), false));
        }
    }

    #[test]
    fn any_flipped_bit_before_the_last_frame_is_damage() {
        let file = written();
        for bit in 0..(file.len() - LAST_FRAME_BYTES) * 8 {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let (payloads, damaged) = parse(&flipped);
            assert!(damaged && payloads.len() < 2 && PAYLOADS.starts_with(&payloads), "bit {bit}");
        }
    }
}
