//! The `pjdfstest` and `fsx` programs, which `scripts/install-dependencies test` installs.

use super::{run_as_root, run_in_each_kernel_mode};

const CONFIG_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/posix");

#[test]
fn pjdfstest_passes() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |cluster, _| {
            let output = cluster.run_script(&format!(
                "NO_COLOR=1 pjdfstest -c '{CONFIG_DIRECTORY}/pjdfstest.toml' --path $PWD/mnt/0 --secondary-fs $PWD/mnt/1"
            ));
            assert!(output.contains("0 failed, 14 skipped, 383 passed, 1 expected"), "{output}");
        });
    });
}

#[test]
fn fsx_passes() {
    run_in_each_kernel_mode("--set merge_interval=500ms", |cluster, _| {
        let output = cluster.run_script(&format!(
            "fsx -f '{CONFIG_DIRECTORY}/fsx.toml' -N 5000 -S 1 -P . mnt/0/file; cmp mnt/[01]/file"
        ));
        assert!(output.contains("All operations completed"), "{output}");
    });
}
