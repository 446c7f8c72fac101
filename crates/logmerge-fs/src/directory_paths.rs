//! Finds the paths of directories from their parent pointers.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use logmerge_client::LockMode;
use logmerge_format::{InodeNumber, KeyKind, KeyRange};

use crate::inode::{Entry, Inode};
use crate::{FileSystem, Result};

const BATCH_ENTRY_COUNT: usize = 1024;

impl FileSystem {
    /// Returns the path of each of `directories`, from `/`. It omits one that has been removed, and may omit one that is moved
    /// meanwhile. It lists each of their ancestors at most once.
    pub async fn find_directory_paths(
        &self,
        directories: &[InodeNumber],
    ) -> Result<BTreeMap<InodeNumber, PathBuf>> {
        let mut children = BTreeMap::<InodeNumber, BTreeSet<InodeNumber>>::new();
        for mut directory in directories.iter().copied() {
            while directory != InodeNumber::ROOT {
                match self.run(|operation| Inode::load_directory(operation, directory)).await {
                    Ok(inode) if children.entry(inode.parent()).or_default().insert(directory) => {
                        directory = inode.parent()
                    }
                    Err(error) if !error.is_not_found() => return Err(error),
                    _ => break,
                }
            }
        }
        let mut paths = BTreeMap::new();
        let mut unvisited = vec![(InodeNumber::ROOT, PathBuf::from("/"))];
        while let Some((directory, path)) = unvisited.pop() {
            let names = self.find_names(directory, children.remove(&directory).unwrap_or_default()).await?;
            unvisited.extend(names.into_iter().map(|(child, name)| (child, Path::join(&path, name))));
            paths.insert(directory, path);
        }
        Ok(directories
            .iter()
            .filter_map(|directory| Some((*directory, paths.get(directory)?.clone())))
            .collect())
    }

    async fn find_names(
        &self,
        directory: InodeNumber,
        mut children: BTreeSet<InodeNumber>,
    ) -> Result<Vec<(InodeNumber, OsString)>> {
        let (mut names, mut keys) = (Vec::new(), KeyRange::for_kind(directory, KeyKind::DirectoryEntry));
        while !children.is_empty() {
            let items =
                self.run(|operation| Ok(operation.scan(&keys, LockMode::Shared, BATCH_ENTRY_COUNT)?)).await?;
            for (key, value) in &items {
                let inode = Entry::decode(value)?.inode;
                if let Some(fields) = key.parse_fields().filter(|_| children.remove(&inode)) {
                    names.push((inode, OsStr::from_bytes(fields.suffix).to_owned()));
                }
            }
            let Some((last_key, _)) = items.get(BATCH_ENTRY_COUNT - 1) else { break };
            keys.start = last_key.to_successor();
        }
        Ok(names)
    }
}
