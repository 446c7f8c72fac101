//! Byte strings of varints, deltas and raw bytes.

/// The error is a constant, so that the decoder's inner loops stay small. `Node::decode` adds the context.
pub(super) type DecodeResult<T> = Result<T, &'static str>;

pub(super) trait ColumnWriter {
    /// Appends `value` as LEB128.
    fn write_varint(&mut self, value: u64);

    /// Appends two `digits` per byte. They must satisfy [`is_lowercase_hex`].
    fn write_hex_digits(&mut self, digits: &[u8]);

    fn write_length(&mut self, length: usize) {
        self.write_varint(length as u64);
    }

    /// Appends `value - base` modulo 2^64 as a zigzag varint.
    fn write_delta(&mut self, base: u64, value: u64) {
        self.write_varint(encode_zigzag(value.wrapping_sub(base)));
    }
}

impl ColumnWriter for Vec<u8> {
    #[inline]
    fn write_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    fn write_hex_digits(&mut self, digits: &[u8]) {
        self.extend(digits.chunks(2).map(|pair| parse_hex_digits(pair) as u8));
    }
}

/// The unread part of a column.
#[derive(Clone, Copy, Default)]
pub(super) struct ColumnReader<'a>(pub(super) &'a [u8]);

impl<'a> ColumnReader<'a> {
    const TRUNCATED: &'static str = "column is truncated";

    #[inline]
    pub(super) fn read_byte(&mut self) -> DecodeResult<u8> {
        self.0.split_off_first().copied().ok_or(Self::TRUNCATED)
    }

    #[inline]
    pub(super) fn read_bytes(&mut self, length: usize) -> DecodeResult<&'a [u8]> {
        self.0.split_off(..length).ok_or(Self::TRUNCATED)
    }

    pub(super) fn read_hex_digits(&mut self, digits: &mut [u8]) -> DecodeResult<()> {
        let packed = self.read_bytes(digits.len().div_ceil(2))?;
        digits.chunks_mut(2).zip(packed).for_each(|(pair, &byte)| format_hex_digits(byte.into(), pair));
        Ok(())
    }

    pub(super) fn read_fixed_u64(&mut self) -> DecodeResult<u64> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(Self::TRUNCATED)?;
        self.0 = rest;
        Ok(u64::from_le_bytes(*bytes))
    }

    #[inline]
    pub(super) fn read_varint(&mut self) -> DecodeResult<u64> {
        let (mut value, mut shift) = (0, 0);
        while shift < u64::BITS {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
            shift += 7;
        }
        Err("varint is longer than 10 bytes")
    }

    #[inline]
    pub(super) fn read_length(&mut self, maximum: usize) -> DecodeResult<usize> {
        match self.read_varint()? {
            length if length <= maximum as u64 => Ok(length as usize),
            _ => Err("length exceeds its limit"),
        }
    }

    #[inline]
    pub(super) fn read_delta(&mut self, base: u64) -> DecodeResult<u64> {
        Ok(base.wrapping_add(decode_zigzag(self.read_varint()?)))
    }

    pub(super) fn check_consumed(&self) -> DecodeResult<()> {
        if self.0.is_empty() { Ok(()) } else { Err("column has trailing bytes") }
    }
}

#[inline]
pub(super) fn encode_zigzag(delta: u64) -> u64 {
    delta << 1 ^ (delta as i64 >> 63) as u64
}

#[inline]
pub(super) fn decode_zigzag(zigzag: u64) -> u64 {
    zigzag >> 1 ^ (zigzag & 1).wrapping_neg()
}

/// Takes at most 16 `digits`, which satisfy [`is_lowercase_hex`].
pub(super) fn parse_hex_digits(digits: &[u8]) -> u64 {
    digits.iter().fold(0, |number, &digit| number << 4 | u64::from((digit & 0xf) + 9 * (digit >> 6)))
}

/// The inverse of [`parse_hex_digits`].
pub(super) fn format_hex_digits(mut number: u64, digits: &mut [u8]) {
    for digit in digits.iter_mut().rev() {
        (*digit, number) = (b"0123456789abcdef"[number as usize & 0xf], number >> 4);
    }
}

#[inline]
pub(super) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

pub(super) fn is_lowercase_hex(byte: u8) -> bool {
    matches!(byte, b'0'..=b'9' | b'a'..=b'f')
}
