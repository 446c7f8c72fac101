//! `logmerge du`, `logmerge find` and `logmerge snapshot diff`, and what they share.

pub mod diff;
pub mod du;
mod filter;
pub mod find;

use std::borrow::Cow;
use std::fmt;
use std::num::NonZeroUsize;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::bail;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use logmerge_admin::AdminClient;
use logmerge_rpc::Transport;
use logmerge_rpc::messages::MissingClient;
use logmerge_scan::{ProgressCallback, Query, ScanError, ScanOptions, ScanProgress, SkippedNames, Top};

use self::filter::FilterArguments;
use crate::options::GlobalOptions;
use crate::path_arguments::{check_unmounted_path, is_below_mount, resolve_mounted_path};

/// The attempts of a scan whose path is replaced while it starts.
const MAX_ATTEMPT_COUNT: u32 = 5;

/// The error after the whole output of a scan that may lack calls which have returned.
#[derive(Debug)]
pub struct MissingClientsError(Vec<MissingClient>);

impl MissingClientsError {
    pub const EXIT_STATUS: u8 = 3;
}

impl fmt::Display for MissingClientsError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, MissingClient { client_id, name }) = (self.0.len(), &self.0[0]);
        write!(
            formatter,
            "the output may lack the last changes of clients that are fenced or have not committed; if the host of one has \
             crashed, run `logmerge clients evict ID` (client_count={count}, client_id={client_id}, client_name={name:?})"
        )
    }
}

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
    /// How long to wait for a leader, and for the clients' commits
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

    async fn locate_top(&self, transport: &Transport) -> anyhow::Result<Top> {
        let path = self.path.clone();
        if !is_below_mount(&path)? {
            return check_unmounted_path(&path).map(|()| Top::Path(path));
        }
        Ok(Top::MountedPath { inode: resolve_mounted_path(transport.config(), &path).await?, path })
    }

    /// Also returns the clients whose last calls the result may lack.
    async fn run_scan<T>(
        &self,
        options: &GlobalOptions,
        progress_bar: &ProgressBar,
        scan: impl AsyncFn(&Transport, &Query, &ScanOptions, ProgressCallback<'_>) -> Result<T, ScanError>,
    ) -> anyhow::Result<(T, Vec<MissingClient>)> {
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
            let mut attempt_count = 0;
            loop {
                attempt_count += 1;
                let top = self.locate_top(&transport).await?;
                let missing_clients = admin.wait_for_client_commits().await?;
                let query =
                    Query { top, top_name: get_last_name(&self.path).to_vec(), filter: filter.clone() };
                match scan(&transport, &query, &scan_options, &report_progress).await {
                    Err(ScanError::TopReplaced(_)) if attempt_count < MAX_ATTEMPT_COUNT => {}
                    result => return Ok((result.map_err(convert_error)?, missing_clients)),
                }
            }
        };
        let warn = |error| progress_bar.suspend(|| eprintln!("waiting: {error}"));
        let result = admin.run_with_leader(resolve_and_scan, warn).await;
        progress_bar.finish_and_clear();
        result?
    }

    fn check_completeness(
        &self,
        SkippedNames { count, example_path }: SkippedNames,
        missing_clients: Vec<MissingClient>,
    ) -> anyhow::Result<()> {
        if let Some(path) = example_path.map(|path| path.to_path(&self.path)) {
            bail!(
                "skipped names whose inodes are missing or inconsistent; run `logmerge fsck` (count={count}, path={path:?})"
            );
        }
        if missing_clients.is_empty() { Ok(()) } else { bail!(MissingClientsError(missing_clients)) }
    }
}
