//! Reads the state of a voter or of a shard server through one interface.

use logmerge_raft::StateReader;
use logmerge_rpc::messages::RaftPosition;
use logmerge_state::{ClusterState, HostState, ShardServerState};

/// The methods are those of [`StateReader`].
#[derive(Clone)]
pub(crate) enum HostStateReader {
    Voter(StateReader<ClusterState>),
    ShardServer(StateReader<ShardServerState>),
}

macro_rules! with_reader {
    ($self:ident, $reader:ident => $call:expr) => {
        match $self {
            Self::Voter($reader) => $call,
            Self::ShardServer($reader) => $call,
        }
    };
}

impl HostStateReader {
    pub fn applied_index(&self) -> u64 {
        with_reader!(self, reader => reader.applied_index())
    }

    pub fn get_committed_position(&self) -> RaftPosition {
        with_reader!(self, reader => reader.get_committed_position())
    }

    pub async fn wait_for_index(&self, index: u64) {
        with_reader!(self, reader => reader.wait_for_index(index).await)
    }

    pub fn read<T>(&self, read: impl FnOnce(&dyn HostState) -> T) -> T {
        with_reader!(self, reader => reader.read(|state| read(state)))
    }

    pub async fn read_async<T: Send + 'static>(
        &self,
        read: impl FnOnce(&dyn HostState) -> T + Send + 'static,
    ) -> T {
        with_reader!(self, reader => reader.read_async(|state| read(state)).await)
    }

    pub async fn read_at<T: Send + 'static>(
        &self,
        index: u64,
        read: impl FnOnce(&dyn HostState) -> T + Send + 'static,
    ) -> T {
        with_reader!(self, reader => reader.read_at(index, |state| read(state)).await)
    }
}
