//! The reference file system. Where several errors apply, it returns the one that Linux does.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

use libc::{EBADF, EEXIST, EINVAL, EISDIR, ENODATA, ENOENT, ENOTDIR, ENOTEMPTY, EPERM};
use logmerge_fs::{FileType, RenameMode};

use crate::operation::*;

const ROOT_INDEX: usize = 0;

#[derive(Clone, PartialEq)]
pub(crate) struct Node {
    pub file_type: FileType,
    pub contents: Vec<u8>,
    permissions: u32,
    link_count: u64,
    mtime_seconds: i64,
    target: PathBuf,
    entries: BTreeMap<OsString, usize>,
    xattrs: BTreeMap<OsString, Contents>,
}

impl Node {
    fn new(file_type: FileType) -> Self {
        Self {
            file_type,
            contents: Vec::new(),
            permissions: if file_type == FileType::Symlink { 0o777 } else { INITIAL_PERMISSIONS },
            link_count: 1,
            mtime_seconds: BACKDATED_SECONDS_LIMIT,
            target: PathBuf::new(),
            entries: BTreeMap::new(),
            xattrs: BTreeMap::new(),
        }
    }

    fn is_directory(&self) -> bool {
        self.file_type == FileType::Directory
    }

    fn to_status(&self) -> Output {
        let size_bytes = (self.contents.len() + self.target.as_os_str().len()) as u64;
        Output::Status(Status::new(
            self.file_type,
            self.permissions,
            self.link_count,
            size_bytes,
            self.mtime_seconds,
        ))
    }

    fn clip_contents(&mut self, offset: u64, length: usize) -> &mut [u8] {
        let size_bytes = self.contents.len();
        &mut self.contents[size_bytes.min(offset as usize)..size_bytes.min(offset as usize + length)]
    }

    fn apply_operation(&mut self, operation: &FileOperation) -> Output {
        let mut mtime_seconds = BACKDATED_SECONDS_LIMIT;
        match *operation {
            FileOperation::Read { offset, length } => {
                return Output::Contents(Contents(self.clip_contents(offset, length).to_vec()));
            }
            FileOperation::Stat => return self.to_status(),
            FileOperation::Sync => return Output::Done,
            FileOperation::Write { offset, ref contents } => {
                self.contents.resize(self.contents.len().max(offset as usize + contents.0.len()), 0);
                self.clip_contents(offset, contents.0.len()).copy_from_slice(&contents.0);
            }
            FileOperation::Append(ref contents) => self.contents.extend(&contents.0),
            FileOperation::Truncate { size_bytes } => self.contents.resize(size_bytes as usize, 0),
            FileOperation::PunchHole { offset, length } => {
                self.clip_contents(offset, length as usize).fill(0)
            }
            FileOperation::SetMtime { seconds } => mtime_seconds = seconds,
        }
        self.mtime_seconds = mtime_seconds;
        Output::Done
    }
}

fn ensure(condition: bool, errno: i32) -> Result<(), i32> {
    condition.then_some(()).ok_or(errno)
}

#[derive(Clone, PartialEq)]
pub struct Model {
    nodes: Vec<Node>,
    /// The node index of each open file.
    handles: BTreeMap<usize, usize>,
}

impl Default for Model {
    fn default() -> Self {
        Self { nodes: vec![Node::new(FileType::Directory)], handles: BTreeMap::new() }
    }
}

