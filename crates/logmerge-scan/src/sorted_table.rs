//! An external merge sort. Every call can block on the disk.
//!
//! A full buffer becomes a **run**: an unnamed file of compressed blocks of sorted records. `MAX_MERGED_RUNS` runs of one
//! level are merged into one of the next, so the number of open files grows only with the logarithm of the table's size.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{ScanError, ScanOptions};

const MAX_MERGED_RUNS: usize = 128;
/// A merge holds one decoded block of each run.
const BLOCK_BYTES: usize = 64 << 10;
const COMPRESSION_LEVEL: i32 = 1;

pub trait Record: Ord + Serialize + DeserializeOwned + Send + 'static {
    fn heap_bytes(&self) -> usize;

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.heap_bytes()
    }
}

struct TableState<T> {
    buffer: Vec<T>,
    buffer_bytes: usize,
    record_count: u64,
    runs_by_level: Vec<Vec<File>>,
}

/// Several threads insert at once, and each writes the buffer that it has filled.
pub struct SortedTable<T> {
    state: Mutex<TableState<T>>,
    max_buffer_bytes: usize,
    directory: PathBuf,
}

fn describe_file_error(directory: &Path) -> impl Fn(io::Error) -> ScanError {
    |source| ScanError::TemporaryFile { directory: directory.to_owned(), source }
}

impl<T: Record> SortedTable<T> {
    pub fn new(options: &ScanOptions) -> Self {
        let state =
            TableState { buffer: Vec::new(), buffer_bytes: 0, record_count: 0, runs_by_level: Vec::new() };
        Self {
            state: Mutex::new(state),
            max_buffer_bytes: options.buffer_size_bytes,
            directory: options.temporary_directory.clone(),
        }
    }

    pub fn record_count(&self) -> u64 {
        self.state.lock().record_count
    }

    pub fn insert_records(&self, records: Vec<T>) -> Result<(), ScanError> {
        let mut state = self.state.lock();
        state.record_count += records.len() as u64;
        state.buffer_bytes += records.iter().map(T::memory_bytes).sum::<usize>();
        state.buffer.extend(records);
        if state.buffer_bytes <= self.max_buffer_bytes {
            return Ok(());
        }
        state.buffer_bytes = 0;
        let buffer = std::mem::take(&mut state.buffer);
        drop(state);
        self.spill_buffer(buffer).map_err(describe_file_error(&self.directory))
    }

    fn spill_buffer(&self, mut buffer: Vec<T>) -> io::Result<()> {
        buffer.sort_unstable();
        let mut run = write_run(&self.directory, buffer.into_iter().map(Ok))?;
        for level in 0.. {
            let mut state = self.state.lock();
            if state.runs_by_level.len() == level {
                state.runs_by_level.push(Vec::new());
            }
            state.runs_by_level[level].push(run);
            if state.runs_by_level[level].len() < MAX_MERGED_RUNS {
                break;
            }
            let runs = std::mem::take(&mut state.runs_by_level[level]);
            drop(state);
            run = write_run(&self.directory, RunMerger::<T>::open(Vec::new(), runs)?)?;
        }
        Ok(())
    }

    /// Removes all records, and returns them in ascending order. No insertion may be running.
    pub fn take_records(&self) -> Result<impl Iterator<Item = Result<T, ScanError>> + use<T>, ScanError> {
        let mut state = self.state.lock();
        (state.buffer_bytes, state.record_count) = (0, 0);
        let mut buffer = std::mem::take(&mut state.buffer);
        buffer.sort_unstable();
        let runs = state.runs_by_level.drain(..).flatten().collect();
        let merger = RunMerger::open(buffer, runs).map_err(describe_file_error(&self.directory))?;
        let directory = self.directory.clone();
        Ok(merger.map(move |result| result.map_err(describe_file_error(&directory))))
    }
}

