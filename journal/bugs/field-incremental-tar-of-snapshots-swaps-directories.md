# Incremental archives of snapshots restored two directories with each other's files

A tester (a model) found it with `field/incremental-tar-of-snapshots-swaps-directories`.

**Cause.** Each snapshot mount numbered inode groups from 1 in the order of their first use, and the next mount gets the same device number. `tar` took the exchanged numbers for renames.

**Rejected on paper.** A snapshot id, a group and an index do not fit in 64 bits. A 48-bit hash of the first two is stable, but two snapshots of a million groups share a number with a probability of 0.4%.

**Fix.** The numbers of a mount start at a random one of 2^36. Two mounts of a million groups overlap with a probability of 0.003%, and inode numbers stay below 2^53.

**Test.** The script.

**Cost.** A 32-bit program without large file support gets `EOVERFLOW` from `stat` in a snapshot.

The tester's script retried until both mounts had one device number, which is host-wide. Beside other tests its set-up failed in 3 of 10 runs. It now writes the second mount's number into `tar`'s state file.
That passed 10 of 10 concurrent runs, and failed 3 of 3 at 978bb0fa with the swapped samples.
