//! Several users on several nodes. Users 1001 and 1002 have the supplementary group 2000, and user 1003 has none.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::Uid;
use rustix::thread::{CapabilitySet, CapabilitySets};

use super::{open_read_write, run_as_root, run_in_each_kernel_mode, run_threads, run_with_background};

const FUNCTIONS: &str = r#"
umask 002
export LC_ALL=C
trap 'echo "failed: $BASH_COMMAND" >&2' ERR
run_as() { setpriv --reuid "$1" --regid "$1" --groups $(($1 == 1003 ? 1003 : 2000)) sh -ec "$2"; }
assert_denied() { [[ $(run_as "$@" 2>&1) =~ 'Permission denied'|'not permitted' ]] || { echo "allowed: $*"; exit 1; }; }
assert_stat() { [[ $(stat -c '%u:%g %a' "$1") == "$2" ]] || { stat "$1"; echo "expected=$2"; exit 1; }; }
"#;

fn run_user_script(script: &str) {
    run_as_root(|| {
        run_in_each_kernel_mode("", |cluster, _| drop(cluster.run_script(&format!("{FUNCTIONS}{script}"))))
    });
}

#[test]
fn setgid_directory_is_shared_by_a_supplementary_group() {
    run_user_script(
        "mkdir -m 2770 mnt/0/project; chgrp 2000 mnt/0/project
        run_as 1001 'mkdir mnt/1/project/run; echo first > mnt/1/project/run/log'
        assert_stat mnt/2/project/run '1001:2000 2775'
        assert_stat mnt/2/project/run/log '1001:2000 664'
        run_as 1002 'echo second >> mnt/2/project/run/log; touch mnt/2/project/run/log'
        run_as 1002 'setfattr -n user.name -v value mnt/2/project/run/log'
        assert_denied 1002 'setfattr -n trusted.name -v value mnt/2/project/run/log'
        assert_denied 1002 'chmod 666 mnt/2/project/run/log'
        assert_denied 1002 'touch -d @0 mnt/2/project/run/log'
        assert_denied 1001 'chgrp 1003 mnt/1/project/run/log'
        for mount in mnt/*; do assert_denied 1003 \"cat $mount/project/run/log\"; done",
    );
}

#[test]
fn sticky_directory_protects_the_files_of_other_users() {
    run_user_script(
        "mkdir -m 1777 mnt/0/tmp
        run_as 1001 'touch mnt/0/tmp/first'; run_as 1002 'touch mnt/1/tmp/second'
        assert_denied 1002 'rm -f mnt/1/tmp/first'
        assert_denied 1002 'mv -f mnt/1/tmp/second mnt/1/tmp/first'
        assert_denied 1002 'mv mnt/1/tmp/first mnt/1/tmp/third'
        chown 1002 mnt/2/tmp/first
        assert_denied 1001 'rm -f mnt/0/tmp/first'
        run_as 1002 'rm mnt/1/tmp/first'
        chmod -t mnt/2/tmp
        run_as 1001 'rm -f mnt/0/tmp/second'",
    );
}

#[test]
fn permission_change_applies_at_once_on_other_nodes() {
    run_user_script(
        "mkdir -p mnt/0/a/b; echo contents > mnt/0/a/b/file; chown -R 1001 mnt/0/a
        for path in a a/b a/b/file; do
            run_as 1001 \"read line < mnt/1/a/b/file; chmod 0 mnt/0/$path; ! (read line < mnt/1/a/b/file)\"
            assert_denied 1003 'cat mnt/1/a/b/file'
            run_as 1001 \"chmod 755 mnt/0/$path; read line < mnt/1/a/b/file\"
        done",
    );
}

/// The kernel compares the caller with its copy of the owner, whether or not that copy has been invalidated.
#[test]
fn owner_check_follows_a_remote_chown() {
    let script = "touch mnt/0/opened; chown 1001 mnt/0/opened; exec 3< mnt/1/opened; chown 1002 mnt/0/opened
        for call in 'chmod(3, 0o777)' 'chown(3, -1, 2000)' 'utime(3, (0, 0))'; do
            assert_denied 1001 \"/usr/bin/python3 -c 'import os; os.$call'\"
        done
        for name in file directory; do
            if [[ $name == file ]]; then : > mnt/1/file; else mkdir mnt/1/old; test -d mnt/1/old; mv mnt/1/old mnt/1/$name; fi
            chown 1001 mnt/0/$name
            run_as 1001 \"/usr/bin/python3 -c 'import os, sys; os.chmod(sys.argv[1], 0o700)' mnt/1/$name\"
        done";
    run_as_root(|| {
        run_in_each_kernel_mode("--set lease=300s", |cluster, _| {
            drop(cluster.run_script(&format!("{FUNCTIONS}{script}")))
        })
    });
}

/// Changes the modes of `directory` and `directory/file` below `changer`, while both are written below `writer`. After
/// each change, their owner opens the file relative to a descriptor of `writer`.
fn check_mode_changes_during_writes(changer: &Path, writer: &Path) {
    fs::create_dir(changer.join("directory")).unwrap();
    let (start, file) = (File::open(writer).unwrap(), open_read_write(writer.join("directory/file")));
    let write = |thread_index, round| match thread_index {
        0 | 1 => file.write_all_at(b"x", 0).unwrap(),
        _ => fs::create_dir(writer.join(format!("directory/{thread_index}-{round}"))).unwrap(),
    };
    let open_without_capabilities = |_| {
        let [effective, permitted, inheritable] = [CapabilitySet::empty(); 3];
        rustix::thread::set_capabilities(None, CapabilitySets { effective, permitted, inheritable }).unwrap();
        rustix::fs::openat(&start, "directory/file", OFlags::RDONLY, Mode::empty()).err()
    };
    run_with_background(4, write, || {
        for path in ["directory", "directory/file"].repeat(20) {
            for (mode, expected) in [(0o000, Some(Errno::ACCESS)), (0o755, None)] {
                fs::set_permissions(changer.join(path), Permissions::from_mode(mode)).unwrap();
                assert_eq!(
                    run_threads(1, open_without_capabilities),
                    [expected],
                    "path={path}, mode={mode:o}"
                );
            }
        }
    });
}

#[test]
fn permission_change_applies_at_once_to_a_walk_from_a_descriptor() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |cluster, [changer, writer, _]| {
            check_mode_changes_during_writes(changer, writer);
            fs::create_dir_all(changer.join("unsearchable/start")).unwrap();
            fs::set_permissions(changer.join("unsearchable"), Permissions::from_mode(0o000)).unwrap();
            let [changer, writer] = [changer, writer].map(|mount| mount.join("unsearchable/start"));
            check_mode_changes_during_writes(&changer, &writer);
            assert_eq!(cluster.run_script("sed -n '/refresh failed/p' mount-*/log"), "");
        })
    });
}