impl Model {
    pub fn apply_operation(&mut self, operation: &Operation) -> Outcome {
        match operation {
            Operation::Create(path, handle) => {
                let index = self.create_node(path, Node::new(FileType::Regular))?;
                self.set_handle(*handle, Some(index));
            }
            Operation::Open(path, handle) => {
                let index = self.resolve_path(path)?;
                ensure(!self.nodes[index].is_directory(), EISDIR)?;
                self.set_handle(*handle, Some(index));
            }
            Operation::CreateUnnamed(path, handle) => {
                self.resolve_directory(path)?;
                self.nodes.push(Node { link_count: 0, ..Node::new(FileType::Regular) });
                self.set_handle(*handle, Some(self.nodes.len() - 1));
            }
            Operation::Close(handle) => self.set_handle(*handle, None),
            Operation::OnFile(handle, operation) => {
                return Ok(self.nodes[*self.handles.get(handle).ok_or(EBADF)?].apply_operation(operation));
            }
            Operation::LinkOpenFile(handle, path) => {
                self.add_link(*self.handles.get(handle).ok_or(EBADF)?, path)?
            }
            Operation::Mkdir(path) => _ = self.create_node(path, Node::new(FileType::Directory))?,
            Operation::Mkfifo(path) => _ = self.create_node(path, Node::new(FileType::Fifo))?,
            Operation::Symlink { path, target } => {
                self.create_node(path, Node { target: target.clone(), ..Node::new(FileType::Symlink) })?;
            }
            Operation::Link { from, to } => self.add_link(self.resolve_path(from)?, to)?,
            Operation::Rename { from, to, mode } => self.rename_entry(from, to, *mode)?,
            Operation::Unlink(path) => self.remove_entry(path, false)?,
            Operation::Rmdir(path) => self.remove_entry(path, true)?,
            Operation::Stat(path) => return Ok(self.get_node(path)?.to_status()),
            Operation::ReadLink(path) => {
                let node = self.get_node(path)?;
                ensure(node.file_type == FileType::Symlink, EINVAL)?;
                return Ok(Output::Target(node.target.clone()));
            }
            Operation::List(path) => {
                let entries = self.nodes[self.resolve_directory(path)?].entries.iter();
                let entries = entries.map(|(name, index)| (name.clone(), self.nodes[*index].file_type));
                return Ok(Output::Entries(entries.collect()));
            }
            Operation::Chmod(path, permissions) => self.get_node(path)?.permissions = *permissions,
            Operation::SetXattr(path, name, value) => {
                self.get_node(path)?.xattrs.insert(name.clone(), value.clone());
            }
            Operation::GetXattr(path, name) => {
                return self.get_node(path)?.xattrs.get(name).cloned().map(Output::Contents).ok_or(ENODATA);
            }
            Operation::RemoveXattr(path, name) => {
                _ = self.get_node(path)?.xattrs.remove(name).ok_or(ENODATA)?
            }
            Operation::ListXattrs(path) => {
                return Ok(Output::XattrNames(self.get_node(path)?.xattrs.keys().cloned().collect()));
            }
        }
        Ok(Output::Done)
    }

    /// Counts the files that have a name and contents in `earlier`, a former state of this model, and that now have no name or
    /// do not start with those contents.
    pub fn count_destroyed_files(&self, earlier: &Self) -> usize {
        let files = earlier
            .nodes
            .iter()
            .zip(&self.nodes)
            .filter(|(old, _)| old.link_count > 0 && !old.contents.is_empty());
        files.filter(|(old, new)| new.link_count == 0 || !new.contents.starts_with(&old.contents)).count()
    }

    fn add_link(&mut self, index: usize, path: &Path) -> Result<(), i32> {
        let (parent, name) = self.resolve_absent_name(path)?;
        ensure(!self.nodes[index].is_directory(), EPERM)?;
        self.nodes[parent].entries.insert(name.into(), index);
        self.nodes[index].link_count += 1;
        Ok(())
    }

    fn set_handle(&mut self, handle: usize, index: Option<usize>) {
        let closed_index = self.handles.remove(&handle);
        self.handles.extend(index.map(|index| (handle, index)));
        if let Some(index) = closed_index {
            self.free_if_unused(index);
        }
    }

    fn free_if_unused(&mut self, index: usize) {
        if self.nodes[index].link_count == 0 && !self.handles.values().any(|open_index| *open_index == index)
        {
            self.nodes[index].contents = Vec::new();
            self.nodes[index].xattrs.clear();
        }
    }

    fn resolve_path(&self, path: &Path) -> Result<usize, i32> {
        path.iter().try_fold(ROOT_INDEX, |index, name| {
            ensure(self.nodes[index].is_directory(), ENOTDIR)?;
            self.nodes[index].entries.get(name).copied().ok_or(ENOENT)
        })
    }

    fn resolve_directory(&self, path: &Path) -> Result<usize, i32> {
        let index = self.resolve_path(path)?;
        ensure(self.nodes[index].is_directory(), ENOTDIR).map(|()| index)
    }

