//! Runs many simulated processes on one thread, in a seeded order and on one simulated clock.
//!
//! Each process is a tokio event loop of its own, so it can be paused or killed between any two polls of its tasks,
//! as by `SIGSTOP` or `SIGKILL`. The main process, which runs the test, goes first whenever it is runnable. Time
//! advances only when no process is runnable. Each process has its own origin for `tokio::time::Instant`, so
//! processes must not exchange instants.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Once, mpsc};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use logmerge_runtime::simulated::TimeSource;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::runtime::event_loop::LocalEventLoop;
use tokio::runtime::{Builder, LocalOptions, RngSeed};
use tokio::sync::oneshot;

/// More polls than this without an advance of the time are a livelock.
const MAX_POLLS_PER_INSTANT: u64 = 5_000_000;
const MAX_POLLS_PER_TURN: usize = 8;

thread_local! {
    /// The message of the first panic since this thread's simulation started. tokio catches the panics of tasks.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn start_recording_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            FIRST_PANIC.with_borrow_mut(|first| _ = first.get_or_insert_with(|| panic.to_string()));
            previous_hook(panic);
        }));
    });
    FIRST_PANIC.take();
}

enum Request {
    Spawn(BoxFuture<'static, ()>),
    SetPaused(bool),
    Kill,
}

#[derive(Default)]
struct SharedState {
    time_nanos: AtomicU64,
    poll_count: AtomicU64,
    /// By process name.
    requests: Mutex<Vec<(String, Request)>>,
    /// By the poll count at which they are dropped.
    poll_waiters: Mutex<BTreeMap<u64, Vec<oneshot::Sender<()>>>>,
}

/// Controls the processes of one simulation. A request takes effect before another process runs.
#[derive(Clone)]
pub struct Scheduler(Arc<SharedState>);

impl Scheduler {
    /// Runs `main` to its end. Panics if a task of any process panics, or on a deadlock or livelock.
    pub fn run_main<T: 'static>(seed: u64, main: impl AsyncFnOnce(Self) -> T + 'static) -> T {
        start_recording_panics();
        let scheduler = Self(Arc::default());
        let mut executor = Executor {
            scheduler: scheduler.clone(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            processes: Vec::new(),
        };
        let task = executor.add_process("main".to_owned()).event_loop.spawn_local(main(scheduler));
        executor.run_until(&|| task.is_finished());
        task.now_or_never().and_then(Result::ok).expect("the main task has returned")
    }

    pub fn get_time(&self) -> Duration {
        Duration::from_nanos(self.0.time_nanos.load(Ordering::Relaxed))
    }

    pub fn create_time_source(&self) -> TimeSource {
        let scheduler = self.clone();
        Arc::new(move || scheduler.get_time())
    }

    /// Returns the number of task polls in all processes.
    pub fn get_poll_count(&self) -> u64 {
        self.0.poll_count.load(Ordering::Relaxed)
    }

    /// Returns after about `poll_count` more task polls.
    pub async fn wait_for_polls(&self, poll_count: u64) {
        let (sender, receiver) = oneshot::channel();
        self.0.poll_waiters.lock().entry(self.get_poll_count() + poll_count).or_default().push(sender);
        receiver.await.ok();
    }

    /// Starts `task` in the process `name`, which is created if it does not exist.
    pub fn spawn_task(&self, name: &str, task: impl Future<Output = ()> + Send + 'static) {
        self.send_request(name, Request::Spawn(task.boxed()));
    }

    /// Like [`Self::spawn_task`]. The result is never ready if the process is killed first.
    pub fn run_task<F>(&self, name: &str, task: F) -> BoxFuture<'static, F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_task(name, task.map(|output| drop(sender.send(output))));
        Box::pin(async {
            match receiver.await {
                Ok(output) => output,
                Err(_) => std::future::pending().await,
            }
        })
    }

    /// A paused process polls no task. Its timers fire when it resumes.
    pub fn set_paused(&self, name: &str, is_paused: bool) {
        self.send_request(name, Request::SetPaused(is_paused));
    }

    /// Drops every task of the process without another poll.
    pub fn kill_process(&self, name: &str) {
        self.send_request(name, Request::Kill);
    }

    fn send_request(&self, name: &str, request: Request) {
        self.0.requests.lock().push((name.to_owned(), request));
    }
}

struct Process {
    name: String,
    /// tokio does not advance a paused clock by itself while a blocking task runs. That task waits for this sender,
    /// which is dropped before the event loop.
    _auto_advance_guard: mpsc::Sender<()>,
    event_loop: LocalEventLoop,
    span: tracing::Span,
    /// The simulated time that the event loop's clock shows.
    clock_time: Duration,
    next_turn_time: Duration,
    is_woken: Arc<AtomicBool>,
    is_paused: bool,
}

