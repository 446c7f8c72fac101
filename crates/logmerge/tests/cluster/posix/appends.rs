//! Appends whose flag the WRITE request omits, and the visibility of an append that has not returned.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::Duration;

use io_uring::{IoUring, opcode, squeue, types};
use rand::prelude::*;
use rustix::fs::FallocateFlags;
use rustix::io::ReadWriteFlags;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

use super::killed_mounts::crash_mount;
use super::sizes::read_with_sendfile;
use super::{Mounts, open_read_write, run_in_each_kernel_mode, run_threads, run_with_background};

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

/// The mapping is past the end of its file, so the kernel cannot read it.
fn map_unreadable_buffer() -> memmap2::Mmap {
    // SAFETY: only the kernel accesses the mapping.
    unsafe { memmap2::MmapOptions::new().len(8).map(&tempfile::tempfile().unwrap()) }.unwrap()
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
            assert_eq!(failure_counts, [[0; 5], [0; 5], [1, 0, 0, 0, 0]][index], "index={index}");
        }
    });
}

#[test]
fn failed_write_keeps_a_remote_append() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let unreadable = map_unreadable_buffer();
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
fn mapping_includes_a_running_local_append_that_stat_has_shown() {
    run_in_each_kernel_mode("", |_, mounts| {
        let writer = File::options().create(true).append(true).open(mounts[0].join("file")).unwrap();
        let readers = [0, 1].map(|index| File::open(mounts[index].join("file")).unwrap());
        let mapping = super::mappings::Mapping::new_read_only(&readers[0], 1 << 32);
        let append_page = |_, _| {
            (&writer).write_all(&[1; 4096]).unwrap();
            std::thread::sleep(Duration::from_micros(300));
        };
        append_page(0, 0);
        run_with_background(1, append_page, || {
            for round in 0..super::get_round_count(200) {
                let offset = readers[round % 2].metadata().unwrap().len() - 1;
                assert_eq!(mapping.try_read_byte(offset as usize), Some(1), "round={round}");
            }
        });
    });
}

/// Writes through `io_uring`, on the calling thread, once `write_to_pipe` has made a pipe readable.
fn write_after_pipe(
    file: &File,
    data: &[u8],
    offset: u64,
    flags: i32,
    write_to_pipe: impl FnOnce(&io::PipeWriter),
) -> io::Result<usize> {
    let (mut ring, (reader, writer)) = (IoUring::new(2)?, io::pipe()?);
    let poll = opcode::PollAdd::new(types::Fd(reader.as_raw_fd()), libc::POLLIN as u32);
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), data.len() as u32);
    let entries = [poll.build().flags(squeue::Flags::IO_LINK), write.offset(offset).rw_flags(flags).build()];
    // SAFETY: `data` is borrowed until the completion.
    unsafe { ring.submission().push_multiple(&entries) }.unwrap();
    ring.submit()?;
    write_to_pipe(&writer);
    ring.submit_and_wait(2).unwrap();
    convert_result(ring.completion().last().unwrap().result())
}

