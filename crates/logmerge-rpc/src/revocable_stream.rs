//! Ends the connections of credentials, or to a server address, that have been replaced.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use logmerge_runtime::ByteStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Once `is_revoked` is set, the next read or write fails.
pub(crate) struct RevocableStream {
    pub stream: Box<dyn ByteStream>,
    pub is_revoked: Arc<AtomicBool>,
}

impl RevocableStream {
    fn get_stream(&mut self) -> io::Result<Pin<&mut Box<dyn ByteStream>>> {
        if self.is_revoked.load(Ordering::Relaxed) {
            return Err(io::Error::new(
                io::ErrorKind::ConnectionAborted,
                "this node's credentials or the server's address were replaced",
            ));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl ByteStream for RevocableStream {
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.stream.move_to_current_runtime()
    }
}

impl AsyncRead for RevocableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for RevocableStream {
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
