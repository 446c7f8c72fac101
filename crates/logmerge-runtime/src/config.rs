//! The configuration file, `cluster.toml`. Every node of a cluster has the same one.

use std::fmt::{self, Debug, Display};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use logmerge_format::Version;
use serde::{Deserialize, Serialize};

use crate::{ByteSize, HashSet, Settings, parse_address};

const CREDENTIALS_DIRECTORY: &str = "credentials";
const MAX_SERVER_COUNT: usize = 9;
const MAX_STORE_COUNT: usize = 1024;
const MAX_FAILURE_DOMAIN_BYTES: usize = 255;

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
    /// Names the stores that can fail together, such as those of one rack. Defaults to the host.
    pub failure_domain: Option<String>,
}

impl StoreConfig {
    pub fn new(address: String, capacity: ByteSize) -> Self {
        Self { address, capacity, failure_domain: None }
    }

    /// Returns a table that can be appended to a configuration file.
    pub fn to_text(&self) -> String {
        let (address, capacity) = (toml_edit::Value::from(&self.address), format_exact_size(self.capacity));
        let mut text = format!("\n[[stores]]\naddress = {address}\ncapacity = \"{capacity}\"\n");
        text.extend(
            self.failure_domain
                .iter()
                .map(|name| format!("failure_domain = {}\n", toml_edit::Value::from(name))),
        );
        text
    }
}

impl ClusterConfig {
    pub fn new(
        cluster_id: ClusterId,
        servers: Vec<String>,
        stores: Vec<StoreConfig>,
        settings: Settings,
    ) -> Self {
        Self { cluster_id, credentials_directory: CREDENTIALS_DIRECTORY.into(), servers, stores, settings }
    }

    /// Reads and validates the file `path`. Each of `overrides` is a setting, as `KEY=VALUE`.
    pub fn load(path: &Path, overrides: &[String]) -> Result<Self, ConfigError> {
        let add_path = |error: &dyn Display| {
            ConfigError(format!("load configuration failed (path={}): {error}", path.display()))
        };
        let text = std::fs::read_to_string(path).map_err(|error| add_path(&error))?;
        let mut config = Self::parse(&text).map_err(|error| add_path(&error))?;
        if !overrides.is_empty() {
            config = Self::parse(&Self::override_settings(&text, overrides)?)?;
        }
        config.credentials_directory = path.with_file_name("").join(&config.credentials_directory);
        Ok(config)
    }

    /// Decodes and validates the text of a file.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let text = merge_versioned_settings(text).unwrap_or_else(|| text.to_owned());
        let config: Self = toml::from_str(&text).map_err(|error| {
            let line_start =
                error.span().map(|span| text[..span.start].rfind('\n').map_or(0, |offset| offset + 1));
            let key = line_start.and_then(|offset| text[offset..].lines().next()?.split_once('='));
            let example = key.and_then(|(key, _)| describe_setting(key.trim()));
            ConfigError(format!("{}{}", error.to_string().trim_end(), example.unwrap_or_default()))
        })?;
        config.validate()?;
        Ok(config)
    }

    /// Returns the text of a file with the default settings.
    pub fn create_text(cluster_id: ClusterId, servers: &[String], stores: &[StoreConfig]) -> String {
        let servers = toml_edit::Array::from_iter(servers);
        let mut text = format!(
            "cluster_id = \"{cluster_id}\"\ncredentials_directory = \"{CREDENTIALS_DIRECTORY}\"\nservers = {servers}\n"
        );
        text.extend(stores.iter().map(StoreConfig::to_text));
        text + "\n[settings]\n"
    }

    /// Returns `text` with each `KEY=VALUE` of `overrides` in its `[settings]` table, if the result is valid.
    pub fn override_settings(text: &str, overrides: &[String]) -> Result<String, ConfigError> {
        let mut document =
            text.parse::<toml_edit::DocumentMut>().map_err(|error| ConfigError(error.to_string()))?;
        let settings = (document.entry("settings").or_insert_with(toml_edit::table).as_table_like_mut())
            .ok_or_else(|| ConfigError("settings must be a table".into()))?;
        for assignment in overrides {
            let reject = |reason: &str| ConfigError(format!("invalid setting {assignment:?}: {reason}"));
            let (key, value) = assignment.split_once('=').ok_or_else(|| reject("expected KEY=VALUE"))?;
            // Sizes and durations are strings, and need no quotes here.
            let value = value.parse().unwrap_or_else(|_| toml_edit::Value::from(value));
            toml::from_str::<Settings>(&format!("{} = {value}", toml_edit::Key::new(key))).map_err(
                |error| reject(&format!("{}{}", error.message(), describe_setting(key).unwrap_or_default())),
            )?;
            settings.insert(key, value.into());
        }
        let text = document.to_string();
        Self::parse(&text)?;
        Ok(text)
    }

    fn validate(&self) -> Result<(), ConfigError> {
        check_range("the number of servers", self.servers.len(), 1..=MAX_SERVER_COUNT)?;
        check_range("the number of stores", self.stores.len(), 1..=MAX_STORE_COUNT)?;
        for store in &self.stores {
            check_range("store capacity", store.capacity, ByteSize::mib(16)..=ByteSize::pib(1))?;
            if let Some(name) = &store.failure_domain {
                check_range("the length of failure_domain", name.trim().len(), 1..=MAX_FAILURE_DOMAIN_BYTES)?;
            }
        }
        let mut addresses = HashSet::default();
        for address in self.servers.iter().chain(self.stores.iter().map(|store| &store.address)) {
            if !addresses.insert(parse_address(address)?) {
                return Err(ConfigError(format!("two nodes have the same address (address={address:?})")));
            }
        }
        self.settings.validate()
    }
}

/// Moves the keys of each `[settings.version_N]` to `[settings]`, unless that has them too or this build is older than `N`. So
/// one file serves a cluster of two releases, and each still refuses a misspelled key. Returns `None` without such a table.
fn merge_versioned_settings(text: &str) -> Option<String> {
    let mut document = text.parse::<toml_edit::DocumentMut>().ok()?;
    let settings = document.get_mut("settings")?.as_table_like_mut()?;
    let versioned_tables = Vec::from_iter(settings.iter().filter_map(|(name, table)| {
        let version = Version(name.strip_prefix("version_")?.parse().ok()?);
        Some((name.to_owned(), version, table.clone().into_table().ok()?))
    }));
    for (name, version, table) in &versioned_tables {
        settings.remove(name);
        for (key, value) in table.iter().filter(|_| *version <= Version::LATEST) {
            settings.entry(key).or_insert(value.clone());
        }
    }
    (!versioned_tables.is_empty()).then(|| document.to_string())
}

/// Returns the end of an error message, with a valid value of the setting `key`.
fn describe_setting(key: &str) -> Option<String> {
    let defaults = toml::Table::try_from(Settings::default()).ok()?;
    Some(format!("\nan example of a valid value: {key} = {}", defaults.get(key)?))
}

pub(crate) fn check_range<T: PartialOrd + Debug>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ConfigError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(ConfigError(format!(
        "{name} is out of range (value={value:?}, minimum={:?}, maximum={:?})",
        range.start(),
        range.end()
    )))
}

/// The `Display` of `ByteSize` rounds.
fn format_exact_size(ByteSize(bytes): ByteSize) -> String {
    const UNITS: [&str; 5] = ["B", "KiB", "MiB", "GiB", "TiB"];
    let unit_index = (bytes.trailing_zeros() as usize / 10).min(UNITS.len() - 1);
    format!("{}{}", bytes >> (10 * unit_index), UNITS[unit_index])
}
