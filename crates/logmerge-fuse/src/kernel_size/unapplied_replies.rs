//! Waits for the replies that a raise or a refresh must not overtake. The kernel applies a reply when its caller next runs.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use fuser::RequestId;
use logmerge_fs::InodeNumber;

use super::table::{ReplyEffect, SizeTable, UnappliedReply};
use super::{IDLE_PERIODS_PER_LEASE, KernelSizes, SHORT_WAITS_PER_LEASE};
use crate::dispatch::Context;
use crate::linux::notifications::POLL_INTERVAL;
use crate::linux::process::ProgressProbe;

pub(super) const LONG_WAITS_PER_LEASE: u32 = 8;
/// The most that one poll counts toward a timeout. During a longer one, this process may have been stopped.
const MAX_POLL_DURATION: Duration = Duration::from_millis(10);

impl KernelSizes {
    fn get_reply_timeout(&self, effect: ReplyEffect) -> Duration {
        self.lease
            / match effect {
                ReplyEffect::Padding => SHORT_WAITS_PER_LEASE,
                ReplyEffect::SizeRead => IDLE_PERIODS_PER_LEASE,
                _ => LONG_WAITS_PER_LEASE,
            }
    }

    pub(super) fn add_unapplied_reply(
        &self,
        table: &mut SizeTable,
        context: &Context,
        inode: InodeNumber,
        effect: ReplyEffect,
    ) {
        self.has_unsent_replies.store(true, Ordering::Relaxed);
        let deadline = Instant::now() + self.get_reply_timeout(effect);
        let reply =
            UnappliedReply { inode, deadline, request_id: context.request_id, is_sent: false, effect };
        table.add_unapplied_reply(context.thread_id(), reply);
    }

    /// Called for a request that its thread waits for. That wait may depend on a refresh, on this node or another.
    pub fn confirm_reply(&self, thread_id: u32) {
        self.lock_table().record_request(thread_id);
    }

    /// Called for a request whose sender holds the kernel's lock of `inode`. Earlier holders may now be waiting for it.
    pub fn confirm_locked_replies(&self, inode: InodeNumber) {
        self.lock_table().unapplied_replies.retain(|_, reply| {
            reply.inode != inode || !matches!(reply.effect, ReplyEffect::Assignment | ReplyEffect::Extension)
        });
    }

    /// Called after each reply is written, by when the thread may have sent its next request.
    pub fn record_sent_reply(&self, thread_id: u32, request_id: RequestId) {
        self.caller_retentions.record_sent_reply(request_id);
        if !self.has_unsent_replies.load(Ordering::Relaxed) {
            return;
        }
        let replies = &mut self.lock_table().unapplied_replies;
        if let Some(reply) = replies.get_mut(&thread_id).filter(|reply| reply.request_id == request_id) {
            if reply.is_unsent_assignment() {
                reply.deadline = Instant::now() + self.get_reply_timeout(reply.effect);
            }
            reply.is_sent = true;
        }
        self.has_unsent_replies.store(replies.values().any(|reply| !reply.is_sent), Ordering::Relaxed);
    }

    /// Waits for the replies that assign a size or pad a page.
    pub async fn wait_for_unapplied_replies(&self, inode: InodeNumber) {
        self.wait_for_replies(|reply| {
            reply.inode == inode && !matches!(reply.effect, ReplyEffect::Extension | ReplyEffect::SizeRead)
        })
        .await;
    }

    pub(super) async fn wait_for_replies(&self, predicate: impl Fn(&UnappliedReply) -> bool) {
        let requests = Vec::from_iter(
            self.lock_table()
                .unapplied_replies
                .iter()
                .filter(|(_, reply)| predicate(reply))
                .map(|(thread_id, reply)| (*thread_id, reply.request_id)),
        );
        for (thread_id, request_id) in requests {
            self.wait_for_reply(thread_id, request_id).await;
        }
    }

    async fn wait_for_reply(&self, thread_id: u32, request_id: RequestId) {
        let get_reply = |table: &SizeTable| {
            table.unapplied_replies.get(&thread_id).copied().filter(|reply| {
                reply.request_id == request_id
                    && (reply.is_unsent_assignment() || Instant::now() < reply.deadline)
            })
        };
        let get_unsent_effect =
            || get_reply(&self.lock_table()).filter(|reply| !reply.is_sent).map(|reply| reply.effect);
        let mut waited_duration = Duration::ZERO;
        while let Some(effect) = get_unsent_effect() {
            if waited_duration >= self.get_reply_timeout(effect) {
                return;
            }
            let start_time = Instant::now();
            tokio::time::sleep(POLL_INTERVAL).await;
            waited_duration += start_time.elapsed().min(MAX_POLL_DURATION);
        }
        let is_unapplied = |table: &SizeTable| get_reply(table).is_some_and(|reply| reply.is_sent);
        ProgressProbe::new(thread_id).wait_while(POLL_INTERVAL, || is_unapplied(&self.lock_table())).await;
        let mut table = self.lock_table();
        if is_unapplied(&table) {
            table.unapplied_replies.remove(&thread_id);
        }
    }
}
