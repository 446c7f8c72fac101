//! The leader's metrics of quotas.

use std::cmp::Reverse;

use logmerge_rpc::messages::{QuotaAnswer, ServerQuotaMessage};
use logmerge_runtime::{Counter, LabeledGauges, Metrics};
use logmerge_state::ClusterState;

use super::get_used_amount;

/// Only this many of the fullest limits have a gauge.
const MAX_GAUGE_COUNT: usize = 100;

pub(super) struct QuotaMetrics {
    grants: Counter,
    refusals: Counter,
    revocations: Counter,
    used_percentages: LabeledGauges,
}

impl QuotaMetrics {
    pub fn register(metrics: &Metrics) -> Self {
        Self {
            grants: metrics.register_metric("quota_grants", "Grants of quota credit"),
            refusals: metrics.register_metric("quota_refusals", "Calls that failed with EDQUOT"),
            revocations: metrics.register_metric("quota_revocations", "Revocations of quota credit sent"),
            used_percentages: metrics
                .register_metric("quota_used_percent", "Usage relative to each of the 100 fullest limits"),
        }
    }

    pub fn count_message(&self, message: &ServerQuotaMessage) {
        match message {
            ServerQuotaMessage::CreditAnswered { answer: QuotaAnswer::Granted(_), .. } => self.grants.inc(),
            ServerQuotaMessage::CreditAnswered { answer: QuotaAnswer::Refused, .. } => self.refusals.inc(),
            ServerQuotaMessage::RevokeCredit { .. } => self.revocations.inc(),
            _ => return,
        };
    }

    pub fn update_gauges(&self, state: &ClusterState) {
        let mut percentages = Vec::new();
        for (&id, quota) in state.quotas.by_id() {
            let (used, limit) = (get_used_amount(state, id), quota.limit);
            for (resource, used, limit) in
                [("bytes", used.bytes, limit.bytes), ("inodes", used.inodes, limit.inodes)]
            {
                if limit != u64::MAX {
                    let percent = (u128::from(used) * 100).checked_div(limit.into()).unwrap_or(100);
                    percentages.push((Reverse(i64::try_from(percent).unwrap_or(i64::MAX)), id, resource));
                }
            }
        }
        percentages.sort_unstable();
        self.used_percentages.clear();
        for (Reverse(percent), id, resource) in percentages.into_iter().take(MAX_GAUGE_COUNT) {
            let labels = vec![("id", id.to_string()), ("resource", resource.into())];
            self.used_percentages.get_or_create(&labels).set(percent);
        }
    }
}

impl Drop for QuotaMetrics {
    /// A former leader reports no usage.
    fn drop(&mut self) {
        self.used_percentages.clear();
    }
}
