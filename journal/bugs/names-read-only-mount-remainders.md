# Two faults of read-only mounts

Open, with no script and no attempt. A tester (a model) saw both.

- `umount` right after the start of a read-only mount often fails with `EBUSY`. The cause is unknown.
- After [an exchange](names-read-only-exchange-has-temporary-name.md) while a remotely removed file is open, the superblock stays `rw` (2 of 2). The mount's flag stays `ro`, and changes are refused.
