//! Prototype: requests the next name of a walk before the kernel locks its directory.
use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;

pub fn read_next_names(thread_id: u32, directory_name: &std::ffi::OsStr) -> Option<Vec<OsString>> {
    let text = std::fs::read_to_string(format!("/proc/{thread_id}/syscall")).ok()?;
    let mut words = text.split_whitespace();
    let number: i64 = words.next()?.parse().ok()?;
    let arguments = Vec::from_iter(words.filter_map(|word| u64::from_str_radix(word.get(2..)?, 16).ok()));
    let indexes: &[usize] = match number {
        libc::SYS_openat | libc::SYS_statx | libc::SYS_newfstatat | libc::SYS_unlinkat => &[1],
        libc::SYS_unlink => &[0],
        libc::SYS_rename => &[1],
        libc::SYS_renameat | libc::SYS_renameat2 => &[3],
        _ => return None,
    };
    let memory = std::fs::File::open(format!("/proc/{thread_id}/mem")).ok()?;
    let mut names = Vec::new();
    for index in indexes {
        let mut bytes = [0; 512];
        memory.read_at(&mut bytes, *arguments.get(*index)?).ok()?;
        let mut components = bytes.split(|byte| *byte == 0).next()?.split(|byte| *byte == b'/');
        components.find(|name| *name == directory_name.as_bytes())?;
        let name = components.next()?;
        if components.next().is_none() {
            names.push(OsString::from_vec(name.to_vec()));
        }
    }
    Some(names)
}
