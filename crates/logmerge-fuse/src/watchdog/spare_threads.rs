//! Threads that the watchdog creates at its start, for the time when it is at a limit of threads.

use std::io;
use std::sync::mpsc::{Sender, channel};
use std::thread::Builder;

use parking_lot::Mutex;

use crate::linux::blocking::try_spawn_thread;

/// A page that stays locked blocks about five.
const SPARE_THREAD_COUNT: usize = 8;

type Job = Box<dyn FnOnce() + Send>;

static IDLE_THREADS: Mutex<Vec<Sender<Job>>> = Mutex::new(Vec::new());

pub fn start_spare_threads() -> io::Result<()> {
    for _ in 0..SPARE_THREAD_COUNT {
        let (sender, receiver) = channel();
        IDLE_THREADS.lock().push(sender.clone());
        Builder::new().name("spare".into()).spawn(move || {
            for job in receiver {
                job();
                IDLE_THREADS.lock().push(sender.clone());
            }
        })?;
    }
    Ok(())
}

/// Runs `job` on a new thread, or else on an idle spare one. Returns whether there was either.
pub fn try_start_job(thread_name: &str, job: impl FnOnce() + Send + 'static) -> bool {
    let Err(job) = try_spawn_thread(Builder::new().name(thread_name.into()), job) else { return true };
    IDLE_THREADS.lock().pop().is_some_and(|thread| thread.send(Box::new(job)).is_ok())
}
