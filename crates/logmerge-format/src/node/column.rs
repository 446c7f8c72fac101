//! Byte strings of varints, deltas and raw bytes.

/// The error is a constant, so that the decoder's inner loops stay small. `Node::decode` adds the context.
pub(super) type DecodeResult<T> = Result<T, &'static str>;

pub(super) trait ColumnWriter {
    /// Appends `value` as LEB128.
    fn write_varint(&mut self, value: u64);

    /// Appends two `digits` per byte, the first in the low bits. They must satisfy [`is_lowercase_hex`].
    fn write_hex_digits(&mut self, digits: &[u8]);

    fn write_length(&mut self, length: usize) {
        self.write_varint(length as u64);
    }

    /// Appends `value - base` modulo 2^64 as a zigzag varint.
    fn write_delta(&mut self, base: u64, value: u64) {
        let delta = value.wrapping_sub(base) as i64;
        self.write_varint((delta << 1 ^ delta >> 63) as u64);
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
        let parse_digit = |digit: u8| if digit <= b'9' { digit - b'0' } else { digit - b'a' + 10 };
        self.extend(
            digits.chunks(2).map(|pair| pair.iter().rfold(0, |byte, &digit| byte << 4 | parse_digit(digit))),
        );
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
        for (index, digit) in digits.iter_mut().enumerate() {
            *digit = b"0123456789abcdef"[usize::from(packed[index / 2] >> (index % 2 * 4) & 0xf)];
        }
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
        let zigzag = self.read_varint()?;
        Ok(base.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()))
    }

    pub(super) fn check_consumed(&self) -> DecodeResult<()> {
        if self.0.is_empty() { Ok(()) } else { Err("column has trailing bytes") }
    }
}

#[inline]
pub(super) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

pub(super) fn is_lowercase_hex(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}
