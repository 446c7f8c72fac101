# The adapter's port

The FUSE adapter mixed its rules with notifications, reads of `/proc` and system calls on its own mount. So each race needed a real mount, and no test could choose when the kernel applies a reply.
An earlier rebuild changed structure and behavior together, and caused 69 bugs. This one only moves code.

## Decision

`logmerge-adapter` decides every answer, and forbids `unsafe`. It reaches the kernel through the four traits of `port/`, which `logmerge-fuse` implements.

| Subject | Now | Rejected |
|---|---|---|
| Calls | One `Arc<dyn Port>`. A method that a cached request calls is synchronous, so it allocates no future | A type parameter: every type of the adapter would need it |
| Kernel stacks | The adapter asks for a `KernelPath`, such as `NameCreation` | Passing symbol names, which a model would have to imitate |
| `names`, `attributes` and `pages` | They do not import each other. `dispatch` has the handlers that combine them, and one trait lets a permission refresh wait for SETATTR replies | A trait for each direction: the same coupling, and an allocation in each LOOKUP |
| The lease | Two waits in `port/lease.rs`. The watchdog is all I/O | A `lease` module, which `pages` would have to import |

## Measurements

| | Before | After |
|---|---|---|
| Lines in `src/` | 17,170 | 11,170 in the adapter, and 6,900 in `logmerge-fuse` |
| Import cycles among files | 5, of 17 files | 0 |
| Files that read `/proc`, directly or through `linux/process` | 47 | 0, and 26 |
| Files that match kernel symbol names | 8 | 0, and 3 |
| The mount's CPU time for a `stat` of `a/b/f` | 53 to 60 µs | 55 to 66 µs |
| The same for an `open`, a cached 4 KiB `read` and a `close` | 78 to 100 µs | 82 to 109 µs |

The times are from four alternating runs of the dev profile, on 32 cores with a load average over 100. They would not show a difference of 10%.

Five tests in `crates/logmerge-adapter/tests/fake_kernel` drive the adapter on the simulated cluster, in under a second together. Each failed when the rule that it covers was altered.

## What remains

- The goal was fewer lines, and there are 900 more: the traits have 64 methods, each declared and implemented. No code for unprivileged mounts was left to delete.
- Some answers still depend on kernel stacks.
- The fake kernel records notifications, and has no dentries, attribute versions, inode locks or own threads.
- A model's runs will not replay exactly yet. The adapter reads `std::time::Instant` in 23 files, which the simulated clock does not advance, and calls `spawn_blocking` in three places.
- There is no request enum. A test calls the method of `Context` that `logmerge-fuse` would. INTERRUPT, the choice of each request's `RequestKind` and the TTL are in `logmerge-fuse/src/requests`.
- `pages` has flags and counters for each file, not one state machine.
