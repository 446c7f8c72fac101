//! `logmerge quota`

mod amounts;
mod listing;
mod targets;

use anyhow::{Context, bail, ensure};
use clap::ArgGroup;
use logmerge_admin::AdminClient;
use logmerge_format::{ClientId, InodeNumber, QuotaId};
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::messages::{LimitChange, QuotaAmount, QuotaStatus};
use logmerge_rpc::{ServerClient, Transport};
use tokio::sync::OnceCell;

use self::amounts::{parse_byte_limit, parse_inode_limit};
use self::listing::{QuotaRow, format_table};
use self::targets::{Subject, Target, resolve_directory};
use crate::options::GlobalOptions;
use crate::process::{format_node_name, print_json, print_line, watch_termination};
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

fn report_silent_client(client_id: ClientId, name: &str) {
    eprintln!(
        "waiting: client {client_id} ({}) is silent, and changing the tree could discard its uncommitted changes. \
         If it is gone for good, run `logmerge clients evict {client_id}`",
        name.escape_debug()
    );
}

struct QuotaTool {
    transport: Transport,
    admin: AdminClient,
    /// Only projects need it.
    client: OnceCell<FileSystem>,
}

impl QuotaTool {
    async fn get_client(&self) -> anyhow::Result<&FileSystem> {
        let connect =
            || FileSystem::connect(self.transport.clone(), Options::for_mount(format_node_name("quota")));
        Ok(self.client.get_or_try_init(connect).await?)
    }

    async fn find_project(&self, directory: InodeNumber) -> anyhow::Result<Option<QuotaStatus>> {
        Ok(self.admin.list_quotas().await?.into_iter().find(|status| status.directory == Some(directory)))
    }

    async fn create_project(&self, directory: InodeNumber) -> anyhow::Result<QuotaId> {
        let (client, servers) = (self.get_client().await?, ServerClient::new(self.transport.clone()));
        let walk = async || client.create_project(&servers, directory).await;
        Ok(QuotaId::Project(self.admin.run_between_replays(walk, report_silent_client).await??))
    }

    async fn set_limit(&self, target: &Target, change: LimitChange) -> anyhow::Result<()> {
        let spinner = create_spinner("waiting for the usage to be counted");
        self.admin.wait_for_usage().await?;
        spinner.set_message("assigning each inode of the tree to the project");
        let id = match target.get_subject() {
            Subject::Id(id) => match self.admin.get_quota(id).await? {
                // An interrupted command has left inodes outside the project.
                QuotaStatus { directory: Some(directory), used: None, .. } => {
                    self.create_project(directory).await.with_context(|| format!("finish {id} failed"))?
                }
                _ => id,
            },
            Subject::Directory(path) => {
                let directory =
                    resolve_directory(self.transport.config(), self.get_client().await?, path).await?;
                match self.find_project(directory).await? {
                    Some(QuotaStatus { id, used: Some(_), .. }) => id,
                    _ => (self.create_project(directory).await)
                        .with_context(|| format!("create project failed (path={path:?})"))?,
                }
            }
        };
        spinner.set_message("waiting for every client to enforce the limit");
        self.admin.change_limit(id, change).await?;
        let rows = self.build_rows(vec![self.admin.get_quota(id).await?]).await?;
        spinner.finish_and_clear();
        print_line(format_table(&rows))
    }

    async fn remove_limit(&self, target: &Target) -> anyhow::Result<()> {
        let QuotaStatus { id, directory, limit, .. } = match target.get_subject() {
            Subject::Id(id) => self.admin.get_quota(id).await?,
            Subject::Directory(path) => {
                let directory =
                    resolve_directory(self.transport.config(), self.get_client().await?, path).await?;
                let project = self.find_project(directory).await?;
                project
                    .with_context(|| format!("the directory is not the top of a project (path={path:?})"))?
            }
        };
        ensure!(directory.is_some() || limit != QuotaAmount::UNLIMITED, "{id} has no limit");
        self.admin.change_limit(id, QuotaAmount::UNLIMITED.into()).await?;
        if let Some(directory) = directory {
            let _spinner = create_spinner("removing each inode of the tree from the project");
            let (client, servers) = (self.get_client().await?, ServerClient::new(self.transport.clone()));
            let walk = async || client.remove_project(&servers, directory).await;
            let result = self.admin.run_between_replays(walk, report_silent_client).await?;
            result.with_context(|| format!("remove {id} failed"))?;
        }
        print_line(format!("removed the quota of {id}"))
    }

    async fn list_quotas(&self, is_json: bool) -> anyhow::Result<()> {
        if self.admin.is_recounting().await? {
            eprintln!("the usage is being counted; until then it is unknown");
        }
        let rows = self.build_rows(self.admin.list_quotas().await?).await?;
        if is_json { print_json(&rows) } else { print_line(format_table(&rows)) }
    }

    async fn build_rows(&self, quotas: Vec<QuotaStatus>) -> anyhow::Result<Vec<QuotaRow>> {
        let directories = Vec::from_iter(quotas.iter().filter_map(|status| status.directory));
        let mut paths = Default::default();
        if !directories.is_empty() {
            paths = self.get_client().await?.find_directory_paths(&directories).await?;
        }
        Ok(quotas.iter().map(|status| QuotaRow::new(status, &paths)).collect())
    }

    async fn run_action(&self, action: Action) -> anyhow::Result<()> {
        match action {
            Action::Set { target, bytes, inodes } => {
                self.set_limit(&target, LimitChange { bytes, inodes }).await
            }
            Action::Remove { target } => self.remove_limit(&target).await,
            Action::List { json } => self.list_quotas(json).await,
        }
    }

    /// Fails at a signal, and when no leader answers.
    async fn run_interruptibly(
        &self,
        operation: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let termination = watch_termination()?;
        tokio::select! {
            result = self.admin.run_with_leader(operation, |error| eprintln!("waiting: {error}")) => result?,
            () = termination => bail!("interrupted; repeat the command to finish it"),
        }
    }
}

pub async fn run(Arguments { action }: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (transport, admin) = (options.create_admin_transport()?, options.create_admin_client()?);
    admin.check_quota_support().await?;
    let tool = QuotaTool { transport, admin, client: OnceCell::new() };
    let result = tool.run_interruptibly(tool.run_action(action)).await;
    let Some(client) = tool.client.get() else { return result };
    // Other clients would otherwise wait a lease for its locks.
    result.and(tool.run_interruptibly(async { Ok(client.close().await?) }).await)
}
