//! Serves a process's metrics to Prometheus: `GET /metrics`, one request for each connection.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::StreamExt;
use logmerge_runtime::Metrics;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CONCURRENT_REQUESTS: usize = 16;
const MAX_REQUEST_BYTES: u64 = 8 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns once `address` is bound. The endpoint serves until the process exits.
pub async fn start_metrics_endpoint(
    address: &str,
    metrics: Arc<Metrics>,
    bind_timeout: Duration,
) -> anyhow::Result<()> {
    let listener = bind_listener(address, bind_timeout)
        .await
        .with_context(|| format!("listen on --metrics-address failed (address={address})"))?;
    tracing::info!(metrics_address = %listener.local_addr()?, "serving metrics");
    let connections = futures::stream::poll_fn(move |context| listener.poll_accept(context).map(Some));
    tokio::spawn(connections.for_each_concurrent(MAX_CONCURRENT_REQUESTS, move |connection| {
        let metrics = metrics.clone();
        async move {
            match connection {
                Ok((stream, _)) => {
                    _ = tokio::time::timeout(REQUEST_TIMEOUT, answer_request(stream, &metrics)).await
                }
                // `accept` fails repeatedly while the process has no free descriptor.
                Err(_) => tokio::time::sleep(REQUEST_TIMEOUT).await,
            }
        }
    }));
    Ok(())
}

/// Retries for `timeout` while `address` is in use.
async fn bind_listener(address: &str, timeout: Duration) -> io::Result<TcpListener> {
    let deadline = Instant::now() + timeout;
    loop {
        match TcpListener::bind(address).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                tokio::time::sleep(BIND_RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

async fn answer_request(mut stream: TcpStream, metrics: &Metrics) -> io::Result<()> {
    let mut lines = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).lines();
    let request_line = lines.next_line().await?.unwrap_or_default();
    // Closing a socket that has unread headers would reset the connection.
    while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
    let (status, content_type, body) = if request_line.split([' ', '?']).take(2).eq(["GET", "/metrics"]) {
        ("200 OK", "application/openmetrics-text; version=1.0.0; charset=utf-8", metrics.encode_text())
    } else {
        ("404 Not Found", "text/plain", "expected GET /metrics\n".to_owned())
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await
}