/// `/proc` shows the arguments of the failed call, which match the append's request.
#[test]
fn append_that_runs_at_the_end_of_a_failed_write_of_its_bytes_keeps_a_remote_append() {
    const UNSUPPORTED_FLAG: i32 = 1 << 30;
    if let Err(error) = IoUring::new(1) {
        return println!("io_uring is unavailable: {error}");
    }
    run_in_each_kernel_mode("", |_, mounts| {
        for round in 0..20 {
            let local = open_with_outdated_size(mounts, "file", libc::O_DIRECT, "initremote");
            let repeat_failed_write = |writer: &io::PipeWriter| {
                std::thread::scope(|scope| {
                    let thread = scope.spawn(|| {
                        std::thread::sleep(Duration::from_millis(5));
                        { writer }.write_all(b"1").unwrap()
                    });
                    while !thread.is_finished() {
                        write_with_pwritev2(&local, b"local", 4, UNSUPPORTED_FLAG).unwrap_err();
                    }
                })
            };
            if let Err(error) = write_after_pipe(&local, b"local", 0, libc::RWF_APPEND, repeat_failed_write) {
                assert_eq!(error.kind(), ErrorKind::Interrupted);
                repeat_write(write_with_io_uring, &local, b"local", 0, libc::RWF_APPEND);
            }
            assert_eq!(
                fs::read_to_string(mounts[1].join("file")).unwrap(),
                "initremotelocal",
                "round={round}"
            );
        }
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
            write_after_pipe(file, data, offset, flags, |mut writer| writer.write_all(b"1").unwrap())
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
        crash_mount(cluster, "mount-2");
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

/// Calls `function` while only `CAP_SYS_PTRACE` can trace this process.
fn run_untraceably(function: impl FnOnce()) {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).unwrap();
    function();
    set_dumpable_behavior(DumpableBehavior::Dumpable).unwrap();
}

fn open_with_flags(path: PathBuf, flags: i32) -> File {
    let is_readable = flags & libc::O_ACCMODE == libc::O_RDWR;
    File::options().read(is_readable).write(true).custom_flags(flags | libc::O_CREAT).open(path).unwrap()
}

/// Returns a file of 4 bytes on the first mount, whose contents another node has since replaced by `remote_text`.
fn open_with_outdated_size(
    [first, second, _]: &Mounts,
    name: &str,
    open_flags: i32,
    remote_text: &str,
) -> File {
    let mut local = open_with_flags(first.join(name), open_flags | libc::O_TRUNC);
    local.write_all(b"init").unwrap();
    fs::write(second.join(name), remote_text).unwrap();
    local
}

/// Compares each kind of write after a remote change of size with the same write on a local file system. Returns the most
/// failures of one write.
fn compare_with_local_writes(
    mounts: &Mounts,
    write: WriteFunction,
    direct_flag: i32,
    is_traceable: bool,
) -> usize {
    use libc::{O_APPEND, O_RDWR, O_WRONLY, RWF_APPEND, RWF_NOAPPEND};
    let mut writes = vec![(0, 0, RWF_APPEND), (0, 4, 0), (O_APPEND, 0, 0), (O_APPEND, 1, RWF_NOAPPEND)];
    writes.extend(is_traceable.then_some((O_APPEND, 4, RWF_NOAPPEND)));
    let files = [O_WRONLY, O_RDWR].map(|mode| [(mode, "re"), (mode, "remote text")]).concat();
    let failure_counts = run_threads(writes.len() * files.len(), |index| {
        let (append_flag, offset, flags) = writes[index / files.len()];
        let (access_mode, remote_text) = files[index % files.len()];
        let reference_path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::write(&reference_path, remote_text).unwrap();
        let reference = open_with_flags(reference_path.to_path_buf(), append_flag);
        // `RWF_NOAPPEND` needs Linux 6.9.
        write_with_pwritev2(&reference, b"local", offset, flags).ok()?;
        let (name, open_flags) = (index.to_string(), access_mode | append_flag | direct_flag);
        let local = open_with_outdated_size(mounts, &name, open_flags, remote_text);
        let failure_count = repeat_write(write, &local, b"local", offset, flags);
        let case = format!("open_flags={open_flags:#o}, offset={offset}, flags={flags}");
        let actual = fs::read_to_string(mounts[1].join(name)).unwrap();
        assert_eq!(actual, fs::read_to_string(reference_path).unwrap(), "{case}");
        assert!(offset != 1 || failure_count == 0, "{case}");
        Some(failure_count)
    });
    failure_counts.into_iter().flatten().max().unwrap()
}

fn check_writes_after_a_remote_resize(mounts: &Mounts) {
    for (index, write) in list_write_functions().into_iter().enumerate() {
        for (direct_flag, max_failure_counts) in [(0, [0, 0, 1]), (libc::O_DIRECT, [0, 1, 1])] {
            println!("index={index}");
            assert!(compare_with_local_writes(mounts, write, direct_flag, true) <= max_failure_counts[index]);
        }
    }
}

#[test]
fn write_after_a_remote_resize_matches_a_local_file_system() {
    run_in_each_kernel_mode("", |_, mounts| {
        check_writes_after_a_remote_resize(mounts);
        run_untraceably(|| assert_eq!(compare_with_local_writes(mounts, write_with_pwritev2, 0, false), 0));
    });
}

#[cfg(target_arch = "x86_64")]
#[test]
fn write_of_a_32_bit_program_follows_its_append_flags() {
    let write_with_i386_call: WriteFunction = |file, data, offset, flags| {
        let (protection, mut result) = (libc::PROT_READ | libc::PROT_WRITE, 379);
        // SAFETY: the `iovec` and the data fit in the mapping, and the reserved registers are restored.
        unsafe {
            let mapping_flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_32BIT;
            let vector = libc::mmap(std::ptr::null_mut(), 8 + data.len(), protection, mapping_flags, -1, 0);
            assert_ne!(vector, libc::MAP_FAILED);
            vector.cast::<[u32; 2]>().write([vector as u32 + 8, data.len() as u32]);
            vector.cast::<u8>().add(8).copy_from(data.as_ptr(), data.len());
            std::arch::asm!(
                "xchg rbx, r12", "xchg rbp, r13", "int 0x80", "xchg rbx, r12", "xchg rbp, r13",
                inout("eax") result, in("r12") file.as_raw_fd(), in("rcx") vector, in("edx") 1, in("rsi") offset,
                in("edi") 0, in("r13") flags, clobber_abi("C"),
            );
            libc::munmap(vector, 8 + data.len());
        }
        convert_result(result)
    };
    // SAFETY: the child only makes a system call, `getpid`, and exits.
    let child_status = unsafe {
        use std::os::unix::process::CommandExt;
        let call_getpid = || {
            std::arch::asm!("int 0x80", inout("eax") 20 => _, clobber_abi("C"));
            Ok(())
        };
        std::process::Command::new("true").pre_exec(call_getpid).status().unwrap()
    };
    if !child_status.success() {
        return println!("32-bit system calls are unavailable: {child_status}");
    }
    run_in_each_kernel_mode("", |_, mounts| {
        assert_eq!(compare_with_local_writes(mounts, write_with_i386_call, 0, true), 0);
    });
}

#[test]
fn failed_write_keeps_a_remote_resize() {
    run_in_each_kernel_mode("", |_, mounts| {
        let unreadable = map_unreadable_buffer();
        let check_writes = || {
            for (index, write) in list_write_functions().into_iter().enumerate() {
                for remote_text in ["re", "remote"] {
                    let local = open_with_outdated_size(mounts, "file", libc::O_DIRECT, remote_text);
                    write(&local, &unreadable, 0, 0).unwrap_err();
                    assert_eq!(
                        fs::read_to_string(mounts[1].join("file")).unwrap(),
                        remote_text,
                        "index={index}"
                    );
                }
            }
        };
        check_writes();
        run_untraceably(check_writes);
    });
}

#[test]
fn truncation_to_an_outdated_size_applies() {
    run_in_each_kernel_mode("", |_, mounts| {
        let check_truncations = || {
            for open_flags in [libc::O_WRONLY, libc::O_RDWR] {
                let local = open_with_outdated_size(mounts, "file", open_flags, "");
                for (remote_text, expected_text) in [("re", "re\0\0"), ("remote", "remo")].repeat(2) {
                    fs::write(mounts[1].join("file"), remote_text).unwrap();
                    rustix::fs::ftruncate(&local, 4).unwrap();
                    assert_eq!(fs::read_to_string(mounts[1].join("file")).unwrap(), expected_text);
                }
            }
        };
        check_truncations();
        run_untraceably(check_truncations);
    });
}

#[test]
fn untraceable_process_gets_no_error_unless_its_file_is_resized_while_open() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        run_untraceably(|| {
            for (index, (mount, text)) in [first, second]
                .map(|mount| [(mount, "re"), (mount, "remote")])
                .concat()
                .into_iter()
                .enumerate()
            {
                for is_truncation in [false, true] {
                    let name = format!("{index}-{is_truncation}");
                    fs::write(mount.join(&name), "init").unwrap();
                    assert_eq!(fs::metadata(first.join(&name)).unwrap().len(), 4);
                    fs::write(mount.join(&name), text).unwrap();
                    let local = open_with_flags(first.join(&name), 0);
                    match is_truncation {
                        true => rustix::fs::ftruncate(&local, 4).expect(&name),
                        false => assert_eq!(local.write_at(b"local", 4).expect(&name), 5),
                    }
                }
            }
        });
    });
}

