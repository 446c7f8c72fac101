//! Files that a server has replaced. Each call that discards files gives them a new suffix, so it overwrites no earlier ones.

use std::io;

use logmerge_runtime::Disk;

use super::{FILE_PREFIX, list_files};

const DISCARDED_SUFFIX: &str = ".discarded";

/// Returns N for `raft-NAME.N.discarded`, and 0 for `raft-NAME.discarded`.
fn parse_set_number(name: &str) -> Option<u64> {
    let stem = name.strip_prefix(FILE_PREFIX)?.strip_suffix(DISCARDED_SUFFIX)?;
    stem.split_once('.').map_or(Some(0), |(_, number)| number.parse().ok())
}

fn find_last_set_number(names: &[String]) -> Option<u64> {
    names.iter().filter_map(|name| parse_set_number(name)).max()
}

/// Returns a suffix that no file has.
pub(super) fn choose_discarded_suffix(disk: &dyn Disk) -> io::Result<String> {
    Ok(match find_last_set_number(&list_files(disk)?) {
        Some(number) => format!(".{}{DISCARDED_SUFFIX}", number.saturating_add(1)),
        None => DISCARDED_SUFFIX.to_owned(),
    })
}

/// Returns the names of the identity, the log segments and the checkpoint, in that order.
pub(super) fn list_current_files(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let mut names = list_files(disk)?;
    names.retain(|name| name.starts_with(FILE_PREFIX) && !name.contains('.'));
    Ok(names)
}

/// Makes the disk empty. The identity is renamed first, so an interrupted call leaves no log that a start would use.
pub(crate) fn discard_files(disk: &dyn Disk) -> io::Result<()> {
    let suffix = choose_discarded_suffix(disk)?;
    list_current_files(disk)?.iter().try_for_each(|name| disk.rename_file(name, &format!("{name}{suffix}")))
}

/// Keeps only the files that were discarded last. The disk must have a log that the witnesses have confirmed.
pub(crate) fn remove_earlier_discarded_files(disk: &dyn Disk) -> io::Result<()> {
    let names = list_files(disk)?;
    let last_number = find_last_set_number(&names);
    let is_earlier = |name: &&String| parse_set_number(name).is_some_and(|number| Some(number) < last_number);
    names.iter().filter(is_earlier).try_for_each(|name| disk.remove_file(name))
}
