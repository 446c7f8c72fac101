//! The path that a sleeping thread has passed to its system call.

use std::ffi::{CStr, OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use procfs::process::Process;

use super::read_call_registers;
use crate::own_mount::run_without_descriptors;

fn get_last_path_index(call_number: libc::c_long) -> usize {
    match call_number {
        libc::SYS_renameat | libc::SYS_renameat2 | libc::SYS_linkat => 3,
        libc::SYS_symlinkat => 2,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open | libc::SYS_mkdir | libc::SYS_mknod => 0,
        _ => 1,
    }
}

/// Returns the last component of the path that the thread is creating or renaming to. For other calls, the result is arbitrary.
pub async fn read_target_name(thread_id: u32) -> Option<OsString> {
    let registers = read_call_registers(thread_id).await?;
    let mut words = registers.split(" 0x");
    let index = get_last_path_index(words.next()?.parse().ok()?);
    let address = u64::from_str_radix(words.nth(index)?, 16).ok()?;
    let read_name = move || {
        let mut bytes = vec![0; libc::PATH_MAX as usize];
        let length = Process::new(thread_id as i32).ok()?.mem().ok()?.read_at(&mut bytes, address).ok()?;
        let path = CStr::from_bytes_until_nul(&bytes[..length]).ok()?;
        Some(Path::new(OsStr::from_bytes(path.to_bytes())).file_name()?.to_owned())
    };
    run_without_descriptors(read_name).await?
}