#[test]
fn untraceable_thread_gets_no_error_from_a_write_only_file_that_nobody_else_uses() {
    run_in_each_kernel_mode("", |_, [mount, ..]| {
        let compare_calls = |seed: usize| {
            let reference_directory = tempfile::tempdir().unwrap();
            let paths = [mount, reference_directory.path()].map(|directory| directory.join(seed.to_string()));
            let open_flags = libc::O_WRONLY | [0, libc::O_DIRECT][seed % 2];
            let open_file = |path: &PathBuf, truncation_flag| {
                // A local file system would need aligned buffers.
                let ignored_flag = if path.starts_with(mount) { 0 } else { libc::O_DIRECT };
                open_with_flags(path.clone(), open_flags & !ignored_flag | truncation_flag)
            };
            let mut files = paths.each_ref().map(|path| open_file(path, 0));
            let (mut random, mut calls) = (SmallRng::seed_from_u64(seed as u64), Vec::new());
            for _ in 0..150 {
                let (call_index, offset) = (random.random_range(0..8), 2048 * random.random_range(0..4));
                calls.push((call_index, offset));
                for (path, file) in paths.iter().zip(&mut files) {
                    let allocate = |flags| Ok(rustix::fs::fallocate(&*file, flags, offset, 2048)?);
                    let result = match call_index {
                        0 | 1 => file.write_at(&[calls.len() as u8; 2048], offset).map(drop),
                        2 | 3 => rustix::fs::ftruncate(&*file, offset).map_err(io::Error::from),
                        4 => allocate(FallocateFlags::empty()),
                        5 => file.metadata().map(drop),
                        _ => {
                            *file = open_file(path, [0, libc::O_TRUNC][call_index % 2]);
                            Ok(())
                        }
                    };
                    result.unwrap_or_else(|error| panic!("{error} (seed={seed}, calls={calls:?})"));
                }
            }
            assert!(fs::read(&paths[0]).unwrap() == fs::read(&paths[1]).unwrap(), "seed={seed}");
        };
        run_untraceably(|| drop(run_threads(6, compare_calls)));
    });
}

