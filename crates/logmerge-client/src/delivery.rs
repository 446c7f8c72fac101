//! Queues messages on the connections to servers.

use logmerge_rpc::Sender;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Delivery {
    Immediate,
    /// The message shares the next packet to its server, which leaves at the latest with the next lease renewal.
    Deferred,
}

/// A failure ends the connection, and so wakes its receiver.
pub(crate) fn queue_or_close<Message: serde::Serialize>(
    sender: &Sender<Message>,
    message: &Message,
    delivery: Delivery,
) {
    let result = match delivery {
        Delivery::Immediate => sender.send(message),
        Delivery::Deferred => sender.send_deferred(message),
    };
    if let Err(error) = result {
        tracing::debug!(%error, "send to a server failed");
        sender.close();
    }
}
