//! Repeats the current test in a process of its own.
//!
//! In a shared process, each child of one test inherits the descriptors of all others until its `execve`. It keeps their
//! file locks, writes their modified pages back when it closes them, and waits if their mount is stopped.

use std::cell::Cell;
use std::process::Command;

use rustix::process::{Signal, geteuid, set_parent_process_death_signal};

/// Set in a process that runs one test.
const ISOLATION_VARIABLE: &str = "LOGMERGE_TEST_IS_ISOLATED";

thread_local! {
    static HAS_REPEATED_TEST: Cell<bool> = const { Cell::new(false) };
}

/// `launcher` is a command line that accepts variable assignments and a program.
fn repeat_current_test(launcher: &[&str]) {
    // The child has also made the later calls of this test.
    if HAS_REPEATED_TEST.replace(true) {
        return;
    }
    // A process that a failed test leaves behind would keep a pipe open.
    let (output_file, output_path) = tempfile::NamedTempFile::new().unwrap().into_parts();
    let status = Command::new(launcher[0])
        .args(&launcher[1..])
        .args([format!("PATH={}", std::env::var("PATH").unwrap()), format!("{ISOLATION_VARIABLE}=1")])
        .arg(std::env::current_exe().unwrap())
        .args(["--include-ignored", "--nocapture", "--exact", std::thread::current().name().unwrap()])
        .stdout(output_file.try_clone().unwrap())
        .stderr(output_file)
        .status()
        .unwrap();
    let output = String::from_utf8_lossy(&std::fs::read(output_path).unwrap()).into_owned();
    print!("{output}");
    assert!(status.success() && output.contains(" 1 passed;"), "the test's process failed ({status})");
}

pub fn run_in_own_process(test: impl FnOnce()) {
    if std::env::var_os(ISOLATION_VARIABLE).is_none() {
        return repeat_current_test(&["env"]);
    }
    set_parent_process_death_signal(Some(Signal::KILL)).unwrap();
    test()
}

/// Like [`run_in_own_process`]. A user other than root needs `sudo`.
pub fn run_as_root(test: impl FnOnce()) {
    if geteuid().is_root() { run_in_own_process(test) } else { repeat_current_test(&["sudo", "env"]) }
}

/// Like [`run_in_own_process`]. Root's process gets a PID namespace, so that a mount's scans of all threads omit those of other tests.
pub fn run_in_own_pid_namespace(test: impl FnOnce()) {
    // The copies of other tests' mounts would delay their unmounts. The shell stays, to reap orphans.
    const SCRIPT: &str =
        r#"umount --all --lazy -c -i --types fuseblk.logmerge,fuse.logmerge-snapshots; env "$@"; exit"#;
    const LAUNCHER: &str = "setpriv --pdeathsig=KILL unshare --pid --kill-child --mount-proc bash -c";
    if geteuid().is_root() && std::env::var_os(ISOLATION_VARIABLE).is_none() {
        repeat_current_test(&Vec::from_iter(LAUNCHER.split(' ').chain([SCRIPT, "bash"])))
    } else {
        run_in_own_process(test)
    }
}

/// Returns whether the kernel is older than `version`, and then reports the test as skipped.
pub fn is_skipped_before_linux(version: [u32; 2]) -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let is_older = release.split('.').map_while(|number| number.parse::<u32>().ok()).lt(version);
    if is_older {
        println!("skipped: the kernel is too old (release={}, required={version:?})", release.trim());
    }
    is_older
}
