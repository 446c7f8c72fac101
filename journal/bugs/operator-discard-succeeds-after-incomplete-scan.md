# A discard succeeded although its last scan had read nothing

A tester (a model) found it with `operator/discard-succeeds-after-incomplete-scan`. The stores were down during the scan, the command exited with 0, and a sparse file that was restored had old bytes.

**Cause.** `repair_files` took the files that the check had reported, and ignored its unreadable nodes. `find_lost_metadata` likewise printed `no metadata is lost` without having read below such a node.
`fsck` reported the inodes and chunks in such a node as `MissingInode` and `ContentLength`.

**Fix.** Both steps fail and ask for a repetition, and `fsck` omits those two kinds after an `UnreadableNode`.

**Tests.** The script, and the lost leaf in `fsck/tests/corruption.rs`, which no longer accepts `MissingInode`. The change of `find_lost_metadata` has no test. **Cost.** None.
