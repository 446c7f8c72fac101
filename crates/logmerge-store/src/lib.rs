//! Store node and replicating block client.
//!
//! A [`StoreNode`] keeps immutable blocks on one disk and reconciles them against the segment ledger.
//! A [`SegmentWriter`] makes blocks durable at a majority of their placement group, and a [`BlockClient`] reads
//! them from any replica.

mod client;
mod error;
mod node;
mod protocol;
mod storage;
#[cfg(test)]
mod tests;

pub use client::{BlockClient, SegmentAllocator, SegmentWriter};
pub use error::StoreError;
pub use node::{StoreNode, StoreOptions};
