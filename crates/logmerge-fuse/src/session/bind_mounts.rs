//! Tells whether this process's mount namespace has several mounts of its file system. Unmounting one of those sends no request.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use parking_lot::Mutex;

use crate::own_mount::OwnMount;

pub struct BindMounts {
    /// Has a priority event after each change of the mount table.
    mount_table: File,
    /// `None` until the table has been read.
    has_bind_mount: Mutex<Option<bool>>,
}

impl BindMounts {
    pub fn new() -> io::Result<Self> {
        Ok(Self { mount_table: File::open("/proc/self/mountinfo")?, has_bind_mount: Mutex::new(None) })
    }

    /// Reflects every `mount` and `umount` that has returned. Reads the table only after a change.
    pub fn has_bind_mount(&self, own_mount: &OwnMount) -> bool {
        // The poll consumes the event, so no other thread may use the previous result until the table has been read.
        let mut has_bind_mount = self.has_bind_mount.lock();
        let mut request =
            libc::pollfd { fd: self.mount_table.as_raw_fd(), events: libc::POLLPRI, revents: 0 };
        // SAFETY: the call accesses one `pollfd`.
        if unsafe { libc::poll(&mut request, 1, 0) } != 0 {
            *has_bind_mount = None;
        }
        *has_bind_mount.get_or_insert_with(|| own_mount.count_mounts() > 1)
    }
}
