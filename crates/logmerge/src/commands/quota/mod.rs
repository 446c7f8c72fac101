//! `logmerge quota`

mod amounts;
mod listing;
mod targets;

use anyhow::{Context, ensure};
use clap::ArgGroup;
use logmerge_admin::AdminClient;
use logmerge_format::{InodeNumber, QuotaId};
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::ServerClient;
use logmerge_rpc::messages::{LimitChange, QuotaAmount, QuotaStatus};

use self::amounts::{parse_byte_limit, parse_inode_limit};
use self::listing::{QuotaRow, format_table};
use self::targets::{Target, resolve_directory};
use crate::options::GlobalOptions;
use crate::process::{format_node_name, print_json, print_line};
use crate::progress::create_spinner;

const HELP: &str = "A call that would exceed a limit fails with EDQUOT, also for root.

Examples:
  logmerge quota set --path /projects/genomics --bytes 10TiB --inodes 50M
  logmerge quota set --user alice --bytes 500GiB
  logmerge quota set --group 1200 --inodes unlimited
  logmerge quota list
  logmerge quota remove --user alice";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Limit a directory tree, a user or a group. An omitted limit stays as it is
    #[command(group(ArgGroup::new("limit").required(true).multiple(true)))]
    Set {
        #[command(flatten)]
        target: Target,
        /// The most bytes of file data, such as 500GB or 10TiB, or `unlimited`
        #[arg(long, group = "limit", value_name = "SIZE", value_parser = parse_byte_limit)]
        bytes: Option<u64>,
        /// The most files, directories and symlinks, such as 200k or 50M, or `unlimited`
        #[arg(long, group = "limit", value_name = "COUNT", value_parser = parse_inode_limit)]
        inodes: Option<u64>,
    },
    /// Show the usage and the limits of every user, group and project
    List {
        /// Print one JSON array
        #[arg(long)]
        json: bool,
    },
    /// Remove both limits. A directory also ceases to be a project, which changes each inode below it
    Remove {
        #[command(flatten)]
        target: Target,
    },
}

struct QuotaTool<'a> {
    options: &'a GlobalOptions,
    admin: AdminClient,
}

impl QuotaTool<'_> {
    /// Runs `action` with a library client, and closes that even after an error.
    async fn run_with_client<T>(
        &self,
        action: impl AsyncFnOnce(&FileSystem, &ServerClient) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let transport = self.options.create_admin_transport()?;
        let run = async {
            let file_system =
                FileSystem::connect(transport.clone(), Options::for_mount(format_node_name("quota"))).await?;
            let result = action(&file_system, &ServerClient::new(transport)).await;
            let close_result = file_system.close().await;
            result.and_then(|output| Ok(close_result.map(|()| output)?))
        };
        self.admin.run_with_leader(run, |error| eprintln!("waiting: {error}")).await?
    }

    async fn set_limit(&self, target: &Target, change: LimitChange) -> anyhow::Result<()> {
        let spinner = create_spinner("waiting for the usage to be counted");
        self.admin.wait_for_usage().await?;
        let id = match target.get_id() {
            Ok(id) => id,
            Err(path) => {
                spinner.set_message("assigning each inode of the tree to the project");
                let create_project = async |file_system: &FileSystem, servers: &ServerClient| {
                    let directory = resolve_directory(file_system, path).await?;
                    let result = file_system.create_project(servers, directory).await;
                    result.with_context(|| format!("create project failed (path={path:?})"))
                };
                QuotaId::Project(self.run_with_client(create_project).await?)
            }
        };
        spinner.set_message("waiting for every client to enforce the limit");
        self.admin.change_limit(id, change).await?;
        let status = self.admin.get_quota(id).await?;
        spinner.finish_and_clear();
        print_line(format_table(&self.build_rows(vec![status]).await?))
    }

    async fn find_project(&self, directory: InodeNumber) -> anyhow::Result<Option<QuotaStatus>> {
        Ok(self.admin.list_quotas().await?.into_iter().find(|status| status.directory == Some(directory)))
    }

    async fn remove_limit(&self, target: &Target) -> anyhow::Result<()> {
        let status = match target.get_id() {
            Ok(id) => self.admin.get_quota(id).await?,
            Err(path) => {
                let resolve = async |file_system: &FileSystem, _: &ServerClient| {
                    resolve_directory(file_system, path).await
                };
                let project = self.find_project(self.run_with_client(resolve).await?).await?;
                project
                    .with_context(|| format!("the directory is not the top of a project (path={path:?})"))?
            }
        };
        let QuotaStatus { id, directory, limit, .. } = status;
        ensure!(directory.is_some() || limit != QuotaAmount::UNLIMITED, "{id} has no limit");
        self.admin.change_limit(id, QuotaAmount::UNLIMITED.into()).await?;
        if let Some(directory) = directory {
            let _spinner = create_spinner("removing each inode of the tree from the project");
            let remove_project = async |file_system: &FileSystem, servers: &ServerClient| {
                file_system
                    .remove_project(servers, directory)
                    .await
                    .with_context(|| format!("remove {id} failed"))
            };
            self.run_with_client(remove_project).await?;
        }
        print_line(format!("removed the quota of {id}"))
    }

    async fn build_rows(&self, quotas: Vec<QuotaStatus>) -> anyhow::Result<Vec<QuotaRow>> {
        let directories = Vec::from_iter(quotas.iter().filter_map(|status| status.directory));
        let mut paths = Default::default();
        if !directories.is_empty() {
            let find_paths = async |file_system: &FileSystem, _: &ServerClient| {
                Ok(file_system.find_directory_paths(&directories).await?)
            };
            paths = self.run_with_client(find_paths).await?;
        }
        Ok(quotas.iter().map(|status| QuotaRow::new(status, &paths)).collect())
    }
}

pub async fn run(Arguments { action }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let tool = QuotaTool { options, admin: options.create_admin_client()? };
    tool.admin.check_quota_support().await?;
    match action {
        Action::Set { target, bytes, inodes } => tool.set_limit(&target, LimitChange { bytes, inodes }).await,
        Action::Remove { target } => tool.remove_limit(&target).await,
        Action::List { json } => {
            let quotas = tool.admin.list_quotas().await?;
            if tool.admin.get_quota(QuotaId::User(0)).await?.is_recounting {
                eprintln!("the usage is being counted; until then it is unknown");
            }
            let rows = tool.build_rows(quotas).await?;
            if json { print_json(&rows) } else { print_line(format_table(&rows)) }
        }
    }
}
