//! Changes part of a chunk without reading its stored parts. See `journal/partial-chunks.md`.

use std::ops::Range;

use bytes::Bytes;
use logmerge_format::{CHUNK_BYTES, Chunk, Extent};

use crate::data::create_zeros;

/// Adjacent extents in memory are copied into one up to this length.
const MAX_JOINED_BYTES: usize = 4 << 10;
/// A chunk is rewritten at one block more, so 16 small overwrites share the cost of one rewrite.
const MAX_BLOCK_COUNT: usize = 17;
/// Appends of any length stay within it, since two adjacent extents are longer than `MAX_JOINED_BYTES`.
const MAX_EXTENT_COUNT: usize = 2 * CHUNK_BYTES / MAX_JOINED_BYTES;
/// An extent takes 10 bytes of its item. So the extents that delete credit pays for take 1% of the chunk's blocks.
const BLOCK_BYTES_PER_EXTENT: usize = 1000;

/// Which short extents are copied into one.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Joining {
    WithZeros,
    /// Stores no byte that was not stored before.
    WithoutZeros,
}

fn get_memory_contents(extent: &Extent, joining: Joining) -> Option<Bytes> {
    match extent {
        Extent::Inline(contents) => Some(contents.clone()),
        Extent::Zeros(length) if joining == Joining::WithZeros => Some(create_zeros(*length)),
        Extent::Zeros(_) | Extent::Block(..) => None,
    }
}

fn append_extent(chunk: &mut Chunk, extent: Extent, joining: Joining) {
    if extent.length_bytes() == 0 {
        return;
    }
    if let (Some(Extent::Zeros(last_length)), Extent::Zeros(length)) = (chunk.extents.last_mut(), &extent) {
        *last_length += length;
    } else if let Some(last) = chunk.extents.last_mut()
        && last.length_bytes() + extent.length_bytes() <= MAX_JOINED_BYTES
        && let Some((first, second)) =
            get_memory_contents(last, joining).zip(get_memory_contents(&extent, joining))
    {
        *last = Extent::Inline([first, second].concat().into());
    } else {
        chunk.extents.push(extent);
    }
}

fn append_range(chunk: &mut Chunk, source: &Chunk, range: Range<usize>, joining: Joining) {
    let mut end = 0;
    for extent in &source.extents {
        let start = end;
        end += extent.length_bytes();
        let part = range.start.clamp(start, end) - start..range.end.clamp(start, end) - start;
        match extent {
            // A slice would keep more memory allocated than `dirty_limit` and the block cache count.
            Extent::Inline(contents) if part.len() < contents.len() => {
                append_extent(chunk, Extent::Inline(Bytes::copy_from_slice(&contents[part])), joining);
            }
            _ => append_extent(chunk, extent.slice(part), joining),
        }
    }
}

/// Returns `chunk` with `extent` at `offset`, and without the bytes from `end_offset` on.
pub(super) fn splice_extent(
    chunk: &Chunk,
    offset: usize,
    extent: Extent,
    end_offset: usize,
    joining: Joining,
) -> Chunk {
    let (mut spliced, extent_end) = (Chunk::default(), offset + extent.length_bytes());
    assert!(extent_end <= CHUNK_BYTES, "extent ends past its chunk (extent_end={extent_end})");
    append_range(&mut spliced, chunk, 0..offset, joining);
    append_extent(&mut spliced, Extent::Zeros(offset.saturating_sub(chunk.length_bytes())), joining);
    append_extent(&mut spliced, extent, joining);
    append_range(&mut spliced, chunk, extent_end..end_offset, joining);
    spliced
}

fn count_inline_bytes(chunk: &Chunk) -> usize {
    chunk.extents.iter().filter(|extent| matches!(extent, Extent::Inline(_))).map(Extent::length_bytes).sum()
}

fn count_block_bytes(chunk: &Chunk) -> usize {
    chunk.list_blocks().iter().map(|block| block.reference.length_bytes as usize).sum()
}

/// Whether `chunk`, which a removal at `offset` has made of `old_chunk`, has no new data and a bounded number of new extents.
/// A hole at the start adds one, and only once.
pub(super) fn fits_delete_credit(old_chunk: &Chunk, chunk: &Chunk, offset: usize) -> bool {
    let paid_count = (count_block_bytes(old_chunk) / BLOCK_BYTES_PER_EXTENT).min(MAX_EXTENT_COUNT);
    count_inline_bytes(chunk) <= count_inline_bytes(old_chunk)
        && chunk.extents.len() <= paid_count.max(old_chunk.extents.len() + usize::from(offset == 0))
}

/// Whether `chunk` has too many parts, or keeps more overwritten bytes than current ones.
pub(super) fn needs_rewrite(chunk: &Chunk) -> bool {
    let mut unused_bytes = count_block_bytes(chunk);
    let mut used_bytes = 0;
    for extent in chunk.extents.iter().filter(|extent| !matches!(extent, Extent::Zeros(_))) {
        used_bytes += extent.length_bytes();
        if let Extent::Block(_, range) = extent {
            unused_bytes = unused_bytes.saturating_sub(range.len());
        }
    }
    // The commit may add a block.
    chunk.list_blocks().len() >= MAX_BLOCK_COUNT
        || chunk.extents.len() > MAX_EXTENT_COUNT
        || unused_bytes > used_bytes
}

/// Returns `chunk`, whose bytes are `contents`, without blocks. Its zeros stay unstored, so that it does not grow.
pub(super) fn rewrite_chunk(chunk: &Chunk, mut contents: &[u8]) -> Chunk {
    let is_zeros = |extent: &Extent| matches!(extent, Extent::Zeros(_));
    let mut rewritten = Chunk::default();
    for run in chunk.extents.chunk_by(|left, right| is_zeros(left) == is_zeros(right)) {
        let run_contents;
        (run_contents, contents) = contents.split_at(run.iter().map(Extent::length_bytes).sum());
        rewritten.extents.push(if is_zeros(&run[0]) {
            Extent::Zeros(run_contents.len())
        } else {
            Extent::Inline(Bytes::copy_from_slice(run_contents))
        });
    }
    if rewritten.extents.len() > MAX_EXTENT_COUNT {
        for extent in std::mem::take(&mut rewritten.extents) {
            append_extent(&mut rewritten, extent, Joining::WithZeros);
        }
    }
    rewritten
}
