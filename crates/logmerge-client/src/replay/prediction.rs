//! What the items must be now, if later records are to read what they have logged.

use std::collections::BTreeMap;

use logmerge_format::{DirectoryTimeValue, InodeNumber, Key};

use crate::keys::parse_item_key;
use crate::operation_log::{Fingerprint, Record, Role, Step};

/// The reads of a series of records, without the effects of that series.
#[derive(Default)]
pub(super) struct Preconditions {
    /// If one differs, the replay stops at a change.
    pub change_steps: Vec<Step>,
    pub answer_steps: Vec<Step>,
    /// An answer has each of these logged times, or a later one. So no other client may have written a later time.
    pub directory_times: Vec<(InodeNumber, DirectoryTimeValue)>,
}

struct WrittenItem {
    initial: Fingerprint,
    current: Fingerprint,
}

pub(super) fn list_preconditions(records: &[Record]) -> Preconditions {
    let mut preconditions = Preconditions::default();
    let mut written_items = BTreeMap::<Key, WrittenItem>::new();
    // These writes succeed after another client's change, which then matters only to a later read of their item.
    let mut directory_touches = BTreeMap::<InodeNumber, Option<DirectoryTimeValue>>::new();
    let mut append_reads = BTreeMap::<Key, Step>::new();
    for record in records {
        let steps = match record.has_writes() {
            true => &mut preconditions.change_steps,
            false => &mut preconditions.answer_steps,
        };
        let mut read_fingerprints = BTreeMap::new();
        for step in &record.steps {
            let key = match step {
                Step::Read { key, fingerprint, .. } | Step::EndCaching { key, fingerprint, .. } => {
                    read_fingerprints.insert(key, *fingerprint);
                    key.clone()
                }
                Step::ReadPermissions { inode, .. } | Step::ReadProjectState(inode, _) => {
                    Key::for_inode(*inode)
                }
                Step::Scan(scan) if record.role != Role::Internal => {
                    let mut scan = scan.clone();
                    for (key, item) in written_items.range(scan.range.clone().to_std_range()) {
                        scan.replace_item(key, item.current, item.initial);
                    }
                    steps.push(Step::Scan(scan));
                    continue;
                }
                Step::Put(key, _) | Step::Delete(key) => {
                    let value = if let Step::Put(_, value) = step { Some(value) } else { None };
                    let initial = read_fingerprints.get(key).copied().unwrap_or(Fingerprint::ABSENT);
                    let current = Fingerprint::for_item(key, value);
                    written_items.entry(key.clone()).or_insert(WrittenItem { initial, current }).current =
                        current;
                    continue;
                }
                Step::TouchDirectory(directory, time) | Step::SetDirectoryMtime(directory, time) => {
                    directory_touches.entry(*directory).or_insert(Some(*time));
                    continue;
                }
                _ => continue,
            };
            let (inode, is_written) = (parse_item_key(&key).inode, written_items.contains_key(&key));
            let touch = directory_touches.get_mut(&inode).filter(|_| key == Key::for_directory_time(inode));
            match (record.role, touch) {
                (Role::Internal, _) => {}
                (_, Some(time)) => {
                    preconditions.directory_times.extend(time.take().map(|time| (inode, time)))
                }
                (Role::Append, _) if is_written => {}
                (Role::Append, _) => _ = append_reads.insert(key, step.clone()),
                _ if !is_written => steps.push(step.clone()),
                _ if matches!(step, Step::ReadPermissions { .. }) => {}
                _ => steps.extend(append_reads.remove(&key)),
            }
        }
    }
    preconditions
}
