//! Messages exchanged with the servers. The store and Raft protocols are private to their crates.

mod commit;
mod ledger;
mod merge;
mod server;
mod session;
mod snapshot;
mod status;
mod view;

pub use commit::*;
pub use ledger::*;
pub use merge::*;
pub use server::*;
pub use session::*;
pub use snapshot::*;
pub use status::*;
pub use view::*;
