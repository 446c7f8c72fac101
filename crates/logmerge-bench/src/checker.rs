//! Runs operations on a backend, times them, and compares each result with the expected one.

use std::fmt::{Debug, Display};
use std::io::{self, ErrorKind};
use std::time::Instant;

use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;

use crate::backend::{Backend, OpenMode};
use crate::statistics::{Operation, Statistics};

/// A failure that is already counted. The state of its unit is unknown, so the workload abandons the unit.
pub(crate) struct Failed;
pub(crate) type Checked<T = ()> = Result<T, Failed>;

/// The generator that wrote a file, unless the file is known to be committed.
pub(crate) type UncommittedWriter = Option<u32>;

/// A file with pseudorandom contents.
pub(crate) struct ExpectedFile {
    pub path: String,
    pub size_bytes: usize,
    pub content_seed: u64,
}

impl ExpectedFile {
    fn generate_contents(&self) -> Vec<u8> {
        let mut contents = vec![0; self.size_bytes];
        Xoshiro256PlusPlus::seed_from_u64(self.content_seed).fill_bytes(&mut contents);
        contents
    }
}

impl Statistics {
    async fn run_operation<T>(
        &mut self,
        operation: Operation,
        path: &str,
        future: impl Future<Output = io::Result<T>>,
    ) -> Checked<T> {
        self.run_first_access(operation, path, None, future).await
    }

    /// Workloads run only operations that must succeed, so an error about the namespace is a wrong answer.
    async fn run_first_access<T>(
        &mut self,
        operation: Operation,
        path: &str,
        writer: UncommittedWriter,
        future: impl Future<Output = io::Result<T>>,
    ) -> Checked<T> {
        use ErrorKind::*;
        let start = Instant::now();
        let result = future.await;
        self.record_latency(operation, start);
        result.map_err(|error| {
            let failures = match (error.kind(), writer) {
                (NotFound, Some(writer)) => self.missing_changes.entry(writer).or_default(),
                (NotFound | AlreadyExists | DirectoryNotEmpty | NotADirectory | IsADirectory, _) => {
                    &mut self.checks.wrong_answers
                }
                _ => &mut self.checks.errors,
            };
            failures.record_failure(format!("{operation:?} failed: {error} (path={path})"));
            Failed
        })
    }
}

/// Returns whether the operation succeeded, if it did or failed with `allowed_kind`.
fn allow_error(result: io::Result<()>, allowed_kind: ErrorKind) -> io::Result<bool> {
    result.map(|()| true).or_else(|error| if error.kind() == allowed_kind { Ok(false) } else { Err(error) })
}

pub(crate) struct Checker<B> {
    backend: B,
    pub statistics: Statistics,
}

impl<B: Backend> Checker<B> {
    pub fn new(backend: B) -> Self {
        Self { backend, statistics: Statistics::default() }
    }

    /// Counts a wrong answer unless `actual` equals `expected`.
    pub fn check_equal<T: PartialEq + Debug>(
        &mut self,
        subject: impl Display,
        path: &str,
        expected: T,
        actual: T,
    ) -> Checked {
        if expected == actual {
            return Ok(());
        }
        let description = format!("wrong {subject} (path={path}, expected={expected:?}, actual={actual:?})");
        self.statistics.checks.wrong_answers.record_failure(description);
        Err(Failed)
    }

    /// Creates `path` with the contents of `expected`.
    pub async fn write_file(&mut self, path: &str, expected: &ExpectedFile, should_sync: bool) -> Checked {
        let (Self { backend, statistics }, contents) = (self, expected.generate_contents());
        let mut file = statistics.run_operation(Operation::Create, path, backend.create_file(path)).await?;
        if !contents.is_empty() {
            statistics
                .run_operation(Operation::Write, path, backend.write_file(&mut file, &contents))
                .await?;
        }
        if should_sync {
            statistics.run_operation(Operation::Fsync, path, backend.sync_file(&mut file)).await?;
        }
        statistics.run_operation(Operation::Close, path, backend.close_file(file)).await
    }

    pub async fn check_contents(&mut self, file: &ExpectedFile) -> Checked {
        self.check_contents_from(file, None).await
    }

    pub async fn check_contents_from(&mut self, file: &ExpectedFile, writer: UncommittedWriter) -> Checked {
        let read = self.backend.read_file(&file.path, file.size_bytes);
        let actual = self.statistics.run_first_access(Operation::Read, &file.path, writer, read).await?;
        self.check_bytes(&file.path, 0, &file.generate_contents(), &actual)
    }

    /// Compares the bytes of `path` that begin at `start_offset`.
    pub fn check_bytes(&mut self, path: &str, start_offset: u64, expected: &[u8], actual: &[u8]) -> Checked {
        if actual == expected {
            return Ok(());
        }
        let index = expected.iter().zip(actual).take_while(|(left, right)| left == right).count();
        let subject = format!("byte at offset {}", start_offset + index as u64);
        self.check_equal(subject, path, expected.get(index), actual.get(index))
    }

    pub async fn open_file(&mut self, path: &str, mode: OpenMode) -> Checked<B::File> {
        self.statistics.run_operation(Operation::Open, path, self.backend.open_file(path, mode)).await
    }

    pub async fn append_file(&mut self, file: &mut B::File, path: &str, contents: &[u8]) -> Checked {
        self.statistics.run_operation(Operation::Append, path, self.backend.append_file(file, contents)).await
    }

    pub async fn read_file_at(
        &mut self,
        file: &mut B::File,
        path: &str,
        offset: u64,
        length: usize,
    ) -> Checked<Vec<u8>> {
        let read = self.backend.read_file_at(file, offset, length);
        self.statistics.run_operation(Operation::ReadLog, path, read).await
    }

