//! `logmerge credentials`

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use logmerge_rpc::{ClusterCredentials, Credentials, Role};
use logmerge_runtime::ClusterConfig;

use crate::options::{GlobalOptions, SettingOverrides};
use crate::process::print_line;

const HELP: &str = "A running node switches to its new file within a tenth of a lease. It accepts the earlier credentials too, until
every connected node has switched or the grace period ends. With --force it refuses them at once, which cuts
off each machine until it has its new files. No data changes.

Examples:
  logmerge credentials rotate
  logmerge credentials rotate --force   # after a leak
  logmerge credentials status";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Replace the credentials of every role on this machine. Then copy them to the other machines
    #[command(after_help = HELP)]
    Rotate(RotateArguments),
    /// List the nodes that have not switched. Exits with 1 until every server refuses the earlier credentials
    Status,
}

#[derive(clap::Args)]
struct RotateArguments {
    /// Make each node refuse all earlier credentials as soon as it has its new file
    #[arg(long)]
    force: bool,
    /// The time after which each node that has its new file refuses the earlier credentials
    #[arg(long, default_value = "1h", value_name = "DURATION", value_parser = humantime::parse_duration, conflicts_with = "force")]
    grace_period: Duration,
}

fn format_unix_time(seconds: u64) -> String {
    /// The end of the year 9999, after which RFC 3339 has no form.
    const MAX_SECONDS: u64 = 253_402_300_799;
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds.min(MAX_SECONDS))).to_string()
}

/// The credentials can be replaced while the cluster is down, so this waits only briefly for the leader.
async fn list_node_names(config: &ClusterConfig, options: &GlobalOptions) -> Vec<String> {
    let servers =
        config.servers.iter().enumerate().map(|(index, address)| format!("server {index} at {address}"));
    let stores =
        config.stores.iter().enumerate().map(|(index, store)| format!("store {index} at {}", store.address));
    let list_clients = async { options.create_admin_client()?.list_clients().await };
    let clients = match tokio::time::timeout(config.settings.lease / 10, list_clients).await {
        Ok(Ok(clients)) => clients
            .iter()
            .map(|client| format!("client {} ({})", client.id, client.name.escape_debug()))
            .collect(),
        _ => vec!["each client (no leader has listed them)".to_owned()],
    };
    servers.chain(stores).chain(clients).chain(["each worker and shard server".to_owned()]).collect()
}

async fn rotate_credentials(arguments: RotateArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let config = options.load_config(&SettingOverrides::default())?;
    let (directory, path) = (&config.credentials_directory, config.credentials_directory.display());
    let node_names = list_node_names(&config, options).await;
    let now = UNIX_EPOCH.elapsed()?.as_secs();
    let end_time = now.saturating_add(arguments.grace_period.as_secs());
    let successor = ClusterCredentials::generate_successor(config.cluster_id, directory, now..end_time);
    if successor.is_none() && !arguments.force {
        eprintln!("warning: the rotation is forced, since this machine has no valid ROLE.pem (path={path})");
    }
    let (credentials, end) = match successor.filter(|_| !arguments.force) {
        Some(successor) => (successor, format!("at {} at the latest", format_unix_time(end_time))),
        None => (ClusterCredentials::generate(config.cluster_id), "as each node switches".to_owned()),
    };
    let result = directory.try_exists().and_then(|exists| match exists {
        true => credentials.replace_files(directory),
        false => credentials.save(directory),
    });
    result.with_context(|| {
        format!("replace credentials failed; correct the cause and repeat the command (path={path})")
    })?;
    print_line(format!(
        "replaced the files in {path}; now copy each ROLE.pem to every machine with that role, and run \
         `logmerge credentials status`\nthe earlier credentials end {end}. Each of these nodes that lacks its new file is then cut off:\n  {}",
        node_names.join("\n  ")
    ))
}

async fn print_rotation_status(options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_admin_transport()?;
    let states = transport.fetch_rotation_states().await;
    for (server_index, state) in states.iter().enumerate() {
        let description = match state {
            Ok(state) if state.accepts_earlier_credentials => "also accepts earlier credentials".into(),
            Ok(_) => "accepts only its current credentials".into(),
            Err(error) => format!("did not answer: {error}"),
        };
        print_line(format!("server {server_index} {description}"))?;
        for peer in state.iter().flat_map(|state| &state.unswitched_peers) {
            print_line(format!("  {} at {} has not switched", peer.role, peer.host))?;
        }
    }
    let is_complete =
        states.iter().all(|state| state.as_ref().is_ok_and(|state| !state.accepts_earlier_credentials));
    let config = transport.config();
    let credentials = Credentials::load(&config.credentials_directory, config.cluster_id, Role::Admin)?;
    if let Some(end_time) = credentials.get_grace_period_end().filter(|_| !is_complete) {
        print_line(format!("a node that has not switched is cut off from {}", format_unix_time(end_time)))?;
    }
    ensure!(is_complete, "not every server is known to refuse the earlier credentials");
    Ok(())
}

pub async fn run(Arguments { action }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match action {
        Action::Rotate(arguments) => rotate_credentials(arguments, options).await,
        Action::Status => print_rotation_status(options).await,
    }
}
