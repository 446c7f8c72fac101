# The FUSE adapter

Measured on Linux 7.3, on a 32-core host with a load average near 70, so only counts and sizes are given.

## Requests per file

A create, a 1 KiB write, a close, a rename and an unlink at depth 5 take 51 requests with a TTL of 0 (`strace` of the
daemon, 100 files): 25 GETATTR, 20 LOOKUP, and one each of CREATE, WRITE, FLUSH, RELEASE, RENAME and UNLINK, plus a FORGET.
There is no GETXATTR. So 45 of 51 are path walks and permission checks, and directory caching is the next step.

LOOKUP omits a directory's time item. GETATTR cannot: a permission check looks the same as `stat`. Until directory
attributes are cached, every walk through a directory that other nodes write therefore reads its time.

## FLUSH stays

The plan was `FOPEN_NOFLUSH` wherever POSIX locks allow it. They allow it nowhere: the flag is fixed at open, any
descriptor can take a lock later, and FLUSH is the only notice that a process closed one. Releasing at RELEASE instead is
asynchronous, and never happens while a child keeps the descriptor. `--local-posix-locks` leaves those locks to the kernel
and sets the flag, which removes 1 request per file.

## Invalidating pages under a process that keeps faulting

Three mounts increment their own byte in the same 8 mapped pages. The first version lost a store (27 where 28 was
expected). Reading the code gave two ways to lose one; which of them had occurred was not established.

1. Every READ answered during an invalidation caused another invalidation, and the client gave up after three. A faulting
   process nearly always has a READ outstanding. But a READ that arrived before a pass began has its page locked in that
   pass's way, so it needs no further pass. The adapter now holds fills briefly between passes to make that the usual case,
   and the client's limit is a time, not a count.
2. Of two revocations of one inode, the second found no marked pages and released while the first was still invalidating.
   Now every revocation waits for every running invalidation of its inodes.

## Renaming a directory that another node has moved

The model test on three mounts failed at step 129 with `ESTALE` from `rename`. The kernel cannot move a directory's cached
dentry to a new parent while it holds the rename mutex.

- Tried: `inval_entry` on the old name. It passed a direct test, but step 129 still failed. Wrong guess: a partial FORGET had
  removed the table entry; counting lookups changed nothing. A dentry with an open descendant survives `inval_entry`.
- Rejected: a new generation or node id for the moved directory. It would break processes that are inside it.
- Kept: the daemon looks up the new path on its own mount between the kernel's first attempt and its retry.

## An `ESTALE` retry that cannot lose

Holding the name's lock until the retry would let a stopped process block other nodes. Instead the retrying thread's lookup
opens the inode, so a second replacement only makes it an orphan. A CREATE that loses twice opens the existing file after a
permission check in the daemon.

At first every `ESTALE` within a lease of the thread's previous one became `ENOENT`. That gave `ENOENT` for a name that always existed:

| Case | Fix |
|---|---|
| `truncate` and `chown` start with a GETXATTR whose error `cap_inode_need_killpriv` ignores, so the first SETATTR counted as the retry (G20) | That error does not count |
| The first attempt of a later call used a cached name | Only a second failure without a lookup in between becomes `ENOENT` |
| A directory cannot be kept open, so xattr calls lost twice (G8) | The retry's lookup reads its attributes and xattrs in one operation. A retry on the removed directory takes effect there |

