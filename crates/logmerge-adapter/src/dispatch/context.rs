//! The state and the sender of one request.

use std::ops::Deref;
use std::sync::Arc;

use logmerge_fs::{Caller, FileSystem};

use super::state::MountState;
use crate::port::RequestId;

/// What one request works with.
pub struct Context {
    state: Arc<MountState>,
    /// Acts for the thread that sent the request.
    pub caller: FileSystem,
    pub request_id: RequestId,
}

impl Deref for Context {
    type Target = MountState;

    fn deref(&self) -> &MountState {
        &self.state
    }
}

impl Context {
    pub fn new(state: &Arc<MountState>, caller: Caller, request_id: RequestId) -> Self {
        Self { state: state.clone(), caller: state.file_system.with_caller(caller), request_id }
    }

    pub fn thread_id(&self) -> u32 {
        self.caller.caller().id
    }

    /// Whether the caller's process has requested an `fcntl` lock on a file that it has not closed since.
    pub fn is_posix_lock_user(&self) -> bool {
        let process_ids = self.file_system.list_posix_lock_requesters();
        !process_ids.is_empty() && process_ids.contains(&self.files.get_mapper_id(&self.caller).0)
    }
}
