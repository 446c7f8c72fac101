//! The output of `logmerge quota list`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use logmerge_format::{InodeNumber, QuotaId};
use logmerge_rpc::messages::QuotaStatus;
use logmerge_runtime::ByteSize;

use crate::owners::{find_group_name, find_user_name};

/// An absent usage is unknown, and an absent limit is unlimited.
#[derive(serde::Serialize)]
pub struct QuotaRow {
    kind: &'static str,
    id: u32,
    /// A project's path. It is absent if the directory has been removed, or if this machine knows no such user or group.
    name: Option<String>,
    used_bytes: Option<u64>,
    limit_bytes: Option<u64>,
    used_inodes: Option<u64>,
    limit_inodes: Option<u64>,
}

impl QuotaRow {
    pub fn new(status: &QuotaStatus, paths: &BTreeMap<InodeNumber, PathBuf>) -> Self {
        let path = status.directory.and_then(|directory| paths.get(&directory));
        let (kind, id, name) = match status.id {
            QuotaId::User(uid) => ("user", uid, find_user_name(uid)),
            QuotaId::Group(gid) => ("group", gid, find_group_name(gid)),
            QuotaId::Project(project_id) => {
                ("project", project_id.0, path.map(|path| path.display().to_string()))
            }
        };
        let [limit_bytes, limit_inodes] =
            [status.limit.bytes, status.limit.inodes].map(|limit| (limit != u64::MAX).then_some(limit));
        let (used_bytes, used_inodes) = status.used.map(|used| (used.bytes, used.inodes)).unzip();
        Self { kind, id, name, used_bytes, limit_bytes, used_inodes, limit_inodes }
    }

    fn list_cells(&self) -> [String; 7] {
        let format_bytes = |bytes| ByteSize(bytes).to_string();
        [
            self.kind.into(),
            self.id.to_string(),
            self.used_bytes.map_or("unknown".into(), format_bytes),
            self.limit_bytes.map_or("-".into(), format_bytes),
            self.used_inodes.map_or("unknown".into(), |count| count.to_string()),
            self.limit_inodes.map_or("-".into(), |count| count.to_string()),
            self.name.as_deref().unwrap_or("-").escape_debug().to_string(),
        ]
    }
}

pub fn format_table(rows: &[QuotaRow]) -> String {
    let header = ["KIND", "ID", "BYTES", "LIMIT", "INODES", "LIMIT", "NAME"].map(String::from);
    let format_line = |[kind, id, bytes, byte_limit, inodes, inode_limit, name]: [String; 7]| {
        format!("{kind:<7} {id:>10} {bytes:>11} {byte_limit:>11} {inodes:>11} {inode_limit:>11}  {name}")
    };
    Vec::from_iter([header].into_iter().chain(rows.iter().map(QuotaRow::list_cells)).map(format_line))
        .join("\n")
}
