//! `logmerge find`

use std::io::{self, IsTerminal, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use logmerge_fs::Attributes;
use logmerge_scan::{FindOptions, Match, find_files};

use super::filter::get_type_letter;
use super::{JsonPath, ScanArguments, create_progress_bar};
use crate::options::GlobalOptions;

const HELP: &str = "Reads one consistent view from the stores, and prints the paths in no particular order.

Examples:
  logmerge find /projects --name '*.bam' --min-size 10GiB
  logmerge find /mnt/shared/scratch --type f --older-than 30days --print0 | xargs -0 -r rm --
  logmerge find / --user alice --json";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    /// Print no file above this depth. PATH has the depth 0
    #[arg(long, value_name = "DEPTH", default_value_t = 0)]
    min_depth: usize,
    /// Read no file below this depth
    #[arg(long, value_name = "DEPTH")]
    max_depth: Option<usize>,
    #[command(flatten)]
    scan: ScanArguments,
}

#[derive(serde::Serialize)]
struct JsonFile<'a> {
    #[serde(flatten)]
    path: JsonPath<'a>,
    r#type: &'static str,
    inode: u64,
    permissions: u32,
    link_count: u32,
    uid: u32,
    gid: u32,
    size_bytes: u64,
    allocated_bytes: u64,
    mtime: i64,
    ctime: i64,
}

impl<'a> JsonFile<'a> {
    fn new(path: &'a Path, attributes: Attributes) -> Self {
        Self {
            path: path.into(),
            r#type: get_type_letter(attributes.file_type),
            inode: attributes.inode.0,
            permissions: attributes.permissions,
            link_count: attributes.link_count,
            uid: attributes.uid,
            gid: attributes.gid,
            size_bytes: attributes.size_bytes,
            allocated_bytes: attributes.count_sectors().saturating_mul(Attributes::SECTOR_BYTES),
            mtime: attributes.mtime.seconds,
            ctime: attributes.ctime.seconds,
        }
    }
}

pub async fn run(
    Arguments { min_depth, max_depth, scan }: Arguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let progress_bar = create_progress_bar();
    let (top_path, is_json, terminator) = (scan.path.clone(), scan.json, scan.get_line_terminator());
    let terminal_progress_bar = io::stdout().is_terminal().then(|| progress_bar.clone());
    let write_matches = Arc::new(move |matches: Vec<Match>| {
        let mut output = Vec::new();
        for Match { path, attributes, .. } in matches {
            let path = path.to_path(&top_path);
            match attributes.filter(|_| is_json) {
                Some(attributes) => serde_json::to_writer(&mut output, &JsonFile::new(&path, attributes))?,
                None => output.extend_from_slice(path.as_os_str().as_bytes()),
            }
            output.push(terminator);
        }
        let write_output = || {
            let mut stdout = io::stdout().lock();
            stdout.write_all(&output).and_then(|()| stdout.flush())
        };
        terminal_progress_bar.as_ref().map_or_else(write_output, |bar| bar.suspend(write_output))
    });
    let max_depth = max_depth.unwrap_or(usize::MAX);
    let find_options = FindOptions { min_depth, max_depth, needs_attributes: is_json };
    let (skipped_names, missing_clients) = scan
        .run_scan(options, &progress_bar, async |transport, query, scan_options, report_progress| {
            find_files(transport, query, find_options, scan_options, write_matches.clone(), report_progress)
                .await
        })
        .await?;
    scan.check_completeness(skipped_names, missing_clients)
}