#[test]
fn plain_appends_to_a_shared_log_never_fail() {
    const RECORD_COUNT: usize = 100;
    run_in_each_kernel_mode("", |_, mounts| {
        let check_appends = |name: &str| {
            run_threads(3, |node| {
                let open_flags = libc::O_APPEND | [libc::O_WRONLY, libc::O_RDWR, libc::O_DIRECT][node];
                let mut file = open_with_flags(mounts[node].join(name), open_flags);
                (0..RECORD_COUNT).for_each(|_| assert_eq!(file.write(&[node as u8 + 1; 8]).unwrap(), 8));
            });
            let contents = fs::read(mounts[0].join(name)).unwrap();
            let byte_counts = [1, 2, 3].map(|value| contents.iter().filter(|byte| **byte == value).count());
            assert_eq!(
                (byte_counts, contents.len()),
                ([8 * RECORD_COUNT; 3], 24 * RECORD_COUNT),
                "name={name}"
            );
        };
        check_appends("traceable");
        run_untraceably(|| check_appends("untraceable"));
    });
}

#[test]
fn retried_append_succeeds_during_continuous_remote_appends() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        let (local, remote) =
            (open_with_flags(first.join("file"), 0), open_with_flags(second.join("file"), libc::O_APPEND));
        let append_locally = || {
            (0..50)
                .for_each(|_| _ = repeat_write(write_with_pwritev2, &local, b"local\n", 0, libc::RWF_APPEND))
        };
        let append_remotely = |_, round: usize| (&remote).write_all(format!("{round}\n").as_bytes()).unwrap();
        run_with_background(1, append_remotely, || run_untraceably(append_locally));
        let text = fs::read_to_string(second.join("file")).unwrap();
        let (local_lines, remote_lines): (Vec<_>, Vec<_>) = text.lines().partition(|line| *line == "local");
        assert_eq!(local_lines.len(), 50);
        assert!(
            remote_lines.iter().enumerate().all(|(round, line)| *line == round.to_string()),
            "text={text:?}"
        );
    });
}

#[test]
fn direct_writes_to_disjoint_ranges_never_fail() {
    run_in_each_kernel_mode("", |_, [first, second, _]| {
        for block_bytes in [4096, 3 << 19] {
            let name = block_bytes.to_string();
            let [mut local, remote] =
                [first, second].map(|mount| open_with_flags(mount.join(&name), libc::O_DIRECT));
            remote.write_all_at(b"remote", 1 << 30).unwrap();
            for value in [1, 2] {
                assert_eq!(local.write(&vec![value; block_bytes]).unwrap(), block_bytes);
            }
            // As `dd` does between two equal blocks.
            fs::read("/dev/null").unwrap();
            assert_eq!(local.write(&vec![2; block_bytes]).unwrap(), block_bytes);
            assert_eq!(local.write_at(&vec![2; block_bytes], 3 * block_bytes as u64).unwrap(), block_bytes);
        }
    });
}

