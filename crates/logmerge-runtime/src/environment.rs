//! A node's clock, network and source of randomness.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{ClusterVersion, Executor, Metrics, Settings};

pub trait Clock: Send + Sync {
    /// Time since an arbitrary origin, including time spent suspended (`CLOCK_BOOTTIME`). Leases use it.
    fn get_monotonic_time(&self) -> Duration;
    /// Nanoseconds since the Unix epoch. May jump in either direction.
    fn get_wall_time_nanos(&self) -> u64;
}

pub trait Random: Send + Sync {
    fn generate_u64(&self) -> u64;
}

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {
    /// Makes the current runtime poll the socket, instead of the one that created it.
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[async_trait]
pub trait StreamListener: Send {
    /// Returns the stream and the address of its peer. Cancellation loses no connection.
    async fn accept(&mut self) -> io::Result<(Box<dyn ByteStream>, String)>;

    /// The process's limit on open files and connections.
    fn get_descriptor_limit(&self) -> usize {
        usize::MAX
    }
}

/// Addresses are `host:port`.
#[async_trait]
pub trait Network: Send + Sync {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>>;
    async fn listen(&self, address: &str) -> io::Result<Box<dyn StreamListener>>;
}

#[derive(Clone)]
pub struct Environment {
    pub clock: Arc<dyn Clock>,
    pub executor: Executor,
    pub network: Arc<dyn Network>,
    pub random: Arc<dyn Random>,
    pub metrics: Arc<Metrics>,
    pub settings: Arc<Settings>,
    pub cluster_version: Arc<ClusterVersion>,
}
