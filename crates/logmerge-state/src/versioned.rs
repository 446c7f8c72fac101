//! Encodes the state at its own version, so that a checkpoint describes itself, and an older build reads it until an upgrade
//! is finalized.

use logmerge_format::Versioned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ClusterState;

#[derive(Serialize)]
struct BorrowedFields<'a>(#[serde(serialize_with = "ClusterState::serialize")] &'a ClusterState);

#[derive(Deserialize)]
struct OwnedFields(#[serde(deserialize_with = "ClusterState::deserialize")] ClusterState);

impl Serialize for ClusterState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Versioned { version: self.version, value: BorrowedFields(self) }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ClusterState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Versioned { version, value: OwnedFields(state) } = Versioned::deserialize(deserializer)?;
        Ok(Self { version, ..state })
    }
}
