//! Compares every kind of file operation with the reference model, one operation at a time on alternating clients.
//!
//! The model cannot tell which changes a fence discarded. After a mismatch that a fence explains, or `ENOSPC`, a
//! new model starts in a new directory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::{join_all, try_join_all};
use logmerge_fs::{FileSystem, Options};
use logmerge_model::{LibraryTarget, ModelRun};
use logmerge_rpc::Transport;
use rand::prelude::*;
use tokio::time::sleep;

use crate::clients::resume_after_rejoin;
use crate::{History, LEASE, Random};

pub(crate) async fn run_models(
    transport: Transport,
    name: String,
    history: History,
    mut random: Random,
    is_stopped: Arc<AtomicBool>,
) {
    let options = Options { name, wait_for_admission: true, ..Options::default() };
    let connect = |_| FileSystem::connect(transport.clone(), options.clone());
    let clients = try_join_all((0..2).map(connect)).await.expect("connect");
    let count_fences = || clients.iter().map(FileSystem::fence_count).sum::<u64>();
    while !is_stopped.load(Ordering::Relaxed) {
        let seed = random.random();
        let fence_count: u64 = join_all(clients.iter().map(resume_after_rejoin)).await.into_iter().sum();
        let directory = format!("/model-{seed:x}");
        let mut was_space_short = history.watch_for_shortage();
        if let Err(error) = clients[0].create_dir(&directory).await {
            if error.errno() == libc::EIO && count_fences() > fence_count {
                continue;
            }
            assert!(
                error.errno() == libc::ENOSPC && was_space_short(),
                "create the model's directory: {error}"
            );
            break;
        }
        let (mut run, mut target) = (ModelRun::new(seed), LibraryTarget::new(clients.to_vec(), directory));
        let result = async {
            while !is_stopped.load(Ordering::Relaxed) {
                was_space_short = history.watch_for_shortage();
                run.run_steps(&mut target, random.random_range(1..12)).await?;
                sleep(LEASE / random.random_range(2..10)).await;
            }
            run.verify_tree(&mut target).await
        };
        let Err(mismatch) = result.await else { break };
        if mismatch.actual.as_ref().is_err_and(|errno| *errno == libc::ENOSPC) {
            assert!(was_space_short(), "ENOSPC although space is free: {mismatch:?}");
        } else {
            // A client with uncommitted changes has learned of its fence when its commit returns.
            join_all(clients.iter().map(FileSystem::commit)).await;
            sleep(LEASE / 100).await;
            assert!(count_fences() > fence_count, "result differs from the model: {mismatch:?}");
        }
    }
    join_all(clients.iter().map(FileSystem::close)).await;
}
