//! `logmerge discard-lost-metadata`

use std::time::SystemTime;

use anyhow::{Context, ensure};
use logmerge_admin::AdminClient;
use logmerge_check::fsck::{
    FsckOptions, FsckReport, LostMetadata, ProblemKind, check_cluster, find_lost_metadata,
};
use logmerge_format::{BlockId, InodeNumber, NodeRef};
use logmerge_fs::{FileSystem, Options};

use crate::options::GlobalOptions;
use crate::process::print_line;
use crate::progress::wait_with_progress;

const HELP: &str = "Without --confirm it changes nothing, and prints the affected ranges of keys and inodes, and a code.
Discarding cannot be undone: files in those ranges may be missing, outdated or partly zeros. It ends with a fence of
every client, so stop the writers first. Files that have lost all names move to /lost+found-TIME. If it is interrupted,
repeat it.

Examples:
  logmerge discard-lost-metadata
  logmerge discard-lost-metadata --confirm 5d41402a";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    /// Discard the metadata that was listed with this code
    #[arg(long, value_name = "CODE")]
    confirm: Option<String>,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let admin = options.create_admin_client()?;
    let search = find_lost_metadata(options.create_admin_transport()?);
    let losses = admin.run_with_leader(search, |error| eprintln!("waiting: {error}")).await??;
    if losses.is_empty() {
        print_line("no metadata is lost")?;
        return match arguments.confirm {
            None => Ok(()),
            Some(_) if admin.get_status().await?.merge.needs_discard_fence => {
                finish_discard(&admin, options).await
            }
            Some(_) => repair_files(&admin, options).await,
        };
    }
    losses.iter().try_for_each(print_loss)?;
    let checksum = losses.iter().fold(0, |checksum, loss| checksum ^ loss.lost_node.node.block.checksum);
    let code = format!("{:08x}", checksum as u32);
    let advice = format!("to give up the items above, repeat the command with --confirm {code}");
    let confirmed_code = arguments.confirm.with_context(|| format!("nothing was discarded; {advice}"))?;
    ensure!(confirmed_code == code, "--confirm does not match this list, so nothing was discarded; {advice}");
    ensure!(!admin.get_status().await?.merge.paused, "merging is paused; run `logmerge merge resume` first");
    if losses.iter().any(|loss| loss.is_in_log_tree) && admin.has_retained_blocks().await? {
        admin.check_revival_support().await.context("nothing was discarded")?;
    }

    admin.discard_nodes(losses.into_iter().map(|loss| loss.lost_node).collect()).await?;
    finish_discard(&admin, options).await
}

/// Removes what contradicts the remaining items: cached copies of the discarded ones, their blocks, and chunks past a file's size.
async fn finish_discard(admin: &AdminClient, options: &GlobalOptions) -> anyhow::Result<()> {
    wait_with_progress(admin, |status| {
        let node_count = status.merge.discarded_nodes;
        (node_count > 0).then(|| format!("merging has yet to remove {node_count} tree nodes"))
    })
    .await?;
    // Until the fence, no snapshot is created and no deleted one is freed.
    if admin.has_retained_blocks().await? {
        let report = run_fsck(admin, options).await?;
        admin.revive_blocks(&report.referenced_retained_blocks).await?;
        ensure_complete_check(&report)?;
    }
    admin.fence_all_clients().await?;
    repair_files(admin, options).await?;
    print_line("discarded. `logmerge fsck` lists the inconsistent inodes")
}

async fn run_fsck(admin: &AdminClient, options: &GlobalOptions) -> anyhow::Result<FsckReport> {
    let (transport, fsck_options) = (options.create_admin_transport()?, FsckOptions::default());
    let check = check_cluster(transport, &fsck_options, &|_| {});
    Ok(admin.run_with_leader(check, |error| eprintln!("waiting: {error}")).await??)
}

fn ensure_complete_check(report: &FsckReport) -> anyhow::Result<()> {
    ensure!(
        !report.problem_counts.contains_key(&ProblemKind::UnreadableNode),
        "some tree nodes were unreadable, so their files were not checked; repeat the command when every store answers"
    );
    Ok(())
}

