//! The background of `churn --observers`: a user who watches what other clients write.
//!
//! An observer is a further thread of one client in [`CLIENTS_PER_OBSERVER`]. At each tick it reads the new lines of
//! another client's task log, as `tail -f` does, and polls for that client's next published directory. At every
//! tenth it also lists a shared directory, and walks the unfinished tasks of a random generator, as `du` does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::prelude::*;

use super::churn::{self, FILE_BYTES, SHARED_DIRECTORY_COUNT, TaskPlan};
use super::log_records::{RECORD_BYTES, format_record, parse_record};
use crate::backend::{Backend, OpenMode, sleep_until};
use crate::checker::{Checked, Checker};
use crate::context::{RandomStream, Run, UnitId};
use crate::statistics::{Operation, Statistics};

pub(crate) const CLIENTS_PER_OBSERVER: u32 = 8;
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TICKS_PER_LISTING: u64 = 10;
const RECORDS_PER_READ: usize = 128;

pub(crate) struct Observer<B: Backend> {
    run: Arc<Run>,
    /// The first generator of this observer's client.
    generator_index: u32,
    checker: Checker<B>,
    log_offset: u64,
    /// Above the number of every task in the lines read so far.
    next_task_number: u64,
}

impl<B: Backend> Observer<B> {
    pub fn new(run: Arc<Run>, generator_index: u32, backend: B) -> Self {
        Self { run, generator_index, checker: Checker::new(backend), log_offset: 0, next_task_number: 0 }
    }

    /// Observes for the length of the load after each message of `starts`, and then sends one result.
    pub async fn run_loads(mut self, starts: flume::Receiver<()>, results: flume::Sender<Statistics>) {
        while starts.recv_async().await.is_ok() {
            _ = self.observe_load().await;
            _ = results.send(self.checker.statistics.take_all());
        }
    }

    async fn observe_load(&mut self) -> Checked {
        let (run, start) = (self.run.clone(), Instant::now());
        self.checker.statistics.time_series.origin = Some(start);
        let mut random =
            run.create_random(RandomStream::Observer, UnitId { creator: self.generator_index, number: 0 });
        let writer = (self.generator_index + run.parameters.threads) % run.count_generators();
        if run.router.is_generator_lost(writer) {
            return Ok(());
        }
        let mut log = self.checker.open_file(&churn::format_log_path(&run, writer), OpenMode::Read).await?;
        let mut next_tick = start + TICK_INTERVAL.mul_f64(random.random());
        let mut is_warming_up = true;
        for tick_number in random.random_range(0..TICKS_PER_LISTING).. {
            sleep_until::<B>(next_tick).await;
            next_tick = Instant::now() + TICK_INTERVAL;
            if start.elapsed() >= run.parameters.warmup + run.get_duration() {
                break;
            }
            if start.elapsed() >= run.parameters.warmup && std::mem::take(&mut is_warming_up) {
                self.checker.statistics.end_warmup();
            }
            self.follow_log(&mut log, writer).await?;
            if tick_number % TICKS_PER_LISTING == 0 {
                self.list_shared_directory(random.random_range(0..SHARED_DIRECTORY_COUNT)).await?;
                self.walk_tasks(random.random_range(0..run.count_generators())).await?;
            }
        }
        Ok(())
    }

    /// Each line names a task that `writer` has published.
    async fn follow_log(&mut self, log: &mut B::File, writer: u32) -> Checked {
        let Self { run, checker, .. } = self;
        let path = churn::format_log_path(run, writer);
        let bytes =
            checker.read_file_at(log, &path, self.log_offset, RECORDS_PER_READ * RECORD_BYTES).await?;
        for record in bytes.chunks(RECORD_BYTES) {
            let number = parse_record(record).map_or(self.next_task_number, |task| task.number);
            let expected = format_record(UnitId { creator: writer, number });
            checker.check_bytes(&path, self.log_offset, &expected, record)?;
            self.log_offset += RECORD_BYTES as u64;
            self.next_task_number = self.next_task_number.max(number + 1);
        }
        if !bytes.is_empty() {
            let work_path = TaskPlan::new(run, writer, self.next_task_number - 1).work_path;
            let is_present = checker.find_size(Operation::Poll, &work_path).await?.is_some();
            checker.check_equal("existence after rename", &work_path, false, is_present)?;
        }
        let next_path = TaskPlan::new(run, writer, self.next_task_number).format_published_path(run);
        checker.find_size(Operation::Poll, &next_path).await.map(drop)
    }

    async fn list_shared_directory(&mut self, directory_index: usize) -> Checked {
        let path = format!("{}/{}", self.run.directory, churn::format_shared_directory(directory_index));
        let names = self.checker.list_directory(&path).await?;
        let duplicate = names.windows(2).find(|pair| pair[0] == pair[1]);
        self.checker.check_equal("duplicates in listing", &path, None, duplicate)
    }

    /// Any name may disappear during the walk, and a temporary file may still be empty.
    async fn walk_tasks(&mut self, generator_index: u32) -> Checked {
        let (checker, start) = (&mut self.checker, Instant::now());
        let work_path = churn::format_work_directory(&self.run, generator_index);
        for task in checker.list_directory_if_present(&work_path).await? {
            for name in checker.list_directory_if_present(&format!("{work_path}/{task}")).await? {
                let path = format!("{work_path}/{task}/{name}");
                let size_bytes = checker.find_size(Operation::Stat, &path).await?;
                if let Some(size_bytes) = size_bytes.filter(|&size| size > 0 || !name.ends_with(".tmp")) {
                    checker.check_equal("size", &path, FILE_BYTES, size_bytes)?;
                }
            }
        }
        checker.statistics.record_latency(Operation::Walk, start);
        Ok(())
    }
}
