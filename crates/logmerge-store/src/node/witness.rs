//! The store's memory of how far the servers' log has got.
//!
//! Servers that continue from old disks would have the stores drop the blocks of every later commit. So a store keeps a
//! recent committed position on its own disk, shows it to the servers before they form a generation, and registers only
//! with a leader that has accepted it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use logmerge_format::{StoreId, Version};
use logmerge_rpc::messages::{
    REPLICA_COUNT, RaftPosition, RecordedWitnesses, ServedGeneration, ServerRequest, ServerResponse,
    WitnessLists, WitnessRecord, WitnessReport, WitnessRequest,
};
use logmerge_runtime::{Disk, DiskFile, replace_file};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::NodeState;
use super::generations::KnownNonces;
use crate::protocol::RequestError;
use crate::storage::{BlockStorage, decode_with_checksum, encode_with_checksum, upgrade_identity};

const FILE_NAME: &str = "log-position";
/// Term, index, seconds since 1970, store count and generation nonce. With their checksum they fit in one sector.
type StoredRecord = [u64; 5];
/// Without the generation nonce.
type StoredRecordVersion2 = [u64; 4];
const RECORD_BYTES: usize = size_of::<(StoredRecord, u64)>();
/// From version 6 these follow the record in its sector, with their own checksum: term, index, and two lists of witnesses. Each is a
/// store id plus one, or zero for none.
type StoredWitnesses = [u64; 2 + 2 * REPLICA_COUNT];

#[derive(Clone, Debug, Default, PartialEq)]
struct FileContents {
    record: Option<WitnessRecord>,
    witnesses: RecordedWitnesses,
}

pub(super) struct Witness {
    file: Mutex<Arc<dyn DiskFile>>,
    /// Held from the comparison with `contents` until its replacement.
    write_permit: Arc<tokio::sync::Mutex<()>>,
    contents: Mutex<FileContents>,
    /// The file has been neither read nor replaced since the start.
    is_unreadable: AtomicBool,
    leader_answer_time: Mutex<Option<Instant>>,
    /// Of the last generation that this process was found not to have diverged from, or zero.
    accepted_nonce: AtomicU64,
}

fn read_record(file: &dyn DiskFile) -> io::Result<FileContents> {
    let max_length = RECORD_BYTES + size_of::<(StoredWitnesses, u64)>();
    let mut bytes = vec![0; max_length.min(file.get_length()? as usize)];
    file.read_exact_at(&mut bytes, 0)?;
    let witnesses = bytes.get(RECORD_BYTES..).and_then(decode_witnesses).unwrap_or_default();
    Ok(FileContents { record: decode_record(&bytes), witnesses })
}

fn decode_witnesses(bytes: &[u8]) -> Option<RecordedWitnesses> {
    let [term, index, slots @ ..]: StoredWitnesses = decode_with_checksum(bytes)?;
    let decode_list = |slots: &[u64]| {
        Vec::from_iter(slots.iter().filter_map(|slot| Some(StoreId(slot.checked_sub(1)? as u32))))
    };
    let lists = slots.chunks(REPLICA_COUNT).map(decode_list).filter(|list| !list.is_empty()).collect();
    Some(RecordedWitnesses { position: RaftPosition { term, index }, lists })
}

fn encode_witnesses(RecordedWitnesses { position, lists }: &RecordedWitnesses) -> Vec<u8> {
    let mut stored = StoredWitnesses::default();
    stored[..2].copy_from_slice(&[position.term, position.index]);
    for (slots, list) in stored[2..].chunks_mut(REPLICA_COUNT).zip(lists) {
        slots.iter_mut().zip(list).for_each(|(slot, store_id)| *slot = u64::from(store_id.0) + 1);
    }
    encode_with_checksum(&stored)
}

fn decode_record(bytes: &[u8]) -> Option<WitnessRecord> {
    let [term, index, time_seconds, store_count, generation_nonce]: StoredRecord =
        decode_with_checksum(bytes).or_else(|| {
            let [term, index, time_seconds, store_count]: StoredRecordVersion2 =
                decode_with_checksum(bytes.get(..size_of::<(StoredRecordVersion2, u64)>())?)?;
            Some([term, index, time_seconds, store_count, 0])
        })?;
    Some(WitnessRecord {
        position: RaftPosition { term, index },
        generation_nonce,
        time: SystemTime::UNIX_EPOCH + Duration::from_secs(time_seconds),
        store_count: store_count as u32,
    })
}

fn write_record(
    disk: &dyn Disk,
    file: &mut Arc<dyn DiskFile>,
    record: WitnessRecord,
    witnesses: &RecordedWitnesses,
) -> io::Result<()> {
    let WitnessRecord { position, generation_nonce, time, store_count } = record;
    let time_seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let stored: StoredRecord =
        [position.term, position.index, time_seconds, store_count.into(), generation_nonce];
    let mut bytes = encode_with_checksum(&stored);
    if !witnesses.lists.is_empty() {
        bytes.extend(encode_witnesses(witnesses));
    }
    // A write in place needs no free space, but fails if its page is unreadable.
    if file.write_all_at(&bytes, 0).and_then(|()| file.sync_data()).is_err() {
        let result = replace_file(disk, FILE_NAME, &bytes);
        *file = disk.open_file(FILE_NAME)?;
        return result;
    }
    Ok(())
}

