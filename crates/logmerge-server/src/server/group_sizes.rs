//! The bytes of one replica of each placement group, from periodic scans of the ledger.

use std::collections::VecDeque;
use std::time::Duration;

use logmerge_state::ClusterState;
use tokio::time::Instant;

/// The ledger is scanned again after this long for each of its segments, which bounds the CPU time of the scans.
const SCAN_INTERVAL_PER_SEGMENT: Duration = Duration::from_micros(50);

#[derive(Clone)]
pub(super) struct GroupSizes {
    /// With their start times, oldest first. Only the first is older than `min_lifetime`.
    scans: VecDeque<(Instant, Vec<u64>)>,
    min_lifetime: Duration,
    next_scan_time: Instant,
}

impl GroupSizes {
    pub fn new(min_lifetime: Duration) -> Self {
        Self { scans: VecDeque::new(), min_lifetime, next_scan_time: Instant::now() }
    }

    pub fn needs_scan(&self, group_count: usize) -> bool {
        Instant::now() >= self.next_scan_time || self.get_current_sizes().len() != group_count
    }

    pub async fn scan_ledger(&mut self, state: ClusterState) {
        let (mut sizes, start_time) = (vec![0; state.cluster_map().groups.len()], Instant::now());
        self.next_scan_time = start_time;
        for (group_index, size_bytes) in state.iterate_segment_sizes() {
            sizes[group_index] += size_bytes;
            self.next_scan_time += SCAN_INTERVAL_PER_SEGMENT;
            tokio::task::coop::consume_budget().await;
        }
        self.record_scan(start_time, sizes);
    }

    fn record_scan(&mut self, start_time: Instant, sizes: Vec<u64>) {
        // A split changes every group.
        self.scans.retain(|(_, old_sizes)| old_sizes.len() == sizes.len());
        self.scans.push_back((start_time, sizes));
        while self.scans.get(1).is_some_and(|(time, _)| *time + self.min_lifetime <= start_time) {
            self.scans.pop_front();
        }
    }

    pub fn get_current_sizes(&self) -> &[u64] {
        self.scans.back().map_or(&[], |(_, sizes)| sizes)
    }

    /// The least size that each group has had during `min_lifetime`.
    pub fn compute_lasting_sizes(&self) -> Vec<u64> {
        (0..self.get_current_sizes().len())
            .filter_map(|group_index| self.scans.iter().map(|(_, sizes)| sizes[group_index]).min())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_lasts_after_the_min_lifetime_and_a_split_discards_older_scans() {
        let (mut sizes, start_time) = (GroupSizes::new(Duration::from_secs(10)), Instant::now());
        let mut record_scan = |seconds, scan: &[u64]| {
            sizes.record_scan(start_time + Duration::from_secs(seconds), scan.to_vec());
            sizes.compute_lasting_sizes()
        };
        assert_eq!(record_scan(0, &[1, 7]), [1, 7]);
        assert_eq!(record_scan(1, &[5, 7]), [1, 7]);
        assert_eq!(record_scan(10, &[5, 3]), [1, 3]);
        assert_eq!(record_scan(11, &[6, 7]), [5, 3]);
        assert_eq!(record_scan(12, &[3, 4, 3, 3]), [3, 4, 3, 3]);
    }
}