/// The kernel discards an attribute reply that overlaps a write to the file or an invalidation of the directory.
#[test]
fn permission_change_applies_at_once_on_a_node_that_is_writing() {
    run_as_root(|| {
        run_in_each_kernel_mode("", |_, [changer, writer, _]| {
            fs::create_dir(changer.join("directory")).unwrap();
            let file = open_read_write(writer.join("directory/file"));
            let write = |thread_index, round| match thread_index {
                0 | 1 => file.write_all_at(b"x", 0).unwrap(),
                _ => fs::create_dir(writer.join(format!("directory/{thread_index}-{round}"))).unwrap(),
            };
            let open_as_user = |_| {
                rustix::thread::set_thread_uid(Uid::from_raw(1003)).unwrap();
                File::open(writer.join("directory/file")).err().map(|error| error.kind())
            };
            run_with_background(4, write, || {
                for path in ["directory", "directory/file"].repeat(20) {
                    for (mode, expected) in [(0o700, Some(ErrorKind::PermissionDenied)), (0o755, None)] {
                        fs::set_permissions(changer.join(path), Permissions::from_mode(mode)).unwrap();
                        assert_eq!(run_threads(1, open_as_user), [expected], "path={path}, mode={mode:o}");
                    }
                }
            });
        })
    });
}

