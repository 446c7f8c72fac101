# `touch` ended the overwrite guard of a lost copy's input

Script and test: `clients/touch-ends-overwrite-guard`. A tester (a model) reported the lead. Another session had read the input, so it had only the guard of all older files.

**Cause.** A file counted as [newer than the fence](clients-append-ends-overwrite-guard.md) by its atime and ctime, and `touch` sets both.

**Fix.** A file that any session of the mount had opened for reading before a fence is older than that fence, whatever its times (`RecentReads::get_first_fence_time`).

**Cost.** A copy of the inode numbers of the last 131,072 opens at most.
