//! `logmerge credentials`

use std::io::ErrorKind;

use anyhow::Context;
use logmerge_rpc::ClusterCredentials;

use crate::options::{GlobalOptions, SettingOverrides};
use crate::process::print_line;

const HELP: &str = "A running node switches to its new file within a tenth of a lease, ends its connections, and refuses the old
credentials. Until a machine has its new files, it is cut off from those that do. No data changes.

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

pub fn run(Arguments { action: Action::Rotate }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let config = options.load_config(&SettingOverrides::default())?;
    let path = config.credentials_directory.display();
    let credentials = ClusterCredentials::generate(config.cluster_id);
    let result = match credentials.save(&config.credentials_directory) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            credentials.replace_files(&config.credentials_directory)
        }
        result => result,
    };
    result.with_context(|| {
        format!("replace credentials failed; correct the cause and repeat the command (path={path})")
    })?;
    print_line(format!(
        "replaced the files in {path}; now copy each ROLE.pem to every machine with that role"
    ))
}
