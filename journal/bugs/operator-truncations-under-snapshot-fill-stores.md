# Truncations on a full file system with a snapshot filled every store

Two testers (models) found it, with `operator/truncations-under-snapshot-fill-stores` and `limits/truncation-under-snapshot-fills-stores`. All commits then hung.

**Cause.** A truncation or hole punch that leaves most of a block unused rewrites the chunk, on delete credit, which is never refused. The snapshot keeps the old block.
A hole after a short inline extent was stored as data in the same way, without any snapshot. Two earlier fixes had each removed one such case.

**Rejected on paper.** Never rewriting would let a file of one byte keep 128 KiB, outside its quota. A floor for all delete credit would make `rm` fail after hole punches have reached it.

**Fix.** One rule in `splice_chunk`: delete credit pays for a chunk only if it has no new block, no more inline bytes, and extents of at most 1% of its blocks. Any other change takes ordinary credit.
If that is refused, the call keeps the old blocks and stores no zeros. Only a hole that would add extents beyond that bound fails with `ENOSPC`.

**Tests.** The first script, and `truncations_and_hole_punches_add_data_only_while_it_fits`.

**Cost.** On a full file system, a chunk that is only partly removed keeps its block, and such a call waits for a refusal once a minute.
