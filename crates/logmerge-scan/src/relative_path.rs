//! Paths below the top of a scan.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

const SEPARATOR: u8 = 0;

/// Each name follows a zero byte. So paths sort in the order of a depth-first walk that lists names in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RelativePath(Vec<u8>);

impl<'a> FromIterator<&'a [u8]> for RelativePath {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(names: I) -> Self {
        Self(names.into_iter().flat_map(|name| [&[SEPARATOR], name]).flatten().copied().collect())
    }
}

impl RelativePath {
    pub(crate) fn join(&self, name: &[u8]) -> Self {
        Self([&self.0[..], &[SEPARATOR], name].concat())
    }

    pub(crate) fn iter_names(&self) -> impl Iterator<Item = &[u8]> {
        self.0.split(|byte| *byte == SEPARATOR).skip(1)
    }

    /// Keeps the first `depth` names.
    pub(crate) fn truncate(&mut self, depth: usize) {
        let length_bytes = self.iter_names().take(depth).map(|name| 1 + name.len()).sum();
        self.0.truncate(length_bytes);
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.0.capacity()
    }

    /// Returns the path as `find TOP_PATH` prints it.
    pub fn to_path(&self, top_path: &Path) -> PathBuf {
        let top_bytes = top_path.as_os_str().as_bytes();
        let prefix = top_bytes.strip_suffix(b"/").filter(|_| !self.0.is_empty()).unwrap_or(top_bytes);
        let mut bytes = Vec::with_capacity(prefix.len() + self.0.len());
        bytes.extend_from_slice(prefix);
        bytes.extend(self.0.iter().map(|&byte| if byte == SEPARATOR { b'/' } else { byte }));
        OsString::from_vec(bytes).into()
    }
}
