//! Cluster versions, and the serde gates for what a version adds. `docs/internals/versions.md` is the guide.
//!
//! postcard has no field tags, so a value is encoded and decoded *at a version*. At an earlier version a gated field takes no
//! bytes and a gated variant does not exist. Content that a version cannot represent fails to encode, and is never dropped.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Names the stored formats, commands and messages that a cluster may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(pub u8);

thread_local! {
    static ENCODING_VERSION: Cell<Version> = const { Cell::new(Version::FIRST_GATED) };
}

impl Version {
    /// The first version whose nodes work together with those of the next. Every node starts at it.
    pub const FIRST_GATED: Self = Self(4);
    /// The leader publishes the servers' addresses.
    pub const PUBLISHED_ADDRESSES: Self = Self(5);
    /// Commits carry usage deltas, and inodes have project ids.
    pub const USAGE: Self = Self(5);
    /// Clients may append to intent logs.
    pub const INTENT_LOG: Self = Self(5);
    /// Mounts report their load, and the status lists silent clients.
    pub const LOAD_REPORTS: Self = Self(5);
    /// Stores return masked leaves, and a leaf delta may remove its leaf's first item.
    pub const MASKED_LEAVES: Self = Self(5);
    /// The file system may have snapshots.
    pub const SNAPSHOTS: Self = Self(5);
    /// A server passes on only the addresses that its own file has, and a new generation overrides those of the stores.
    pub const CONFIRMED_ADDRESSES: Self = Self(6);
    /// An administrator may confirm the disks of restarted stores for a seal.
    pub const CONFIRMED_DISKS: Self = Self(6);
    /// The status lists the pairs of stores that commits depend on.
    pub const CRITICAL_STORE_PAIRS: Self = Self(6);
    /// A discard makes the retained blocks that files reference current again.
    pub const BLOCK_REVIVAL: Self = Self(6);
    /// The commit barrier of a scan names the fenced clients too.
    pub const SCAN_BARRIER: Self = Self(6);
    /// What a fenced client's process keeps is replicated, and the leader decides at its return whether it may replay.
    pub const FENCED_HOLDINGS: Self = Self(6);
    /// The usage table has every owner with a limit, also after it has overflowed.
    pub const LIMITED_OWNERS: Self = Self(6);
    /// A reset of the usage table keeps the entries of the ids with a limit.
    pub const USAGE_ESTIMATES: Self = Self(6);
    /// A client may take a writeback lock instead of committing its mapped pages before an unlock.
    pub const WRITEBACK_LOCKS: Self = Self(6);
    /// The list of snapshots tells which ones have lost blocks.
    pub const SNAPSHOT_DAMAGE: Self = Self(6);
    /// A lock request tells how much space its client has for popular siblings.
    pub const POPULAR_SIBLINGS: Self = Self(6);
    /// Early releases wait for the witnesses.
    pub const WITNESSED_RELEASES: Self = Self(6);
    /// A store tells whether a block that it lacks may be in pages that were unreadable at its start.
    pub const BLOCK_PROBES: Self = Self(6);
    /// The stores record the witnesses with each position, and a rollback needs most of those.
    pub const RECORDED_WITNESSES: Self = Self(6);
    /// The newest version that this build supports.
    pub const LATEST: Self = Self(6);

    /// Runs `codec`, whose gates then apply this version. Outside such a call they apply [`Self::FIRST_GATED`].
    pub fn run_codec<T>(self, codec: impl FnOnce() -> T) -> T {
        let _previous =
            scopeguard::guard(ENCODING_VERSION.replace(self), |version| ENCODING_VERSION.set(version));
        codec()
    }

    /// Fails if a node that supports the versions up to `max_version` cannot use `subject`, which is of this version.
    pub fn check_supported(self, max_version: Self, subject: &str) -> Result<(), String> {
        if self > max_version {
            return Err(format!(
                "{subject} has an unsupported format version (maximum={max_version}, actual={self}); install a newer release"
            ));
        }
        Ok(())
    }

    /// Returns the first byte of the tree nodes that are written at this version.
    pub fn get_node_format(self) -> u8 {
        crate::BLOCK_FORMAT_VERSION
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::FIRST_GATED
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// JSON has field names and is only printed, so it has every field and variant.
fn is_gate_open(version: u8, is_human_readable: bool) -> bool {
    is_human_readable || ENCODING_VERSION.get() >= Version(version)
}

fn describe_closed_gate<T>(version: u8) -> String {
    format!(
        "the value needs a later cluster version (type={}, required_version={version}, version={})",
        std::any::type_name::<T>(),
        ENCODING_VERSION.get()
    )
}

/// `#[serde(with = "FieldSince::<5>")]` gates a new field. Before that version it decodes as, and must equal, its default.
pub struct FieldSince<const VERSION: u8>;

impl<const VERSION: u8> FieldSince<VERSION> {
    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if !is_gate_open(VERSION, serializer.is_human_readable()) && *value == T::default() {
            return serializer.serialize_unit();
        }
        VariantSince::<VERSION>::serialize(value, serializer)
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match is_gate_open(VERSION, deserializer.is_human_readable()) {
            true => T::deserialize(deserializer),
            false => <()>::deserialize(deserializer).map(|()| T::default()),
        }
    }
}

/// `#[serde(with = "VariantSince::<5>")]` gates a new variant with one field. Before that version it neither encodes nor decodes.
pub struct VariantSince<const VERSION: u8>;

impl<const VERSION: u8> VariantSince<VERSION> {
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        match is_gate_open(VERSION, serializer.is_human_readable()) {
            true => value.serialize(serializer),
            // A caller may retry an error, which would hide the missing test of the version.
            false if cfg!(debug_assertions) => panic!("{}", describe_closed_gate::<T>(VERSION)),
            false => Err(ser::Error::custom(describe_closed_gate::<T>(VERSION))),
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match is_gate_open(VERSION, deserializer.is_human_readable()) {
            true => T::deserialize(deserializer),
            false => Err(de::Error::custom(describe_closed_gate::<T>(VERSION))),
        }
    }
}

/// Encodes as `version`, and then `value` at that version.
#[derive(Debug, PartialEq)]
pub struct Versioned<T> {
    pub version: Version,
    pub value: T,
}

impl<T: Serialize> Serialize for Versioned<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.version.run_codec(|| (self.version, &self.value).serialize(serializer))
    }
}

/// Decodes as a version, and applies it to the rest of the enclosing [`Versioned`].
struct VersionTag(Version);

impl<'de> Deserialize<'de> for VersionTag {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let version = Version::deserialize(deserializer)?;
        version.check_supported(Version::LATEST, "the value").map_err(de::Error::custom)?;
        ENCODING_VERSION.set(version);
        Ok(Self(version))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Versioned<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (VersionTag(version), value) =
            Version::FIRST_GATED.run_codec(|| Deserialize::deserialize(deserializer))?;
        Ok(Self { version, value })
    }
}
