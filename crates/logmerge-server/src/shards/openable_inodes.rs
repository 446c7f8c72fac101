//! Collects the inodes that a client may have open: those that it has reported open, and those whose locks it holds.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::try_join_all;
use logmerge_format::ClientId;
use logmerge_rpc::messages::{ClientReport, ShardId, ShardMap};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::control::{ControlRequest, ControlResponse};
use super::host::ShardHost;

/// Of one client, in the answer of one shard and in their union (I12).
const MAX_RANGE_COUNT: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct OpenableInodesRequest {
    pub shard_id: ShardId,
    pub client_ids: Vec<ClientId>,
}

/// Ranges of inode numbers. It omits the clients whose locks are unknown.
pub(crate) type OpenableInodes = BTreeMap<ClientId, Vec<RangeInclusive<u64>>>;

/// Returns at most `MAX_RANGE_COUNT` ranges that cover `ranges`, by closing the smallest gaps.
fn coalesce_ranges(ranges: impl IntoIterator<Item = RangeInclusive<u64>>) -> Vec<RangeInclusive<u64>> {
    let mut covered = RangeInclusiveSet::from_iter(ranges);
    let mut gaps = Vec::from_iter(
        covered.iter().zip(covered.iter().skip(1)).map(|(left, right)| *left.end()..=*right.start()),
    );
    gaps.sort_by_key(|gap| std::cmp::Reverse(gap.end() - gap.start()));
    covered.extend(gaps.into_iter().skip(MAX_RANGE_COUNT - 1));
    covered.into_iter().collect()
}

pub(super) fn list_openable_inodes(report: ClientReport) -> Vec<RangeInclusive<u64>> {
    let locked = report.locks.iter().filter_map(|(range, _)| range.get_locked_inodes());
    let open = report.open_inodes.iter().map(|inode| (*inode, *inode));
    coalesce_ranges(locked.chain(open).map(|(first, last)| first.0..=last.0))
}

/// The result is empty unless every shard of `map` answers within `timeout`.
pub(super) async fn fetch_openable_inodes(
    host: &ShardHost,
    map: &ShardMap,
    client_ids: &[ClientId],
    timeout: Duration,
) -> OpenableInodes {
    let fetches = map.shards.iter().map(|shard| async {
        let request = OpenableInodesRequest { shard_id: shard.id, client_ids: client_ids.to_vec() };
        match host.call_host(&shard.host, ControlRequest::GetOpenableInodes(request)).await {
            Some(ControlResponse::OpenableInodes(inodes)) => Ok(inodes),
            _ => Err(()),
        }
    });
    let Ok(Ok(mut answers)) = tokio::time::timeout(timeout, try_join_all(fetches)).await else {
        return OpenableInodes::new();
    };
    let combine_answers = |client_id: &ClientId| {
        let parts = answers.iter_mut().map(|answer| answer.remove(client_id)).collect::<Option<Vec<_>>>()?;
        Some((*client_id, coalesce_ranges(parts.into_iter().flatten())))
    };
    client_ids.iter().filter_map(combine_answers).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coalesced_ranges_cover_every_inode_and_keep_the_largest_gaps() {
        let numbers = Vec::from_iter((0..1000).map(|index| index * index));
        let ranges = coalesce_ranges(numbers.iter().map(|number| *number..=*number));
        assert_eq!(ranges.len(), MAX_RANGE_COUNT);
        assert_eq!(ranges[0], 0..=numbers[1000 - MAX_RANGE_COUNT]);
        assert!(numbers.iter().all(|number| ranges.iter().any(|range| range.contains(number))));
    }
}
