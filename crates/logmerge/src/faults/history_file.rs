//! A history file is a header and then postcard records. Each record is written with one system call before the
//! workload continues, so the file is complete when its process is killed.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use logmerge_check::history::{Event, HistoryReport, Record, check_history, parse_event};
use logmerge_check::workload::Recorder;

const FORMAT_VERSION: u8 = 2;
const HEADER: [u8; 8] = [b'L', b'M', b'G', b'H', b'I', b'S', b'T', FORMAT_VERSION];

/// Histories count microseconds of the wall clock, as logs do.
pub fn convert_to_history_time(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

pub struct HistoryWriter(File);

impl HistoryWriter {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::options().append(true).create_new(true).open(path);
        file.and_then(|mut file| file.write_all(&HEADER).map(|()| Self(file)))
            .with_context(|| format!("create history file failed (path={})", path.display()))
    }
}

impl Recorder for HistoryWriter {
    fn get_time(&self) -> u64 {
        convert_to_history_time(SystemTime::now())
    }

    fn append_record(&self, record: Record) {
        let bytes = postcard::to_vec(&record).expect("a record is serializable");
        (&self.0).write_all(&bytes).expect("append to the history file");
    }
}

pub struct HistoryReader {
    file: File,
    undecoded_bytes: Vec<u8>,
}

impl HistoryReader {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let (mut file, mut header) = (File::open(path)?, [0; HEADER.len()]);
        ensure!(
            file.read_exact(&mut header).is_ok() && header == HEADER,
            "not a history file of this format version (expected_version={FORMAT_VERSION})"
        );
        Ok(Self { file, undecoded_bytes: Vec::new() })
    }

    /// Returns the complete records that have been appended since the last call.
    pub fn read_records(&mut self) -> anyhow::Result<Vec<Record>> {
        self.file.read_to_end(&mut self.undecoded_bytes)?;
        let (mut records, mut bytes) = (Vec::new(), self.undecoded_bytes.as_slice());
        loop {
            match postcard::take_from_bytes(bytes) {
                Ok((record, remaining_bytes)) => {
                    records.push(record);
                    bytes = remaining_bytes;
                }
                Err(postcard::DeserializerError::Decode(postcard::DecodeError::Pop(_))) => break,
                Err(error) => anyhow::bail!("invalid record: {error} (remaining_bytes={})", bytes.len()),
            }
        }
        self.undecoded_bytes = bytes.to_vec();
        Ok(records)
    }
}

fn read_events(log_path: &Path, events: &mut Vec<Event>) -> anyhow::Result<()> {
    #[derive(serde::Deserialize)]
    struct LogLine<'a> {
        timestamp: &'a str,
    }
    for line in BufReader::new(File::open(log_path)?).split(b'\n') {
        let line = line?;
        let line = String::from_utf8_lossy(&line);
        // Exit messages are not JSON.
        if let Ok(LogLine { timestamp }) = serde_json::from_str(&line) {
            let time = convert_to_history_time(humantime::parse_rfc3339(timestamp)?);
            events.extend(parse_event(&line, time).with_context(|| format!("invalid event (line={line})"))?);
        }
    }
    Ok(())
}

pub fn check_files(
    history_paths: &[PathBuf],
    log_paths: &[PathBuf],
    max_clock_skew: Duration,
) -> anyhow::Result<HistoryReport> {
    let (mut records, mut events) = (Vec::new(), Vec::new());
    for path in history_paths {
        let result = HistoryReader::open(path).and_then(|mut reader| reader.read_records());
        records.extend(result.with_context(|| format!("read history failed (path={})", path.display()))?);
    }
    for path in log_paths {
        read_events(path, &mut events)
            .with_context(|| format!("read server log failed (path={})", path.display()))?;
    }
    ensure!(
        log_paths.is_empty() || !events.is_empty(),
        "the server logs hold no events (paths={log_paths:?})"
    );
    let skew_micros = u32::try_from(max_clock_skew.as_micros())
        .with_context(|| format!("clock skew is too large (max_clock_skew={max_clock_skew:?})"))?;
    let report = check_history(&records, &events, skew_micros.into());
    ensure!(report.operation_count > 0, "the histories hold no operations (paths={history_paths:?})");
    Ok(report)
}
