//! The event loop of one generator.
//!
//! Handoffs come first, then due timers, then new units. So reads and deletes keep pace with creates, however slow
//! they are. Every handoff gets a reply, and a unit's creator starts its next step only after that reply, so the
//! expected result of an operation never depends on timing.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_distr::Exp1;
use serde::Serialize;

use crate::backend::{Backend, yield_task};
use crate::checker::Checked;
use crate::context::{Action, Context, RandomStream};
use crate::handoffs::{Handoff, PendingRequest, ServedRequests};
use crate::network::Route;
use crate::progress::Activity;
use crate::statistics::{Operation, Statistics};
use crate::workloads::{Workload, check_shared_directories, list_shared_paths};

/// A generator with this many unanswered handoffs waits, which bounds every queue.
const MAX_PENDING_HANDOFFS: usize = 256;
/// A generator with this many failures starts no more units.
const MAX_FAILURE_COUNT: u64 = 1_000;

/// All generators of all hosts finish one phase before any starts the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "name")]
pub(crate) enum Phase {
    CreateSharedDirectories,
    SetUp,
    GenerateLoad,
    Commit,
    VerifyFiles {
        /// Of all hosts that completed the load, the warm-up included. Only host 0 knows it.
        #[serde(skip)]
        unit_count: u64,
    },
    RemoveFiles,
    RemoveSharedDirectories,
    /// Replaces `RemoveSharedDirectories` if lost hosts have left files.
    CheckSharedDirectories {
        #[serde(skip)]
        max_unit_count: u64,
    },
}

pub(crate) enum Event {
    Start(Phase),
    Handoff { handoff: Handoff, route: Route, arrival: Instant },
    HostLost,
    LoadShortened,
    Stop,
}

/// The host has ended the run.
struct Stopped;

pub(crate) struct Generator<B, W> {
    context: Context<B>,
    workload: W,
    events: flume::Receiver<Event>,
    results: flume::Sender<Statistics>,
    served_requests: ServedRequests,
    activity: Arc<Activity>,
    published_failure_count: u64,
    /// The generators that share `--rate`.
    live_generator_count: u32,
}

// Results of type `Checked` are ignored here, since the checker has counted each failure.
impl<B: Backend, W: Workload<B>> Generator<B, W> {
    pub fn new(
        context: Context<B>,
        events: flume::Receiver<Event>,
        results: flume::Sender<Statistics>,
    ) -> Self {
        Self {
            workload: W::default(),
            events,
            results,
            served_requests: ServedRequests::default(),
            activity: context.run.progress.register_generator(),
            published_failure_count: 0,
            live_generator_count: context.run.count_generators(),
            context,
        }
    }

    pub async fn run_phases(mut self) {
        while let Ok(phase) = self.process_event(None).await {
            self.publish_progress(Instant::now());
            let Some(phase) = phase else { continue };
            // The other phases run many operations in one step, so a long step does not show a blocked operation.
            self.activity.set_busy(phase == Phase::Commit);
            if phase != Phase::GenerateLoad {
                _ = self.run_phase(phase).await;
                self.context.checker.statistics.time_series.origin = None;
            } else if self.generate_load().await.is_err() {
                return;
            }
            _ = self.results.send(self.context.checker.statistics.take_all());
        }
    }

    /// Publishes failures at once, and other progress once a second.
    fn publish_progress(&mut self, now: Instant) {
        let statistics = &mut self.context.checker.statistics;
        let failure_count = statistics.count_possible_failures();
        if failure_count > 0 || statistics.time_series.has_complete_interval(now) {
            self.published_failure_count += failure_count;
            self.context.run.progress.add_statistics(statistics.take_progress());
        }
    }

    /// Waits until `deadline` for one event. Serves a handoff, or returns the phase to start.
    async fn process_event(&mut self, deadline: Option<Instant>) -> Result<Option<Phase>, Stopped> {
        self.activity.set_busy(false);
        let event = match deadline {
            None => Some(self.events.recv_async().await.map_err(|_| Stopped)?),
            Some(deadline) if B::IS_BLOCKING => self.events.recv_deadline(deadline).ok(),
            Some(deadline) => tokio::time::timeout_at(deadline.into(), self.events.recv_async())
                .await
                .ok()
                .and_then(Result::ok),
        };
        self.activity.set_busy(true);
        match event {
            None | Some(Event::LoadShortened) => {}
            Some(Event::Stop) => return Err(Stopped),
            Some(Event::Start(phase)) => return Ok(Some(phase)),
            Some(Event::Handoff { handoff, route, arrival }) => {
                self.handle_handoff(handoff, route, arrival).await
            }
            Some(Event::HostLost) => self.handle_lost_hosts().await,
        }
        Ok(None)
    }

    async fn handle_handoff(&mut self, handoff: Handoff, route: Route, arrival: Instant) {
        let Self { context, workload, served_requests, .. } = self;
        match handoff {
            Handoff::Request(request) if context.run.router.is_generator_lost(request.unit.creator) => {}
            Handoff::Request(request) => {
                let succeeded = match served_requests.find_result(&request) {
                    Some(succeeded) => succeeded,
                    None => {
                        let succeeded = workload.serve_handoff(context, request, arrival).await.is_ok();
                        served_requests.record_result(&request, succeeded);
                        succeeded
                    }
                };
                let reply =
                    Handoff::Reply { sequence: request.sequence, succeeded, service_time: arrival.elapsed() };
                context.run.router.send_handoff(request.unit.creator, reply, route);
            }
            Handoff::Reply { sequence, succeeded, service_time } => {
                let Some(PendingRequest { request, peer, send_time }) =
                    context.pending_requests.remove_request(sequence)
                else {
                    return;
                };
                if !context.run.router.get_local_generators().contains(&peer) {
                    let transit_time = (arrival - send_time).saturating_sub(service_time);
                    context.checker.statistics.record_duration(
                        Operation::HandoffTransit,
                        transit_time,
                        arrival,
                    );
                }
                if succeeded {
                    _ = workload.handle_reply(context, request, peer).await;
                } else {
                    workload.abandon_unit(request.unit);
                }
            }
        }
    }

