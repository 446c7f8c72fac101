# `statx` without a basic field in its mask reports a size near 2^63

Script: `programs/statx-returns-unbounded-size`. A tester (a model) found it. It is open, and no fix was built.

The kernel sends no request for such a mask, but returns its cached attributes and marks the size as valid. Only keeping the true size would help, which was
rejected for [`copy_file_range`](programs-unbounded-size-breaks-range-checks.md). A caller that requests `STATX_SIZE` gets the right one.
