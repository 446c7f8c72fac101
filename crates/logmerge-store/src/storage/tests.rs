use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use logmerge_format::{FORMAT_VERSION, MAX_BLOCK_BYTES, StoreId, Version};
use logmerge_runtime::ClusterId;
use logmerge_runtime::simulated::SimulatedDisk;
use proptest::prelude::{ProptestConfig, proptest};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::identity::IDENTITY_FILE_NAME;
use super::layout::{MIN_FILE_BYTES, RECORD_HEADER_BYTES, ZoneHeader, ZoneState};
use super::*;
use crate::protocol::Block;

const OPTIONS: StorageOptions =
    StorageOptions { cluster_id: ClusterId(7), store_id: StoreId(1), max_file_bytes: MIN_FILE_BYTES };

/// A storage on a simulated disk, and a model of the blocks that it must hold.
struct Fixture {
    disk: SimulatedDisk,
    options: StorageOptions,
    storage: Arc<BlockStorage>,
    expected: BTreeMap<BlockId, Block>,
    random: Xoshiro256PlusPlus,
    block_count: u32,
}

fn open_storage(disk: &SimulatedDisk, options: StorageOptions) -> Result<Arc<BlockStorage>, StoreError> {
    BlockStorage::open(Arc::new(disk.clone()), options, &Metrics::default())
}

impl Fixture {
    fn new(seed: u64, max_file_bytes: u64) -> Self {
        let disk = SimulatedDisk::new(seed);
        let options = StorageOptions { max_file_bytes, ..OPTIONS };
        let storage = open_storage(&disk, options).unwrap();
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { disk, options, storage, expected: BTreeMap::new(), random, block_count: 0 }
    }

    fn create_block(&mut self, length_bytes: usize) -> Block {
        self.block_count += 1;
        let id = BlockId {
            segment_id: SegmentId((self.block_count % 37).into()),
            block_index: self.block_count / 37,
        };
        let mut contents = vec![0u8; length_bytes];
        self.random.fill(&mut contents[..]);
        Block::new(id, contents.into())
    }

    async fn write_blocks(&mut self, lengths: impl IntoIterator<Item = usize>) -> Result<(), RequestError> {
        let blocks: Vec<_> =
            lengths.into_iter().map(|length_bytes| self.create_block(length_bytes)).collect();
        self.storage.write_blocks(blocks.clone()).await?;
        self.expected.extend(blocks.into_iter().map(|block| (block.id, block)));
        Ok(())
    }

    /// Writes until the storage is full, and returns the used fraction of its capacity.
    async fn fill_storage(&mut self, length_bytes: usize) -> f64 {
        loop {
            match self.write_blocks(vec![length_bytes; (32_usize << 10).div_ceil(length_bytes)]).await {
                Ok(()) => {}
                Err(RequestError::Full { used_bytes, capacity_bytes }) => {
                    return used_bytes as f64 / capacity_bytes as f64;
                }
                Err(error) => panic!("{error}"),
            }
        }
    }

    fn free_random_blocks(&mut self, probability: f64) {
        self.expected.retain(|_, _| !self.random.random_bool(probability));
        self.drop_dead_blocks();
    }

    fn drop_dead_blocks(&self) {
        for segment_id in (0..37).map(SegmentId) {
            self.storage.drop_blocks(segment_id, |block_index| {
                !self.expected.contains_key(&BlockId { segment_id, block_index })
            });
        }
    }

    fn reopen_storage(&mut self) {
        self.disk.close_files();
        self.disk.inject_errors(0, 0);
        self.storage = open_storage(&self.disk, self.options).unwrap();
    }

    /// Asserts that every acknowledged block is there, and that no listed block is torn.
    fn verify_blocks(&self) {
        for (&id, block) in &self.expected {
            assert!(self.storage.read_block(id) == ReadResult::Found(block.clone()), "lost {id:?}");
        }
        for id in self.storage.list_block_ids(FIRST_BLOCK_ID, usize::MAX) {
            assert!(
                self.expected.contains_key(&id)
                    || matches!(self.storage.read_block(id), ReadResult::Found(_)),
                "torn {id:?}"
            );
        }
        assert!(self.get_file_bytes() <= self.options.max_file_bytes);
    }

    fn get_file_bytes(&self) -> u64 {
        self.storage.file.file.get_length().unwrap()
    }

