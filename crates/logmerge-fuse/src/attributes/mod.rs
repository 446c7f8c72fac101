//! Attributes other than a file's size.

pub mod directory_times;
pub mod file_attributes;
pub mod permission_refresh;
pub mod xattrs;
