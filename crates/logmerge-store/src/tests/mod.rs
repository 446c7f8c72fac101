//! Real stores and block clients against a mock leader, whose map and ledger each test edits.

mod client;
mod cluster;
mod reconciliation;