/// Gives every inode a path, and every name an inode that counts it. One check finds a bounded number of mismatches, and a repair
/// can cause the next, so the check is repeated.
async fn repair_namespace(
    admin: &AdminClient,
    options: &GlobalOptions,
    file_system: &FileSystem,
    mut report: FsckReport,
) -> anyhow::Result<()> {
    // The files' former ancestors may have kept other users out.
    let name = format!("lost+found-{}", humantime::format_rfc3339_millis(SystemTime::now()));
    let (mut found_directory, mut previous_inodes) = (None, None);
    loop {
        // An unreadable node may have further names.
        ensure_complete_check(&report)?;
        let FsckReport { mut missing_directories, mislinked_inodes, nameless_inodes, .. } = report;
        missing_directories.remove(&InodeNumber::ROOT);
        if missing_directories.is_empty() && mislinked_inodes.is_empty() && nameless_inodes.is_empty() {
            return Ok(());
        }
        for &inode in &missing_directories {
            print_line(format!("creating a directory again, for root with mode 0700 (inode={inode})"))?;
            file_system.recreate_directory(inode).await.with_context(|| describe_failure(inode))?;
        }
        for (&inode, links) in
            mislinked_inodes.iter().filter(|(inode, _)| !missing_directories.contains(inode))
        {
            let result = file_system.repair_links(inode, links.link_count, &links.entry_keys).await;
            let deleted_keys = result.with_context(|| describe_failure(inode))?;
            let name_count = links.entry_keys.len() - deleted_keys.len();
            print_line(format!("correcting the links of a file (inode={inode}, name_count={name_count})"))?;
            deleted_keys.iter().try_for_each(|key| print_line(format!("  removed name {key}")))?;
        }
        for (&inode, &link_count) in &nameless_inodes {
            let directory = match found_directory {
                Some(directory) => directory,
                None => {
                    *found_directory.insert(file_system.mkdir(InodeNumber::ROOT, &name, 0o700).await?.inode)
                }
            };
            print_line(format!("linking a file without a name (path=/{name}/{})", inode.0))?;
            let result = file_system.link_nameless_inode(inode, link_count, directory).await;
            result.with_context(|| describe_failure(inode))?;
        }
        file_system.commit().await?;
        let inodes = Some((missing_directories, mislinked_inodes, nameless_inodes));
        ensure!(inodes != previous_inodes, "the repair of the links had no effect; see `logmerge fsck`");
        (report, previous_inodes) = (run_fsck(admin, options).await?, inodes);
    }
}

fn describe_failure(inode: InodeNumber) -> String {
    format!("link failed; repeat the command (inode={inode})")
}

/// Changes nothing in a file system that is consistent.
async fn repair_files(admin: &AdminClient, options: &GlobalOptions) -> anyhow::Result<()> {
    let report = run_fsck(admin, options).await?;
    admin.revive_blocks(&report.referenced_retained_blocks).await?;
    admin.free_leaked_blocks(&report.leaked_blocks).await?;
    for snapshot in report.snapshots.iter().filter(|snapshot| snapshot.is_damaged) {
        print_line(format!("a snapshot stays damaged until it is deleted (name={})", snapshot.name))?;
    }
    if report.problem_counts.contains_key(&ProblemKind::MissingRoot) {
        print_line("creating the root directory again, with mode 0755")?;
    }
    // Connecting creates a missing root, which the check does not report if no item remains.
    if admin.get_status().await?.commit_count > 0 {
        let file_system = FileSystem::connect(
            options.create_admin_transport()?,
            Options::for_mount("discard-lost-metadata"),
        )
        .await?;
        let mut failed_inodes = Vec::new();
        for &inode in &report.inconsistent_files {
            print_line(format!("correcting the stored length of a damaged file (inode={inode})"))?;
            if let Err(error) = file_system.repair_stored_length(inode).await {
                eprintln!("repair failed: {error} (inode={inode})");
                failed_inodes.push(inode.0);
            }
        }
        let result = repair_namespace(admin, options, &file_system, report).await;
        file_system.close().await?;
        ensure!(failed_inodes.is_empty(), "repair failed; remove these files (inodes={failed_inodes:?})");
        result?;
    }
    Ok(())
}

fn print_loss(loss: &LostMetadata) -> anyhow::Result<()> {
    let NodeRef { block, item_count, .. } = loss.lost_node.node;
    let BlockId { segment_id, block_index } = block.id;
    let tree = if loss.is_in_log_tree { "log" } else { "main" };
    print_line(format!(
        "lost {tree} tree node (segment_id={segment_id}, block_index={block_index}, item_count={item_count})"
    ))?;
    for name in &loss.snapshot_names {
        print_line(format!("  snapshot {name}"))?;
    }
    for range in &loss.key_ranges {
        print_line(format!("  keys {range:?}"))?;
        for inodes in range.list_inode_ranges() {
            print_line(format!("    inodes {} to {}", inodes.start(), inodes.end()))?;
        }
    }
    Ok(())
}
