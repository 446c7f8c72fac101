//! Each client writes [series](super::oracle) whose steps keep freeing blocks, and reads the progress of the others' series.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

use logmerge_check::workload::Recorder;
use logmerge_format::InodeNumber;
use logmerge_fs::{CHUNK_BYTES, FileSystem, Result};
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::time::sleep;

use super::image::Image;
use super::oracle::{Series, StateHash, Step};
use crate::options::choose_value;
use crate::version_workload::ignore_absence;
use crate::{History, LEASE, Random};

/// Has a quota.
pub(super) const PROJECT_DIRECTORY: &str = "/project";
const RANDOM_STEP_COUNT: usize = 24;
/// Holds the number of the step that last wrote it.
const MARKER_NAME: &str = "marker";
const FILE_NAMES: [&str; 3] = ["a", "b", "c"];
/// Readers choose among this many of the newest series.
const RECENT_SERIES_COUNT: usize = 4;

/// The contents by name.
type Files = BTreeMap<String, Vec<u8>>;

fn hash_files(files: &Files) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(files)
}

fn build_directory_path(series_index: usize) -> PathBuf {
    Path::new(if series_index % 3 == 1 { PROJECT_DIRECTORY } else { "/" })
        .join(format!("steps-{series_index}"))
}

enum Change {
    CreateDirectory,
    Create(&'static str),
    Write { name: &'static str, offset: usize, data: Vec<u8> },
    Truncate { name: &'static str, size_bytes: usize },
    Rename { name: &'static str, new_name: &'static str },
    Remove(&'static str),
}

impl Change {
    fn generate(files: &Files, step_number: usize, max_write_bytes: usize, random: &mut Random) -> Self {
        let name = if random.random_bool(0.4) { MARKER_NAME } else { choose_value(random, &FILE_NAMES) };
        let Some(contents) = files.get(name) else { return Self::Create(name) };
        match random.random_range(0..10) {
            _ if name == MARKER_NAME => {
                Self::Write { name, offset: 0, data: step_number.to_le_bytes().into() }
            }
            0 => Self::Remove(name),
            1 => Self::Rename { name, new_name: choose_value(random, &FILE_NAMES) },
            2 => Self::Truncate { name, size_bytes: random.random_range(0..=contents.len()) },
            _ => {
                let mut data = vec![0; random.random_range(1..=max_write_bytes)];
                random.fill_bytes(&mut data);
                let max_offset = if max_write_bytes > 1000 { CHUNK_BYTES - data.len() / 2 } else { 0 };
                Self::Write { name, offset: choose_value(random, &[0, 0, 100, max_offset]), data }
            }
        }
    }

    fn apply_to_model(&self, files: &mut Files) {
        match self {
            Self::CreateDirectory => {}
            Self::Create(name) => _ = files.insert(name.to_string(), Vec::new()),
            Self::Write { name, offset, data } => {
                let contents = files.entry(name.to_string()).or_default();
                contents.resize(contents.len().max(offset + data.len()), 0);
                contents[*offset..][..data.len()].copy_from_slice(data);
            }
            Self::Truncate { name, size_bytes } => {
                files.entry(name.to_string()).or_default().truncate(*size_bytes)
            }
            Self::Rename { name, new_name } => {
                let contents = files.remove(*name).unwrap_or_default();
                files.insert(new_name.to_string(), contents);
            }
            Self::Remove(name) => _ = files.remove(*name),
        }
    }

    async fn execute(&self, client: &FileSystem, directory: &Path) -> Result<()> {
        match self {
            Self::CreateDirectory => client.create_dir(directory).await.map(drop),
            Self::Create(name) => client.create_path(directory.join(name)).await.map(drop),
            Self::Write { name, offset, data } => {
                client.open_path(directory.join(name)).await?.write_at(*offset as u64, data).await
            }
            Self::Truncate { name, size_bytes } => {
                client.open_path(directory.join(name)).await?.set_size(*size_bytes as u64).await.map(drop)
            }
            Self::Rename { name, new_name } => {
                client.rename_path(directory.join(name), directory.join(new_name)).await
            }
            Self::Remove(name) => client.remove_file(directory.join(name)).await,
        }
    }
}

pub(super) struct SeriesWorkload {
    history: History,
    pub series: Mutex<Vec<Series>>,
    pub quota_refusal_count: Mutex<u64>,
}

/// The thread of one series.
struct SeriesWriter<'a> {
    workload: &'a SeriesWorkload,
    client: &'a FileSystem,
    index: usize,
    files: Files,
    dependency: Option<(usize, usize)>,
}

impl SeriesWriter<'_> {
    fn update_steps<T>(&self, update: impl FnOnce(&mut Vec<Step>) -> T) -> T {
        update(&mut self.workload.series.lock()[self.index].steps)
    }

    /// Returns false if a quota has refused the change.
    async fn run_step(&mut self, change: Change) -> Result<bool> {
        let (history, mut files) = (&self.workload.history, self.files.clone());
        change.apply_to_model(&mut files);
        let (state, dependency) = (Some(hash_files(&files)), self.dependency);
        self.update_steps(|steps| {
            steps.push(Step { start_time: history.get_time(), end_time: None, state, dependency })
        });
        let directory = build_directory_path(self.index);
        let Err(error) = change.execute(self.client, &directory).await else {
            self.update_steps(|steps| steps.last_mut().map(|step| step.end_time = Some(history.get_time())));
            self.files = files;
            return Ok(true);
        };
        if [libc::EDQUOT, libc::ENOSPC, libc::EAGAIN].contains(&error.errno()) {
            self.update_steps(Vec::pop);
        }
        if error.errno() != libc::EDQUOT || !directory.starts_with(PROJECT_DIRECTORY) {
            return Err(error);
        }
        *self.workload.quota_refusal_count.lock() += 1;
        Ok(false)
    }

    async fn read_other_series(&mut self, random: &mut Random) -> Result<()> {
        let series_count = self.workload.series.lock().len();
        let index = random.random_range(series_count.saturating_sub(RECENT_SERIES_COUNT)..series_count);
        let marker = ignore_absence(self.client.read(build_directory_path(index).join(MARKER_NAME)).await)?;
        if let Some(Ok(bytes)) = marker.map(Vec::try_into) {
            self.dependency = Some((index, usize::from_le_bytes(bytes)));
        }
        Ok(())
    }

    async fn run_steps(&mut self, random: &mut Random) -> Result<()> {
        if !self.run_step(Change::CreateDirectory).await? {
            return Ok(());
        }
        // Only small changes fit into an intent record.
        let max_write_bytes = choose_value(random, &[100, 100, 10_000, 60_000]);
        let (read_probability, sync_probability) =
            (choose_value(random, &[0.0, 0.5, 1.0]), choose_value(random, &[0.0, 0.0, 0.3]));
        for _ in 0..RANDOM_STEP_COUNT {
            sleep(LEASE / random.random_range(10..100)).await;
            if random.random_bool(read_probability) {
                self.read_other_series(random).await?;
            }
            let step_number = self.update_steps(|steps| steps.len() + 1);
            self.run_step(Change::generate(&self.files, step_number, max_write_bytes, random)).await?;
            if random.random_bool(sync_probability) {
                self.client.sync().await?;
            }
        }
        for name in FILE_NAMES {
            if self.files.contains_key(name) {
                self.run_step(Change::Remove(name)).await?;
            }
        }
        Ok(())
    }
}

impl SeriesWorkload {
    pub fn new(history: History) -> Self {
        Self { history, series: Mutex::default(), quota_refusal_count: Mutex::default() }
    }

    /// An error ends the series, since a fence may have dropped its last steps.
    pub async fn write_series(&self, client: &FileSystem, client_name: &str) -> Result<()> {
        // Otherwise a sync would report the loss that has ended an earlier series.
        client.report_earlier_losses(InodeNumber::ROOT).await.ok();
        let index = {
            let mut series = self.series.lock();
            series.push(Series { client_name: client_name.to_owned(), ..Series::default() });
            series.len() - 1
        };
        let mut random = Random::seed_from_u64(client.environment().random.generate_u64());
        let mut writer =
            SeriesWriter { workload: self, client, index, files: Files::new(), dependency: None };
        let fence_count = client.fence_count();
        match writer.run_steps(&mut random).await {
            Err(error) if error.is_not_found() && client.fence_count() > fence_count => Ok(()),
            result => result,
        }
    }

    /// Call it when every writer has ended.
    pub async fn read_final_states(&self, client: &FileSystem) -> Result<()> {
        let series_count = self.series.lock().len();
        for index in 0..series_count {
            let (directory, mut files) = (build_directory_path(index), Files::new());
            let Some(entries) = ignore_absence(client.read_dir(&directory).await)? else { continue };
            for entry in entries {
                let contents = client.read(directory.join(&entry.name)).await?;
                files.insert(entry.name.to_string_lossy().into_owned(), contents);
            }
            self.series.lock()[index].final_state = Some(hash_files(&files));
        }
        Ok(())
    }

    pub fn list_states(&self, image: &Image) -> Vec<StateHash> {
        let get_state = |index| {
            let files = image.list_files(&build_directory_path(index))?.into_iter();
            Some(hash_files(&files.map(|(name, file)| (name, file.contents.clone())).collect()))
        };
        (0..self.series.lock().len()).map(get_state).collect()
    }
}
