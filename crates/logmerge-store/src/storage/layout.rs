//! The byte layout of the block file, which is an array of zones.
//!
//! A zone is `header sector | records | summary`. A record is a header and one block. The summary lists the
//! records, so that a restart does not read them; it is written when the zone is closed.

use std::io;

use bytes::Bytes;
use logmerge_format::{BLOCK_FORMAT_VERSION, BLOCK_OVERHEAD_BYTES, BlockId, MAX_BLOCK_BYTES, SegmentId};
use logmerge_runtime::DiskFile;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::protocol::Block;

/// One sector, so that a header is replaced atomically.
pub const ZONE_HEADER_BYTES: u32 = 512;
/// Writes end on a page boundary, because the kernel reads an uncached page before it overwrites a part of it.
pub const PAGE_BYTES: u32 = 4096;
pub const RECORD_HEADER_BYTES: u32 = size_of::<RecordHeader>() as u32;
pub const SUMMARY_ENTRY_BYTES: u32 = size_of::<SummaryEntry>() as u32;
const _: () = assert!(BLOCK_OVERHEAD_BYTES == RECORD_HEADER_BYTES + SUMMARY_ENTRY_BYTES);
/// One open zone for new blocks, one for relocated blocks, and a free one that only compaction may take.
pub const RESERVED_ZONE_COUNT: u32 = 3;
const MIN_ZONE_BYTES: u64 = 1 << 20;
const MAX_ZONE_BYTES: u64 = 16 << 20;
/// Later generations cannot overflow.
const MAX_GENERATION: u64 = u64::MAX / 2;
pub const MIN_FILE_BYTES: u64 = 8 * MIN_ZONE_BYTES;

/// The space that a block of `length_bytes` occupies in a zone.
pub const fn compute_footprint(length_bytes: u32) -> u32 {
    length_bytes + BLOCK_OVERHEAD_BYTES
}

pub fn compute_checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

/// Returns the bytes of `value` followed by their checksum.
pub fn encode_with_checksum(value: &(impl IntoBytes + Immutable)) -> Vec<u8> {
    [value.as_bytes(), &compute_checksum(value.as_bytes()).to_le_bytes()].concat()
}

pub fn decode_with_checksum<T: FromBytes>(bytes: &[u8]) -> Option<T> {
    let (value, suffix) = T::read_from_prefix(bytes).ok()?;
    suffix.starts_with(&compute_checksum(&bytes[..size_of::<T>()]).to_le_bytes()).then_some(value)
}

#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    pub zone_bytes: u32,
    pub max_zone_count: u32,
}

impl Geometry {
    pub fn new(zone_bytes: u32, max_file_bytes: u64) -> Self {
        let max_zone_count = (max_file_bytes / u64::from(zone_bytes)).try_into().unwrap_or(u32::MAX);
        Self { zone_bytes, max_zone_count }
    }

    pub fn is_valid_zone_size(zone_bytes: u32) -> bool {
        zone_bytes.is_power_of_two() && (MIN_ZONE_BYTES..=MAX_ZONE_BYTES).contains(&zone_bytes.into())
    }

    /// Balances the reserved zones, which favor small zones, against the unused end of each zone.
    pub fn choose_zone_bytes(max_file_bytes: u64) -> u32 {
        let optimum =
            max_file_bytes.saturating_mul(MAX_BLOCK_BYTES as u64 / u64::from(RESERVED_ZONE_COUNT)).isqrt();
        1 << optimum.clamp(MIN_ZONE_BYTES, MAX_ZONE_BYTES).ilog2()
    }

    /// The footprint that fits in a zone whatever the block sizes are.
    pub fn get_usable_zone_bytes(&self) -> u32 {
        self.zone_bytes - ZONE_HEADER_BYTES - compute_footprint(MAX_BLOCK_BYTES as u32)
    }

    /// The footprint that fits in the file whatever the block sizes and the order of frees are.
    pub fn get_capacity_bytes(&self) -> u64 {
        u64::from(self.max_zone_count.saturating_sub(RESERVED_ZONE_COUNT))
            * u64::from(self.get_usable_zone_bytes())
    }

    pub fn get_file_offset(&self, zone_index: u32, offset: u32) -> u64 {
        u64::from(zone_index) * u64::from(self.zone_bytes) + u64::from(offset)
    }
}

