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

fn get_memory_contents(extent: &Extent) -> Option<Bytes> {
    match extent {
        Extent::Inline(contents) => Some(contents.clone()),
        Extent::Zeros(length) => Some(create_zeros(*length)),
        Extent::Block(..) => None,
    }
}

fn append_extent(chunk: &mut Chunk, extent: Extent) {
    if extent.length_bytes() == 0 {
        return;
    }
    if let (Some(Extent::Zeros(last_length)), Extent::Zeros(length)) = (chunk.extents.last_mut(), &extent) {
        *last_length += length;
    } else if let Some(last) = chunk.extents.last_mut()
        && last.length_bytes() + extent.length_bytes() <= MAX_JOINED_BYTES
        && let Some((first, second)) = get_memory_contents(last).zip(get_memory_contents(&extent))
    {
        *last = Extent::Inline([first, second].concat().into());
    } else {
        chunk.extents.push(extent);
    }
}

fn append_range(chunk: &mut Chunk, source: &Chunk, range: Range<usize>) {
    let mut end = 0;
    for extent in &source.extents {
        let start = end;
        end += extent.length_bytes();
        let part = range.start.clamp(start, end) - start..range.end.clamp(start, end) - start;
        match extent {
            // A slice would keep more memory allocated than `dirty_limit` and the block cache count.
            Extent::Inline(contents) if part.len() < contents.len() => {
                append_extent(chunk, Extent::Inline(Bytes::copy_from_slice(&contents[part])));
            }
            _ => append_extent(chunk, extent.slice(part)),
        }
    }
}

/// Returns `chunk` with `extent` at `offset`, and without the bytes from `end_offset` on.
pub(super) fn splice_extent(chunk: &Chunk, offset: usize, extent: Extent, end_offset: usize) -> Chunk {
    let (mut spliced, extent_end) = (Chunk::default(), offset + extent.length_bytes());
    assert!(extent_end <= CHUNK_BYTES, "extent ends past its chunk (extent_end={extent_end})");
    append_range(&mut spliced, chunk, 0..offset);
    append_extent(&mut spliced, Extent::Zeros(offset.saturating_sub(chunk.length_bytes())));
    append_extent(&mut spliced, extent);
    append_range(&mut spliced, chunk, extent_end..end_offset);
    spliced
}

/// Whether `chunk` has too many parts, or keeps more overwritten bytes than current ones.
pub(super) fn needs_rewrite(chunk: &Chunk) -> bool {
    let blocks = chunk.list_blocks();
    let mut unused_bytes = blocks.iter().map(|block| block.reference.length_bytes as usize).sum::<usize>();
    let mut used_bytes = 0;
    for extent in chunk.extents.iter().filter(|extent| !matches!(extent, Extent::Zeros(_))) {
        used_bytes += extent.length_bytes();
        if let Extent::Block(_, range) = extent {
            unused_bytes = unused_bytes.saturating_sub(range.len());
        }
    }
    // The commit may add a block.
    blocks.len() >= MAX_BLOCK_COUNT || chunk.extents.len() > MAX_EXTENT_COUNT || unused_bytes > used_bytes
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
            append_extent(&mut rewritten, extent);
        }
    }
    rewritten
}
