//! Merge planner, windowed merge, splice and worker.

/// Stops when dropped.
pub struct Worker;
impl Worker {
    pub fn start(_transport: logmerge_rpc::Transport, _name: impl Into<String>) -> Self {
        Self
    }
}
