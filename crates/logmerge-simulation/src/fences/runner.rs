//! Runs and records one client's calls on the tree of an episode.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::time::Duration;

use logmerge_fs::{Caller, FileSystem, FileType};
use logmerge_model::{LibraryTarget, Operation, Output, Target};
use tokio::time::timeout;

use super::UIDS;
use super::oracle::Call;
use super::programs::create_read;
use crate::LEASE;

pub(super) struct Runner {
    target: LibraryTarget,
    /// In the order of [`UIDS`].
    pub callers: Vec<FileSystem>,
}

impl Runner {
    pub fn new(client: &FileSystem, directory: &Path) -> Self {
        let callers = Vec::from(UIDS.map(|uid| client.with_caller(Caller { id: uid, uid })));
        Self { target: LibraryTarget::new(callers.clone(), directory.join("tree")), callers }
    }

    pub async fn run_call(&mut self, caller_index: usize, operation: Operation, limit: Duration) -> Call {
        let outcome = timeout(limit, self.target.apply_operation(caller_index, &operation)).await.ok();
        tracing::debug!(caller_index, ?operation, ?outcome);
        Call { uid: UIDS[caller_index], operation, outcome }
    }

    pub async fn finish_call(&mut self, caller_index: usize, operation: Operation) -> Call {
        let call = self.run_call(caller_index, operation, LEASE * 10).await;
        assert!(call.outcome.is_some(), "a call is stuck (call={call:?})");
        call
    }

    pub async fn read_tree(&mut self, calls: &mut Vec<Call>) {
        const HANDLE: usize = usize::MAX;
        let mut operations = VecDeque::from([Operation::List(PathBuf::new())]);
        while let Some(operation) = operations.pop_front() {
            let call = self.finish_call(0, operation).await;
            match (&call.operation, &call.outcome) {
                (Operation::List(directory), Some(Ok(Output::Entries(entries)))) => {
                    for (name, file_type) in entries {
                        let path = directory.join(name);
                        operations
                            .extend([Operation::Stat(path.clone()), Operation::ListXattrs(path.clone())]);
                        match file_type {
                            FileType::Directory => operations.push_back(Operation::List(path)),
                            _ => operations.extend([Operation::Open(path, HANDLE), create_read(HANDLE)]),
                        }
                    }
                }
                (Operation::ListXattrs(path), Some(Ok(Output::XattrNames(names)))) => {
                    operations
                        .extend(names.iter().map(|name| Operation::GetXattr(path.clone(), name.clone())));
                }
                _ => {}
            }
            calls.push(call);
        }
    }
}
