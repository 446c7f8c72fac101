//! Usage and limits, for `logmerge quota` and `df`.

use std::collections::BTreeSet;
use std::ops::Bound;

use logmerge_format::QuotaId;
use logmerge_rpc::messages::{QuotaAmount, QuotaStatus};
use logmerge_state::ClusterState;

const MAX_PAGE_ID_COUNT: usize = 4096;

pub(super) fn get_quota_status(state: &ClusterState, id: QuotaId) -> QuotaStatus {
    let project = match id {
        QuotaId::Project(project_id) => state.get_project(project_id),
        _ => None,
    };
    QuotaStatus {
        id,
        directory: project.map(|project| project.directory),
        used: state.get_usage(id).map(QuotaAmount::from),
        is_recounting: !state.is_usage_exact() || state.uncounted_owners().contains(&id),
        limit: state.quotas.get_limit(id),
    }
}

pub(super) fn list_quotas(state: &ClusterState, after_id: Option<QuotaId>) -> Vec<QuotaStatus> {
    let range = (after_id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
    let limited_ids = state.quotas.by_id().range(range).map(|(id, _)| *id).take(MAX_PAGE_ID_COUNT);
    let totals = state.get_usage_totals().into_iter();
    let used_ids = totals.flat_map(|totals| totals.iter_ids(range.0)).take(MAX_PAGE_ID_COUNT);
    let project_ids = state.iter_projects().map(|(project_id, _)| QuotaId::Project(project_id));
    let project_ids = project_ids.filter(|id| Some(*id) > after_id).take(MAX_PAGE_ID_COUNT);
    let ids = BTreeSet::from_iter(limited_ids.chain(used_ids).chain(project_ids));
    ids.into_iter().take(MAX_PAGE_ID_COUNT).map(|id| get_quota_status(state, id)).collect()
}
