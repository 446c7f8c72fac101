//! Fails the client when one of its tasks panics, or the cluster has a version that it does not support. Its calls would
//! otherwise wait forever.
//!
//! After a panic an invariant is broken, so nothing more is committed or replayed. The cluster sees a crash, and fences the client.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::shared::Shared;

pub(super) struct Supervisor {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
    /// Cancelled by the first failure.
    failure: CancellationToken,
}

impl Supervisor {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, tasks: JoinSet::new(), failure: CancellationToken::new() }
    }

    pub fn spawn_task(&mut self, task_name: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        let (shared, failure) = (self.shared.clone(), self.failure.clone());
        let task = shared.transport.environment().executor.with_inline_writes(task);
        self.tasks.spawn(async move {
            let result = tokio::select! {
                biased;
                () = failure.cancelled() => return,
                result = AssertUnwindSafe(task).catch_unwind() => result,
            };
            if result.is_err() {
                tracing::error!(
                    task_name,
                    "a task of the client panicked; its calls fail and its uncommitted changes are lost"
                );
                failure.cancel();
                shared.state.lock().fail_client();
            }
        });
    }

    pub fn watch_cluster_version(&mut self) {
        let (shared, failure) = (self.shared.clone(), self.failure.clone());
        self.spawn_task("cluster_version", async move {
            let reason = shared.transport.environment().cluster_version.wait_until_unsupported().await;
            tracing::error!(
                reason,
                "the client cannot rejoin; its calls fail and its uncommitted changes are lost"
            );
            failure.cancel();
            shared.state.lock().fail_client();
        });
    }

    /// Dropping the result stops the tasks.
    pub fn into_tasks(self) -> JoinSet<()> {
        self.tasks
    }
}
