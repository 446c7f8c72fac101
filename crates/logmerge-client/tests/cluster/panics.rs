//! A panic in one of the client's tasks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use logmerge_client::{ClientListener, TransactionStatus};
use tokio::time::timeout;

use super::locks::create_advisory_lock;
use super::*;

struct PanickingListener;

#[async_trait]
impl ClientListener for PanickingListener {
    async fn invalidate_inodes(&self, _: Vec<InodeNumber>, _: Option<LockMode>) {
        panic!("injected");
    }

    fn handle_fence(&self) {}

    async fn sweep_orphans(&self, _: logmerge_rpc::messages::SweepPermit) {}
}

/// `inject_panic` gets the client that is to fail, another client, and an inode with an uncommitted change by the first.
async fn assert_panic_fails_calls(inject_panic: impl AsyncFnOnce(&Client, &Client, InodeNumber)) {
    let (_cluster, [failing, other]) = start_cluster(Settings::default()).await;
    let inode = create_inode(&failing).await;
    let (key, lock) = (Key::for_inode(inode), create_advisory_lock(inode));
    assert_eq!(other.try_acquire_advisory_lock(lock).await, Ok(None));
    failing.commit().await.unwrap();
    let transaction = run_operation(&failing, |operation| {
        operation.open_inode(inode)?;
        operation.put(key.clone(), "uncommitted".into())?;
        Ok(operation.get_transaction())
    })
    .await;

    let calls = async {
        let lock_result = failing.acquire_advisory_lock(lock, std::future::pending());
        tokio::join!(lock_result, transaction.wait_for_commit(), inject_panic(&failing, &other, inode))
    };
    let results = timeout(OPERATION_TIMEOUT, calls).await.expect("the waiting calls hang");
    assert_eq!(results, (Err(ClientError::Closed), Err(ClientError::Fenced), ()));
    assert_eq!(transaction.get_status(), TransactionStatus::Lost);
    assert_eq!(
        try_operation(&failing, |operation| operation.get(&key, LockMode::Shared)).await,
        Err(ClientError::Closed)
    );
    assert_eq!(failing.commit().await, Err(ClientError::Closed));
    assert_eq!(failing.close().await, Err(ClientError::Closed));
    assert_eq!(get_item(&other, &key).await.unwrap(), "inode");
}

#[tokio::test(start_paused = true)]
async fn panic_of_the_session_task_under_the_state_lock_fails_the_calls() {
    assert_panic_fails_calls(async |failing, _, _| {
        // The first call is made by `set_lease_observer`, and the second by the next renewal.
        let was_called = AtomicBool::new(false);
        failing.set_lease_observer(Duration::ZERO, move |_| {
            assert!(!was_called.swap(true, Ordering::Relaxed), "injected")
        });
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn panic_of_the_listener_fails_the_calls_and_frees_the_locks() {
    assert_panic_fails_calls(async |failing, other, inode| {
        let listener: Arc<dyn ClientListener> = Arc::new(PanickingListener);
        failing.set_listener(Arc::downgrade(&listener));
        run_operation(failing, |operation| operation.lock_for_listener(inode, LockMode::Exclusive)).await;
        assert_eq!(get_item(other, &Key::for_inode(inode)).await.unwrap(), "inode");
    })
    .await;
}
