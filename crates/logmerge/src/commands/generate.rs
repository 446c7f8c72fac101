//! `logmerge generate`

use std::path::PathBuf;

use anyhow::Context;
use clap_complete::Shell;

use crate::process::print_line;

const EXAMPLES: &str = "Examples:
  source <(logmerge generate completions bash)
  logmerge generate man-pages ~/.local/share/man/man1";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Target {
    /// Print a shell's completion script
    Completions { shell: Shell },
    /// Write one man page for each command
    ManPages { output_directory: PathBuf },
}

pub fn run(arguments: Arguments, mut command: clap::Command) -> anyhow::Result<()> {
    match arguments.target {
        Target::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut command, "logmerge", &mut script);
            print_line(String::from_utf8(script)?)
        }
        Target::ManPages { output_directory } => std::fs::create_dir_all(&output_directory)
            .and_then(|()| clap_mangen::generate_to(command, &output_directory))
            .with_context(|| format!("write man pages failed (path={})", output_directory.display())),
    }
}
