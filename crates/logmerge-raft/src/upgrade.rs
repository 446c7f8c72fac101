//! The first formation on disks of an earlier format version.
//!
//! Logs up to format version 3 have no limits and no digests, and two builds can apply one differently. So:
//!
//! 1. Only the coordinator replays such a log. It replays all of it by the rules of the last build that served on it,
//!    since later commands depend on that build's outcomes, even on wrong ones. Servers with different checkpoints may have
//!    diverged under that build, so of equally recent logs, the one of the last serving leader coordinates.
//! 2. It stores the result as a checkpoint that includes the first entries of its generation, and purges the log. Every
//!    other server lacks those entries, so Raft replaces its state by that checkpoint before it applies any entry.
//! 3. Those entries are not yet committed. But they make the coordinator's log the most recent one, so a later formation
//!    either continues it, or leaves the coordinator out, whose disk is then discarded for having missed a generation.

use std::io;

use logmerge_runtime::Environment;
use openraft::storage::RaftLogStorage;
use openraft::{EntryPayload, LogIdOptionExt};

use crate::StateMachine;
use crate::applied_state::{AppliedState, ReplicaState};
use crate::storage::Storage;
use crate::types::{Entry, EntryData};

/// The last build that served on a log, as far as its rules differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplayRules {
    /// Also those of format version 1.
    Version2,
    Version3,
}

/// A build of format version 3 verifies a generation or rolls back before it serves, and earlier ones log neither
/// entry. The versions of frames, checkpoints and identities only show that it has started.
fn find_replay_rules<S>(checkpoint: &AppliedState<S>, entries: &[Entry]) -> ReplayRules {
    let data = entries.iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(data) => Some(data),
        _ => None,
    });
    let has_served = data
        .skip_while(|data| !matches!(data, EntryData::Verification | EntryData::Rollback { .. }))
        .any(|data| matches!(data, EntryData::Commands(_)));
    if has_served || !checkpoint.generations.served.is_empty() {
        ReplayRules::Version3
    } else {
        ReplayRules::Version2
    }
}

/// Whether `storage` needs an upgrade, and the server `server_index` proposed the last commands in it.
pub(crate) fn has_served_state<S>(storage: &Storage<S>, server_index: u32) -> bool {
    if !storage.needs_upgrade {
        return false;
    }
    let mut entries = storage.log.list_entries_from(0).into_iter();
    let last_batch =
        entries.rfind(|entry| matches!(entry.payload, EntryPayload::Normal(EntryData::Commands(_))));
    let log_id = last_batch.map(|entry| entry.log_id).or(storage.applied.meta.last_log_id);
    log_id.is_some_and(|log_id| log_id.leader_id.node_id.server_index == server_index)
}

/// Blocks.
fn replay_entries<S: StateMachine>(
    environment: &Environment,
    mut checkpoint: AppliedState<S>,
    entries: Vec<Entry>,
) -> io::Result<AppliedState<S>> {
    let rules = find_replay_rules(&checkpoint, &entries);
    tracing::info!(?rules, entry_count = entries.len(), "replaying a log of an earlier format version");
    checkpoint.state.set_replay_rules(rules);
    let replica = ReplicaState::new(environment);
    replica.replace_state(checkpoint, || ());
    entries.into_iter().try_for_each(|entry| replica.apply_entry(entry, || ()).map(drop))?;
    let mut applied = replica.replace_state(AppliedState::default(), || ());
    if applied.generations.served.first().is_none_or(|served| served.generation > 1) {
        applied.state.mark_version_2_origin();
    }
    Ok(applied)
}

/// `storage` is the coordinator's, and its log ends with the first entries of the new generation.
pub(crate) async fn replace_log_by_checkpoint<S: StateMachine>(
    environment: &Environment,
    storage: &mut Storage<S>,
) -> io::Result<()> {
    let entries = storage.log.list_entries_from(storage.applied.meta.last_log_id.next_index());
    let (environment, checkpoints) = (environment.clone(), storage.checkpoints.clone());
    let (old_checkpoint, span) = (std::mem::take(&mut storage.applied), tracing::Span::current());
    let write_checkpoint = move |_| {
        let applied = span.in_scope(|| replay_entries(&environment, old_checkpoint, entries))?;
        checkpoints.publish(applied.meta.clone(), checkpoints.write_checkpoint(&applied)?).map(|_| applied)
    };
    storage.applied = storage.checkpoints.directory.run_blocking(write_checkpoint).await?;
    storage.log.purge(storage.applied.meta.last_log_id.expect("the generation has an entry")).await
}
