//! What a process needs to mount. There is no reduced mode: see `journal/one-kind-of-mount.md`.

use std::fs::File;
use std::io;

use rustix::thread::CapabilitySet;

/// `CAP_MKNOD` creates the node of the loop device.
const REQUIRED_CAPABILITIES: CapabilitySet = CapabilitySet::SYS_ADMIN
    .union(CapabilitySet::SYS_PTRACE)
    .union(CapabilitySet::SYS_NICE)
    .union(CapabilitySet::DAC_OVERRIDE)
    .union(CapabilitySet::DAC_READ_SEARCH)
    .union(CapabilitySet::MKNOD);

/// The OOM killer then prefers any process that uses less than nine tenths of the memory.
const OOM_SCORE_ADJUSTMENT: &str = "-900";

/// Keeps this process from waiting for its own mount's writebacks when it allocates memory, and from being the OOM killer's
/// first choice. Only later threads and children inherit the former. Needs `CAP_SYS_RESOURCE`.
pub fn protect_from_memory_pressure() -> io::Result<()> {
    rustix::process::configure_io_flusher_behavior(true)?;
    std::fs::write("/proc/self/oom_score_adj", OOM_SCORE_ADJUSTMENT)
}

fn build_refusal(kind: io::ErrorKind, requirement: &str) -> io::Error {
    io::Error::new(
        kind,
        format!(
            "a mount needs {requirement}; mount as root on the host, and bind-mount that into a container"
        ),
    )
}

pub fn check_root_user() -> io::Result<()> {
    let uid = rustix::process::geteuid();
    let build_error =
        || build_refusal(io::ErrorKind::PermissionDenied, &format!("root (uid={})", uid.as_raw()));
    uid.is_root().then_some(()).ok_or_else(build_error)
}

/// Fails unless this process can mount: it is root in the initial user namespace, with the required capabilities and devices.
pub fn check_mount_requirements() -> io::Result<()> {
    let refuse = |requirement: &str| Err(build_refusal(io::ErrorKind::PermissionDenied, requirement));
    check_root_user()?;
    // A kernel without user namespaces has no such file.
    if std::fs::read_to_string("/proc/self/uid_map")
        .is_ok_and(|map| map.split_whitespace().ne(["0", "0", "4294967295"]))
    {
        return refuse("the initial user namespace");
    }
    let missing = REQUIRED_CAPABILITIES - rustix::thread::capabilities(None)?.effective;
    if !missing.is_empty() {
        return refuse(
            &Vec::from_iter(missing.iter_names().map(|(name, _)| format!("CAP_{name}"))).join(", "),
        );
    }
    for (path, module) in [("/dev/fuse", "fuse"), ("/dev/loop-control", "loop")] {
        File::options().read(true).write(true).open(path).map_err(|error| {
            build_refusal(
                error.kind(),
                &format!("{path} of the {module} kernel module (open failed: {error})"),
            )
        })?;
    }
    Ok(())
}
