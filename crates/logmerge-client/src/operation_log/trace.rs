//! Collects the steps of a running operation.

use bytes::Bytes;
use logmerge_format::{DirectoryTimeValue, Extent, FixedValue, InodeNumber, Key, KeyKind, KeyRange};
use logmerge_rpc::messages::LockMode;
use smallvec::SmallVec;

use super::steps::{Fingerprint, Role, Scan, Step, decode_inode};
use crate::keys::parse_item_key;

/// What a program learns of the inodes that an operation reads.
#[derive(Default)]
pub(crate) enum ReadScope {
    /// Everything that `stat` shows.
    #[default]
    Everything,
    /// Also the project state, on which only the operation's writes depend.
    WithProjectState,
    /// Neither the size and times of a regular file, nor the time of a directory.
    Permissions,
    /// Like `Permissions`. `step` has the rest, which is a [tentative answer](super::tentative_answers).
    Tentative { caller_id: u32, inode: InodeNumber, step: Option<Step> },
}

/// The steps of one call of an operation's closure.
#[derive(Default)]
pub(crate) struct Trace {
    pub uid: Option<u32>,
    pub role: Role,
    pub scope: ReadScope,
    pub steps: SmallVec<[Step; 6]>,
}

impl Trace {
    pub fn add_step(&mut self, step: Step) {
        self.steps.push(step);
    }

    pub fn add_read(&mut self, key: &Key, mode: LockMode, value: Option<&Bytes>) {
        let build_step =
            || Step::Read { key: key.clone(), mode, fingerprint: Fingerprint::for_item(key, value) };
        if matches!(self.scope, ReadScope::WithProjectState)
            && let Some(inode) = value.and_then(|value| decode_inode(key, value))
        {
            self.steps.push(Step::ReadProjectState(parse_item_key(key).inode, inode.get_project_state()));
        }
        if matches!(self.scope, ReadScope::Everything | ReadScope::WithProjectState) {
            return self.steps.push(build_step());
        }
        if let Some(fingerprint) = Fingerprint::for_file_permissions(key, value) {
            self.steps.push(Step::ReadPermissions { inode: parse_item_key(key).inode, fingerprint });
        } else if key.kind() != Some(KeyKind::DirectoryTime) {
            return self.steps.push(build_step());
        }
        if let ReadScope::Tentative { step, .. } = &mut self.scope {
            *step = Some(build_step());
        }
    }

    pub fn add_directory_time(&mut self, directory: InodeNumber, time: Option<DirectoryTimeValue>) {
        self.add_read(
            &Key::for_directory_time(directory),
            LockMode::Shared,
            time.map(|time| time.encode()).as_ref(),
        );
    }

    pub fn add_scan(&mut self, range: &KeyRange, mode: LockMode, limit: usize, items: &[(Key, Bytes)]) {
        let last_item = items.last().filter(|_| items.len() >= limit);
        let end = last_item.map_or_else(|| range.end.clone(), |(key, _)| key.to_successor());
        let (range, limit) = (KeyRange::new(range.start.clone(), end), items.len() + 1);
        let scan = Scan { range, mode, limit, fingerprint: Fingerprint::for_items(items) };
        self.add_step(Step::Scan(Box::new(scan)));
    }

    /// The arguments are those of `Operation::splice_chunk`.
    pub fn add_splice(&mut self, key: &Key, offset: usize, extent: &Extent, end_offset: usize) {
        let (key, offset, end_offset) = (key.clone(), offset as u32, end_offset as u32);
        self.add_step(match extent {
            Extent::Inline(contents) => {
                Step::WriteChunk { key, offset, end_offset, contents: contents.clone() }
            }
            Extent::Zeros(length) => Step::ZeroChunk { key, offset, end_offset, length: *length as u32 },
            Extent::Block(..) => panic!("only a commit adds a block (key={key})"),
        });
    }
}
