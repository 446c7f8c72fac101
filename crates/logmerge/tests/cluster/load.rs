//! Writers that record which creations and deletions `fsync` has confirmed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;

use crate::fixture::{Cluster, generate_contents, wait_until};

/// Empty, inline, one data block and several.
const FILE_LENGTHS: [usize; 5] = [0, 100, 3000, 20_000, 300_000];

fn generate_file(file_number: u64) -> Vec<u8> {
    generate_contents(file_number, FILE_LENGTHS[file_number as usize % FILE_LENGTHS.len()])
}

/// What one writer has been promised.
pub struct WriterRecord {
    directory_name: PathBuf,
    /// Whether each file exists. A file with an unconfirmed change is omitted.
    confirmed_files: BTreeMap<u64, bool>,
    /// The error that stopped the writer.
    pub error: Option<io::Error>,
}

impl WriterRecord {
    fn write_files(&mut self, mount_point: &Path, control: &WriterControl) -> io::Result<()> {
        let directory_path = mount_point.join(&self.directory_name);
        fs::create_dir(&directory_path)?;
        let directory = File::open(&directory_path)?;
        let temporary_path = directory_path.join("temporary");
        for file_number in (0u64..).take_while(|_| !control.is_stopped.load(Ordering::Relaxed)) {
            let mut file = File::create(&temporary_path)?;
            file.write_all(&generate_file(file_number))?;
            file.sync_all()?;
            fs::rename(&temporary_path, directory_path.join(file_number.to_string()))?;
            directory.sync_all()?;
            self.confirmed_files.insert(file_number, true);

            // The deleted file is old enough to be in an earlier log tree or in the main tree.
            if file_number % 2 == 1 {
                let deleted_number = file_number / 2;
                self.confirmed_files.remove(&deleted_number);
                fs::remove_file(directory_path.join(deleted_number.to_string()))?;
                directory.sync_all()?;
                self.confirmed_files.insert(deleted_number, false);
            }
            control.file_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns the files that are lost, changed or back.
    pub fn find_violations(&self, mount_point: &Path) -> Vec<PathBuf> {
        let check_file = |(&file_number, &exists): (&u64, &bool)| {
            let path = mount_point.join(&self.directory_name).join(file_number.to_string());
            let expected = if exists { Ok(generate_file(file_number)) } else { Err(io::ErrorKind::NotFound) };
            (fs::read(&path).map_err(|error| error.kind()) != expected).then_some(path)
        };
        self.confirmed_files.iter().filter_map(check_file).collect()
    }
}

#[derive(Default)]
struct WriterControl {
    is_stopped: AtomicBool,
    file_count: AtomicU64,
}

/// One writer on each of the first two mounts.
pub struct Load([(Arc<WriterControl>, JoinHandle<WriterRecord>); 2]);

impl Load {
    /// `name` must be unique within the cluster.
    pub fn start(cluster: &Cluster, name: &str) -> Self {
        Self(std::array::from_fn(|index| {
            let mount_point = cluster.get_path(format!("mnt/{index}"));
            let mut record = WriterRecord {
                directory_name: format!("{name}-{index}").into(),
                confirmed_files: BTreeMap::new(),
                error: None,
            };
            let control = Arc::new(WriterControl::default());
            let thread_control = control.clone();
            let thread = std::thread::spawn(move || {
                record.error = record.write_files(&mount_point, &thread_control).err();
                record
            });
            (control, thread)
        }))
    }

    /// Waits until each writer has written `file_count` more files, or has failed.
    #[track_caller]
    pub fn wait_for_files(&self, file_count: u64) {
        for (control, thread) in &self.0 {
            let target_count = control.file_count.load(Ordering::Relaxed) + file_count;
            wait_until(|| control.file_count.load(Ordering::Relaxed) >= target_count || thread.is_finished());
        }
    }

    pub fn has_failed(&self) -> bool {
        self.0.iter().any(|(_, thread)| thread.is_finished())
    }

    pub fn stop(self) -> [WriterRecord; 2] {
        self.0.map(|(control, thread)| {
            control.is_stopped.store(true, Ordering::Relaxed);
            thread.join().unwrap()
        })
    }
}

#[test]
fn checker_reports_lost_changed_and_returned_files() {
    let directory = Cluster::create_directory();
    directory.run_script("mkdir -p mnt/0 mnt/1");
    let load = Load::start(&directory, "load");
    load.wait_for_files(10);
    let ([record, _], mount_point) = (load.stop(), directory.get_path("mnt/0"));
    assert_eq!(record.find_violations(&mount_point).len(), 0);
    directory.run_script("cd mnt/0/load-0; set -- *; rm $1; echo >> $2; touch 0");
    assert_eq!(record.find_violations(&mount_point).len(), 3);
}
