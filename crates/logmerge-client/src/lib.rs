//! Lock cache, item cache, operations and commit.
