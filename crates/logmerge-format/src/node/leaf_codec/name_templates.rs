//! Names that repeat within a leaf, apart from one number.
//!
//! A pipeline creates the same files in the same order in each task directory. So an earlier entry of the leaf
//! usually gives both a name, except for its sample number, and the distance from the directory's inode to the file's.

use std::ops::{Range, RangeInclusive};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::node::column::DecodeResult;

/// Bounds the encoder's linear search. An index fits in a byte.
const MAX_TEMPLATE_COUNT: usize = 128;
/// A shorter number, such as a lane, distinguishes the files of one directory. A longer one may exceed a `u64`.
const DIGIT_COUNTS: RangeInclusive<usize> = 4..=19;

/// A name, and its first run of [`DIGIT_COUNTS`] decimal digits.
pub(super) struct ParsedName<'a> {
    bytes: &'a [u8],
    digit_indexes: Range<usize>,
    pub number: Option<u64>,
}

impl<'a> ParsedName<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let mut end = 0;
        while let Some(offset) = bytes[end..].iter().position(u8::is_ascii_digit) {
            let start = end + offset;
            end = start + bytes[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
            if DIGIT_COUNTS.contains(&(end - start)) {
                let number =
                    bytes[start..end].iter().fold(0, |sum, digit| sum * 10 + u64::from(digit - b'0'));
                return Self { bytes, digit_indexes: start..end, number: Some(number) };
            }
        }
        Self { bytes, digit_indexes: 0..0, number: None }
    }

    fn compute_hash(&self) -> u32 {
        let Range { start, end } = self.digit_indexes;
        xxh3_64_with_seed(&self.bytes[end..], xxh3_64_with_seed(&self.bytes[..start], end as u64)) as u32
    }
}

struct Template {
    /// Indexes into [`NameTemplates::names`].
    name_indexes: Range<usize>,
    /// Indexes into the name.
    digit_indexes: Range<usize>,
    inode_offset: u64,
}

/// The first [`MAX_TEMPLATE_COUNT`] names that a leaf stores as text.
#[derive(Default)]
pub(super) struct NameTemplates {
    names: Vec<u8>,
    templates: Vec<Template>,
    /// Of each template, without its digits. Only the encoder computes them.
    hashes: Vec<u32>,
    /// The number in `digits`, and its digit count. The names of one directory often share it.
    formatted_number: (u64, usize),
    digits: [u8; *DIGIT_COUNTS.end()],
}

impl NameTemplates {
    pub fn clear(&mut self) {
        self.names.clear();
        self.templates.clear();
        self.hashes.clear();
    }

    /// `inode_offset` is the entry's inode number minus its directory's.
    pub fn add_template(&mut self, name: &ParsedName<'_>, inode_offset: u64) {
        if self.templates.len() < MAX_TEMPLATE_COUNT {
            let name_indexes = self.names.len()..self.names.len() + name.bytes.len();
            self.names.extend_from_slice(name.bytes);
            self.templates.push(Template {
                name_indexes,
                digit_indexes: name.digit_indexes.clone(),
                inode_offset,
            });
        }
    }

    pub fn add_searchable_template(&mut self, name: &ParsedName<'_>, inode_offset: u64) {
        self.add_template(name, inode_offset);
        self.hashes.resize_with(self.templates.len(), || name.compute_hash());
    }

    /// Returns the index of a searchable template that equals `name` apart from its number.
    pub fn find_template(&self, name: &ParsedName<'_>) -> Option<u8> {
        let hash = name.compute_hash();
        let index = self.hashes.iter().position(|&other| other == hash).filter(|&index| {
            let Template { name_indexes, digit_indexes, .. } = &self.templates[index];
            let bytes = &self.names[name_indexes.clone()];
            *digit_indexes == name.digit_indexes
                && bytes[..digit_indexes.start] == name.bytes[..digit_indexes.start]
                && bytes[digit_indexes.end..] == name.bytes[digit_indexes.end..]
        });
        index.map(|index| index as u8)
    }

    /// The `inode_offset` of the last entry that used the template.
    pub fn select_inode_offset(&mut self, index: u8) -> &mut u64 {
        &mut self.templates[usize::from(index)].inode_offset
    }

    /// Appends the template's name to `output`. Calls `read_number` only if the name has a number.
    #[inline(always)]
    pub fn push_name(
        &mut self,
        index: u8,
        output: &mut Vec<u8>,
        read_number: impl FnOnce() -> u64,
    ) -> DecodeResult<()> {
        let template = self.templates.get(usize::from(index)).ok_or("unknown name template")?;
        let offset = output.len();
        output.extend_from_slice(&self.names[template.name_indexes.clone()]);
        if !template.digit_indexes.is_empty() {
            let (mut number, digits) = (read_number(), &mut self.digits[..template.digit_indexes.len()]);
            if std::mem::replace(&mut self.formatted_number, (number, digits.len())) != (number, digits.len())
            {
                for digit in digits.iter_mut().rev() {
                    (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
                }
            }
            output[offset..][template.digit_indexes.clone()].copy_from_slice(digits);
        }
        Ok(())
    }
}
