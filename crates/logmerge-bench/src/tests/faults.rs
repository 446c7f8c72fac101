//! A backend that gives wrong answers must fail the run.

use std::fs::File;
use std::io;
use std::time::Duration;

use super::*;
use crate::backend::{Backend, OpenMode, PosixBackend};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fault {
    CorruptByte,
    ExtraByte,
    StaleSize,
    StaleNegativeLookup,
    LostRename,
    LostUnlink,
    LostSharedUnlink,
    OmittedEntry,
    DuplicateEntry,
    WrongSymlink,
    CloseError,
    SlowCreate,
    BlockedCreate,
    LostAppend,
    RepeatedAppend,
    ZeroedLogRead,
    UnmovedDirectory,
}

pub(super) struct FaultyBackend(pub PosixBackend, pub Fault);

impl Backend for FaultyBackend {
    const IS_BLOCKING: bool = true;
    type File = File;

    fn duplicate(&self) -> io::Result<Self> {
        Ok(Self(self.0.duplicate()?, self.1))
    }

    async fn open_file(&mut self, path: &str, mode: OpenMode) -> io::Result<File> {
        self.0.open_file(path, mode).await
    }

    async fn append_file(&mut self, file: &mut File, contents: &[u8]) -> io::Result<()> {
        let copy_count = match self.1 {
            Fault::LostAppend => 0,
            Fault::RepeatedAppend => 2,
            _ => 1,
        };
        self.0.append_file(file, &contents.repeat(copy_count)).await
    }

    async fn read_file_at(&mut self, file: &mut File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut contents = self.0.read_file_at(file, offset, length).await?;
        if self.1 == Fault::ZeroedLogRead {
            contents.fill(0);
        }
        Ok(contents)
    }

    async fn create_file(&mut self, path: &str) -> io::Result<File> {
        if self.1 == Fault::SlowCreate {
            std::thread::sleep(Duration::from_millis(20));
        }
        if self.1 == Fault::BlockedCreate {
            std::future::pending::<()>().await;
        }
        self.0.create_file(path).await
    }

    async fn write_file(&mut self, file: &mut File, contents: &[u8]) -> io::Result<()> {
        let mut contents = contents.to_vec();
        match self.1 {
            Fault::CorruptByte => *contents.last_mut().unwrap() ^= 1,
            Fault::ExtraByte => contents.push(0),
            _ => {}
        }
        self.0.write_file(file, &contents).await
    }

    async fn sync_file(&mut self, file: &mut File) -> io::Result<()> {
        self.0.sync_file(file).await
    }

    async fn close_file(&mut self, file: File) -> io::Result<()> {
        if self.1 == Fault::CloseError {
            Err(io::Error::from_raw_os_error(libc::EIO))
        } else {
            self.0.close_file(file).await
        }
    }

    async fn read_file(&mut self, path: &str, expected_bytes: usize) -> io::Result<Vec<u8>> {
        self.0.read_file(path, expected_bytes).await
    }

    async fn get_file_size(&mut self, path: &str) -> io::Result<u64> {
        match self.1 {
            Fault::UnmovedDirectory if path.rsplit('/').nth(1) == Some("work") => Ok(0),
            Fault::StaleSize => self.0.get_file_size(path).await.map(|_| 0),
            Fault::StaleNegativeLookup if !path.ends_with(".command.run") => {
                Err(io::ErrorKind::NotFound.into())
            }
            _ => self.0.get_file_size(path).await,
        }
    }

    async fn rename_file(&mut self, path: &str, new_path: &str) -> io::Result<()> {
        if self.1 == Fault::LostRename { Ok(()) } else { self.0.rename_file(path, new_path).await }
    }

    async fn remove_file(&mut self, path: &str) -> io::Result<()> {
        match self.1 {
            Fault::LostUnlink => Ok(()),
            Fault::LostSharedUnlink if path.contains("/results/") => Ok(()),
            _ => self.0.remove_file(path).await,
        }
    }

    async fn create_symlink(&mut self, path: &str, target: &str) -> io::Result<()> {
        self.0.create_symlink(path, if self.1 == Fault::WrongSymlink { "other" } else { target }).await
    }

    async fn read_symlink(&mut self, path: &str) -> io::Result<String> {
        self.0.read_symlink(path).await
    }