/// Appends `data` as task work at the end of the system call in `modify_file`, through a ring that has neither a descriptor
/// nor a mapping by then. Returns `None` if the kernel has no such rings.
fn append_after_modification(
    file: &File,
    data: &[u8],
    modify_file: impl FnOnce(),
) -> Option<io::Result<usize>> {
    use rustix::fs::inotify;
    // `IORING_SETUP_NO_MMAP`, `IORING_SETUP_REGISTERED_FD_ONLY` and `IORING_SETUP_NO_SQARRAY`
    const SETUP_FLAGS: u64 = 0b111 << 14;
    // `IORING_ENTER_GETEVENTS` and `IORING_ENTER_REGISTERED_RING`
    const ENTER_FLAGS: u64 = 0b10001;
    let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watcher, format!("/proc/self/fd/{}", file.as_raw_fd()), inotify::WatchFlags::MODIFY)
        .unwrap();
    let poll = opcode::PollAdd::new(types::Fd(watcher.as_raw_fd()), libc::POLLIN as u32);
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), data.len() as u32);
    let mappings = [(); 2].map(|()| memmap2::MmapRaw::from(memmap2::MmapMut::map_anon(4096).unwrap()));
    let [entries, queues] = mappings.each_ref().map(|mapping| mapping.as_mut_ptr());
    // `io_uring_params`, with `flags` and each `user_addr`.
    let mut parameters = [0u64; 15];
    (parameters[1], parameters[9], parameters[14]) = (SETUP_FLAGS, entries as u64, queues as u64);
    // SAFETY: the offsets are the kernel's, and `data` is borrowed until the completion.
    unsafe {
        let ring_index =
            u64::try_from(libc::syscall(libc::SYS_io_uring_setup, 2u64, &raw mut parameters)).ok()?;
        let enter_ring = |submit_count: u64, wait_count: u64| {
            libc::syscall(
                libc::SYS_io_uring_enter,
                ring_index,
                submit_count,
                wait_count,
                ENTER_FLAGS,
                0u64,
                0u64,
            )
        };
        // `sq_off.tail`, `cq_off.tail` and `cq_off.cqes`
        let [submission_tail, completion_tail, completions] =
            [5, 10, 12].map(|index| queues.add((parameters[index] >> 32) as usize).cast::<i32>());
        entries
            .cast::<[squeue::Entry; 2]>()
            .write([poll.build().flags(squeue::Flags::IO_LINK), write.rw_flags(libc::RWF_APPEND).build()]);
        submission_tail.write(2);
        assert_eq!(enter_ring(2, 0), 2);
        modify_file();
        while completion_tail.read_volatile() < 2 {
            enter_ring(0, 2);
        }
        // `res` of the second `io_uring_cqe`
        Some(convert_result(completions.add(6).read_volatile()))
    }
}

#[test]
fn append_that_runs_at_the_end_of_a_write_to_its_file_keeps_a_remote_append() {
    run_in_each_kernel_mode("", |_, mounts| {
        // The first writes at the file position, which then equals the append's offset.
        let functions: [WriteFunction; 2] = [|mut file, data, _, _| file.write(data), write_with_pwritev2];
        for (index, write) in functions.into_iter().enumerate() {
            for (text, open_flags) in ["other", "local"]
                .map(|text| [(text, libc::O_DIRECT), (text, libc::O_DIRECT | libc::O_NONBLOCK)])
                .concat()
            {
                let local = open_with_outdated_size(mounts, "file", open_flags, "init");
                // Adding the watch updates the kernel's size, so the remote change comes later.
                let modify_file = || {
                    fs::write(mounts[1].join("file"), "init-----remote").unwrap();
                    assert_eq!(write(&local, text.as_bytes(), 4, 0).unwrap(), 5);
                };
                match append_after_modification(&local, b"local", modify_file) {
                    None => return println!("IORING_SETUP_NO_MMAP is unavailable"),
                    Some(Err(error)) if error.kind() == ErrorKind::Interrupted => {
                        repeat_write(write_with_io_uring, &local, b"local", 0, libc::RWF_APPEND);
                    }
                    Some(result) => assert_eq!(result.unwrap(), 5),
                }
                let actual = fs::read_to_string(mounts[1].join("file")).unwrap();
                assert_eq!(
                    actual,
                    format!("init{text}remotelocal"),
                    "index={index}, open_flags={open_flags:#o}"
                );
            }
        }
    });
}
