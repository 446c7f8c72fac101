# With two servers, replacing a disk needed a rollback

A tester (a model) found it with `faults/two-servers-cannot-replace-disk`.

**Cause.** A formation required a majority of the disks. It needs only enough to meet every quorum, which is half of an even number.

**Fix.** Half is enough if every server answers. With `--lost-servers` a majority is still required, since each half could be recovered. If the remaining disk is old, the
[witnesses](operator-young-disk-copy-undetected.md) notice. **Test.** The script. **Cost.** None.
