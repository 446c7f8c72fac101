//! A mount process that runs in its own PID namespace, as in a container.

use crate::fixture::Cluster;

#[test]
fn mount_refuses_callers_outside_its_pid_namespace_and_serves_those_inside() {
    super::run_as_root(|| {
        let cluster = Cluster::start("--mounts 1");
        let script = r#"
            mkdir inner
            echo data > mnt/0/file
            unshare --pid --fork --kill-child --mount-proc "$binary" mount --config cluster.toml inner > inner.log 2>&1 &
            parent_id=$!
            trap 'kill -KILL $parent_id' EXIT
            for _ in {1..1200}; do grep -q '/inner fuse' /proc/$parent_id/mounts && break; sleep 0.1; done
            read mount_id < /proc/$parent_id/task/$parent_id/children || true
            for command in 'cat file' 'touch new' 'mkdir new' 'rm file' 'mv file new' 'chmod 600 file' 'truncate -s 0 file'; do
                LC_ALL=C nsenter --target $mount_id --mount --wd="/proc/$mount_id/root$PWD" \
                    $(sed -E 's,\b(file|new)\b,inner/&,g' <<< "$command") 2>&1 | grep -c 'Permission denied' || true
            done
            nsenter --target $mount_id --mount --pid --wd="/proc/$mount_id/root$PWD" sh -c 'echo more >> inner/file; ls inner'
            cat mnt/0/file
            grep -c 'outside this PID namespace' inner.log
        "#;
        let output = cluster.run_script(&format!("binary='{}'{script}", env!("CARGO_BIN_EXE_logmerge")));
        assert_eq!(output, "1\n".repeat(7) + "file\ndata\nmore\n1\n");
    });
}

/// The thread ids in requests would name other threads there.
#[test]
fn mount_is_refused_if_proc_belongs_to_another_pid_namespace() {
    super::run_as_root(|| {
        let cluster = Cluster::start("--mounts 1");
        let script = format!(
            "mkdir inner; timeout --signal KILL 20 unshare --mount --pid --fork --kill-child {:?} mount --config cluster.toml inner 2>&1 || true",
            cluster.create_command("").get_program()
        );
        let output = cluster.run_script(&script);
        assert!(output.contains("/proc does not belong to the PID namespace"), "output={output:?}");
    });
}
