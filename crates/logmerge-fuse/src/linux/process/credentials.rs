//! A thread's groups, capabilities and user namespace.

use std::ops::Range;
use std::os::fd::AsRawFd;

use logmerge_fs::{Caller, Credentials};

use super::{ThreadStatus, read_thread_file};

/// Whether the thread is in this process's user namespace, or one with the same user ids.
pub fn has_own_user_ids(thread_id: u32) -> bool {
    read_thread_file(thread_id, "uid_map") == read_thread_file(std::process::id(), "uid_map")
}

/// The ids of this process's user namespace that the thread's maps, each range with its first id there. `file_name` is
/// `uid_map` or `gid_map`.
fn read_id_map(thread_id: u32, file_name: &str) -> Vec<(u64, Range<u64>)> {
    let text = read_thread_file(thread_id, file_name);
    // The second column has the reader's ids, unless the reader is in the same namespace.
    let column = usize::from(text != read_thread_file(std::process::id(), file_name));
    let parse_line = |line: &str| {
        let numbers = Vec::from_iter(line.split_whitespace().map_while(|word| word.parse::<u64>().ok()));
        numbers.get(2).map(|count| (numbers[0], numbers[column]..numbers[column] + count))
    };
    text.lines().filter_map(parse_line).collect()
}

/// The uid that has created the thread's user namespace, unless this process has the same ids.
fn read_namespace_owner(thread_id: u32) -> Option<u32> {
    (!has_own_user_ids(thread_id)).then_some(())?;
    let namespace = std::fs::File::open(format!("/proc/{thread_id}/ns/user")).ok()?;
    let mut uid: libc::uid_t = 0;
    // SAFETY: the request writes one `uid_t`.
    (unsafe { libc::ioctl(namespace.as_raw_fd(), libc::NS_GET_OWNER_UID, &raw mut uid) } == 0).then_some(uid)
}

/// Returns no groups or capabilities if the kernel has overridden the thread's uid for the request, as overlayfs does. `/proc`
/// does not show those credentials.
pub fn read_credentials(caller: Caller) -> Credentials {
    let status = ThreadStatus::read(caller.id).0;
    let overridden_uid = status.as_ref().map(|status| status.fuid).filter(|uid| *uid != caller.uid);
    let (gids, capabilities) = status
        .filter(|_| overridden_uid.is_none())
        .map(|status| (status.groups.into_iter().chain([status.fgid]).collect(), status.capeff))
        .unwrap_or_default();
    let id_maps = ["uid_map", "gid_map"].map(|file_name| read_id_map(caller.id, file_name));
    let is_namespace_administrator =
        id_maps[0].iter().any(|(first_id, uids)| (*first_id, uids.start) == (0, caller.uid.into()))
            || read_namespace_owner(caller.id) == Some(caller.uid);
    let [mapped_uids, mapped_gids] = id_maps.map(|map| map.into_iter().map(|(_, ids)| ids).collect());
    Credentials { gids, capabilities, mapped_uids, mapped_gids, is_namespace_administrator, overridden_uid }
}
