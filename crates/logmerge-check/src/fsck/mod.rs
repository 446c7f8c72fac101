//! Checks one view of a running cluster, and changes nothing.
//!
//! 1. The leader holds a view of the roots and the ledger, and the stores keep its blocks (`logmerge_scan`).
//! 2. Tasks walk all trees in disjoint key ranges (`scan`, `tree_walker`) and merge their items. They check what is
//!    local to an inode group (`namespace`), mark the referenced blocks (`ownership`), and add the references
//!    between groups to hash sums (`references`).
//! 3. If sums differ, a second scan names the inodes behind them.
//! 4. Parent pointers are followed to find directory cycles (`cycles`), and the sums over the inodes are compared with
//!    the usage table (`usage`).
//! 5. The blocks of each snapshot are checked, except those that it shares with a newer tree (`snapshots`).
//! 6. Each store lists the blocks that it holds (`replicas`).
//!
//! Memory grows with the ledger and the unmerged trees, as a server's does, and not with the main tree's items.

mod cycles;
mod lost_nodes;
mod namespace;
mod ownership;
mod references;
mod replicas;
mod report;
mod scan;
mod snapshots;
#[cfg(test)]
mod tests;
mod tree_walker;
mod usage;

use std::num::NonZeroUsize;

use logmerge_format::BlockError;
use logmerge_rpc::messages::{HeldViewRoots, SnapshotTree};
use logmerge_rpc::{RpcError, Transport};
use logmerge_scan::{HeldViewError, run_on_held_view};

pub use self::lost_nodes::{LostMetadata, find_lost_metadata};
pub use self::report::{FsckReport, FsckTotals, InodeLinks, Problem, ProblemKind, SnapshotReport};
use self::scan::Checker;

#[derive(Clone, Copy, Debug)]
pub struct FsckOptions {
    /// The number of key ranges that are scanned at once.
    pub concurrency: NonZeroUsize,
    /// Also read every data block and compare it with the checksum in its extent.
    pub read_data: bool,
}

impl Default for FsckOptions {
    fn default() -> Self {
        Self { concurrency: const { NonZeroUsize::new(8).unwrap() }, read_data: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FsckProgress {
    /// 1, or 2 during the scan that names the inodes with wrong references.
    pub pass_number: u32,
    /// Counts the items of all trees, superseded versions and delete markers included.
    pub checked_items: u64,
    pub total_items: u64,
}

pub type ProgressCallback<'a> = &'a (dyn Fn(FsckProgress) + Sync);

/// An error that left the check without a result.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum FsckError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error("unexpected response from the leader")]
    UnexpectedResponse,
    #[error(
        "some tree nodes were unreadable, but are not lost; repeat the command when every store answers (node_count={node_count})"
    )]
    IncompleteScan { node_count: usize },
    #[error("no such snapshot (name={0:?})")]
    NoSuchSnapshot(String),
    #[error("the snapshot is pending; repeat the command when it has been merged (name={0:?})")]
    PendingSnapshot(String),
    #[error(transparent)]
    HeldView(#[from] HeldViewError),
}

/// Checks the cluster. `transport` needs an administrator's credentials. Restarts if the view is lost.
pub async fn check_cluster(
    transport: Transport,
    options: &FsckOptions,
    report_progress: ProgressCallback<'_>,
) -> Result<FsckReport, FsckError> {
    run_on_held_view(&transport, |view, roots| async move {
        let (segments, retained_segments) = view.read_segments(&roots).await?;
        let checker = Checker::new(roots, segments, retained_segments, view.create_block_reader(), *options);
        let totals = checker.check_trees(report_progress).await;
        if let Err(error) = replicas::check_replicas(&checker, &view.block_client, view.lease).await {
            return Ok(Err(error.into()));
        }
        let report = checker.problems.create_report(totals);
        if !report.is_clean() {
            view.renew_view().await?;
        }
        Ok(Ok(report))
    })
    .await?
}

/// Checks every item of one snapshot, as [`check_cluster`] does those of the file system. It checks no leaks, usage or replicas.
pub async fn check_snapshot(
    transport: Transport,
    name: &str,
    options: &FsckOptions,
    report_progress: ProgressCallback<'_>,
) -> Result<FsckReport, FsckError> {
    run_on_held_view(&transport, |view, roots| async move {
        let Some(snapshot) = roots.snapshots.iter().find(|snapshot| snapshot.name == name) else {
            return Ok(Err(FsckError::NoSuchSnapshot(name.to_owned())));
        };
        let SnapshotTree::Merged(main_root) = snapshot.tree else {
            return Ok(Err(FsckError::PendingSnapshot(name.to_owned())));
        };
        let (mut segments, retained_segments) = view.read_segments(&roots).await?;
        segments.extend(retained_segments);
        let snapshot_roots = HeldViewRoots { main_root, ..HeldViewRoots::default() };
        let checker =
            Checker::new(snapshot_roots, segments, Vec::new(), view.create_block_reader(), *options);
        snapshots::report_discarded_metadata(snapshot, &checker.problems);
        let totals = checker.check_items(report_progress).await;
        let report = checker.problems.create_report(totals);
        if !report.is_clean() {
            view.renew_view().await?;
        }
        Ok(Ok(report))
    })
    .await?
}
