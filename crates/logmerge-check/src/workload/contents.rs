//! Self-verifying file contents. Each page has the value, the length of the file, and random bytes that the value seeds.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::history::{Response, Value};

const HEADER_BYTES: usize = 16;
const PAGE_BYTES: usize = 4096;

/// Returns one page of a file of `size_bytes`, without regard to the end of the file.
fn generate_page(value: Value, size_bytes: u64, page_index: u64) -> impl Iterator<Item = u8> {
    let mut random = SmallRng::seed_from_u64(value.wrapping_add(page_index));
    let words = [value, size_bytes].into_iter().chain(std::iter::repeat_with(move || random.random()));
    words.flat_map(u64::to_le_bytes).take(PAGE_BYTES)
}

/// `size_bytes` is raised so that the last page has a whole header.
pub(super) fn generate_contents(value: Value, size_bytes: usize) -> Vec<u8> {
    let size_bytes = size_bytes.max(size_bytes.saturating_sub(1) / PAGE_BYTES * PAGE_BYTES + HEADER_BYTES);
    (0..).flat_map(|index| generate_page(value, size_bytes as u64, index)).take(size_bytes).collect()
}

/// Log-uniform up to `max_bytes`.
pub(super) fn choose_size(seed: u64, max_bytes: usize) -> usize {
    (max_bytes as f64).powf(SmallRng::seed_from_u64(seed).random()) as usize
}

/// A truncated file gives `ENODATA`, because a fence may discard the writes to a file that is open.
pub(super) fn parse_contents(contents: &[u8], is_atomic: bool) -> Response {
    let (mut values, mut header) = (Vec::new(), None::<(Value, u64)>);
    for (page, page_index) in contents.chunks(PAGE_BYTES).zip(0..) {
        if let [value, size_bytes, ..] = page.as_chunks().0
            && (page_index == 0 || !is_atomic)
        {
            let size_bytes = header.map_or(u64::from_le_bytes(*size_bytes), |(_, size_bytes)| size_bytes);
            header = Some((u64::from_le_bytes(*value), size_bytes));
        }
        let is_intact = |&(value, size_bytes): &_| {
            let expected = generate_page(value, size_bytes, page_index).take(page.len());
            contents.len() as u64 <= size_bytes && expected.eq(page.iter().copied())
        };
        let Some((value, _)) = header.filter(is_intact) else {
            let (length, start) = (contents.len(), &page[..page.len().min(32)]);
            return Response::Corrupt(format!(
                "length={length}, page_index={page_index}, start={start:02x?}"
            ));
        };
        values.push(value);
    }
    values.sort_unstable();
    values.dedup();
    match values[..] {
        _ if header.is_none_or(|(_, size_bytes)| size_bytes > contents.len() as u64) => {
            Response::Failed { errno: libc::ENODATA }
        }
        [value] => Response::Value(value),
        _ => Response::PageValues(values),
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
    assert_eq!(parse_contents(&contents, true), Response::Value(7));
    assert_eq!(parse_contents(&contents[..1000], true), Response::Failed { errno: libc::ENODATA });
    contents[1000] ^= 1;
    assert!(matches!(parse_contents(&contents, true), Response::Corrupt(_)));
    assert!(matches!(sum_records(&contents), Response::Corrupt(_)));
}

#[test]
fn only_whole_pages_of_a_read_that_is_not_atomic_may_differ() {
    let [old, new] = [7, 9].map(|value| generate_contents(value, 3 * PAGE_BYTES + 1));
    let mix_at = |offset| [&old[..offset], &new[offset..]].concat();
    assert_eq!(parse_contents(&old, false), Response::Value(7));
    assert_eq!(parse_contents(&mix_at(3 * PAGE_BYTES), false), Response::PageValues(vec![7, 9]));
    let replace_page = |page: &[u8]| [&old[..PAGE_BYTES], page, &old[2 * PAGE_BYTES..]].concat();
    for (contents, is_atomic) in [
        (mix_at(PAGE_BYTES), true),
        (mix_at(PAGE_BYTES + 512), false),
        (replace_page(&[0; PAGE_BYTES]), false),
        (replace_page(&old[..PAGE_BYTES]), false),
    ] {
        assert!(matches!(parse_contents(&contents, is_atomic), Response::Corrupt(_)));
    }
}
