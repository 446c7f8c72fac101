# A repeated `discard-lost-metadata` skipped its fence

A model found it by reading, and `operator/interrupted-discard-skips-fence` shows it. Merging finishes a discard whose command was interrupted. The repeated command then found no trace of it, and fenced nobody.
The mounts kept the discarded names, so [restored files could vanish](operator-restored-files-vanish-after-discard.md).

**Fix.** The replicated state has a flag, which is set before a discard and cleared after its fence. `status --json` shows it as `merge.needs_discard_fence`.

**Rejected.** A fence before the discard: a client's block cache survives it, and may hold the lost node.

**Test.** The script. **Cost.** One field in the snapshot, and one new Raft command.
