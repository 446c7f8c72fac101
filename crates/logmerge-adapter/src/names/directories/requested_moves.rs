//! Keeps path walks from finding the old name of a directory after another node has renamed it.
//!
//! The LOOKUP of that name must confirm it if the directory has submounts (see `submounts`), and `mkdir` and an `O_PATH` open send no
//! later request. Before Linux 6.14, that LOOKUP even has the new name if the dentry moves while it is queued. But a walk first checks
//! the parent's permissions, under no kernel lock. That GETATTR waits until the dentry has moved.

use std::sync::Arc;
use std::time::Instant;

use logmerge_fs::InodeNumber;
use logmerge_runtime::HashMap;
use parking_lot::Mutex;

use super::KernelDirectories;
use super::move_retries::wait_until;
use super::moved_directories::insert_transient;
use crate::port::{KernelPath, Location, Port};

/// No event reports that a move was aborted. A rename can wait for 1.1 leases for a dead node.
const REQUEST_TTL_LEASES: u32 = 3;

struct RequestedMove {
    /// Of the dentry, before the next move.
    location: Location,
    /// Of the last request or notification.
    time: Instant,
    /// The requests without a notification.
    request_count: u32,
}

#[derive(Default)]
pub struct RequestedMoves(Mutex<HashMap<InodeNumber, RequestedMove>>);

/// Whether the thread, which is waiting for a GETATTR reply, may be in a path walk. Any other caller may
/// hold a kernel lock that the move needs, and then delays it until the timeout.
async fn may_be_walking_path(port: &dyn Port, thread_id: u32) -> bool {
    let stack = port.wait_for_request_stack(thread_id).await;
    stack.is_none_or(|stack| stack.is_in(KernelPath::PathWalk))
}

impl KernelDirectories {
    /// Call it before another node may move `directory`.
    pub fn record_move_request(&self, directory: InodeNumber) {
        let Some(location) = self.locations.get_location(directory) else { return };
        let moves = &mut self.requested_moves.0.lock();
        // During an update, the table of dentries is ahead of the kernel.
        let (location, request_count) = match moves.remove(&directory) {
            Some(earlier) => (earlier.location, earlier.request_count + 1),
            None => (location, 1),
        };
        self.insert_move_request(moves, directory, location, request_count);
    }

    fn insert_move_request(
        &self,
        moves: &mut HashMap<InodeNumber, RequestedMove>,
        directory: InodeNumber,
        location: Location,
        request_count: u32,
    ) {
        self.ttls.invalidate_attributes(location.0);
        insert_transient(moves, directory, RequestedMove { location, time: Instant::now(), request_count });
    }

    /// Whether each walk through `parent` must send a GETATTR.
    pub fn has_moving_child(&self, parent: InodeNumber) -> bool {
        self.requested_moves.0.lock().values().any(|request| request.location.0 == parent)
    }

    /// Call it when the dentry of `directory` has followed a move.
    pub fn finish_move_request(&self, directory: InodeNumber) {
        let (location, moves) = (self.locations.get_location(directory), &mut self.requested_moves.0.lock());
        if let Some(RequestedMove { request_count: count @ 2.., .. }) = moves.remove(&directory)
            && let Some(location) = location
        {
            self.insert_move_request(moves, directory, location, count - 1);
        }
    }

    /// Call it in a GETATTR of `parent`.
    pub async fn wait_for_moved_children(self: &Arc<Self>, thread_id: u32, parent: InodeNumber) {
        let ttl = self.file_system.environment().settings.lease * REQUEST_TTL_LEASES;
        let children = {
            let moves = &mut self.requested_moves.0.lock();
            moves.retain(|_, request| request.time.elapsed() < ttl);
            let children = moves.iter().filter(|(_, request)| request.location.0 == parent);
            Vec::from_iter(children.map(|(directory, request)| (*directory, request.location.clone())))
        };
        for (directory, location) in children {
            Box::pin(self.wait_for_moved_child(thread_id, directory, location)).await;
        }
    }

    async fn wait_for_moved_child(
        self: &Arc<Self>,
        thread_id: u32,
        directory: InodeNumber,
        location: Location,
    ) {
        if self.port.is_own_thread(thread_id)
            || self.locations.is_move_thread(thread_id)
            || self.file_system.lookup_inode(location.0, &location.1).await == Ok(directory)
            || !may_be_walking_path(&*self.port, thread_id).await
        {
            return;
        }
        let moves = &self.requested_moves.0;
        // No notification follows a move that has failed because this node has renamed or removed the directory.
        let has_left_otherwise = || {
            self.locations.get_location(directory).as_ref() != Some(&location)
                && !self.has_path_update()
                && self.locations.list_splicing_threads(directory).is_empty()
        };
        let has_moved = || {
            moves.lock().get(&directory).is_none_or(|request| request.location != location)
                || has_left_otherwise()
        };
        if !has_moved() && self.is_linked(directory).await {
            let timeout = self.file_system.environment().settings.lease / 8;
            let _ = tokio::time::timeout(timeout, wait_until(has_moved)).await;
        }
        moves.lock().retain(|other, request| *other != directory || request.location != location);
    }
}
