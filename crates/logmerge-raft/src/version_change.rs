//! Raises the cluster's version between two terms.
//!
//! 1. The version is constant during a term, so all its commands have one encoding, and no service of a leader sees a change.
//! 2. The leader ends its term, commits a blank entry, and only then checks that every node supports the version. No command
//!    applies between that check and the entry that raises it, so no node can register unchecked.
//! 3. A server refuses to store an entry whose version it does not support. So a committed one is on a majority that does,
//!    even if servers have been downgraded since their last reports.

use futures::StreamExt;
use logmerge_format::Version;
use openraft::EntryPayload;
use openraft::raft::WriteOption;

use crate::StateMachine;
use crate::leader::write_term_entry;
use crate::replica::Shared;
use crate::types::{Entry, EntryData, LogId, Raft};

type StateCheck<S> = Box<dyn FnOnce(&S) -> Result<(), String> + Send>;

pub(crate) struct VersionChange<S> {
    pub version: Version,
    pub check_state: StateCheck<S>,
}

impl<S: StateMachine> VersionChange<S> {
    /// `term_entry` started the term that has just ended. Returns `None` unless the version has been raised.
    pub async fn commit(self, shared: &Shared<S>, raft: &Raft<S>, term_entry: LogId) -> Option<()> {
        let leader_id = term_entry.leader_id;
        write_term_entry(shared, raft).await.filter(|entry| entry.leader_id == leader_id)?;
        let state = shared.applied.read().state.clone();
        (self.check_state)(&state)
            .inspect_err(|reason| tracing::warn!(reason, "the cluster version was not raised"))
            .ok()?;
        let entries = [EntryData::RaiseVersion(self.version)];
        let mut results =
            raft.client_write_many(entries, WriteOption::expect_leader(leader_id)).await.ok()?;
        results.next().await?.ok()?.ok().map(drop)
    }
}

/// Fails if one of `entries` raises the version above `max_version`.
pub(crate) fn check_entries<'a>(
    entries: impl IntoIterator<Item = &'a Entry>,
    max_version: Version,
) -> Result<(), String> {
    entries.into_iter().try_for_each(|entry| match entry.payload {
        EntryPayload::Normal(EntryData::RaiseVersion(version)) => {
            version.check_supported(max_version, "the Raft log")
        }
        _ => Ok(()),
    })
}
