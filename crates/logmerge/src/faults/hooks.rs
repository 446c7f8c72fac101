//! Clock and disk faults inside one process. None of this code runs unless the process has `--fault-file`.
//!
//! The file holds one [`InjectedFaults`], which the harness overwrites and the process reads at each use. Such a
//! process also keeps most unsynced writes in its own memory, so SIGKILL loses them as a power failure would.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use logmerge_runtime::{Clock, Disk, DiskFile};
use parking_lot::RwLock;

const SECTOR_BYTES: u64 = 512;
/// Makes it likely that a kill finds unsynced writes.
const SYNC_DELAY: Duration = Duration::from_millis(1);

/// Each field is one byte, so a concurrent read sees its old or its new value.
#[derive(Clone, Copy, Default)]
pub struct InjectedFaults {
    pub clock_offset_hours: i8,
    pub is_disk_full: bool,
}

#[derive(Clone)]
pub struct FaultFile(Arc<File>);

impl FaultFile {
    /// An absent or empty file means no faults.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        Ok(Self(Arc::new(file.with_context(|| format!("open fault file failed (path={})", path.display()))?)))
    }

    pub fn read_faults(&self) -> InjectedFaults {
        let mut bytes = [0; 2];
        self.0.read_at(&mut bytes, 0).expect("read the fault file");
        InjectedFaults { clock_offset_hours: bytes[0] as i8, is_disk_full: bytes[1] != 0 }
    }

    pub fn update_faults(&self, update: impl FnOnce(&mut InjectedFaults)) -> anyhow::Result<()> {
        let mut faults = self.read_faults();
        update(&mut faults);
        Ok(self.0.write_all_at(&[faults.clock_offset_hours as u8, faults.is_disk_full.into()], 0)?)
    }

    pub fn wrap_clock(self, clock: Arc<dyn Clock>) -> Arc<dyn Clock> {
        Arc::new(FaultyClock { clock, faults: self })
    }

    pub fn wrap_disk(self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(FaultyDisk { disk, faults: self, open_files: RwLock::default() })
    }

    fn check_space(&self) -> io::Result<()> {
        if self.read_faults().is_disk_full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }
}

struct FaultyClock {
    clock: Arc<dyn Clock>,
    faults: FaultFile,
}

impl Clock for FaultyClock {
    fn get_monotonic_time(&self) -> Duration {
        self.clock.get_monotonic_time()
    }

    fn get_wall_time_nanos(&self) -> u64 {
        let offset_nanos = i64::from(self.faults.read_faults().clock_offset_hours) * 3_600_000_000_000;
        self.clock.get_wall_time_nanos().saturating_add_signed(offset_nanos)
    }
}

struct FaultyDisk {
    disk: Arc<dyn Disk>,
    faults: FaultFile,
    /// All handles of a file share its unsynced writes.
    open_files: RwLock<BTreeMap<String, Weak<VolatileFile>>>,
}

impl Disk for FaultyDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut open_files = self.open_files.write();
        if let Some(file) = open_files.get(name).and_then(Weak::upgrade) {
            return Ok(file);
        }
        let file = self.disk.open_file(name)?;
        let file =
            Arc::new(VolatileFile { file, faults: self.faults.clone(), unsynced_writes: RwLock::default() });
        open_files.insert(name.into(), Arc::downgrade(&file));
        Ok(file)
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_file(name)?.sync_data()?;
        self.disk.open_uncached_file(name)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.faults.check_space()?;
        self.disk.create_file(name)?;
        self.open_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut open_files = self.open_files.write();
        self.disk.rename_file(old_name, new_name)?;
        let file = open_files.remove(old_name).unwrap_or_default();
        open_files.insert(new_name.into(), file);
        Ok(())
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.disk.link_file(name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.open_files.write().remove(name);
        self.disk.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.disk.spawn_blocking(job);
    }
}

struct VolatileFile {
    file: Arc<dyn DiskFile>,
    faults: FaultFile,
    /// Offsets and contents, oldest first.
    unsynced_writes: RwLock<Vec<(u64, Vec<u8>)>>,
}

impl VolatileFile {
    fn flush_writes(&self) -> io::Result<()> {
        self.unsynced_writes
            .write()
            .drain(..)
            .try_for_each(|(offset, bytes)| self.file.write_all_at(&bytes, offset))
    }
}

impl Drop for VolatileFile {
    fn drop(&mut self) {
        // Unsynced writes may be lost.
        let _ = self.flush_writes();
    }
}

impl DiskFile for VolatileFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let writes = self.unsynced_writes.read();
        self.file.read_exact_at(buffer, offset)?;
        for (write_offset, bytes) in writes.iter() {
            let source = bytes.get(offset.saturating_sub(*write_offset) as usize..).unwrap_or_default();
            let target = buffer.get_mut(write_offset.saturating_sub(offset) as usize..).unwrap_or_default();
            let length = source.len().min(target.len());
            target[..length].copy_from_slice(&source[..length]);
        }
        Ok(())
    }

    /// A random run of sectors reaches the file at once, so a kill leaves a torn write.
    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.faults.check_space()?;
        let mut writes = self.unsynced_writes.write();
        let end_offset = offset + buffer.len() as u64;
        if self.file.get_length()? < end_offset {
            self.file.set_length(end_offset)?;
        }
        let [start, end] = [(); 2].map(|()| {
            let sector_offset =
                rand::random_range(offset..end_offset + SECTOR_BYTES) / SECTOR_BYTES * SECTOR_BYTES;
            (sector_offset.clamp(offset, end_offset) - offset) as usize
        });
        self.file.write_all_at(buffer.get(start..end).unwrap_or_default(), offset + start as u64)?;
        writes.push((offset, buffer.to_vec()));
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        std::thread::sleep(SYNC_DELAY);
        self.flush_writes()?;
        self.file.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length_bytes: u64) -> io::Result<()> {
        let mut writes = self.unsynced_writes.write();
        for (offset, bytes) in writes.iter_mut() {
            bytes.truncate(length_bytes.saturating_sub(*offset) as usize);
        }
        self.file.set_length(length_bytes)
    }
}

#[test]
fn writes_are_readable_at_once_and_reach_the_disk_at_the_sync() {
    let directory = tempfile::tempdir().unwrap();
    let faults = FaultFile::open(&directory.path().join("faults")).unwrap();
    let disk = faults.clone().wrap_disk(Arc::new(logmerge_runtime::SystemDisk::open(&directory).unwrap()));
    let file = disk.create_file("file").unwrap();
    let expected: Vec<_> = (1..=100).flat_map(|byte| [byte; 1000]).collect();
    for (index, bytes) in expected.chunks(1000).enumerate() {
        file.write_all_at(bytes, index as u64 * 1000).unwrap();
    }
    let mut buffer = [0; 5000];
    file.read_exact_at(&mut buffer, 1500).unwrap();
    assert_eq!(buffer, expected[1500..6500]);
    assert_ne!(std::fs::read(directory.path().join("file")).unwrap(), expected);
    file.sync_data().unwrap();
    assert_eq!(std::fs::read(directory.path().join("file")).unwrap(), expected);
    faults.update_faults(|faults| faults.is_disk_full = true).unwrap();
    assert_eq!(file.write_all_at(&[1], 0).unwrap_err().kind(), io::ErrorKind::StorageFull);
}
