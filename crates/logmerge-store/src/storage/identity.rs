//! The identity file, which binds a data directory to one store of one cluster.

use std::io;

use logmerge_format::{FORMAT_VERSION, StoreId, Version, check_format_version};
use logmerge_runtime::{ClusterId, Disk, DiskFile, TEMPORARY_SUFFIX, replace_file};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::layout::{Geometry, MIN_FILE_BYTES, decode_with_checksum, encode_with_checksum};
use crate::StoreError;

pub const IDENTITY_FILE_NAME: &str = "identity";
const MAGIC: [u8; 8] = *b"LMGSTORE";
const MAX_IDENTITY_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug)]
pub struct StorageOptions {
    pub cluster_id: ClusterId,
    pub store_id: StoreId,
    pub max_file_bytes: u64,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Identity {
    magic: [u8; 8],
    format_version: u8,
    cluster_id: u64,
    store_id: u32,
    zone_bytes: u32,
}

/// Formats `disk` if it is empty, verifies that it belongs to the store in `options`, and returns its geometry.
pub fn load_geometry(disk: &dyn Disk, options: StorageOptions) -> Result<Geometry, StoreError> {
    let refuse = |message| Err(StoreError::Refused(message));
    if options.max_file_bytes < MIN_FILE_BYTES {
        return refuse(format!(
            "capacity is too small (capacity_bytes={}, minimum={MIN_FILE_BYTES})",
            options.max_file_bytes
        ));
    }
    let file_names = disk.list_files()?;
    if file_names.iter().all(|name| name.strip_suffix(TEMPORARY_SUFFIX) == Some(IDENTITY_FILE_NAME)) {
        let zone_bytes = Geometry::choose_zone_bytes(options.max_file_bytes);
        replace_file(disk, IDENTITY_FILE_NAME, &encode_identity(options, zone_bytes))?;
    } else if !file_names.iter().any(|name| name == IDENTITY_FILE_NAME) {
        return refuse(format!(
            "data directory is neither empty nor a store's (first_file={:?})",
            file_names[0]
        ));
    }

    let file = disk.open_file(IDENTITY_FILE_NAME)?;
    let mut bytes = vec![0; file.get_length()?.min(MAX_IDENTITY_BYTES) as usize];
    file.read_exact_at(&mut bytes, 0)?;
    match bytes.strip_prefix(&MAGIC) {
        Some([version, ..]) => check_format_version(*version).map_err(StoreError::Refused)?,
        _ => return refuse(format!("data directory is not a store's (file={IDENTITY_FILE_NAME})")),
    }
    let Some(identity) = decode_with_checksum::<Identity>(&bytes) else {
        return refuse(format!("checksum mismatch (file={IDENTITY_FILE_NAME})"));
    };
    let (expected, actual) = (options.cluster_id, ClusterId(identity.cluster_id));
    if expected != actual {
        return refuse(format!(
            "data directory belongs to another cluster (expected={expected}, actual={actual})"
        ));
    }
    let (expected, actual) = (options.store_id, StoreId(identity.store_id));
    if expected != actual {
        return refuse(format!(
            "data directory belongs to another store (expected={expected}, actual={actual})"
        ));
    }
    if !Geometry::is_valid_zone_size(identity.zone_bytes) {
        return refuse(format!("invalid zone size (file={IDENTITY_FILE_NAME}, zone_bytes={})", {
            identity.zone_bytes
        }));
    }
    Ok(Geometry::new(identity.zone_bytes, options.max_file_bytes))
}

fn read_identity(file: &dyn DiskFile) -> io::Result<Option<Identity>> {
    let mut bytes = [0; size_of::<Identity>() + size_of::<u64>()];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(decode_with_checksum(&bytes))
}

/// Returns `None` without an intact identity, which [`load_geometry`] then creates or reports.
pub fn read_identity_version(disk: &dyn Disk) -> Option<Version> {
    Some(Version(read_identity(&*disk.open_file(IDENTITY_FILE_NAME).ok()?).ok()??.format_version))
}

/// Raises the version of an identity that [`load_geometry`] has verified. Older builds then refuse the directory.
pub fn upgrade_identity(disk: &dyn Disk, version: Version) -> io::Result<()> {
    let file = disk.open_file(IDENTITY_FILE_NAME)?;
    match read_identity(&*file)? {
        Some(identity) if identity.format_version < version.0 => {
            // A write within one sector is atomic, and needs no free space.
            file.write_all_at(&encode_with_checksum(&Identity { format_version: version.0, ..identity }), 0)?;
            file.sync_data()
        }
        _ => Ok(()),
    }
}

fn encode_identity(options: StorageOptions, zone_bytes: u32) -> Vec<u8> {
    let identity = Identity {
        magic: MAGIC,
        format_version: FORMAT_VERSION,
        cluster_id: options.cluster_id.0,
        store_id: options.store_id.0,
        zone_bytes,
    };
    encode_with_checksum(&identity)
}