    fn resolve_parent<'a>(&self, path: &'a Path) -> Result<(usize, &'a OsStr), i32> {
        Ok((self.resolve_directory(path.parent().ok_or(EINVAL)?)?, path.file_name().ok_or(EINVAL)?))
    }

    fn resolve_absent_name<'a>(&self, path: &'a Path) -> Result<(usize, &'a OsStr), i32> {
        ensure(self.resolve_path(path).is_err(), EEXIST)?;
        self.resolve_parent(path)
    }

    fn get_node(&mut self, path: &Path) -> Result<&mut Node, i32> {
        self.resolve_path(path).map(|index| &mut self.nodes[index])
    }

    fn create_node(&mut self, path: &Path, node: Node) -> Result<usize, i32> {
        let ((parent, name), index) = (self.resolve_absent_name(path)?, self.nodes.len());
        self.nodes.push(node);
        self.nodes[parent].entries.insert(name.into(), index);
        Ok(index)
    }

    fn remove_entry(&mut self, path: &Path, expects_directory: bool) -> Result<(), i32> {
        let ((parent, name), index) = (self.resolve_parent(path)?, self.resolve_path(path)?);
        let node = &mut self.nodes[index];
        ensure(node.is_directory() == expects_directory, if expects_directory { ENOTDIR } else { EISDIR })?;
        ensure(node.entries.is_empty(), ENOTEMPTY)?;
        node.link_count -= 1;
        self.nodes[parent].entries.remove(name);
        self.free_if_unused(index);
        Ok(())
    }

    fn rename_entry(&mut self, from: &Path, to: &Path, mode: RenameMode) -> Result<(), i32> {
        let ((parent, name), (new_parent, new_name)) = (self.resolve_parent(from)?, self.resolve_parent(to)?);
        let (source, target) = (self.resolve_path(from)?, self.resolve_path(to).ok());
        let is_exchange = mode == RenameMode::Exchange;
        match target {
            Some(_) if mode == RenameMode::NoReplace => return Err(EEXIST),
            Some(target) if target == source => return Ok(()),
            None if is_exchange => return Err(ENOENT),
            _ if to.starts_with(from) => return Err(EINVAL),
            _ if from.starts_with(to) => return Err(if is_exchange { EINVAL } else { ENOTEMPTY }),
            Some(_) if !is_exchange => self.remove_entry(to, self.nodes[source].is_directory())?,
            _ => {}
        }
        self.nodes[parent].entries.remove(name);
        if let Some(exchanged) = self.nodes[new_parent].entries.insert(new_name.into(), source) {
            self.nodes[parent].entries.insert(name.into(), exchanged);
        }
        Ok(())
    }

    pub(crate) fn get_open_node(&self, handle: usize) -> Option<&Node> {
        self.handles.get(&handle).map(|index| &self.nodes[*index])
    }

    /// Every path but the root's, each after its parent.
    pub(crate) fn list_paths(&self) -> Vec<(PathBuf, &Node)> {
        let mut paths = vec![(PathBuf::new(), &self.nodes[ROOT_INDEX])];
        let mut next_index = 0;
        while let Some((path, node)) = paths.get(next_index).cloned() {
            paths.extend(node.entries.iter().map(|(name, index)| (path.join(name), &self.nodes[*index])));
            next_index += 1;
        }
        paths.split_off(1)
    }

    /// Operations that read the whole tree. They use the handle index `HANDLE_COUNT`.
    pub fn list_verification_operations(&self) -> Vec<Operation> {
        let mut operations = vec![Operation::List(PathBuf::new())];
        for (path, node) in self.list_paths() {
            operations.extend([Operation::Stat(path.clone()), Operation::ListXattrs(path.clone())]);
            operations.extend(node.xattrs.keys().map(|name| Operation::GetXattr(path.clone(), name.clone())));
            match node.file_type {
                FileType::Directory => operations.push(Operation::List(path)),
                FileType::Regular => operations.extend([
                    Operation::Open(path, HANDLE_COUNT),
                    Operation::OnFile(
                        HANDLE_COUNT,
                        FileOperation::Read { offset: 0, length: node.contents.len() + 1 },
                    ),
                    Operation::Close(HANDLE_COUNT),
                ]),
                _ => operations.push(Operation::ReadLink(path)),
            }
        }
        operations
    }

    pub fn list_removal_operations(&self) -> Vec<Operation> {
        let paths = self.list_paths().into_iter().rev();
        paths
            .map(
                |(path, node)| {
                    if node.is_directory() { Operation::Rmdir(path) } else { Operation::Unlink(path) }
                },
            )
            .collect()
    }
}
