//! Bit-packed columns of integers, such as time deltas, whose low bits are random and so gain nothing from zstd.
//!
//! All arithmetic is modulo 2^64. The encoder chooses the shorter of two codes for each column:
//!
//! - **Fixed width** suits uniform values. A value is `base + step * field`, so a constant column has no bits.
//! - **Variable width** tolerates outliers. The field is the zigzag difference from `base`, after an Elias gamma code
//!   of how many bits it has beyond `width`.

use super::column::{ColumnReader, ColumnWriter, DecodeResult, decode_zigzag, encode_zigzag};
use crate::MAX_BLOCK_BYTES;

/// A flag in a column's first byte, whose other bits are the width.
const VARIABLE_WIDTH: u8 = 128;
/// The variable width code could save too few bytes on a shorter column to repay the time that fitting it takes.
const MAX_UNCOMPARED_BITS: usize = 128;
/// What remains of an 8-byte load at any bit offset.
const PEEKED_BIT_COUNT: u32 = u64::BITS - 7;

fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

#[inline]
fn select_low_bits(bits: u64, bit_count: u32) -> u64 {
    bits & !u64::MAX.unbounded_shl(bit_count)
}

#[cold]
fn load_partial_chunk(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |bits, &byte| bits << 8 | u64::from(byte))
}

/// `values` is not empty.
pub(super) fn write_packed_column(values: &[u64], output: &mut Vec<u8>) {
    let fixed = Code::fit_fixed_width(values);
    let variable = (fixed.1 > MAX_UNCOMPARED_BITS).then(|| Code::fit_variable_width(values));
    let (Code { base, step, width }, bit_count) =
        variable.filter(|variable| variable.1 < fixed.1).unwrap_or(fixed);
    output.push(step.map_or(VARIABLE_WIDTH, |_| 0) | width as u8);
    output.write_delta(0, base);
    if let Some(step) = step {
        if width == 0 {
            return;
        }
        output.write_varint(step);
    }
    output.write_length(bit_count.div_ceil(8));
    let mut writer = BitWriter { output, pending_bits: 0, pending_count: 0 };
    let offsets = values.iter().map(|value| value.wrapping_sub(base));
    match step {
        Some(1) => offsets.for_each(|offset| writer.write_bits(offset, width)),
        Some(step) => offsets.for_each(|offset| writer.write_bits(offset / step, width)),
        None => offsets.for_each(|offset| writer.write_variable_field(encode_zigzag(offset), width)),
    }
    writer.flush_bits();
}

#[derive(Clone, Copy, Default)]
struct Code {
    base: u64,
    /// `None` for the variable width code.
    step: Option<u64>,
    width: u32,
}

/// Both functions take at least one value, and also return the bit count of all fields.
impl Code {
    fn fit_fixed_width(values: &[u64]) -> (Self, usize) {
        let (minimum, maximum) = values.iter().fold((i64::MAX, i64::MIN), |(minimum, maximum), &value| {
            (minimum.min(value as i64), maximum.max(value as i64))
        });
        // The greatest common divisor of the offsets. It cannot repay its own bytes in a column of two values.
        let mut step = u64::from(values.len() <= 2 || minimum == maximum);
        for value in values {
            if step == 1 {
                break;
            }
            let mut offset = value.wrapping_sub(minimum as u64);
            while offset != 0 {
                (step, offset) = (offset, step % offset);
            }
        }
        let width = count_bits(maximum.abs_diff(minimum) / step);
        (Self { base: minimum as u64, step: Some(step), width }, values.len() * width as usize)
    }

