//! A server's data directory: identity, Raft log and checkpoint. `docs/internals/format.md` gives the byte layouts.
//!
//! Corruption is reduced to the cases that the restart rule covers. A log is cut at its first corrupt frame,
//! which makes an old disk. A corrupt identity or checkpoint, an unreadable sector, or entries that are not consecutive
//! discard all files, which makes an empty disk. The only server of a cluster has no peer to catch up from, so it
//! refuses to start instead and changes nothing.
//!
//! A directory of an earlier format stays unchanged until its server enters a generation. That rewrites its identity, which
//! older builds then refuse. [`crate::upgrade`] replaces the rest. Log records and commands decode alike in all versions.

mod checkpoint;
mod directory;
mod frame;
#[cfg(test)]
mod fuzz;
mod identity;
mod log_contents;
mod log_store;
mod segments;

use std::io;
use std::sync::Arc;

use checkpoint::CHECKPOINT_NAME;
pub(crate) use checkpoint::{Checkpoint, CheckpointFile, CheckpointStore, CheckpointWriter, ChunkPosition};
pub(crate) use directory::DataDirectory;
use frame::has_earlier_version;
pub(crate) use frame::{decode_value, encode_value};
use identity::IDENTITY_NAME;
pub(crate) use identity::Identity;
use log_contents::{LogContents, Record};
pub(crate) use log_store::LogStore;
use logmerge_format::{FORMAT_VERSION, Version};
use logmerge_runtime::{Disk, TEMPORARY_SUFFIX};
use openraft::LogIdOptionExt;
use segments::{LogEnd, SegmentWriter, has_earlier_frames, read_segments};

use crate::applied_state::AppliedState;
use crate::restart_rule::Activation;
use crate::types::{CheckpointMeta, LogId, RaftId, create_generation_entry};
use crate::version_change::check_entries;
use crate::{LogGaps, StateMachine};

const FILE_PREFIX: &str = "raft-";
const DISCARDED_SUFFIX: &str = ".discarded";
/// The log is freed by whole segments, each this fraction of `Settings::raft_log_size`.
const SEGMENTS_PER_LOG: u64 = 8;

/// Returns the names of the files in order, without the entry that `mkfs` creates.
fn list_files(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let mut names = disk.list_files()?;
    names.retain(|name| name != "lost+found");
    names.sort_unstable();
    Ok(names)
}

fn remove_files(disk: &dyn Disk, suffix: &str) -> io::Result<()> {
    let is_selected = |name: &&String| name.starts_with(FILE_PREFIX) && name.ends_with(suffix);
    list_files(disk)?.iter().filter(is_selected).try_for_each(|name| disk.remove_file(name))
}

/// Makes the disk empty. The files are renamed, and kept for the operator until the next call.
pub(crate) fn discard_files(disk: &dyn Disk) -> io::Result<()> {
    let mut names = list_files(disk)?;
    names.retain(|name| name.starts_with(FILE_PREFIX) && !name.contains('.'));
    // The identity sorts first. Once it is renamed, the next start completes an interrupted call.
    if names.iter().any(|name| name == IDENTITY_NAME) {
        remove_files(disk, DISCARDED_SUFFIX)?;
    }
    names.iter().try_for_each(|name| disk.rename_file(name, &format!("{name}{DISCARDED_SUFFIX}")))
}

/// Writes the log of a new cluster, which is the same on every server. Blocks.
pub(crate) fn format_disk(disk: &dyn Disk, identity: Identity) -> io::Result<()> {
    if let Some(name) = list_files(disk)?.first() {
        return Err(io::Error::other(format!("the data directory is not empty (file={name})")));
    }
    // No incarnation has this id, so the first start forms a generation like any other full restart.
    let id = RaftId::default();
    let mut payload = Vec::new();
    encode_value(&Record::Append(create_generation_entry(0, id, 0, [id].into())), &mut payload);
    SegmentWriter::open(disk, LogEnd::default(), payload.len() as u64)?.append(disk, &payload, 1)?;
    identity.write_generation(disk, 0)
}

/// Refuses a disk that belongs to something other than the server `identity`. Blocks.
pub(crate) fn check_disk(disk: &dyn Disk, identity: Identity) -> io::Result<()> {
    let result = identity.read_generation(disk);
    if result.as_ref().is_err_and(frame::is_corruption) {
        if let Some(name) = list_files(disk)?.iter().find(|name| !name.starts_with(FILE_PREFIX)) {
            return Err(io::Error::other(format!(
                "the data directory does not belong to a server (file={name})"
            )));
        }
        if identity.server_count > 1 {
            return Ok(());
        }
    }
    result.map(drop)
}

