//! The state of a run and of one generator, as workloads see it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::args::Parameters;
use crate::backend::Backend;
use crate::checker::Checker;
use crate::handoffs::{Handoff, PendingRequests, UnitState};
use crate::network::{Route, Router};
use crate::progress::HostProgress;

const CLIENTS_PER_BUSY_CLIENT: u32 = 10;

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

/// Independent random sequences for one unit id.
#[derive(Clone, Copy)]
pub(crate) enum RandomStream {
    Unit,
    Directory,
    Arrivals,
    Peers,
    Substitutes,
    Observer,
}

/// What all generators of a host share.
pub(crate) struct Run {
    pub parameters: Parameters,
    /// The new directory that holds all files of the run.
    pub directory: String,
    /// On all hosts that joined.
    pub client_count: u32,
    pub router: Arc<Router>,
    pub progress: Arc<HostProgress>,
    pub handoff_timeout: Duration,
}

impl Run {
    /// The length of the timed phase, which `drain` shortens.
    pub fn get_duration(&self) -> Duration {
        self.router
            .duration_limit
            .get()
            .map_or(self.parameters.duration, |&limit| limit.min(self.parameters.duration))
    }

    pub fn count_generators(&self) -> u32 {
        self.client_count * self.parameters.threads
    }

    /// The share of `--rate` of one generator, relative to the mean of all.
    pub fn compute_rate_factor(&self, generator_index: u32) -> f64 {
        let busy_count = self.client_count.div_ceil(CLIENTS_PER_BUSY_CLIENT);
        if !self.parameters.skewed || busy_count == self.client_count {
            return 1.0;
        }
        let is_busy = (generator_index / self.parameters.threads).is_multiple_of(CLIENTS_PER_BUSY_CLIENT);
        let class_count = if is_busy { busy_count } else { self.client_count - busy_count };
        f64::from(self.client_count) / f64::from(2 * class_count)
    }

    pub fn create_random(&self, stream: RandomStream, unit: UnitId) -> Xoshiro256PlusPlus {
        let words = [self.parameters.seed, stream as u64, unit.creator.into(), unit.number];
        Xoshiro256PlusPlus::seed_from_u64(xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
    }

    /// A generator of another client. With four or more clients, each action of a unit has a different client.
    pub fn plan_peer(&self, unit: UnitId, action: Action) -> u32 {
        let (mut random, thread_count) =
            (self.create_random(RandomStream::Peers, unit), self.parameters.threads);
        let other_client_count = self.client_count as usize - 1;
        let offsets = rand::seq::index::sample(&mut random, other_client_count, other_client_count.min(3));
        let offset = 1 + offsets.index(action as usize % offsets.len()) as u32;
        (unit.creator / thread_count + offset) % self.client_count * thread_count
            + random.random_range(0..thread_count)
    }

    /// The planned peer or, if that is lost, a generator of any other client. The creator is the last resort.
    fn choose_peer(&self, unit: UnitId, action: Action) -> u32 {
        let (generator_count, thread_count) = (self.count_generators(), self.parameters.threads);
        let start = self.create_random(RandomStream::Substitutes, unit).random_range(0..generator_count);
        (std::iter::once(self.plan_peer(unit, action)).chain(start..generator_count).chain(0..start))
            .find(|&peer| {
                peer / thread_count != unit.creator / thread_count && !self.router.is_generator_lost(peer)
            })
            .unwrap_or(unit.creator)
    }
}

/// The part of a generator that its workload uses.
pub(crate) struct Context<B> {
    pub run: Arc<Run>,
    pub index: u32,
    pub checker: Checker<B>,
    /// Deadlines and unit numbers.
    pub timers: BinaryHeap<Reverse<(Instant, u64)>>,
    pub pending_requests: PendingRequests,
    /// `u64::MAX` during the warm-up.
    pub first_timed_number: u64,
    /// The generators that may not have committed their set-up, in ascending order.
    pub generators_lost_before_load: Vec<u32>,
}

impl<B: Backend> Context<B> {
    pub fn new(run: Arc<Run>, index: u32, backend: B) -> Self {
        Self {
            run,
            index,
            checker: Checker::new(backend),
            timers: BinaryHeap::new(),
            pending_requests: PendingRequests::default(),
            first_timed_number: u64::MAX,
            generators_lost_before_load: Vec::new(),
        }
    }

    pub fn get_unit_id(&self, number: u64) -> UnitId {
        UnitId { creator: self.index, number }
    }

    pub fn send_handoff(&mut self, unit: UnitId, action: Action, state: UnitState) {
        let peer = self.run.choose_peer(unit, action);
        let request = self.pending_requests.add_request(unit, action, state, peer);
        self.run.router.send_handoff(peer, Handoff::Request(request), Route::Grid);
    }

    /// Records units that an `fsync` has covered or another client has seen.
    pub fn record_committed_units(&mut self, numbers: Range<u64>) {
        self.checker.statistics.committed_units +=
            numbers.end.saturating_sub(numbers.start.max(self.first_timed_number));
    }

    /// Calls `Workload::handle_timer` after `delay`, multiplied by the time scale.
    pub fn set_timer(&mut self, unit: UnitId, delay: Duration) {
        self.timers
            .push(Reverse((Instant::now() + delay.mul_f64(self.run.parameters.time_scale), unit.number)));
    }
}
