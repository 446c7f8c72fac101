//! A client that makes the calls of a mount.

use logmerge_fs::{
    AttributeChanges, Attributes, DirectoryEntry, File, FileSystem, FileType, InodeNumber, Options,
    RenameMode,
};
use logmerge_rpc::Transport;
use logmerge_testkit::TestCluster;
use rand::prelude::*;

/// The entries of one `READDIR` reply.
const READDIR_ENTRY_COUNT: usize = 128;

/// Like the kernel, looks up each component of a path, and each name before it is created or removed.
pub struct Mount {
    pub file_system: FileSystem,
    pub transport: Transport,
}

impl Mount {
    pub async fn connect(cluster: &TestCluster) -> Self {
        let transport = cluster.create_client_transport();
        Self {
            file_system: FileSystem::connect(transport.clone(), Options::default()).await.unwrap(),
            transport,
        }
    }

    pub fn read_counter(&self, name: &str) -> u64 {
        self.file_system.environment().metrics.read_counter(name).unwrap()
    }

    async fn find_child(&self, parent: InodeNumber, name: &str) -> Option<InodeNumber> {
        match self.file_system.lookup_for_walk(parent, name.as_ref(), false).await {
            Err(error) if error.is_not_found() => None,
            result => Some(result.unwrap().attributes.inode),
        }
    }

    /// Returns the parent, the last component and its inode.
    async fn walk_path<'a>(&self, path: &'a str) -> (InodeNumber, &'a str, Option<InodeNumber>) {
        let mut position = (InodeNumber::ROOT, "", Some(InodeNumber::ROOT));
        for name in path.split('/') {
            let parent = position.2.unwrap();
            position = (parent, name, self.find_child(parent, name).await);
        }
        position
    }

    pub async fn is_present(&self, path: &str) -> bool {
        self.walk_path(path).await.2.is_some()
    }

    pub async fn create_directory(&self, path: &str) {
        let (parent, name, _) = self.walk_path(path).await;
        self.file_system.mkdir(parent, name, 0o755).await.unwrap();
    }

    pub async fn write_file(&self, path: &str, size_bytes: usize) {
        let (parent, name, _) = self.walk_path(path).await;
        let (file, attributes) = self.file_system.create(parent, name, 0o644).await.unwrap();
        file.write_at(0, &generate_contents(attributes.inode, size_bytes)).await.unwrap();
    }

    pub async fn check_file(&self, path: &str, size_bytes: usize) {
        let inode = self.find_inode(path).await;
        let contents = self.file_system.read(path).await.unwrap();
        assert!(contents == generate_contents(inode, size_bytes), "wrong contents (path={path})");
    }

    pub async fn rename_file(&self, path: &str, new_path: &str) {
        let (parent, name, _) = self.walk_path(path).await;
        let (new_parent, new_name, _) = self.walk_path(new_path).await;
        self.file_system.rename(parent, name, new_parent, new_name, RenameMode::Replace).await.unwrap();
    }

    pub async fn remove_entry(&self, path: &str, is_directory: bool) {
        let (parent, name, _) = self.walk_path(path).await;
        self.file_system.remove_entry(parent, name.as_ref(), is_directory, None).await.unwrap();
    }

    /// `lstat`.
    pub async fn get_attributes(&self, path: &str) -> Attributes {
        self.file_system.get_attributes(self.find_inode(path).await).await.unwrap()
    }

    async fn find_inode(&self, path: &str) -> InodeNumber {
        self.walk_path(path).await.2.unwrap_or_else(|| panic!("name is absent (path={path})"))
    }

    /// `mkdir -p`.
    pub async fn create_directories(&self, path: &str) {
        for length in path.match_indices('/').map(|(index, _)| index).chain([path.len()]) {
            if let (parent, name, None) = self.walk_path(&path[..length]).await
                && let Err(error) = self.file_system.mkdir(parent, name, 0o755).await
            {
                assert_eq!(error.errno(), libc::EEXIST);
            }
        }
    }

    pub async fn open_file(&self, path: &str) -> File {
        self.file_system.open(self.find_inode(path).await).await.unwrap()
    }

    pub async fn create_symlink(&self, target: &str, path: &str) {
        let (parent, name, _) = self.walk_path(path).await;
        self.file_system.symlink(parent, name, target, None).await.unwrap();
    }

    pub async fn read_symlink(&self, path: &str) -> String {
        self.file_system.read_link(self.find_inode(path).await).await.unwrap().display().to_string()
    }

    pub async fn create_link(&self, path: &str, new_path: &str) {
        let inode = self.find_inode(path).await;
        let (parent, name, _) = self.walk_path(new_path).await;
        self.file_system.link(inode, parent, name).await.unwrap();
    }

    pub async fn set_permissions(&self, path: &str, permissions: u32) {
        let changes = AttributeChanges { permissions: Some(permissions), ..Default::default() };
        self.file_system.set_attributes(self.find_inode(path).await, changes).await.unwrap();
    }

    /// `find`. Returns the regular files below `path`, which it also reads if `reads_files` is set.
    pub async fn find_files(&self, path: &str, reads_files: bool) -> Vec<String> {
        let mut files = Vec::new();
        for child in self.list_directory(path).await {
            match self.get_attributes(&child).await {
                Attributes { file_type: FileType::Directory, .. } => {
                    files.extend(Box::pin(self.find_files(&child, reads_files)).await)
                }
                Attributes { file_type: FileType::Regular, size_bytes, .. } => {
                    if reads_files {
                        self.check_file(&child, size_bytes as usize).await;
                    }
                    files.push(child);
                }
                _ => {}
            }
        }
        files
    }

    /// `rm -r`.
    pub async fn remove_tree(&self, path: &str) {
        for entry in self.list_entries(path).await {
            let child = format!("{path}/{}", entry.name.display());
            match entry.file_type {
                FileType::Directory => Box::pin(self.remove_tree(&child)).await,
                _ => self.remove_entry(&child, false).await,
            }
        }
        self.remove_entry(path, true).await;
    }

    pub async fn list_directory(&self, path: &str) -> Vec<String> {
        let entries = self.list_entries(path).await;
        entries.iter().map(|entry| format!("{path}/{}", entry.name.display())).collect()
    }

    async fn list_entries(&self, path: &str) -> Vec<DirectoryEntry> {
        let directory = self.find_inode(path).await;
        let (directory, mut entries) =
            (self.file_system.open_directory(directory).await.unwrap(), Vec::new());
        loop {
            let batch = directory.read_entries(entries.len() as u64, READDIR_ENTRY_COUNT).await.unwrap();
            if batch.is_empty() {
                return entries.split_off(2);
            }
            entries.extend(batch.into_iter().map(|(entry, _)| entry));
        }
    }
}

fn generate_contents(inode: InodeNumber, size_bytes: usize) -> Vec<u8> {
    let mut contents = vec![0; size_bytes];
    StdRng::seed_from_u64(inode.0).fill_bytes(&mut contents);
    contents
}
