//! Builds the worst backlog for a merge worker: log trees of one full 64 KiB leaf, all with random names in one
//! directory. Pause merging first; `docs/merging.md` has the commands.

use std::path::PathBuf;

use clap::Parser;
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::{Role, Transport};
use logmerge_runtime::ClusterConfig;

/// An entry with a name of 100 bytes is an item of 127 bytes.
const LINKS_PER_TREE: usize = 510;

#[derive(Parser)]
struct Arguments {
    /// The cluster's configuration file.
    config: PathBuf,
    tree_count: u32,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let config = ClusterConfig::load(&arguments.config, &["log_tree_limit=1KiB".to_owned()])?;
    let transport = Transport::for_system(config, Role::Client)?;
    let file_system = FileSystem::connect(transport, Options::default()).await?;
    let path = format!("backlog-{:08x}", rand::random::<u32>());
    let directory = file_system.create_dir(&path).await?;
    for tree_index in 0..arguments.tree_count {
        let inode = file_system.create_path(format!("{path}/{tree_index}")).await?.inode();
        for _ in 0..LINKS_PER_TREE {
            file_system.link(inode, directory, format!("{:_<100x}", rand::random::<u128>())).await?;
        }
        file_system.commit().await?;
    }
    Ok(file_system.close().await?)
}
