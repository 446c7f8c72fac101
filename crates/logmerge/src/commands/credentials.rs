//! `logmerge credentials`

use anyhow::Context;
use logmerge_admin::AdminClient;
use logmerge_rpc::{ClusterCredentials, StagedCredentials};

use crate::options::{GlobalOptions, SettingOverrides};
use crate::process::print_line;

const HELP: &str = "A running node switches to its new file within a tenth of a lease, ends its connections, and refuses the old
credentials. Until a machine has its new files, it is cut off from those that do. So the command first makes
every mount commit each change, until it has its new file or for an hour. No data changes.

Example:
  logmerge credentials rotate";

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
    Rotate,
}

async fn announce_rotation(options: &GlobalOptions) -> anyhow::Result<()> {
    let transport = options.create_admin_transport()?;
    let timeout = transport.config().settings.get_retry_base();
    AdminClient::new(transport, timeout).announce_rotation().await
}

pub async fn run(
    Arguments { action: Action::Rotate }: Arguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let config = options.load_config(&SettingOverrides::default())?;
    let (directory, path) = (&config.credentials_directory, config.credentials_directory.display());
    let credentials = ClusterCredentials::generate(config.cluster_id);
    let result = async {
        // The announcement slows the mounts, so it follows a trial write. No file is kept meanwhile, since a signal would leave it.
        let stage_files = || directory.try_exists()?.then(|| credentials.stage_files(directory)).transpose();
        drop(stage_files()?);
        // A key may have leaked or be lost, so its failure does not prevent the rotation.
        if let Err(error) = announce_rotation(options).await {
            eprintln!(
                "warning: a client that is cut off by the rotation can lose its uncommitted changes: {error:#}"
            );
        }
        stage_files()?.map_or_else(|| credentials.save(directory), StagedCredentials::replace_files)
    };
    result.await.with_context(|| {
        format!("replace credentials failed; correct the cause and repeat the command (path={path})")
    })?;
    print_line(format!(
        "replaced the files in {path}; now copy each ROLE.pem to every machine with that role"
    ))
}
