//! The event loop of one generator.
//!
//! Handoffs come first, then due timers, then new units. So reads and deletes keep pace with creates, however slow
//! they are. Every handoff gets a reply, and a unit's creator starts its next step only after that reply, so the
//! expected result of an operation never depends on timing.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::args::Parameters;
use crate::backend::{Backend, yield_task};
use crate::checker::{Checked, Checker};
use crate::network::Router;
use crate::statistics::{Operation, Statistics};
use crate::workloads::Workload;

/// A generator with this many unanswered handoffs waits, which bounds every queue.
const MAX_PENDING_HANDOFFS: usize = 256;
/// A generator with this many failures starts no more units.
const MAX_FAILURE_COUNT: u64 = 1_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UnitId {
    /// The index of the generator that creates the unit.
    pub creator: u32,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Action {
    Compute,
    Read,
    Delete,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Handoff {
    Request { unit: UnitId, action: Action },
    Reply { unit: UnitId, action: Action, succeeded: bool },
}

/// All generators of all hosts finish one phase before any starts the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    CreateSharedDirectories,
    SetUp,
    GenerateLoad,
    Commit,
    VerifyFiles,
    RemoveFiles,
    RemoveSharedDirectories,
}

pub(crate) enum Event {
    Start(Phase),
    Handoff { handoff: Handoff, arrival: Instant },
    Stop,
}

/// Independent random sequences for one unit id.
#[derive(Clone, Copy)]
pub(crate) enum RandomStream {
    Unit,
    Directory,
    Arrivals,
    Peers,
}

/// What all generators of a host share.
pub(crate) struct Run {
    pub parameters: Parameters,
    /// The new directory that holds all files of the run.
    pub directory: String,
    /// On all hosts.
    pub client_count: u32,
    pub router: Arc<Router>,
}

impl Run {
    pub fn count_generators(&self) -> u32 {
        self.client_count * self.parameters.threads
    }

    pub fn create_random(&self, stream: RandomStream, unit: UnitId) -> Xoshiro256PlusPlus {
        let words = [self.parameters.seed, stream as u64, unit.creator.into(), unit.number];
        Xoshiro256PlusPlus::seed_from_u64(xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
    }

    /// A generator of another client. With four or more clients, each action of a unit has a different client.
    fn choose_peer(&self, unit: UnitId, action: Action) -> u32 {
        let (mut random, thread_count) =
            (self.create_random(RandomStream::Peers, unit), self.parameters.threads);
        let other_client_count = self.client_count as usize - 1;
        let offsets = rand::seq::index::sample(&mut random, other_client_count, other_client_count.min(3));
        let offset = 1 + offsets.index(action as usize % offsets.len()) as u32;
        (unit.creator / thread_count + offset) % self.client_count * thread_count
            + random.random_range(0..thread_count)
    }
}

/// The part of a generator that its workload uses.
pub(crate) struct Context<B> {
    pub run: Arc<Run>,
    pub index: u32,
    pub checker: Checker<B>,
    /// Deadlines and unit numbers.
    timers: BinaryHeap<Reverse<(Instant, u64)>>,
    pending_handoff_count: usize,
}

impl<B: Backend> Context<B> {
    pub fn new(run: Arc<Run>, index: u32, backend: B) -> Self {
        Self {
            run,
            index,
            checker: Checker::new(backend),
            timers: BinaryHeap::new(),
            pending_handoff_count: 0,
        }
    }

    pub fn get_unit_id(&self, number: u64) -> UnitId {
        UnitId { creator: self.index, number }
    }

    pub fn send_handoff(&mut self, unit: UnitId, action: Action) {
        self.pending_handoff_count += 1;
        self.run.router.send_handoff(self.run.choose_peer(unit, action), Handoff::Request { unit, action });
    }

    /// Calls [`Workload::handle_timer`] after `delay`, multiplied by the time scale.
    pub fn set_timer(&mut self, unit: UnitId, delay: Duration) {
        self.timers
            .push(Reverse((Instant::now() + delay.mul_f64(self.run.parameters.time_scale), unit.number)));
    }
}

/// The host has ended the run.
struct Stopped;

pub(crate) struct Generator<B, W> {
    pub context: Context<B>,
    pub workload: W,
    pub events: flume::Receiver<Event>,
    pub results: flume::Sender<Statistics>,
}

// Results of type `Checked` are ignored here, since the checker has counted each failure.
impl<B: Backend, W: Workload<B>> Generator<B, W> {
    pub async fn run_phases(mut self) {
        while let Ok(phase) = self.process_event(None).await {
            let Some(phase) = phase else { continue };
            if phase != Phase::GenerateLoad {
                _ = self.run_phase(phase).await;
            } else if self.generate_load().await.is_err() {
                return;
            }
            _ = self.results.send(std::mem::take(&mut self.context.checker.statistics));
        }
    }

    /// Waits until `deadline` for one event. Serves a handoff, or returns the phase to start.
    async fn process_event(&mut self, deadline: Option<Instant>) -> Result<Option<Phase>, Stopped> {
        let event = match deadline {
            None => Some(self.events.recv_async().await.map_err(|_| Stopped)?),
            Some(deadline) if B::IS_BLOCKING => self.events.recv_deadline(deadline).ok(),
            Some(deadline) => tokio::time::timeout_at(deadline.into(), self.events.recv_async())
                .await
                .ok()
                .and_then(Result::ok),
        };
        let Self { context, workload, .. } = self;
        match event {
            None => {}
            Some(Event::Stop) => return Err(Stopped),
            Some(Event::Start(phase)) => return Ok(Some(phase)),
            Some(Event::Handoff { handoff: Handoff::Request { unit, action }, arrival }) => {
                let succeeded = workload.serve_handoff(context, unit, action, arrival).await.is_ok();
                context.run.router.send_handoff(unit.creator, Handoff::Reply { unit, action, succeeded });
            }
            Some(Event::Handoff { handoff: Handoff::Reply { unit, action, succeeded }, .. }) => {
                context.pending_handoff_count -= 1;
                if succeeded {
                    _ = workload.handle_reply(context, unit, action).await;
                } else {
                    workload.abandon_unit(unit);
                }
            }
        }
        Ok(None)
    }

    async fn run_phase(&mut self, phase: Phase) -> Checked {
        let Self { context, workload, .. } = self;
        let list_shared_directories = |root: &String| {
            let subdirectories =
                W::list_shared_directories().into_iter().map(|path| format!("{root}/{path}"));
            std::iter::once(root.clone()).chain(subdirectories).collect::<Vec<_>>()
        };
        match phase {
            Phase::CreateSharedDirectories if context.index == 0 => {
                for path in list_shared_directories(&context.run.directory) {
                    context.checker.create_directory(&path).await?;
                }
            }
            Phase::SetUp => workload.set_up(context).await?,
            Phase::Commit => context.checker.sync_directory(".").await?,
            Phase::VerifyFiles => {
                let mut numbers: Vec<_> = context.timers.iter().map(|&Reverse((_, number))| number).collect();
                numbers.sort_unstable();
                for number in numbers {
                    _ = workload.verify_leftover(context, context.get_unit_id(number)).await;
                    yield_task::<B>().await;
                }
            }
            Phase::RemoveFiles => {
                while let Some(Reverse((_, number))) = context.timers.pop() {
                    workload.remove_leftover(context, context.get_unit_id(number)).await?;
                    yield_task::<B>().await;
                }
                workload.tear_down(context).await?;
            }
            Phase::RemoveSharedDirectories if context.index == 0 => {
                for path in list_shared_directories(&context.run.directory).iter().rev() {
                    context.checker.remove_directory(path).await?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Runs the warm-up and the timed phase, then finishes the work that was due by its end.
    async fn generate_load(&mut self) -> Result<(), Stopped> {
        let run = self.context.run.clone();
        let start = Instant::now();
        let timed_start = start + run.parameters.warmup;
        let end = timed_start + run.parameters.duration;
        let mut is_warming_up = timed_start > start;

        // In a closed loop the interval is zero, so the next unit is always due.
        let mean_interval_seconds =
            run.parameters.rate.map_or(0.0, |rate| f64::from(run.count_generators()) / rate);
        let mut random = run.create_random(RandomStream::Arrivals, self.context.get_unit_id(0));
        let mut sample_interval =
            || Duration::from_secs_f64(mean_interval_seconds * random.sample::<f64, _>(Exp1));
        let (mut next_arrival, mut next_number) = (start + sample_interval(), 0);

        loop {
            yield_task::<B>().await;
            let Self { context, workload, events, .. } = self;
            let now = Instant::now();
            if is_warming_up && now >= timed_start {
                context.checker.statistics.end_warmup();
                is_warming_up = false;
            }
            let can_send = context.pending_handoff_count < MAX_PENDING_HANDOFFS;
            let timer = context.timers.peek().map(|timer| timer.0);
            let timer =
                timer.filter(|&(deadline, _)| can_send && (deadline <= end || W::RUNS_TIMERS_AFTER_END));
            let can_start = can_send
                && now.max(next_arrival) < end
                && workload.can_start_unit()
                && context.checker.statistics.checks.count_failures() < MAX_FAILURE_COUNT;

            if !events.is_empty() {
                self.process_event(None).await?;
            } else if let Some((_, number)) = timer.filter(|&(deadline, _)| deadline <= now) {
                context.timers.pop();
                _ = workload.handle_timer(context, context.get_unit_id(number)).await;
            } else if can_start && next_arrival <= now {
                if workload.create_unit(context, context.get_unit_id(next_number)).await.is_ok() {
                    let intended_start = if run.parameters.rate.is_some() { next_arrival } else { now };
                    context.checker.statistics.record_latency(Operation::Submit, intended_start);
                    context
                        .checker
                        .statistics
                        .record_created_units(now.duration_since(timed_start).as_secs() as usize, 1);
                }
                next_number += 1;
                next_arrival += sample_interval();
            } else if now >= end && timer.is_none() && context.pending_handoff_count == 0 {
                break;
            } else {
                let phase_end = [timed_start, end].into_iter().find(|&deadline| deadline > now);
                let deadlines =
                    [timer.map(|(deadline, _)| deadline), can_start.then_some(next_arrival), phase_end];
                self.process_event(deadlines.into_iter().flatten().min()).await?;
            }
        }
        if run.parameters.rate.is_some() {
            let unit_count = end.duration_since(next_arrival).as_secs_f64() / mean_interval_seconds;
            self.context.checker.statistics.unstarted_units = unit_count.ceil() as u64;
        }
        Ok(())
    }
}
