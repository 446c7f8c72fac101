# A store refuses a capacity equal to the size of its `blocks` file

Open. The manual gives that size as the minimum, and `operator/capacity-of-block-file-is-refused` shows the refusal. It comes from [the fix of a hang](storage-shrunk-store-cannot-write.md).

No fix is possible for a file without free space: a delete has to write blocks before it frees any, and the store may not exceed its capacity.
