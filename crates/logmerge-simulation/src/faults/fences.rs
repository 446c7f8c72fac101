//! Faults that are aimed at fences.

use logmerge_rpc::messages::{ClientRegistration, RaftPosition, ServerRequest};
use logmerge_rpc::{Role, ServerClient};
use rand::prelude::*;
use tokio::time::timeout;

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
