//! Loads mutated data directories. Half of the mutations get a valid checksum, so that they reach the code behind it.

use logmerge_fuzz::{fuzz_message, limit_allocations, mutate_bytes, run_cases};
use logmerge_runtime::ClusterId;
use logmerge_runtime::simulated::SimulatedDisk;
use rand::RngExt;

use super::*;

const MAX_ALLOCATION_BYTES: usize = 1 << 20;

impl StateMachine for Vec<u64> {
    type Version1 = Self;
    type Version2 = Self;
    type Version3 = Self;
    type Command = u64;
    type Output = ();

    fn apply(&mut self, _log_index: u64, command: u64) {
        self.push(command);
    }
}

/// Returns the name of each file, and the payloads of its frames.
fn create_files(identity: Identity) -> [(&'static str, Vec<Vec<u8>>); 4] {
    let create_entry =
        |index| create_generation_entry(1, RaftId::default(), index, [RaftId::default()].into());
    let mut applied = AppliedState { state: vec![1_u64, 2, 3], ..AppliedState::default() };
    applied.meta.last_log_id = Some(create_entry(1).log_id);
    let appends = (0..5).map(|index| postcard::to_vec(&Record::Append(create_entry(index))).unwrap());
    let removals = [Record::Truncate(4), Record::Purge(create_entry(0).log_id), Record::Marker];
    [
        (IDENTITY_NAME, vec![postcard::to_vec(&(identity, 1_u32, Version::FIRST_GATED)).unwrap()]),
        (CHECKPOINT_NAME, vec![postcard::to_vec(&applied).unwrap(), Vec::new()]),
        ("raft-log-000000000000", appends.chain([Vec::new()]).collect()),
        ("raft-log-000000000001", removals.map(|record| postcard::to_vec(&record).unwrap()).into()),
    ]
}

#[test]
fn mutated_data_directory_loads_or_is_refused() {
    run_cases(20_000, |random| {
        // Receives the background jobs of this case.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let _guard = runtime.enter();
        let server_count = if random.random() { 1 } else { 3 };
        let identity = Identity { cluster_id: ClusterId(7), server_index: 0, server_count };
        let (disk, files) = (SimulatedDisk::new(0), create_files(identity));
        let (mutated_name, has_valid_checksum) =
            (files[random.random_range(0..files.len())].0, random.random());
        for (name, mut payloads) in files {
            if name == mutated_name && has_valid_checksum {
                let index = random.random_range(0..payloads.len());
                mutate_bytes(random, &mut payloads[index]);
            }
            let mut contents = Vec::new();
            let salt = name.strip_prefix("raft-log-").map_or(0, |number| number.parse().unwrap());
            let mut position = ChunkPosition::FIRST;
            for payload in &payloads {
                contents.extend(match name {
                    CHECKPOINT_NAME => position.encode_chunk(payload),
                    _ => frame::encode_frame(salt, contents.len() as u64, payload),
                });
            }
            if name == mutated_name && !has_valid_checksum {
                mutate_bytes(random, &mut contents);
            }
            disk.create_file(name).unwrap().write_all_at(&contents, 0).unwrap();
        }
        let directory = DataDirectory::new(Arc::new(disk));
        limit_allocations(MAX_ALLOCATION_BYTES, || {
            Storage::<Vec<u64>>::load(directory, identity, 1024, Version::LATEST).is_ok()
        })
    });
}

#[test]
fn mutated_messages_cause_no_panic_or_large_allocation() {
    fuzz_message::<crate::network::Request>();
    fuzz_message::<crate::network::Response>();
}
