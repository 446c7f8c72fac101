//! The new value of one item, until its commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use logmerge_format::{Chunk, DataBlock, Extent, HybridTime, Item, Key, KeyKind, Sequence};
use logmerge_rpc::messages::{Credit, CreditKind};
use logmerge_runtime::Settings;

/// The most bytes that the item of a chunk with other extents holds. Every cold read of that chunk loads them.
const MAX_PARTIAL_INLINE_BYTES: usize = 512;

#[derive(Clone, Default)]
pub(crate) struct Change {
    /// `None` deletes the item. For a data key these are the chunk's contents, not an encoded [`Chunk`].
    pub value: Option<Bytes>,
    /// Replaces the contents in `value` if they are not one buffer.
    pub chunk: Option<Arc<Chunk>>,
    /// The sequence of a directory time item.
    pub ctime: Option<HybridTime>,
    pub uses_delete_credit: bool,
    /// An intent record of its transaction has the key, so a deletion needs a marker.
    pub has_recorded_key: bool,
    /// It deletes a name that only its own transaction has created, so the commit omits it. It keeps other clients from reading
    /// that name until it is durable, since a replay can repeat the creation without the deletion.
    pub is_cancelled_name: bool,
}

pub(crate) type Changes = BTreeMap<Key, Change>;

impl Change {
    pub fn for_chunk(chunk: Chunk) -> Self {
        match &chunk.extents[..] {
            [Extent::Inline(contents)] => Self { value: Some(contents.clone()), ..Self::default() },
            _ => Self { value: Some(Bytes::new()), chunk: Some(chunk.into()), ..Self::default() },
        }
    }

    /// The parts of a chunk that are in memory.
    fn iter_buffers(&self) -> impl Iterator<Item = &Bytes> {
        let extents = self.chunk.iter().flat_map(|chunk| &chunk.extents);
        self.value.iter().chain(extents.filter_map(|extent| match extent {
            Extent::Inline(contents) => Some(contents),
            _ => None,
        }))
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.iter_buffers().map(Bytes::len).sum()
    }

    /// Whether the commit stores the buffers as one data block, and not in the item.
    pub fn needs_block(&self, key: &Key, settings: &Settings) -> bool {
        let mut limit_bytes = settings.inline_data_limit.as_u64() as usize;
        if self.chunk.as_ref().is_some_and(|chunk| chunk.length_bytes() > limit_bytes) {
            limit_bytes = limit_bytes.min(MAX_PARTIAL_INLINE_BYTES);
        }
        key.kind() == Some(KeyKind::Data) && self.count_buffered_bytes() > limit_bytes
    }

    /// The data block that the commit writes for this change. May copy it.
    pub fn build_block_contents(&self, key: &Key, settings: &Settings) -> Option<Bytes> {
        match self.chunk {
            _ if !self.needs_block(key, settings) => None,
            None => self.value.clone(),
            Some(_) => {
                Some(Vec::from_iter(self.iter_buffers().map(|contents| &contents[..])).concat().into())
            }
        }
    }

    /// `sequence` is that of its commit or record. `block` is as in `encode_value`.
    pub fn build_item(&self, key: &Key, sequence: Sequence, block: Option<&DataBlock>) -> Item {
        Item {
            key: key.clone(),
            sequence: self.ctime.unwrap_or(sequence),
            value: self.encode_value(key, block),
        }
    }

    /// The item's value. `block` has the result of `build_block_contents`.
    pub fn encode_value(&self, key: &Key, block: Option<&DataBlock>) -> Option<Bytes> {
        let value = self.value.clone()?;
        if key.kind() != Some(KeyKind::Data) {
            return Some(value);
        }
        let chunk = self.chunk.as_deref().cloned().unwrap_or_else(|| value.into());
        let Some(block) = block else { return Some(chunk.encode()) };
        let (mut stored, mut offset) = (Chunk::default(), 0);
        for extent in chunk.extents {
            let Extent::Inline(contents) = extent else {
                stored.extents.push(extent);
                continue;
            };
            match stored.extents.last_mut() {
                Some(Extent::Block(last_block, range)) if last_block.reference == block.reference => {
                    range.end += contents.len()
                }
                _ => stored.extents.push(Extent::Block(block.clone(), offset..offset + contents.len())),
            }
            offset += contents.len();
        }
        assert_eq!(
            offset, block.reference.length_bytes as usize,
            "block does not belong to the change (key={key})"
        );
        Some(stored.encode())
    }

    pub fn compute_credit(&self, key: &Key, settings: &Settings) -> Credit {
        let buffered_bytes = self.count_buffered_bytes();
        let mut total_bytes = key.as_bytes().len() + size_of::<Sequence>() + buffered_bytes;
        if key.kind() == Some(KeyKind::Data) && self.value.is_some() {
            total_bytes += Chunk::compute_max_header_bytes(buffered_bytes);
            total_bytes += self.chunk.as_ref().map_or(0, |chunk| chunk.compute_list_bytes());
        }
        let mut credit = Credit::default();
        if self.uses_delete_credit {
            credit[CreditKind::Deletes as usize] = total_bytes as u64;
        } else {
            let block_bytes = if self.needs_block(key, settings) { buffered_bytes } else { 0 };
            credit[CreditKind::Data as usize] = block_bytes as u64;
            credit[CreditKind::Items as usize] = (total_bytes - block_bytes) as u64;
        }
        credit
    }
}
