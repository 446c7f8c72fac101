//! Compression of a leaf's columns. Each thread reuses its zstd contexts; they have no effect on the output.

use std::borrow::Cow;
use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

use super::column::DecodeResult;

/// `journal/leaf-encoding.md` compares the levels.
const ZSTD_LEVEL: i32 = 1;

/// How long a node is expected to be stored, which decides what its compression may cost.
#[derive(Clone, Copy)]
pub enum NodeLifetime {
    UntilNextMerge,
    Unlimited,
}

impl NodeLifetime {
    fn get_min_input_bytes(self) -> usize {
        match self {
            // zstd builds its tables for each input, which takes longer than sending the few bytes that it saves.
            Self::UntilNextMerge => 1024,
            // Shorter inputs, such as the columns of a leaf of random inline data, cannot repay the zstd frame and tables.
            Self::Unlimited => 128,
        }
    }
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Returns a zstd frame that is shorter than `input`, or else `input`.
pub(super) fn compress_bytes(input: &[u8], lifetime: NodeLifetime) -> Cow<'_, [u8]> {
    if input.len() < lifetime.get_min_input_bytes() {
        return input.into();
    }
    let frame =
        COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(input)).expect("zstd accepts any input");
    if frame.len() < input.len() { frame.into() } else { input.into() }
}

/// Reverses [`compress_bytes`] for an input of `length_bytes`, which the caller has bounded.
pub(super) fn decompress_bytes(stored: &[u8], length_bytes: usize) -> DecodeResult<Cow<'_, [u8]>> {
    if stored.len() == length_bytes {
        return Ok(stored.into());
    }
    let mut output = Vec::with_capacity(length_bytes);
    match DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(stored, &mut output))
    {
        Ok(output_bytes) if output_bytes == length_bytes => Ok(output.into()),
        _ => Err("zstd frame does not decompress to the stated length"),
    }
}
