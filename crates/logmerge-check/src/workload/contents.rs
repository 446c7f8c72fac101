//! Self-verifying file contents: the value, the length, and random bytes that the value seeds.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::history::{Response, Value};

const HEADER_BYTES: usize = 16;

/// Returns the first `prefix_bytes` of a file of `size_bytes`.
fn generate_prefix(value: Value, size_bytes: u64, prefix_bytes: usize) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(value);
    let words = [value, size_bytes].into_iter().chain(std::iter::repeat_with(|| random.random()));
    let mut contents =
        words.take(prefix_bytes.div_ceil(8)).map(u64::to_le_bytes).collect::<Vec<_>>().into_flattened();
    contents.truncate(prefix_bytes);
    contents
}

pub(super) fn generate_contents(value: Value, size_bytes: usize) -> Vec<u8> {
    let size_bytes = size_bytes.max(HEADER_BYTES);
    generate_prefix(value, size_bytes as u64, size_bytes)
}

/// Log-uniform up to `max_bytes`.
pub(super) fn choose_size(seed: u64, max_bytes: usize) -> usize {
    (max_bytes as f64).powf(SmallRng::seed_from_u64(seed).random()) as usize
}

/// A truncated file gives `ENODATA`, because a fence may discard the writes to a file that is open.
pub(super) fn parse_contents(contents: &[u8]) -> Response {
    let create_corrupt = || {
        Response::Corrupt(format!(
            "length={}, start={:02x?}",
            contents.len(),
            &contents[..contents.len().min(32)]
        ))
    };
    let (value, size_bytes) = match contents.as_chunks().0 {
        [value, size_bytes, ..] => (u64::from_le_bytes(*value), u64::from_le_bytes(*size_bytes)),
        _ if contents.is_empty() => return Response::Failed { errno: libc::ENODATA },
        _ => return create_corrupt(),
    };
    if contents.len() as u64 > size_bytes || contents != generate_prefix(value, size_bytes, contents.len()) {
        create_corrupt()
    } else if contents.len() as u64 == size_bytes {
        Response::Value(value)
    } else {
        Response::Failed { errno: libc::ENODATA }
    }
}

pub(super) fn sum_records(contents: &[u8]) -> Response {
    match contents.as_chunks() {
        (records, []) if !records.contains(&[0; 8]) => {
            Response::Value(records.iter().copied().map(u64::from_le_bytes).fold(0, u64::wrapping_add))
        }
        _ => Response::Corrupt(format!("partial or zeroed record (length={})", contents.len())),
    }
}

#[test]
fn changed_or_truncated_contents_are_detected() {
    let mut contents = generate_contents(7, 1001);
    assert_eq!(parse_contents(&contents), Response::Value(7));
    assert_eq!(parse_contents(&contents[..1000]), Response::Failed { errno: libc::ENODATA });
    contents[1000] ^= 1;
    assert!(matches!(parse_contents(&contents), Response::Corrupt(_)));
    assert!(matches!(sum_records(&contents), Response::Corrupt(_)));
}
