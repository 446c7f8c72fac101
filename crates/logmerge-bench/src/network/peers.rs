//! The one-way connections that carry handoffs. They may lose messages, since an unanswered request is repeated
//! through the coordinator.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::Router;
use super::connection::{Message, accept_with_retries, connect, read_messages, write_messages};

/// Tunnels and address caches delay the first packet after an idle period, commonly one of 30 s.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(15);

/// Connects when there is a message to send.
pub(super) async fn send_to_peer(address: SocketAddr, queue: flume::Receiver<Message>, timeout: Duration) {
    while let Ok(message) = queue.recv_async().await {
        let write = async {
            write_messages(connect(address).await?, message, &queue, HEARTBEAT_INTERVAL, timeout).await
        };
        if let Err(error) = write.await {
            let dropped_count = queue.drain().count();
            tracing::debug!(%address, %error, dropped_count, "send to a peer failed");
        }
    }
}

pub(super) async fn receive_from_peers(listener: TcpListener, router: Arc<Router>) {
    let mut readers = JoinSet::new();
    loop {
        let (stream, router) = (accept_with_retries(&listener).await, router.clone());
        readers.spawn(read_messages(stream, Duration::MAX, move |message| {
            if let Message::Handoff { generator_index, handoff, route } = message {
                router.send_handoff(generator_index, handoff, route);
            }
        }));
        while readers.try_join_next().is_some() {}
    }
}
