//! Checks the visible items of whole inode groups, in key order.
//!
//! An inode's metadata items follow its inode item. Its chunks come after the metadata of the whole group, so the
//! group's regular files, at most 65,536, are kept until then.

use libc::{DT_BLK, DT_CHR, DT_DIR, DT_FIFO, DT_LNK, DT_REG, DT_SOCK};
use logmerge_format::{
    AppendReceipt, CHUNK_BYTES, Chunk, DataBlock, DirectoryTimeValue, EntryValue, FixedValue, FormatError,
    InodeGroup, InodeNumber, InodeValue, Key, KeyFields, KeyKind,
};

use super::references::Reference;
use super::report::{Problem, ProblemKind};
use super::scan::{RangeScan, ScanResult};

const ACCESS_ACL_FLAGS: u32 = InodeValue::HAS_XATTRS | InodeValue::HAS_ACCESS_ACL;

type CheckResult<T = ()> = Result<T, Problem>;

impl From<FormatError> for Problem {
    fn from(error: FormatError) -> Self {
        Self { kind: ProblemKind::InvalidItem, detail: error.0 }
    }
}

fn create_invalid_item_problem(detail: &str) -> Problem {
    FormatError(detail.to_owned()).into()
}

fn ensure_valid(is_valid: bool, detail: &str) -> CheckResult {
    if is_valid { Ok(()) } else { Err(create_invalid_item_problem(detail)) }
}

fn get_file_type(value: &InodeValue) -> u8 {
    (value.mode >> 12) as u8
}

fn create_link_reference(file_type: u8, parent: InodeNumber) -> Reference {
    Reference::Link { file_type, parent: (file_type == DT_DIR).then_some(parent) }
}

fn parse_numeric_suffix(fields: KeyFields<'_>) -> CheckResult<u64> {
    fields.parse_numeric_suffix().ok_or_else(|| create_invalid_item_problem("key suffix is not 8 bytes"))
}

/// A regular file and its chunks, or a symlink and its target.
struct Contents {
    inode: InodeNumber,
    file_type: u8,
    size_bytes: u64,
    is_truncation_pending: bool,
    has_only_inline_data: bool,
    expected_bytes: u64,
    actual_bytes: u64,
    has_unexpected_chunk: bool,
}

pub struct NamespaceChecker<'a> {
    scan: &'a RangeScan,
    result: ScanResult,
    group: InodeGroup,
    /// Of `group`, sorted by inode.
    contents: Vec<Contents>,
    last_inode: Option<(InodeNumber, InodeValue)>,
}

impl<'a> NamespaceChecker<'a> {
    pub fn new(scan: &'a RangeScan) -> Self {
        Self {
            scan,
            result: ScanResult::default(),
            group: InodeGroup(0),
            contents: Vec::new(),
            last_inode: None,
        }
    }

    /// `is_unmerged` says that the item is from a log tree. Returns the data blocks that the item references.
    pub fn check_item(&mut self, key: &[u8], value: &[u8], is_unmerged: bool) -> Vec<DataBlock> {
        self.result.totals.item_count += 1;
        let mut blocks = Vec::new();
        if let Err(Problem { kind, detail }) = self.dispatch_item(key, value, is_unmerged, &mut blocks) {
            let key = Key::from_bytes(key);
            let may_be_chunk = matches!(key.kind(), None | Some(KeyKind::Data));
            if kind == ProblemKind::InvalidItem && may_be_chunk && blocks.is_empty() {
                self.scan.checker.problems.record_undecoded_chunk();
            }
            self.add_problem(kind, format!("{detail} (key={key})"));
        }
        blocks
    }

    pub fn finish_range(mut self) -> ScanResult {
        self.finish_group();
        self.result
    }

    fn add_problem(&self, kind: ProblemKind, detail: String) {
        if self.scan.is_first_pass {
            self.scan.checker.problems.add_problem(kind, detail);
        }
    }

