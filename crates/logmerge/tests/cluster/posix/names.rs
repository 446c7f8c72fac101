use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, RenameFlags, linkat, renameat_with};
use rustix::io::Errno;

use super::{assert_no_mount_was_fenced, run_in_each_kernel_mode, run_threads, run_with_background};

#[test]
fn polled_name_is_visible_as_soon_as_it_is_created() {
    run_in_each_kernel_mode("", |_, [writer, poller, _]| {
        for round in 0..50 {
            let name = format!("exitcode-{round}");
            assert!(!poller.join(&name).try_exists().unwrap());
            fs::write(writer.join(&name), "0").unwrap();
            let [polled, written] = [poller, writer].map(|mount| mount.join(&name).metadata().unwrap());
            assert_eq!((polled.len(), polled.ino()), (1, written.ino()));
            assert_eq!(polled.modified().unwrap(), written.modified().unwrap());
        }
    });
}

#[test]
fn name_under_atomic_replacement_always_opens() {
    run_in_each_kernel_mode("", |_, mounts| {
        fs::write(mounts[0].join("file"), [0; 100]).unwrap();
        let is_finished = AtomicBool::new(false);
        run_threads(4, |index| {
            let mount = &mounts[index % 3];
            if index == 0 {
                let result = (0..=255).try_for_each(|version| {
                    fs::write(mount.join("new"), [version; 100])?;
                    fs::rename(mount.join("new"), mount.join("file"))
                });
                is_finished.store(true, Ordering::Relaxed);
                result.unwrap();
            }
            while !is_finished.load(Ordering::Relaxed) {
                let contents = fs::read(mount.join("file")).unwrap();
                assert_eq!(contents, [contents[0]; 100]);
                assert_eq!(mount.join("file").metadata().unwrap().len(), 100);
            }
        });
    });
}

#[test]
fn open_with_create_succeeds_while_other_nodes_create_and_unlink() {
    run_in_each_kernel_mode("", |_, mounts| {
        run_threads(6, |index| {
            let path = mounts[index % 3].join("file");
            for _ in 0..100 {
                File::create(&path).unwrap().write_all(b"x").unwrap();
                let result = fs::remove_file(&path).map_err(|error| error.kind());
                assert!(matches!(result, Ok(()) | Err(ErrorKind::NotFound)), "{result:?}");
            }
        });
    });
}

#[test]
fn listing_returns_each_name_once_while_another_node_removes_them() {
    run_in_each_kernel_mode("", |_, [writer, lister, _]| {
        let create_file = |index| {
            let name = format!("{index:0100}");
            let inode = File::create(writer.join(&name)).unwrap().metadata().unwrap().ino();
            (name, inode)
        };
        let expected: Vec<_> = (0..1500).map(create_file).collect();
        let mut listed = Vec::new();
        for entry in lister.read_dir().unwrap().map(Result::unwrap) {
            fs::remove_file(writer.join(entry.file_name())).unwrap();
            listed.push((entry.file_name().into_string().unwrap(), entry.ino()));
        }
        assert!(listed == expected);
    });
}

#[test]
fn seekdir_returns_to_its_position_after_other_names_have_changed() {
    run_in_each_kernel_mode("", |cluster, [_, lister, _]| {
        cluster.run_script("cd mnt/0; touch {000..599}");
        let mut directory = rustix::fs::Dir::new(File::open(lister).unwrap()).unwrap();
        let entries: Vec<_> = directory.by_ref().map(Result::unwrap).collect();
        cluster.run_script("cd mnt/0; rm {110..119} 300; touch 150-{a,b}");
        // `entries[index + 1]` precedes the name `index`.
        for (index, expected) in [(100, c"100"), (140, c"140"), (300, c"301"), (160, c"160"), (599, c"599")] {
            directory.seek(entries[index + 1].offset()).unwrap();
            assert_eq!(directory.next().unwrap().unwrap().file_name(), expected);
        }
        directory.rewind();
        assert_eq!(directory.count(), entries.len() - 9);
    });
}

/// The names exceed what a directory stream keeps in memory.
#[test]
fn large_listing_is_independent_of_the_tmpdir_of_its_mount() {
    run_in_each_kernel_mode("--mount-option --fuse-threads=1", |cluster, [creator, lister, _]| {
        (0..6000).for_each(|number| drop(File::create(creator.join(format!("{number:0250}"))).unwrap()));
        for temporary_directory in [cluster.get_path("missing"), lister.clone()] {
            cluster.stop_mount(1);
            cluster.restart_nodes(&[("TMPDIR", temporary_directory.to_str().unwrap())]);
            let mut directory = rustix::fs::Dir::new(File::open(lister).unwrap()).unwrap();
            let entries: Vec<_> = directory.by_ref().map(Result::unwrap).collect();
            assert_eq!(entries.len(), 6002);
            directory.seek(entries[9].offset()).unwrap();
            assert_eq!(directory.next().unwrap().unwrap().file_name(), entries[10].file_name());
        }
    });
}

