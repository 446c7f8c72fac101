//! A cluster whose processes all run on this machine, from one directory.

mod node;
mod start;
mod stop;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Context;

pub use self::node::{Node, NodeRole};

pub const CONFIG_FILE_NAME: &str = "cluster.toml";

pub struct LocalCluster {
    directory: PathBuf,
    /// Serializes the commands that start and stop this cluster's processes.
    _lock: File,
}

impl LocalCluster {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let open_directory = || {
            let lock = File::open(directory)?;
            lock.lock()?;
            std::io::Result::Ok(Self { directory: directory.canonicalize()?, _lock: lock })
        };
        open_directory()
            .with_context(|| format!("open cluster directory failed (path={})", directory.display()))
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE_NAME)
    }

    pub fn get_node(&self, role: NodeRole, index: u32) -> Node<'_> {
        Node { cluster: self, role, index }
    }

    /// Returns the nodes of `role`, up to the highest index that has a directory.
    pub fn list_nodes(&self, role: NodeRole) -> anyhow::Result<Vec<Node<'_>>> {
        let prefix = format!("{}-", role.get_command_name());
        let mut node_count = 0;
        for entry in fs::read_dir(&self.directory)? {
            if let Some(Ok(index)) =
                entry?.file_name().to_string_lossy().strip_prefix(&prefix).map(str::parse::<u16>)
            {
                node_count = node_count.max(u32::from(index) + 1);
            }
        }
        Ok((0..node_count).map(|index| self.get_node(role, index)).collect())
    }

    pub fn list_all_nodes(&self) -> anyhow::Result<Vec<Node<'_>>> {
        Ok(NodeRole::ALL
            .into_iter()
            .map(|role| self.list_nodes(role))
            .collect::<anyhow::Result<Vec<_>>>()?
            .concat())
    }

    /// Makes the cluster have at least `node_count` nodes of `role`.
    pub fn add_nodes(&self, role: NodeRole, node_count: u32) -> anyhow::Result<()> {
        (0..node_count).try_for_each(|index| self.get_node(role, index).create_directories())
    }
}
