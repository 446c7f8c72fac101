//! A seeded workload that records a [history](crate::history), through a mount or a library client.
//!
//! A thread alternates between the shared groups, which every client contends for, and a private group. Private
//! changes stay uncommitted until a timer or an `fsync`, and are revisited after they have been merged.

mod contents;
mod library;
mod posix;
mod requests;
mod snapshot_recorder;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use logmerge_fs::RenameMode;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub use self::library::LibraryBackend;
pub use self::posix::PosixBackend;
pub use self::snapshot_recorder::SnapshotRecorder;
use crate::history::{Change, GroupId, Object, ObjectKind, Record, Request, Response, SLOT_COUNT, ThreadId};

/// The error is an errno.
pub type SystemResult<T = ()> = Result<T, i32>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WritePosition {
    Start,
    End,
}

/// One thread's access to its client. Paths are relative to the workload's directory, which is `.`.
#[async_trait]
pub trait Backend: Send {
    /// Opens the file, creating it if it is absent, and writes once.
    async fn write_file(&mut self, path: &str, contents: &[u8], position: WritePosition) -> SystemResult;
    async fn read_file(&mut self, path: &str) -> SystemResult<Vec<u8>>;
    /// Whether `read_file` is atomic beyond one page.
    fn has_atomic_reads(&self) -> bool;
    async fn remove_file(&mut self, path: &str) -> SystemResult;
    async fn rename_path(&mut self, path: &str, new_path: &str, mode: RenameMode) -> SystemResult;
    async fn create_directory(&mut self, path: &str, permissions: u32) -> SystemResult;
    async fn list_directory(&mut self, path: &str) -> SystemResult<Vec<String>>;
    async fn remove_directory(&mut self, path: &str) -> SystemResult;
    async fn get_permissions(&mut self, path: &str) -> SystemResult<u32>;
    async fn set_permissions(&mut self, path: &str, permissions: u32) -> SystemResult;
    async fn commit_changes(&mut self) -> SystemResult;
    /// Ends the refusal of this thread's uid, if it has one.
    async fn resume_changes(&mut self) -> SystemResult;
    async fn sleep_for(&mut self, duration: Duration);
}

/// The history's clock and destination.
pub trait Recorder: Send + Sync {
    fn get_time(&self) -> u64;
    fn append_record(&self, record: Record);
}

#[derive(Clone, Copy, Debug, Default)]
pub struct WorkloadOptions {
    pub seed: u64,
    /// About one for every three threads gives contention and keeps the check fast.
    pub shared_group_count: u64,
    /// File sizes are log-uniform up to this.
    pub max_file_bytes: usize,
    /// Each request creates a group's first file, or removes it by a rename to a name that all clients use.
    pub claims_files: bool,
    /// The mean pause between two requests of a thread.
    pub request_interval: Duration,
}

fn is_client_gone(response: &Response) -> bool {
    matches!(response, Response::Failed { errno: libc::ENOTCONN | libc::ECONNABORTED })
}

pub struct WorkloadThread {
    backend: Box<dyn Backend>,
    recorder: Arc<dyn Recorder>,
    thread_id: ThreadId,
    options: WorkloadOptions,
    random: SmallRng,
    /// The last one is current.
    private_group_ids: std::ops::RangeInclusive<GroupId>,
    is_sharing: bool,
    phase_length: Option<NonZeroU64>,
}

