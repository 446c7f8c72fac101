//! Compares the views of a shard server with a voter's, while shards move and updates and pages arrive late. The pages come
//! from a voter that sometimes indexes in the background, whose views are compared too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use logmerge_format::{DirectoryTimeValue, FixedValue, KeyKind, TimeValue};
use logmerge_rpc::messages::{DirectorySources, HostId, HostSpec, ShardKey};
use rand::prelude::*;

use super::*;

const CLIENT_COUNT: u64 = 3;
const HOST_ID: HostId = HostId { server_id: ServerId::FIRST_SHARD_SERVER, incarnation: 1 };
const OTHER_HOST_ID: HostId = HostId { server_id: ServerId(0), incarnation: 1 };

fn choose_inode(random: &mut StdRng) -> InodeNumber {
    InodeNumber::new(
        InodeGroup(random.random_range(0..5)),
        *[0, 1, 2, 3, 40, u16::MAX].choose(random).unwrap(),
    )
}

fn choose_name(random: &mut StdRng) -> Key {
    Key::for_entry(choose_inode(random), &[random.random_range(b'a'..=b'z')])
}

fn choose_item(random: &mut StdRng, sequence: u64) -> Item {
    let inode = choose_inode(random);
    match random.random_range(0..6) {
        0 => TimeValue::Modified.to_item(inode, sequence),
        1 => {
            let value = Some(DirectoryTimeValue::for_modification(0).encode());
            Item { key: Key::for_directory_time(inode), sequence, value }
        }
        2 => Item { key: Key::for_inode(inode), sequence, value: None },
        _ => Item { key: choose_name(random), sequence, value: None },
    }
}

