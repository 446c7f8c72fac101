# Caching names and attributes in the kernel

With a TTL of 0, a file of `private` cost 51 FUSE requests, and each GETATTR of a walk locked its directory's time. That revoked the
directory's writer and forced a commit. The counts below are from `strace` of a daemon on Linux 7.3.

## Requests per file

| Step | Requests |
|---|---|
| TTL 0 | 51 |
| Directory names and all attributes cached | About 13 |
| The CREATE reply's attributes too: `open` checks permissions on the new file | 12 |

The 12 are four LOOKUP of files, one of the task directory at the delete, and one each of CREATE, WRITE, FLUSH, RELEASE, RENAME, UNLINK
and FORGET.

Caching a created file's name removes one LOOKUP. It was first rejected, because each revocation of such a name would need a blocking
notification. That was half wrong: a reader leaves the creator a shared lock and needs none. For writers, a mount now stops caching new names for
three leases after any cached name is revoked. On 24 mounts with pinned callers, `private` rose from 56,700 files/s (one run) to 60,800 and 61,800.

The tracepoint `fuse:fuse_request_send` on Linux 6.18 then shows, per file: 3.7 LOOKUP, 2.3 GETATTR, and one each of CREATE, WRITE, FLUSH, RELEASE,
RENAME and UNLINK. The caller waits for 11 of them.

## A short TTL is enough

The first idea was a TTL of seconds. But a busy path five deep costs only 100 requests a second at 50 ms, against tens of thousands
for the files. The short TTL then solves two problems with no further code:

- `expire_entry` waits for the parent's kernel lock, whose holder may wait for a node that is itself in `expire_entry`. The
  notification races against the end of the TTL, so that cycle lasts at most 62 ms.
- Linux 5.14 has no `expire_entry`. There a revocation waits for the TTL.

## Why not `inval_entry`

It is strict, but it breaks `getcwd` and detaches bind mounts. Reserving it for names that change does not work: the holder of a lock
cannot know whether the requester will change the name. An `rmdir` that fails with `ENOTEMPTY` revokes it too.

`expire_entry` and waiting are harmless, but both lose against a caller that applies its LOOKUP reply late. So a reply counts as
unconfirmed until its thread sends the next request, or `/proc` shows that it has slept or used a tick of CPU time. That also covers the
invalidation that the kernel loses during an inode's first lookup, so LOOKUP replies can carry an attribute TTL. `inval_entry` remains
for a caller that gets no CPU time for an eighth of the lease.

## Permission checks and directory times

| Option | Outcome |
|---|---|
| Cache a contended directory's time for the TTL | Breaks P1: `stat` could miss a commit that has returned |
| A watch on the time | Each commit in a shared directory sends a message to every reader |
| Check permissions in the daemon | Needs each caller's groups from `/proc`, and no name can be cached below a directory of mode 750 |
| `/proc/TID/syscall` | Says `running` for a preempted caller, and `stat` also walks |
| **`/proc/TID/stack`** | Shows `fuse_permission`. About 15 µs, root only. Any other result reads the exact time |

## A paused daemon

`fuser` encodes replies in its own buffer, so a signal handler cannot zero the TTL. Instead the handler writes a second reply with a TTL
of 0 first. With that path forced for every reply, the mount tests pass, except the one that counts requests.

## Planted bugs

The tests in `posix/kernel_cache.rs` catch: no invalidation, confirming a reply when it is sent, and treating every or no GETATTR as a
permission check. They do not catch omitting the invalidation after a local write, which needs a race of microseconds.

## Remaining limits

- The kernel's tick count stops while the machine is suspended, so up to one TTL remains after it resumes.
- A caller that gets no CPU time from its reply until after its node has been fenced starts one TTL late.

No daemon that sends a TTL can close these two. A TTL is relative and starts when the caller runs, and a cache hit sends no request. In both cases
the caller can use the entry before any other process has run to invalidate it.

## Permits

Until cc1cb67 an operation put its items in a table under its caller's thread id, and the reply looked them up there. Code that had to wait withdrew them by
pretending to confirm the reply, in nine places, and every request took that table's mutex. Now the operation returns a permit, and dropping it is the withdrawal.
A permit's expiry is one atomic that its items share, so a confirmation touches no table.

## Longer TTLs

"A short TTL is enough" holds for one busy path. At 100 files/s, or with many paths, 50 ms repeats most of each walk. But the TTL also bounds the wait of two nodes
that each remove a name which the other has cached, so it cannot simply be long.

| Option | Outcome |
|---|---|
| Invalidate the parent's attributes, which never blocks, and hold its GETATTR until the name has expired | Not built. A caller that holds the parent's kernel lock sends that GETATTR too, and the notification waits for it |
| Restart the blocking request with `ESTALE` | Not built. It uses up the kernel's only retry |
| **A tenth of the inode's age, up to 1 s; 50 ms for 30 leases after one long wait** | Kept. What is being changed stays at 50 ms |

The pause of three leases after any revoked name was permanent under `churn`: a trace of 483 files had 966 lookups of temporary names. A credit that
limits revocations to one for 32 requests replaced it.

## Listings

`du` of 20,000 files took 22,465 requests. With attributes in READDIRPLUS, 30,000 files take 3,679.

- `FUSE_READDIRPLUS_AUTO` is off. It asks for attributes only after a lookup, and `du` and `find` read a whole directory first. A listing without attributes
  therefore needs up to five times as many requests.
- A thread gets attributes once it has looked up two files of its last listing. A `find` that only lists creates no dentries and takes no inode's lock.
- Directories get none, because the kernel would move their dentries without telling whether it could.

Against a local disk, for 30,000 files in directories of 50, on the machine of [fuse-threads.md](fuse-threads.md), with no TTL left from the previous run:
`find` 4.2 to 5.8x, `du` 5.2 to 6.0x, `git status` 7.4 to 7.6x.

Rejected from the kernel's source:

- `FOPEN_CACHE_DIR`. `rewinddir` then reads the cache without a request, also past the lease. And if the cache is dropped during a listing, the kernel continues at an
  offset of another stream, which can skip or repeat names.
- Negative dentries. Every create is preceded by a lookup, so nodes that run `mkdir -p` of one path together would each wait for the others' TTLs.