impl Witness {
    /// A corrupt file counts as an empty one, since the other stores have the position too. Blocks.
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let file = match disk.open_file(FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create_file(FILE_NAME),
            result => result,
        }?;
        let contents = read_record(&*file);
        Ok(Self {
            is_unreadable: contents.is_err().into(),
            contents: Mutex::new(contents.unwrap_or_default()),
            file: Mutex::new(file),
            write_permit: Arc::default(),
            leader_answer_time: Mutex::default(),
            accepted_nonce: AtomicU64::new(0),
        })
    }

    fn get_record(&self) -> Option<WitnessRecord> {
        self.contents.lock().record
    }

    /// Stores `record` in place of an earlier one of its generation, or of `expected`. Empty `lists` keep the stored ones. Blocks.
    fn replace_record(
        &self,
        disk: &dyn Disk,
        expected: Option<WitnessRecord>,
        record: WitnessRecord,
        lists: WitnessLists,
    ) -> io::Result<()> {
        let current = self.get_record();
        let same_generation = current.filter(|current| current.generation_nonce == record.generation_nonce);
        if same_generation.map_or(current == expected, |current| current.position < record.position) {
            let witnesses = match lists.is_empty() {
                true => self.contents.lock().witnesses.clone(),
                false => RecordedWitnesses { position: record.position, lists },
            };
            write_record(disk, &mut self.file.lock(), record, &witnesses)?;
            *self.contents.lock() = FileContents { record: Some(record), witnesses };
            self.is_unreadable.store(false, Ordering::SeqCst);
        }
        Ok(())
    }
}

impl NodeState {
    fn create_witness_report(&self) -> WitnessReport {
        let leader_silence = self.witness.leader_answer_time.lock().map(|time| time.elapsed());
        let FileContents { record, witnesses } = self.witness.contents.lock().clone();
        // A store can crash before its identity has the version of its record.
        let can_encode_witnesses =
            self.environment.cluster_version.get_known_version() >= Version::RECORDED_WITNESSES;
        WitnessReport {
            store_id: self.store_id,
            record,
            witnesses: if can_encode_witnesses { witnesses } else { RecordedWitnesses::default() },
            accepted_nonce: self.witness.accepted_nonce.load(Ordering::SeqCst),
            leader_silence,
        }
    }

    /// Reads the file again if it was unreadable. While it is, the store must not answer as an empty witness: the error may be
    /// transient, and may hide the same entries on every store and server.
    pub(super) async fn is_record_unreadable(&self) -> bool {
        if self.witness.is_unreadable.load(Ordering::SeqCst)
            && let Ok(permit) = self.witness.write_permit.clone().try_lock_owned()
        {
            let witness = self.witness.clone();
            let reload_record = move |_: &BlockStorage| {
                let _permit = permit;
                if let Ok(contents) = read_record(&**witness.file.lock()) {
                    *witness.contents.lock() = contents;
                    witness.is_unreadable.store(false, Ordering::SeqCst);
                }
            };
            self.storage.run_blocking(reload_record).await;
        }
        self.witness.is_unreadable.load(Ordering::SeqCst)
    }

    /// Returns when the record is readable, or a leader serves whose log the other stores have verified.
    async fn wait_for_record_or_verified_leader(&self) {
        let (mut is_logged, retry_interval) = (false, self.get_lease() / 5);
        while self.is_record_unreadable().await
            && !matches!(
                timeout(retry_interval, self.server_client.call(ServerRequest::GetClusterMap)).await,
                Ok(Ok(_))
            )
        {
            if !std::mem::replace(&mut is_logged, true) {
                tracing::error!(
                    file = FILE_NAME,
                    "this store confirms no log while the file is unreadable. If that lasts and no leader serves, remove the file and restart the store"
                );
            }
            sleep(self.get_poll_interval()).await;
        }
    }

    async fn replace_record(
        &self,
        expected: Option<WitnessRecord>,
        record: WitnessRecord,
        lists: WitnessLists,
    ) {
        let (witness, permit) = (self.witness.clone(), self.witness.write_permit.clone().lock_owned().await);
        let replace_record = move |storage: &BlockStorage| {
            let _permit = permit;
            witness.replace_record(storage.disk(), expected, record, lists)
        };
        if let Err(error) = self.storage.run_blocking(replace_record).await {
            tracing::warn!(store_id = self.store_id.0, %error, "write log position failed");
            self.storage.record_write_error(error.into());
        }
    }

