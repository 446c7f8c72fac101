# Punching holes filled the file system

Script: `storage/punch-hole-fills-reserves`. Found by a tester (a model).

**How it showed.** Holes in a sparse file of 18 MiB raised the used space through both reserves, and `fsync` hung.

**Cause.** A chunk is rewritten when most of its stored bytes are unused. The rewrite stored its zero extents as data, so 12 KiB became 128 KiB, on delete credit. A truncation did the same.

**Fix.** `rewrite_chunk` keeps zero extents. It joins short ones only if the chunk would otherwise have over 64 extents.

**Test.** The script.

**Cost.** A rewrite copies the chunk once more in memory. Not timed.