impl Process {
    fn is_runnable(&self, now: Duration) -> bool {
        !self.is_paused && (self.next_turn_time <= now || self.is_woken.load(Ordering::Relaxed))
    }

    /// Returns the number of polls.
    fn run_turn(&mut self, now: Duration, max_poll_count: usize) -> usize {
        let _span = self.span.enter();
        if self.clock_time < now {
            let _runtime = self.event_loop.enter();
            tokio::time::advance(now - self.clock_time).now_or_never();
            self.clock_time = now;
        }
        self.is_woken.store(false, Ordering::Relaxed);
        let poll_count = self.event_loop.tick(max_poll_count);
        self.next_turn_time = self.event_loop.next_sleep().map_or(Duration::MAX, |delay| now + delay);
        poll_count
    }
}

struct Executor {
    scheduler: Scheduler,
    random: Xoshiro256PlusPlus,
    /// The first is the main process.
    processes: Vec<Process>,
}

impl Executor {
    fn add_process(&mut self, name: String) -> &mut Process {
        let is_woken = Arc::new(AtomicBool::new(true));
        let wake_flag = is_woken.clone();
        let event_loop = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&self.random.random::<[u8; 8]>()))
            .on_work_available(move || wake_flag.store(true, Ordering::Relaxed))
            .build_local_event_loop(LocalOptions::default())
            .expect("an event loop without I/O needs no system resource");
        let (_auto_advance_guard, receiver) = mpsc::channel();
        event_loop.handle().spawn_blocking(move || receiver.recv());
        let now = self.scheduler.get_time();
        self.processes.push_mut(Process {
            span: tracing::error_span!(parent: None, "process", %name),
            name,
            _auto_advance_guard,
            event_loop,
            clock_time: now,
            next_turn_time: now,
            is_woken,
            is_paused: false,
        })
    }

    fn apply_requests(&mut self) {
        let requests = std::mem::take(&mut *self.scheduler.0.requests.lock());
        for (name, request) in requests {
            match (self.processes.iter().position(|process| process.name == name), request) {
                (Some(index), Request::Spawn(task)) => {
                    drop(self.processes[index].event_loop.spawn_local(task))
                }
                (None, Request::Spawn(task)) => drop(self.add_process(name).event_loop.spawn_local(task)),
                (Some(index), Request::SetPaused(is_paused)) => self.processes[index].is_paused = is_paused,
                (Some(index), Request::Kill) => self.processes.remove(index).event_loop.shutdown_background(),
                (None, _) => {}
            }
        }
    }

    fn run_until(&mut self, is_finished: &dyn Fn() -> bool) {
        let shared = self.scheduler.0.clone();
        let (mut runnable_indexes, mut instant_poll_count) = (Vec::new(), 0);
        while !is_finished() {
            self.apply_requests();
            let now = self.scheduler.get_time();
            runnable_indexes.clear();
            runnable_indexes
                .extend((0..self.processes.len()).filter(|index| self.processes[*index].is_runnable(now)));
            let index = match runnable_indexes.first() {
                Some(0) => 0,
                Some(_) => runnable_indexes[self.random.random_range(0..runnable_indexes.len())],
                None => {
                    let running = self.processes.iter().filter(|process| !process.is_paused);
                    let time =
                        running.map(|process| process.next_turn_time).fold(Duration::MAX, Duration::min);
                    assert!(
                        time < Duration::MAX,
                        "deadlock: no task is runnable and no timer is set (time={now:?})"
                    );
                    shared.time_nanos.store(time.as_nanos() as u64, Ordering::Relaxed);
                    instant_poll_count = 0;
                    continue;
                }
            };
            let process = &mut self.processes[index];
            let poll_count = process.run_turn(now, self.random.random_range(1..=MAX_POLLS_PER_TURN)) as u64;
            if let Some(message) = FIRST_PANIC.take() {
                std::panic::resume_unwind(Box::new(message));
            }
            instant_poll_count += poll_count.max(1);
            assert!(
                instant_poll_count < MAX_POLLS_PER_INSTANT,
                "livelock (time={now:?}, process={})",
                process.name
            );
            let total_count = shared.poll_count.fetch_add(poll_count, Ordering::Relaxed) + poll_count;
            shared.poll_waiters.lock().extract_if(..=total_count, |_, _| true).for_each(drop);
        }
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.processes.drain(..).for_each(|process| process.event_loop.shutdown_background());
        // A task that was never started may hold the scheduler.
        let _requests = std::mem::take(&mut *self.scheduler.0.requests.lock());
    }
}
