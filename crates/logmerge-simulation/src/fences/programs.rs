//! The calls of an episode: protocols that an unsound replay breaks, and random operations.

use std::path::PathBuf;

use logmerge_fs::RenameMode;
use logmerge_model::{Contents, FileOperation, Generator, HANDLE_COUNT, Model, Operation};
use rand::prelude::*;

use crate::Random;
use crate::options::choose_value;

/// The generator uses lower indexes.
const HANDLE: usize = HANDLE_COUNT;
/// The handle indexes of one program.
pub(super) const PROGRAM_HANDLE_COUNT: usize = HANDLE + 1;

#[derive(Clone, Copy, Debug)]
pub(super) enum Protocol {
    /// `touch my_flag; test -e other_flag || rm my_copy`.
    Flag,
    /// Updates a counter under an `O_EXCL` lock file.
    LockFile,
    /// Writes data, and then creates a marker.
    DoneMarker,
    CopyThenRemove,
    ReplaceInput,
    AppendToLog,
    /// Moves one of two directories into the other.
    DirectoryMove,
    /// `O_TMPFILE` and `linkat`.
    UnnamedFile,
    /// Removes what the others create.
    Cleanup,
}

impl Protocol {
    /// A repeated protocol is more frequent.
    pub const CHOICES: [Self; 10] = [
        Self::Flag,
        Self::Flag,
        Self::LockFile,
        Self::DoneMarker,
        Self::CopyThenRemove,
        Self::ReplaceInput,
        Self::AppendToLog,
        Self::DirectoryMove,
        Self::UnnamedFile,
        Self::Cleanup,
    ];

    /// The calls do not depend on earlier results, since the check compares every result. `side`, 0 or 1, selects the names.
    pub fn list_operations(self, side: u8, random: &mut Random) -> Vec<Operation> {
        use Operation::*;
        let own = |name| PathBuf::from(format!("{name}-{side}"));
        let other = |name| PathBuf::from(format!("{name}-{}", 1 - side));
        let rename = |from, to| Rename { from, to, mode: RenameMode::Replace };
        let (write, read) = (generate_write(random), create_read(HANDLE));
        let mut operations = match self {
            Self::Flag => vec![Create(own("flag"), HANDLE), Stat(other("flag")), Unlink(own("copy"))],
            Self::LockFile => {
                vec![
                    Create("lock".into(), HANDLE),
                    Open("counter".into(), HANDLE),
                    read,
                    write,
                    Unlink("lock".into()),
                ]
            }
            Self::DoneMarker => vec![Create(own("data"), HANDLE), write, Create(own("done"), HANDLE)],
            Self::CopyThenRemove => {
                vec![
                    Open("input".into(), HANDLE),
                    read,
                    Create(own("data"), HANDLE),
                    write,
                    Unlink("input".into()),
                ]
            }
            Self::ReplaceInput => {
                vec![Create(own("data"), HANDLE), write, rename(own("data"), "input".into())]
            }
            Self::AppendToLog => {
                let appends =
                    [(); 2].map(|()| OnFile(HANDLE, FileOperation::Append(generate_contents(random))));
                [Open("log".into(), HANDLE)].into_iter().chain(appends).collect()
            }
            Self::DirectoryMove => vec![
                Create(own("directory").join("file"), HANDLE),
                rename(own("directory"), other("directory").join("moved")),
                write,
            ],
            Self::UnnamedFile => {
                vec![CreateUnnamed(own("directory"), HANDLE), write, LinkOpenFile(HANDLE, own("data"))]
            }
            Self::Cleanup => ["flag", "data", "done"]
                .into_iter()
                .flat_map(|name| [own(name), other(name)])
                .map(Unlink)
                .collect(),
        };
        // Any result can follow an uncommitted change, and be the premise of a removal.
        if random.random_bool(0.3) {
            operations.insert(0, Mkdir(own("started")));
        }
        operations.extend(random.random_bool(0.3).then(|| Unlink(own("copy"))));
        operations
    }
}

fn generate_contents(random: &mut Random) -> Contents {
    let mut bytes = vec![0; choose_value(random, &[8, 8, 300, 20_000])];
    random.fill_bytes(&mut bytes);
    Contents(bytes)
}

fn generate_write(random: &mut Random) -> Operation {
    Operation::OnFile(HANDLE, FileOperation::Write { offset: 0, contents: generate_contents(random) })
}

/// Reads a whole file.
pub(super) fn create_read(handle: usize) -> Operation {
    Operation::OnFile(handle, FileOperation::Read { offset: 0, length: 16 << 20 })
}

/// Creates what the protocols use.
pub(super) fn list_setup_operations(random: &mut Random) -> Vec<Operation> {
    let mut operations = Vec::from(["directory-0", "directory-1"].map(|name| Operation::Mkdir(name.into())));
    for name in ["copy-0", "copy-1", "counter", "input", "log"] {
        operations.extend([Operation::Create(name.into(), HANDLE), generate_write(random)]);
    }
    operations.push(Operation::Close(HANDLE));
    operations
}

/// Returns `count` operations, most of which succeed if no other program changes `model`.
pub(super) fn generate_operations(model: &Model, count: usize, random: &mut Random) -> Vec<Operation> {
    let (mut model, mut generator) = (model.clone(), Generator::new(random.random()));
    let operations = std::iter::repeat_with(|| {
        let operation = generator.generate_operation(&model);
        // With these, the model is exact only for the operations that the generator has chosen for its current state.
        let is_excluded = matches!(
            operation,
            Operation::Symlink { .. }
                | Operation::Mkfifo(_)
                | Operation::OnFile(_, FileOperation::SetMtime { .. })
        );
        (!is_excluded).then_some(operation).inspect(|operation| _ = model.apply_operation(operation))
    });
    operations.flatten().take(count).collect()
}

/// Adds `offset` to the handle index of `operation`, so that programs do not share one.
pub(super) fn shift_handle(mut operation: Operation, offset: usize) -> Operation {
    use Operation::*;
    if let Create(_, handle)
    | Open(_, handle)
    | CreateUnnamed(_, handle)
    | Close(handle)
    | OnFile(handle, _)
    | LinkOpenFile(handle, _) = &mut operation
    {
        *handle += offset;
    }
    operation
}
