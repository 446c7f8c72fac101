use bytes::Bytes;
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::*;
use crate::channel::MAX_QUEUED_BYTES;

const MEBIBYTE: usize = 1 << 20;

/// Returns the connecting and the accepting side.
async fn connect_pair<T: Serialize + DeserializeOwned>(
    fixture: &Fixture,
    client: &Transport,
) -> [(Sender<T>, Receiver<T>); 2] {
    let mut listener = fixture.listen(0).await;
    let (channel, incoming) =
        tokio::join!(client.connect(SERVER_ADDRESS, Service::Session), listener.accept());
    [channel.unwrap(), incoming.into_channel()]
}

#[tokio::test(start_paused = true)]
async fn queued_messages_share_one_write_and_are_flushed_by_drop() {
    let fixture = Fixture::new();
    let client = fixture.create_client_transport();
    let [(sender, _), (_peer_sender, mut receiver)] = connect_pair::<u32>(&fixture, &client).await;
    (0..1000).for_each(|number| sender.send(&number).unwrap());
    drop(sender);
    for expected in 0..1000 {
        assert_eq!(receiver.receive().await, Ok(expected));
    }
    assert_error_contains(receiver.receive().await, "closed by the peer");
    assert_eq!(get_counter(&client, "rpc_sent_batches"), 1);
}

#[tokio::test(start_paused = true)]
async fn cancelled_receive_loses_no_bytes() {
    let fixture = Fixture::new();
    fixture.network.set_latency(Duration::from_millis(2)..=Duration::from_millis(20));
    let [(sender, _), (_, mut receiver)] =
        connect_pair::<Bytes>(&fixture, &fixture.create_client_transport()).await;
    let messages = [0, 1019, 5 * MEBIBYTE, 1, 16384, 300_000]
        .map(|length| Bytes::from_iter((0..length).map(|index| (index % 251) as u8)));
    messages.iter().for_each(|message| sender.send(message).unwrap());
    let (mut received, mut cancellation_count) = (Vec::new(), 0);
    while received.len() < messages.len() {
        match timeout(Duration::from_millis(1), receiver.receive()).await {
            Ok(message) => received.push(message.unwrap()),
            Err(_) => cancellation_count += 1,
        }
    }
    assert!(received == messages);
    assert!(cancellation_count > messages.len());
}

#[tokio::test(start_paused = true)]
async fn full_send_queue_closes_the_connection() {
    let fixture = Fixture::new();
    let [(sender, mut receiver), _peer] = connect_pair(&fixture, &fixture.create_client_transport()).await;
    let message = Bytes::from(vec![0; MEBIBYTE]);
    let accepted_count = (0..1000).take_while(|_| sender.send(&message).is_ok()).count();
    assert_eq!(accepted_count, MAX_QUEUED_BYTES / MEBIBYTE);
    assert_error_contains(sender.send(&Bytes::new()), "send queue is full");
    assert_error_contains(receiver.receive().await, "send queue is full");
}

#[tokio::test(start_paused = true)]
async fn backpressure_bounds_unread_bytes() {
    let fixture = Fixture::new();
    let [(sender, _), (_, mut receiver)] = connect_pair(&fixture, &fixture.create_client_transport()).await;
    let message = Bytes::from(vec![0; MEBIBYTE]);
    let mut sent_count = 0;
    while sent_count < 100 && timeout(LEASE, sender.send_with_backpressure(&message)).await == Ok(Ok(())) {
        sent_count += 1;
    }
    assert!((1..=3).contains(&sent_count), "sent_count={sent_count}");
    let (sent, received) = tokio::join!(sender.send_with_backpressure(&message), receiver.receive());
    assert!(sent.is_ok() && received == Ok(message));
}

#[tokio::test(start_paused = true)]
async fn close_fails_the_receiver_and_releases_a_blocked_connection() {
    let fixture = Fixture::new();
    let [(sender, mut receiver), peer] = connect_pair(&fixture, &fixture.create_client_transport()).await;
    fixture.network.isolate_host("client");
    sender.send(&Bytes::from(vec![0; 4 * MEBIBYTE])).unwrap();
    sender.close();
    assert_error_contains(receiver.receive().now_or_never().unwrap(), "closed locally");
    drop((receiver, peer));
    sleep(LEASE / 2).await;
    assert_eq!(fixture.network.get_connection_count(), 1);
    sleep(LEASE).await;
    assert_eq!(fixture.network.get_connection_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn malformed_message_is_a_final_error() {
    let fixture = Fixture::new();
    let [(sender, _), (peer_sender, mut receiver)] =
        connect_pair::<bool>(&fixture, &fixture.create_client_transport()).await;
    sender.queue_message(&"not a boolean").unwrap();
    sender.send(&true).unwrap();
    assert_error_contains(receiver.receive().await, "decode message failed");
    assert_error_contains(receiver.try_receive(), "decode message failed");
    assert!(peer_sender.is_closed());
}
