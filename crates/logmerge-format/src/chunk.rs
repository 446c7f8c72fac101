//! The value of a data item: one chunk of a file, as a sequence of **extents**.
//!
//! A chunk that was written whole is one extent. A partial write adds an extent and keeps the rest of the old block, and
//! the checksums of a block's **sections** let a reader verify a part of it. So small reads and writes move little data.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, TryGetError};
use smallvec::{SmallVec, smallvec};

use crate::{BlockError, BlockId, BlockRef, FormatError, SegmentId};

/// File contents are stored in chunks of this size. A missing chunk, or the part past its end, reads as zeros.
pub const CHUNK_BYTES: usize = 128 << 10;
pub const SECTION_BYTES: usize = 8 << 10;
/// A block up to this length is always read whole.
const MAX_UNDIVIDED_BYTES: usize = 2 * SECTION_BYTES;
const SECTION_CHECKSUM_BYTES: usize = size_of::<u32>();
const BLOCK_REFERENCE_BYTES: usize = 24;

// The first byte of a value, and of an extent in a list.
const INLINE_TAG: u8 = 0;
const BLOCK_TAG: u8 = 1;
const LIST_TAG: u8 = 2;
const ZEROS_TAG: u8 = 3;

fn compute_section_checksum(section: &[u8]) -> [u8; SECTION_CHECKSUM_BYTES] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, section) as u32).to_le_bytes()
}

/// A block of file data, which only one item references.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DataBlock {
    pub reference: BlockRef,
    /// Empty for a short block and in format version 1.
    section_checksums: Bytes,
}

impl DataBlock {
    pub fn new(reference: BlockRef, contents: &[u8]) -> Self {
        let sections = contents.chunks(SECTION_BYTES).filter(|_| contents.len() > MAX_UNDIVIDED_BYTES);
        Self { reference, section_checksums: sections.flat_map(compute_section_checksum).collect() }
    }

    pub fn has_sections(&self) -> bool {
        !self.section_checksums.is_empty()
    }

    /// The bytes of the block that `section_indexes` cover.
    pub fn get_section_bytes(&self, section_indexes: &Range<usize>) -> Range<usize> {
        section_indexes.start * SECTION_BYTES
            ..(section_indexes.end * SECTION_BYTES).min(self.reference.length_bytes as usize)
    }

    /// Whether `contents` are the sections `section_indexes`.
    pub fn verify_sections(&self, section_indexes: &Range<usize>, contents: &[u8]) -> bool {
        let checksums = self.section_checksums.as_chunks().0.get(section_indexes.clone()).unwrap_or_default();
        contents.len() == self.get_section_bytes(section_indexes).len()
            && contents.chunks(SECTION_BYTES).map(compute_section_checksum).eq(checksums.iter().copied())
    }

    /// Fails if the section checksums contradict `contents`, the verified whole block.
    pub fn check_section_checksums(&self, contents: &[u8]) -> Result<(), BlockError> {
        if self.has_sections()
            && !self.verify_sections(&(0..contents.len().div_ceil(SECTION_BYTES)), contents)
        {
            let detail = "the item has a wrong section checksum".to_owned();
            return Err(BlockError::Corrupt { id: self.reference.id, detail });
        }
        Ok(())
    }

    fn write_to(&self, bytes: &mut Vec<u8>) {
        bytes.put_u64_le(self.reference.id.segment_id.0);
        bytes.put_u32_le(self.reference.id.block_index);
        bytes.put_u32_le(self.reference.length_bytes);
        bytes.put_u64_le(self.reference.checksum);
        bytes.put_slice(&self.section_checksums);
    }

    fn read_from(bytes: &mut Bytes, checksum_bytes: usize) -> Result<Self, FormatError> {
        let id =
            BlockId { segment_id: SegmentId(bytes.try_get_u64_le()?), block_index: bytes.try_get_u32_le()? };
        let reference =
            BlockRef { id, length_bytes: bytes.try_get_u32_le()?, checksum: bytes.try_get_u64_le()? };
        let expected_bytes = compute_checksum_bytes(reference.length_bytes as usize);
        if ![0, expected_bytes].contains(&checksum_bytes) {
            return Err(FormatError(format!(
                "wrong length of section checksums (expected={expected_bytes}, actual={checksum_bytes})"
            )));
        }
        Ok(Self { reference, section_checksums: take_bytes(bytes, checksum_bytes)? })
    }
}

