//! `logmerge du`, `logmerge find` and `logmerge snapshot diff`, and what they share.

pub mod diff;
pub mod du;
mod filter;
pub mod find;

use std::borrow::Cow;
use std::num::NonZeroUsize;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::bail;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use logmerge_admin::AdminClient;
use logmerge_format::InodeNumber;
use logmerge_fs::{FileSystem, Options};
use logmerge_rpc::Transport;
use logmerge_scan::{ProgressCallback, Query, ScanError, ScanOptions, ScanProgress, SkippedNames};

use self::filter::FilterArguments;
use crate::options::GlobalOptions;
use crate::path_arguments::{is_below_mount, resolve_mounted_path, resolve_unmounted_path};
use crate::process::format_node_name;

#[derive(clap::Args)]
struct ScanArguments {
    /// A path below a mount on this machine, or else an absolute path in the file system
    path: PathBuf,
    /// End each line with a zero byte, and not with a newline
    #[arg(long, short = '0', conflicts_with = "json")]
    print0: bool,
    /// Print one JSON object on each line
    #[arg(long)]
    json: bool,
    /// Inode groups that are read at once
    #[arg(long, value_name = "COUNT", default_value_t = ScanOptions::default().concurrency.get() as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    concurrency: u16,
    /// Where a large scan keeps its tables, in files without names
    #[arg(long, value_name = "DIR", default_value = logmerge_fs::TEMPORARY_DIRECTORY)]
    temporary_directory: PathBuf,
    /// How long to wait for a leader
    #[arg(long, value_name = "DURATION", default_value = "1min", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    filter: FilterArguments,
}

/// The fields of a path in JSON.
#[derive(serde::Serialize)]
struct JsonPath<'a> {
    path: Cow<'a, str>,
    /// Only for a path that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_bytes: Option<&'a [u8]>,
}

impl<'a> From<&'a Path> for JsonPath<'a> {
    fn from(path: &'a Path) -> Self {
        let path_bytes = path.to_str().is_none().then_some(path.as_os_str().as_bytes());
        Self { path: path.to_string_lossy(), path_bytes }
    }
}

/// The name by which GNU `find` matches its starting point.
fn get_last_name(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes().rsplit(|byte| *byte == b'/').find(|name| !name.is_empty()).unwrap_or(b"/")
}

/// Lets `main` recognize a closed pipe.
fn convert_error(error: ScanError) -> anyhow::Error {
    match error {
        ScanError::Output(error) => anyhow::Error::from(error).context("write to standard output failed"),
        error => error.into(),
    }
}

fn create_progress_bar() -> ProgressBar {
    let style = ProgressStyle::with_template("{elapsed} {msg} {wide_bar} {percent:>3}%");
    let progress_bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    progress_bar.with_finish(ProgressFinish::AndClear)
}

impl ScanArguments {
    fn get_line_terminator(&self) -> u8 {
        if self.print0 { 0 } else { b'\n' }
    }

    async fn resolve_path(&self, transport: &Transport) -> anyhow::Result<InodeNumber> {
        if is_below_mount(&self.path)? {
            return resolve_mounted_path(transport.config(), &self.path).await;
        }
        let client_options = Options::for_mount(format_node_name("scan"));
        let client = FileSystem::connect(transport.clone(), client_options).await?;
        let result = resolve_unmounted_path(&client, &self.path).await;
        client.close().await?;
        result
    }

    async fn run_scan<T>(
        &self,
        options: &GlobalOptions,
        progress_bar: &ProgressBar,
        scan: impl AsyncFnOnce(&Transport, &Query, &ScanOptions, ProgressCallback<'_>) -> Result<T, ScanError>,
    ) -> anyhow::Result<T> {
        let (transport, filter) = (options.create_admin_transport()?, self.filter.build_filter()?);
        let scan_options = ScanOptions {
            concurrency: NonZeroUsize::try_from(usize::from(self.concurrency))?,
            temporary_directory: self.temporary_directory.clone(),
            ..ScanOptions::default()
        };
        let report_progress = |progress: ScanProgress| {
            let entry_count = HumanCount(progress.entry_count);
            progress_bar.set_message(format!("{entry_count} names, pass {}", progress.pass_number));
            progress_bar.update(|state| {
                state.set_len(progress.queued_count);
                state.set_pos(progress.finished_count);
            });
        };
        let admin = AdminClient::new(transport.clone(), self.timeout);
        let resolve_and_scan = async {
            let top_inode = self.resolve_path(&transport).await?;
            if let Some(clients) = admin.commit_all_clients().await?.filter(|clients| !clients.is_empty()) {
                let (count, name) = (clients.len(), &clients[0].name);
                eprintln!(
                    "warning: the result lacks the latest changes of clients that have not committed in time \
                     (client_count={count}, client_name={name:?})"
                );
            }
            let query = Query { top_inode, top_name: get_last_name(&self.path).to_vec(), filter };
            scan(&transport, &query, &scan_options, &report_progress).await.map_err(convert_error)
        };
        let warn = |error| progress_bar.suspend(|| eprintln!("waiting: {error}"));
        let result = admin.run_with_leader(resolve_and_scan, warn).await;
        progress_bar.finish_and_clear();
        result?
    }

    fn check_skipped_names(&self, SkippedNames { count, example_path }: SkippedNames) -> anyhow::Result<()> {
        let Some(path) = example_path.map(|path| path.to_path(&self.path)) else { return Ok(()) };
        bail!(
            "skipped names whose inodes are missing or inconsistent; run `logmerge fsck` (count={count}, path={path:?})"
        )
    }
}
