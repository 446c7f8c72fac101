//! The leader's locks that order the renames of directories.

use std::sync::Arc;

use logmerge_format::InodeNumber;
use logmerge_rpc::messages::{ClientChangeMessage, MoveLockMode, RequestId};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::client::Shared;
use crate::stream::PendingRequest;
use crate::{Client, ClientError};

/// Dropping it releases the lock. The lock also ends with its stream, and after the leader's lease duration.
pub struct MoveLock {
    shared: Arc<Shared>,
    request_id: RequestId,
    mode: MoveLockMode,
    grant_time: Instant,
}

impl MoveLock {
    pub(crate) fn may_have_ended(&self) -> bool {
        self.grant_time.elapsed() > self.shared.settings().lease / 8
            || self
                .shared
                .state
                .lock()
                .stream
                .as_ref()
                .is_none_or(|stream| stream.opened_tick >= self.request_id)
    }

    pub fn permits_move(&self, directory: InodeNumber) -> bool {
        match self.mode {
            MoveLockMode::Move { directories, .. } => directories.contains(&directory),
            MoveLockMode::Retry => true,
        }
    }
}

impl Drop for MoveLock {
    fn drop(&mut self) {
        self.shared.state.lock().send(ClientChangeMessage::UnlockMoves { request_id: self.request_id });
    }
}

impl Client {
    /// Returns `None` if `mode` does not wait and the leader refuses it.
    pub async fn lock_moves(&self, mode: MoveLockMode) -> Result<Option<MoveLock>, ClientError> {
        loop {
            let mut request_id = 0;
            let sent = self.shared.wait_until(|state| {
                let (sender, receiver) = oneshot::channel();
                let create_message = |id| {
                    request_id = id;
                    ClientChangeMessage::LockMoves { request_id, mode }
                };
                state.send_request(PendingRequest::MoveLock(sender), create_message).map(|()| receiver)
            });
            let reply = sent.await?;
            let mut lock =
                MoveLock { shared: self.shared.clone(), request_id, mode, grant_time: Instant::now() };
            if let Ok(is_granted) = reply.await {
                lock.grant_time = Instant::now();
                return Ok(is_granted.then_some(lock));
            }
        }
    }
}
