//! Random operations. Names come from a small set, so that operations collide, and offsets cluster around chunk
//! boundaries.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use logmerge_fs::{CHUNK_BYTES, FileType, MAX_NAME_BYTES, RenameMode};
use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;

use crate::model::{Model, Node};
use crate::operation::*;

const NAMES: [&[u8]; 8] =
    [b"a", b"a\x01", b"ab", b"b", b".exitcode", b"sample 1.bam", b"\xff\xfe", &[0xff; MAX_NAME_BYTES]];
/// New names go into directories with shorter paths than this. Renames can nest deeper, so the generator also
/// rejects those that could approach `PATH_MAX`.
const MAX_PARENT_PATH_BYTES: usize = 600;
const MAX_PATH_BYTES: usize = 3000;
/// Above this many paths the generator removes more than it creates.
const TARGET_PATH_COUNT: usize = 80;

pub struct Generator {
    random: Xoshiro256PlusPlus,
}

type Paths<'a> = [(PathBuf, &'a Node)];

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self { random: Xoshiro256PlusPlus::seed_from_u64(seed) }
    }

    pub fn choose_client(&mut self, client_count: usize) -> usize {
        self.random.random_range(0..client_count)
    }

    pub fn generate_operation(&mut self, model: &Model) -> Operation {
        let handle = self.random.random_range(0..HANDLE_COUNT);
        if let Some(node) = model.get_open_node(handle)
            && self.random.random_bool(0.45)
        {
            return Operation::OnFile(handle, self.generate_file_operation(node.contents.len() as u64));
        }
        let paths = model.list_paths();
        let new_path = self.generate_path(&paths);
        let path = match paths.choose(&mut self.random) {
            Some((path, _)) if self.random.random_bool(0.9) => path.clone(),
            _ => self.generate_path(&paths),
        };
        let file_type = paths.iter().find(|(other, _)| *other == path).map(|(_, node)| node.file_type);
        let longest_path_bytes = paths.iter().map(|(path, _)| path.as_os_str().len()).max().unwrap_or(0);
        let added_path_bytes = path.as_os_str().len().abs_diff(new_path.as_os_str().len());
        let xattr_name = OsString::from(format!("user.{}", self.random.random_range(0..3)));
        match self.random.random_range(if paths.len() > TARGET_PATH_COUNT { 28..100 } else { 0..100 }) {
            0..13 => Operation::Create(new_path, handle),
            13..21 => Operation::Mkdir(new_path),
            21..22 => Operation::Mkfifo(new_path),
            22..24 => Operation::Symlink {
                path: new_path,
                target: "x".repeat(self.random.random_range(1..200)).into(),
            },
            24..29 => Operation::Link { from: path, to: new_path },
            29..47 if longest_path_bytes + added_path_bytes < MAX_PATH_BYTES => {
                let modes =
                    [RenameMode::Replace, RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange];
                Operation::Rename {
                    from: path,
                    to: new_path,
                    mode: modes[self.random.random_range(0..modes.len())],
                }
            }
            29..55 => Operation::Unlink(path),
            55..62 => Operation::Rmdir(path),
            62..64 => Operation::Close(handle),
            64..65 => Operation::CreateUnnamed(self.choose_directory(&paths), handle),
            65..71 => Operation::List(self.choose_directory(&paths)),
            71..73 => Operation::ReadLink(path),
            73..75 => Operation::ListXattrs(path),
            // The remaining system calls would follow a symlink, or block on a FIFO.
            choice if choice < 83 || matches!(file_type, Some(FileType::Symlink | FileType::Fifo)) => {
                Operation::Stat(path)
            }
            83..91 => Operation::Open(path, handle),
            91..93 => Operation::Chmod(path, INITIAL_PERMISSIONS | self.random.random_range(0..0o100)),
            93..96 => {
                let length = self.random.random_range(0..500);
                Operation::SetXattr(path, xattr_name, self.generate_contents(length))
            }
            96..98 => Operation::GetXattr(path, xattr_name),
            _ => Operation::RemoveXattr(path, xattr_name),
        }
    }

    fn generate_file_operation(&mut self, size_bytes: u64) -> FileOperation {
        let (offset, length) = (self.generate_offset(size_bytes), self.generate_offset(0) as usize + 1);
        match self.random.random_range(0..100) {
            0..25 => FileOperation::Write { offset, contents: self.generate_contents(length) },
            25..35 => FileOperation::Append(self.generate_contents(length)),
            35..47 => FileOperation::Truncate { size_bytes: offset },
            47..55 if offset < size_bytes => FileOperation::PunchHole { offset, length: length as u64 },
            55..58 => {
                FileOperation::SetMtime { seconds: self.random.random_range(-1000..BACKDATED_SECONDS_LIMIT) }
            }
            58..68 => FileOperation::Stat,
            68..70 => FileOperation::Sync,
            70..80 => FileOperation::Read { offset: 0, length: size_bytes as usize + 1 },
            _ => FileOperation::Read { offset, length },
        }
    }

    fn generate_offset(&mut self, size_bytes: u64) -> u64 {
        let chunk_bytes = CHUNK_BYTES as u64;
        match self.random.random_range(0..10) {
            0 => 0,
            1..3 => (size_bytes + self.random.random_range(0..200)).saturating_sub(100),
            3..7 => self.random.random_range(0..6000),
            7..9 => self.random.random_range(1..4) * chunk_bytes + self.random.random_range(0..4) - 2,
            _ => self.random.random_range(0..4 * chunk_bytes),
        }
    }

    fn generate_contents(&mut self, length: usize) -> Contents {
        let mut bytes = vec![0; length];
        self.random.fill_bytes(&mut bytes);
        Contents(bytes)
    }

    /// Returns the root, another directory or, rarely, a regular file.
    fn choose_directory(&mut self, paths: &Paths<'_>) -> PathBuf {
        let file_type = if self.random.random_bool(0.02) { FileType::Regular } else { FileType::Directory };
        let candidates = paths.iter().filter(|(path, node)| {
            node.file_type == file_type && path.as_os_str().len() < MAX_PARENT_PATH_BYTES
        });
        let candidates = candidates.map(|(path, _)| Some(path)).chain([None]);
        candidates.choose(&mut self.random).flatten().cloned().unwrap_or_default()
    }

    fn generate_path(&mut self, paths: &Paths<'_>) -> PathBuf {
        self.choose_directory(paths).join(OsStr::from_bytes(NAMES[self.random.random_range(0..NAMES.len())]))
    }
}
