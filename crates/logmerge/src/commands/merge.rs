//! `logmerge merge`

use std::time::Duration;

use anyhow::anyhow;
use logmerge_admin::AdminClient;

use crate::options::GlobalOptions;
use crate::process::print_line;
use crate::progress::wait_with_progress;

const EXAMPLES: &str = "Examples:
  logmerge merge pause && logmerge merge finalize    # build a backlog
  logmerge merge resume && logmerge merge wait       # drain it";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Stop merging. Changes slow down, and then stop, at the backlog limits
    Pause,
    /// Continue merging
    Resume,
    /// Make a cut: freeze every active log tree, also while merging is paused
    Finalize,
    /// Wait until every earlier commit is merged, and the stores that are up have freed its log trees
    Wait {
        /// Fail after this time, such as 90s [default: no limit]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        timeout: Option<Duration>,
    },
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let admin = options.create_admin_client()?;
    match arguments.action {
        Action::Pause => admin.set_merge_paused(true).await,
        Action::Resume => admin.set_merge_paused(false).await,
        Action::Finalize => print_line(format!("cut {}", admin.make_cut().await?)),
        Action::Wait { timeout } => {
            let timeout = timeout.unwrap_or(Duration::MAX);
            tokio::time::timeout(timeout, wait_for_merge(&admin))
                .await
                .map_err(|_| anyhow!("merging has not finished (timeout={timeout:?})"))?
        }
    }
}

async fn wait_for_merge(admin: &AdminClient) -> anyhow::Result<()> {
    let cut_number = admin.make_cut().await?;
    let merge = admin.get_status().await?.merge;
    if merge.paused && merge.retired_cut_number < cut_number {
        eprintln!("merging is paused; waiting for `logmerge merge resume`");
    }
    wait_with_progress(admin, |status| {
        let round = status.merge.progress.round.clone().unwrap_or_default();
        let has_lost_blocks = status.stores.iter().any(|store| store.lost_blocks > 0);
        (status.merge.retired_cut_number < cut_number && !has_lost_blocks).then(|| {
            format!(
                "{} trees to merge, {} of {} tasks spliced",
                status.backlog.trees, round.spliced_tasks, round.planned_tasks
            )
        })
    })
    .await?;
    admin.wait_for_merge(cut_number).await
}
