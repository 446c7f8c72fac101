//! Mounts below directories that another node moves.

use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{run_as_root, run_in_each_kernel_mode};

/// Each directory's new name has the other's dentry.
#[test]
fn submounts_follow_a_remote_exchange() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |cluster, [_, remote, _]| {
            let paths = ["a/name", "b/name"];
            cluster.run_script(
                "for parent in a b; do path=mnt/0/$parent/name/scratch; mkdir -p $path
                 mount -t tmpfs none $path; echo $parent > $path/label; done",
            );
            for expected_labels in ["b\na\n", "a\nb\n"].repeat(5) {
                let [first, second] = paths.map(|path| remote.join(path));
                renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE).unwrap();
                assert_eq!(cluster.run_script("cat mnt/0/{a,b}/name/scratch/label"), expected_labels);
            }
            cluster.run_script("umount --lazy mnt/0/{a,b}/name/scratch");
        })
    });
}
