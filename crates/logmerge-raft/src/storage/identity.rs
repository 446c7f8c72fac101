//! The identity file: which server a data directory belongs to, and the highest generation that it has entered.

use std::io;

use logmerge_format::Version;
use logmerge_runtime::{ClusterId, Disk, replace_file};
use serde::{Deserialize, Serialize};

use super::frame::{
    create_corruption_error, decode_value, encode_frame, encode_value, has_earlier_version, read_frame,
};

pub(super) const IDENTITY_NAME: &str = "raft-identity";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster_id: ClusterId,
    pub server_index: u32,
    pub server_count: u32,
}

fn check_field<T: PartialEq + std::fmt::Display>(
    owner: &str,
    name: &str,
    expected: T,
    actual: T,
) -> io::Result<()> {
    if expected == actual {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "the data directory belongs to {owner} (expected {name}={expected}, actual {name}={actual})"
    )))
}

impl Identity {
    /// Returns the stored generation. Fails if the disk belongs to another server.
    pub(super) fn read_generation(&self, disk: &dyn Disk) -> io::Result<u32> {
        let payload = match disk.open_uncached_file(IDENTITY_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let message =
                    format!("the data directory is empty or not formatted (missing file={IDENTITY_NAME})");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            file => {
                read_frame(&*file?, 0, &mut 0)?.ok_or_else(|| create_corruption_error(IDENTITY_NAME, 0))?
            }
        };
        let mut input = payload.as_slice();
        let (stored, generation): (Self, u32) = decode_value(&mut input)?;
        if input.is_empty() && !has_earlier_version(disk, IDENTITY_NAME)? {
            return Err(io::Error::other(
                "the data directory was written by a development build between 0.3.0 and 0.4.0, whose format no release \
                 reads; copy the files out with that build",
            ));
        }
        check_field("another cluster", "cluster_id", self.cluster_id, stored.cluster_id)?;
        check_field("another server", "server_index", self.server_index, stored.server_index)?;
        check_field("a cluster of another size", "server_count", self.server_count, stored.server_count)?;
        Ok(generation)
    }

    pub(super) fn write_generation(&self, disk: &dyn Disk, generation: u32) -> io::Result<()> {
        let mut payload = Vec::new();
        // Development builds of version 4, whose checkpoints and commands differ, wrote no third field.
        encode_value(&(self, generation, Version::FIRST_GATED), &mut payload);
        replace_file(disk, IDENTITY_NAME, &encode_frame(0, 0, &payload))
    }
}