#[test]
fn unprivileged_change_clears_set_id_bits_that_another_node_set() {
    run_user_script(
        "for change in 'echo x >&3' 'echo x >> mnt/1/file' ': > mnt/1/file' 'truncate -s 9 mnt/1/file' 'fallocate -l 99 mnt/1/file'; do
            echo contents > mnt/0/file; exec 3<> mnt/1/file
            chmod 6777 mnt/0/file; run_as 1001 \"$change\"; assert_stat mnt/2/file '0:0 777'
            chmod 6777 mnt/0/file; sh -c \"$change\"; assert_stat mnt/2/file '0:0 6777'
        done
        chown 1001 mnt/1/file; assert_stat mnt/2/file '1001:0 777'",
    );
}

#[test]
fn acl_change_applies_at_once_on_other_nodes() {
    run_user_script(
        "mkdir -p mnt/0/a/b; echo contents > mnt/0/a/b/file
        exec 5< mnt/1/a/b/file
        for path in a a/b a/b/file; do for round in 1 2 3; do
            run_as 1003 'read line < mnt/1/a/b/file'
            setfacl -m u:1003:- mnt/0/$path; ln mnt/0/a/b/file mnt/0/a/b/link
            assert_denied 1003 'cat mnt/1/a/b/link'
            assert_denied 1003 'cat mnt/1/a/b/file'
            run_as 1001 'read line < mnt/1/a/b/file'
            setfacl -b mnt/0/$path; rm mnt/0/a/b/link
        done; done
        setfacl -m g:2000:rw,o::- mnt/0/a/b/file
        assert_stat mnt/1/a/b/file '0:0 660'
        run_as 1001 'echo more >> mnt/1/a/b/file'
        chmod g-w mnt/2/a/b/file
        assert_denied 1001 'echo more >> mnt/1/a/b/file'
        getfacl -cn mnt/1/a/b/file | grep -x 'mask::r--'
        assert_denied 1001 'setfacl -m u:1001:rwx mnt/1/a/b/file'
        chown 1003 mnt/0/a/b/file; chmod 2750 mnt/0/a/b/file
        run_as 1003 'setfacl -m u:1001:r mnt/1/a/b/file'
        assert_stat mnt/2/a/b/file '1003:0 760'",
    );
}

#[test]
fn default_acl_is_inherited_and_replaces_the_umask() {
    run_user_script(
        r#"assert_acl() { [[ $(getfacl -cnE "$1" | xargs) == "$2" ]] || { getfacl "$1"; echo "expected=$2"; exit 1; }; }
        mkdir mnt/0/project mnt/0/plain; setfacl -d -m g:2000:rwx,o::- mnt/0/project; setfacl -d -m o::r mnt/0/plain
        umask 077
        mkdir mnt/1/project/run; touch mnt/2/project/run/log mnt/1/plain/file mnt/1/file; ln -s log mnt/1/project/run/link
        assert_stat mnt/0/file '0:0 600'
        assert_stat mnt/0/project/run/link '0:0 777'
        assert_acl mnt/0/plain/file 'user::rw- group::rw- other::r--'
        assert_acl mnt/0/project/run/log 'user::rw- group::rwx group:2000:rwx mask::rw- other::---'
        run_as 1001 'echo line >> mnt/0/project/run/log'
        assert_denied 1003 'ls mnt/0/project/run'
        setfacl -k mnt/0/project/run; touch mnt/1/project/run/later
        assert_acl mnt/2/project/run/later 'user::rw- group::--- other::---'"#,
    );
}

#[test]
fn copying_programs_keep_acls() {
    run_user_script(
        r#"echo contents > mnt/2/source; chmod 640 mnt/2/source; setfacl -m u:1003:rw mnt/2/source
        cp -p mnt/2/source mnt/0/cp; rsync -aA mnt/2/source mnt/0/rsync
        python3 -c 'import shutil; shutil.copy2("mnt/2/source", "mnt/0/copy2")'
        for name in cp rsync copy2; do
            [[ $(getfacl -cn mnt/1/$name | xargs) == 'user::rw- user:1003:rw- group::r-- mask::rw- other::---' ]] || exit 1
        done"#,
    );
}
