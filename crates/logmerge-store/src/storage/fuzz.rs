//! Opens mutated data directories. Most mutations get a valid checksum, so that they reach the code behind it.

use logmerge_format::{BLOCK_FORMAT_VERSION, StoreId};
use logmerge_fuzz::{fuzz_message, limit_allocations, mutate_in_place, run_cases};
use logmerge_runtime::ClusterId;
use logmerge_runtime::simulated::SimulatedDisk;
use rand::RngExt;
use rand::rngs::StdRng;
use zerocopy::IntoBytes;

use super::identity::IDENTITY_FILE_NAME;
use super::layout::{MIN_FILE_BYTES, RECORD_HEADER_BYTES, ZoneHeader, compute_checksum};
use super::*;
use crate::protocol::{Block, StoreRequest, StoreResult};

const OPTIONS: StorageOptions =
    StorageOptions { cluster_id: ClusterId(7), store_id: StoreId(1), max_file_bytes: MIN_FILE_BYTES };

fn create_block(block_index: u32) -> Block {
    Block::new(
        BlockId { block_index, ..FIRST_BLOCK_ID },
        vec![BLOCK_FORMAT_VERSION; 1 + 20_000 * block_index as usize].into(),
    )
}

fn mutate_disk(random: &mut StdRng, disk: &SimulatedDisk, file: &ZoneFile) -> io::Result<()> {
    let mut header = file.read_header(0)?.unwrap();
    let mut summary = file.read_summary(0, &header)?.unwrap();
    match random.random_range(0..5) {
        0 => {
            let identity = disk.open_file(IDENTITY_FILE_NAME)?;
            let mut bytes = vec![0; identity.get_length()? as usize - size_of::<u64>()];
            identity.read_exact_at(&mut bytes, 0)?;
            let offset = random.random_range(0..bytes.len());
            mutate_in_place(random, &mut bytes[offset..]);
            bytes.extend(compute_checksum(&bytes).to_le_bytes());
            identity.write_all_at(&bytes, 0)
        }
        1 => {
            mutate_in_place(random, header.as_mut_bytes());
            file.write_header(random.random_range(0..3), header)
        }
        2 => {
            let offset = summary.last().unwrap().get_end_offset();
            mutate_in_place(random, summary.as_mut_bytes());
            file.write_bytes(0, offset, summary.as_bytes())?;
            file.write_header(0, ZoneHeader::for_summary(header.generation, offset, &summary))
        }
        3 => {
            let offset = summary[random.random_range(0..summary.len())].locate_block(0).1.offset;
            let offset = file.geometry.get_file_offset(random.random_range(0..2), offset);
            let mut bytes = [0; RECORD_HEADER_BYTES as usize];
            // The second zone may end before this offset.
            let _ = file.file.read_exact_at(&mut bytes, offset);
            mutate_in_place(random, &mut bytes);
            file.file.write_all_at(&bytes, offset)
        }
        _ => file.file.set_length(random.random_range(0..2 * u64::from(file.geometry.zone_bytes))),
    }
}

#[test]
fn mutated_data_directory_is_refused_or_serves_only_intact_blocks() {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let disk = SimulatedDisk::new(0);
    let open_storage = || BlockStorage::open(Arc::new(disk.clone()), OPTIONS, &Metrics::default());
    let (storage, blocks) = (open_storage().unwrap(), (0..12).map(create_block).collect::<Vec<_>>());
    runtime.block_on(storage.write_blocks(blocks.clone())).unwrap();
    storage.file.file.sync_data().unwrap();
    let (image, geometry) = (disk.take_image(), storage.file.geometry);
    run_cases(2_000, |random| {
        disk.restore_image(&image);
        mutate_disk(random, &disk, &ZoneFile { file: disk.open_file(BLOCK_FILE_NAME).unwrap(), geometry })
            .unwrap();
        let Ok(storage) = limit_allocations(MIN_FILE_BYTES as usize, open_storage) else { return false };
        for block in &blocks {
            if let ReadResult::Found(found) = storage.read_block(block.id) {
                assert!(
                    found == *block,
                    "expected={:?}, actual={:?}",
                    block.to_reference(),
                    found.to_reference()
                );
            }
        }
        runtime.block_on(storage.write_blocks(blocks.clone())).unwrap();
        storage.compact_zones().unwrap();
        assert!(blocks.iter().all(|block| storage.read_block(block.id) == ReadResult::Found(block.clone())));
        true
    });
}

#[test]
fn mutated_messages_cause_no_panic_or_large_allocation() {
    fuzz_message::<StoreRequest>();
    fuzz_message::<StoreResult>();
}
