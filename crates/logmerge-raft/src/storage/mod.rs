//! A server's data directory: identity, Raft log and checkpoint. `docs/internals/format.md` gives the byte layouts.
//!
//! Damage is reduced to the cases that the restart rule covers. A log ends at its first corrupt frame, or at an unreadable
//! tail, which makes an old disk. A corrupt identity or checkpoint, any other unreadable sector, or entries that are not
//! consecutive make an empty disk. The only server of a cluster has no peer to catch up from, so it accepts only an
//! unreadable tail, which a failed write can leave.
//!
//! Damage may be transient, and may affect every server at once. So a damaged directory stays unchanged until its server
//! enters a generation, and the files that are then replaced are [kept](discarded_files).
//!
//! A directory of an earlier format stays unchanged until its server enters a generation. That rewrites its identity, which
//! older builds then refuse. [`crate::upgrade`] replaces the rest. Log records and commands decode alike in all versions.

mod checkpoint;
mod directory;
mod discarded_files;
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
use discarded_files::{choose_discarded_suffix, list_current_files};
pub(crate) use discarded_files::{discard_files, remove_earlier_discarded_files};
use frame::has_earlier_version;
pub(crate) use frame::{decode_value, encode_value};
use identity::IDENTITY_NAME;
pub(crate) use identity::Identity;
use log_contents::{LogContents, Record};
pub(crate) use log_store::LogStore;
use logmerge_format::{FORMAT_VERSION, Version};
use logmerge_runtime::{Disk, TEMPORARY_SUFFIX};
use openraft::LogIdOptionExt;
use segments::{LogEnd, SegmentWriter, TailDamage, has_earlier_frames, read_segments};

use crate::applied_state::AppliedState;
use crate::restart_rule::Activation;
use crate::types::{CheckpointMeta, LogId, RaftId, create_generation_entry};
use crate::version_change::check_entries;
use crate::{LogGaps, StateMachine};

const FILE_PREFIX: &str = "raft-";
const WRITE_CHECK_NAME: &str = "raft-write-check.tmp";
/// The log is freed by whole segments, each this fraction of `Settings::raft_log_size`.
const SEGMENTS_PER_LOG: u64 = 8;

/// Returns the names of the files in order, without the entry that `mkfs` creates.
fn list_files(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let mut names = disk.list_files()?;
    names.retain(|name| name != "lost+found");
    names.sort_unstable();
    Ok(names)
}

fn remove_temporary_files(disk: &dyn Disk) -> io::Result<()> {
    let is_temporary = |name: &&String| name.starts_with(FILE_PREFIX) && name.ends_with(TEMPORARY_SUFFIX);
    list_files(disk)?.iter().filter(is_temporary).try_for_each(|name| disk.remove_file(name))
}

/// A server that cannot write must exit before it joins a formation, which its failure would interrupt.
fn check_writable(disk: &dyn Disk) -> io::Result<()> {
    remove_temporary_files(disk)?;
    let file = disk.create_file(WRITE_CHECK_NAME)?;
    file.write_all_at(&[0], 0)?;
    file.sync_data()?;
    disk.remove_file(WRITE_CHECK_NAME)
}

