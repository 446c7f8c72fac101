//! A read buffer that exists only during a bulk transfer.
//!
//! rustls reads 4 KiB at a time. A `BufReader` would save those system calls, but would hold its buffer on each
//! of tens of thousands of idle connections.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use logmerge_runtime::ByteStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::io::poll_read_buf;

const READ_AHEAD_BYTES: usize = 128 << 10;

pub(crate) struct ReadAheadStream {
    stream: Box<dyn ByteStream>,
    /// Present from a read that fills the caller's buffer until the stream has no more data.
    buffer: Option<BytesMut>,
}

impl ReadAheadStream {
    pub(crate) fn new(stream: Box<dyn ByteStream>) -> Self {
        Self { stream, buffer: None }
    }
}

impl AsyncRead for ReadAheadStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let stream = Pin::new(&mut this.stream);
        let Some(buffer) = &mut this.buffer else {
            ready!(stream.poll_read(context, output))?;
            this.buffer = (output.remaining() == 0).then(BytesMut::new);
            return Poll::Ready(Ok(()));
        };
        if buffer.is_empty() {
            buffer.reserve(READ_AHEAD_BYTES);
            if poll_read_buf(stream, context, buffer)?.is_pending() {
                this.buffer = None;
                return Poll::Pending;
            }
        }
        let length = buffer.len().min(output.remaining());
        output.put_slice(&buffer[..length]);
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAheadStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
