//! Ends the connections of credentials, or on a route, that have been replaced.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use logmerge_runtime::ByteStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::handshake::TlsStream;

/// Ends a set of streams. Clones refer to the same set.
#[derive(Clone, Default)]
pub(crate) struct Revocation {
    /// Unlike `token`, it is read without a lock.
    is_revoked: Arc<AtomicBool>,
    token: CancellationToken,
}

impl Revocation {
    pub fn revoke(&self) {
        self.is_revoked.store(true, Ordering::Relaxed);
        self.token.cancel();
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Relaxed)
    }

    /// Whether another clone exists, as in a bound stream.
    pub fn has_streams(&self) -> bool {
        Arc::strong_count(&self.is_revoked) > 1
    }

    /// Returns `None` if the revocation comes first.
    pub async fn run_until_revoked<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        self.token.run_until_cancelled(future).await.filter(|_| !self.is_revoked())
    }

    pub fn bind_stream(&self, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        Box::new(self.wrap_stream(stream))
    }

    pub fn wrap_stream<S>(&self, stream: S) -> RevocableStream<S> {
        // With a child token, the streams share no lock.
        let revoked = Box::pin(self.token.child_token().cancelled_owned());
        RevocableStream { stream, revocation: self.clone(), revoked, registered_waker: None }
    }
}

/// After the revocation, a waiting read and every later read or write fail.
pub(crate) struct RevocableStream<S> {
    stream: S,
    revocation: Revocation,
    revoked: Pin<Box<WaitForCancellationFutureOwned>>,
    /// The waker that `revoked` has. Polling that again would take two locks for each message.
    registered_waker: Option<Waker>,
}

fn create_revocation_error() -> io::Error {
    io::Error::new(
        io::ErrorKind::ConnectionAborted,
        "this node's credentials or its route to the server changed",
    )
}

impl<S: Unpin> RevocableStream<S> {
    fn get_stream(&mut self) -> io::Result<Pin<&mut S>> {
        if self.revocation.is_revoked() {
            return Err(create_revocation_error());
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl ByteStream for RevocableStream<Box<dyn ByteStream>> {
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.stream.move_to_current_runtime()
    }
}

/// The client's end of a tunnel.
impl ByteStream for RevocableStream<Box<TlsStream>> {}

impl<S: AsyncRead + Unpin> AsyncRead for RevocableStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        match self.get_stream()?.poll_read(context, buffer) {
            Poll::Pending
                if !self.registered_waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) =>
            {
                self.registered_waker = Some(context.waker().clone());
                self.revoked.poll_unpin(context).map(|()| Err(create_revocation_error()))
            }
            result => result,
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for RevocableStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffers: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