#[test]
fn directory_moved_by_another_node_can_be_moved_again() {
    run_in_each_kernel_mode("", |cluster, mounts| {
        cluster.run_script("mkdir -p mnt/0/{0/moved/child,1,2}");
        // An open descendant keeps the outdated dentry in the kernel's cache.
        let _child = File::open(mounts[0].join("0/moved/child")).unwrap();
        for (round, parents) in [0, 1, 0, 1, 2, 0, 1, 2, 1, 0].windows(2).enumerate() {
            let [from, to] = [0, 1].map(|index| mounts[round % 2].join(format!("{}/moved", parents[index])));
            fs::rename(from, &to).unwrap();
            assert!(to.join("child").is_dir());
        }
    });
}

#[test]
fn working_directory_and_fifo_survive_changes_by_another_node() {
    run_in_each_kernel_mode("", |cluster, _| {
        cluster.run_script(
            r#"other=$PWD/mnt/1
            mkdir -p mnt/0/a/b; cd mnt/0/a/b
            touch "$other/a/b/file"; chmod 700 "$other/a"
            [[ $(env pwd -P) == */mnt/0/a/b ]]
            mv "$other/a" "$other/renamed"
            [[ $(ls) == file && $(ls ../../renamed) == b && $(env pwd -P) == */mnt/0/renamed/b ]]
            mkfifo fifo; exec 3<>fifo; rm "$other/renamed/b/fifo"
            [[ $(stat -c %h - <&3) == 0 ]]"#,
        );
    });
}

#[test]
fn listing_returns_each_unchanged_name_once_during_creates_deletes_merges_and_signals() {
    run_in_each_kernel_mode("--set merge_interval=200ms", |cluster, mounts| {
        cluster.run_script("mkdir mnt/0/directory; cd mnt/0/directory; seq -w 0 9999 | xargs touch");
        let change_names = |index: usize, round: usize| {
            let get_path =
                |round| mounts[index].join(format!("directory/{:04}-{index}-{round}", round * 617 % 10_000));
            File::create(get_path(round)).unwrap();
            if round >= 5 {
                fs::remove_file(get_path(round - 5)).unwrap();
            }
        };
        let script = r#"python3 -c 'if True:
            import os, signal
            signal.signal(signal.SIGALRM, lambda *_: None)
            signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
            for _ in range(2):
                names = sorted(name for name in os.listdir("mnt/2/directory") if "-" not in name)
                assert names == [f"{index:04}" for index in range(10_000)]
            signal.setitimer(signal.ITIMER_REAL, 0)'"#;
        run_with_background(2, change_names, || drop(cluster.run_script(script)));
        assert_eq!(cluster.run_script("rm -r mnt/2/directory; ls -A mnt/0"), "");
    });
}

#[test]
fn names_of_any_bytes_up_to_the_limit_are_linked_and_exchanged() {
    run_in_each_kernel_mode("", |_, [first, second, third]| {
        let bytes: Vec<u8> = (1..=255).filter(|byte| *byte != b'/').chain([0xff; 2]).collect();
        let [name, long_name] = [255, 256].map(|length| OsStr::from_bytes(&bytes[..length]));
        let unnamed = rustix::fs::open(first, OFlags::TMPFILE | OFlags::WRONLY, Mode::RWXU).unwrap();
        rustix::io::write(&unnamed, b"contents").unwrap();
        assert_eq!(second.read_dir().unwrap().count(), 0);
        let descriptor_path = format!("/proc/self/fd/{}", unnamed.as_raw_fd());
        linkat(CWD, descriptor_path, CWD, first.join(name), AtFlags::SYMLINK_FOLLOW).unwrap();
        assert_eq!(rustix::fs::rename(second.join(name), second.join(long_name)), Err(Errno::NAMETOOLONG));
        assert_eq!(
            third.read_dir().unwrap().map(|entry| entry.unwrap().file_name()).collect::<Vec<_>>(),
            [name]
        );

        fs::create_dir_all(first.join("parent/directory/child")).unwrap();
        renameat_with(CWD, second.join(name), CWD, second.join("parent/directory"), RenameFlags::EXCHANGE)
            .unwrap();
        assert_eq!(fs::read(first.join("parent/directory")).unwrap(), b"contents");
        assert!(first.join(name).join("child").is_dir());
    });
}

#[test]
fn repeated_renames_of_a_directory_do_not_starve_another_node() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        let get_path = |round: usize| first.join((round % 2).to_string());
        fs::create_dir(get_path(0)).unwrap();
        let rename_directory = |_, round| fs::rename(get_path(round), get_path(round + 1)).unwrap();
        run_with_background(1, rename_directory, || {
            (0..20).for_each(|_| assert!(second.read_dir().unwrap().count() > 0));
        });
        assert_no_mount_was_fenced(cluster);
    });
}