    fn fit_variable_width(values: &[u64]) -> (Self, usize) {
        const SAMPLE_COUNT: usize = 7;
        let mut samples: [i64; SAMPLE_COUNT] =
            std::array::from_fn(|index| values[(2 * index + 1) * values.len() / (2 * SAMPLE_COUNT)] as i64);
        samples.sort_unstable();
        let base = samples[SAMPLE_COUNT / 2] as u64;

        // The number of fields of each length in bits, and the set of lengths that occur.
        let (mut field_counts, mut length_set) = ([0u32; 65], 0u128);
        for value in values {
            let length = count_bits(encode_zigzag(value.wrapping_sub(base)));
            field_counts[length as usize] += 1;
            length_set |= 1 << length;
        }
        let lengths =
            std::iter::successors(Some(length_set), |set| Some(set & (set - 1)).filter(|&set| set != 0))
                .map(u128::trailing_zeros);
        let count_column_bits = |width: u32| {
            let count_field_bits = |length: u32| match length.saturating_sub(width) {
                0 => 1 + width,
                excess => 2 * (excess + 1).ilog2() + length,
            };
            lengths
                .clone()
                .map(|length| field_counts[length as usize] * count_field_bits(length))
                .sum::<u32>()
        };
        let (bit_count, width) = lengths
            .clone()
            .map(|width| (count_column_bits(width), width))
            .min()
            .expect("values is not empty");
        (Self { base, step: None, width }, bit_count as usize)
    }
}

/// Fills each byte from its lowest bit.
struct BitWriter<'a> {
    output: &'a mut Vec<u8>,
    pending_bits: u128,
    /// Less than 64.
    pending_count: u32,
}

impl BitWriter<'_> {
    /// Writes the low `bit_count` bits of `value`.
    #[inline]
    fn write_bits(&mut self, value: u64, bit_count: u32) {
        self.pending_bits |=
            u128::from(select_low_bits(value, bit_count)) << (self.pending_count % u64::BITS);
        self.pending_count += bit_count;
        if self.pending_count >= u64::BITS {
            self.output.extend_from_slice(&(self.pending_bits as u64).to_le_bytes());
            self.pending_bits >>= u64::BITS;
            self.pending_count -= u64::BITS;
        }
    }

    /// A field of more than `width` bits is written without its highest bit.
    #[inline]
    fn write_variable_field(&mut self, field: u64, width: u32) {
        let excess = count_bits(field).saturating_sub(width);
        let zero_count = (excess + 1).ilog2();
        self.write_bits(u64::from((excess + 1) << 1 | 1) << zero_count, 2 * zero_count + 1);
        self.write_bits(field, width + excess.saturating_sub(1));
    }

    fn flush_bits(self) {
        self.output
            .extend_from_slice(&self.pending_bits.to_le_bytes()[..self.pending_count.div_ceil(8) as usize]);
    }
}

/// Reads never fail. After a read of an invalid field or past the end, [`Self::check_consumed`] does.
#[derive(Clone, Copy, Default)]
pub(super) struct PackedColumnReader<'a> {
    code: Code,
    /// The fields and the rest of the block, so that nearly every read is one unaligned load.
    bytes: &'a [u8],
    length_bytes: usize,
    bit_offset: usize,
    has_invalid_field: bool,
}

impl<'a> PackedColumnReader<'a> {
    /// Advances `input` past the column.
    pub(super) fn read_column(input: &mut ColumnReader<'a>) -> DecodeResult<Self> {
        let byte = input.read_byte()?;
        let (is_fixed, width) = (byte & VARIABLE_WIDTH == 0, u32::from(byte & !VARIABLE_WIDTH));
        if width > u64::BITS {
            return Err("packed column is wider than 64 bits");
        }
        let base = input.read_delta(0)?;
        if is_fixed && width == 0 {
            return Ok(Self { code: Code { base, step: Some(0), width }, bytes: input.0, ..Self::default() });
        }
        let code = Code { base, step: is_fixed.then(|| input.read_varint()).transpose()?, width };
        let length_bytes = input.read_length(MAX_BLOCK_BYTES)?;
        let reader = Self { code, bytes: input.0, length_bytes, ..Self::default() };
        input.read_bytes(length_bytes).map(|_| reader)
    }

