//! The replicated state as format version 3 stored it. The rules of `version_1.rs` apply.

use serde::Deserialize;

#[derive(Deserialize)]
pub struct ClusterState {
    version_2: super::version_2::ClusterState,
    needs_discard_fence: bool,
}

impl From<ClusterState> for super::ClusterState {
    fn from(state: ClusterState) -> Self {
        Self { needs_discard_fence: state.needs_discard_fence, ..state.version_2.into() }
    }
}
