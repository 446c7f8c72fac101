//! Appends whose flag the WRITE request omits, and the visibility of an append that has not returned.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;

use io_uring::{IoUring, opcode, squeue, types};
use rustix::io::ReadWriteFlags;
use rustix::process::Signal;

use super::sizes::read_with_sendfile;
use super::{open_read_write, run_in_each_kernel_mode, run_threads};
use crate::fixture::wait_until;

/// Takes a file, data, an offset and `RWF_*` flags.
type WriteFunction = fn(&File, &[u8], u64, i32) -> io::Result<usize>;

fn convert_result(result: i32) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))
}

fn write_with_pwritev2(file: &File, data: &[u8], offset: u64, flags: i32) -> io::Result<usize> {
    let flags = ReadWriteFlags::from_bits_retain(flags as u32);
    Ok(rustix::io::pwritev2(file, &[IoSlice::new(data)], offset, flags)?)
}

fn write_with_aio(file: &File, data: &[u8], offset: u64, flags: i32) -> io::Result<usize> {
    // `iocb` with `IOCB_CMD_PWRITE`, and `io_event`.
    let command = 1 | (file.as_raw_fd() as u64) << 32;
    let request = [0, (flags as u64) << 32, command, data.as_ptr() as u64, data.len() as u64, offset, 0, 0];
    let (mut context, mut event) = (0u64, [0i64; 4]);
    // SAFETY: the arrays have the kernel's layouts, and `io_destroy` waits for the write.
    unsafe {
        assert_eq!(libc::syscall(libc::SYS_io_setup, 1u64, &raw mut context), 0);
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, 1u64, [request.as_ptr()].as_ptr()), 1);
        assert_eq!(libc::syscall(libc::SYS_io_getevents, context, 1u64, 1u64, &raw mut event, 0u64), 1);
        assert_eq!(libc::syscall(libc::SYS_io_destroy, context), 0);
    }
    convert_result(event[2] as i32)
}

fn write_with_io_uring(file: &File, data: &[u8], offset: u64, flags: i32) -> io::Result<usize> {
    let mut ring = IoUring::new(1)?;
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), data.len() as u32);
    // SAFETY: `data` is borrowed until the completion.
    unsafe { ring.submission().push(&write.offset(offset).rw_flags(flags).build()) }.unwrap();
    ring.submit_and_wait(1).unwrap();
    convert_result(ring.completion().next().unwrap().result())
}

/// Omits `io_uring` if the host has disabled it.
fn list_write_functions() -> Vec<WriteFunction> {
    let mut functions: Vec<WriteFunction> = vec![write_with_pwritev2, write_with_aio];
    match IoUring::new(1) {
        Ok(_) => functions.push(write_with_io_uring),
        Err(error) => println!("io_uring is unavailable: {error}"),
    }
    functions
}

/// Returns the number of attempts that failed with `EINTR`.
fn repeat_write(write: WriteFunction, file: &File, data: &[u8], offset: u64, flags: i32) -> usize {
    let is_complete = |_| match write(file, data, offset, flags) {
        Err(error) if error.kind() == ErrorKind::Interrupted => false,
        result => {
            assert_eq!(result.unwrap(), data.len());
            true
        }
    };
    (0..1000).position(is_complete).unwrap()
}

#[test]
fn write_at_an_outdated_size_follows_its_append_flag() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        for (index, write) in list_write_functions().into_iter().enumerate() {
            let name = index.to_string();
            let local = File::create(first.join(&name)).unwrap();
            let mut remote = File::options().append(true).open(second.join(&name)).unwrap();
            let steps = [
                ("remote", 0, libc::RWF_APPEND),
                ("REMOTE", 11, 0),
                ("\0\0\0\0\0.", 17, 0),
                ("", 0, 0),
                ("\0\0\0\0\0", 0, libc::RWF_APPEND),
            ];
            let failure_counts = steps.map(|(remote_text, offset, flags)| {
                remote.write_all(remote_text.as_bytes()).unwrap();
                repeat_write(write, &local, b"local", offset, flags)
            });
            assert_eq!(
                fs::read_to_string(second.join(&name)).unwrap(),
                "localelocallocalElocal.\0\0\0\0\0local",
                "index={index}"
            );
            assert_eq!(failure_counts, [[0; 5], [0; 5], [1, 1, 1, 0, 1]][index], "index={index}");
        }
    });
}

#[test]
fn failed_write_keeps_a_remote_append() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        // Past the end of its file, so the kernel cannot read it.
        let empty_file = tempfile::tempfile().unwrap();
        // SAFETY: only the kernel accesses the mapping.
        let unreadable = unsafe { memmap2::MmapOptions::new().len(8).map(&empty_file) }.unwrap();
        for (index, write) in list_write_functions().into_iter().enumerate() {
            let name = index.to_string();
            let local = File::create(first.join(&name)).unwrap();
            fs::write(second.join(&name), "remote").unwrap();
            write(&local, &unreadable, 0, 0).unwrap_err();
            assert_eq!(fs::read_to_string(second.join(&name)).unwrap(), "remote", "index={index}");
        }
    });
}

