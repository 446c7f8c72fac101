//! File data: the chunks that operations read and write, the cache of their blocks, and readahead.

mod cache;
mod readahead;

pub(crate) use cache::{BlockPart, DataCache, LoadedBlocks};
