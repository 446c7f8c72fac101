//! The client's tasks.

mod commits;
mod committed_items;
mod writer_probes;

pub(crate) use self::commits::run_commits;
pub(crate) use self::writer_probes::run_writer_probes;
