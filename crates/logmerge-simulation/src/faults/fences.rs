//! Faults that are aimed at fences.

use std::time::Duration;

use logmerge_rpc::messages::{ClientRegistration, RaftPosition, ServerRequest};
use logmerge_rpc::{Role, ServerClient};
use logmerge_testkit::NodeId;
use rand::prelude::*;
use tokio::time::{sleep, timeout};

use super::{Fault, FaultInjector, FaultKind, Target, wait_for_random_polls};
use crate::options::choose_value;
use crate::{LEASE, Random};

impl FaultInjector<'_> {
    pub(super) async fn interrupt_replay(&self, fault: Fault, random: &mut Random) {
        use FaultKind::{Isolation, Kill, LostReplies, Pause, PowerLoss};
        let target = Target::Client(random.random_range(0..self.clients.get_count()));
        self.record_fault(Fault { target, ..fault });
        let [first_cut, second_cut] = [(); 2].map(|()| Fault {
            kind: choose_value(random, &[Isolation, Pause, LostReplies]),
            target,
            duration: random.random_range(LEASE * 5 / 4..LEASE * 3 / 2),
        });
        self.inject_fault(first_cut, random).await;
        timeout(LEASE, self.history.wait_for_event("register")).await.ok();
        wait_for_random_polls(self.scheduler, random).await;
        let second_fault = match (random.random_range(0..4), self.cluster.find_leader()) {
            (0, Some(leader)) => Fault { kind: PowerLoss, target: Target::Node(leader), duration: LEASE / 4 },
            (1, _) => Fault { kind: Kill, target, duration: LEASE / 4 },
            _ => second_cut,
        };
        self.inject_fault(second_fault, random).await;
    }

    /// A commit soon publishes the record.
    async fn wait_for_intent_record(&self) {
        let count_records = || self.cluster.sum_counters().get("client_intent_records").copied();
        let initial_count = count_records();
        while count_records() == initial_count {
            sleep(LEASE / 300).await;
        }
    }

    /// Returns a client that has an open intent segment, and a store of that segment.
    fn choose_intent_log(&self, random: &mut Random) -> Option<(Target, Target)> {
        let state = self.cluster.get_server_state(self.cluster.find_leader()?);
        let (client_id, segment) = state.iterate_intent_segments().choose(random)?;
        let (_, name) = state.get_clients().find(|(id, _)| *id == client_id)?;
        let mut clients = (0..self.clients.get_count()).map(Target::Client);
        let client = clients.find(|client| name.starts_with(&format!("{}/", client.to_host())))?;
        Some((client, Target::Node(NodeId::Store(choose_value(random, &segment.stores).0))))
    }

    pub(super) async fn interrupt_seal(&self, fault: Fault, random: &mut Random) {
        use FaultKind::{ClusterPowerLoss, EmptyDisk, Isolation, Kill, OldDisk, PowerLoss};
        timeout(LEASE, self.wait_for_intent_record()).await.ok();
        let Some((client, store)) = self.choose_intent_log(random) else { return };
        self.record_fault(Fault { target: client, ..fault });
        let mut kill_random = Random::from_rng(random);
        // The exit is reported after an even number of nanoseconds.
        let duration = Duration::from_millis(fault.duration.as_millis() as u64);
        let kill_client = self.inject_fault(Fault { kind: Kill, target: client, duration }, &mut kill_random);
        let inject_second_fault = async {
            timeout(LEASE, self.history.wait_for_event("seal")).await.ok();
            wait_for_random_polls(self.scheduler, random).await;
            let (kind, target) = match self.cluster.find_leader().filter(|_| random.random()) {
                Some(leader) => (choose_value(random, &[PowerLoss, Isolation]), Target::Node(leader)),
                None => (
                    choose_value(random, &[PowerLoss, Isolation, OldDisk, EmptyDisk, ClusterPowerLoss]),
                    store,
                ),
            };
            self.inject_fault(Fault { kind, target, duration: LEASE / 4 }, random).await;
        };
        futures::join!(inject_second_fault, kill_client);
    }

    /// Does for the killed processes of `host` what a watchdog does, or an operator if it `is_powered_off`.
    pub(super) async fn report_exit(&self, host: &str, is_powered_off: bool) {
        let Some(leader) = self.cluster.find_leader() else { return };
        let (state, name_prefix) = (self.cluster.get_server_state(leader), format!("{host}/"));
        let client = ServerClient::new(self.cluster.create_transport("watchdog", Role::Admin));
        for (client_id, name) in state.get_clients().filter(|(_, name)| name.starts_with(&name_prefix)) {
            self.clients.drop_kernel_caches(name);
            let request = if is_powered_off {
                ServerRequest::EvictStoppedClient(client_id)
            } else {
                let position = RaftPosition::default();
                ServerRequest::ReportClientExit(ClientRegistration {
                    client_id,
                    position,
                    generation_nonce: 0,
                })
            };
            client.call_with_timeout(request, LEASE / 2).await.ok();
        }
    }

    pub(super) async fn evict_client(&self, random: &mut Random) {
        let Some(leader) = self.cluster.find_leader() else { return };
        let client_id =
            self.cluster.get_server_state(leader).get_clients().map(|client| client.0).choose(random);
        if let Some(client_id) = client_id {
            self.cluster.call_leader(ServerRequest::EvictClient(client_id)).await;
        }
    }
}
