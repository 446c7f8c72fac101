//! Delays the fences of clients that went silent together, since their network is likelier to have failed than all their hosts.
//!
//! A fence may always come later, so nothing here affects correctness. It trades a wait for the clients' uncommitted changes.
//! A **cohort** is two or more silent clients whose last renewals were close together. Its fences are **deferred**:
//!
//! | While | For at most |
//! |---|---|
//! | No client renews its lease, so that every waiting client is silent too | `SILENT_LEASE_LIMIT` |
//! | It has at least `MIN_OUTAGE_HOST_COUNT` hosts, and half of all hosts | The same |
//! | It has that many hosts, but under half of all | `PARTIAL_OUTAGE_LEASES` |
//! | Its clients return | One lease timeout after each return |
//!
//! See journal/mass-outages.md for the measurements behind these limits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logmerge_format::ClientId;
use logmerge_runtime::HashMap;

use super::lease::{SILENT_LEASE_LIMIT, compute_lease_timeout};

/// Fewer hosts can fail together by chance, or as one chassis.
const MIN_OUTAGE_HOST_COUNT: usize = 4;
/// A minute at the default lease, which outlasts the convergence of a spanning tree. The others wait this long for a dead rack.
const PARTIAL_OUTAGE_LEASES: u32 = 6;

/// What one tick sees of a registered client.
#[derive(Clone, Copy)]
pub(super) struct ClientObservation<'a> {
    pub client_id: ClientId,
    /// Starts with its host, which ends at a colon or a slash.
    pub name: &'a str,
    pub lease_duration: Duration,
    pub renewal_time: Duration,
    /// Its stream to this leader has ended.
    pub is_disconnected: bool,
}

impl<'a> ClientObservation<'a> {
    fn get_host(&self) -> &'a str {
        self.name.split_once([':', '/']).map_or(self.name, |(host, _)| host)
    }

    fn is_silent(&self, now: Duration) -> bool {
        now > self.renewal_time + self.lease_duration / 2
    }
}

/// Which waits cannot make a client's fence due.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Deferral {
    #[default]
    None,
    /// Those of other clients. An administrator's command is still a live waiter.
    ClientWaits,
    AllWaits,
}

struct Silence {
    /// A cut-off host closes no connection, so this client's process has probably exited.
    was_disconnected: bool,
    /// The other clients of its cohort have the same, in the last tick.
    cohort_index: Option<usize>,
    /// One lease timeout after the latest return of another client of its cohort.
    grace_end_time: Duration,
    /// One lease timeout after a host of its cohort was found to have started a new process, as after a power failure.
    outage_end_time: Option<Duration>,
    deferral: Deferral,
    /// Only the deferral keeps it from being fenced.
    is_overdue: bool,
}

#[derive(Default)]
pub(super) struct Outages {
    silences: BTreeMap<ClientId, Silence>,
    /// The time until which each client that was overdue at its return may still be reconnecting to the other nodes.
    recovery_end_times: BTreeMap<ClientId, Duration>,
}

fn count_hosts<'a>(clients: impl Iterator<Item = &'a ClientObservation<'a>>) -> usize {
    BTreeSet::from_iter(clients.map(ClientObservation::get_host)).len()
}

impl Outages {
    pub fn get_deferral(&self, client_id: ClientId) -> Deferral {
        self.silences.get(&client_id).map_or(Deferral::None, |silence| silence.deferral)
    }

    pub fn count_deferred_clients(&self) -> usize {
        self.silences.values().filter(|silence| silence.deferral != Deferral::None).count()
    }

    /// Whether a wait for some client can outlast its lease timeout.
    pub fn has_extended_waits(&self) -> bool {
        !self.recovery_end_times.is_empty() || self.silences.values().any(|silence| silence.is_overdue)
    }

    pub fn is_recovering(&self, client_id: ClientId) -> bool {
        self.recovery_end_times.contains_key(&client_id)
    }

