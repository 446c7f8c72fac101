use rustix::fs::{FlockOperation, fcntl_lock, flock};
use rustix::io::Errno;
use rustix::process::Signal;

use super::{open_read_write, run_in_each_kernel_mode};

#[test]
fn closing_any_descriptor_releases_fcntl_locks_but_not_flock() {
    run_in_each_kernel_mode("", |cluster, [first, second, _]| {
        let [holder, waiter] = [first, second].map(|mount| open_read_write(mount.join("file")));
        for lock_file in [fcntl_lock, flock] {
            lock_file(&holder, FlockOperation::LockExclusive).unwrap();
            assert_eq!(lock_file(&waiter, FlockOperation::NonBlockingLockShared), Err(Errno::AGAIN));
        }
        drop(open_read_write(first.join("file")));
        fcntl_lock(&waiter, FlockOperation::NonBlockingLockExclusive).unwrap();
        // `flock --timeout` interrupts its system call with a timer signal.
        assert_eq!(cluster.run_script("flock --timeout 0.2 -E 7 mnt/2/file true || echo $?"), "7\n");
        drop(holder);
        flock(&waiter, FlockOperation::LockExclusive).unwrap();
    });
}

#[test]
fn locks_of_a_dead_mount_are_released() {
    run_in_each_kernel_mode("--set lease=3s", |cluster, [first, second, _]| {
        let [holder, waiter] = [first, second].map(|mount| open_read_write(mount.join("file")));
        let lock_both = |file| {
            fcntl_lock(file, FlockOperation::LockExclusive).and(flock(file, FlockOperation::LockExclusive))
        };
        lock_both(&holder).unwrap();
        cluster.send_signal("mount-0", Signal::KILL);
        lock_both(&waiter).unwrap();
    });
}

#[test]
fn fatal_signal_ends_a_wait_for_a_cluster_lock() {
    run_in_each_kernel_mode("--set lease=20s", |cluster, [first, ..]| {
        std::fs::write(first.join("file"), "contents").unwrap();
        cluster.send_signal("mount-0", Signal::STOP);
        let exit_status = cluster.run_script("timeout 0.2 cat mnt/1/file || echo $?");
        let client_count = cluster.get_status_number("clients");
        cluster.send_signal("mount-0", Signal::CONT);
        assert_eq!(exit_status, "124\n");
        assert_eq!(client_count, 3, "the wait lasted until the lock's holder was fenced");
    });
}

/// The kernel sends RELEASE in the background. The test has its own process, since a child of this one would
/// inherit its descriptors.
#[test]
fn lock_is_free_as_soon_as_the_last_descriptor_is_closed() {
    run_in_each_kernel_mode("", |cluster, _| {
        cluster.run_script(
            r#"python3 -c 'if True:
            import contextlib, fcntl, os, struct
            for index in range(400):
                def lock_file(descriptor: int) -> None:
                    if index % 4 < 2:
                        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    else:
                        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("h30x", fcntl.F_WRLCK))
                holder, waiter = (os.open(f"mnt/{mount}/file", os.O_CREAT | os.O_RDWR) for mount in (0, index % 2))
                lock_file(holder)
                os.close(os.dup(holder))
                with contextlib.suppress(BlockingIOError):
                    lock_file(waiter)
                    raise AssertionError(f"closing a duplicate released the lock ({index=})")
                os.close(holder)
                lock_file(waiter)
                os.close(waiter)'"#,
        );
    });
}

#[test]
fn signal_interrupts_a_wait_for_a_byte_range() {
    run_in_each_kernel_mode("", |cluster, _| {
        let script = r#"python3 -c 'if True:
            import fcntl, signal
            holder, waiter = open("mnt/0/file", "w"), open("mnt/1/file", "w")
            fcntl.lockf(holder, fcntl.LOCK_EX, 10, 0)
            fcntl.lockf(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 10)
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.2)
                fcntl.lockf(waiter, fcntl.LOCK_EX, 1, 9)
            except KeyboardInterrupt:
                print("interrupted")
            holder.close()
            fcntl.lockf(open("mnt/2/file", "w"), fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 0)'"#;
        assert_eq!(cluster.run_script(script), "interrupted\n");
    });
}

#[test]
fn two_nodes_that_upgrade_a_shared_flock_do_not_deadlock() {
    run_in_each_kernel_mode("", |cluster, _| {
        cluster.run_script(
            "exec 3> mnt/0/file 4> mnt/1/file; flock --shared 3; flock --shared 4
            upgrade_lock() { flock --timeout 30 $1; flock --unlock $1; }
            upgrade_lock 3 & upgrade_lock 4; wait $!",
        );
    });
}
