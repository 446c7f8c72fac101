//! Runs the workload on a library client.

use std::path::PathBuf;
use std::time::Duration;

use async_trait::async_trait;
use logmerge_fs::{AttributeChanges, Caller, FileSystem, RenameMode, WriteMode};

use super::{Backend, SystemResult, WritePosition};
use crate::history::ThreadId;

pub struct LibraryBackend {
    client: FileSystem,
    root: PathBuf,
}

impl LibraryBackend {
    /// `root` is a directory whose creation is committed.
    pub fn new(
        client: &FileSystem,
        root: impl Into<PathBuf>,
        ThreadId { thread_index, uid, .. }: ThreadId,
    ) -> Self {
        Self { client: client.with_caller(Caller { id: thread_index + 1, uid }), root: root.into() }
    }
}

async fn map_to_errno<T>(operation: impl Future<Output = logmerge_fs::Result<T>>) -> SystemResult<T> {
    operation
        .await
        .inspect_err(|error| tracing::trace!(%error, "workload call failed"))
        .map_err(|error| error.errno())
}

#[async_trait]
impl Backend for LibraryBackend {
    async fn write_file(&mut self, path: &str, contents: &[u8], position: WritePosition) -> SystemResult {
        let path = self.root.join(path);
        map_to_errno(async {
            let (parent, name) = self.client.resolve_parent(&path).await?;
            let file = self.client.open_or_create(parent, name, 0o600).await?.0;
            match position {
                WritePosition::Start => file.write_at(0, contents).await,
                WritePosition::End => {
                    let mode = WriteMode::Append(logmerge_fs::WritePosition::End);
                    file.write_bytes(contents.to_vec().into(), mode, false).await.map(drop)
                }
            }
        })
        .await
    }

    async fn read_file(&mut self, path: &str) -> SystemResult<Vec<u8>> {
        map_to_errno(self.client.read(self.root.join(path))).await
    }

    fn has_atomic_reads(&self) -> bool {
        true
    }

    async fn remove_file(&mut self, path: &str) -> SystemResult {
        map_to_errno(self.client.remove_file(self.root.join(path))).await
    }

    async fn rename_path(&mut self, path: &str, new_path: &str, mode: RenameMode) -> SystemResult {
        let (path, new_path) = (self.root.join(path), self.root.join(new_path));
        map_to_errno(async {
            let (parent, name) = self.client.resolve_parent(&path).await?;
            let (new_parent, new_name) = self.client.resolve_parent(&new_path).await?;
            self.client.rename(parent, name, new_parent, new_name, mode).await
        })
        .await
    }

    async fn create_directory(&mut self, path: &str, permissions: u32) -> SystemResult {
        let path = self.root.join(path);
        let (parent, name) = map_to_errno(self.client.resolve_parent(&path)).await?;
        map_to_errno(self.client.mkdir(parent, name, permissions)).await.map(drop)
    }

    async fn list_directory(&mut self, path: &str) -> SystemResult<Vec<String>> {
        let entries = map_to_errno(self.client.read_dir(self.root.join(path))).await?;
        Ok(entries.iter().map(|entry| entry.name.to_string_lossy().into_owned()).collect())
    }

    async fn remove_directory(&mut self, path: &str) -> SystemResult {
        map_to_errno(self.client.remove_dir(self.root.join(path))).await
    }

    async fn get_permissions(&mut self, path: &str) -> SystemResult<u32> {
        Ok(map_to_errno(self.client.metadata(self.root.join(path))).await?.permissions)
    }

    async fn set_permissions(&mut self, path: &str, permissions: u32) -> SystemResult {
        let inode = map_to_errno(self.client.resolve_path(self.root.join(path))).await?;
        let changes = AttributeChanges { permissions: Some(permissions), ..Default::default() };
        match map_to_errno(self.client.set_attributes(inode, changes)).await {
            // A call by inode number reports a deleted inode in this way.
            Err(libc::ESTALE) => Err(libc::ENOENT),
            result => result.map(drop),
        }
    }

    async fn commit_changes(&mut self) -> SystemResult {
        map_to_errno(self.client.sync()).await.map(drop)
    }

    async fn resume_changes(&mut self) -> SystemResult {
        self.client.resume();
        Ok(())
    }

    async fn sleep_for(&mut self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}
