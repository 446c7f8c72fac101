use rustix::fs::{FlockOperation, fcntl_lock, flock};
use rustix::io::Errno;
use rustix::process::Signal;

use super::killed_mounts::crash_mount;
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
        crash_mount(cluster, "mount-0");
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

#[test]
fn killed_lock_holders_and_waiters_exit_during_an_outage_and_leave_no_lock() {
    run_in_each_kernel_mode("--set lease=20s", |cluster, _| {
        cluster.run_script(
            r#"python3 -c 'if True:
            import fcntl, glob, multiprocessing, os, signal, time
            barrier = multiprocessing.Barrier(5)
            def acquire_lock(index: int, descriptor: int) -> None:
                if index == 0:
                    fcntl.lockf(descriptor, fcntl.LOCK_EX)
                private_descriptor = os.open(f"mnt/0/{index}", os.O_RDWR)
                barrier.wait()
                barrier.wait()
                if index == 3:
                    fcntl.flock(private_descriptor, fcntl.LOCK_EX)
                elif index > 0:
                    fcntl.lockf(descriptor, fcntl.LOCK_EX | (fcntl.LOCK_NB if index == 2 else 0))
                signal.pause()
            def signal_servers(number: int) -> None:
                for path in glob.glob("server-*/pid"):
                    os.kill(int(open(path).read()), number)
            descriptors = [os.open(f"mnt/0/{index}", os.O_CREAT | os.O_RDWR) for index in range(4)]
            children = [multiprocessing.Process(target=acquire_lock, args=pair) for pair in enumerate(descriptors)]
            for child in children:
                child.start()
            barrier.wait()
            signal_servers(signal.SIGSTOP)
            barrier.wait()
            time.sleep(0.5)
            for child in children:
                child.kill()
            for child in children:
                child.join(10)
            exit_codes = [child.exitcode for child in children]
            signal_servers(signal.SIGCONT)
            assert exit_codes == [-signal.SIGKILL] * 4, exit_codes
            for index in range(4):
                for lock_file in fcntl.lockf, fcntl.flock:
                    lock_file(os.open(f"mnt/1/{index}", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)'"#,
        );
    });
}

/// The kernel sends RELEASE in the background.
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