fn is_damage(error: &io::Error) -> bool {
    frame::is_corruption(error) || frame::is_io_error(error)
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
    if result.as_ref().is_err_and(is_damage) {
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
    /// The record that makes the stored log continue the checkpoint, or nothing. `log` includes it.
    encoded_alignment: Vec<u8>,
    tail_damage: Option<io::Error>,
    has_earlier_identity: bool,
}

impl<S: StateMachine> DiskContents<S> {
    fn read(directory: &DataDirectory, identity: Identity, max_version: Version) -> io::Result<Self> {
        let disk = &*directory.disk;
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
                contents.needs_upgrade = has_earlier_frames(disk)?;
            }
            Err(error) => return Err(error),
        }
        contents.log_end = read_segments(disk, |mut payload| {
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
        contents.tail_damage = match contents.log_end.find_damage(disk)? {
            Some(TailDamage::Corrupt(error)) if identity.server_count == 1 => return Err(error),
            Some(TailDamage::Corrupt(error)) => Some(error),
            // If the whole disk is unreadable, the valid frames say nothing about the length of the log.
            Some(TailDamage::Unreadable(error)) => identity.read_generation(disk).map(|_| Some(error))?,
            None => None,
        };
        let checkpoint_end = contents.applied.meta.last_log_id;
        // An upgrade may have stopped before its purge. No other server may get the entries that its checkpoint replaces.
        let is_purge_due =
            !contents.needs_upgrade && contents.log.last_purged < checkpoint_end && has_earlier_frames(disk)?;
        let due_purge = checkpoint_end.filter(|_| is_purge_due).map(Record::Purge);
        if let Some(record) = contents.log.align_with_checkpoint(checkpoint_end).or(due_purge) {
            encode_value(&record, &mut contents.encoded_alignment);
            contents.log.apply_record(record);
        }
        contents.has_earlier_identity = has_earlier_version(disk, IDENTITY_NAME)?;
        Ok(contents)
    }
}

/// The changes that precede the first write to the log.
enum Preparation {
    DiscardFiles,
    ContinueLog { end: LogEnd, encoded_alignment: Vec<u8>, has_earlier_identity: bool },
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
    /// Why the files may have more entries than `log`.
    pub damage: Option<io::Error>,
    /// `None` once the log is writable.
    preparation: Option<Preparation>,
}

impl<S: StateMachine> Storage<S> {
    /// Without `contents`, the disk counts as empty.
    fn new(
        directory: DataDirectory,
        identity: Identity,
        log_size_bytes: u64,
        generation: u32,
        contents: Option<DiskContents<S>>,
    ) -> Self {
        let has_contents = contents.is_some();
        let DiskContents {
            applied,
            checkpoint,
            needs_upgrade,
            log,
            log_end,
            encoded_alignment,
            tail_damage,
            has_earlier_identity,
        } = contents.unwrap_or_default();
        Self {
            identity,
            log_size_bytes,
            generation,
            log: LogStore::new(directory.clone(), log),
            checkpoints: Arc::new(CheckpointStore::new(directory, checkpoint)),
            applied,
            needs_upgrade,
            damage: tail_damage,
            preparation: Some(match has_contents {
                true => Preparation::ContinueLog { end: log_end, encoded_alignment, has_earlier_identity },
                false => Preparation::DiscardFiles,
            }),
        }
    }

    /// Refuses a directory of a version above `max_version`. Changes nothing. Blocks.
    pub fn read(
        directory: DataDirectory,
        identity: Identity,
        log_size_bytes: u64,
        max_version: Version,
    ) -> io::Result<Self> {
        let result = identity.read_generation(&*directory.disk);
        let generation = result.as_ref().copied().unwrap_or(0);
        match result.and_then(|_| DiskContents::read(&directory, identity, max_version)) {
            Err(error) if is_damage(&error) && identity.server_count > 1 => {
                let damage = (!list_current_files(&*directory.disk)?.is_empty()).then_some(error);
                Ok(Self { damage, ..Self::new(directory, identity, log_size_bytes, generation, None) })
            }
            result => Ok(Self::new(directory, identity, log_size_bytes, generation, Some(result?))),
        }
    }

    /// Reads the directory, and prepares it for writing unless it is damaged or of an earlier format. Blocks.
    pub fn load(
        directory: DataDirectory,
        identity: Identity,
        log_size_bytes: u64,
        max_version: Version,
    ) -> io::Result<Self> {
        let mut storage = Self::read(directory.clone(), identity, log_size_bytes, max_version)?;
        match (&storage.preparation, &storage.damage) {
            (Some(Preparation::ContinueLog { has_earlier_identity: true, .. }), _) => {}
            (_, Some(_)) => directory.modify(check_writable)?,
            (_, None) => directory.modify(|disk| storage.prepare_log(disk))?,
        }
        Ok(storage)
    }

    /// Makes the log writable, if it is not.
    fn prepare_log(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let Some(preparation) = self.preparation.take() else { return Ok(()) };
        remove_temporary_files(disk)?;
        let (end, encoded_alignment) = match preparation {
            Preparation::DiscardFiles => discard_files(disk).map(|()| Default::default())?,
            Preparation::ContinueLog { end, encoded_alignment, has_earlier_identity } => {
                if has_earlier_identity {
                    self.identity.write_generation(disk, self.generation)?;
                }
                if self.damage.is_some() {
                    end.discard_tail(disk, &choose_discarded_suffix(disk)?)?;
                }
                (end, encoded_alignment)
            }
        };
        let mut writer = SegmentWriter::open(disk, end, (self.log_size_bytes / SEGMENTS_PER_LOG).max(1))?;
        self.identity.write_generation(disk, self.generation)?;
        if !encoded_alignment.is_empty() {
            writer.append(disk, &encoded_alignment, 0)?;
        }
        self.log.set_writer(writer);
        Ok(())
    }

    /// Stores the generation of `activation`, after discarding a disk that missed a generation or `has_diverged`. Blocks.
    pub fn enter_generation(mut self, activation: Activation, has_diverged: bool) -> io::Result<Self> {
        let directory = self.checkpoints.directory.clone();
        if (has_diverged || activation.discards_disk(self.generation)) && self.log.get_last_log_id().is_some()
        {
            tracing::warn!(
                self.generation,
                activation.log_generation,
                "discarding an outdated data directory"
            );
            self =
                Self::new(directory.clone(), self.identity, self.log_size_bytes, activation.generation, None);
        } else if let Some(error) = &self.damage {
            tracing::warn!(%error, "discarding the damaged files; the other servers have the log");
        }
        directory.modify(|disk| self.prepare_log(disk))?;
        if activation.generation > self.generation {
            directory.modify(|disk| self.identity.write_generation(disk, activation.generation))?;
            self.generation = activation.generation;
        }
        Ok(self)
    }
}
