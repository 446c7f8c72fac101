//! Damage to a node's data directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::RngExt;
use rand::rngs::SmallRng;
use rustix::fs::{CWD, RenameFlags, renameat_with};

const OLD_COPY_EXTENSION: &str = "old";

pub fn empty_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    fs::read_dir(directory)?.try_for_each(|entry| fs::remove_file(entry?.path()))
}

pub fn has_old_copy(directory: &Path) -> bool {
    directory.with_extension(OLD_COPY_EXTENSION).exists()
}

pub fn save_old_copy(directory: &Path) -> io::Result<()> {
    let copy_directory = directory.with_extension(OLD_COPY_EXTENSION);
    empty_directory(&copy_directory)?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        fs::copy(entry.path(), copy_directory.join(entry.file_name()))?;
    }
    Ok(())
}

/// The current contents become the old copy.
pub fn restore_old_copy(directory: &Path) -> io::Result<()> {
    Ok(renameat_with(
        CWD,
        directory,
        CWD,
        directory.with_extension(OLD_COPY_EXTENSION),
        RenameFlags::EXCHANGE,
    )?)
}

/// Changes some bytes of the blocks or the Raft log, and sometimes of the checkpoint. Zeros may be unused space, and
/// are skipped.
pub fn corrupt_files(directory: &Path, random: &mut SmallRng) -> io::Result<()> {
    const ATTEMPTS_PER_CHANGE: u32 = 1000;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let change_count = match entry.file_name().to_str().unwrap_or_default() {
            "blocks" => 200,
            "raft-snapshot" => random.random_ratio(1, 3).into(),
            name => u32::from(name.starts_with("raft-log-")),
        };
        let file = File::options().read(true).write(true).open(entry.path())?;
        let length = file.metadata()?.len();
        for _ in 0..change_count {
            for _ in 0..ATTEMPTS_PER_CHANGE {
                let (offset, mut byte) = (random.random_range(0..=length), [0]);
                if file.read_at(&mut byte, offset)? == 1 && byte != [0] {
                    file.write_all_at(&[byte[0] ^ random.random_range(1..=u8::MAX)], offset)?;
                    break;
                }
            }
        }
    }
    Ok(())
}