    fn finish_group(&mut self) {
        for Contents { inode, expected_bytes, actual_bytes, file_type, has_unexpected_chunk, .. } in
            &self.contents
        {
            if *file_type == DT_REG && (*has_unexpected_chunk || expected_bytes != actual_bytes) {
                self.scan.checker.problems.add_inconsistent_file(*inode);
            }
            if expected_bytes != actual_bytes {
                let values = format!("inode={inode}, expected={expected_bytes}, actual={actual_bytes}");
                self.add_problem(
                    ProblemKind::ContentLength,
                    format!("stored bytes differ from the inode ({values})"),
                );
            }
        }
        self.contents.clear();
    }

    fn dispatch_item(
        &mut self,
        key: &[u8],
        value: &[u8],
        is_unmerged: bool,
        blocks: &mut Vec<DataBlock>,
    ) -> CheckResult {
        let fields = KeyFields::parse(key)
            .filter(|fields| key.starts_with(Key::new(fields.inode, fields.kind, &[]).as_bytes()))
            .ok_or_else(|| create_invalid_item_problem("malformed key"))?;
        let KeyFields { inode, kind, suffix } = fields;
        let has_suffix = !matches!(kind, KeyKind::Inode | KeyKind::Symlink | KeyKind::DirectoryTime);
        ensure_valid(has_suffix != suffix.is_empty(), "wrong key suffix length")?;
        ensure_valid(
            (kind == KeyKind::Orphan) == (inode == InodeNumber::ORPHAN_LIST),
            "wrong inode number for the key's kind",
        )?;
        if inode.group() != self.group {
            self.finish_group();
            self.group = inode.group();
        }
        match kind {
            KeyKind::Inode => self.check_inode(inode, InodeValue::decode(value)?, is_unmerged),
            KeyKind::Symlink => {
                self.find_contents(inode, DT_LNK)?.actual_bytes = value.len() as u64;
                Ok(())
            }
            KeyKind::Xattr if AppendReceipt::build_key_range(inode).contains(&Key::from_bytes(key)) => {
                AppendReceipt::decode(value)?;
                ensure_valid(
                    self.get_inode(inode)?.flags & InodeValue::HAS_APPEND_RECEIPTS != 0,
                    "inode lacks HAS_APPEND_RECEIPTS",
                )
            }
            KeyKind::Xattr if suffix == logmerge_fs::AclKind::Access.xattr_name().as_bytes() => ensure_valid(
                self.get_inode(inode)?.flags & ACCESS_ACL_FLAGS == ACCESS_ACL_FLAGS,
                "inode lacks HAS_ACCESS_ACL or HAS_XATTRS, so its ACL has no effect; find it with `find -inum`, and set the ACL again",
            ),
            KeyKind::Xattr => ensure_valid(
                self.get_inode(inode)?.flags & InodeValue::HAS_XATTRS != 0,
                "inode lacks HAS_XATTRS",
            ),
            KeyKind::DirectoryTime => {
                DirectoryTimeValue::decode(value)?;
                self.get_directory(inode).map(drop)
            }
            KeyKind::DirectoryEntry => {
                let entry = EntryValue::decode(value)?;
                self.scan.references.add_actual(
                    InodeNumber(entry.inode),
                    create_link_reference(entry.file_type, inode),
                    key,
                );
                if self.get_inode(inode).is_err() {
                    self.scan.checker.problems.add_missing_directory(inode);
                }
                ensure_valid(self.get_directory(inode)?.link_count > 0, "directory is unlinked")?;
                let is_valid_name =
                    !matches!(suffix, b"." | b"..") && !suffix.contains(&b'/') && !suffix.contains(&0);
                ensure_valid(is_valid_name, "invalid entry name")
            }
            KeyKind::Orphan => {
                self.result.totals.orphan_count += 1;
                self.scan.references.add_actual(
                    InodeNumber(parse_numeric_suffix(fields)?),
                    Reference::Orphan,
                    key,
                );
                Ok(())
            }
            KeyKind::Data => {
                let chunk = Chunk::decode(&bytes::Bytes::copy_from_slice(value))?;
                blocks.extend(chunk.list_blocks().into_iter().cloned());
                self.check_chunk(inode, parse_numeric_suffix(fields)?, &chunk)
            }
        }
    }

