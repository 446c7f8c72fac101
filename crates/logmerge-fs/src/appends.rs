//! Appends to a file that many clients are appending to. Passing its lock around would cost a commit for each append, so
//! they are forwarded to one client, the **delegate**, whose commit covers many.
//!
//! 1. The sender first commits its earlier operations, so they are not lost while the append survives.
//! 2. Whoever applies the append writes its receipt in the same operation, unless that receipt exists. So the sender may
//!    repeat it, to any delegate or by itself, until it has a result.
//! 3. The delegate replies after its commit, so its failure loses no completed append (P6).
//! 4. After a fence it refuses the appends that it had received. Their senders may have died, and the file been rewritten since.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use logmerge_client::{LockMode, Operation};
use logmerge_format::{AppendReceipt, ClientId, FixedValue, InodeNumber, InodeValue, Key};
use logmerge_rpc::messages::{AppendId, AppendOutcome, ForwardedAppend};
use logmerge_runtime::HashMap;

use crate::error::ensure;
use crate::file_system::Shared;
use crate::inode::Inode;
use crate::{File, Result};

/// A longer append is worth a commit of its own, and would load the server.
pub(crate) const MAX_FORWARDED_BYTES: usize = 16 << 10;

/// A receipt records only the last append of its sender, so a client forwards one at a time for each inode.
#[derive(Default)]
pub(crate) struct AppendMutexes(parking_lot::Mutex<HashMap<InodeNumber, Weak<tokio::sync::Mutex<()>>>>);

impl AppendMutexes {
    fn get_mutex(&self, inode: InodeNumber) -> Arc<tokio::sync::Mutex<()>> {
        let mut mutexes = self.0.lock();
        mutexes.retain(|_, mutex| mutex.strong_count() > 0);
        let mutex = mutexes.get(&inode).and_then(Weak::upgrade).unwrap_or_default();
        mutexes.insert(inode, Arc::downgrade(&mutex));
        mutex
    }
}

impl Inode {
    /// Returns the key that `sender` has or gets, and its receipt. Fails with `EUSERS` if it can get none.
    fn find_append_receipt(
        &self,
        operation: &mut Operation<'_>,
        sender: ClientId,
    ) -> Result<(Key, Option<AppendReceipt>)> {
        let (key, mut receipt) = (AppendReceipt::build_key(self.number, sender), None);
        if self.has_flag(InodeValue::HAS_APPEND_RECEIPTS) {
            receipt = operation
                .get(&key, LockMode::Exclusive)?
                .map(|value| AppendReceipt::decode(&value))
                .transpose()?;
        }
        ensure(receipt.is_none_or(|receipt| receipt.client_id == sender.0), libc::EUSERS)?;
        Ok((key, receipt))
    }

    /// Applies `append` unless it has a receipt, and returns its offset.
    fn append_once(&mut self, operation: &mut Operation<'_>, append: &ForwardedAppend) -> Result<u64> {
        let AppendId { sender, number, .. } = append.id;
        let (key, receipt) = self.find_append_receipt(operation, sender)?;
        let offset = match receipt.filter(|receipt| receipt.number >= number) {
            Some(receipt) => ensure(receipt.number == number, libc::ECANCELED).map(|()| receipt.offset)?,
            None => {
                let offset = self.value.size_bytes;
                self.write_contents(operation, offset, append.data.clone(), append.clear_setid)?;
                offset
            }
        };
        // Also for a repetition, so that the operation's transaction commits only with the append.
        operation.put(key, AppendReceipt { client_id: sender.0, number, offset }.encode())?;
        self.value.flags |= InodeValue::HAS_APPEND_RECEIPTS;
        Ok(offset)
    }

    pub fn delete_append_receipts(&self, operation: &mut Operation<'_>) -> Result<()> {
        if self.has_flag(InodeValue::HAS_APPEND_RECEIPTS) {
            let keys = AppendReceipt::build_key_range(self.number);
            for (key, _) in operation.scan(&keys, LockMode::Exclusive, AppendReceipt::SLOT_COUNT.into())? {
                operation.delete(key)?;
            }
        }
        Ok(())
    }
}

impl Shared {
    /// Returns the offset of `append` when it has committed.
    pub async fn commit_forwarded_append(
        &self,
        append: &ForwardedAppend,
        delegate_id: ClientId,
    ) -> Result<u64> {
        let apply_append = |operation: &mut Operation<'_>| -> Result<_> {
            ensure(operation.get_client_id() == Some(delegate_id), libc::ECANCELED)?;
            let mut inode = Inode::load(operation, append.id.inode, LockMode::Exclusive)?;
            inode.check_regular()?;
            ensure(!inode.has_flag(InodeValue::TRUNCATION_PENDING), libc::EBUSY)?;
            let offset = inode.append_once(operation, append)?;
            inode.store(operation)?;
            Ok((offset, operation.get_transaction()))
        };
        let (offset, transaction) = self.client.run(apply_append).await?;
        self.client.commit().await?;
        transaction.wait_for_commit().await?;
        Ok(offset)
    }
}

impl File {
    /// Returns the offset of `data`, or `None`, without an effect, if the file is not contended.
    pub(crate) async fn forward_append(&self, data: &Bytes, clear_setid: bool) -> Result<Option<u64>> {
        let Shared { client, append_mutexes, .. } = &*self.description.shared;
        let _guard = append_mutexes.get_mutex(self.inode()).lock_owned().await;
        let build_append =
            |data| Some(ForwardedAppend { id: client.allocate_append_id(self.inode())?, data, clear_setid });
        if client.has_uncommitted_changes() {
            let Some(query) = build_append(Bytes::new()) else { return Ok(None) };
            if client.send_append(&query).await? != Some(AppendOutcome::Contended)
                || client.commit().await.is_err()
            {
                return Ok(None);
            }
        }
        let Some(append) = build_append(data.clone()) else { return Ok(None) };
        self.check_usable()?;
        let mut outcome = client.send_append(&append).await?;
        if outcome == Some(AppendOutcome::NotForwarded) {
            return Ok(None);
        }
        while outcome.is_none() {
            outcome = client.send_append(&append).await?;
        }
        match outcome {
            Some(AppendOutcome::Committed { offset }) => Ok(Some(offset)),
            _ => match self.modify_inode(|operation, inode| inode.append_once(operation, &append)).await {
                // A key never changes its client, so no delegate has applied the append or will.
                Err(error) if error.errno() == libc::EUSERS => Ok(None),
                result => result.map(Some),
            },
        }
    }
}
