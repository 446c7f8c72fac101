//! Shows that each checker can fail.
