//! Runs operations through library clients.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use logmerge_fs::{
    AttributeChanges, Attributes, Error, File, FileSystem, FileType, InodeNumber, MAX_ATOMIC_BYTES, Result,
    TimeChange, Timestamp, WriteMode, WritePosition, XattrMode,
};

use crate::Target;
use crate::operation::*;

pub struct LibraryTarget {
    clients: Vec<FileSystem>,
    root: PathBuf,
    files: BTreeMap<usize, (FileSystem, File)>,
}

fn to_status(attributes: Attributes) -> Output {
    let Attributes { file_type, permissions, link_count, size_bytes, mtime, .. } = attributes;
    Output::Status(Status::new(file_type, permissions, link_count.into(), size_bytes, mtime.seconds))
}

impl LibraryTarget {
    /// `root` is the path of the directory that the model describes.
    pub fn new(clients: Vec<FileSystem>, root: impl Into<PathBuf>) -> Self {
        Self { clients, root: root.into(), files: BTreeMap::new() }
    }

    fn get_file(&self, handle: usize) -> Result<&(FileSystem, File)> {
        self.files.get(&handle).ok_or(Error::from_errno(libc::EBADF))
    }

    async fn resolve_parent<'a>(
        &self,
        client: &FileSystem,
        path: &'a Path,
    ) -> Result<(InodeNumber, &'a OsStr)> {
        Ok((client.resolve_parent(&self.root.join(path)).await?.0, path.file_name().unwrap_or_default()))
    }

    /// Does not follow a symlink in the last component.
    async fn resolve_inode(&self, client: &FileSystem, path: &Path) -> Result<InodeNumber> {
        let (parent, name) = self.resolve_parent(client, path).await?;
        client.lookup_inode(parent, name).await
    }

    async fn run_operation(&mut self, client: &FileSystem, operation: &Operation) -> Result<Output> {
        match operation {
            Operation::Create(path, handle) => {
                let (parent, name) = self.resolve_parent(client, path).await?;
                self.files.insert(
                    *handle,
                    (client.clone(), client.create(parent, name, INITIAL_PERMISSIONS).await?.0),
                );
            }
            Operation::Open(path, handle) => {
                self.files.insert(*handle, (client.clone(), client.open_path(self.root.join(path)).await?));
            }
            Operation::CreateUnnamed(path, handle) => {
                let parent = client.resolve_path(self.root.join(path)).await?;
                self.files.insert(
                    *handle,
                    (client.clone(), client.create_unnamed(parent, INITIAL_PERMISSIONS).await?.0),
                );
            }
            Operation::Close(handle) => _ = self.files.remove(handle),
            Operation::OnFile(handle, operation) => {
                let (client, file) = self.get_file(*handle)?;
                return run_file_operation(client, file, operation).await;
            }
            Operation::LinkOpenFile(handle, path) => {
                let (client, file) = self.get_file(*handle)?;
                let (parent, name) = self.resolve_parent(client, path).await?;
                client.link(file.inode(), parent, name).await?;
            }
            Operation::Mkdir(path) => {
                let (parent, name) = self.resolve_parent(client, path).await?;
                client.mkdir(parent, name, INITIAL_PERMISSIONS).await?;
            }
            Operation::Mkfifo(path) => {
                let (parent, name) = self.resolve_parent(client, path).await?;
                client.mknod(parent, name, FileType::Fifo, 0, INITIAL_PERMISSIONS).await?;
            }
            Operation::Symlink { path, target } => {
                let (parent, name) = self.resolve_parent(client, path).await?;
                client.symlink(parent, name, target, None).await?;
            }
            Operation::Link { from, to } => {
                let inode = self.resolve_inode(client, from).await?;
                let (parent, name) = self.resolve_parent(client, to).await?;
                client.link(inode, parent, name).await?;
            }
            Operation::Rename { from, to, mode } => {
                let (parent, name) = self.resolve_parent(client, from).await?;
                let (new_parent, new_name) = self.resolve_parent(client, to).await?;
                client.rename(parent, name, new_parent, new_name, *mode).await?;
            }
            Operation::Unlink(path) => client.remove_file(self.root.join(path)).await?,
            Operation::Rmdir(path) => client.remove_dir(self.root.join(path)).await?,
            Operation::Stat(path) => {
                let (parent, name) = self.resolve_parent(client, path).await?;
                return client.lookup(parent, name).await.map(to_status);
            }
            Operation::ReadLink(path) => {
                return client.read_link(self.resolve_inode(client, path).await?).await.map(Output::Target);
            }
            Operation::List(path) => {
                let entries = client.read_dir(self.root.join(path)).await?.into_iter();
                return Ok(Output::Entries(entries.map(|entry| (entry.name, entry.file_type)).collect()));
            }
            Operation::Chmod(path, permissions) => {
                let changes = AttributeChanges { permissions: Some(*permissions), ..Default::default() };
                client.set_attributes(self.resolve_inode(client, path).await?, changes).await?;
            }
            Operation::SetXattr(path, name, value) => {
                let inode = self.resolve_inode(client, path).await?;
                client.set_xattr(inode, name, &value.0, XattrMode::CreateOrReplace).await?;
            }
            Operation::GetXattr(path, name) => {
                let value = client.get_xattr(self.resolve_inode(client, path).await?, name).await?;
                return Ok(Output::Contents(Contents(value.into())));
            }
            Operation::RemoveXattr(path, name) => {
                client.remove_xattr(self.resolve_inode(client, path).await?, name).await?;
            }
            Operation::ListXattrs(path) => {
                return client
                    .list_xattrs(self.resolve_inode(client, path).await?)
                    .await
                    .map(Output::XattrNames);
            }
        }
        Ok(Output::Done)
    }
}

async fn run_file_operation(client: &FileSystem, file: &File, operation: &FileOperation) -> Result<Output> {
    match *operation {
        FileOperation::Read { offset, length } => {
            return Ok(Output::Contents(Contents(file.read_at(offset, length).await?.into())));
        }
        FileOperation::Write { offset, ref contents } => file.write_at(offset, &contents.0).await?,
        // Half of the appends are those of a mount, which returns no offset.
        FileOperation::Append(Contents(ref bytes))
            if bytes.len() <= MAX_ATOMIC_BYTES && bytes.len() % 2 == 0 =>
        {
            file.write_bytes(bytes.clone().into(), WriteMode::Append(WritePosition::End), false).await?;
        }
        FileOperation::Append(ref contents) => _ = file.append(&contents.0).await?,
        FileOperation::Truncate { size_bytes } => _ = file.set_size(size_bytes).await?,
        FileOperation::PunchHole { offset, length } => file.punch_hole(offset, length).await?,
        FileOperation::SetMtime { seconds } => {
            let mtime = Some(TimeChange::At(Timestamp { seconds, nanoseconds: 0 }));
            file.set_attributes(AttributeChanges { mtime, ..Default::default() }).await?;
        }
        FileOperation::Stat => return client.get_attributes(file.inode()).await.map(to_status),
        FileOperation::Sync => _ = file.sync().await?,
    }
    Ok(Output::Done)
}

impl Target for LibraryTarget {
    fn client_count(&self) -> usize {
        self.clients.len()
    }

    async fn apply_operation(&mut self, client_index: usize, operation: &Operation) -> Outcome {
        self.run_operation(&self.clients[client_index].clone(), operation)
            .await
            .map_err(|error| error.errno())
    }
}
