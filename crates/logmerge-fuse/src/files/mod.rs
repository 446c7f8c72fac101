//! Requests for the contents of regular files.

pub mod file_io;
pub mod open;
pub mod setattr;
