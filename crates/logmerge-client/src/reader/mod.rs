//! Reads committed items from trees. It knows nothing of locks or of the item cache.

mod view_reader;

pub use view_reader::ViewReader;