    async fn handle_lost_hosts(&mut self) {
        let Self { context, workload, .. } = self;
        let lost_generators = context.run.router.list_lost_generators();
        self.live_generator_count = context.run.count_generators() - lost_generators.len() as u32;
        let is_lost = |peer| lost_generators.binary_search(&peer).is_ok();
        for PendingRequest { request, .. } in context.pending_requests.remove_requests_to(is_lost) {
            if request.action == Action::Read {
                context.send_handoff(request.unit, request.action, request.state);
            } else {
                _ = workload.recover_unit(context, request.unit).await;
            }
        }
    }

    async fn run_phase(&mut self, phase: Phase) -> Checked {
        let Self { context, workload, .. } = self;
        match phase {
            Phase::CreateSharedDirectories if context.index == 0 => {
                for path in list_shared_paths::<B, W>(&context.run) {
                    context.checker.create_directory(&path).await?;
                }
                workload.create_shared_files(context).await?;
            }
            Phase::SetUp => workload.set_up(context).await?,
            Phase::Commit => context.checker.sync_directory(".").await?,
            Phase::VerifyFiles { unit_count } => {
                if context.index == 0 {
                    workload.verify_shared_files(context, unit_count).await?;
                }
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
                for path in list_shared_paths::<B, W>(&context.run).iter().rev() {
                    context.checker.remove_directory(path).await?;
                }
            }
            Phase::CheckSharedDirectories { max_unit_count } if context.index == 0 => {
                check_shared_directories::<B, W>(context, max_unit_count).await?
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
        let get_end = || timed_start + run.get_duration();
        let mut is_warming_up = timed_start > start;
        self.context.first_timed_number = if is_warming_up { u64::MAX } else { 0 };
        self.context.checker.statistics.time_series.origin = Some(start);
        self.context.generators_lost_before_load = run.router.list_lost_generators();

        // In a closed loop the interval is zero, so the next unit is always due.
        let rate = run.parameters.rate.map(|rate| rate * run.compute_rate_factor(self.context.index));
        let compute_mean_interval_seconds =
            |generator_count: u32| rate.map_or(0.0, |rate| f64::from(generator_count) / rate);
        let mut random = run.create_random(RandomStream::Arrivals, self.context.get_unit_id(0));
        let mut sample_interval = |generator_count| {
            Duration::from_secs_f64(
                compute_mean_interval_seconds(generator_count) * random.sample::<f64, _>(Exp1),
            )
        };
        let (mut next_arrival, mut next_number) = (start + sample_interval(self.live_generator_count), 0);

        loop {
            yield_task::<B>().await;
            let (now, end) = (Instant::now(), get_end());
            self.publish_progress(now);
            self.activity.set_busy(true);
            let Self { context, workload, events, .. } = self;
            if is_warming_up && now >= timed_start {
                context.checker.statistics.end_warmup();
                (context.first_timed_number, is_warming_up) = (next_number, false);
            }
            let pending_count = context.pending_requests.count_requests();
            let unrepeated = context.pending_requests.get_oldest_unrepeated();
            let repeat_time = unrepeated.map(|pending| pending.send_time + run.handoff_timeout);
            let can_send = pending_count < MAX_PENDING_HANDOFFS;
            let timer = context.timers.peek().map(|timer| timer.0);
            let timer =
                timer.filter(|&(deadline, _)| can_send && (deadline <= end || W::RUNS_TIMERS_AFTER_END));
            let can_start = can_send
                && now.max(next_arrival) < end
                && workload.can_start_unit()
                && self.published_failure_count < MAX_FAILURE_COUNT;

            if !events.is_empty() {
                self.process_event(None).await?;
            } else if let Some(pending) = unrepeated.filter(|_| repeat_time <= Some(now)) {
                context.pending_requests.mark_repeated(&pending.request);
                run.router.send_handoff(pending.peer, Handoff::Request(pending.request), Route::Coordinator);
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
                next_arrival += sample_interval(self.live_generator_count);
            } else if now >= end && timer.is_none() && pending_count == 0 {
                break;
            } else {
                let phase_end = [timed_start, end].into_iter().find(|&deadline| deadline > now);
                let deadlines = [
                    timer.map(|(deadline, _)| deadline),
                    can_start.then_some(next_arrival),
                    phase_end,
                    repeat_time,
                ];
                self.process_event(deadlines.into_iter().flatten().min()).await?;
            }
        }
        self.context.checker.statistics.max_unit_count = next_number;
        if run.parameters.rate.is_some() {
            let unit_count = get_end().duration_since(next_arrival).as_secs_f64()
                / compute_mean_interval_seconds(self.live_generator_count);
            self.context.checker.statistics.unstarted_units = unit_count.ceil() as u64;
        }
        Ok(())
    }
}
