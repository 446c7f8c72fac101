//! The names and attributes that a program finds through a listing.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::run_in_each_kernel_mode;

/// Returns the name, inode, mode, owner and size of each entry.
fn list_attributes(directory: &Path) -> Vec<(std::ffi::OsString, [u64; 4])> {
    let describe_entry = |entry: fs::DirEntry| {
        let metadata = entry.metadata().unwrap();
        (entry.file_name(), [metadata.ino(), metadata.mode().into(), metadata.uid().into(), metadata.len()])
    };
    directory.read_dir().unwrap().map(Result::unwrap).map(describe_entry).collect()
}

#[test]
fn listed_names_and_attributes_follow_local_and_remote_changes() {
    run_in_each_kernel_mode("--set lease=60s", |cluster, [reader, _, observer]| {
        for index in 0..2 {
            cluster.run_script("rm -f mnt/1/*; touch mnt/1/{a,b,c,d,e,f}; ln -s a mnt/1/link");
            for change in
                ["echo text > a", "chmod 600 b", "mv a b", "rm c", "ln -sfn b link", "truncate -s 9 d"]
            {
                let old_names = list_attributes(reader).into_iter().chain(list_attributes(reader));
                cluster.run_script(&format!("cd mnt/{index}; {change}"));
                for (name, _) in old_names {
                    let [actual, expected] = [reader, observer].map(|mount| {
                        let metadata = mount.join(&name).symlink_metadata().ok()?;
                        Some((metadata.ino(), metadata.mode(), metadata.len(), metadata.ctime_nsec()))
                    });
                    assert_eq!(actual, expected, "change={change}, name={name:?}");
                }
            }
        }
    });
}

#[test]
fn name_of_an_unchanged_file_follows_its_replacement() {
    run_in_each_kernel_mode("", |cluster, [reader, writer, _]| {
        cluster.run_script("echo old > mnt/1/file; echo newer > mnt/1/replacement");
        let read_size = || reader.join("file").metadata().unwrap().len();
        (0..100).for_each(|_| assert_eq!(read_size(), 4));
        fs::rename(writer.join("replacement"), writer.join("file")).unwrap();
        assert_eq!(read_size(), 6);
    });
}
