# One user exhausted a mount's memory and `/var/tmp`

A tester, a model, found it with `names/directory-streams-exhaust-mount`. 1,000 open directory streams took 1 GiB of the mount's memory. Repeated seeks in one stream took 1 GiB of `/var/tmp` in 6 s.

A stream logs its names so that an offset keeps its meaning. The memory limit was for each stream, the files had none, and a batch that differed from the log was appended at every read.

- The logs of a client now share one store, with quotas for each uid and for all. A stream's readahead counts as memory too.
- They share one temporary file. With a file for each stream, a memory limit would have let a user exhaust the mount's descriptors instead.
- A stream without capacity discards its earlier offsets, as it did for an unusable `/var/tmp`, and reads 64 names at a time. Outside the quotas it keeps up to 17 KiB.
- A repeated seek to one offset reuses the names that it has appended.

The script and the unit tests of `spill_log.rs` and `cursors.rs` show it.

The cost: once one user's open streams on a mount hold 272 MiB, about 8 million names of 24 bytes, a backward `seekdir` can fail with `EINVAL`. Sequential listing and `rewinddir` are unaffected.