Orphan directories would have changed the library's invariants and `fsck`. Attributes kept until FORGET can be of any age.
A snapshot belongs to one thread and lasts a lease at most, but a later call of that thread can still read it, since the end of a call is not visible.
In 8 seconds of replacement, `setxattr` of a directory failed in 436 of 487 calls before and in none after.
[Orphan directories](#attributes-of-removed-inodes) later replaced the snapshots.

G11 remained until the [move lock](directory-moves.md). `__d_unalias` returns `ESTALE` if it cannot take `s_vfs_rename_mutex` at once, and `retry_estale` allows one retry. Retaining the lock of the
name that failed is not enough, because the retry can reach a second moved directory. Not tried: a second node id for a moved directory, which needs no dentry move.
A trace showed one avoidable case: the repeated move used a cached path whose ancestor had moved too. It now falls back to the current path.
With nine threads that move six directories on three mounts, 6 of 69,955 calls failed before that and 2 of 68,991 after.

## Attributes of removed inodes

Three copies answered for a deleted inode: the attributes at OPENDIR, a retry's snapshot, and the last reply for a special file. Each could be older than an
earlier answer (G23). The copy made by a local `rmdir` also lacked the time item, so its mtime went back. No copy can be right while another node may still change the inode.

| Option | Result |
|---|---|
| Return `ESTALE` for every deleted inode | Not built. `fstat` of an open directory or FIFO would fail |
| Send the final attributes to the nodes that have cached the inode | Not built. Needs a new message, and cannot support `fchmod` |
| Pin every directory until FORGET | Not built. Nearly every `rmdir` of a shared directory would leave an orphan |
| Pin open directories, a retry's directories and looked-up FIFOs, with the open count of regular files | Chosen, 142b754 |

Wrong guess: that orphan directories would change `fsck`. It already accepted them, and the library needed two checks of the link count.
One copy remains, for a directory that this mount's own removal has deleted. Nothing can change it, unless a fence discards the removal, so it is valid until the next fence.

- RELEASEDIR is asynchronous, so the `rmdir` of `rm -r` can find the directory open, and an orphan item needs a lock. A client therefore requests the orphan items of its whole inode group
  with its first orphan directory. That `rmdir` takes 4 ms at a simulated 2 ms round trip, and its next 100 take none. Regular files still lock one item. The counts and latencies that the twelve
  existing cost tests print did not change.
- The kernel keeps the inode of a FIFO that another node has unlinked until it needs the memory, and each orphan costs a request in every sweep. So a mount unpins unlinked FIFOs that have no descriptor.
- A second `ESTALE` without a lookup became `ENOENT` even if it concerned another inode, which a call may have reached through a cached name. It must now be the same inode.
  This came from reading: 1,500 rounds of that race in each mode did not fail.

One thread replaced a name and raised its mtime for 12 s. Four threads on two mounts called `stat`, `chmod`, `open` and `fstat`. Debug builds, a load average near 200, one run of the default mode before and of both modes after:

| Inode, replacing node | Older mtimes before | Failed calls before | Either, after |
|---|---|---|---|
| Directory, a third node | 49 | 0 | 0 |
| Directory, one of the readers' nodes | 254 | 11 | 0 |
| FIFO, a third node | 0 | 0 | 0 |
| FIFO, one of the readers' nodes | 8 | 3 | 0 |

## Idle memory

| Change | Anonymous RSS |
|---|---|
| None (release build); 36 MiB of it in transparent huge pages | 36.9 MiB |
| No huge pages in a mount process (debug build) | 23.1 MiB |
| Also occupy the 16 MiB buffer that `fuser` frees after the handshake (debug build) | 6.2 MiB |

What huge pages would gain for a large item cache is not measured.

## `sync` and `syncfs` before protocol 7.47

An audit on Linux 7.3 (protocol 7.46) found that `sync -f` returned 0 and committed nothing, also for root. `fuse_sync_fs` sends a request only if the connection's
`sync_fs` flag is set. Two ways around that were considered from the kernel's patches, and neither was built.

| Option | Why not |
|---|---|
| Mount as `fuseblk`, which sets the flag | Needs root and a loop device for each mount, and `fuser` has no such mount option |
| Keep one page of a hidden file dirty, and delay its WRITE until a commit | Its mapping keeps the mount busy. Kernels with `SB_I_NO_DATA_INTEGRITY` or `AS_NO_DATA_INTEGRITY` do not wait for FUSE writeback in `sync` |

The first was [built later](unmount.md).
