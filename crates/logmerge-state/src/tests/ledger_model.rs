//! Applies random commands, valid and invalid, and compares the ledger with a set of live blocks. A store that
//! follows the change feed must reach the same segment states as one that reads the pages.

use std::collections::{BTreeMap, BTreeSet};

use logmerge_rpc::messages::SegmentState;
use rand::prelude::*;

use super::*;

const STORE_COUNT: u32 = 5;

type SegmentStates = BTreeMap<SegmentId, SegmentState>;

/// Also returns the number of allocated ids.
fn read_all_pages(state: &ClusterState, store_id: StoreId) -> (SegmentStates, u64) {
    let (mut segments, mut first_id) = (SegmentStates::new(), 0);
    loop {
        let page = state.ledger.read_page(state.cluster_map(), store_id, first_id);
        assert_eq!(page.covered_ids.start, first_id);
        for segment in page.segments {
            assert!(page.covered_ids.contains(&segment.segment_id.0));
            assert!(state.cluster_map().get_group(segment.segment_id).stores.contains(&store_id));
            segments.insert(segment.segment_id, segment);
        }
        first_id = page.covered_ids.end;
        if page.is_last {
            return (segments, first_id);
        }
    }
}

#[derive(Default)]
struct Model {
    /// The tree of each live block; `None` for data.
    live_blocks: BTreeMap<BlockId, Option<TreeId>>,
    transaction_counts: BTreeMap<ClientId, u64>,
    base_trees: BTreeMap<ClientId, TreeId>,
    /// The pages of all stores after the previous command.
    segments: SegmentStates,
    allocated_count: u64,
    /// What store 0 has learned, up to `followed_version`.
    followed_segments: SegmentStates,
    followed_version: u64,
    seen_cases: BTreeSet<&'static str>,
}

impl Model {
    fn generate_write(&self, state: &ClusterState, client_id: ClientId, random: &mut StdRng) -> SegmentWrite {
        let is_any_writer_allowed = random.random_bool(0.03);
        let candidates = self.segments.values().filter(|segment| {
            is_any_writer_allowed
                || state.ledger.get_writer(segment.segment_id) == Some(Writer::Client(client_id))
        });
        let (segment_id, published_count) = candidates
            .choose(random)
            .map(|segment| (segment.segment_id, segment.published_count))
            .unwrap_or_default();
        let first_index = published_count.saturating_add_signed(*[-1, 0, 0, 0, 1].choose(random).unwrap());
        state.build_write(segment_id, first_index..first_index + random.random_range(1..4))
    }

    fn generate_commit(&self, state: &ClusterState, client_id: ClientId, random: &mut StdRng) -> Command {
        let log_write = self.generate_write(state, client_id, random);
        let mut record = state.build_record(
            self.transaction_counts.get(&client_id).unwrap_or(&0) + 1,
            self.base_trees.get(&client_id).copied().filter(|_| random.random_bool(0.6)),
            build_root(log_write.segment_id, log_write.block_indexes.start),
        );
        record.log_writes = vec![log_write];
        record.data_writes =
            (0..random.random_range(0..3)).map(|_| self.generate_write(state, client_id, random)).collect();
        record.sealed_segments = vec![self.generate_write(state, client_id, random).segment_id];
        let (is_log_block_allowed, released_count) = (random.random_bool(0.05), random.random_range(0..4));
        let blocks = self.live_blocks.iter().filter(|(_, tree_id)| tree_id.is_none() || is_log_block_allowed);
        record.released_blocks =
            blocks.map(|(id, _)| build_block(id.segment_id, id.block_index)).sample(random, released_count);
        Command::Commit { client_id, record }
    }

    fn generate_command(&self, state: &ClusterState, random: &mut StdRng) -> Command {
        match (random.random_range(0..40), state.get_clients().choose(random)) {
            (0, _) | (_, None) => {
                Command::RegisterClient { name: "node".to_owned(), lease: Default::default() }
            }
            (1, _) => Command::RegisterStore(build_store(random.random_range(0..STORE_COUNT), 1 << 30)),
            (2..5, _) => Command::MakeCut,
            (5, _) => Command::SweepLogIndex,
            (6, Some((client_id, _))) => Command::FenceClient { client_id },
            (7..11, Some((client_id, _))) => Command::AllocateSegments { client_id },
            (_, Some((client_id, _))) => self.generate_commit(state, client_id, random),
        }
    }

    fn record_commit(&mut self, client_id: ClientId, record: &CommitRecord, output: &Output) {
        let Output::Committed(outcome) = *output else {
            self.seen_cases.insert("invalid");
            return;
        };
        self.transaction_counts.insert(client_id, record.transaction_number);
        let CommitOutcome::Applied { tree_id } = outcome else {
            self.seen_cases.insert("refused");
            return;
        };
        self.base_trees.insert(client_id, tree_id);
        for block in &record.released_blocks {
            self.seen_cases.insert("released");
            assert_eq!(self.live_blocks.remove(&block.id), Some(None), "only live data blocks are released");
        }
        for (writes, tree_id) in [(&record.log_writes, Some(tree_id)), (&record.data_writes, None)] {
            for write in writes {
                for block_index in write.block_indexes.clone() {
                    assert_eq!(
                        self.live_blocks
                            .insert(BlockId { segment_id: write.segment_id, block_index }, tree_id),
                        None
                    );
                }
            }
        }
    }

