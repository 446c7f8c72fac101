//! Writes log lines without letting a hung disk or a full pipe block the thread that logs.
//!
//! A caller waits until its line is written, so that a crash loses none. If that takes too long, lines are only queued
//! until the queue is empty again, and dropped while it is full.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

const WRITE_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_QUEUED_BYTES: usize = 16 << 20;

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    queued_line_count: u64,
    written_line_count: u64,
    dropped_line_count: u64,
    is_stalled: bool,
}

#[derive(Default)]
pub struct LogWriter {
    queue: Mutex<Queue>,
    line_queued: Condvar,
    lines_written: Condvar,
}

impl LogWriter {
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let writer = Arc::<Self>::default();
        let thread_writer = writer.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || thread_writer.write_lines(output))?;
        Ok(writer)
    }

    fn write_lines(&self, mut output: impl Write) {
        let mut queue = self.queue.lock();
        loop {
            self.line_queued.wait_while(&mut queue, |queue| queue.bytes.is_empty());
            let (mut bytes, line_count) = (std::mem::take(&mut queue.bytes), queue.queued_line_count);
            if let dropped_count @ 1.. = std::mem::take(&mut queue.dropped_line_count) {
                let line = serde_json::json!({ "level": "WARN", "message": "dropped log lines", "line_count": dropped_count });
                bytes.extend(format!("{line}\n").bytes());
            }
            // A failure has no place to be reported.
            let _ = MutexGuard::unlocked(&mut queue, || output.write_all(&bytes));
            queue.written_line_count = line_count;
            queue.is_stalled &= !queue.bytes.is_empty();
            self.lines_written.notify_all();
        }
    }
}

impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.queue.lock();
        if queue.bytes.len() >= MAX_QUEUED_BYTES {
            queue.dropped_line_count += 1;
            return Ok(line.len());
        }
        queue.bytes.extend_from_slice(line);
        queue.queued_line_count += 1;
        let line_count = queue.queued_line_count;
        self.line_queued.notify_one();
        let is_pending = |queue: &mut Queue| !queue.is_stalled && queue.written_line_count < line_count;
        self.lines_written.wait_while_for(&mut queue, is_pending, WRITE_TIMEOUT);
        queue.is_stalled |= queue.written_line_count < line_count;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn blocked_output_blocks_no_caller_and_dropped_lines_are_counted() {
    use std::io::{BufRead, BufReader};
    let (reader, output) = io::pipe().unwrap();
    let (writer, line) = (LogWriter::start(output).unwrap(), format!("{:1023}\n", 0));
    let expected_count = 3 * MAX_QUEUED_BYTES / line.len();
    (0..expected_count).for_each(|_| (&*writer).write_all(line.as_bytes()).unwrap());
    let (mut lines, mut written_count, mut dropped_count) = (BufReader::new(reader).lines(), 0, 0);
    while written_count + dropped_count < expected_count {
        let value: serde_json::Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        match value["line_count"].as_u64() {
            Some(line_count) => dropped_count += line_count as usize,
            None => written_count += 1,
        }
    }
    assert!(dropped_count > 0);
    assert_eq!(written_count + dropped_count, expected_count);
}
