//! The questions about threads that take more than one file of `/proc` to answer.

mod grace_periods;
mod mapped_buffers;
mod senders;
mod shared_mappings;

pub use self::grace_periods::{ThreadScans, boost_delayed_threads, wait_for_threads};
pub use self::mapped_buffers::copy_to_mapped_buffer;
pub use self::senders::Sender;
pub use self::shared_mappings::SharedMappings;