    fn check_pages(&mut self, state: &ClusterState) {
        for id in self.live_blocks.keys() {
            let was_dead = match self.segments.get(&id.segment_id) {
                Some(segment) => segment.is_block_dead(id.block_index),
                None => id.segment_id.0 < self.allocated_count,
            };
            assert!(!was_dead, "a dead block became live (id={id:?})");
        }
        self.segments.clear();
        for store_index in 0..STORE_COUNT {
            let (segments, allocated_count) = read_all_pages(state, StoreId(store_index));
            self.segments.extend(segments);
            self.allocated_count = allocated_count;
        }
        let live_blocks = self.segments.iter().flat_map(|(&segment_id, segment)| {
            segment.live_blocks.iter().map(move |block_index| BlockId { segment_id, block_index })
        });
        assert_eq!(Vec::from_iter(live_blocks), Vec::from_iter(self.live_blocks.keys().copied()));
        assert_eq!(
            state.get_used_bytes(),
            self.live_blocks.len() as u64 * (u64::from(BLOCK_BYTES) + BLOCK_OVERHEAD_BYTES)
        );
        let backlog = state.get_backlog_status();
        assert_eq!(
            backlog.bytes + backlog.active_bytes,
            self.live_blocks.values().flatten().count() as u64 * u64::from(BLOCK_BYTES)
        );
    }

    fn follow_changes(&mut self, state: &ClusterState) {
        let (expected_segments, _) = read_all_pages(state, StoreId(0));
        while let Some(changes) =
            state.ledger.read_changes(state.cluster_map(), StoreId(0), self.followed_version)
        {
            self.followed_version = changes.version;
            self.followed_segments
                .extend(changes.segments.into_iter().map(|segment| (segment.segment_id, segment)));
            if changes.is_last {
                self.followed_segments
                    .retain(|_, segment| !segment.sealed || !segment.live_blocks.is_empty());
                // An allocation is not a change.
                for segment in expected_segments.values().filter(|segment| segment.published_count == 0) {
                    self.followed_segments.entry(segment.segment_id).or_insert(segment.clone());
                }
                assert_eq!(self.followed_segments, expected_segments);
                return;
            }
            self.seen_cases.insert("partial changes");
        }
        self.seen_cases.insert("expired changes");
        (self.followed_segments, self.followed_version) = (expected_segments, state.ledger.version());
    }
}

#[test]
fn ledger_matches_the_model_and_a_restored_replica_stays_identical() {
    let mut seen_cases = BTreeSet::new();
    for seed in 0..30 {
        println!("seed={seed}");
        let (random, mut model) = (&mut StdRng::seed_from_u64(seed), Model::default());
        let mut state = ClusterState::with_stores(&[1 << 30; STORE_COUNT as usize]);
        let mut replica = state.clone();
        for _ in 0..300 {
            if random.random_bool(0.05)
                && let Some(&cut) = state.get_cuts().choose(random)
            {
                state.retire_cuts(cut.cut_number);
                replica.retire_cuts(cut.cut_number);
                model
                    .live_blocks
                    .retain(|_, tree_id| tree_id.is_none_or(|tree_id| tree_id > cut.last_tree_id));
            }
            let command = model.generate_command(&state, random);
            let output = state.apply_next_command(command.clone());
            if let Command::Commit { client_id, record } = &command {
                model.record_commit(*client_id, record, &output);
            }
            assert_eq!(replica.apply_next_command(command), output);
            model.check_pages(&state);
            if random.random_bool(0.1) {
                model.follow_changes(&state);
                assert_eq!(replica.encode_contents(), state.encode_contents());
                replica = copy_through_checkpoint(&replica);
            }
        }
        seen_cases.extend(model.seen_cases);
    }
    assert_eq!(
        seen_cases,
        BTreeSet::from(["expired changes", "invalid", "partial changes", "refused", "released"])
    );
}

#[test]
fn segment_is_abandoned_only_if_no_version_since_the_earlier_one_refers_to_it() {
    let (mut ledger, writer) = (crate::Ledger::default(), Writer::Client(ClientId(1)));
    let publish_block = |ledger: &mut crate::Ledger, segment_id| {
        let write = SegmentWrite { segment_id, block_indexes: 0..1, length_bytes: 10, epoch: 1 };
        ledger.publish_writes(SegmentKind::Data, &[write]);
    };
    let [abandoned, published_earlier, freed, published_later, open] = [0, 1, 2, 3, 4].map(SegmentId);
    ledger.allocate_segments(writer, 6);
    let intent_segment = SegmentId(ledger.allocate_segments(Writer::IntentLog(ClientId(1)), 1).start);
    publish_block(&mut ledger, published_earlier);
    let earlier = ledger.clone();

    [freed, published_later, open].into_iter().for_each(|id| publish_block(&mut ledger, id));
    ledger.free_segment(freed);
    [abandoned, published_earlier, published_later, intent_segment]
        .into_iter()
        .for_each(|id| ledger.seal_segment(id));
    let allocated_later = SegmentId(ledger.allocate_segments(writer, 2).start);
    ledger.seal_segment(allocated_later);
    let intermediate = ledger.clone();
    ledger.seal_segment(open);
    let abandoned_ids = Vec::from_iter(ledger.list_abandoned_segments(&earlier, &intermediate).into_keys());
    assert_eq!(abandoned_ids, [abandoned, allocated_later]);
}
