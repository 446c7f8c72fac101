//! File data: the chunks that operations read and write, the cache of their blocks, and readahead.

mod cache;
mod chunks;
mod readahead;
mod sibling_readahead;
mod splice;

pub(crate) use cache::{BlockPart, DataCache, LoadedBlocks};
pub use chunks::{clip_to_chunk, split_into_chunks};
