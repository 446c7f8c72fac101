//! The errors at the limits of `docs/using/semantics.md`.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};

use rustix::io::Errno;

use super::{open_read_write, run_in_each_kernel_mode};

#[test]
fn names_and_appends_past_their_limits_fail_with_the_documented_errors() {
    run_in_each_kernel_mode("", |_, [local, remote, _]| {
        open_read_write(remote.join("file")).set_len(i64::MAX as u64).unwrap();
        let mut appender = File::options().append(true).open(local.join("file")).unwrap();
        assert_eq!(rustix::io::write(&appender, b"x"), Err(Errno::FBIG));
        // The kernel checks the file position before it calls the file system.
        appender.seek(SeekFrom::End(0)).unwrap();
        assert_eq!(rustix::io::write(&appender, b"x"), Err(Errno::INVAL));

        // The alias directory has a name of this length and padding.
        let path = local.join("@".repeat(256));
        for result in [fs::metadata(&path).map(drop), fs::create_dir(&path), fs::write(&path, "")] {
            assert_eq!(result.map_err(|error| Errno::from_io_error(&error)), Err(Some(Errno::NAMETOOLONG)));
        }
    });
}
