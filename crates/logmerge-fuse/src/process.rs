//! What `/proc` says about the thread that sent a request. Read only on rare paths.

use logmerge_fs::Attributes;
use rustix::thread::CapabilitySet;

/// The contents of `/proc/TID/status`. Empty if the thread has exited or is in an unrelated PID namespace.
pub struct ThreadStatus(String);

impl ThreadStatus {
    pub fn read(thread_id: u32) -> Self {
        let bytes = std::fs::read(format!("/proc/{thread_id}/status")).unwrap_or_default();
        Self(String::from_utf8_lossy(&bytes).into_owned())
    }

    fn parse_field(&self, name: &str, radix: u32) -> impl Iterator<Item = u64> {
        let values = self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        values
            .unwrap_or_default()
            .split_whitespace()
            .filter_map(move |text| u64::from_str_radix(text, radix).ok())
    }

    fn has_mask_bits(&self, name: &str, bits: u64) -> bool {
        self.parse_field(name, 16).any(|mask| mask & bits != 0)
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.parse_field("Tgid", 10).next().map(|process_id| process_id as u32)
    }

    /// The kernel delivers every fatal signal that dumps no core as a pending `SIGKILL`.
    pub fn has_fatal_signal(&self) -> bool {
        self.has_mask_bits("SigPnd", 1 << (libc::SIGKILL - 1))
    }

    pub fn has_capability(&self, capability: CapabilitySet) -> bool {
        self.has_mask_bits("CapEff", capability.bits())
    }

    pub fn is_in_group(&self, gid: u32) -> bool {
        // The fourth value of `Gid` is the one that file systems use.
        self.parse_field("Gid", 10)
            .skip(3)
            .chain(self.parse_field("Groups", 10))
            .any(|id| id == u64::from(gid))
    }

    /// The permission check of `open`. `access` is a union of `R_OK` and `W_OK`.
    pub fn has_access(&self, uid: u32, attributes: &Attributes, access: u32) -> bool {
        let shift = match (uid == attributes.uid, self.is_in_group(attributes.gid)) {
            (true, _) => 6,
            (false, true) => 3,
            (false, false) => 0,
        };
        // A capability held in a user namespace does not apply to every file, so only root's counts.
        attributes.permissions >> shift & access == access
            || uid == 0 && self.has_capability(CapabilitySet::DAC_OVERRIDE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_maps_to_its_process() {
        let read_status = || ThreadStatus::read(rustix::thread::gettid().as_raw_pid() as u32);
        let status = std::thread::spawn(read_status).join().unwrap();
        assert_eq!(status.get_process_id(), Some(std::process::id()));
        assert!(!status.has_fatal_signal());
        assert_eq!(ThreadStatus::read(0).get_process_id(), None);
    }

    #[test]
    fn groups_include_supplementary_and_file_system_ids() {
        let status = ThreadStatus("Gid:\t1\t2\t3\t4\nGroups:\t20 30 \nSigPnd:\t0000000000000100\n".into());
        assert_eq!([1, 4, 20, 30, 40].map(|gid| status.is_in_group(gid)), [false, true, true, true, false]);
        assert!(status.has_fatal_signal());
    }
}
