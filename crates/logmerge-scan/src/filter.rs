//! The conditions on the files of a scan.

use std::ffi::{CStr, CString, NulError};
use std::ptr::null_mut;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicPtr, Ordering};

use logmerge_format::{MAX_NAME_BYTES, Timestamp};
use logmerge_fs::{Attributes, FileType};

/// The environment's locale, which defines characters and their case. Null if it is not installed.
static LOCALE: LazyLock<AtomicPtr<libc::c_void>> = LazyLock::new(|| {
    let categories = libc::LC_CTYPE_MASK | libc::LC_COLLATE_MASK;
    // SAFETY: the name is a C string, and a null base locale is allowed.
    AtomicPtr::new(unsafe { libc::newlocale(categories, c"".as_ptr(), null_mut()) })
});

/// A shell pattern. The C library matches it, as it does for `find -name`.
#[derive(Clone, Debug)]
pub struct NamePattern {
    pattern: CString,
    flags: libc::c_int,
}

impl NamePattern {
    pub fn new(pattern: &[u8]) -> Result<Self, NulError> {
        Ok(Self { pattern: CString::new(pattern)?, flags: 0 })
    }

    pub fn ignore_case(self) -> Self {
        Self { flags: libc::FNM_CASEFOLD, ..self }
    }

    fn matches_name(&self, name: &[u8]) -> bool {
        let mut buffer = [0; MAX_NAME_BYTES + 1];
        let length_bytes = name.len().min(MAX_NAME_BYTES);
        buffer[..length_bytes].copy_from_slice(&name[..length_bytes]);
        let name = CStr::from_bytes_until_nul(&buffer).expect("the last byte is zero");
        // SAFETY: both strings are terminated. `LOCALE` is never freed, and a null locale changes nothing.
        unsafe {
            let previous_locale = libc::uselocale(LOCALE.load(Ordering::Relaxed));
            let result = libc::fnmatch(self.pattern.as_ptr(), name.as_ptr(), self.flags);
            libc::uselocale(previous_locale);
            result == 0
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TimeField {
    #[default]
    Mtime,
    Ctime,
}

/// A file matches if it meets every condition. The default matches all files.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// Unless this is empty, the name must match one of the patterns.
    pub name_patterns: Vec<NamePattern>,
    /// Unless this is empty, the file must have one of the types.
    pub file_types: Vec<FileType>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    /// Inclusive bounds on `st_size`.
    pub min_size_bytes: Option<u64>,
    pub max_size_bytes: Option<u64>,
    pub time_field: TimeField,
    /// Exclusive bounds on `time_field`.
    pub after_time: Option<Timestamp>,
    pub before_time: Option<Timestamp>,
}

impl Filter {
    pub(crate) fn matches_entry(&self, name: &[u8], file_type: FileType) -> bool {
        (self.file_types.is_empty() || self.file_types.contains(&file_type))
            && (self.name_patterns.is_empty()
                || self.name_patterns.iter().any(|pattern| pattern.matches_name(name)))
    }

    pub(crate) fn needs_attributes(&self) -> bool {
        self.uid.or(self.gid).is_some()
            || self.min_size_bytes.or(self.max_size_bytes).is_some()
            || self.after_time.or(self.before_time).is_some()
    }

    pub(crate) fn matches_attributes(&self, attributes: &Attributes) -> bool {
        let time = match self.time_field {
            TimeField::Mtime => attributes.mtime,
            TimeField::Ctime => attributes.ctime,
        };
        self.uid.is_none_or(|uid| attributes.uid == uid)
            && self.gid.is_none_or(|gid| attributes.gid == gid)
            && self.min_size_bytes.is_none_or(|size_bytes| attributes.size_bytes >= size_bytes)
            && self.max_size_bytes.is_none_or(|size_bytes| attributes.size_bytes <= size_bytes)
            && self.after_time.is_none_or(|bound| time > bound)
            && self.before_time.is_none_or(|bound| time < bound)
    }
}
