//! Each client writes numbered versions into directories of its own and never syncs, while the others keep reading them. Once any
//! client has read another's version, no later read may return an older one (P6). Nearly all these hand-offs need no commit.
//!
//! Version N of a **series** creates `file-N`, renames `marker-(N-1)` to `marker-N`, and then writes N to `version`.

use std::sync::atomic::AtomicBool;

use logmerge_format::Timestamp;
use logmerge_fs::{Caller, FileSystem, Result};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::clients::repeat_until_stopped;
use crate::{History, LEASE};

const VERSION_COUNT: u64 = 12;
const READS_PER_BURST: usize = 40;
/// Readers choose among this many of the newest series.
const RECENT_SERIES_COUNT: usize = 6;

#[derive(Clone)]
struct Series {
    writer_name: String,
    /// The highest that another client has read. 0 before the first.
    version: u64,
    /// The latest time of the directory that another client has read.
    ctime: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct VersionWorkload {
    /// The directory of a series is named after its index.
    series: Mutex<Vec<Series>>,
}

/// Maps `ENOENT` to `None`.
pub(crate) fn ignore_absence<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}

impl VersionWorkload {
    /// An error ends the series, since a fence may have dropped its last versions, or its directory.
    async fn write_series(&self, client: &FileSystem, client_name: &str) -> Result<()> {
        let fence_count = client.fence_count();
        match self.write_versions(client, client_name).await {
            Err(error) if error.is_not_found() && client.fence_count() > fence_count => Ok(()),
            result => result,
        }
    }

    async fn write_versions(&self, client: &FileSystem, client_name: &str) -> Result<()> {
        let directory = {
            let mut series = self.series.lock();
            series.push(Series { writer_name: client_name.to_owned(), version: 0, ctime: None });
            format!("/series-{}", series.len() - 1)
        };
        client.create_dir(&directory).await?;
        client.write(format!("{directory}/marker-0"), "").await?;
        let file = client.create_path(format!("{directory}/version")).await?;
        for version in 1..=VERSION_COUNT {
            client.write(format!("{directory}/file-{version}"), version.to_le_bytes()).await?;
            let [old_marker, new_marker] =
                [version - 1, version].map(|number| format!("{directory}/marker-{number}"));
            client.rename_path(old_marker, new_marker).await?;
            file.write_at(0, &version.to_le_bytes()).await?;
            sleep(LEASE / 20).await;
        }
        Ok(())
    }

    /// Makes the read number `read_kind` of one series, and checks it against all reads that had finished before.
    async fn check_series(&self, client: &FileSystem, index: usize, read_kind: u64) -> Result<()> {
        let (Series { version, ctime, .. }, directory) =
            (self.series.lock()[index].clone(), format!("/series-{index}"));
        let is_current = match read_kind {
            _ if read_kind >= 4 || version == 0 => {
                let contents = ignore_absence(client.read(format!("{directory}/version")).await)?;
                let read_version =
                    contents.and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes);
                let highest_version = &mut self.series.lock()[index].version;
                *highest_version = read_version.max(*highest_version);
                read_version >= version
            }
            0 => {
                let contents = ignore_absence(client.read(format!("{directory}/file-{version}")).await)?;
                contents.is_some_and(|bytes| bytes == version.to_le_bytes())
            }
            1 => ignore_absence(client.metadata(format!("{directory}/marker-{}", version - 1)).await)?
                .is_none(),
            2 => {
                let entries = ignore_absence(client.read_dir(&directory).await)?.unwrap_or_default();
                let is_listed = |name: String| entries.iter().any(|entry| entry.name == *name);
                (1..=version).all(|number| {
                    is_listed(format!("file-{number}")) && !is_listed(format!("marker-{}", number - 1))
                })
            }
            _ => {
                let read_ctime =
                    ignore_absence(client.metadata(&directory).await)?.map(|attributes| attributes.ctime);
                let latest_ctime = &mut self.series.lock()[index].ctime;
                *latest_ctime = read_ctime.max(*latest_ctime);
                read_ctime.is_some() && read_ctime >= ctime
            }
        };
        assert!(
            is_current,
            "a read is older than an earlier one (directory={directory}, version={version}, read_kind={read_kind})"
        );
        Ok(())
    }

    async fn read_series(&self, client: &FileSystem, client_name: &str) -> Result<()> {
        let random = &client.environment().random;
        for _ in 0..READS_PER_BURST {
            let indexes = {
                let series = self.series.lock();
                let others =
                    (0..series.len()).rev().filter(|index| series[*index].writer_name != client_name);
                Vec::from_iter(others.take(RECENT_SERIES_COUNT))
            };
            if let Some(position) = (random.generate_u64() as usize).checked_rem(indexes.len()) {
                self.check_series(client, indexes[position], random.generate_u64() % 7).await?;
            }
            sleep(LEASE / 100).await;
        }
        Ok(())
    }

    pub async fn run_client(
        &self,
        client: &FileSystem,
        client_name: &str,
        history: &History,
        is_stopped: &AtomicBool,
    ) {
        let [writer, reader] = [1002, 1003].map(|id| client.with_caller(Caller { id, uid: id }));
        futures::join!(
            repeat_until_stopped(&writer, history, is_stopped, || self.write_series(&writer, client_name)),
            repeat_until_stopped(&reader, history, is_stopped, || self.read_series(&reader, client_name))
        );
    }

    /// Checks every series after the faults.
    pub async fn check_all_series(&self, client: &FileSystem) {
        let series_count = self.series.lock().len();
        for index in 0..series_count {
            for read_kind in 0..5 {
                self.check_series(client, index, read_kind).await.expect("read a series");
            }
        }
    }
}
