//! Each mistake gets a clear message and changes nothing.

use std::net::TcpListener;

use crate::fixture::Cluster;
use crate::isolation::{run_as_root, run_in_own_process};

#[test]
fn invalid_options_create_nothing() {
    let cluster = Cluster::create_directory();
    for (arguments, expected_message) in [
        ("cluster up new --set leese=1s", "unknown field `leese`"),
        ("cluster up new --set lease=1ms", "lease is out of range"),
        ("cluster up new --store-capacity 1GiG", "invalid value '1GiG'"),
        ("cluster up new --store-capacity 1KiB", "store capacity is out of range"),
        ("cluster up new --servers 0", "the number of servers is out of range"),
        ("cluster down .", "holds no cluster"),
        ("format cluster --servers a --stores b:1", "an address must be HOST:PORT"),
        ("status", "load configuration failed (path=cluster.toml)"),
        ("mount --no-loop-device .", "unexpected argument '--no-loop-device'"),
        ("umount .", "no logmerge file system is mounted"),
    ] {
        cluster.assert_command_fails(arguments, expected_message);
    }
    assert_eq!(cluster.run_script("ls -A"), "");
}

#[test]
fn mount_without_a_privilege_is_refused_and_creates_nothing() {
    const HIDE_LOOP_DEVICES: &str =
        r#"unshare --mount sh -ec 'mount -t tmpfs none /dev; mknod /dev/fuse c 10 229; exec "$@"' sh"#;
    const BECOME_NOBODY: &str = "setpriv --reuid=65534 --inh-caps=+dac_override --ambient-caps=+dac_override";
    run_as_root(|| {
        let cluster = Cluster::create_directory();
        for (launcher, requirement) in [
            (BECOME_NOBODY, "root (uid=65534)"),
            ("unshare --map-root-user --mount", "the initial user namespace"),
            ("setpriv --bounding-set=-sys_admin", "CAP_SYS_ADMIN"),
            ("setpriv --bounding-set=-sys_ptrace,-sys_nice", "CAP_SYS_PTRACE, CAP_SYS_NICE"),
            ("setpriv --bounding-set=-dac_override", "CAP_DAC_OVERRIDE"),
            ("setpriv --bounding-set=-dac_read_search", "CAP_DAC_READ_SEARCH"),
            ("setpriv --bounding-set=-mknod", "CAP_MKNOD"),
            (HIDE_LOOP_DEVICES, "/dev/loop-control"),
        ] {
            for arguments in ["mount .", "cluster up new"] {
                let program = env!("CARGO_BIN_EXE_logmerge");
                let output = cluster.run_script(&format!(r#"! {launcher} "{program}" {arguments} 2>&1"#));
                let has_requirement = output.contains(&format!("a mount needs {requirement}"));
                assert!(
                    has_requirement && output.contains("bind-mount"),
                    "launcher={launcher}, output={output}"
                );
            }
        }
        assert_eq!(cluster.run_script("ls -A"), "");
    });
}

#[test]
fn mistakes_leave_an_existing_cluster_unchanged() {
    run_in_own_process(|| {
        let cluster = Cluster::start("--mounts 1");
        cluster.run_script("echo text > mnt/0/file");
        let store_address = cluster.get_status()["stores"][0]["address"].as_str().unwrap().to_owned();
        for (arguments, expected_message) in [
            ("store --index 0 --data-directory store-0/data", "another process is using it"),
            ("mount mnt/0", "already mounted"),
            ("mount missing", "resolve mount point failed (path=missing)"),
            ("mount cluster.toml", "not a directory"),
        ] {
            cluster.assert_command_fails(arguments, expected_message);
        }
        cluster.run_command("cluster down .");
        let host = store_address.split_once(':').unwrap().0;
        cluster.run_command(&format!(
            "format cluster --config other/cluster.toml --servers {host}:17400 --stores {host}:17401"
        ));

        let compute_checksums = || cluster.run_script("find . -type f -exec cksum {} +");
        let checksums = compute_checksums();
        for (arguments, expected_message) in [
            (
                "cluster up . --servers 5",
                "--servers differs from the existing cluster (requested=5, existing=3)",
            ),
            ("cluster up . --set lease=long", "invalid setting"),
            ("format cluster --servers a:1 --stores b:1", "already exists"),
            ("format server --index 0 --data-directory server-0/data", "not empty"),
            ("format store --index 0 --data-directory store-0/data", "not empty"),
            ("store --index 3 --data-directory store-0/data", "store_index=3, store_count=3"),
            ("store --index 0 --data-directory missing", "open data directory failed"),
            ("store --index 1 --data-directory store-0/data", "another store"),
            ("store --index 0 --data-directory server-0/data", "neither empty nor a store's"),
            ("server --index 1 --data-directory server-0/data", "another server"),
            ("server --index 0 --data-directory store-0/data", "does not belong to a server"),
            ("store --config other/cluster.toml --index 0 --data-directory store-0/data", "another cluster"),
            (
                "server --config other/cluster.toml --index 0 --data-directory server-0/data",
                "another cluster",
            ),
        ] {
            cluster.assert_command_fails(arguments, expected_message);
        }
        assert_eq!(compute_checksums(), checksums);

        let port_holder = TcpListener::bind(&store_address).unwrap();
        cluster.assert_command_fails("cluster up .", "Address already in use");
        drop(port_holder);
        cluster.run_command("cluster up .");
        assert_eq!(cluster.run_script("cat mnt/0/file"), "text\n");
    });
}

#[test]
fn address_lists_work_with_any_usual_separator() {
    for lists in [
        &["a:1 b:1 [::1]:1"][..],
        &["a:1;b:1;[::1]:1;"],
        &["a:1,", "b:1,", "[::1]:1"],
        &["a:1\r\nb:1\t[::1]:1\n"],
    ] {
        let cluster = Cluster::create_directory();
        let mut command = cluster.create_command("format cluster --stores a:2;A:3 --servers");
        let output = command.args(lists).output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stdout)
                .ends_with("servers: 3, on 3 hosts\nstores: 2, on 1 host\n"),
            "{output:?}"
        );
        assert!(cluster.run_script("cat cluster.toml").contains(r#"servers = ["a:1", "b:1", "[::1]:1"]"#));
    }
}