    /// Returns at least [`PEEKED_BIT_COUNT`] bits, with zeros past the end of the block.
    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        let unread = self.bytes.get(self.bit_offset / 8..).unwrap_or_default();
        let bits = match unread.first_chunk() {
            Some(chunk) => u64::from_le_bytes(*chunk),
            None => load_partial_chunk(unread),
        };
        bits >> (self.bit_offset % 8)
    }

    #[inline(always)]
    fn read_bits(&mut self, bit_count: u32) -> u64 {
        let (mut bits, end_offset) = (self.peek_bits(), self.bit_offset + bit_count as usize);
        if bit_count > PEEKED_BIT_COUNT {
            self.bit_offset += PEEKED_BIT_COUNT as usize;
            bits |= self.peek_bits() << PEEKED_BIT_COUNT;
        }
        self.bit_offset = end_offset;
        select_low_bits(bits, bit_count)
    }

    #[inline(always)]
    pub(super) fn read_value(&mut self) -> u64 {
        let Code { base, step, width } = self.code;
        if let Some(step) = step {
            return base.wrapping_add(self.read_bits(width).wrapping_mul(step));
        }
        // A valid gamma code starts with at most 6 zeros.
        let bits = self.peek_bits() as u32;
        let zero_count = (bits | 1 << 7).trailing_zeros();
        let excess = (1 << zero_count | bits >> (zero_count + 1) & ((1 << zero_count) - 1)) - 1;
        self.bit_offset += 2 * zero_count as usize + 1;
        self.has_invalid_field |= width + excess > u64::BITS;
        let bit_count = width + excess.saturating_sub(1);
        base.wrapping_add(decode_zigzag(
            u64::from(excess > 0).wrapping_shl(bit_count) | self.read_bits(bit_count),
        ))
    }

    pub(super) fn check_consumed(&self) -> DecodeResult<()> {
        if self.has_invalid_field || self.bit_offset.div_ceil(8) != self.length_bytes {
            return Err("packed column has an invalid field or does not have the stated length");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Returns the length of the column.
    fn check_round_trip(values: &[u64]) -> usize {
        let mut bytes = Vec::new();
        write_packed_column(values, &mut bytes);
        let mut input = ColumnReader(&bytes);
        let mut reader = PackedColumnReader::read_column(&mut input).unwrap();
        assert_eq!(values.iter().map(|_| reader.read_value()).collect::<Vec<_>>(), values);
        assert_eq!((input.check_consumed(), reader.check_consumed()), (Ok(()), Ok(())));
        bytes.len()
    }

    #[test]
    fn uniform_values_cost_their_width_and_an_outlier_adds_under_two_bits_to_each() {
        let random = &mut StdRng::seed_from_u64(0);
        for width in 0..=64 {
            let base: u64 = random.random();
            let mut values: Vec<_> =
                (0..800).map(|_| base.wrapping_add(select_low_bits(random.random(), width))).collect();
            // A range that wraps around as signed integers may need the variable width code.
            let max_width = width as usize + 2 * usize::from(width > 56);
            assert!(check_round_trip(&values) <= 100 * max_width + 14, "width={width}");
            values[3] ^= 1 << 63;
            assert!(check_round_trip(&values) <= 100 * (width as usize + 2) + 14, "width={width}");
        }
    }

    #[test]
    fn common_divisor_costs_no_bits() {
        let values: Vec<_> = (0..800).map(|index| 5 + index * 37 % 256 * 1_000_000_000).collect();
        assert!(check_round_trip(&values) <= 800 + 9);
    }

    #[test]
    fn read_past_the_end_and_field_of_over_64_bits_are_reported() {
        let overlong_field = [VARIABLE_WIDTH + 64, 0, 9, 0b010, 0, 0, 0, 0, 0, 0, 0, 0];
        for bytes in [&[9, 0, 1, 1, 0xff][..], &overlong_field] {
            let mut reader = PackedColumnReader::read_column(&mut ColumnReader(bytes)).unwrap();
            reader.read_value();
            assert!(reader.check_consumed().is_err(), "bytes={bytes:?}");
        }
    }
}
