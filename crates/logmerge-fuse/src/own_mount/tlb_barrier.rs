//! Waits until no TLB refers to a page that has been dropped.
//!
//! A thread that unmaps a file's pages flushes TLBs last. An invalidation that finds a page already unmapped drops it without
//! waiting for that thread. The thread holds the kernel's lock of the file's mappings, which a new mapping takes exclusively.
//!
//! A child process creates that mapping. `munmap` waits for the file's writebacks while it holds the lock of its address space,
//! which the threads that answer them would need. It also evicts pages, since only a mapping shows whether one is cached.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufRead, Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use logmerge_adapter::port::{InodeUse, PageCommand};
use logmerge_fs::InodeNumber;
use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;
use rustix::fs::Advice;
use tokio::process::{ChildStdin, ChildStdout, Command};

use crate::linux::blocking::spawn_child;
use crate::linux::own_executable::build_own_command;
use crate::own_mount::OwnMount;

/// An argument with which [`mount`](crate::mount) runs the current executable, which must then call [`run_tlb_barriers`].
pub const TLB_BARRIER_ARGUMENT: &str = "mount-tlb-barrier";
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

fn map_page(file: &File, offset: u64) -> io::Result<MmapRaw> {
    MmapOptions::new().offset(offset).len(1).map_raw_read_only(file)
}

fn evict_page(file: &File, offset: u64) -> io::Result<()> {
    let mapping = map_page(file, offset)?;
    let is_cached = || {
        let mut flags = 0;
        // SAFETY: the call writes one byte for the one page of `mapping`.
        let result = unsafe { libc::mincore(mapping.as_mut_ptr().cast(), 1, &mut flags) };
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(flags & 1 != 0) }
    };
    let was_cached = is_cached()?;
    rustix::fs::fadvise(file, offset, None, Advice::DontNeed)?;
    if was_cached && !is_cached()? { Ok(()) } else { Err(io::Error::from_raw_os_error(libc::EBUSY)) }
}

/// The main function of a barrier process. Each line of its standard input has a path, and an offset for [`PageCommand::Evict`]. It
/// writes the errno or 0 as one byte.
pub fn run_tlb_barriers() -> io::Result<()> {
    rustix::thread::set_name(c"tlb-barrier")?;
    for line in io::stdin().lock().lines() {
        let line = line?;
        let result = match line.split_once(' ') {
            Some((path, offset)) => {
                let offset = offset.parse().map_err(io::Error::other)?;
                File::open(path).and_then(|file| evict_page(&file, offset))
            }
            None => File::open(line).and_then(|file| map_page(&file, 0).map(drop)),
        };
        let errno = result.err().map_or(0, |error| error.raw_os_error().unwrap_or(libc::EIO));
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

    /// Returns the errno of `command`, or 0.
    async fn run_command(
        &self,
        own_mount: &Arc<OwnMount>,
        inode: InodeNumber,
        command: PageCommand,
    ) -> io::Result<u8> {
        // The thread has no descriptors of its own.
        let [input_path, output_path] =
            [self.input.as_raw_fd(), self.output.as_raw_fd()].map(|number| format!("/proc/self/fd/{number}"));
        let send_path = move |descriptor: BorrowedFd<'_>| {
            let path =
                format!("/proc/{}/fd/{}", rustix::thread::gettid().as_raw_pid(), descriptor.as_raw_fd());
            let line = match command {
                PageCommand::Barrier => format!("{path}\n"),
                PageCommand::Evict { offset } => format!("{path} {offset}\n"),
            };
            let (mut output, mut errno) = (File::open(output_path)?, [0]);
            File::options().write(true).open(input_path)?.write_all(line.as_bytes())?;
            output.read_exact(&mut errno)?;
            Ok(errno[0])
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
    pub async fn run_command(
        self: Arc<Self>,
        own_mount: Arc<OwnMount>,
        inode: InodeNumber,
        command: PageCommand,
    ) -> io::Result<()> {
        let idle_process = self.0.lock().pop_back();
        let process = match idle_process {
            Some((process, _)) => process,
            None => spawn_child(BarrierProcess::spawn).await?,
        };
        let errno = process.run_command(&own_mount, inode, command).await?;
        self.0.lock().push_back((process, Instant::now()));
        tokio::spawn(async move {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            self.0.lock().retain(|(_, use_time)| use_time.elapsed() < IDLE_TIMEOUT);
        });
        if errno == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(errno.into())) }
    }
}