/// Each block follows its length. The length 0 ends the run.
fn write_run<T: Record>(directory: &Path, records: impl Iterator<Item = io::Result<T>>) -> io::Result<File> {
    let (mut file, mut records) = (tempfile::tempfile_in(directory)?, records.peekable());
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    compressor.include_checksum(true)?;
    while records.peek().is_some() {
        let block = take_batch(&mut records, BLOCK_BYTES, |_, _| true)?;
        let bytes = compressor.compress(&postcard::to_vec(&block).map_err(io::Error::other)?)?;
        file.write_all(&[&bytes.len().to_ne_bytes()[..], &bytes].concat())?;
    }
    file.write_all(&0usize.to_ne_bytes())?;
    file.rewind()?;
    Ok(file)
}

/// Takes records until they have `max_bytes`, or until `is_in_batch` is false for the first and the next one.
pub fn take_batch<T: Record, E>(
    records: &mut std::iter::Peekable<impl Iterator<Item = Result<T, E>>>,
    max_bytes: usize,
    is_in_batch: impl Fn(&T, &T) -> bool,
) -> Result<Vec<T>, E> {
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    while let Some(result) = records.next_if(|result| match (batch.first(), result) {
        (Some(first), Ok(next)) => batch_bytes < max_bytes && is_in_batch(first, next),
        _ => true,
    }) {
        let record = result?;
        batch_bytes += record.memory_bytes();
        batch.push(record);
    }
    Ok(batch)
}

struct RunReader<T> {
    block: std::vec::IntoIter<T>,
    /// `None` after the last block.
    file: Option<File>,
}

impl<T: Record> RunReader<T> {
    fn read_record(&mut self) -> io::Result<Option<T>> {
        if self.block.len() == 0
            && let Some(mut file) = self.file.take()
        {
            let mut length_bytes = [0; size_of::<usize>()];
            file.read_exact(&mut length_bytes)?;
            let mut compressed_bytes = vec![0; usize::from_ne_bytes(length_bytes)];
            if !compressed_bytes.is_empty() {
                file.read_exact(&mut compressed_bytes)?;
                let bytes = zstd::decode_all(&compressed_bytes[..])?;
                self.block = postcard::from_bytes::<Vec<T>>(&bytes).map_err(io::Error::other)?.into_iter();
                self.file = Some(file);
            }
        }
        Ok(self.block.next())
    }
}

struct RunMerger<T> {
    readers: Vec<RunReader<T>>,
    /// The next record of each reader, and its index.
    heads: BinaryHeap<Reverse<(T, usize)>>,
}

impl<T: Record> RunMerger<T> {
    fn open(sorted_records: Vec<T>, runs: Vec<File>) -> io::Result<Self> {
        let mut readers = vec![RunReader { block: sorted_records.into_iter(), file: None }];
        readers
            .extend(runs.into_iter().map(|file| RunReader { block: Default::default(), file: Some(file) }));
        let mut merger = Self { readers, heads: BinaryHeap::new() };
        (0..merger.readers.len()).try_for_each(|reader_index| merger.push_head(reader_index))?;
        Ok(merger)
    }

    fn push_head(&mut self, reader_index: usize) -> io::Result<()> {
        let record = self.readers[reader_index].read_record()?;
        self.heads.extend(record.map(|record| Reverse((record, reader_index))));
        Ok(())
    }
}

impl<T: Record> Iterator for RunMerger<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<Self::Item> {
        let Reverse((record, reader_index)) = self.heads.pop()?;
        Some(self.push_head(reader_index).map(|()| record))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    impl Record for u32 {
        fn heap_bytes(&self) -> usize {
            0
        }
    }

    #[test]
    fn records_are_sorted_through_two_levels_of_runs() {
        let table = SortedTable::new(&ScanOptions { buffer_size_bytes: 1000, ..ScanOptions::default() });
        let mut random = SmallRng::seed_from_u64(1);
        let mut expected = Vec::from_iter((0..100_000).map(|_| random.random_range(0..50_000u32)));
        expected.chunks(100).for_each(|records| table.insert_records(records.to_vec()).unwrap());
        assert_eq!(Vec::from_iter(table.state.lock().runs_by_level.iter().map(Vec::len)), [77, 2]);
        assert_eq!((table.record_count(), table.state.lock().buffer.len()), (100_000, 100));
        expected.sort();
        assert_eq!(Vec::from_iter(table.take_records().unwrap().map(Result::unwrap)), expected);
        assert_eq!(table.take_records().unwrap().count(), 0);
    }
}
