use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::*;

type DelayClient = RpcClient<Duration, Duration>;
const MAX_CONCURRENCY: usize = 4;

/// Answers each request with itself, after the delay that it names.
async fn start_delay_server(fixture: &Fixture) -> AbortOnDropHandle<()> {
    let serve = |incoming: Incoming| {
        incoming.serve_requests(MAX_CONCURRENCY, |delay: Duration| sleep(delay).map(move |()| delay))
    };
    fixture.start_server(0, serve).await
}

fn create_client(fixture: &Fixture) -> DelayClient {
    RpcClient::new(fixture.create_client_transport(), SERVER_ADDRESS, Service::Server)
}

async fn call_without_delay(client: &DelayClient) -> Result<Duration, RpcError> {
    client.call(&Duration::ZERO, Duration::MAX).await
}

#[tokio::test(start_paused = true)]
async fn reordered_responses_reach_their_callers_over_one_connection() {
    let fixture = Fixture::new();
    let (_server, client) = (start_delay_server(&fixture).await, create_client(&fixture));
    let delays: Vec<_> = (0..100).map(|index| Duration::from_millis(index * 37 % 100)).collect();
    let responses = join_all(delays.iter().map(|delay| client.call(delay, LEASE))).await;
    assert_eq!(responses.into_iter().collect::<Result<_, _>>(), Ok(delays));
    assert_eq!(fixture.network.get_connection_count(), 1);
    drop(client);
    sleep(LEASE).await;
    assert_eq!(fixture.network.get_connection_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn handlers_run_concurrently_up_to_the_limit() {
    let fixture = Fixture::new();
    let (_server, client) = (start_delay_server(&fixture).await, create_client(&fixture));
    let (delay, started_at) = (Duration::from_secs(1), Instant::now());
    join_all((0..3 * MAX_CONCURRENCY).map(|_| client.call(&delay, LEASE).map(Result::unwrap))).await;
    assert_eq!(started_at.elapsed().as_secs(), 3, "simulated seconds");
}

#[tokio::test(start_paused = true)]
async fn slow_handler_keeps_its_connection_and_idle_client_sends_nothing() {
    let fixture = Fixture::new();
    let _server = start_delay_server(&fixture).await;
    let transport = fixture.create_client_transport();
    let client = DelayClient::new(transport.clone(), SERVER_ADDRESS, Service::Server);
    let slow_call = client.send_request(&(5 * LEASE), 6 * LEASE).await.unwrap();
    assert_error_contains(client.call(&(2 * LEASE), LEASE).await, "request timed out");
    assert_eq!(slow_call.receive().await, Ok(5 * LEASE));

    sleep(LEASE).await;
    let sent_bytes = get_counter(&transport, "rpc_sent_bytes");
    sleep(100 * LEASE).await;
    assert_eq!(get_counter(&transport, "rpc_sent_bytes"), sent_bytes);
}

#[tokio::test(start_paused = true)]
async fn client_reconnects_after_a_restart() {
    let fixture = Fixture::new();
    let client = create_client(&fixture);
    assert_error_contains(call_without_delay(&client).await, "connection refused");
    assert!(client.is_down());

    let server = start_delay_server(&fixture).await;
    sleep(LEASE).await;
    let interrupted_call = client.send_request(&LEASE, Duration::MAX).await.unwrap();
    assert!(!client.is_down());
    drop(server);
    assert!(matches!(interrupted_call.receive().await, Err(RpcError::Disconnected(_))));

    let _server = start_delay_server(&fixture).await;
    sleep(LEASE).await;
    assert_eq!(call_without_delay(&client).await, Ok(Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn silent_peer_is_dropped_and_later_calls_fail_fast() {
    let fixture = Fixture::new();
    let (_server, client) = (start_delay_server(&fixture).await, create_client(&fixture));
    call_without_delay(&client).await.unwrap();
    fixture.network.partition_one_way("server0", "client");
    assert_error_contains(call_without_delay(&client).await, "no answer to a ping");
    assert!(call_without_delay(&client).now_or_never().unwrap().is_err());
    for _ in 0..100 {
        assert!(tokio::time::timeout(LEASE / 10, call_without_delay(&client)).await.unwrap().is_err());
        sleep(LEASE / 50).await;
    }
    fixture.network.heal_partitions();
    sleep(LEASE).await;
    assert_eq!(call_without_delay(&client).await, Ok(Duration::ZERO));
}

#[test]
fn same_seed_gives_same_simulated_time() {
    let run_simulation = |seed| {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let fixture = Fixture::for_cluster(SimulatedNetwork::new(seed), CLUSTER_ID);
            fixture.network.set_latency(Duration::ZERO..=Duration::from_millis(100));
            let (_server, client) = (start_delay_server(&fixture).await, create_client(&fixture));
            let started_at = Instant::now();
            join_all((0..20).map(|_| call_without_delay(&client).map(|_| started_at.elapsed()))).await
        })
    };
    assert_eq!(run_simulation(1), run_simulation(1));
    assert_ne!(run_simulation(1), run_simulation(2));
}
