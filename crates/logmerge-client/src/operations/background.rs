//! Marks the operations that no call waits for, so that their lock requests do not get a silent holder fenced.

tokio::task_local! {
    static BACKGROUND_SCOPE: ();
}

/// Runs `work`, whose lock requests start no deadline for the holders, unless a change lacks space. So it can wait 18 leases for
/// a dead client, and no call may wait for it. Tasks that it spawns do not inherit this.
pub async fn run_in_background<T>(work: impl Future<Output = T>) -> T {
    BACKGROUND_SCOPE.scope((), work).await
}

pub(crate) fn is_in_background() -> bool {
    BACKGROUND_SCOPE.try_with(|()| ()).is_ok()
}