/// The position of a record and the length of its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub zone_index: u32,
    pub offset: u32,
    pub length_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ZoneState {
    Free = 0,
    Open = 1,
    Closed = 2,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct ZoneHeader {
    format_version: u8,
    state: u8,
    /// Rises with each zone that is opened. Mixed into record checksums, it invalidates the records of the
    /// zone's earlier uses.
    pub generation: u64,
    summary_offset: u32,
    record_count: u32,
    summary_checksum: u64,
}

impl ZoneHeader {
    pub fn new(state: ZoneState, generation: u64) -> Self {
        Self { format_version: BLOCK_FORMAT_VERSION, state: state as u8, generation, ..Self::new_zeroed() }
    }

    pub fn for_summary(generation: u64, summary_offset: u32, summary: &[SummaryEntry]) -> Self {
        Self {
            summary_offset,
            record_count: summary.len() as u32,
            summary_checksum: compute_checksum(summary.as_bytes()),
            ..Self::new(ZoneState::Closed, generation)
        }
    }

    pub fn has_state(&self, state: ZoneState) -> bool {
        self.state == state as u8
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct BlockDescriptor {
    segment_id: u64,
    block_index: u16,
    length_bytes: u32,
}

impl BlockDescriptor {
    fn new(block: &Block) -> Self {
        Self {
            segment_id: block.id.segment_id.0,
            block_index: block.id.block_index as u16,
            length_bytes: block.contents.len() as u32,
        }
    }

    fn to_block_id(self) -> BlockId {
        BlockId { segment_id: SegmentId(self.segment_id), block_index: self.block_index.into() }
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct RecordHeader {
    format_version: u8,
    descriptor: BlockDescriptor,
    /// The block's checksum XOR the zone's generation.
    checksum: u64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct SummaryEntry {
    descriptor: BlockDescriptor,
    offset: u32,
}

impl SummaryEntry {
    pub fn new(block: &Block, offset: u32) -> Self {
        Self { descriptor: BlockDescriptor::new(block), offset }
    }

    pub fn locate_block(&self, zone_index: u32) -> (BlockId, Location) {
        let Self { descriptor, offset } = *self;
        (descriptor.to_block_id(), Location { zone_index, offset, length_bytes: descriptor.length_bytes })
    }

    pub fn get_end_offset(&self) -> u32 {
        self.offset + RECORD_HEADER_BYTES + self.descriptor.length_bytes
    }
}

pub fn encode_record(block: &Block, generation: u64, output: &mut Vec<u8>) {
    let header = RecordHeader {
        format_version: BLOCK_FORMAT_VERSION,
        descriptor: BlockDescriptor::new(block),
        checksum: block.checksum ^ generation,
    };
    output.extend_from_slice(header.as_bytes());
    output.extend_from_slice(&block.contents);
}

/// Decodes the record at `offset` of `bytes`, without verifying its checksum.
pub fn decode_record(bytes: &Bytes, offset: u32, generation: u64) -> Option<Block> {
    let (header, suffix) = RecordHeader::read_from_prefix(bytes.get(offset as usize..)?).ok()?;
    let contents = bytes.slice_ref(suffix.get(..header.descriptor.length_bytes as usize)?);
    let block =
        Block { id: header.descriptor.to_block_id(), checksum: header.checksum ^ generation, contents };
    (header.format_version == BLOCK_FORMAT_VERSION).then_some(block)
}

fn verify_record(bytes: &Bytes, id: BlockId, generation: u64) -> Option<Block> {
    decode_record(bytes, 0, generation).filter(|block| block.id == id && block.is_valid())
}

/// A handle of the block file. Reads return `None` for bytes that fail verification.
pub struct ZoneFile {
    pub file: std::sync::Arc<dyn DiskFile>,
    pub geometry: Geometry,
}

impl ZoneFile {
    pub fn read_bytes(&self, zone_index: u32, offset: u32, length_bytes: u32) -> io::Result<Bytes> {
        let mut bytes = vec![0; length_bytes as usize];
        self.file.read_exact_at(&mut bytes, self.geometry.get_file_offset(zone_index, offset))?;
        Ok(bytes.into())
    }

    /// The length of the part of a zone that is within the file.
    pub fn get_zone_length(&self, zone_index: u32) -> io::Result<u32> {
        let remaining_bytes =
            self.file.get_length()?.saturating_sub(self.geometry.get_file_offset(zone_index, 0));
        Ok(remaining_bytes.min(self.geometry.zone_bytes.into()) as u32)
    }

    pub fn write_bytes(&self, zone_index: u32, offset: u32, bytes: &[u8]) -> io::Result<()> {
        assert!(offset as usize + bytes.len() <= self.geometry.zone_bytes as usize, "write exceeds its zone");
        self.file.write_all_at(bytes, self.geometry.get_file_offset(zone_index, offset))
    }

    pub fn write_header(&self, zone_index: u32, header: ZoneHeader) -> io::Result<()> {
        self.write_bytes(zone_index, 0, &encode_with_checksum(&header))
    }

    /// Returns the unverified checksum of the record at `location`, without reading its block.
    pub fn read_record_checksum(&self, location: Location, generation: u64) -> io::Result<u64> {
        let bytes = self.read_bytes(location.zone_index, location.offset, RECORD_HEADER_BYTES)?;
        Ok(RecordHeader::read_from_bytes(&bytes).expect("the length is that of a header").checksum
            ^ generation)
    }

    /// Makes the record at `location` fail its verification for good.
    pub fn invalidate_record(&self, location: Location) -> io::Result<()> {
        self.write_bytes(location.zone_index, location.offset, &[!BLOCK_FORMAT_VERSION])?;
        self.file.sync_data()
    }

    /// Writes the header of a zone that holds no needed record. An unreadable page can only be replaced as a whole.
    pub fn reset_zone(&self, zone_index: u32, header: ZoneHeader) -> io::Result<()> {
        let mut page = encode_with_checksum(&header);
        let result = self.write_bytes(zone_index, 0, &page);
        if result.is_ok() || self.read_header(zone_index).is_ok() {
            return result;
        }
        page.resize(PAGE_BYTES as usize, 0);
        self.write_bytes(zone_index, 0, &page)
    }

    /// Closes a zone whose records are durable. Needs no sync: a zone without a valid summary is scanned.
    pub fn write_summary(&self, zone_index: u32, generation: u64, summary: &[SummaryEntry]) {
        let offset = summary.last().map_or(ZONE_HEADER_BYTES, SummaryEntry::get_end_offset);
        let result = self.write_bytes(zone_index, offset, summary.as_bytes()).and_then(|()| {
            self.write_header(zone_index, ZoneHeader::for_summary(generation, offset, summary))
        });
        if let Err(error) = result {
            tracing::warn!(zone_index, %error, "write zone summary failed");
        }
    }

    pub fn read_header(&self, zone_index: u32) -> io::Result<Option<ZoneHeader>> {
        let length_bytes = self.get_zone_length(zone_index)?.min(ZONE_HEADER_BYTES);
        let header = decode_with_checksum::<ZoneHeader>(&self.read_bytes(zone_index, 0, length_bytes)?);
        Ok(header.filter(|header| header.generation <= MAX_GENERATION))
    }

    pub fn read_summary(
        &self,
        zone_index: u32,
        header: &ZoneHeader,
    ) -> io::Result<Option<Vec<SummaryEntry>>> {
        let end_offset = u64::from(header.summary_offset)
            + u64::from(header.record_count) * u64::from(SUMMARY_ENTRY_BYTES);
        if !header.has_state(ZoneState::Closed) || end_offset > self.get_zone_length(zone_index)?.into() {
            return Ok(None);
        }
        let mut summary = vec![SummaryEntry::new_zeroed(); header.record_count as usize];
        let file_offset = self.geometry.get_file_offset(zone_index, header.summary_offset);
        self.file.read_exact_at(summary.as_mut_bytes(), file_offset)?;
        let records_end = summary.iter().try_fold(ZONE_HEADER_BYTES, |previous_end, entry| {
            let is_in_range = (previous_end..header.summary_offset).contains(&{ entry.offset })
                && entry.descriptor.length_bytes as usize <= MAX_BLOCK_BYTES;
            is_in_range.then(|| entry.get_end_offset())
        });
        let is_intact = compute_checksum(summary.as_bytes()) == header.summary_checksum;
        Ok((is_intact && records_end == Some(header.summary_offset)).then_some(summary))
    }

    pub fn read_record(&self, id: BlockId, location: Location, generation: u64) -> io::Result<Option<Block>> {
        let bytes = self.read_bytes(
            location.zone_index,
            location.offset,
            RECORD_HEADER_BYTES + location.length_bytes,
        )?;
        Ok(verify_record(&bytes, id, generation))
    }

    /// Does not block, and also returns `None` if the record is not in the page cache.
    pub fn read_cached_record(&self, id: BlockId, location: Location, generation: u64) -> Option<Block> {
        let length_bytes = RECORD_HEADER_BYTES + location.length_bytes;
        verify_record(
            &self.read_cached_bytes(location.zone_index, location.offset, length_bytes)?,
            id,
            generation,
        )
    }

    pub fn read_cached_bytes(&self, zone_index: u32, offset: u32, length_bytes: u32) -> Option<Bytes> {
        let mut bytes = vec![0; length_bytes as usize];
        self.file
            .try_read_cached_at(&mut bytes, self.geometry.get_file_offset(zone_index, offset))
            .then(|| bytes.into())
    }
}
