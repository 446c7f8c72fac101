//! POSIX operations on items: the public library API.