struct Model {
    random: StdRng,
    voter: ClusterState,
    /// Has the commands of `voter`, with the job that it has started, if any.
    background_voter: (ClusterState, Option<IndexJob>),
    /// Of `background_voter`, after its latest entries.
    page_sources: VecDeque<ClusterState>,
    /// The voter's state after each entry that the shard server may still apply or have, by index.
    history: BTreeMap<u64, ClusterState>,
    /// By tree id and the block index of the root, the keys that the commit changed.
    commits: BTreeMap<(u64, u32), Vec<Key>>,
    /// For each client, its last transaction number, and its active tree with its last root.
    clients: BTreeMap<ClientId, (u64, Option<(TreeId, BlockId)>)>,
    unsent_changes: VecDeque<(u64, Arc<EntryChanges>)>,
    filter: FeedFilter,
    part: ShardServerState,
    pages: Vec<IndexPage>,
    /// By segment id.
    tree_ids: BTreeMap<SegmentId, u64>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut voter = ClusterState::with_stores(&[1 << 30; 3]);
        for _ in 0..CLIENT_COUNT {
            voter.apply_next_command(Command::RegisterClient { name: String::new(), lease: Duration::ZERO });
        }
        assert!(voter.take_changes().is_none());
        Self {
            random: StdRng::seed_from_u64(seed),
            background_voter: (voter.clone(), None),
            page_sources: [voter.clone()].into(),
            history: [(voter.applied_index, voter.clone())].into(),
            commits: BTreeMap::new(),
            clients: (1..=CLIENT_COUNT).map(|id| (ClientId(id), (0, None))).collect(),
            unsent_changes: VecDeque::new(),
            filter: FeedFilter::new(HOST_ID),
            part: ShardServerState::from_voter_state(&voter, HOST_ID),
            pages: Vec::new(),
            tree_ids: BTreeMap::new(),
            voter,
        }
    }

    fn apply_command(&mut self, command: Command) -> Output {
        self.background_voter.0.apply_next_command(command.clone());
        self.voter.apply_next_command(command)
    }

    fn run_indexer_step(&mut self) {
        let (state, running_job) = &mut self.background_voter;
        match running_job.take() {
            Some(mut job) => {
                job.run();
                state.finish_index_job(&mut job);
            }
            None if self.random.random_bool(0.2) => {
                state.set_background_indexing(self.random.random_bool(0.8))
            }
            None => *running_job = state.start_index_job(),
        }
        if self.random.random_bool(0.05) {
            *state = copy_through_checkpoint(state);
        }
    }

    fn commit_items(&mut self) {
        let client_id = ClientId(self.random.random_range(1..=CLIENT_COUNT));
        let (last_number, tree) = self.clients[&client_id];
        let tree = tree.filter(|(tree_id, _)| *tree_id > self.voter.last_finalized_tree_id());
        let root = match tree {
            Some((_, id)) => build_root(id.segment_id, id.block_index + 1),
            None => {
                let output = self.apply_command(Command::AllocateSegments { client_id });
                let Output::Segments(batch) = output else { panic!("output={output:?}") };
                build_root(SegmentId(batch.start), 0)
            }
        };
        let mut record = self.voter.build_record(last_number + 1, tree.map(|tree| tree.0), root);
        let item_count = *[1, 2, 40].choose(&mut self.random).unwrap();
        let items = (0..item_count).map(|_| choose_item(&mut self.random, record.sequence));
        let items = BTreeMap::from_iter(items.map(|item| (item.key.clone(), item)));
        record.summary = CommitSummary::from_items(&Vec::from_iter(items.values().cloned()));
        let output = self.apply_command(Command::Commit { client_id, record });
        let Output::Committed(CommitOutcome::Applied { tree_id }) = output else {
            panic!("output={output:?}")
        };
        self.clients.insert(client_id, (last_number + 1, Some((tree_id, root.block.id))));
        self.tree_ids.insert(root.block.id.segment_id, tree_id.0);
        self.commits.insert((tree_id.0, root.block.id.block_index), items.into_keys().collect());
    }

    /// Splits, joins or moves one shard.
    fn change_map(&mut self) {
        let random = &mut self.random;
        let shards = self.voter.shard_map.shards.iter();
        let mut layout = BTreeMap::from_iter(shards.map(|shard| (shard.start.clone(), shard.host.clone())));
        let name = ShardKey::new(choose_name(random));
        let start = match random.random_range(0..5) {
            0 => name,
            1 => ShardKey { key: Key::minimum(), ..name },
            2 => ShardKey::new(Key::for_inode(choose_inode(random))),
            _ => layout.keys().choose(random).cloned().unwrap_or_default(),
        };
        let host = HostSpec { id: *[HOST_ID, OTHER_HOST_ID].choose(random).unwrap(), address: String::new() };
        if layout.insert(start.clone(), host.clone()).is_some() && random.random() {
            layout.remove(&start);
        }
        layout.entry(ShardKey::default()).or_insert(host);
        assert_eq!(self.apply_command(Command::SetShardLayout(Vec::from_iter(layout))), Output::Done);
    }

    fn apply_entry(&mut self) {
        for _ in 0..self.random.random_range(1..4) {
            match self.random.random_range(0..40) {
                0 => [&mut self.voter, &mut self.background_voter.0]
                    .into_iter()
                    .for_each(|state| state.retire_cuts(state.retired_cut_number() + 1)),
                1 | 2 => drop(self.apply_command(Command::MakeCut)),
                3..6 => self.change_map(),
                _ => self.commit_items(),
            }
        }
        self.apply_command(Command::SweepLogIndex);
        self.page_sources.push_front(self.background_voter.0.clone());
        self.page_sources.truncate(3);
        self.unsent_changes
            .push_back((self.voter.applied_index, Arc::new(self.voter.take_changes().unwrap())));
        self.history.insert(self.voter.applied_index, self.voter.clone());
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..100) {
            0 => {
                self.part =
                    copy_through_checkpoint(&ShardServerState::from_voter_state(&self.voter, HOST_ID));
                self.unsent_changes.clear();
            }
            1..20 => self.apply_entry(),
            20..35 if !self.unsent_changes.is_empty() => {
                let entry_count = self.random.random_range(1..=self.unsent_changes.len());
                let (indexes, entries): (Vec<_>, Vec<_>) = self.unsent_changes.drain(..entry_count).unzip();
                let update = copy_through_checkpoint(&self.filter.build_update(&entries));
                self.part.apply_update(indexes[entry_count - 1], update);
            }
            35..65 => {
                // Any voter may answer, even one that lags.
                let state = self.page_sources.iter().choose(&mut self.random).unwrap();
                let page = self.part.get_page_request().and_then(|request| state.read_index_page(request));
                self.pages.extend(page.as_ref().map(copy_through_checkpoint));
            }
            65..69 => self.run_indexer_step(),
            69..97 if !self.pages.is_empty() => {
                self.part.insert_page(self.pages.swap_remove(self.random.random_range(0..self.pages.len())));
            }
            _ => self.part.request_sweep_step(),
        }
        while let Some(compaction) = self.part.plan_compaction() {
            self.part.apply_compaction(compaction);
        }
    }

    /// Describes each source of `view`. Roots of one tree are equivalent if they have the same commits of `range`.
    fn describe_view(&self, view: &View, range: &KeyRange) -> BTreeSet<String> {
        let describe_root = |root_index: u32| {
            let BlockId { segment_id, block_index } = view.log_roots[root_index as usize].block.id;
            let tree_id = self.tree_ids[&segment_id];
            let mut commits = self.commits.range((tree_id, 0)..=(tree_id, block_index));
            let last_commit = commits.rfind(|(_, keys)| keys.iter().any(|key| range.contains(key)));
            (tree_id, last_commit.map(|(id, _)| id.1))
        };
        let inodes = view.inodes.iter().map(|(run, filter, source)| {
            format!("{:?}", (run, filter, describe_root(source.root_index), source.max_sequence))
        });
        let names = view.directories.iter().flat_map(|(directory, sources)| {
            let DirectorySources::Names(names) = sources else { panic!("sources={sources:?}") };
            names.iter().map(move |(fingerprint, source)| {
                format!(
                    "{:?}",
                    (directory, fingerprint, describe_root(source.root_index), source.max_sequence)
                )
            })
        });
        inodes.chain(names).chain(view.directory_times.iter().map(|item| format!("{item:?}"))).collect()
    }

    /// Returns whether the shard server had the rows.
    fn check_view(&mut self) -> bool {
        let inode = choose_inode(&mut self.random);
        let range = match self.random.random_range(0..5) {
            0 => KeyRange::for_group(inode.group()),
            1 => KeyRange::for_attributes(inode),
            2 => KeyRange::for_directory(inode),
            3 => KeyRange::for_kind(inode, KeyKind::DirectoryTime),
            _ => KeyRange::for_key(choose_name(&mut self.random)),
        };
        let (voter, ranges) = (&self.history[&self.part.applied_index()], std::slice::from_ref(&range));
        let [expected, actual] = [&self.voter, &self.background_voter.0]
            .map(|state| self.describe_view(&state.build_view(ranges, usize::MAX >> 8), &range));
        assert_eq!(actual, expected, "range={range:?}");
        let Some(actual) = self.part.try_build_view(ranges, usize::MAX >> 8) else {
            let get_host_id = |(shard_id, _)| voter.shard_map.get_shard(shard_id).unwrap().host.id;
            let is_own_range = voter.shard_map.split_range(&range).map(get_host_id).eq([HOST_ID]);
            assert!(
                !is_own_range || self.part.get_page_request().is_some(),
                "a view is refused (range={range:?})"
            );
            return false;
        };
        let expected = voter.build_view(ranges, usize::MAX >> 8);
        assert_eq!(
            self.describe_view(&actual, &range),
            self.describe_view(&expected, &range),
            "range={range:?}"
        );
        true
    }
}

