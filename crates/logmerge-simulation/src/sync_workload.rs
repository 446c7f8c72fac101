//! Appends rising numbers to a file of one process, and syncs each. Nobody else reads it, so most syncs are intent records that no
//! commit has published when the process dies. In the end each acknowledged number must be there, and none twice.

use std::collections::BTreeMap;

use logmerge_check::history::ProcessId;
use logmerge_fs::FileSystem;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::LEASE;

pub(crate) const SYNC_DIRECTORY: &str = "/synced";
const BURST_APPEND_COUNT: u32 = 4;

#[derive(Default)]
struct Appends {
    last_number: u64,
    acknowledged_numbers: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct SyncWorkload(Mutex<BTreeMap<ProcessId, Appends>>);

fn format_path(process_id: ProcessId) -> String {
    format!("{SYNC_DIRECTORY}/{process_id}")
}

impl SyncWorkload {
    pub async fn append_and_sync(
        &self,
        client: &FileSystem,
        process_id: ProcessId,
    ) -> logmerge_fs::Result<()> {
        let path = format_path(process_id);
        if self.0.lock().entry(process_id).or_default().acknowledged_numbers.is_empty() {
            client.write(&path, "").await?;
        }
        let file = client.open_path(path).await?;
        for _ in 0..BURST_APPEND_COUNT {
            let number = self.update_appends(process_id, |appends| {
                appends.last_number += 1;
                appends.last_number
            });
            file.append(&number.to_le_bytes()).await?;
            file.sync().await?;
            self.update_appends(process_id, |appends| appends.acknowledged_numbers.push(number));
            sleep(LEASE / 50).await;
        }
        Ok(())
    }

    fn update_appends<T>(&self, process_id: ProcessId, update: impl FnOnce(&mut Appends) -> T) -> T {
        update(self.0.lock().entry(process_id).or_default())
    }

    /// Call it when every process has ended.
    pub async fn check_files(&self, client: &FileSystem) {
        let appends = std::mem::take(&mut *self.0.lock());
        for (process_id, Appends { acknowledged_numbers, .. }) in appends {
            let contents = match client.read(format_path(process_id)).await {
                Err(error) if error.is_not_found() => Vec::new(),
                result => result.expect("read a synced file"),
            };
            let (encoded_numbers, remainder) = contents.as_chunks();
            let numbers = Vec::from_iter(encoded_numbers.iter().copied().map(u64::from_le_bytes));
            assert!(
                remainder.is_empty()
                    && numbers.is_sorted_by(|left, right| left < right)
                    && acknowledged_numbers.iter().all(|number| numbers.binary_search(number).is_ok()),
                "a synced append is lost or repeated (process_id={process_id}, numbers={numbers:?}, acknowledged_numbers={acknowledged_numbers:?})"
            );
        }
    }
}
