//! Keys, items, block encoding and the format version. `docs/format.md` gives the byte layouts.

mod block;
mod ids;
mod item;
mod key;
mod node;
mod summary;
mod values;

pub use block::*;
pub use ids::*;
pub use item::*;
pub use key::*;
pub use node::*;
pub use summary::*;
pub use values::*;

/// Version stamped into every stored structure.
pub const FORMAT_VERSION: u8 = 1;

/// Stored bytes that do not decode.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid encoding: {0}")]
pub struct FormatError(pub String);
