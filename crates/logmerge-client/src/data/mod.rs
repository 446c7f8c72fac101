//! File data: the chunks that operations read and write, the cache of their blocks, and readahead.

mod cache;
mod ranges;
mod readahead;

pub(crate) use cache::{BlockPart, DataCache, LoadedBlocks};
pub(crate) use ranges::create_zeros;
pub use ranges::{clip_to_chunk, split_into_chunks};
