//! `logmerge credentials`

use anyhow::{Context, ensure};
use logmerge_rpc::ClusterCredentials;

use crate::options::{GlobalOptions, SettingOverrides};
use crate::process::print_line;

const HELP: &str = "A running node switches to its new file within a tenth of a lease. It accepts the earlier credentials too, until
every connected node has switched. With --force it refuses them at once, which cuts off each machine until it
has its new files. No data changes.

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
}

fn rotate_credentials(arguments: RotateArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let config = options.load_config(&SettingOverrides::default())?;
    let (directory, path) = (&config.credentials_directory, config.credentials_directory.display());
    let successor = ClusterCredentials::generate_successor(config.cluster_id, directory);
    if successor.is_none() && !arguments.force {
        eprintln!("warning: the rotation is forced, since this machine has no valid ROLE.pem (path={path})");
    }
    let credentials = (successor.filter(|_| !arguments.force))
        .unwrap_or_else(|| ClusterCredentials::generate(config.cluster_id));
    let result = directory.try_exists().and_then(|exists| match exists {
        true => credentials.replace_files(directory),
        false => credentials.save(directory),
    });
    result.with_context(|| {
        format!("replace credentials failed; correct the cause and repeat the command (path={path})")
    })?;
    print_line(format!(
        "replaced the files in {path}; now copy each ROLE.pem to every machine with that role, and run \
         `logmerge credentials status`"
    ))
}

async fn print_rotation_status(options: &GlobalOptions) -> anyhow::Result<()> {
    let states = options.create_admin_transport()?.fetch_rotation_states().await;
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
    ensure!(is_complete, "not every server is known to refuse the earlier credentials");
    Ok(())
}

pub async fn run(Arguments { action }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match action {
        Action::Rotate(arguments) => rotate_credentials(arguments, options),
        Action::Status => print_rotation_status(options).await,
    }
}
