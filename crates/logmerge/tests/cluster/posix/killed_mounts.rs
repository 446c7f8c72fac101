//! The end of a connection whose mount process and watchdog are killed.

use rustix::process::{PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open};

use super::lease_expiry::find_watchdog;
use super::{run_as_root, run_in_each_kernel_mode};
use crate::fixture::{Cluster, wait_until};

/// Kills a mount and its watchdog, so that it keeps its locks as if its host had crashed.
pub fn crash_mount(cluster: &Cluster, node: &str) {
    let watchdog_id = find_watchdog(cluster, node).unwrap();
    cluster.send_signal(node, Signal::STOP);
    kill_process(watchdog_id, Signal::KILL).unwrap();
    cluster.send_signal(node, Signal::KILL);
}

/// This process's copy of the device has the effect of a killed thread that waits for a page.
#[test]
fn connection_is_aborted_although_a_device_stays_open() {
    run_as_root(|| {
        run_in_each_kernel_mode("--set lease=4s", |cluster, [mount, ..]| {
            let watchdog_id = find_watchdog(cluster, "mount-0").unwrap();
            let watchdog = pidfd_open(watchdog_id, PidfdFlags::empty()).unwrap();
            let _device = pidfd_getfd(watchdog, libc::STDOUT_FILENO, PidfdGetfdFlags::empty()).unwrap();
            crash_mount(cluster, "mount-0");
            // No TTL saves the request for an absent name.
            let path = mount.join("absent");
            // A request that a dying thread reads fails with `EIO` before the abort, and a queued one with `ECONNABORTED` at the abort.
            let call = std::thread::spawn(move || {
                std::iter::repeat_with(|| path.metadata().unwrap_err().raw_os_error())
                    .find(|errno| !matches!(errno, Some(libc::EIO | libc::ECONNABORTED)))
            });
            wait_until(|| call.is_finished());
            assert_eq!(call.join().unwrap(), Some(Some(libc::ENOTCONN)));
            // Twice the longest TTL.
            std::thread::sleep(std::time::Duration::from_secs(1));
            assert_eq!(mount.metadata().unwrap_err().raw_os_error(), Some(libc::ENOTCONN));
        })
    });
}
