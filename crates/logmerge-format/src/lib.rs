//! Keys, items, block encoding and the format version. `docs/internals/format.md` gives the byte layouts.

mod block;
mod chunk;
mod ids;
mod item;
mod item_filter;
mod key;
mod node;
mod summary;
mod values;

pub use block::*;
pub use chunk::*;
pub use ids::*;
pub use item::*;
pub use item_filter::*;
pub use key::*;
pub use node::*;
pub use summary::*;
pub use values::*;

/// The version of a data directory that this build writes.
pub const FORMAT_VERSION: u8 = 4;
/// The version in tree nodes, zone headers and block records, whose layouts are the same in every version.
pub const BLOCK_FORMAT_VERSION: u8 = 1;

/// Fails unless this build can open a data directory of `version`.
pub fn check_format_version(version: u8) -> Result<(), String> {
    match version {
        1..=FORMAT_VERSION => Ok(()),
        _ => Err(format!(
            "the data directory has an unsupported format version (maximum={FORMAT_VERSION}, actual={version})"
        )),
    }
}

/// Stored bytes that do not decode.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid encoding: {0}")]
pub struct FormatError(pub String);
