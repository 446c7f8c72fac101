//! Messages, framing, TLS and retries.

pub mod messages;
