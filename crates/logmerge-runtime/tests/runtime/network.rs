use std::io::ErrorKind;
use std::time::Duration;

use logmerge_runtime::simulated::SimulatedNetwork;
use logmerge_runtime::{ByteStream, Clock, Environment, Settings};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const SECOND: Duration = Duration::from_secs(1);

/// Returns the streams of the client and of the server.
async fn connect_pair([client, server]: &[Environment; 2], address: &str) -> [Box<dyn ByteStream>; 2] {
    let mut listener = server.network.listen(address).await.unwrap();
    assert_eq!(server.network.listen(address).await.err().unwrap().kind(), ErrorKind::AddrInUse);
    [client.network.connect(address).await.unwrap(), listener.accept().await.unwrap().0]
}

async fn connect_simulated_pair() -> (SimulatedNetwork, [Box<dyn ByteStream>; 2]) {
    let network = SimulatedNetwork::new(0);
    network.set_latency(Duration::ZERO..=SECOND / 10);
    let environments = ["client", "server"].map(|host| network.create_environment(host, Settings::default()));
    (network, connect_pair(&environments, "server:1").await)
}

#[tokio::test]
async fn both_networks_deliver_bytes_in_order_before_the_end_of_stream() {
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let environments = [(); 2].map(|()| Environment::for_system(Settings::default()));
    for [mut client, mut server] in
        [connect_pair(&environments, &address).await, connect_simulated_pair().await.1]
    {
        for byte in 0..100 {
            client.write_u8(byte).await.unwrap();
        }
        drop(client);
        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, Vec::from_iter(0..100));
    }
}

#[tokio::test]
async fn emulated_round_trip_delays_an_echo_and_keeps_its_bytes() {
    const ROUND_TRIP: Duration = Duration::from_millis(40);
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let settings = Settings { emulated_round_trip: ROUND_TRIP, ..Settings::default() };
    let environments = [(); 2].map(|()| Environment::for_system(settings.clone()));
    let [mut client, mut server] = connect_pair(&environments, &address).await;
    let start_time = std::time::Instant::now();
    client.write_u8(1).await.unwrap();
    let byte = server.read_u8().await.unwrap();
    server.write_u8(byte).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 1);
    assert!(start_time.elapsed() >= ROUND_TRIP);

    // This exceeds the limit on bytes in flight.
    let sent = Vec::from_iter((0..20 << 20).map(|index| (index % 251) as u8));
    let mut received = Vec::new();
    let send_and_close = async {
        client.write_all(&sent).await.unwrap();
        drop(client);
    };
    tokio::join!(send_and_close, server.read_to_end(&mut received)).1.unwrap();
    assert!(received == sent);
}

#[tokio::test(start_paused = true)]
async fn one_way_partition_delays_one_direction_until_it_heals() {
    let (network, [mut client, mut server]) = connect_simulated_pair().await;
    network.partition_one_way("client", "server");
    client.write_u8(1).await.unwrap();
    server.write_u8(2).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 2);
    assert!(timeout(SECOND, server.read_u8()).await.is_err());
    network.heal_partitions();
    assert_eq!(server.read_u8().await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn long_partition_and_reset_end_a_connection() {
    let (network, [mut client, _server]) = connect_simulated_pair().await;
    network.isolate_host("server");
    assert_eq!(client.read_u8().await.unwrap_err().kind(), ErrorKind::TimedOut);

    let (network, [mut client, mut server]) = connect_simulated_pair().await;
    client.write_u8(1).await.unwrap();
    network.reset_connections("client");
    assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test(start_paused = true)]
async fn wall_time_jump_affects_one_host_and_not_its_monotonic_time() {
    let network = SimulatedNetwork::new(0);
    let [first, second] = ["first", "second"].map(|host| network.get_clock(host));
    tokio::time::sleep(SECOND).await;
    first.jump_wall_time(-5);
    assert_eq!(first.get_wall_time_nanos() + 5, second.get_wall_time_nanos());
    assert_eq!(first.get_monotonic_time(), SECOND);
}
