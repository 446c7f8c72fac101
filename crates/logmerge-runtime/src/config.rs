//! The configuration file, `cluster.toml`. Every node of a cluster has the same one.

use std::fmt::{self, Debug, Display};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{ByteSize, Settings};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ConfigError(pub String);

/// Chosen at random by `format`. Written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterId(pub u64);

impl Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl From<ClusterId> for String {
    fn from(cluster_id: ClusterId) -> Self {
        cluster_id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = ConfigError;

    fn try_from(text: String) -> Result<Self, ConfigError> {
        match u64::from_str_radix(&text, 16) {
            Ok(value) if text.len() == 16 => Ok(Self(value)),
            _ => Err(ConfigError(format!("cluster_id must be 16 hexadecimal digits (cluster_id={text:?})"))),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub cluster_id: ClusterId,
    /// In the file, relative to the file's directory.
    pub credentials_directory: PathBuf,
    /// The `host:port` of each server, by server index.
    pub servers: Vec<String>,
    /// By store index.
    pub stores: Vec<StoreConfig>,
    #[serde(default)]
    pub settings: Settings,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// `host:port`.
    pub address: String,
    /// The most disk space that the store uses.
    pub capacity: ByteSize,
}

impl ClusterConfig {
    pub fn new(
        cluster_id: ClusterId,
        servers: Vec<String>,
        stores: Vec<StoreConfig>,
        settings: Settings,
    ) -> Self {
        Self { cluster_id, credentials_directory: "credentials".into(), servers, stores, settings }
    }

    /// Reads and validates the file `path`. Each of `overrides` is a setting, as `KEY=VALUE`.
    pub fn load(_path: &Path, _overrides: &[String]) -> Result<Self, ConfigError> {
        todo!()
    }
}