    async fn create_directory(&mut self, path: &str) -> io::Result<()> {
        self.0.create_directory(path).await
    }

    async fn list_directory(&mut self, path: &str) -> io::Result<Vec<String>> {
        let mut names = self.0.list_directory(path).await?;
        match self.1 {
            Fault::OmittedEntry => names.truncate(1),
            Fault::DuplicateEntry => names.extend_from_within(..1),
            _ => {}
        }
        Ok(names)
    }

    async fn remove_directory(&mut self, path: &str) -> io::Result<()> {
        self.0.remove_directory(path).await
    }

    async fn sync_directory(&mut self, path: &str) -> io::Result<()> {
        self.0.sync_directory(path).await
    }
}

pub(super) async fn run_with_fault(args: BenchArgs, fault: Fault) -> Report {
    let backends =
        open_mounts(&args).unwrap().into_iter().map(|backend| FaultyBackend(backend, fault)).collect();
    run_workload(&args, backends, None).await.unwrap()
}

#[tokio::test]
async fn each_kind_of_wrong_answer_is_reported() {
    let cases = [
        ("private", Fault::CorruptByte, "wrong byte at offset 1023"),
        ("private", Fault::ExtraByte, "wrong byte at offset 1024"),
        ("private", Fault::LostRename, "Read failed"),
        ("private --time-scale 0.001", Fault::LostUnlink, "wrong existence after delete"),
        ("churn", Fault::StaleSize, "wrong size"),
        ("churn", Fault::StaleNegativeLookup, "FirstLookup failed"),
        ("churn --observers", Fault::ZeroedLogRead, "wrong byte at offset 0"),
        ("churn --observers", Fault::UnmovedDirectory, "wrong existence after rename"),
        ("append", Fault::LostAppend, "wrong record count"),
        ("append", Fault::RepeatedAppend, "wrong byte at offset 93"),
        ("append", Fault::ZeroedLogRead, "wrong byte at offset 0"),
        ("shared-directory", Fault::LostUnlink, "wrong existence after delete"),
        ("shared-directory --time-scale 0.01", Fault::OmittedEntry, "wrong presence in listing"),
        ("shared-directory --time-scale 0.01", Fault::DuplicateEntry, "wrong duplicates"),
        ("pipeline", Fault::StaleNegativeLookup, "wrong existence after remote write"),
        ("pipeline", Fault::OmittedEntry, "wrong listing"),
        ("pipeline", Fault::WrongSymlink, "wrong symlink target"),
        ("pipeline", Fault::LostUnlink, "Rmdir failed"),
    ];
    let check_case = async |(workload, fault, expected): (&str, Fault, &str)| {
        let (directory, rate) = (TempDir::new().unwrap(), if workload == "pipeline" { 10 } else { 200 });
        let report = run_with_fault(
            parse_args(&format!("{workload} --duration 2 --rate {rate}"), &directory, 2),
            fault,
        )
        .await;
        assert!(
            report.checks.wrong_answers.count > 0 && report.to_string().contains(expected),
            "fault={fault:?}\n{report}"
        );
        assert!(directory.path().join(&report.directory).exists());
    };
    futures::future::join_all(cases.map(check_case)).await;
}

#[tokio::test]
async fn failed_file_is_an_error_and_is_not_counted_as_created() {
    let directory = TempDir::new().unwrap();
    let report = run_with_fault(parse_args("churn --duration 1", &directory, 2), Fault::CloseError).await;
    assert!((1..=2_000).contains(&report.checks.errors.count));
    assert_eq!((report.checks.wrong_answers.count, report.throughput.created_files), (0, 0));
}

/// A create takes at least 20 ms, so these bounds hold on a machine of any speed.
#[tokio::test]
async fn overloaded_open_loop_reports_queueing_delay_and_excludes_the_warmup() {
    let directory = TempDir::new().unwrap();
    let args = parse_args("private --warmup 1 --duration 2 --rate 10000", &directory, 1);
    let report = run_with_fault(args, Fault::SlowCreate).await;
    assert!(report.throughput.created_files <= 101 && report.throughput.unstarted_files > 29_000);
    assert!(report.latencies[&Operation::Submit].p50_ms > 900.0);
}
