//! The output of `logmerge snapshot`.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use logmerge_rpc::messages::{MissingClient, ScheduleStatus, SnapshotInfo, SnapshotList, SnapshotTree};
use logmerge_runtime::ByteSize;

#[derive(serde::Serialize)]
pub struct SnapshotRow {
    id: u64,
    name: String,
    /// RFC 3339, in UTC.
    creation_time: String,
    /// `pending` until it can be read, and then `ready`, or `damaged` if it lacks discarded metadata or has lost blocks.
    state: &'static str,
    schedule: Option<String>,
    retained_bytes: u64,
    exclusive_bytes: u64,
    missing_clients: Vec<MissingClient>,
    missing_client_count: u64,
}

impl SnapshotRow {
    pub fn new(snapshot: &SnapshotInfo) -> Self {
        let creation_time = UNIX_EPOCH + Duration::from_nanos(snapshot.creation_time);
        Self {
            id: snapshot.id.0,
            name: snapshot.name.clone(),
            creation_time: humantime::format_rfc3339_seconds(creation_time).to_string(),
            state: match snapshot.tree {
                SnapshotTree::Pending => "pending",
                SnapshotTree::Merged(_) if snapshot.lacks_discarded_metadata || snapshot.has_lost_blocks => {
                    "damaged"
                }
                SnapshotTree::Merged(_) => "ready",
            },
            schedule: snapshot.schedule_name.clone(),
            retained_bytes: snapshot.retained_bytes,
            exclusive_bytes: snapshot.exclusive_bytes,
            missing_clients: snapshot.missing_clients.clone(),
            missing_client_count: snapshot.missing_client_count,
        }
    }

    fn list_cells(&self) -> [String; 6] {
        [
            self.creation_time.clone(),
            self.state.into(),
            ByteSize(self.retained_bytes).to_string(),
            ByteSize(self.exclusive_bytes).to_string(),
            self.missing_client_count.to_string(),
            self.name.clone(),
        ]
    }
}

/// Returns `None` if the snapshot has the calls of every client.
pub fn describe_missing_clients(snapshot: &SnapshotInfo) -> Option<String> {
    let describe_client =
        |client: &MissingClient| format!("\n  client {} ({})", client.client_id, client.name.escape_debug());
    let mut lines = String::from_iter(snapshot.missing_clients.iter().map(describe_client));
    let unnamed_count = snapshot.missing_client_count.saturating_sub(snapshot.missing_clients.len() as u64);
    if unnamed_count > 0 {
        lines += &format!("\n  and {unnamed_count} more");
    }
    (!lines.is_empty()).then(|| {
        format!("the snapshot may lack the last changes of these clients, which died or were fenced:{lines}")
    })
}

#[derive(serde::Serialize)]
pub struct ScheduleRow {
    name: String,
    interval_seconds: u64,
    keep_count: u32,
    last_error: Option<String>,
}

impl ScheduleRow {
    pub fn new(ScheduleStatus { name, schedule, last_error }: &ScheduleStatus) -> Self {
        let (interval_seconds, keep_count) = (schedule.interval.as_secs(), schedule.keep_count);
        Self { name: name.clone(), interval_seconds, keep_count, last_error: last_error.clone() }
    }

    fn describe_failure(&self) -> Option<String> {
        self.last_error.as_ref().map(|error| format!("schedule {} is failing: {error}", self.name))
    }
}

pub fn format_schedule_table(rows: &[ScheduleRow]) -> String {
    let format_line =
        |interval: &str, keep_count: &str, name: &str| format!("{interval:<12} {keep_count:>5}  {name}");
    let format_row = |row: &ScheduleRow| {
        let interval = humantime::format_duration(Duration::from_secs(row.interval_seconds));
        format_line(&interval.to_string(), &row.keep_count.to_string(), &row.name)
    };
    let lines = [format_line("EVERY", "KEEP", "NAME")].into_iter().chain(rows.iter().map(format_row));
    Vec::from_iter(lines.chain(rows.iter().filter_map(ScheduleRow::describe_failure))).join("\n")
}

#[derive(serde::Serialize)]
pub struct ListReport {
    snapshots: Vec<SnapshotRow>,
    schedules: Vec<ScheduleRow>,
    retained_bytes: u64,
    reserved_bytes: u64,
    reclaiming: bool,
}

impl ListReport {
    pub fn new(list: &SnapshotList) -> Self {
        Self {
            snapshots: list.snapshots.iter().map(SnapshotRow::new).collect(),
            schedules: list.schedules.iter().map(ScheduleRow::new).collect(),
            retained_bytes: list.retained_bytes,
            reserved_bytes: list.reserved_bytes,
            reclaiming: list.is_reclaiming,
        }
    }
}

impl fmt::Display for ListReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = ["CREATED", "STATE", "RETAINED", "EXCLUSIVE", "MISSING", "NAME"].map(String::from);
        for [time, state, retained, exclusive, missing, name] in
            [header].into_iter().chain(self.snapshots.iter().map(SnapshotRow::list_cells))
        {
            writeln!(formatter, "{time:<20} {state:<7} {retained:>11} {exclusive:>11} {missing:>7}  {name}")?;
        }
        let (retained, reserved) = (ByteSize(self.retained_bytes), ByteSize(self.reserved_bytes));
        write!(formatter, "total: {retained} retained, {reserved} reserved for merging")?;
        if self.reclaiming {
            write!(formatter, "; deleted snapshots are being freed")?;
        }
        self.schedules
            .iter()
            .filter_map(ScheduleRow::describe_failure)
            .try_for_each(|line| write!(formatter, "\n{line}"))
    }
}