#[test]
fn shard_server_builds_the_views_of_a_voter_or_none() {
    let (mut view_count, mut refusal_count) = (0, 0);
    for seed in 0..40 {
        let mut model = Model::new(seed);
        for step_index in 0..1500 {
            model.run_step();
            *if model.check_view() { &mut view_count } else { &mut refusal_count } += 1;
            if step_index % 50 == 0 {
                let voter = &model.history[&model.part.applied_index()];
                assert_eq!(model.part.find_difference(voter), None, "seed={seed}");
                assert_eq!(
                    model.background_voter.0.get_merge_inputs(u64::MAX),
                    model.voter.get_merge_inputs(u64::MAX)
                );
            }
        }
    }
    assert!(view_count.min(refusal_count) > 5000, "view_count={view_count}, refusal_count={refusal_count}");
}

#[test]
fn comparison_finds_a_row_that_the_feed_has_omitted() {
    let mut model = Model::new(0);
    let layout = vec![(ShardKey::default(), HostSpec { id: HOST_ID, address: String::new() })];
    model.apply_command(Command::SetShardLayout(layout));
    model.voter.take_changes();
    model.part = ShardServerState::from_voter_state(&model.voter, HOST_ID);
    model.part.insert_page(model.voter.read_index_page(model.part.get_page_request().unwrap()).unwrap());
    assert_eq!(model.part.find_difference(&model.voter), None);

    (0..10).for_each(|_| model.commit_items());
    let entries = [Arc::new(model.voter.take_changes().unwrap())];
    model.part.apply_update(model.voter.applied_index, FeedFilter::new(OTHER_HOST_ID).build_update(&entries));
    assert!(model.part.find_difference(&model.voter).unwrap().starts_with("the log index lacks a row"));
}
