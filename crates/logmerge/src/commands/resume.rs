//! `logmerge resume`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use logmerge_fs::{Refusal, RefusalReason};

use crate::mount_control::{describe_refusal, read_mount_status, resume_mount};
use crate::process::print_line;

const EXAMPLES: &str = "Run it on the mount's node, after stopping the jobs that ran there during the fence. It needs no credentials.
Root resumes every user, and another user only their own uid. Fails while such a uid still holds a lost file lock.

Examples:
  logmerge status /mnt/shared
  logmerge resume /mnt/shared
  sudo logmerge resume /mnt/shared --uid 1000";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The mount point, or a path below it
    path: PathBuf,
    /// Resume only this uid
    #[arg(long)]
    uid: Option<u32>,
    /// How long to wait for the mount
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub async fn run(Arguments { path, uid, timeout }: Arguments) -> anyhow::Result<()> {
    let own_uid = rustix::process::geteuid();
    let uid = uid.or((!own_uid.is_root()).then_some(own_uid.as_raw()));
    let mut refusals = read_mount_status(&path, timeout).await?.refusals;
    refusals.retain(|refusal| uid.is_none_or(|uid| uid == refusal.uid));
    // A read-only mount, which can only have lost locks, would fail the request.
    let (lost_locks, resumable): (Vec<Refusal>, Vec<_>) =
        refusals.iter().partition(|refusal| refusal.reason == RefusalReason::LostLock);
    if refusals.is_empty() {
        return print_line("nothing to resume");
    } else if !resumable.is_empty() {
        resume_mount(&path, uid, timeout).await?;
    }
    for Refusal { uid, reason } in resumable {
        print_line(format!("resumed uid {uid} ({reason})"))?;
    }
    ensure!(lost_locks.is_empty(), "{}", Vec::from_iter(lost_locks.iter().map(describe_refusal)).join("\n"));
    Ok(())
}