fn compute_checksum_bytes(block_bytes: usize) -> usize {
    block_bytes.div_ceil(SECTION_BYTES) * SECTION_CHECKSUM_BYTES
}

fn take_bytes(bytes: &mut Bytes, length: usize) -> Result<Bytes, TryGetError> {
    if length > bytes.len() {
        return Err(TryGetError { requested: length, available: bytes.len() });
    }
    Ok(bytes.split_to(length))
}

impl From<TryGetError> for FormatError {
    fn from(TryGetError { requested, available }: TryGetError) -> Self {
        Self(format!("value is truncated (requested_bytes={requested}, available_bytes={available})"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Extent {
    Inline(Bytes),
    /// A byte range of a block.
    Block(DataBlock, Range<usize>),
    Zeros(usize),
}

impl Extent {
    pub fn length_bytes(&self) -> usize {
        match self {
            Self::Inline(contents) => contents.len(),
            Self::Block(_, range) => range.len(),
            Self::Zeros(length) => *length,
        }
    }

    pub fn slice(&self, part: Range<usize>) -> Self {
        match self {
            Self::Inline(contents) => Self::Inline(contents.slice(part)),
            Self::Block(block, range) => {
                Self::Block(block.clone(), range.start + part.start..range.start + part.end)
            }
            Self::Zeros(_) => Self::Zeros(part.len()),
        }
    }

    fn read_from(bytes: &mut Bytes, blocks: &[DataBlock]) -> Result<Self, FormatError> {
        let (tag, length) = (bytes.try_get_u8()?, bytes.try_get_u32_le()? as usize);
        match tag {
            INLINE_TAG => Ok(Self::Inline(take_bytes(bytes, length)?)),
            ZEROS_TAG => Ok(Self::Zeros(length)),
            BLOCK_TAG => {
                let (index, offset) = (bytes.try_get_u8()?, bytes.try_get_u32_le()? as usize);
                match blocks.get(usize::from(index)) {
                    Some(block) if offset + length <= block.reference.length_bytes as usize => {
                        Ok(Self::Block(block.clone(), offset..offset + length))
                    }
                    _ => Err(FormatError(format!(
                        "extent is outside its block (index={index}, offset={offset}, length={length})"
                    ))),
                }
            }
            _ => Err(FormatError(format!("unknown extent tag (tag={tag})"))),
        }
    }
}

/// The concatenation of its extents.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chunk {
    pub extents: SmallVec<[Extent; 1]>,
}

impl From<Bytes> for Chunk {
    fn from(contents: Bytes) -> Self {
        Self { extents: smallvec![Extent::Inline(contents)] }
    }
}

impl From<DataBlock> for Chunk {
    fn from(block: DataBlock) -> Self {
        let range = 0..block.reference.length_bytes as usize;
        Self { extents: smallvec![Extent::Block(block, range)] }
    }
}

impl Chunk {
    pub fn length_bytes(&self) -> usize {
        self.extents.iter().map(Extent::length_bytes).sum()
    }

    /// The non-empty parts of the extents that lie in `range`.
    pub fn iter_range(&self, range: Range<usize>) -> impl Iterator<Item = Extent> {
        let mut end = 0;
        self.extents.iter().filter_map(move |extent| {
            let start = end;
            end += extent.length_bytes();
            let part = range.start.clamp(start, end) - start..range.end.clamp(start, end) - start;
            (!part.is_empty()).then(|| extent.slice(part))
        })
    }

    /// The distinct blocks, in the order of their first extents.
    pub fn list_blocks(&self) -> SmallVec<[&DataBlock; 2]> {
        let mut blocks = SmallVec::<[&DataBlock; 2]>::new();
        for extent in &self.extents {
            if let Extent::Block(block, _) = extent
                && blocks.iter().all(|other| other.reference != block.reference)
            {
                blocks.push(block);
            }
        }
        blocks
    }

    /// An upper bound on the encoded length, without inline contents, of one extent of `length_bytes`.
    pub fn compute_max_header_bytes(length_bytes: usize) -> usize {
        1 + BLOCK_REFERENCE_BYTES
            + if length_bytes > MAX_UNDIVIDED_BYTES { compute_checksum_bytes(length_bytes) } else { 0 }
    }

    /// The encoded length as a list, without inline contents.
    pub fn compute_list_bytes(&self) -> usize {
        let block_bytes = self
            .list_blocks()
            .into_iter()
            .map(|block| 1 + BLOCK_REFERENCE_BYTES + block.section_checksums.len());
        2 + block_bytes.sum::<usize>() + self.extents.len() * (2 + 2 * size_of::<u32>())
    }

    /// Panics if the chunk has over 255 blocks.
    pub fn encode(&self) -> Bytes {
        match &self.extents[..] {
            [] => Bytes::from_static(&[INLINE_TAG]),
            [Extent::Inline(contents)] => [&[INLINE_TAG], &contents[..]].concat().into(),
            [Extent::Block(block, range)] if range.len() == block.reference.length_bytes as usize => {
                let mut bytes = Vec::with_capacity(Self::compute_max_header_bytes(range.len()));
                bytes.put_u8(BLOCK_TAG);
                block.write_to(&mut bytes);
                bytes.into()
            }
            _ => self.encode_list().into(),
        }
    }

    fn encode_list(&self) -> Vec<u8> {
        let blocks = self.list_blocks();
        let mut bytes = vec![LIST_TAG, blocks.len().try_into().expect("a chunk has at most 255 blocks")];
        for block in &blocks {
            bytes.put_u8(block.section_checksums.len() as u8);
            block.write_to(&mut bytes);
        }
        for extent in &self.extents {
            bytes.put_u8(match extent {
                Extent::Inline(_) => INLINE_TAG,
                Extent::Block(..) => BLOCK_TAG,
                Extent::Zeros(_) => ZEROS_TAG,
            });
            bytes.put_u32_le(extent.length_bytes() as u32);
            match extent {
                Extent::Inline(contents) => bytes.put_slice(contents),
                Extent::Block(block, range) => {
                    bytes
                        .put_u8(blocks.iter().take_while(|other| other.reference != block.reference).count()
                            as u8);
                    bytes.put_u32_le(range.start as u32);
                }
                Extent::Zeros(_) => {}
            }
        }
        bytes
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, FormatError> {
        let mut bytes = bytes.clone();
        let chunk = match bytes.try_get_u8()? {
            INLINE_TAG => Self::from(bytes),
            BLOCK_TAG => {
                let checksum_bytes = bytes.len().saturating_sub(BLOCK_REFERENCE_BYTES);
                DataBlock::read_from(&mut bytes, checksum_bytes)?.into()
            }
            LIST_TAG => Self::decode_list(bytes)?,
            tag => return Err(FormatError(format!("unknown data value tag (tag={tag})"))),
        };
        match chunk.length_bytes() {
            ..=CHUNK_BYTES => Ok(chunk),
            length_bytes => {
                Err(FormatError(format!("chunk is longer than CHUNK_BYTES (length_bytes={length_bytes})")))
            }
        }
    }

    fn decode_list(mut bytes: Bytes) -> Result<Self, FormatError> {
        let mut blocks = Vec::new();
        for _ in 0..bytes.try_get_u8()? {
            let checksum_bytes = bytes.try_get_u8()?.into();
            blocks.push(DataBlock::read_from(&mut bytes, checksum_bytes)?);
        }
        let mut chunk = Self::default();
        while chunk.extents.is_empty() || !bytes.is_empty() {
            chunk.extents.push(Extent::read_from(&mut bytes, &blocks)?);
        }
        Ok(chunk)
    }
}
