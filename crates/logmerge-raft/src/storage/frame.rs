//! Checksummed frames. Every file of a server is a sequence of them.
//!
//! A frame's checksum is combined with a `salt` that is not stored, so that the frame is invalid in any other file.

use std::io;

use crc_fast::{CrcAlgorithm, Digest};
use logmerge_format::{FORMAT_VERSION, check_format_version};
use logmerge_runtime::{Disk, DiskFile};
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAGIC: &[u8; 3] = b"LMR";
/// Magic (3 bytes), format version (1), payload length (4), the frame's offset in its file (8), checksum (8).
pub(super) const HEADER_BYTES: usize = 24;
const FIRST_SALTED_VERSION: u8 = 3;
const PAGE_BYTES: usize = 4096;

fn encode_header(version: u8, salt: u64, offset: u64, payload: &[u8]) -> [u8; HEADER_BYTES] {
    let length = u32::try_from(payload.len()).expect("the queues that fill a frame hold less than 4 GiB");
    let mut header = [0; HEADER_BYTES];
    header[..3].copy_from_slice(MAGIC);
    header[3] = version;
    header[4..8].copy_from_slice(&length.to_le_bytes());
    header[8..16].copy_from_slice(&offset.to_le_bytes());
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(&header[..16]);
    digest.update(payload);
    let salt = if version >= FIRST_SALTED_VERSION { salt } else { 0 };
    header[16..].copy_from_slice(&(digest.finalize() ^ salt).to_le_bytes());
    header
}

pub(super) fn encode_frame(salt: u64, offset: u64, payload: &[u8]) -> Vec<u8> {
    [&encode_header(FORMAT_VERSION, salt, offset, payload), payload].concat()
}

fn is_header_at(header: &[u8; HEADER_BYTES], offset: u64) -> bool {
    header.starts_with(MAGIC) && header[8..16] == offset.to_le_bytes()
}

/// Returns the unverified length of the frame that starts with `header`.
fn get_frame_length(header: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + u32::from_le_bytes([header[4], header[5], header[6], header[7]]) as usize
}

/// `bytes` are a file's from `offset` on. If they start with a valid frame, returns its payload and advances `offset`.
pub(super) fn decode_frame<'a>(bytes: &'a [u8], salt: u64, offset: &mut u64) -> io::Result<Option<&'a [u8]>> {
    let Some(header) = bytes.first_chunk().filter(|header| is_header_at(header, *offset)) else {
        return Ok(None);
    };
    let Some(payload) = bytes.get(HEADER_BYTES..get_frame_length(header)) else { return Ok(None) };
    let version = header[3];
    if *header != encode_header(version, salt, *offset, payload) {
        return Ok(None);
    }
    check_format_version(version).map_err(io::Error::other)?;
    *offset += get_frame_length(header) as u64;
    Ok(Some(payload))
}

fn read_bytes(file: &dyn DiskFile, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(buffer, offset).or_else(|_| file.read_exact_at(buffer, offset))
}

/// Returns the payload of the frame at `offset` and advances `offset`, or `None` if no valid frame is there.
pub(super) fn read_frame(file: &dyn DiskFile, salt: u64, offset: &mut u64) -> io::Result<Option<Vec<u8>>> {
    let remaining_bytes = file.get_length()?.saturating_sub(*offset) as usize;
    let mut header = [0; HEADER_BYTES];
    if remaining_bytes < HEADER_BYTES {
        return Ok(None);
    }
    read_bytes(file, &mut header, *offset)?;
    let mut frame = vec![0; get_frame_length(&header).min(remaining_bytes)];
    read_bytes(file, &mut frame, *offset)?;
    Ok(decode_frame(&frame, salt, offset)?.map(Vec::from))
}

/// Returns the contents, with zeros for each unreadable page, and the error of the first such page.
pub(super) fn read_contents(file: &dyn DiskFile) -> io::Result<(Vec<u8>, Option<io::Error>)> {
    let (mut contents, mut first_error) = (vec![0; file.get_length()? as usize], None);
    if file.read_exact_at(&mut contents, 0).is_err() {
        for (page, offset) in contents.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            match read_bytes(file, page, offset) {
                Err(error) if is_io_error(&error) => {
                    page.fill(0);
                    first_error.get_or_insert(error);
                }
                result => result?,
            }
        }
    }
    Ok((contents, first_error))
}

/// Returns the unverified format version of the first frame, or `None` if the file is too short.
pub(super) fn read_format_version(file: &dyn DiskFile) -> io::Result<Option<u8>> {
    let mut header = [0; HEADER_BYTES];
    if file.get_length()? < HEADER_BYTES as u64 {
        return Ok(None);
    }
    read_bytes(file, &mut header, 0).map(|()| Some(header[3]))
}

/// Whether the file exists, and its first frame claims an earlier format version.
pub(super) fn has_earlier_version(disk: &dyn Disk, file_name: &str) -> io::Result<bool> {
    match disk.open_file(file_name).and_then(|file| read_format_version(&*file)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => Ok(result?.is_some_and(|version| (1..FORMAT_VERSION).contains(&version))),
    }
}

/// Whether a valid frame starts at `start_offset` or anywhere after it.
pub(super) fn contains_frame(contents: &[u8], salt: u64, start_offset: u64) -> io::Result<bool> {
    for mut offset in start_offset..contents.len() as u64 {
        if decode_frame(&contents[offset as usize..], salt, &mut offset)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) fn encode_value(value: &impl Serialize, output: &mut impl Extend<u8>) {
    postcard::to_extend(value, output).expect("replicated types are serializable");
}

/// Decodes a value from the start of `input` and advances `input`. The bytes have passed their checksum, so a
/// failure means that another program version wrote them, and not that they are corrupt.
pub(crate) fn decode_value<T: DeserializeOwned>(input: &mut &[u8]) -> io::Result<T> {
    let (value, remainder) = postcard::take_from_bytes(input).map_err(|error| {
        io::Error::other(format!("invalid encoding: {error} (type={})", std::any::type_name::<T>()))
    })?;
    *input = remainder;
    Ok(value)
}

pub(super) fn create_corruption_error(file_name: &str, offset: u64) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("corrupt or missing frame (file={file_name}, offset={offset})"),
    )
}

pub(super) fn is_corruption(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// Such an error may be transient, and says nothing about the stored bytes.
pub(super) fn is_io_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EIO)
}
