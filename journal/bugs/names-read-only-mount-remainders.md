# A read-only mount's superblock stays `rw` after a remote exchange

Open, with no attempt. A tester (a model) found it, and `names/read-only-superblock-stays-writable` shows it. The mount's flag stays `ro`, and changes are refused.

**Cause** (inferred). [The exchange](names-read-only-exchange-has-temporary-name.md) makes the superblock writable for one call. `sb_prepare_remount_readonly` refuses to make it read-only again while an inode without links is in use.
