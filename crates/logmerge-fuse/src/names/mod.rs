//! Lookups, and the requests that change names.

pub mod link_counts;
pub mod lookups;
pub mod name_changes;
pub mod namespace;
pub mod opens;
pub mod resolved_names;
pub mod retained_inodes;
