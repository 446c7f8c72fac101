//! The answering side of requests and responses.

use futures::stream::{FuturesUnordered, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Incoming;

/// The message type of both directions.
#[derive(Serialize, Deserialize)]
pub(crate) enum Envelope<T> {
    /// Answered by `Ping`.
    Ping,
    Call {
        request_id: u64,
        body: T,
    },
    /// Answered by `PaddedPing`.
    PaddedPing {
        padding: Vec<u8>,
        needs_padded_answer: bool,
    },
}

impl<T> Envelope<T> {
    /// With `is_padded`, the message exceeds a jumbo frame.
    pub fn create_padded_ping(is_padded: bool, needs_padded_answer: bool) -> Self {
        Self::PaddedPing { padding: vec![0; if is_padded { 9216 } else { 0 }], needs_padded_answer }
    }
}

impl Incoming {
    /// Answers an [`RpcClient`](crate::RpcClient) until the connection ends, and then drops the unfinished
    /// futures of `handler`. `handler` is called in arrival order, and up to `max_concurrency` of its futures
    /// run concurrently within the calling task.
    pub async fn serve_requests<Request, Response, Reply>(
        self,
        max_concurrency: usize,
        mut handler: impl FnMut(Request) -> Reply,
    ) where
        Request: DeserializeOwned,
        Response: Serialize,
        Reply: Future<Output = Response>,
    {
        assert!(max_concurrency > 0, "max_concurrency must be positive");
        let (ping_interval, mut ping_time) = (self.peer_lease / 8, Instant::now());
        let (sender, mut receiver) = self.into_channel::<Envelope<Response>, Envelope<Request>>();
        let sender = &sender;
        // The client's ping waits behind its request, which a slow link may not deliver within the timeout.
        let mut report_progress = || {
            if ping_time.elapsed() >= ping_interval {
                ping_time = Instant::now();
                _ = sender.send(&Envelope::Ping);
            }
        };
        let mut replies = FuturesUnordered::new();
        let error = loop {
            let mut has_received = true;
            let result = tokio::select! {
                biased;
                Some(result) = replies.next() => {
                    has_received = false;
                    result
                }
                received = receiver.receive_with_progress(&mut report_progress), if replies.len() < max_concurrency => match received {
                    Ok(Envelope::Ping) => sender.send(&Envelope::Ping),
                    Ok(Envelope::PaddedPing { needs_padded_answer, .. }) => {
                        sender.send(&Envelope::create_padded_ping(needs_padded_answer, false))
                    }
                    Ok(Envelope::Call { request_id, body }) => {
                        let reply = handler(body);
                        replies.push(async move {
                            let body = reply.await;
                            let _order_guard = sender.wait_for_capacity().await;
                            sender.send(&Envelope::Call { request_id, body })
                        });
                        Ok(())
                    }
                    Err(error) => Err(error),
                },
            };
            if let Err(error) = result {
                break error;
            }
            if has_received {
                logmerge_runtime::leave_inline_poll().await;
            }
        };
        error.log_connection_end();
    }
}
