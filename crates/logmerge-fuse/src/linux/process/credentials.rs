//! A thread's groups, capabilities and user namespace.

use std::ops::Range;

use logmerge_fs::{Caller, Credentials};

use super::{ThreadStatus, read_thread_file};

/// Whether the thread is in this process's user namespace, or one with the same user ids.
pub fn has_own_user_ids(thread_id: u32) -> bool {
    read_thread_file(thread_id, "uid_map") == read_thread_file(std::process::id(), "uid_map")
}

/// The ids of this process's user namespace that the thread's maps. `file_name` is `uid_map` or `gid_map`.
fn read_id_map(thread_id: u32, file_name: &str) -> Vec<Range<u64>> {
    let text = read_thread_file(thread_id, file_name);
    // The second column has the reader's ids, unless the reader is in the same namespace.
    let column = usize::from(text != read_thread_file(std::process::id(), file_name));
    let parse_line = |line: &str| {
        let numbers = Vec::from_iter(line.split_whitespace().map_while(|word| word.parse::<u64>().ok()));
        numbers.get(2).map(|count| numbers[column]..numbers[column] + count)
    };
    text.lines().filter_map(parse_line).collect()
}

/// Returns no groups or capabilities if the kernel has overridden the thread's uid for the request, as overlayfs does. `/proc`
/// does not show those credentials.
pub fn read_credentials(caller: Caller) -> Credentials {
    let status = ThreadStatus::read(caller.id).0;
    let (gids, capabilities) = status
        .filter(|status| status.fuid == caller.uid)
        .map(|status| (status.groups.into_iter().chain([status.fgid]).collect(), status.capeff))
        .unwrap_or_default();
    let [mapped_uids, mapped_gids] =
        ["uid_map", "gid_map"].map(|file_name| read_id_map(caller.id, file_name));
    Credentials { gids, capabilities, mapped_uids, mapped_gids }
}
