//! Adds `emulated_round_trip` to a real network, so that one host shows the latency of separate machines.
//!
//! The side that connects delays both directions by half of the round trip. Bytes in flight do not delay later ones.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::{ByteStream, Executor, Network, StreamListener};

const CHUNK_BYTES: usize = 64 << 10;
/// One direction of a connection has at most 16 MiB in flight.
const MAX_CHUNKS_IN_FLIGHT: usize = 256;

pub(crate) struct DelayedNetwork {
    pub network: Arc<dyn Network>,
    pub round_trip: Duration,
}

impl ByteStream for DuplexStream {}

#[async_trait]
impl Network for DelayedNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        let (remote_reader, remote_writer) = tokio::io::split(self.network.connect(address).await?);
        let (stream, local_end) = tokio::io::duplex(CHUNK_BYTES);
        let (local_reader, local_writer) = tokio::io::split(local_end);
        let delay = self.round_trip / 2;
        // An error drops both ends, which their users see as a closed connection.
        tokio::spawn(async move {
            tokio::try_join!(
                copy_with_delay(local_reader, remote_writer, delay),
                copy_with_delay(remote_reader, local_writer, delay)
            )
        });
        Ok(Box::new(stream))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn StreamListener>> {
        self.network.listen(address).await
    }
}

/// Writes each byte of `reader`, and then its end of stream, `delay` after its arrival.
async fn copy_with_delay(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    delay: Duration,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNKS_IN_FLIGHT);
    let read_chunks = async move {
        let mut buffer = Vec::with_capacity(CHUNK_BYTES);
        loop {
            buffer.clear();
            let byte_count = reader.read_buf(&mut buffer).await?;
            let chunk = (Instant::now() + delay, Bytes::copy_from_slice(&buffer));
            if sender.send(chunk).await.is_err() || byte_count == 0 {
                return Ok(());
            }
        }
    };
    let write_chunks = async {
        let mut timer = Executor::System.create_timer()?;
        while let Some((due_time, bytes)) = receiver.recv().await {
            timer.sleep(due_time.saturating_duration_since(Instant::now())).await?;
            writer.write_all(&bytes).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}