    fn corrupt_block(&self, id: BlockId) {
        let location = self.storage.index.lock().get_entry(id).unwrap().location;
        let offset = self
            .storage
            .file
            .geometry
            .get_file_offset(location.zone_index, location.offset + RECORD_HEADER_BYTES);
        self.disk.corrupt_byte(BLOCK_FILE_NAME, offset).unwrap();
    }

    /// Returns whether the step succeeded or found the storage full.
    async fn run_random_step(&mut self) -> bool {
        let result = match self.random.random_range(0..20) {
            0 => {
                self.free_random_blocks(0.15);
                Ok(())
            }
            1..4 => self.storage.compact_zones().map(drop),
            _ => {
                let max_length = [600, 20_000, MAX_BLOCK_BYTES][self.random.random_range(0..3)];
                let lengths: Vec<_> = (0..self.random.random_range(1..8))
                    .map(|_| self.random.random_range(1..=max_length))
                    .collect();
                self.write_blocks(lengths).await
            }
        };
        matches!(result, Ok(()) | Err(RequestError::Full { .. }))
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run_crash_scenario(seed: u64) {
    let mut fixture = Fixture::new(seed, MIN_FILE_BYTES);
    for _ in 0..25 {
        // A few failures are transient errors. Endless ones stop the process at that operation.
        let failure_count = [1, 3, u64::MAX, u64::MAX][fixture.random.random_range(0..4)];
        fixture.disk.inject_errors(fixture.random.random_range(0..150), failure_count);
        for _ in 0..30 {
            if !fixture.run_random_step().await && failure_count == u64::MAX {
                break;
            }
        }
        if fixture.random.random_bool(0.3) {
            // What a restart lists counts as durable, also if it was only in the page cache.
            fixture.reopen_storage();
            for id in fixture.storage.list_block_ids(FIRST_BLOCK_ID, usize::MAX) {
                let ReadResult::Found(block) = fixture.storage.read_block(id) else { panic!("torn {id:?}") };
                fixture.expected.entry(id).or_insert(block);
            }
        }
        fixture.disk.lose_power();
        fixture.reopen_storage();
        fixture.verify_blocks();
        fixture.free_random_blocks(0.1);
    }
    fixture.free_random_blocks(0.5);
    assert!(fixture.fill_storage(3000).await > 0.98);
    fixture.verify_blocks();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..ProptestConfig::default() })]

    #[test]
    fn acknowledged_blocks_survive_disk_errors_and_torn_writes(seed: u64) {
        run_crash_scenario(seed);
    }
}

#[tokio::test(start_paused = true)]
async fn fragmented_space_is_refilled_to_capacity_with_any_block_size() {
    let mut fixture = Fixture::new(1, 32 << 20);
    for length_bytes in [100, MAX_BLOCK_BYTES, 1024, 131_072, 5000] {
        let used_fraction = fixture.fill_storage(length_bytes).await;
        assert!(used_fraction > 0.98, "length_bytes={length_bytes}, used_fraction={used_fraction}");
        fixture.verify_blocks();
        fixture.free_random_blocks(0.3);
    }
}

#[test]
fn capacity_of_a_one_gibibyte_store_exceeds_94_percent() {
    assert!(Fixture::new(1, 1 << 30).storage.get_capacity_bytes() > (1 << 30) / 100 * 94);
}

