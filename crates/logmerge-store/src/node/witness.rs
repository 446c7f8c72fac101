//! The store's memory of how far the servers' log has got.
//!
//! Servers that continue from old disks would have the stores drop the blocks of every later commit. So a store keeps a
//! recent committed position on its own disk, shows it to the servers before they form a generation, and registers only
//! with a leader that has accepted it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use logmerge_rpc::messages::{RaftPosition, ServerRequest, ServerResponse, WitnessRecord, WitnessReport};
use logmerge_runtime::{Disk, DiskFile};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::NodeState;
use crate::storage::{decode_with_checksum, encode_with_checksum};

const FILE_NAME: &str = "log-position";
/// Term, index, seconds since 1970, and store count. With their checksum they fit in one sector.
type StoredRecord = [u64; 4];

pub(super) struct Witness {
    file: Arc<dyn DiskFile>,
    record: Mutex<Option<WitnessRecord>>,
    leader_answer_time: Mutex<Option<Instant>>,
}

impl Witness {
    /// A corrupt or unreadable file counts as an empty one, since the other stores have the position too. Blocks.
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let file = match disk.open_file(FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create_file(FILE_NAME),
            result => result,
        }?;
        let mut bytes = [0; size_of::<(StoredRecord, u64)>()];
        let stored = file.read_exact_at(&mut bytes, 0).ok().and_then(|()| decode_with_checksum(&bytes));
        let record = stored.map(|[term, index, time_seconds, store_count]: StoredRecord| WitnessRecord {
            position: RaftPosition { term, index },
            time: SystemTime::UNIX_EPOCH + Duration::from_secs(time_seconds),
            store_count: store_count as u32,
        });
        Ok(Self { file, record: Mutex::new(record), leader_answer_time: Mutex::default() })
    }
}

fn write_record(
    file: &dyn DiskFile,
    WitnessRecord { position, time, store_count }: WitnessRecord,
) -> io::Result<()> {
    let time_seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let stored: StoredRecord = [position.term, position.index, time_seconds, store_count.into()];
    file.write_all_at(&encode_with_checksum(&stored), 0)?;
    file.sync_data()
}

impl NodeState {
    pub(super) fn create_witness_report(&self) -> WitnessReport {
        let leader_silence = self.witness.leader_answer_time.lock().map(|time| time.elapsed());
        WitnessReport { store_id: self.store_id, record: *self.witness.record.lock(), leader_silence }
    }

    /// Waits for a leader that accepts this store's position, and returns the leader's.
    pub(super) async fn exchange_position(&self) -> RaftPosition {
        loop {
            let request = ServerRequest::ExchangePosition(*self.witness.record.lock());
            match self.server_client.call(request).await {
                Ok(ServerResponse::CommittedPosition(position)) => {
                    *self.witness.leader_answer_time.lock() = Some(Instant::now());
                    return position;
                }
                result => {
                    tracing::error!(store_id = self.store_id.0, ?result, "exchange log position failed")
                }
            }
            sleep(self.get_lease()).await;
        }
    }
}

pub(super) async fn record_positions(state: Arc<NodeState>) {
    let witness = &state.witness;
    let mut durable_position = None;
    loop {
        sleep(state.get_lease() / 20).await;
        let Some(placement) = state.block_client.get_cached_placement() else { continue };
        let position = state.exchange_position().await;
        if Some(position) <= durable_position {
            continue;
        }
        let time =
            SystemTime::UNIX_EPOCH + Duration::from_nanos(state.environment.clock.get_wall_time_nanos());
        let record =
            WitnessRecord { position, time, store_count: placement.map.store_addresses.len() as u32 };
        *witness.record.lock() = Some(record);
        let file = witness.file.clone();
        match state.storage.run_blocking(move |_| write_record(&*file, record)).await {
            Ok(()) => durable_position = Some(position),
            Err(error) => tracing::warn!(store_id = state.store_id.0, %error, "write log position failed"),
        }
    }
}
