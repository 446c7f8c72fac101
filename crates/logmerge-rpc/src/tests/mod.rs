//! Tests on the simulated network, with real TLS.

mod channel;
mod handshake;
mod requests;
mod rotation;
mod server_client;
mod tunnel;

use std::sync::Arc;
use std::time::Duration;

use logmerge_runtime::simulated::SimulatedNetwork;
use logmerge_runtime::{ClusterConfig, ClusterId, Settings};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::*;

const CLUSTER_ID: ClusterId = ClusterId(0xc1);
const SERVER_ADDRESS: &str = "server0:1";
const LEASE: Duration = Duration::from_secs(10);

struct Fixture {
    network: SimulatedNetwork,
    credentials: ClusterCredentials,
    config: Arc<ClusterConfig>,
}

impl Fixture {
    fn new() -> Self {
        Self::for_cluster(SimulatedNetwork::new(1), CLUSTER_ID)
    }

    fn for_cluster(network: SimulatedNetwork, cluster_id: ClusterId) -> Self {
        let servers = (0..3).map(|index| format!("server{index}:1")).collect();
        let config = ClusterConfig::new(
            cluster_id,
            servers,
            Vec::new(),
            Settings { lease: LEASE, ..Settings::default() },
        );
        Self { network, credentials: ClusterCredentials::generate(cluster_id), config: Arc::new(config) }
    }

    fn create_transport(&self, host: &str, role: Role) -> Transport {
        let environment = self.network.create_environment(host, self.config.settings.clone());
        Transport::new(environment, self.config.clone(), self.credentials.get_credentials(role))
    }

    fn create_client_transport(&self) -> Transport {
        self.create_transport("client", Role::Client)
    }

    async fn listen(&self, server_index: usize) -> Listener {
        let transport = self.create_transport(&format!("server{server_index}"), Role::Server);
        transport.listen(&self.config.servers[server_index]).await.unwrap()
    }

    /// Runs `serve` for each connection until the returned handle is dropped.
    async fn start_server<F>(
        &self,
        server_index: usize,
        serve: impl Fn(Incoming) -> F + Send + 'static,
    ) -> AbortOnDropHandle<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut listener = self.listen(server_index).await;
        AbortOnDropHandle::new(tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let incoming = listener.accept().await;
                connections.spawn(serve(incoming));
            }
        }))
    }
}

fn get_counter(transport: &Transport, name: &'static str) -> u64 {
    transport.environment().metrics.read_counter(name).expect(name)
}

#[track_caller]
fn assert_error_contains<T, E: std::fmt::Display>(result: Result<T, E>, expected: &str) -> E {
    let Err(error) = result else { panic!("expected an error containing {expected:?}") };
    assert!(error.to_string().contains(expected), "expected={expected:?}, actual={error}");
    error
}
