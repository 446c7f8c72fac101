//! `logmerge du` and `logmerge find`, against GNU `du` and `find` through a mount, and `logmerge snapshot diff`.

use std::process::Stdio;

use serde_json::{Value, json};

use crate::fixture::Cluster;

const CREATE_TREE: &str = r#"mkdir -p mnt/0/top/{a/deep/deeper,a-b,empty}; cd mnt/0/top
    head -c 300k /dev/zero > a/deep/large.bam; echo small > a/Small.BAM; echo other > a-b/$'new\nline'; touch $'\xff' .hidden é
    ln a/deep/large.bam a-b/link; ln a/deep/large.bam a/z-link; ln -s a directory-link; ln -s missing dangling; mkfifo fifo
    truncate -s 1G sparse; echo end >> sparse; chown -R 54321:54322 a-b; touch -d '3 days ago' a/Small.BAM empty"#;

/// Runs `script` with the function `logmerge`.
#[track_caller]
fn run_with_binary(cluster: &Cluster, script: &str) -> String {
    let binary = cluster.create_command("").get_program().to_owned();
    let function = format!(r#"logmerge() {{ {binary:?} --config "$OLDPWD/cluster.toml" "$@"; }}"#);
    cluster.run_script(&format!("export LC_ALL=C.UTF-8; {function}; cd mnt; {script}"))
}

#[test]
fn results_equal_those_of_gnu_tools_without_a_sync() {
    let cluster = Cluster::start("--mounts 1 --set commit_interval=1h");
    cluster.run_script(CREATE_TREE);
    // The first command runs while the mount has uncommitted changes and an orphan.
    let prefix = "exec 3> 0/top/orphan; echo contents >&3; rm 0/top/orphan";
    assert_eq!(run_with_binary(&cluster, &format!("{prefix}; logmerge du --inodes 0/top")), "16\t0/top\n");
    let assert_same_output = |command: &str, gnu_command: &str, filter: &str| {
        let [actual, expected] = [format!("logmerge {command} -0"), gnu_command.into()]
            .map(|command| run_with_binary(&cluster, &format!("{command} | {filter} | cat -v")));
        assert!(
            !expected.is_empty() && actual == expected,
            "{command}:\n{actual}\n{gnu_command}:\n{expected}"
        );
    };
    for arguments in ["-d 9 0/top", "-d 1 --apparent-size 0/top/", "-d 2 --inodes 0", "-d 0 0/top/sparse"] {
        assert_same_output(&format!("du {arguments}"), &format!("du -0 {arguments}"), "cat");
    }
    for (arguments, gnu_arguments) in [
        ("0/top/", "0/top/"),
        ("0/top/directory-link --name '*-link'", "-H 0/top/directory-link -name '*-link'"),
        ("0/top --name '?' --iname '*.bam'", r"0/top \( -name '?' -o -iname '*.bam' \)"),
        ("0/top --type l,p,d --min-depth 1 --max-depth 2", "0/top -mindepth 1 -maxdepth 2 -type l,p,d"),
        ("0/top --user 54321 --group 54322 --min-size 6", "0/top -uid 54321 -gid 54322 -size +5c"),
        ("0/top --older-than 2days --max-size 1KiB", "0/top -mmin +2880 -size -1025c"),
        ("0/top --newer-than 1day --ctime --user root", "0/top -cmin -1440 -user root"),
    ] {
        assert_same_output(
            &format!("find {arguments}"),
            &format!("find {gnu_arguments} -print0"),
            "LC_ALL=C sort -z",
        );
    }
    assert_eq!(cluster.run_command("du -h --by user /top/a-b/link"), "300.0K\t54321\t/top/a-b/link\n");
    assert_eq!(cluster.run_command("du --inodes --by group /top"), "13\troot\t/top\n3\t54322\t/top\n");
}

#[test]
fn json_is_complete_and_failures_are_reported() {
    let cluster = Cluster::start("--mounts 1");
    cluster.run_script(&format!("{CREATE_TREE}; touch -d @1000 $'\\xff'; chmod 640 $'\\xff'"));
    let parse_output = |arguments| serde_json::from_str::<Value>(&cluster.run_command(arguments)).unwrap();
    let expected = json!({"path": "mnt/0/top/a-b", "owner_id": 54321, "owner_name": null, "allocated_bytes": 307_712,
        "size_bytes": 307_206, "inode_count": 3});
    assert_eq!(parse_output("du --json --by user mnt/0/top/a-b"), expected);
    let numbers: Value =
        serde_json::from_str(&cluster.run_script("stat -c '[%i,%Z]' mnt/0/top/$'\\xff'")).unwrap();
    let expected = json!({"path": "/top/\u{fffd}", "path_bytes": b"/top/\xff", "type": "f", "inode": numbers[0],
        "permissions": 0o640, "link_count": 1, "uid": 0, "gid": 0, "size_bytes": 0, "allocated_bytes": 0, "mtime": 1000,
        "ctime": numbers[1]});
    assert_eq!(parse_output("find /top --json --older-than 1year"), expected);

    cluster.assert_command_fails("find .", "must start with a slash");
    cluster.assert_command_fails("du /missing", "neither below a logmerge mount nor in the file system");
    cluster.assert_command_fails("find mnt/0/top/dangling", "No such file or directory");
    cluster.assert_command_fails("find /top --name a/deep", "cannot contain a slash");
    cluster.assert_command_fails("find /top --type x", "possible values: f, d, l");
    cluster.assert_command_fails("du /top --user nobody-has-this-name", "no such user");
    for arguments in ["find /top", "du /top"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let output =
            cluster.create_command(arguments).stdout(writer).stderr(Stdio::piped()).output().unwrap();
        assert_eq!((output.status.code(), String::from_utf8_lossy(&output.stderr)), (Some(1), "".into()));
    }
}

#[test]
fn snapshot_diff_lists_each_kind_of_change() {
    let cluster = Cluster::start("--mounts 1");
    cluster.run_script(CREATE_TREE);
    cluster.run_command("snapshot create old --no-wait");
    cluster.run_script("cd mnt/0/top; mv a-b renamed; rm fifo; mkdir new; echo more >> a/Small.BAM");
    cluster.run_command("snapshot create new --no-wait");
    let list_sorted_lines = |arguments| {
        let mut lines = Vec::from_iter(cluster.run_command(arguments).lines().map(String::from));
        lines.sort();
        lines
    };
    let expected =
        ["+\t/top/new", "-\t/top/fifo", "M\t/top", "M\t/top/a/Small.BAM", "R\t/top/a-b\t/top/renamed"];
    assert_eq!(list_sorted_lines("snapshot diff old new"), expected);
    let lines = list_sorted_lines("snapshot diff new old --json");
    assert_eq!(lines[0], r#"{"change":"added","old":null,"new":{"path":"/top/fifo"}}"#);
    assert_eq!(lines[4], r#"{"change":"renamed","old":{"path":"/top/renamed"},"new":{"path":"/top/a-b"}}"#);
    assert!(cluster.run_command("snapshot diff old new --print0").contains("R\0/top/a-b\0/top/renamed\0"));
    assert_eq!(cluster.run_command("snapshot diff new new"), "");
    cluster.assert_command_fails("snapshot diff old missing", "no such snapshot");
}

#[test]
fn path_in_the_file_system_is_resolved_as_through_a_mount() {
    let cluster = Cluster::start("--mounts 1");
    cluster.run_script(&format!(
        "{CREATE_TREE}; ln -s /top/a absolute; ln -s ../deep a/deep/self; ln -s loop loop"
    ));
    for path in ["/top/directory-link/deep/", "/top/absolute/deep/self/.", "//../top/a-b/../a/deep/deeper/.."]
    {
        assert_eq!(cluster.run_command(&format!("find {path} --type f")).lines().count(), 1, "path={path}");
    }
    cluster.assert_command_fails("find /top/sparse/", "Not a directory");
    cluster.assert_command_fails("find /top/dangling", "No such file or directory");
    cluster.assert_command_fails("find /top/loop", "Too many levels of symbolic links");
    cluster.assert_command_fails(&format!("find /{}", "a".repeat(256)), "File name too long");
}
