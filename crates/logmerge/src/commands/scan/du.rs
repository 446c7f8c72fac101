//! `logmerge du`

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;

use clap::ArgAction;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use logmerge_runtime::ByteSize;
use logmerge_scan::{DiskUsage, OwnerKind, UsageRow, measure_usage};

use super::{JsonPath, ScanArguments, convert_error, create_progress_bar};
use crate::options::GlobalOptions;
use crate::owners::{find_group_name, find_user_name};

const HELP: &str = "Reads one consistent view from the stores, and prints KiB as `du -s` does.

Examples:
  logmerge du -h /projects/genomics
  logmerge du -h --max-depth 1 /mnt/shared | sort -h
  logmerge du --by user --inodes /scratch
  logmerge du -h --name '*.bam' --older-than 1year /";

#[derive(clap::Args)]
#[command(after_help = HELP, disable_help_flag = true)]
pub struct Arguments {
    /// Also list the directories down to this depth. PATH has the depth 0
    #[arg(long, short = 'd', value_name = "DEPTH", default_value_t = 0)]
    max_depth: usize,
    /// Print a line for each owner of files in a listed directory
    #[arg(long = "by", value_name = "OWNER", value_parser = create_owner_parser())]
    owner_kind: Option<OwnerKind>,
    /// Count the files' lengths, holes included
    #[arg(long, conflicts_with_all = ["inodes", "json"])]
    apparent_size: bool,
    /// Count inodes
    #[arg(long, conflicts_with = "json")]
    inodes: bool,
    /// Print sizes such as 1.5G
    #[arg(long, short = 'h', conflicts_with_all = ["inodes", "json"])]
    human_readable: bool,
    /// Print help
    #[arg(long, action = ArgAction::Help)]
    help: Option<bool>,
    #[command(flatten)]
    scan: ScanArguments,
}

fn create_owner_parser() -> impl TypedValueParser<Value = OwnerKind> {
    let parse_kind = |text| if text == "user" { OwnerKind::User } else { OwnerKind::Group };
    PossibleValuesParser::new(["user", "group"]).map(parse_kind)
}

#[derive(serde::Serialize)]
struct JsonRow<'a> {
    #[serde(flatten)]
    path: JsonPath<'a>,
    #[serde(flatten)]
    owner: Option<&'a Owner>,
    #[serde(flatten)]
    usage: DiskUsage,
}

#[derive(serde::Serialize)]
struct Owner {
    owner_id: u32,
    /// Absent if this machine knows no such user or group.
    owner_name: Option<String>,
}

impl Owner {
    fn new(kind: OwnerKind, owner_id: u32) -> Self {
        let owner_name = match kind {
            OwnerKind::User => find_user_name(owner_id),
            OwnerKind::Group => find_group_name(owner_id),
        };
        Self { owner_id, owner_name }
    }
}

impl Arguments {
    fn format_amount(&self, usage: DiskUsage) -> String {
        let size_bytes = if self.apparent_size { usage.size_bytes } else { usage.allocated_bytes };
        if self.inodes {
            usage.inode_count.to_string()
        } else if self.human_readable {
            ByteSize(size_bytes).display().iec_short().to_string()
        } else {
            size_bytes.div_ceil(ByteSize::kib(1).as_u64()).to_string()
        }
    }

    fn write_row(&self, output: &mut impl Write, row: &UsageRow, owner: Option<&Owner>) -> io::Result<()> {
        let path = row.path.to_path(&self.scan.path);
        if self.scan.json {
            let row = JsonRow { path: path.as_path().into(), owner, usage: row.usage };
            serde_json::to_writer(&mut *output, &row)?;
        } else {
            write!(output, "{}\t", self.format_amount(row.usage))?;
            match owner {
                Some(Owner { owner_name: Some(name), .. }) => write!(output, "{name}\t")?,
                Some(Owner { owner_id, .. }) => write!(output, "{owner_id}\t")?,
                None => {}
            }
            output.write_all(path.as_os_str().as_bytes())?;
        }
        output.write_all(&[self.scan.get_line_terminator()])
    }
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let Arguments { max_depth, owner_kind, ref scan, .. } = arguments;
    let (table, missing_clients) = scan
        .run_scan(options, &create_progress_bar(), async |transport, query, scan_options, report_progress| {
            measure_usage(transport, query, max_depth, owner_kind, scan_options, report_progress).await
        })
        .await?;
    let (mut output, mut owners) = (BufWriter::new(io::stdout().lock()), BTreeMap::new());
    let skipped_names = table.skipped_names.clone();
    let write_row = |row: UsageRow| {
        let owner = owner_kind.zip(row.owner_id);
        let owner = owner.map(|(kind, id)| &*owners.entry(id).or_insert_with(|| Owner::new(kind, id)));
        arguments.write_row(&mut output, &row, owner)
    };
    table.write_rows(write_row).map_err(convert_error)?;
    output.flush()?;
    scan.check_completeness(skipped_names, missing_clients)
}
