//! Coherence of the kernel's page cache.

pub mod page_cache;
pub mod page_readers;
pub mod tlb_barrier;
pub mod writebacks;
