//! Reads committed items from trees. It knows nothing of locks or of the item cache.

mod merged_cursor;
mod view_reader;

pub use merged_cursor::MergedCursor;
pub use view_reader::ViewReader;
