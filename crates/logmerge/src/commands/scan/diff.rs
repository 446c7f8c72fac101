//! `logmerge snapshot diff`

use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use logmerge_rpc::messages::SnapshotList;
use logmerge_scan::{Change, RelativePath, ScanError, ScanOptions, diff_snapshots};

use super::{JsonPath, convert_error};
use crate::options::GlobalOptions;
use crate::progress::create_spinner;

const HELP: &str = "Prints `+` for an added name, `-` for a removed one, `R` for a rename and `M` for a modified file, in no particular order.

Examples:
  logmerge snapshot diff before-cleanup after-cleanup
  logmerge snapshot diff monday tuesday --json";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Arguments {
    /// The snapshot to compare with. It may be the later one
    old_name: String,
    /// The snapshot whose changes are listed
    new_name: String,
    /// End each field with a zero byte, and not with a tab or a newline
    #[arg(long, short = '0', conflicts_with = "json")]
    print0: bool,
    /// Print one JSON object on each line
    #[arg(long)]
    json: bool,
    /// Where a large comparison keeps its table, in files without names
    #[arg(long, value_name = "DIR", default_value = logmerge_fs::TEMPORARY_DIRECTORY)]
    temporary_directory: PathBuf,
}

#[derive(serde::Serialize)]
struct JsonChange<'a> {
    change: &'static str,
    old: Option<JsonPath<'a>>,
    new: Option<JsonPath<'a>>,
}

impl Arguments {
    fn write_change(&self, output: &mut impl Write, change: &Change) -> io::Result<()> {
        let (symbol, name) = match change {
            Change::Added(_) => ("+", "added"),
            Change::Removed { .. } => ("-", "removed"),
            Change::Renamed { .. } => ("R", "renamed"),
            Change::Modified(_) => ("M", "modified"),
        };
        let paths = <[_; 2]>::from(change.get_paths())
            .map(|path| path.map(|path: &RelativePath| path.to_path(Path::new("/"))));
        let [separator, terminator] = if self.print0 { [0; 2] } else { *b"\t\n" };
        if self.json {
            let [old, new] = paths.each_ref().map(|path| path.as_deref().map(JsonPath::from));
            serde_json::to_writer(&mut *output, &JsonChange { change: name, old, new })?;
        } else {
            output.write_all(symbol.as_bytes())?;
            for path in paths.iter().flatten() {
                output.write_all(&[separator])?;
                output.write_all(path.as_os_str().as_bytes())?;
            }
        }
        output.write_all(&[terminator])
    }
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (transport, admin) = (options.create_admin_transport()?, options.create_admin_client()?);
    let find_id = |list: &SnapshotList, name: &str| {
        let snapshot = list.snapshots.iter().find(|snapshot| snapshot.name == name);
        snapshot.map(|snapshot| snapshot.id).with_context(|| format!("no such snapshot (name={name:?})"))
    };
    let list = admin.list_snapshots().await?;
    let ids = [find_id(&list, &arguments.old_name)?, find_id(&list, &arguments.new_name)?];
    let spinner = create_spinner("waiting for the merge that makes the snapshots readable");
    let (old_root, new_root) =
        (admin.wait_for_snapshot(ids[0]).await?, admin.wait_for_snapshot(ids[1]).await?);
    spinner.set_message("comparing");
    let scan_options =
        ScanOptions { temporary_directory: arguments.temporary_directory.clone(), ..ScanOptions::default() };
    let mut output = BufWriter::new(io::stdout().lock());
    let write_change = |change| {
        if !spinner.is_finished() {
            spinner.finish_and_clear();
        }
        arguments.write_change(&mut output, &change)
    };
    let result = diff_snapshots(&transport, old_root, new_root, &scan_options, write_change).await;
    spinner.finish_and_clear();
    if let Err(ScanError::Block(_)) = result {
        let snapshots = admin.list_snapshots().await?.snapshots;
        let is_listed = |id| snapshots.iter().any(|snapshot| snapshot.id == id);
        ensure!(
            ids.into_iter().all(is_listed),
            "the output is incomplete, because one of the snapshots has been deleted"
        );
    }
    result.map_err(convert_error)?;
    Ok(output.flush()?)
}
