# An idle mount held 1.5 GiB for 28 MiB of data

A tester, a model, found it with `stress/truncated-writes-pin-buffers`, which writes 1 MiB to each of 1,500 files and truncates each to 20,000 bytes.

Each chunk was a slice of its write's buffer, and a remainder over 16 KiB stayed one. `dirty_limit` and the block cache counted the slice's length, not the buffer that it kept allocated.

Every extent in memory now owns exactly its bytes: a write copies each chunk, and a splice each remainder. Copying only remainders would have left a truncation to a whole chunk,
and copying only at the commit would have left `dirty_limit` exceeded.

The script is the test. Each written byte is copied once more, and a small overwrite of an uncommitted chunk copies up to 128 KiB. The throughput was not measured.
