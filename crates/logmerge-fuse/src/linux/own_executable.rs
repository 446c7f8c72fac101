//! Builds the commands that run the current executable again.
//!
//! A child that mapped a library from this process's own mount would keep that mount busy. So the dynamic loader's variables
//! keep only the paths that existed before the mount did.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::process::Command;

use parking_lot::Mutex;

/// The results of [`filter_loader_variables`], by variable name.
static LOADER_VARIABLES: Mutex<BTreeMap<&str, OsString>> = Mutex::new(BTreeMap::new());

/// Call it before mounting, while a path into the file system does not resolve.
pub fn filter_loader_variables(mount_point: &Path) {
    let mut variables = LOADER_VARIABLES.lock();
    for (name, separators) in [("LD_LIBRARY_PATH", b":;"), ("LD_PRELOAD", b": ")] {
        let Some(value) = variables.remove(name).or_else(|| std::env::var_os(name)) else { continue };
        let mut entries = Vec::from_iter(value.as_bytes().split(|byte| separators.contains(byte)));
        entries.retain(|entry| is_outside_mount(Path::new(OsStr::from_bytes(entry)), mount_point));
        variables.insert(name, OsString::from_vec(entries.join(&b':')));
    }
}

fn is_outside_mount(path: &Path, mount_point: &Path) -> bool {
    // Only the loader can resolve a bare library name, or a token such as `$LIB`.
    if path.is_relative() || path.as_os_str().as_bytes().contains(&b'$') {
        return !path.starts_with(mount_point);
    }
    let mount_point = mount_point.canonicalize().unwrap_or_else(|_| mount_point.into());
    path.canonicalize().is_ok_and(|path| !path.starts_with(mount_point))
}

/// The command's working directory is `/`.
pub fn build_own_command() -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.current_dir("/").envs(LOADER_VARIABLES.lock().iter());
    command
}
