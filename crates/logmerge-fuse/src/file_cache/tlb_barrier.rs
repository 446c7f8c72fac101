//! Waits until no TLB refers to a page that has been dropped.
//!
//! A thread that unmaps a file's pages flushes TLBs last. An invalidation that finds a page already unmapped drops it without
//! waiting for that thread. The thread holds the kernel's lock of the file's mappings, which a new mapping takes exclusively.
//!
//! A child process creates that mapping. `munmap` waits for the file's writebacks while it holds the lock of its address space,
//! which the threads that answer them would need.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufRead, Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_fs::InodeNumber;
use parking_lot::Mutex;
use tokio::process::{ChildStdin, ChildStdout, Command};

use crate::linux::own_executable::build_own_command;
use crate::own_mount::{InodeUse, OwnMount};

/// An argument with which [`mount`](crate::mount) runs the current executable, which must then call [`run_tlb_barriers`].
pub const TLB_BARRIER_ARGUMENT: &str = "mount-tlb-barrier";
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The main function of a barrier process. For each path on its standard input, it maps and unmaps that file, and writes the
/// errno or 0 as one byte.
pub fn run_tlb_barriers() -> io::Result<()> {
    rustix::thread::set_name(c"tlb-barrier")?;
    for path in io::stdin().lock().lines() {
        let map_and_unmap = |file| memmap2::MmapOptions::new().len(1).map_raw_read_only(&file).map(drop);
        let error = File::open(path?).and_then(map_and_unmap).err();
        let errno = error.map_or(0, |error| error.raw_os_error().unwrap_or(libc::EIO));
        rustix::io::write(io::stdout(), &[errno as u8])?;
    }
    Ok(())
}

/// Exits at the end of its input, and the runtime then reaps it.
struct BarrierProcess {
    child: tokio::process::Child,
    input: ChildStdin,
    output: ChildStdout,
}

impl BarrierProcess {
    fn spawn() -> io::Result<Self> {
        let mut command = Command::from(build_own_command());
        command.arg0("logmerge").arg(TLB_BARRIER_ARGUMENT).process_group(0);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
        Ok(Self { child, input, output })
    }

    async fn run_barrier(&self, own_mount: &Arc<OwnMount>, inode: InodeNumber) -> io::Result<()> {
        // The thread has no descriptors of its own.
        let [input_path, output_path] =
            [self.input.as_raw_fd(), self.output.as_raw_fd()].map(|number| format!("/proc/self/fd/{number}"));
        let send_path = move |descriptor: BorrowedFd<'_>| {
            let line =
                format!("/proc/{}/fd/{}\n", rustix::thread::gettid().as_raw_pid(), descriptor.as_raw_fd());
            let (mut output, mut errno) = (File::open(output_path)?, [0]);
            File::options().write(true).open(input_path)?.write_all(line.as_bytes())?;
            output.read_exact(&mut errno)?;
            if errno == [0] { Ok(()) } else { Err(io::Error::from_raw_os_error(errno[0].into())) }
        };
        let usage = InodeUse { inode, is_refresh: false };
        let _registration = own_mount.register_child(self.child.id().expect("nothing waits for it"), usage);
        own_mount.use_kernel_inode(usage, 0, send_path).await
    }
}

/// The idle barrier processes and the times of their last use, oldest first. A barrier can block, so each needs its own.
#[derive(Default)]
pub struct BarrierProcesses(Mutex<VecDeque<(BarrierProcess, Instant)>>);

impl BarrierProcesses {
    /// Must run to completion.
    pub async fn run_barrier(
        self: Arc<Self>,
        own_mount: Arc<OwnMount>,
        inode: InodeNumber,
    ) -> io::Result<()> {
        let idle_process = self.0.lock().pop_back();
        let process = match idle_process {
            Some((process, _)) => process,
            None => tokio::task::spawn_blocking(BarrierProcess::spawn).await??,
        };
        process.run_barrier(&own_mount, inode).await?;
        self.0.lock().push_back((process, Instant::now()));
        tokio::spawn(async move {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            self.0.lock().retain(|(_, use_time)| use_time.elapsed() < IDLE_TIMEOUT);
        });
        Ok(())
    }
}
