//! Reads committed items from trees. It knows nothing of locks or of the item cache.

mod retries;
mod tree_reader;
mod view_reader;

pub(crate) use retries::{ReadRetries, sleep_before_retry};
pub(crate) use tree_reader::compute_scan_readahead;
pub use tree_reader::{TreeCache, TreeReader};
pub use view_reader::ViewReader;
