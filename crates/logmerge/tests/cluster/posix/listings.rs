//! Listings that carry attributes, and the names of unchanged files, which the kernel then uses without a lookup.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::run_in_each_kernel_mode;
use crate::fixture::{Cluster, wait_until};

const FILE_COUNT: u64 = 1000;

/// Returns the name, inode, mode, owner and size of each entry.
fn list_attributes(directory: &Path) -> Vec<(std::ffi::OsString, [u64; 4])> {
    let describe_entry = |entry: fs::DirEntry| {
        let metadata = entry.metadata().unwrap();
        (entry.file_name(), [metadata.ino(), metadata.mode().into(), metadata.uid().into(), metadata.len()])
    };
    directory.read_dir().unwrap().map(Result::unwrap).map(describe_entry).collect()
}

fn start_cluster(lease: &str) -> Cluster {
    Cluster::start(&format!(
        "--servers 1 --workers 0 --set lease={lease} --mount-option=--metrics-address=127.0.0.1:0"
    ))
}

fn count_requests(cluster: &Cluster, function: impl FnOnce()) -> u64 {
    let read_count = || {
        let page = cluster.get_metrics_page("mount-0", "/metrics");
        page.lines()
            .find_map(|line| line.strip_prefix("logmerge_fuse_requests_total ")?.parse::<u64>().ok())
            .unwrap()
    };
    let first_count = read_count();
    function();
    read_count() - first_count
}

#[test]
fn thread_that_uses_listed_names_needs_no_lookups() {
    let cluster = start_cluster("600s");
    cluster.run_script(&format!("touch mnt/0/{{1..{FILE_COUNT}}}"));
    let list_root = || assert_eq!(list_attributes(&cluster.get_path("mnt/0")).len() as u64, FILE_COUNT);
    // Ends the TTLs of the new names.
    cluster.run_script("touch mnt/1/*");
    list_root();
    cluster.run_script("touch mnt/1/*; ls -l mnt/0; touch mnt/0/*");
    let request_count = count_requests(&cluster, list_root);
    assert!(request_count < FILE_COUNT / 10, "request_count={request_count}");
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
fn name_of_an_unchanged_file_is_cached_and_follows_its_replacement() {
    if crate::isolation::is_skipped_before_linux([6, 5]) {
        return;
    }
    let cluster = start_cluster("4s");
    cluster.run_script("echo old > mnt/1/file; echo newer > mnt/1/replacement");
    let read_size = || cluster.get_path("mnt/0/file").metadata().unwrap().len();
    wait_until(|| count_requests(&cluster, || (0..100).for_each(|_| assert_eq!(read_size(), 4))) < 10);
    fs::rename(cluster.get_path("mnt/1/replacement"), cluster.get_path("mnt/1/file")).unwrap();
    assert_eq!(read_size(), 6);
}