    pub(super) async fn handle_witness_request(&self, request: WitnessRequest) -> WitnessReport {
        match request {
            WitnessRequest::GetReport => {}
            WitnessRequest::ReplaceRecord { expected, record, witness_lists } => {
                *self.witness.leader_answer_time.lock() = Some(Instant::now());
                // The comparison with a new generation needs the current record.
                if self.check_generation(record.generation_nonce).is_ok()
                    || self.get_generation_nonce().is_none_or(|nonce| nonce == record.generation_nonce)
                {
                    self.replace_record(expected, record, witness_lists).await;
                }
            }
            WitnessRequest::AcceptGeneration { expected, record, generations, witness_lists } => {
                if self.witness.get_record() == expected {
                    self.join_generation(record.generation_nonce, Some(generations)).await;
                    self.replace_record(expected, record, witness_lists).await;
                }
            }
            WitnessRequest::AcceptRollback { record, generations } => {
                let report = self.create_witness_report();
                if !report.has_leader(self.get_lease())
                    && report.record.is_none_or(|current| current.position.term < record.position.term)
                {
                    self.accept_generations(generations).await;
                    self.is_index_outdated
                        .fetch_or(self.highest_epoch.load(Ordering::SeqCst) > 0, Ordering::SeqCst);
                    self.replace_record(report.record, record, Vec::new()).await;
                }
            }
        }
        self.create_witness_report()
    }

    /// Handles the contact with a leader that has accepted this store's record. `generations` is `None` if the store has
    /// accepted `generation_nonce` before.
    async fn join_generation(&self, generation_nonce: u64, generations: Option<Vec<ServedGeneration>>) {
        *self.witness.leader_answer_time.lock() = Some(Instant::now());
        if let Some(generations) = generations {
            self.accept_generations(generations).await;
            self.witness.accepted_nonce.store(generation_nonce, Ordering::SeqCst);
        }
        self.block_client.set_generation_nonce(generation_nonce);
        if self.is_index_outdated.load(Ordering::SeqCst) {
            self.reload_requested.notify_one();
        }
    }

    /// Stops the store if it has diverged from `generations`, and otherwise upgrades its directory and stores their nonces.
    async fn accept_generations(&self, generations: Vec<ServedGeneration>) {
        let permit = self.witness.write_permit.clone().lock_owned().await;
        let record = self.witness.get_record();
        let version = self.environment.cluster_version.get_known_version();
        let find_diverged_generation = self.storage.run_blocking(move |storage| {
            let _permit = permit;
            let nonces = KnownNonces::load(storage.disk());
            let generation = record.and_then(|record| nonces.find_diverged_generation(record, &generations));
            if generation.is_none()
                && let Err(error) = upgrade_identity(storage.disk(), version)
                    .and_then(|()| nonces.store_union(storage.disk(), &generations))
            {
                tracing::warn!(%error, "record generations failed");
            }
            generation
        });
        if let Some(generation) = find_diverged_generation.await {
            self.stop_store(format!(
                "this store has missed a restore of the other disks, so its blocks have the ids of newer ones. Move its data \
                 directory aside, and start it on an empty one (store_id={}, generation={generation})",
                self.store_id
            ))
            .await
        }
    }

    /// A node of another generation may have run through a restore, after which block ids are issued again. Zero matches any.
    pub(super) fn check_generation(&self, generation_nonce: u64) -> Result<(), RequestError> {
        let expected = self.witness.accepted_nonce.load(Ordering::SeqCst);
        if ![0, expected].contains(&generation_nonce) {
            return Err(RequestError::Unavailable(format!(
                "generation nonce mismatch (expected={expected:016x}, actual={generation_nonce:016x})"
            )));
        }
        Ok(())
    }

    pub(super) fn get_generation_nonce(&self) -> Option<u64> {
        self.witness.get_record().map(|record| record.generation_nonce)
    }

    /// Stores the leader's current position, and returns the nonce of its generation.
    pub(super) async fn record_position(&self) -> u64 {
        let (expected, record, witness_lists) = self.exchange_position().await;
        self.replace_record(expected, record, witness_lists).await;
        record.generation_nonce
    }

    /// Waits for a leader that accepts this store's record. Returns that record, the leader's, and its witnesses.
    pub(super) async fn exchange_position(&self) -> (Option<WitnessRecord>, WitnessRecord, WitnessLists) {
        loop {
            self.wait_for_record_or_verified_leader().await;
            // The call is repeated until a leader answers, which must not be shown an outdated record.
            let (mut record, accepted_nonce) = (None, self.witness.accepted_nonce.load(Ordering::SeqCst));
            let create_request = || {
                record = self.witness.get_record();
                ServerRequest::ExchangePosition {
                    store_id: self.store_id,
                    address: self.address.clone(),
                    record,
                    accepted_nonce,
                }
            };
            let result = self.server_client.call_with_current_request(create_request).await;
            if let Ok(ServerResponse::CommittedPosition {
                record: leader_record,
                generations,
                witness_lists,
            }) = result
            {
                let nonce = leader_record.generation_nonce;
                self.join_generation(nonce, (nonce != accepted_nonce).then_some(generations)).await;
                return (record, leader_record, witness_lists);
            }
            tracing::error!(store_id = self.store_id.0, ?result, "exchange log position failed");
            sleep(self.get_lease()).await;
        }
    }
}

pub(super) async fn record_positions(state: Arc<NodeState>) {
    loop {
        sleep(state.get_lease() / 20).await;
        if state.block_client.get_cached_placement().is_some() {
            state.record_position().await;
        }
    }
}
