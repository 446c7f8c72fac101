//! `logmerge upgrade`

use logmerge_format::Version;
use logmerge_rpc::messages::UpgradeStatus;

use crate::options::GlobalOptions;
use crate::process::{print_json, print_line};

const HELP: &str = "Install the new release and restart the nodes one at a time, in any order. Until the upgrade is finalized,
nothing of the new version is stored or sent, and any node can return to the previous release.

Examples:
  logmerge upgrade status
  logmerge upgrade status --json | jq -r '.nodes[] | select(.version != 5) | .name'
  logmerge upgrade finalize";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the cluster's version, and the newest version that each node supports
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Raise the cluster to this binary's version, if every node supports it. This cannot be undone
    Finalize {
        /// First evict the fenced clients of the previous release. Their uncommitted changes are lost
        #[arg(long)]
        evict_fenced: bool,
    },
}

fn format_status(status: &UpgradeStatus, max_version: Version) -> String {
    let mut text = format!(
        "cluster version {}\n\n{:<20} {:<8} {:<8} NAME\n",
        status.cluster_version, "NODE", "VERSION", "RELEASE"
    );
    for node in &status.nodes {
        let version = node.version.map_or("unknown".into(), |version| version.to_string());
        let release = node.release.as_deref().unwrap_or(if node.is_fenced { "(fenced)" } else { "-" });
        text += &format!("{:<20} {version:<8} {release:<8} {}\n", node.get_key().to_string(), node.name);
    }
    let version = status.nodes.iter().filter_map(|node| node.version).fold(max_version, Version::max);
    let advice = match status.list_blocking_nodes(version).count() {
        _ if version == status.cluster_version => "no upgrade is in progress".into(),
        0 => {
            format!("every node supports version {version}; run `logmerge upgrade finalize` of that release")
        }
        node_count => {
            format!("{node_count} of {} nodes have yet to report version {version}", status.nodes.len())
        }
    };
    format!("{text}\n{advice}")
}

pub async fn run(Arguments { action }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let admin = options.create_admin_client()?;
    let version = admin.max_version();
    if let Action::Finalize { evict_fenced: true } = action {
        for client in admin.evict_fenced_clients().await? {
            print_line(format!("{} ({}) is evicted", client.get_key(), client.name.escape_debug()))?;
        }
    }
    match action {
        Action::Status { json: true } => print_json(&admin.get_upgrade_status().await?),
        Action::Status { json: false } => {
            print_line(format_status(&admin.get_upgrade_status().await?, version))
        }
        Action::Finalize { .. } => match admin.finalize_upgrade().await? {
            previous if previous < version => {
                print_line(format!("raised the cluster from version {previous} to {version}"))
            }
            _ => print_line(format!(
                "the cluster already has version {version}, the newest that this binary supports"
            )),
        },
    }
}
