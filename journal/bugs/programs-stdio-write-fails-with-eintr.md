# `fflush` failed with `EINTR` and dropped a line

Known as K37; a tester (a model) wrote `programs/stdio-write-fails-with-eintr`, which needs no race.

After another node had extended the file, a plain write had the offset of the kernel's old size. So had an `RWF_APPEND`, whose flag a WRITE omits. A mount that may not trace the caller
could not tell them apart, and failed both.

Assuming a plain write was rejected, since an append would then overwrite the other node's data. Instead, a mount without `CAP_SYS_PTRACE` makes the size unbounded at a release for
every writable descriptor without `O_APPEND`, as it did for `O_DIRECT`. Only an append then has that offset.

Tests: the script, and `write_after_a_remote_resize_matches_a_local_file_system_without_root`, which now allows no failure.

Cost: on such mounts, the hand-off of a write-only file needs a thread and a restoration. An append to it can see the unbounded size (K38).

**Still open:** an untraceable or `io_uring` write at the end of the file that overlaps the other node's resize. Its offset was read before the release, so it still fails with `EINTR`.
