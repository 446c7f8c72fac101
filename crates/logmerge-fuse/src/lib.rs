//! FUSE adapter and kernel cache invalidation.
