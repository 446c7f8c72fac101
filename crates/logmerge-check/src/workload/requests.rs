//! The system calls of each request. Exactly one of them reads or changes the object's value.

use logmerge_fs::RenameMode;

use super::contents::{choose_size, generate_contents, parse_contents, sum_records};
use super::{Backend, SystemResult, WritePosition};
use crate::history::{ABSENT, Change, Object, ObjectKind, Request, Response, SLOT_COUNT, Value};

pub(super) const MODE_MASK: Value = 0o77;
const OWNER_PERMISSIONS: u32 = 0o700;
/// Three chunks, and less than the longest atomic `write`.
const MAX_OVERWRITE_BYTES: usize = 300 << 10;
/// Every client creates files in this directory.
const TEMPORARY_DIRECTORY: &str = "temporary";

pub(super) struct Executor<'a> {
    pub backend: &'a mut dyn Backend,
    pub max_file_bytes: usize,
    pub claims_files: bool,
    pub temporary_id: u64,
    /// Set after [`Response::NotFound`].
    pub creates_directories: bool,
}

impl Executor<'_> {
    pub async fn execute_request(&mut self, request: Request) -> SystemResult<Response> {
        match request {
            Request::Commit => self.backend.commit_changes().await.map(|()| Response::Done),
            Request::Resume => self.backend.resume_changes().await.map(|()| Response::Done),
            Request::ListGroups => self.list_numbers(".", Response::Groups).await,
            Request::ListGroup(group_id) => {
                let create_response = |slots: Vec<u64>| {
                    let listed_slots = (0..SLOT_COUNT).filter(|slot| slots.contains(&u64::from(*slot)));
                    Response::Slots(listed_slots.map(|slot| 1 << slot).sum())
                };
                self.list_numbers(&group_id.to_string(), create_response).await
            }
            Request::Read(object) => match self.read_object(object).await {
                Err(libc::ENOENT) => Ok(Response::Value(ABSENT)),
                result => result,
            },
            Request::Change(object, change) if self.creates_directories => {
                for path in [&object.group_id.to_string(), TEMPORARY_DIRECTORY] {
                    self.create_directory_if_absent(path).await?;
                }
                self.change_object(object, change).await
            }
            Request::Change(object, change) => match self.change_object(object, change).await {
                Err(libc::ENOENT) if change == Change::Remove => Ok(Response::Unchanged),
                Err(libc::ENOENT) => Ok(Response::NotFound),
                result => result,
            },
        }
    }

    async fn create_directory_if_absent(&mut self, path: &str) -> SystemResult {
        match self.backend.create_directory(path, OWNER_PERMISSIONS).await {
            Err(libc::EEXIST) => Ok(()),
            result => result,
        }
    }

    /// Passes the names that are numbers to `create_response`, sorted.
    async fn list_numbers(
        &mut self,
        path: &str,
        create_response: fn(Vec<u64>) -> Response,
    ) -> SystemResult<Response> {
        let names = match self.backend.list_directory(path).await {
            Err(libc::ENOENT) => Vec::new(),
            result => result?,
        };
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(match numbers.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Response::Corrupt(format!("listing repeats a name (name={})", pair[0])),
            None => create_response(numbers),
        })
    }

    async fn read_object(&mut self, object: Object) -> SystemResult<Response> {
        let path = match object.kind() {
            ObjectKind::Mode => {
                let permissions = self.backend.get_permissions(&object.group_id.to_string()).await?;
                return Ok(Response::Value(Value::from(permissions) & MODE_MASK));
            }
            ObjectKind::Directory => format!("{object}/file"),
            _ => object.to_string(),
        };
        let contents = self.backend.read_file(&path).await?;
        Ok(match object.kind() {
            ObjectKind::Appended => sum_records(&contents),
            ObjectKind::Overwritten if contents.is_empty() => Response::Value(ABSENT),
            kind => {
                parse_contents(&contents, kind != ObjectKind::Overwritten || self.backend.has_atomic_reads())
            }
        })
    }

    async fn change_object(&mut self, object: Object, change: Change) -> SystemResult<Response> {
        let path = object.to_string();
        match (change, object.kind()) {
            (Change::Append(value), _) => {
                self.backend.write_file(&path, &value.to_le_bytes(), WritePosition::End).await?;
            }
            (Change::Write(value), ObjectKind::Mode) => {
                self.backend
                    .set_permissions(&object.group_id.to_string(), OWNER_PERMISSIONS | value as u32)
                    .await?;
            }
            (Change::Write(value), ObjectKind::Overwritten) => {
                // Every write to one object has the same length.
                let size_bytes = self.max_file_bytes.min(MAX_OVERWRITE_BYTES) >> (object.group_id % 4 * 4);
                self.backend
                    .write_file(&path, &generate_contents(value, size_bytes), WritePosition::Start)
                    .await?;
            }
            (Change::Write(value), _) => return self.publish_value(object, value, RenameMode::Replace).await,
            (Change::Create(value), _) => {
                return self.publish_value(object, value, RenameMode::NoReplace).await;
            }
            (Change::Remove, ObjectKind::Directory) => {
                let temporary_path = format!("{}/removed-{:x}", object.group_id, self.temporary_id);
                self.backend.rename_path(&path, &temporary_path, RenameMode::Replace).await?;
                self.remove_temporary(object, &temporary_path).await?;
            }
            (Change::Remove, ObjectKind::File) if self.claims_files => {
                self.backend.rename_path(&path, &format!("{path}.claimed"), RenameMode::Replace).await?;
            }
            (Change::Remove, _) => self.backend.remove_file(&path).await?,
        }
        Ok(Response::Done)
    }

    async fn publish_value(
        &mut self,
        object: Object,
        value: Value,
        mode: RenameMode,
    ) -> SystemResult<Response> {
        let parent = if Change::Write(value).uses_temporary_directory(object) {
            TEMPORARY_DIRECTORY.into()
        } else {
            object.group_id.to_string()
        };
        let temporary_path = format!("{parent}/new-{:x}", self.temporary_id);
        let contents = generate_contents(value, choose_size(value, self.max_file_bytes));
        if object.kind() == ObjectKind::Directory {
            self.create_directory_if_absent(&temporary_path).await?;
            // This rename changes the directory last, so a fence that truncates the file also fails the next one.
            let [new_path, file_path] = ["new", "file"].map(|name| format!("{temporary_path}/{name}"));
            self.backend.write_file(&new_path, &contents, WritePosition::Start).await?;
            self.backend.rename_path(&new_path, &file_path, RenameMode::Replace).await?;
        } else {
            self.backend.write_file(&temporary_path, &contents, WritePosition::Start).await?;
        }
        match self.backend.rename_path(&temporary_path, &object.to_string(), mode).await {
            Err(libc::EEXIST) if mode == RenameMode::NoReplace => {
                self.remove_temporary(object, &temporary_path).await.map(|()| Response::Unchanged)
            }
            result => result.map(|()| Response::Done),
        }
    }

    /// The request has taken effect, so the errors that mean "no effect" must not reach the history.
    async fn remove_temporary(&mut self, object: Object, path: &str) -> SystemResult {
        let result = if object.kind() == ObjectKind::Directory {
            let file_result = self.backend.remove_file(&format!("{path}/file")).await;
            file_result.and(self.backend.remove_directory(path).await)
        } else {
            self.backend.remove_file(path).await
        };
        match result {
            Err(libc::EAGAIN | libc::ENOSPC) => Ok(()),
            Err(libc::ENOENT) => Err(libc::ENODATA),
            result => result,
        }
    }
}