/// Turns corruption into `None` if other servers can replace the data.
fn tolerate_corruption<T>(identity: Identity, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if frame::is_corruption(&error) && identity.server_count > 1 => {
            tracing::warn!(%error, "this server has lost data and will copy it from the other servers");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Refuses an index whose successors could overflow.
fn check_index(log_id: Option<LogId>) -> io::Result<()> {
    match log_id.filter(|log_id| log_id.index > u64::MAX / 2) {
        Some(log_id) => Err(io::Error::other(format!("Raft index is out of range (index={})", log_id.index))),
        None => Ok(()),
    }
}

/// What a disk holds. Reading it changes nothing.
#[derive(Default)]
struct DiskContents<S> {
    applied: AppliedState<S>,
    checkpoint: Option<Checkpoint>,
    needs_upgrade: bool,
    log: LogContents,
    log_end: LogEnd,
}

impl<S: StateMachine> DiskContents<S> {
    fn read(directory: &DataDirectory, max_version: Version) -> io::Result<Self> {
        let mut contents = Self::default();
        match CheckpointFile::open(directory) {
            Ok(file) => {
                let version = file.read_format_version()?;
                contents.needs_upgrade = version != Some(FORMAT_VERSION);
                contents.applied = match version {
                    Some(1) => {
                        let (meta, term, command_count, state): (_, _, _, S::Version1) = file.decode()?;
                        AppliedState { meta, term, command_count, state: state.into(), ..Default::default() }
                    }
                    Some(3) => {
                        let AppliedState::<S::Version3> { meta, term, command_count, state, generations } =
                            file.decode()?;
                        AppliedState { meta, term, command_count, state: state.into(), generations }
                    }
                    Some(2) => {
                        let (meta, term, command_count, state, gaps): (_, _, _, S::Version2, LogGaps<_>) =
                            file.decode()?;
                        AppliedState {
                            meta,
                            term,
                            command_count,
                            state: state.into(),
                            generations: gaps.into(),
                        }
                    }
                    _ => {
                        let chunk = file.read_chunk(&mut { ChunkPosition::FIRST })?;
                        let mut input = chunk.as_slice();
                        let _fields_before_state: (CheckpointMeta, u64, u64) = decode_value(&mut input)?;
                        (S::decode_version(input).check_supported(max_version, "the Raft checkpoint"))
                            .map_err(io::Error::other)?;
                        file.decode()?
                    }
                };
                check_index(contents.applied.meta.last_log_id)?;
                contents.checkpoint =
                    Some(Checkpoint { meta: contents.applied.meta.clone(), snapshot: Arc::new(file) });
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                contents.needs_upgrade = has_earlier_frames(&*directory.disk)?;
            }
            Err(error) => return Err(error),
        }
        contents.log_end = read_segments(&*directory.disk, |mut payload| {
            while !payload.is_empty() {
                let record: Record = decode_value(&mut payload)?;
                check_index(record.get_log_id())?;
                if let Record::Append(entry) = &record {
                    check_entries([entry], max_version).map_err(io::Error::other)?;
                }
                contents.log.check_record(&record)?;
                contents.log.apply_record(record);
            }
            Ok(contents.log.get_last_log_id().next_index())
        })?;
        if contents.log.last_purged > contents.applied.meta.last_log_id {
            return Err(frame::create_corruption_error(CHECKPOINT_NAME, 0));
        }
        let expected_index = contents.applied.meta.last_log_id.next_index();
        if let Some(index) = contents.log.get_first_index().filter(|index| *index > expected_index) {
            let message = format!(
                "the Raft log lacks entries (expected first_index={expected_index}, actual first_index={index})"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(contents)
    }
}

/// A loaded data directory that Raft has not been started on.
pub(crate) struct Storage<S> {
    identity: Identity,
    log_size_bytes: u64,
    pub generation: u32,
    pub log: LogStore,
    pub checkpoints: Arc<CheckpointStore>,
    /// The state in the checkpoint.
    pub applied: AppliedState<S>,
    /// The log continues a state of an earlier format version.
    pub needs_upgrade: bool,
    /// The identity is of an earlier format version too, and nothing has been written.
    is_read_only: bool,
}

impl<S: StateMachine> Storage<S> {
    /// Refuses a directory of a version above `max_version`, and leaves it unchanged. Blocks.
    pub fn load(
        directory: DataDirectory,
        identity: Identity,
        log_size_bytes: u64,
        max_version: Version,
    ) -> io::Result<Self> {
        let generation = tolerate_corruption(identity, identity.read_generation(&*directory.disk))?;
        let contents = match generation {
            Some(_) => tolerate_corruption(identity, DiskContents::read(&directory, max_version))?,
            None => None,
        };
        if let Some(contents) = &contents {
            tolerate_corruption(identity, contents.log_end.verify(&*directory.disk))?;
        }
        match generation {
            Some(generation) if has_earlier_version(&*directory.disk, IDENTITY_NAME)? => {
                let DiskContents { applied, checkpoint, needs_upgrade, mut log, .. } =
                    contents.unwrap_or_default();
                if let Some(record) = log.align_with_checkpoint(applied.meta.last_log_id) {
                    log.apply_record(record);
                }
                let log = LogStore::new(directory.clone(), log, None);
                let checkpoints = Arc::new(CheckpointStore::new(directory, checkpoint));
                Ok(Self {
                    identity,
                    log_size_bytes,
                    generation,
                    log,
                    checkpoints,
                    applied,
                    needs_upgrade,
                    is_read_only: true,
                })
            }
            _ => Self::open(directory, identity, log_size_bytes, generation.unwrap_or(0), contents),
        }
    }

    /// Prepares the disk for writing. Without `contents`, discards its files first.
    fn open(
        directory: DataDirectory,
        identity: Identity,
        log_size_bytes: u64,
        generation: u32,
        contents: Option<DiskContents<S>>,
    ) -> io::Result<Self> {
        let is_discarded = contents.is_none();
        let DiskContents { applied, checkpoint, needs_upgrade, mut log, log_end } =
            contents.unwrap_or_default();
        let writer = directory.modify(|disk| {
            remove_files(disk, TEMPORARY_SUFFIX)?;
            if is_discarded {
                discard_files(disk)?;
            }
            let mut writer = SegmentWriter::open(disk, log_end, (log_size_bytes / SEGMENTS_PER_LOG).max(1))?;
            identity.write_generation(disk, generation)?;
            let checkpoint_end = applied.meta.last_log_id;
            // An upgrade may have stopped before its purge. No other server may get the entries that its checkpoint replaces.
            let is_purge_due =
                !needs_upgrade && log.last_purged < checkpoint_end && has_earlier_frames(disk)?;
            let due_purge = checkpoint_end.filter(|_| is_purge_due).map(Record::Purge);
            if let Some(record) = log.align_with_checkpoint(checkpoint_end).or(due_purge) {
                let mut payload = Vec::new();
                encode_value(&record, &mut payload);
                writer.append(disk, &payload, 0)?;
                log.apply_record(record);
            }
            Ok(writer)
        })?;
        let log = LogStore::new(directory.clone(), log, Some(writer));
        let checkpoints = Arc::new(CheckpointStore::new(directory, checkpoint));
        Ok(Self {
            identity,
            log_size_bytes,
            generation,
            log,
            checkpoints,
            applied,
            needs_upgrade,
            is_read_only: false,
        })
    }

    /// Stores the generation of `activation`, after discarding a disk that missed a generation or `has_diverged`. Blocks.
    pub fn enter_generation(mut self, activation: Activation, has_diverged: bool) -> io::Result<Self> {
        let directory = self.checkpoints.directory.clone();
        if self.is_read_only {
            let Self { identity, log_size_bytes, generation, .. } = self;
            drop(self);
            directory.modify(|disk| identity.write_generation(disk, generation))?;
            self = Self::load(directory.clone(), identity, log_size_bytes, Version::FIRST_GATED)?;
        }
        if (has_diverged || activation.discards_disk(self.generation)) && self.log.get_last_log_id().is_some()
        {
            tracing::warn!(
                self.generation,
                activation.log_generation,
                "discarding an outdated data directory"
            );
            return Self::open(directory, self.identity, self.log_size_bytes, activation.generation, None);
        }
        if activation.generation > self.generation {
            directory.modify(|disk| self.identity.write_generation(disk, activation.generation))?;
            self.generation = activation.generation;
        }
        Ok(self)
    }
}
