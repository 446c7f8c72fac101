//! POSIX behavior across mounts. Each test also runs with only the FUSE features of Linux 5.14.

mod contents;
mod kernel_cache;
mod locks;
mod names;

use std::path::PathBuf;

use logmerge_model::{ModelRun, PosixTarget};

use crate::fixture::Cluster;

type Mounts = [PathBuf; 3];

/// `options` are those of `cluster up`.
fn run_in_each_kernel_mode(options: &str, test: impl Fn(&Cluster, &Mounts)) {
    for kernel_option in ["", "--mount-option --legacy-kernel"] {
        println!("kernel_option={kernel_option:?}");
        let cluster = Cluster::start(&format!("--mounts 3 {options} {kernel_option}"));
        test(&cluster, &[0, 1, 2].map(|index| cluster.get_path(format!("mnt/{index}"))));
        cluster.run_command("fsck");
    }
}

/// Calls `function` with each index below `thread_count`, on that many threads.
fn run_threads<T: Send>(thread_count: usize, function: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let function = &function;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || function(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn open_read_write(path: PathBuf) -> std::fs::File {
    std::fs::File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

#[test]
fn operations_spread_over_mounts_match_model() {
    run_in_each_kernel_mode("--set merge_interval=200ms", |cluster, mounts| {
        let (mut run, mut target) = (ModelRun::new(1), PosixTarget::new(mounts.to_vec()));
        futures::executor::block_on(async {
            run.run_steps(&mut target, 2000).await.unwrap();
            cluster.run_command("merge wait --timeout 2min");
            run.verify_tree(&mut target).await.unwrap();
        });
    });
}
