//! Frames: a little-endian `u32` length, then one postcard message of that length.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::RpcError;

/// The largest encoded message.
pub const MAX_FRAME_BYTES: usize = 256 << 20;
/// The largest buffer that an idle connection keeps for each purpose.
pub(crate) const IDLE_BUFFER_BYTES: usize = 1024;
const HEADER_BYTES: usize = size_of::<u32>();
/// The most that a header alone makes a reader allocate. It holds a data block.
const INITIAL_FRAME_BUFFER_BYTES: usize = 256 << 10;
/// Beyond its initial size, a buffer is at most this multiple of the bytes that have arrived.
const BUFFER_GROWTH_FACTOR: usize = 8;

/// Appends the frame of `message` to `buffer`. An error leaves `buffer` unchanged.
pub(crate) fn encode_frame(message: &impl Serialize, buffer: &mut Vec<u8>) -> Result<(), RpcError> {
    let header_offset = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    let length = postcard::serialize_with_flavor(message, &mut *buffer)
        .map_err(|error| RpcError::InvalidMessage(format!("encode message failed: {error}")))
        .and_then(|()| check_length(buffer.len() - header_offset - HEADER_BYTES, MAX_FRAME_BYTES))
        .inspect_err(|_| buffer.truncate(header_offset))?;
    buffer[header_offset..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(())
}

fn check_length(length_bytes: usize, limit_bytes: usize) -> Result<usize, RpcError> {
    if length_bytes > limit_bytes {
        return Err(RpcError::InvalidMessage(format!(
            "message is too large (length_bytes={length_bytes}, limit_bytes={limit_bytes})"
        )));
    }
    Ok(length_bytes)
}

/// Splits a byte stream into messages. Its buffer grows as bytes arrive and shrinks when it is empty.
pub(crate) struct FrameDecoder {
    buffer: Vec<u8>,
    /// The start of the first frame that is not yet decoded.
    offset: usize,
    limit_bytes: usize,
    read_count: u64,
}

impl FrameDecoder {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { buffer: Vec::new(), offset: 0, limit_bytes, read_count: 0 }
    }

    pub(crate) fn set_limit(&mut self, limit_bytes: usize) {
        self.limit_bytes = limit_bytes;
    }

    pub(crate) fn get_read_count(&self) -> u64 {
        self.read_count
    }

    /// Returns the size of the next frame with its header, or of the header if that is incomplete.
    fn get_frame_bytes(&self) -> Result<usize, RpcError> {
        let length = self.buffer[self.offset..].first_chunk().map_or(0, |header| u32::from_le_bytes(*header));
        Ok(HEADER_BYTES + check_length(length as usize, self.limit_bytes)?)
    }

    /// Returns the next message if all of it is buffered.
    pub(crate) fn decode_message<T: DeserializeOwned>(&mut self) -> Result<Option<T>, RpcError> {
        let frame_bytes = self.get_frame_bytes()?;
        let Some(payload) = self.buffer[self.offset..].get(HEADER_BYTES..frame_bytes) else {
            return Ok(None);
        };
        let message = postcard::from_bytes_exact(payload).map_err(|error| {
            RpcError::InvalidMessage(format!(
                "decode message failed: {error} (length_bytes={})",
                payload.len()
            ))
        })?;
        self.offset += frame_bytes;
        Ok(Some(message))
    }

    /// Cancel-safe.
    pub(crate) async fn read_message<T: DeserializeOwned>(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Result<T, RpcError> {
        self.read_message_with_progress(stream, || {}).await
    }

    /// Calls `report_progress` after each read that leaves a frame incomplete. Cancel-safe.
    pub(crate) async fn read_message_with_progress<T: DeserializeOwned>(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        mut report_progress: impl FnMut(),
    ) -> Result<T, RpcError> {
        let initial_read_count = self.read_count;
        loop {
            if let Some(message) = self.decode_message()? {
                return Ok(message);
            }
            self.resize_buffer()?;
            if self.read_count != initial_read_count {
                report_progress();
            }
            if stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
            self.read_count += 1;
        }
    }

    /// Makes space for more of an incomplete frame. The buffer of a large frame ends where the frame does, so
    /// that no part of the next frame has to be moved.
    fn resize_buffer(&mut self) -> Result<(), RpcError> {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        let received_bytes = self.buffer.len();
        let frame_capacity = self.get_frame_bytes()?.max(IDLE_BUFFER_BYTES);
        self.buffer.shrink_to(frame_capacity);
        if received_bytes == self.buffer.capacity() {
            let max_capacity = INITIAL_FRAME_BUFFER_BYTES.max(BUFFER_GROWTH_FACTOR * received_bytes);
            self.buffer.reserve_exact(frame_capacity.min(max_capacity) - received_bytes);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::executor::block_on;
    use logmerge_fuzz::fuzz_message;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::messages::{
        ClientHostMessage, ClientMessage, ServerError, ServerHostMessage, ServerMessage, ServerRequest,
        ServerResponse,
    };

    /// Returns the messages before the first error, that error, and the buffer's capacity at that point.
    fn decode_stream<T: DeserializeOwned>(mut stream: &[u8]) -> (Vec<T>, RpcError, usize) {
        let mut decoder = FrameDecoder::new(MAX_FRAME_BYTES);
        let mut messages = Vec::new();
        loop {
            match block_on(decoder.read_message(&mut stream)) {
                Ok(message) => messages.push(message),
                Err(error) => return (messages, error, decoder.buffer.capacity()),
            }
        }
    }

    fn add_header(length_bytes: usize, payload: &[u8]) -> Vec<u8> {
        [&(length_bytes as u32).to_le_bytes(), payload].concat()
    }

    /// Whatever decodes as a `T` must decode again after it is encoded.
    fn check_decoder<T: Serialize + DeserializeOwned>(stream: &[u8]) {
        let (messages, _, capacity) = decode_stream::<T>(stream);
        assert!(capacity <= INITIAL_FRAME_BUFFER_BYTES);
        let mut frames = Vec::new();
        messages.iter().for_each(|message| encode_frame(message, &mut frames).unwrap());
        assert_eq!(decode_stream::<T>(&frames).0.len(), messages.len());
    }

    #[test]
    fn mutated_messages_cause_no_panic_or_large_allocation() {
        fuzz_message::<ClientMessage>();
        fuzz_message::<ServerMessage>();
        fuzz_message::<ClientHostMessage>();
        fuzz_message::<ServerHostMessage>();
        fuzz_message::<ServerRequest>();
        fuzz_message::<crate::messages::SnapshotRequest>();
        fuzz_message::<crate::messages::SnapshotResponse>();
        fuzz_message::<Result<ServerResponse, ServerError>>();
    }

    #[test]
    fn oversized_frame_is_refused_without_allocation() {
        let (_, error, capacity) = decode_stream::<Bytes>(&add_header(MAX_FRAME_BYTES + 1, &[]));
        assert!(error.to_string().starts_with("message is too large (length_bytes=268435457"), "{error}");
        assert_eq!(capacity, IDLE_BUFFER_BYTES);
    }

    #[test]
    fn buffer_grows_only_as_bytes_arrive() {
        for (received_bytes, max_capacity) in [(0, 1 << 10), (2000, 256 << 10), (1 << 20, 2 << 20)] {
            let (_, _, capacity) =
                decode_stream::<Bytes>(&add_header(MAX_FRAME_BYTES, &vec![0; received_bytes]));
            assert!(capacity <= max_capacity, "received_bytes={received_bytes}, capacity={capacity}");
        }
    }

    proptest! {
        #[test]
        fn frames_of_any_length_decode_and_leave_a_small_buffer(
            lengths in vec(prop_oneof![0..8usize, 1000..1040usize, 0..600_000usize], 0..8),
        ) {
            let expected: Vec<_> = lengths.iter().map(|&length| Bytes::from(vec![length as u8; length])).collect();
            let mut stream = Vec::new();
            expected.iter().for_each(|message| encode_frame(message, &mut stream).unwrap());
            let (actual, _, capacity) = decode_stream::<Bytes>(&stream);
            prop_assert!(actual == expected);
            prop_assert_eq!(capacity, IDLE_BUFFER_BYTES);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// Small bytes are valid tags and lengths, so they reach nested fields.
        #[test]
        fn arbitrary_bytes_cause_no_panic(payload in vec(prop_oneof![6 => 0..2u8, 3 => 0..20u8, 1 => any::<u8>()], 0..96)) {
            for stream in [add_header(payload.len(), &payload), payload] {
                check_decoder::<ClientMessage>(&stream);
                check_decoder::<ServerMessage>(&stream);
                check_decoder::<ServerRequest>(&stream);
                check_decoder::<Result<ServerResponse, ServerError>>(&stream);
            }
        }
    }
}
