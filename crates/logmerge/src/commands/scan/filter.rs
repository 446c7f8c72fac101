//! The options that select files.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use logmerge_format::Timestamp;
use logmerge_fs::FileType;
use logmerge_runtime::ByteSize;
use logmerge_scan::{Filter, NamePattern, TimeField};

use crate::owners::{parse_group, parse_user};

/// The letters of `find -type`.
const TYPE_LETTERS: [(&str, FileType); 7] = [
    ("f", FileType::Regular),
    ("d", FileType::Directory),
    ("l", FileType::Symlink),
    ("p", FileType::Fifo),
    ("s", FileType::Socket),
    ("c", FileType::CharacterDevice),
    ("b", FileType::BlockDevice),
];
const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;

#[derive(clap::Args)]
#[command(next_help_heading = "Filters, which must all match")]
pub struct FilterArguments {
    /// A shell pattern for the file's name; repeatable, and one of --name and --iname must match
    #[arg(long = "name", value_name = "PATTERN")]
    name_patterns: Vec<OsString>,
    /// Like --name, but ignores case
    #[arg(long = "iname", value_name = "PATTERN")]
    caseless_patterns: Vec<OsString>,
    /// File types as for `find -type`, separated by commas
    #[arg(long = "type", value_name = "TYPES", value_delimiter = ',', value_parser = create_type_parser())]
    file_types: Vec<FileType>,
    /// The owner's name or uid
    #[arg(long, value_parser = parse_user)]
    user: Option<u32>,
    /// The group's name or gid
    #[arg(long, value_parser = parse_group)]
    group: Option<u32>,
    /// A length of at least SIZE, such as 4096, 500MB or 1GiB
    #[arg(long, value_name = "SIZE")]
    min_size: Option<ByteSize>,
    /// A length of at most SIZE
    #[arg(long, value_name = "SIZE")]
    max_size: Option<ByteSize>,
    /// Last modified over DURATION ago, such as 12h or 30days
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    older_than: Option<Duration>,
    /// Last modified less than DURATION ago
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    newer_than: Option<Duration>,
    /// Compare the ctime, which `tar` and `touch` cannot set, and not the mtime
    #[arg(long)]
    ctime: bool,
}

fn create_type_parser() -> impl TypedValueParser<Value = FileType> {
    PossibleValuesParser::new(TYPE_LETTERS.map(|(letter, _)| letter)).map(|text| {
        TYPE_LETTERS.iter().find(|(letter, _)| *letter == text).expect("the letter is a possible value").1
    })
}

pub fn get_type_letter(file_type: FileType) -> &'static str {
    TYPE_LETTERS.iter().find(|(_, known_type)| *known_type == file_type).expect("every type has a letter").0
}

/// `now` is the time since 1970.
fn subtract_age(now: Duration, age: Duration) -> Timestamp {
    let nanoseconds = now.as_nanos() as i128 - age.as_nanos() as i128;
    Timestamp {
        seconds: nanoseconds.div_euclid(NANOSECONDS_PER_SECOND).try_into().unwrap_or(i64::MIN),
        nanoseconds: nanoseconds.rem_euclid(NANOSECONDS_PER_SECOND) as u32,
    }
}

fn parse_pattern(pattern: &OsString) -> anyhow::Result<NamePattern> {
    ensure!(
        !pattern.as_bytes().contains(&b'/'),
        "a pattern matches one name, and so cannot contain a slash (pattern={pattern:?})"
    );
    Ok(NamePattern::new(pattern.as_bytes())?)
}

impl FilterArguments {
    pub fn build_filter(&self) -> anyhow::Result<Filter> {
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?;
        let caseless_patterns =
            self.caseless_patterns.iter().map(|pattern| parse_pattern(pattern).map(NamePattern::ignore_case));
        let name_patterns = self.name_patterns.iter().map(parse_pattern).chain(caseless_patterns);
        Ok(Filter {
            name_patterns: name_patterns.collect::<Result<_, _>>()?,
            file_types: self.file_types.clone(),
            uid: self.user,
            gid: self.group,
            min_size_bytes: self.min_size.map(|size| size.as_u64()),
            max_size_bytes: self.max_size.map(|size| size.as_u64()),
            time_field: if self.ctime { TimeField::Ctime } else { TimeField::Mtime },
            after_time: self.newer_than.map(|age| subtract_age(now, age)),
            before_time: self.older_than.map(|age| subtract_age(now, age)),
        })
    }
}

#[test]
fn age_can_reach_before_1970() {
    let subtract_from_one_second = |age| subtract_age(Duration::from_secs(1), age);
    assert_eq!(
        subtract_from_one_second(Duration::from_millis(2250)),
        Timestamp { seconds: -2, nanoseconds: 750_000_000 }
    );
    assert_eq!({ subtract_from_one_second(Duration::MAX).seconds }, i64::MIN);
}