    /// `clients` are all those whose leases can be renewed, in the order of their ids.
    pub fn update_deferrals(&mut self, now: Duration, clients: &[ClientObservation<'_>]) {
        let (mut silent, live): (Vec<_>, Vec<_>) = clients.iter().partition(|client| client.is_silent(now));
        let returned_cohorts = self.record_returns(now, &live);
        let mut previous_silences = std::mem::take(&mut self.silences);
        if silent.is_empty() {
            return;
        }
        let settled = live.iter().filter(|client| !self.is_recovering(client.client_id));
        let latest_ids = HashMap::from_iter(settled.map(|client| (client.get_host(), client.client_id)));
        silent.sort_by_key(|client| client.renewal_time);
        let cohorts = silent
            .chunk_by(|first, second| second.renewal_time <= first.renewal_time + first.lease_duration / 4);
        for (cohort_index, cohort) in cohorts.enumerate() {
            for client in cohort {
                let mut silence = previous_silences.remove(&client.client_id).unwrap_or(Silence {
                    was_disconnected: client.is_disconnected,
                    cohort_index: None,
                    grace_end_time: Duration::ZERO,
                    outage_end_time: None,
                    deferral: Deferral::None,
                    is_overdue: false,
                });
                if silence.cohort_index.is_some_and(|index| returned_cohorts.contains(&index)) {
                    silence.grace_end_time = now + compute_lease_timeout(client.lease_duration);
                }
                silence.cohort_index = (cohort.len() > 1).then_some(cohort_index);
                self.silences.insert(client.client_id, silence);
            }
            self.defer_cohort(now, cohort, clients, &latest_ids, !live.is_empty());
        }
    }

    /// Returns the cohorts, of the last tick, from which a client has returned.
    fn record_returns(&mut self, now: Duration, live: &[&ClientObservation<'_>]) -> BTreeSet<usize> {
        self.recovery_end_times.retain(|_, end_time| now < *end_time);
        let mut cohort_indexes = BTreeSet::new();
        for client in live {
            let Some(silence) = self.silences.get(&client.client_id) else { continue };
            cohort_indexes.extend(silence.cohort_index);
            if silence.is_overdue {
                self.recovery_end_times
                    .insert(client.client_id, now + compute_lease_timeout(client.lease_duration));
            }
        }
        cohort_indexes
    }

    /// `latest_ids` has the latest live client of each host, apart from those that have just returned.
    fn defer_cohort(
        &mut self,
        now: Duration,
        cohort: &[&ClientObservation<'_>],
        clients: &[ClientObservation<'_>],
        latest_ids: &HashMap<&str, ClientId>,
        has_live_client: bool,
    ) {
        let host_count = count_hosts(
            cohort.iter().copied().filter(|client| !self.silences[&client.client_id].was_disconnected),
        );
        let outage_leases = match host_count {
            ..MIN_OUTAGE_HOST_COUNT => 0,
            _ if host_count * 2 >= count_hosts(clients.iter()) => SILENT_LEASE_LIMIT,
            _ => PARTIAL_OUTAGE_LEASES,
        };
        let last_id = cohort.iter().map(|client| &client.client_id).max();
        let has_restarted_host = cohort.iter().any(|client| latest_ids.get(client.get_host()) > last_id);
        for client in cohort {
            let silence = self.silences.get_mut(&client.client_id).expect("the caller has added the cohort");
            if has_restarted_host {
                // Only a client that has been deferred can have been cut off until now.
                let delay = (silence.deferral != Deferral::None)
                    .then(|| compute_lease_timeout(client.lease_duration));
                silence.outage_end_time.get_or_insert(now + delay.unwrap_or_default());
            }
            let outage_end_time = (client.renewal_time + client.lease_duration * outage_leases)
                .min(silence.outage_end_time.unwrap_or(Duration::MAX));
            silence.deferral = if now < outage_end_time.max(silence.grace_end_time) {
                Deferral::AllWaits
            } else if !has_live_client
                && cohort.len() > 1
                && now < client.renewal_time + client.lease_duration * SILENT_LEASE_LIMIT
            {
                Deferral::ClientWaits
            } else {
                Deferral::None
            };
            silence.is_overdue = silence.deferral != Deferral::None
                && now > client.renewal_time + compute_lease_timeout(client.lease_duration);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Clients with a lease of 10 s, which renew each second unless they are cut off.
    struct Fixture {
        outages: Outages,
        seconds: u64,
        /// The name and the time of the last renewal, by client id.
        clients: Vec<(String, Duration)>,
        is_disconnected: bool,
    }

    impl Fixture {
        fn new(host_count: u64, clients_per_host: u64) -> Self {
            let create_client =
                |index| (format!("host-{}:/mnt/{index}", index / clients_per_host), Duration::ZERO);
            let clients = (0..host_count * clients_per_host).map(create_client).collect();
            Self { outages: Outages::default(), seconds: 0, clients, is_disconnected: false }
        }

        /// Returns the deferral of client 0 at `end_seconds`.
        fn run_until(&mut self, end_seconds: u64, silent_ids: Range<u64>) -> Deferral {
            while self.seconds < end_seconds {
                self.seconds += 1;
                let now = Duration::from_secs(self.seconds);
                let observations =
                    Vec::from_iter((0..).zip(&mut self.clients).map(|(id, (name, renewal_time))| {
                        if !silent_ids.contains(&id) {
                            *renewal_time = now;
                        }
                        ClientObservation {
                            client_id: ClientId(id),
                            name,
                            lease_duration: Duration::from_secs(10),
                            renewal_time: *renewal_time,
                            is_disconnected: self.is_disconnected,
                        }
                    }));
                self.outages.update_deferrals(now, &observations);
            }
            self.outages.get_deferral(ClientId(0))
        }
    }

    #[test]
    fn few_hosts_and_exited_processes_are_not_deferred() {
        assert_eq!(Fixture::new(1, 1).run_until(11, 0..1), Deferral::None);
        assert_eq!(Fixture::new(20, 8).run_until(11, 0..24), Deferral::None);
        assert_eq!(
            Fixture { is_disconnected: true, ..Fixture::new(20, 1) }.run_until(11, 0..10),
            Deferral::None
        );
    }

    #[test]
    fn hosts_that_fail_in_turn_are_not_deferred() {
        let mut fixture = Fixture::new(20, 1);
        for count in 1..10 {
            assert_eq!(fixture.run_until(count * 3, 0..count), Deferral::None);
        }
    }

    #[test]
    fn minority_is_deferred_for_a_minute_and_majority_for_three() {
        for (silent_count, end_seconds) in [(4, 60), (9, 60), (10, 180)] {
            let mut fixture = Fixture::new(20, 1);
            assert_eq!(fixture.run_until(end_seconds - 1, 0..silent_count), Deferral::AllWaits);
            assert_eq!(fixture.run_until(end_seconds, 0..silent_count), Deferral::None);
        }
    }

    #[test]
    fn each_return_gives_the_rest_of_its_cohort_a_lease_timeout() {
        let mut fixture = Fixture::new(1, 3);
        assert_eq!(fixture.run_until(100, 0..3), Deferral::ClientWaits);
        assert_eq!(fixture.run_until(110, 0..2), Deferral::AllWaits);
        assert!(fixture.outages.is_recovering(ClientId(2)));
        assert_eq!(fixture.run_until(121, 0..1), Deferral::AllWaits);
        assert!(!fixture.outages.is_recovering(ClientId(2)));
        assert_eq!(fixture.run_until(122, 0..1), Deferral::None);
    }

    #[test]
    fn silence_within_the_lease_extends_no_wait() {
        let mut fixture = Fixture::new(8, 1);
        for (end_seconds, silent_count, expected) in
            [(9, 8, false), (10, 0, false), (22, 8, true), (33, 0, true), (34, 0, false)]
        {
            fixture.run_until(end_seconds, 0..silent_count);
            assert_eq!(fixture.outages.has_extended_waits(), expected, "end_seconds={end_seconds}");
        }
    }

    #[test]
    fn return_of_a_client_that_went_silent_later_defers_nobody() {
        let mut fixture = Fixture::new(3, 1);
        fixture.run_until(4, 0..1);
        fixture.run_until(12, 0..2);
        assert_eq!(fixture.run_until(13, 0..1), Deferral::None);
    }

    #[test]
    fn host_that_restarts_at_once_prevents_the_deferral() {
        let mut fixture = Fixture::new(8, 1);
        fixture.clients.push(("host-5/2".to_owned(), Duration::ZERO));
        assert_eq!(fixture.run_until(11, 0..8), Deferral::None);
    }

    #[test]
    fn restarted_host_ends_the_outage_after_a_lease_timeout() {
        let mut fixture = Fixture::new(8, 1);
        fixture.run_until(30, 0..8);
        fixture.clients.push(("host-5:other".to_owned(), Duration::ZERO));
        assert_eq!(fixture.run_until(41, 0..8), Deferral::AllWaits);
        assert_eq!(fixture.run_until(42, 0..8), Deferral::None);
    }
}