    /// Looks up and reads a file that another client has just written, for a handoff that arrived at `arrival`.
    /// Unless the file was renamed after its write, `writer` may have committed the create alone.
    pub async fn check_remote_file(
        &mut self,
        file: &ExpectedFile,
        writer: UncommittedWriter,
        is_renamed: bool,
        arrival: Instant,
    ) -> Checked {
        let lookup = self.backend.get_file_size(&file.path);
        let size_bytes =
            self.statistics.run_first_access(Operation::FirstLookup, &file.path, writer, lookup).await?;
        self.statistics.record_latency(Operation::FirstLookupQueued, arrival);
        if let Some(writer) = writer.filter(|_| size_bytes == 0 && !is_renamed) {
            self.record_missing_change("size 0", &file.path, writer);
            return Err(Failed);
        }
        self.check_equal("size", &file.path, file.size_bytes as u64, size_bytes)?;
        self.check_contents(file).await
    }

    /// `None` if the file is absent.
    pub async fn find_size(&mut self, operation: Operation, path: &str) -> Checked<Option<usize>> {
        let lookup = async {
            match self.backend.get_file_size(path).await {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                result => result.map(|size_bytes| Some(size_bytes as usize)),
            }
        };
        self.statistics.run_operation(operation, path, lookup).await
    }

    pub async fn is_present(&mut self, path: &str) -> Checked<bool> {
        Ok(self.find_size(Operation::Stat, path).await?.is_some())
    }

    /// `expected` is `None` for an absent file.
    pub async fn check_size(&mut self, operation: Operation, path: &str, expected: Option<usize>) -> Checked {
        let actual = self.find_size(operation, path).await?;
        self.check_equal("size", path, expected, actual)
    }

    pub async fn create_empty_files(&mut self, directory: &str, names: &[String]) -> Checked {
        let create = self.backend.create_empty_files(directory, names);
        self.statistics.run_operation(Operation::Create, directory, create).await
    }

    pub async fn check_absent(&mut self, path: &str) -> Checked {
        let is_present = self.is_present(path).await?;
        self.check_equal("existence after delete", path, false, is_present)
    }

    /// Records that a change that generator `writer` completed, but may not have committed, is not visible.
    pub fn record_missing_change(&mut self, subject: &str, path: &str, writer: u32) {
        let description = format!("wrong {subject} (path={path}, writer={writer})");
        self.statistics.missing_changes.entry(writer).or_default().record_failure(description);
    }

    /// Returns whether `path`, which generator `deleter` has removed, is absent.
    pub async fn check_remote_delete(&mut self, path: &str, deleter: u32) -> Checked<bool> {
        let is_present = self.is_present(path).await?;
        if is_present {
            self.record_missing_change("existence after delete", path, deleter);
        }
        Ok(!is_present)
    }

    pub async fn rename_file(&mut self, operation: Operation, path: &str, new_path: &str) -> Checked {
        self.statistics.run_operation(operation, path, self.backend.rename_file(path, new_path)).await
    }

    pub async fn remove_file(&mut self, operation: Operation, path: &str) -> Checked {
        self.statistics.run_operation(operation, path, self.backend.remove_file(path)).await
    }

    pub async fn remove_remote_file(&mut self, path: &str, writer: UncommittedWriter) -> Checked {
        let unlink = self.backend.remove_file(path);
        self.statistics.run_first_access(Operation::UnlinkRemote, path, writer, unlink).await
    }

    pub async fn remove_file_if_present(&mut self, path: &str) -> Checked {
        let unlink = async { allow_error(self.backend.remove_file(path).await, ErrorKind::NotFound) };
        self.statistics.run_operation(Operation::Unlink, path, unlink).await.map(drop)
    }

    pub async fn create_symlink(&mut self, path: &str, target: &str) -> Checked {
        self.statistics
            .run_operation(Operation::Symlink, path, self.backend.create_symlink(path, target))
            .await
    }

    pub async fn check_symlink(&mut self, path: &str, target: &str) -> Checked {
        let actual =
            self.statistics.run_operation(Operation::Readlink, path, self.backend.read_symlink(path)).await?;
        self.check_equal("symlink target", path, target, &actual)
    }

    pub async fn create_directory(&mut self, path: &str) -> Checked {
        self.statistics.run_operation(Operation::Mkdir, path, self.backend.create_directory(path)).await
    }

    /// Returns the names, sorted.
    pub async fn list_directory(&mut self, path: &str) -> Checked<Vec<String>> {
        let mut names = self
            .statistics
            .run_operation(Operation::Readdir, path, self.backend.list_directory(path))
            .await?;
        names.sort_unstable();
        Ok(names)
    }

    /// An absent directory has no names.
    pub async fn list_directory_if_present(&mut self, path: &str) -> Checked<Vec<String>> {
        let listing = async {
            match self.backend.list_directory(path).await {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
                result => result,
            }
        };
        self.statistics.run_operation(Operation::Readdir, path, listing).await
    }

    /// Success also shows that every deleted file of the directory is absent.
    pub async fn remove_directory(&mut self, path: &str) -> Checked {
        self.statistics.run_operation(Operation::Rmdir, path, self.backend.remove_directory(path)).await
    }

    /// Returns whether the directory was empty.
    pub async fn remove_directory_if_empty(&mut self, path: &str) -> Checked<bool> {
        let rmdir =
            async { allow_error(self.backend.remove_directory(path).await, ErrorKind::DirectoryNotEmpty) };
        self.statistics.run_operation(Operation::Rmdir, path, rmdir).await
    }

    pub async fn sync_directory(&mut self, path: &str) -> Checked {
        self.statistics.run_operation(Operation::Commit, path, self.backend.sync_directory(path)).await
    }
}
