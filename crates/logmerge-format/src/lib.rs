//! Keys, items, block encoding and the format version. `docs/internals/format.md` gives the byte layouts.

mod block;
mod chunk;
mod ids;
mod item;
mod item_filter;
mod key;
mod node;
mod summary;
mod usage;
mod values;
mod version;

pub use block::*;
pub use chunk::*;
pub use ids::*;
pub use item::*;
pub use item_filter::*;
pub use key::*;
pub use node::*;
pub use summary::*;
pub use usage::*;
pub use values::*;
pub use version::*;

/// The version of a new data directory, and of the frames in a server's. A finalized upgrade raises the former.
pub const FORMAT_VERSION: u8 = 4;
/// The version in tree nodes, zone headers and block records, whose layouts are the same in every version.
pub const BLOCK_FORMAT_VERSION: u8 = 1;

/// Fails unless this build can open a data directory of `version`.
pub fn check_format_version(version: u8) -> Result<(), String> {
    match version {
        0 => Err("the data directory has an unsupported format version (minimum=1, actual=0)".into()),
        _ => Version(version).check_supported(Version::LATEST, "the data directory"),
    }
}

/// Stored bytes that do not decode.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid encoding: {0}")]
pub struct FormatError(pub String);
