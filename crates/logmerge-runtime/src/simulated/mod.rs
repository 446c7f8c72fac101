//! Seeded, in-memory implementations of the runtime's traits, with fault injection.
#![allow(unused)]
use crate::*;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// Clones share one disk.
#[derive(Clone)]
pub struct SimulatedDisk;
/// The durable contents of a disk. The default is an empty disk.
#[derive(Clone, Default)]
pub struct DiskSnapshot;
impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        todo!()
    }
    /// Keeps a random subset of the unsynced sectors. Files that were open fail from now on.
    pub fn lose_power(&self) {
        todo!()
    }
    pub fn take_snapshot(&self) -> DiskSnapshot {
        todo!()
    }
    pub fn restore_snapshot(&self, snapshot: &DiskSnapshot) {
        todo!()
    }
    pub fn corrupt_byte(&self, name: &str, offset: u64) -> io::Result<()> {
        todo!()
    }
    /// After `success_count` more operations, fails the next `failure_count` with an I/O error.
    pub fn inject_errors(&self, success_count: u64, failure_count: u64) {
        todo!()
    }
    /// Writes that would allocate more than `capacity_bytes` in total fail with `StorageFull`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        todo!()
    }
    pub fn get_sync_count(&self) -> u64 {
        todo!()
    }
}
impl Disk for SimulatedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        todo!()
    }
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        todo!()
    }
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        todo!()
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        todo!()
    }
    fn list_files(&self) -> io::Result<Vec<String>> {
        todo!()
    }
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        todo!()
    }
}

/// Clones share one network. An address is `host:port`.
#[derive(Clone)]
pub struct SimulatedNetwork;
impl SimulatedNetwork {
    pub fn new(seed: u64) -> Self {
        todo!()
    }
    /// Returns the environment of a process on `host`.
    pub fn create_environment(&self, host: &str, settings: Settings) -> Environment {
        todo!()
    }
    pub fn get_clock(&self, host: &str) -> Arc<SimulatedClock> {
        todo!()
    }
    /// One-way delay. The default is zero.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        todo!()
    }
    pub fn partition_hosts(&self, first_host: &str, second_host: &str) {
        todo!()
    }
    pub fn partition_one_way(&self, source_host: &str, destination_host: &str) {
        todo!()
    }
    pub fn isolate_host(&self, host: &str) {
        todo!()
    }
    pub fn heal_partitions(&self) {
        todo!()
    }
    pub fn reset_connections(&self, host: &str) {
        todo!()
    }
}
pub struct SimulatedClock;
impl SimulatedClock {
    pub fn jump_wall_time(&self, offset_nanos: i64) {
        todo!()
    }
}
pub struct SeededRandom;
impl SeededRandom {
    pub fn new(seed: u64) -> Self {
        todo!()
    }
}
impl Random for SeededRandom {
    fn generate_u64(&self) -> u64 {
        todo!()
    }
}