    fn check_inode(&mut self, inode: InodeNumber, value: InodeValue, is_unmerged: bool) -> CheckResult {
        self.last_inode = Some((inode, value));
        self.result.totals.inode_count += 1;
        if let Some(table) = &self.scan.checker.roots.usage {
            self.result.usage.add_inode(&value, table);
        }
        let InodeValue { link_count, size_bytes, allocated_bytes, .. } = value;
        let (file_type, parent) = (get_file_type(&value), InodeNumber(value.parent_or_device));
        let is_truncation_pending = value.flags & InodeValue::TRUNCATION_PENDING != 0;

        if inode == InodeNumber::ROOT {
            self.result.has_root = file_type == DT_DIR && link_count == 1 && parent == inode;
        } else {
            self.scan.references.add_expected(
                inode,
                create_link_reference(file_type, parent),
                link_count.into(),
            );
        }
        if link_count == 0 || is_truncation_pending {
            self.scan.references.add_expected(inode, Reference::Orphan, 1);
        }
        match file_type {
            DT_DIR => {
                self.result.totals.directory_count += 1;
                self.result.cycle_finder.add_directory(inode, parent, is_unmerged);
                ensure_valid(link_count <= 1, "directory has several links")?;
            }
            DT_REG | DT_LNK => {
                let expected_bytes = if file_type == DT_REG { allocated_bytes } else { size_bytes };
                self.contents.push(Contents {
                    inode,
                    file_type,
                    size_bytes,
                    is_truncation_pending,
                    has_only_inline_data: value.flags & InodeValue::HAS_ONLY_INLINE_DATA != 0,
                    expected_bytes,
                    actual_bytes: 0,
                    has_unexpected_chunk: false,
                });
            }
            _ => ensure_valid(matches!(file_type, DT_BLK | DT_CHR | DT_FIFO | DT_SOCK), "unknown file type")?,
        }
        ensure_valid(
            link_count == 0 || value.flags & InodeValue::DELETION_PENDING == 0,
            "linked inode has DELETION_PENDING",
        )
    }

    fn check_chunk(&mut self, inode: InodeNumber, chunk_index: u64, chunk: &Chunk) -> CheckResult {
        let length_bytes = chunk.length_bytes() as u64;
        self.result.totals.data_bytes += length_bytes;
        let file = self.find_contents(inode, DT_REG)?;
        file.actual_bytes += length_bytes;
        let is_inline = chunk_index == 0 && chunk.list_blocks().is_empty();
        let contradicts_flag = file.has_only_inline_data && !is_inline;
        let start_offset = chunk_index.saturating_mul(CHUNK_BYTES as u64);
        let awaits_deletion = file.is_truncation_pending && start_offset >= file.size_bytes;
        let is_past_size = start_offset.saturating_add(length_bytes) > file.size_bytes && !awaits_deletion;
        file.has_unexpected_chunk |= contradicts_flag || is_past_size;
        ensure_valid(!contradicts_flag, "chunk contradicts HAS_ONLY_INLINE_DATA")?;
        if is_past_size {
            let detail =
                format!("chunk of {length_bytes} bytes ends past the file size of {}", file.size_bytes);
            return Err(Problem { kind: ProblemKind::ChunkPastSize, detail });
        }
        Ok(())
    }

    fn get_inode(&self, inode: InodeNumber) -> CheckResult<&InodeValue> {
        match &self.last_inode {
            Some((number, value)) if *number == inode => Ok(value),
            _ => Err(Problem { kind: ProblemKind::MissingInode, detail: "inode does not exist".to_owned() }),
        }
    }

    fn get_directory(&self, inode: InodeNumber) -> CheckResult<&InodeValue> {
        let value = self.get_inode(inode)?;
        ensure_valid(get_file_type(value) == DT_DIR, "inode is not a directory")?;
        Ok(value)
    }

    fn find_contents(&mut self, inode: InodeNumber, file_type: u8) -> CheckResult<&mut Contents> {
        match self
            .contents
            .binary_search_by_key(&(inode, file_type), |contents| (contents.inode, contents.file_type))
        {
            Ok(index) => Ok(&mut self.contents[index]),
            Err(_) => Err(Problem {
                kind: ProblemKind::MissingInode,
                detail: "inode does not exist or has another type".to_owned(),
            }),
        }
    }
}