#[tokio::test(start_paused = true)]
async fn file_stops_growing_under_steady_churn() {
    let mut fixture = Fixture::new(2, 256 << 20);
    // One page each for the identity and the capacity.
    assert!(fixture.disk.get_allocated_bytes() <= 2 * 4096);
    for _ in 0..200 {
        fixture.write_blocks([10_000; 100]).await.unwrap();
        fixture.free_random_blocks(0.2);
        while fixture.storage.compact_zones().unwrap() {}
    }
    fixture.verify_blocks();
    assert!(fixture.get_file_bytes() <= 24 << 20, "file_bytes={}", fixture.get_file_bytes());
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_share_one_sync_and_repeated_writes_need_none() {
    let mut fixture = Fixture::new(3, 1 << 30);
    fixture.write_blocks([100]).await.unwrap();
    fixture.disk.set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
    let blocks: Vec<_> = (0..500).map(|_| fixture.create_block(2000)).collect();
    let initial_sync_count = fixture.disk.get_sync_count();
    for _ in 0..2 {
        let results =
            join_all(blocks.iter().map(|block| fixture.storage.write_blocks(vec![block.clone()]))).await;
        assert!(results.iter().all(Result::is_ok));
        assert_eq!(fixture.disk.get_sync_count(), initial_sync_count + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn restart_reads_summaries_and_not_the_records_of_closed_zones() {
    let mut fixture = Fixture::new(4, MIN_FILE_BYTES);
    fixture.write_blocks([1000]).await.unwrap();
    let (id, block) = fixture.expected.pop_first().unwrap();
    fixture.fill_storage(1000).await;
    fixture.corrupt_block(id);
    fixture.reopen_storage();
    assert!(fixture.storage.list_intact_blocks(id.segment_id).contains(id.block_index));

    assert_eq!(fixture.storage.read_block(id), ReadResult::Corrupt);
    assert!(fixture.storage.take_corruption_flag());
    assert!(!fixture.storage.list_intact_blocks(id.segment_id).contains(id.block_index));

    // The repaired copy wins over the older, corrupt one at the next restart.
    fixture.expected.retain(|other_id, _| other_id.block_index % 2 == 0);
    fixture.expected.insert(id, block.clone());
    fixture.drop_dead_blocks();
    fixture.storage.write_blocks(vec![block]).await.unwrap();
    fixture.reopen_storage();
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn compaction_survives_a_corrupt_header_and_discards_a_corrupt_record() {
    let mut fixture = Fixture::new(5, MIN_FILE_BYTES);
    fixture.write_blocks([10_000; 150]).await.unwrap();
    fixture.free_random_blocks(0.8);
    let id = *fixture.expected.keys().find(|id| id.block_index == 0).unwrap();
    fixture.expected.remove(&id);
    fixture.corrupt_block(id);
    fixture.disk.corrupt_byte(BLOCK_FILE_NAME, 3).unwrap();
    assert!(fixture.storage.compact_zones().unwrap());
    assert!(fixture.storage.take_corruption_flag());
    assert_eq!(fixture.storage.read_block(id), ReadResult::Absent);
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn storage_restarts_and_accepts_repairs_with_an_unreadable_header_summary_or_record() {
    // Zone 0 is closed with 104 records, and zone 1 is open.
    for (zone_index, offset, expected_missing_count) in
        [(0, 0, 1), (1, 0, 1), (0, 1_044_500, 0), (1, 15_000, 1)]
    {
        let mut fixture = Fixture::new(5, MIN_FILE_BYTES);
        fixture.write_blocks([10_000; 150]).await.unwrap();
        let file_offset = fixture.storage.file.geometry.get_file_offset(zone_index, offset);
        fixture.disk.add_bad_sector(BLOCK_FILE_NAME, file_offset).unwrap();
        fixture.reopen_storage();
        let mut missing_blocks = Vec::from_iter(fixture.expected.values().cloned());
        missing_blocks.retain(|block| fixture.storage.read_block(block.id) == ReadResult::Absent);
        assert_eq!(missing_blocks.len(), expected_missing_count, "zone_index={zone_index}, offset={offset}");
        fixture.storage.write_blocks(missing_blocks).await.unwrap();
        fixture.reopen_storage();
        fixture.verify_blocks();
    }
}

#[tokio::test(start_paused = true)]
async fn compaction_survives_an_unreadable_header() {
    let mut fixture = Fixture::new(5, MIN_FILE_BYTES);
    fixture.write_blocks([10_000; 150]).await.unwrap();
    fixture.expected.retain(|id, _| id.segment_id.0 > 30);
    fixture.drop_dead_blocks();
    fixture.disk.add_bad_sector(BLOCK_FILE_NAME, 0).unwrap();
    assert!(fixture.storage.compact_zones().unwrap());
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn start_fails_if_the_header_and_most_of_a_zone_are_unreadable() {
    let mut fixture = Fixture::new(5, MIN_FILE_BYTES);
    fixture.write_blocks([10_000; 50]).await.unwrap();
    (0..100).for_each(|page_index| fixture.disk.add_bad_sector(BLOCK_FILE_NAME, page_index << 12).unwrap());
    assert!(open_storage(&fixture.disk, OPTIONS).is_err());
}

#[tokio::test(start_paused = true)]
async fn zone_with_unreadable_pages_is_not_overwritten() {
    for (block_count, page_indexes) in [(50, 1..100), (5, 1..10), (5, 0..20)] {
        let mut fixture = Fixture::new(5, MIN_FILE_BYTES);
        fixture.write_blocks(vec![10_000; block_count]).await.unwrap();
        page_indexes
            .for_each(|page_index| fixture.disk.add_bad_sector(BLOCK_FILE_NAME, page_index << 12).unwrap());
        fixture.reopen_storage();
        while fixture.storage.compact_zones().unwrap() {}
        _ = fixture.storage.scrub_zone_header(0);
        fixture.write_blocks([10_000; 150]).await.unwrap();
        assert!(!fixture.storage.has_page_become_readable(0));
        fixture.disk.remove_bad_sectors();
        assert!(fixture.storage.has_page_become_readable(0));
        fixture.reopen_storage();
        fixture.verify_blocks();
    }
}

/// As on ext4 after a failed writeback, on some kernels.
#[tokio::test(start_paused = true)]
async fn storage_starts_with_an_unreadable_range_of_unacknowledged_records() {
    let mut fixture = Fixture::new(5, MIN_FILE_BYTES);
    fixture.write_blocks([10_000; 5]).await.unwrap();
    let acknowledged_blocks = fixture.expected.clone();
    fixture.write_blocks([10_000; 90]).await.unwrap();
    fixture.expected = acknowledged_blocks;
    (13..200).for_each(|page_index| fixture.disk.add_bad_sector(BLOCK_FILE_NAME, page_index << 12).unwrap());
    fixture.reopen_storage();
    fixture.verify_blocks();
    fixture.storage.release_unreadable_pages();
    assert!(fixture.storage.has_unreadable_pages());
    fixture.storage.mark_intent_segments_closed();
    fixture.storage.release_unreadable_pages();
    assert!(fixture.storage.compact_zones().unwrap());
    fixture.write_blocks([10_000; 150]).await.unwrap();
    fixture.reopen_storage();
    fixture.verify_blocks();
}

/// Returns the header of zone 0 as it would be after the loss of every unsynced write.
fn read_durable_header(disk: &SimulatedDisk, geometry: layout::Geometry) -> Option<ZoneHeader> {
    let copy = SimulatedDisk::new(0);
    copy.restore_image(&disk.take_image());
    layout::ZoneFile { file: copy.open_file(BLOCK_FILE_NAME).unwrap(), geometry }.read_header(0).unwrap()
}

#[tokio::test(start_paused = true)]
async fn reclaimed_zone_is_durably_free() {
    let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
    fixture.write_blocks([10_000; 150]).await.unwrap();
    fixture.free_random_blocks(0.8);
    assert!(fixture.storage.compact_zones().unwrap());
    let header = read_durable_header(&fixture.disk, fixture.storage.file.geometry);
    assert!(header.unwrap().has_state(ZoneState::Free));
}

/// Otherwise a restart could issue the generation again, and take the old records for new ones.
#[tokio::test(start_paused = true)]
async fn generation_is_durable_before_its_first_record_is_written() {
    let mut checked_count = 0;
    for success_count in 0.. {
        let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
        let block = fixture.create_block(100);
        fixture.disk.inject_errors(success_count, u64::MAX);
        if fixture.storage.write_blocks(vec![block.clone()]).await.is_ok() {
            break;
        }
        fixture.disk.inject_errors(0, 0);
        if !fixture.disk.find_bytes(BLOCK_FILE_NAME, &block.contents).unwrap().is_empty() {
            let header = read_durable_header(&fixture.disk, fixture.storage.file.geometry);
            assert!(header.is_some_and(|header| header.has_state(ZoneState::Open)));
            checked_count += 1;
        }
    }
    assert!(checked_count > 0, "no write failed between the record and its sync");
}

#[tokio::test(start_paused = true)]
async fn full_file_system_fails_writes_until_blocks_are_freed() {
    let mut fixture = Fixture::new(6, MIN_FILE_BYTES);
    fixture.disk.set_capacity(Some(2500 << 10));
    while fixture.write_blocks([100_000]).await.is_ok() {}
    assert!(matches!(fixture.write_blocks([100_000]).await, Err(RequestError::Disk(_))));
    fixture.disk.lose_power();
    fixture.reopen_storage();
    fixture.verify_blocks();

    fixture.free_random_blocks(1.0);
    assert!(fixture.storage.compact_zones().unwrap());
    fixture.write_blocks([100_000; 15]).await.unwrap();
    fixture.verify_blocks();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_that_race_with_compaction_see_no_corruption() {
    let mut fixture = Fixture::new(7, MIN_FILE_BYTES);
    let storage = fixture.storage.clone();
    let is_running = Arc::new(AtomicBool::new(true));
    let spawn_loop = |step: fn(&BlockStorage)| {
        let (storage, is_running) = (storage.clone(), is_running.clone());
        std::thread::spawn(move || {
            while is_running.load(Ordering::SeqCst) {
                step(&storage)
            }
        })
    };
    let threads = [
        spawn_loop(|storage| _ = storage.compact_zones().unwrap()),
        spawn_loop(|storage| {
            for id in storage.list_block_ids(FIRST_BLOCK_ID, usize::MAX) {
                assert_ne!(storage.read_block(id), ReadResult::Corrupt);
            }
        }),
    ];
    for _ in 0..100 {
        assert!(fixture.fill_storage(20_000).await > 0.98);
        fixture.free_random_blocks(0.3);
    }
    is_running.store(false, Ordering::SeqCst);
    threads.into_iter().for_each(|thread| thread.join().unwrap());
    fixture.verify_blocks();
    assert!(!storage.take_corruption_flag());
}

#[tokio::test(start_paused = true)]
async fn foreign_data_directory_is_refused_unchanged() {
    let mut fixture = Fixture::new(8, 32 << 20);
    fixture.fill_storage(100_000).await;
    let (disk, options) = (&fixture.disk, fixture.options);
    let read_files = || -> Vec<Vec<u8>> {
        let read_file = |name: String| {
            let file = disk.open_file(&name).unwrap();
            let mut bytes = vec![0; file.get_length().unwrap() as usize];
            file.read_exact_at(&mut bytes, 0).unwrap();
            bytes
        };
        disk.list_files().unwrap().into_iter().map(read_file).collect()
    };
    let assert_refused = |options, expected_message: &str| {
        let initial_files = read_files();
        let message = open_storage(disk, options).err().unwrap().to_string();
        assert!(message.contains(expected_message), "{message}");
        assert!(read_files() == initial_files);
    };
    assert_refused(StorageOptions { cluster_id: ClusterId(8), ..options }, "another cluster");
    assert_refused(
        StorageOptions { store_id: StoreId(2), ..options },
        "another store (expected=2, actual=1)",
    );
    assert_refused(StorageOptions { max_file_bytes: 1000, ..options }, "capacity is too small");
    assert_refused(StorageOptions { max_file_bytes: MIN_FILE_BYTES, ..options }, "existing block file");
    disk.corrupt_byte(IDENTITY_FILE_NAME, 22).unwrap();
    assert_refused(options, "checksum mismatch");
    disk.open_file(IDENTITY_FILE_NAME).unwrap().write_all_at(&[Version::LATEST.0 + 1], 8).unwrap();
    assert_refused(options, "unsupported format version");
    disk.remove_file(IDENTITY_FILE_NAME).unwrap();
    assert_refused(options, "neither empty nor a store's");
}

#[tokio::test(start_paused = true)]
async fn store_on_a_full_disk_is_upgraded() {
    const VERSION_OFFSET: usize = 8;
    let mut fixture = Fixture::new(8, 32 << 20);
    fixture.write_blocks([10_000; 10]).await.unwrap();
    let read_identity = |disk: &SimulatedDisk| {
        let mut bytes = [0; 25];
        disk.open_file(IDENTITY_FILE_NAME).unwrap().read_exact_at(&mut bytes, 0).unwrap();
        bytes
    };
    let mut identity = read_identity(&fixture.disk);
    identity[VERSION_OFFSET] = 2;
    logmerge_runtime::replace_file(&fixture.disk, IDENTITY_FILE_NAME, &encode_with_checksum(&identity))
        .unwrap();
    fixture.disk.set_capacity(Some(fixture.disk.get_allocated_bytes()));
    fixture.reopen_storage();
    fixture.verify_blocks();
    assert_eq!(read_identity(&fixture.disk)[VERSION_OFFSET], 2);
    super::upgrade_identity(&fixture.disk, Version::FIRST_GATED).unwrap();
    fixture.disk.lose_power();
    assert_eq!(read_identity(&fixture.disk)[VERSION_OFFSET], FORMAT_VERSION);
}

#[tokio::test(start_paused = true)]
async fn record_that_is_torn_after_its_id_is_not_an_empty_block() {
    const ID_END_BYTES: u32 = 11;
    let mut fixture = Fixture::new(9, MIN_FILE_BYTES);
    // The id equals the zone's generation, so they cancel in the checksum.
    let id = BlockId { block_index: 1, ..FIRST_BLOCK_ID };
    fixture.storage.write_blocks(vec![Block::new(id, "contents".into())]).await.unwrap();
    let offset = fixture.storage.index.lock().get_entry(id).unwrap().location.offset;
    fixture.storage.file.write_bytes(0, offset + ID_END_BYTES, &[0; 64]).unwrap();
    fixture.reopen_storage();
    assert_eq!(fixture.storage.read_block(id), ReadResult::Absent);
}

#[tokio::test(start_paused = true)]
async fn write_of_a_stored_id_is_acknowledged_only_with_the_same_contents() {
    let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
    let block = fixture.create_block(100);
    let other_block = Block::new(block.id, vec![1; 100].into());
    let write_blocks = async |blocks: &[&Block]| {
        fixture.storage.write_blocks(blocks.iter().copied().cloned().collect()).await
    };
    assert!(matches!(write_blocks(&[&block, &other_block]).await, Err(RequestError::Invalid(_))));
    write_blocks(&[&block]).await.unwrap();
    assert!(matches!(write_blocks(&[&other_block]).await, Err(RequestError::Invalid(_))));
    write_blocks(&[&block]).await.unwrap();
    assert_eq!(fixture.storage.read_block(block.id), ReadResult::Found(block));
}

#[tokio::test(start_paused = true)]
async fn write_that_is_repeated_after_a_failed_sync_and_a_restart_is_durable() {
    let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
    fixture.write_blocks([100]).await.unwrap();
    let block = fixture.create_block(100_000);
    fixture.disk.fail_next_writeback();
    assert!(fixture.storage.write_blocks(vec![block.clone()]).await.is_err());
    fixture.reopen_storage();
    fixture.storage.write_blocks(vec![block.clone()]).await.unwrap();
    fixture.expected.insert(block.id, block);
    fixture.disk.lose_power();
    fixture.reopen_storage();
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn scrub_finds_corruption_behind_the_page_cache_and_the_repair_is_written() {
    let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
    fixture.write_blocks([10_000]).await.unwrap();
    let block = fixture.expected.values().next().unwrap().clone();
    fixture.disk.corrupt_uncached_byte(BLOCK_FILE_NAME, 5000).unwrap();
    assert!(matches!(fixture.storage.read_block(block.id), ReadResult::Found(_)));
    assert_eq!(fixture.storage.scrub_block(block.id), ReadResult::Corrupt);
    fixture.storage.write_blocks(vec![block]).await.unwrap();
    fixture.disk.lose_power();
    fixture.reopen_storage();
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn damaged_record_header_in_an_open_zone_hides_no_later_record() {
    for header_offset in 0..RECORD_HEADER_BYTES {
        let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
        fixture.write_blocks([10_000]).await.unwrap();
        let block = fixture.expected.values().next().unwrap().clone();
        let offset = fixture.storage.index.lock().get_entry(block.id).unwrap().location.offset;
        fixture.disk.corrupt_byte(BLOCK_FILE_NAME, (offset + header_offset).into()).unwrap();
        assert_eq!(fixture.storage.scrub_block(block.id), ReadResult::Corrupt);
        fixture.storage.write_blocks(vec![block]).await.unwrap();
        fixture.write_blocks([10_000; 20]).await.unwrap();
        fixture.reopen_storage();
        fixture.verify_blocks();
    }
}

#[tokio::test(start_paused = true)]
async fn zone_with_a_corrupt_header_is_recovered_from_its_records() {
    let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
    fixture.write_blocks([7_000; 400]).await.unwrap();
    fixture.free_random_blocks(1.0);
    while fixture.storage.compact_zones().unwrap() {}
    fixture.write_blocks([10_000; 150]).await.unwrap();
    for zone_index in 0..fixture.storage.count_zones() {
        let offset = fixture.storage.file.geometry.get_file_offset(zone_index, 3);
        fixture.disk.corrupt_byte(BLOCK_FILE_NAME, offset).unwrap();
    }
    fixture.reopen_storage();
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn scrub_replaces_an_outdated_zone_header() {
    let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
    fixture.write_blocks([10_000; 150]).await.unwrap();
    for zone_index in 0..fixture.storage.count_zones() {
        fixture.storage.file.write_header(zone_index, ZoneHeader::new(ZoneState::Free, 0)).unwrap();
        fixture.storage.file.file.sync_data().unwrap();
        fixture.storage.scrub_zone_header(zone_index).unwrap();
    }
    fixture.disk.lose_power();
    fixture.reopen_storage();
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn compaction_ignores_the_summary_of_the_previous_use_of_a_zone() {
    let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
    fixture.write_blocks([10_000; 105]).await.unwrap();
    let old_zone = fixture.storage.file.read_bytes(0, 0, fixture.storage.file.geometry.zone_bytes).unwrap();
    fixture.free_random_blocks(1.0);
    assert!(fixture.storage.compact_zones().unwrap());
    fixture.write_blocks([10_000; 220]).await.unwrap();
    fixture.storage.file.write_bytes(0, 0, &old_zone).unwrap();
    fixture.free_random_blocks(0.8);
    while fixture.storage.compact_zones().unwrap() {}
    assert!(fixture.storage.take_corruption_flag());
}

#[tokio::test(start_paused = true)]
async fn bad_sector_in_the_emptiest_zone_blocks_neither_writes_nor_its_repair() {
    let mut fixture = Fixture::new(1, MIN_FILE_BYTES);
    for _ in 0..3 {
        fixture.fill_storage(10_000).await;
        fixture.free_random_blocks(0.3);
    }
    let (id, location) = {
        let index = fixture.storage.index.lock();
        assert_eq!(index.zones.count_available_zones(), COMPACTION_ZONE_COUNT);
        let zone_index = index.zones.select_zones_to_reclaim(true)[0];
        index.iterate_blocks(FIRST_BLOCK_ID).find(|(_, location)| location.zone_index == zone_index).unwrap()
    };
    let offset = fixture.storage.file.geometry.get_file_offset(location.zone_index, location.offset + 5000);
    fixture.disk.add_bad_sector(BLOCK_FILE_NAME, offset).unwrap();
    assert_eq!(fixture.storage.scrub_block(id), ReadResult::BadSector);
    assert!(fixture.fill_storage(10_000).await > 0.98);
    let block = fixture.expected[&id].clone();
    fixture.free_random_blocks(0.1);
    fixture.storage.write_blocks(vec![block.clone()]).await.unwrap();
    fixture.expected.insert(id, block);
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn lowered_capacity_is_refused_without_a_capacity_file_and_an_unchanged_one_is_not() {
    let mut fixture = Fixture::new(1, 32 << 20);
    fixture.fill_storage(100_000).await;
    fixture.disk.remove_file("capacity").unwrap();
    let max_file_bytes =
        fixture.get_file_bytes().next_multiple_of(fixture.storage.file.geometry.zone_bytes.into());
    let error = open_storage(&fixture.disk, StorageOptions { max_file_bytes, ..OPTIONS }).err().unwrap();
    assert!(error.to_string().contains("minimum_bytes"), "{error}");

    for _ in 0..3 {
        fixture.free_random_blocks(0.3);
        fixture.fill_storage(100_000).await;
    }
    fixture.reopen_storage();
    fixture.verify_blocks();
}

#[tokio::test(start_paused = true)]
async fn hidden_block_is_absent_only_while_its_page_is_a_bad_sector() {
    let mut fixture = Fixture::new(5, MIN_FILE_BYTES);
    fixture.write_blocks([10_000]).await.unwrap();
    let id = *fixture.expected.keys().next().unwrap();
    fixture.disk.add_bad_sector(BLOCK_FILE_NAME, 1 << 12).unwrap();
    fixture.reopen_storage();
    assert_eq!(fixture.storage.probe_block(id), ReadResult::Absent);

    fixture.disk.inject_errors(0, u64::MAX);
    assert_eq!(fixture.storage.probe_block(id), ReadResult::Unreadable);
    fixture.disk.inject_errors(0, 0);
    fixture.disk.remove_bad_sectors();
    assert_eq!(fixture.storage.read_block(id), ReadResult::Absent);
    assert_eq!(fixture.storage.probe_block(id), ReadResult::Unreadable);
    fixture.reopen_storage();
    assert!(matches!(fixture.storage.probe_block(id), ReadResult::Found(_)));
}
