//! Messages exchanged with the servers. The store and Raft protocols are private to their crates.

/// Converts the messages of one service into those of their stream.
macro_rules! impl_from_variant {
    ($stream:ident::$variant:ident($service:ty)) => {
        impl From<$service> for $stream {
            fn from(message: $service) -> Self {
                Self::$variant(message)
            }
        }
    };
}

mod advisory;
mod changes;
mod commit;
mod held_view;
mod intents;
mod ledger;
mod load;
mod locks;
mod merge;
mod nodes;
mod outages;
mod prefetch;
mod quotas;
mod recovery;
mod refusals;
mod roster;
mod server;
mod session;
mod shard_map;
mod shards;
mod snapshots;
mod status;
mod usage;
mod view;

pub use advisory::*;
pub use changes::*;
pub use commit::*;
pub use held_view::*;
pub use intents::*;
pub use ledger::*;
pub use load::*;
pub use locks::*;
pub use merge::*;
pub use nodes::*;
pub use outages::*;
pub use prefetch::*;
pub use quotas::*;
pub use recovery::*;
pub use refusals::*;
pub use roster::*;
pub use server::*;
pub use session::*;
pub use shard_map::*;
pub use shards::*;
pub use snapshots::*;
pub use status::*;
pub use usage::*;
pub use view::*;
