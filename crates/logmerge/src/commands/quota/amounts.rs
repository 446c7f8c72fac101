//! Parses the values of limits.

use logmerge_runtime::ByteSize;

const UNLIMITED: &str = "unlimited";
/// Usage is counted in signed numbers.
const MAX_LIMIT: u64 = i64::MAX as u64;

fn parse_limit(
    text: &str,
    parse_number: impl Fn(&str) -> Option<u64>,
    examples: &str,
) -> Result<u64, String> {
    if text == UNLIMITED {
        return Ok(u64::MAX);
    }
    (parse_number(text).filter(|limit| *limit <= MAX_LIMIT))
        .ok_or_else(|| format!("expected a value below 2^63 such as {examples}, or `{UNLIMITED}`"))
}

pub fn parse_byte_limit(text: &str) -> Result<u64, String> {
    parse_limit(text, |text| Some(text.parse::<ByteSize>().ok()?.as_u64()), "4096, 500GB or 10TiB")
}

pub fn parse_inode_limit(text: &str) -> Result<u64, String> {
    // Counts take the decimal prefixes of sizes, but no unit.
    let parse_count = |text: &str| {
        Some(text.parse::<ByteSize>().ok().filter(|_| !text.contains(['b', 'B', 'i', 'I']))?.as_u64())
    };
    parse_limit(text, parse_count, "5000, 200k or 50M")
}

#[test]
fn limits_take_prefixes_and_reject_other_text() {
    assert_eq!(parse_byte_limit("10TiB"), Ok(10 << 40));
    assert_eq!(parse_inode_limit("1.5M"), Ok(1_500_000));
    assert_eq!(parse_inode_limit("unlimited"), Ok(u64::MAX));
    for text in
        ["", "-1", "-1G", "G", "10X", "1e3", "NaN", "inf", "1..5G", "9000000TiB", "18446744073709551615"]
    {
        assert!(parse_byte_limit(text).is_err() && parse_inode_limit(text).is_err(), "text={text:?}");
    }
    assert!(parse_inode_limit("1MiB").is_err());
}
