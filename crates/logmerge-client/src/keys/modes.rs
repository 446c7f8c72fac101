//! Relations between lock modes.

use logmerge_format::KeyRange;
use logmerge_rpc::messages::LockMode;

/// A lock range and the strongest mode that the client keeps on it.
pub(crate) type Restriction = (KeyRange, Option<LockMode>);

pub(crate) fn is_permitted(mode: LockMode, retained: Option<LockMode>) -> bool {
    retained.is_some_and(|retained| retained.includes(mode))
}

/// The strongest mode that is compatible with `mode`.
pub(crate) fn get_retained_mode(mode: LockMode) -> Option<LockMode> {
    (mode != LockMode::Exclusive).then_some(mode)
}