#[test]
fn concurrent_writes_with_an_append_flag_lose_no_record() {
    const RECORD_COUNT: usize = 100;
    run_in_each_kernel_mode("", |_, mounts| {
        for (index, write) in list_write_functions().into_iter().enumerate() {
            let paths = mounts.each_ref().map(|mount| mount.join(index.to_string()));
            let files = [
                File::create(&paths[0]).unwrap(),
                open_read_write(paths[1].clone()),
                open_read_write(paths[2].clone()),
            ];
            run_threads(files.len(), |node| {
                for _ in 0..RECORD_COUNT {
                    repeat_write(write, &files[node], &[node as u8 + 1; 8], 0, libc::RWF_APPEND);
                }
            });
            let contents = fs::read(&paths[0]).unwrap();
            let byte_counts = [1, 2, 3].map(|value| contents.iter().filter(|byte| **byte == value).count());
            assert_eq!(byte_counts, [8 * RECORD_COUNT; 3], "index={index}");
        }
    });
}

#[test]
fn sendfile_includes_a_running_local_append_that_another_node_has_seen() {
    run_in_each_kernel_mode("", |cluster, mounts| {
        let mut writer = File::options().create(true).append(true).open(mounts[0].join("file")).unwrap();
        let [local, remote, _stopped] =
            mounts.each_ref().map(|mount| File::open(mount.join("file")).unwrap());
        writer.write_all(b"old").unwrap();
        // The next append is applied, and then waits for this mount to raise its size.
        cluster.send_signal("mount-2", Signal::STOP);
        std::thread::scope(|scope| {
            scope.spawn(|| writer.write_all(b"new").unwrap());
            wait_until(|| remote.metadata().unwrap().len() == 6);
            let contents = read_with_sendfile(&local, 0, 100);
            cluster.send_signal("mount-2", Signal::CONT);
            assert_eq!(contents.unwrap(), b"oldnew");
        });
    });
}

#[test]
fn append_that_runs_at_the_end_of_another_call_keeps_a_remote_append() {
    if let Err(error) = IoUring::new(1) {
        return println!("io_uring is unavailable: {error}");
    }
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        File::create(first.join("file")).unwrap();
        let local =
            File::options().write(true).custom_flags(libc::O_DIRECT).open(first.join("file")).unwrap();
        fs::write(second.join("file"), "remote").unwrap();
        let write_after_poll: WriteFunction = |file, data, offset, flags| {
            let (mut ring, (reader, mut writer)) = (IoUring::new(2)?, io::pipe()?);
            let poll = opcode::PollAdd::new(types::Fd(reader.as_raw_fd()), libc::POLLIN as u32);
            let write = opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), data.len() as u32);
            let entries =
                [poll.build().flags(squeue::Flags::IO_LINK), write.offset(offset).rw_flags(flags).build()];
            // SAFETY: `data` is borrowed until the completion.
            unsafe { ring.submission().push_multiple(&entries) }.unwrap();
            ring.submit()?;
            writer.write_all(b"1")?;
            ring.submit_and_wait(2).unwrap();
            convert_result(ring.completion().last().unwrap().result())
        };
        repeat_write(write_after_poll, &local, b"local", 0, libc::RWF_APPEND);
        assert_eq!(fs::read_to_string(second.join("file")).unwrap(), "remotelocal");
    });
}

#[test]
fn sendfile_succeeds_while_a_truncation_waits_for_a_dead_reader() {
    run_in_each_kernel_mode("--set lease=3s", |cluster, mounts| {
        fs::write(mounts[0].join("file"), [1; 100]).unwrap();
        let readers = mounts.each_ref().map(|mount| File::open(mount.join("file")).unwrap());
        let [local, remote] =
            [0, 1].map(|index| File::options().write(true).open(mounts[index].join("file")).unwrap());
        remote.set_len(200).unwrap();
        cluster.send_signal("mount-2", Signal::KILL);
        std::thread::scope(|scope| {
            for (file, size_bytes) in [(&remote, 20_000), (&local, 500)] {
                scope.spawn(move || file.set_len(size_bytes).unwrap());
                std::thread::sleep(Duration::from_millis(150));
            }
            let length = read_with_sendfile(&readers[0], 0, 30_000).unwrap().len();
            assert!([200, 500, 20_000].contains(&length), "length={length}");
        });
        drop(readers);
        cluster.restart_nodes(&[]);
    });
}