impl WorkloadThread {
    /// `thread_id` must be unique in the history. The caller records [`Record::Start`] for its process.
    pub fn new(
        backend: Box<dyn Backend>,
        recorder: Arc<dyn Recorder>,
        thread_id: ThreadId,
        options: WorkloadOptions,
    ) -> Self {
        let seeds = [options.seed, thread_id.process_id, thread_id.thread_index.into()].map(u64::to_le_bytes);
        let mut random = SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64(seeds.as_flattened()));
        let group_id = random.random_range(1 << 40..1 << 48);
        Self {
            backend,
            recorder,
            thread_id,
            options,
            random,
            private_group_ids: group_id..=group_id,
            is_sharing: true,
            phase_length: None,
        }
    }

    /// In every third phase, all threads of the process stay in private groups and rarely commit. Otherwise some
    /// thread causes a commit every few milliseconds, and a fence has little to lose.
    pub fn with_private_phases(self, phase_length: NonZeroU64) -> Self {
        Self { phase_length: Some(phase_length), ..self }
    }

    /// Reads shared objects, each many times in a row, until `is_stopped` is set or the client is gone. When a client
    /// is cut off, its other threads soon wait for a lock, and only this one goes on using its caches.
    pub fn poll_until<'a>(&'a mut self, is_stopped: &'a AtomicBool) -> BoxFuture<'a, ()> {
        const READS_PER_OBJECT: usize = 600;
        Box::pin(async move {
            loop {
                let object = Object {
                    group_id: self.choose_shared_group(),
                    slot: self.random.random_range(0..SLOT_COUNT),
                };
                for _ in 0..READS_PER_OBJECT {
                    if is_stopped.load(Ordering::Relaxed)
                        || is_client_gone(&self.run_request(Request::Read(object)).await)
                    {
                        return;
                    }
                    self.backend.sleep_for(self.options.request_interval).await;
                }
            }
        })
    }

    /// Runs random requests until `is_stopped` is set or the client is gone.
    pub fn run_until<'a>(&'a mut self, is_stopped: &'a AtomicBool) -> BoxFuture<'a, ()> {
        /// Requests come in bursts, so that they race even at a low rate.
        const MEAN_BURST_LENGTH: u32 = 4;
        Box::pin(async move {
            while !is_stopped.load(Ordering::Relaxed) {
                let request = self.generate_request();
                let response = self.run_request(request).await;
                if is_client_gone(&response) {
                    return;
                }
                // Some errors are ignored, to show that a refusal lasts.
                if response == (Response::Failed { errno: libc::EIO }) && self.random.random_ratio(1, 2) {
                    self.run_request(Request::Resume).await;
                }
                if self.random.random_ratio(1, MEAN_BURST_LENGTH) {
                    let max_pause = self.options.request_interval * MEAN_BURST_LENGTH * 2;
                    self.backend.sleep_for(max_pause.mul_f64(self.random.random())).await;
                }
            }
        })
    }

    /// Reads every object of the groups whose id is `part_index` modulo `part_count`. Returns whether every
    /// request succeeded.
    pub fn read_all_objects(&mut self, part_index: u64, part_count: u64) -> BoxFuture<'_, bool> {
        Box::pin(async move {
            let Response::Groups(group_ids) = self.run_request(Request::ListGroups).await else {
                return false;
            };
            let mut is_complete = true;
            for group_id in group_ids.into_iter().filter(|group_id| group_id % part_count == part_index) {
                for request in
                    Object::list_group(group_id).map(Request::Read).chain([Request::ListGroup(group_id)])
                {
                    is_complete &= !matches!(self.run_request(request).await, Response::Failed { .. });
                }
            }
            is_complete
        })
    }

    async fn run_request(&mut self, request: Request) -> Response {
        let (thread_id, recorder) = (self.thread_id, &self.recorder);
        let mut executor = requests::Executor {
            backend: &mut *self.backend,
            max_file_bytes: self.options.max_file_bytes,
            claims_files: self.options.claims_files,
            temporary_id: self.random.random(),
            creates_directories: false,
        };
        loop {
            recorder.append_record(Record::Invoke { thread_id, time: recorder.get_time(), request });
            let response =
                executor.execute_request(request).await.unwrap_or_else(|errno| Response::Failed { errno });
            recorder.append_record(Record::Return {
                thread_id,
                time: recorder.get_time(),
                response: response.clone(),
            });
            if response != Response::NotFound {
                return response;
            }
            executor.creates_directories = true;
        }
    }

    fn choose_shared_group(&mut self) -> GroupId {
        self.random.random_range(0..self.options.shared_group_count.max(1))
    }

    fn choose_group(&mut self, is_private_phase: bool) -> GroupId {
        self.is_sharing ^= self.random.random_ratio(1, 40);
        if self.is_sharing && !is_private_phase {
            return self.choose_shared_group();
        }
        let (first_id, current_id) = self.private_group_ids.clone().into_inner();
        if self.random.random_ratio(1, 60) {
            self.private_group_ids = first_id..=current_id + 1;
        }
        if self.random.random_ratio(1, 5) {
            self.random.random_range(first_id..=current_id)
        } else {
            current_id
        }
    }

    fn generate_request(&mut self) -> Request {
        let is_private_phase = self
            .phase_length
            .is_some_and(|length| self.recorder.get_time() / length % 3 == self.thread_id.process_id % 3);
        let object = Object {
            group_id: self.choose_group(is_private_phase),
            slot: self.random.random_range(0..SLOT_COUNT),
        };
        let value = self.random.random_range(1..1 << 56);
        if self.options.claims_files {
            let object = Object { group_id: self.choose_shared_group(), slot: 0 };
            return Request::Change(
                object,
                if self.random.random_ratio(1, 8) { Change::Create(value) } else { Change::Remove },
            );
        }
        let change = match (self.random.random_range(0..100), object.kind()) {
            (0..4, _) if !is_private_phase || self.random.random_ratio(1, 8) => return Request::Commit,
            (0..8, _) => return Request::ListGroup(object.group_id),
            (8..50, _) => return Request::Read(object),
            (_, ObjectKind::Mode) => Change::Write(value & requests::MODE_MASK),
            (_, ObjectKind::Appended) => Change::Append(value),
            (_, ObjectKind::Overwritten) | (50..70, ObjectKind::File) => Change::Write(value),
            (50..82, _) => Change::Create(value),
            _ => Change::Remove,
        };
        Request::Change(object, change)
    }
}
