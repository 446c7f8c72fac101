# After a fence, an orphan of a lock holder overwrites the next holder's data

Open, except [for the sessions whose leader descends from the holder](clients-lost-lock-session-orphan-overwrites.md). A model found it in the code, and `clients/lost-lock-orphan-overwrites` shows it.

**Cause.** The guard finds a writer's lost lock through its ancestors. An orphan has none of them, and with `flock --close` no descriptor of the lock.
Linux's `forget_original_parent` overwrites `real_parent`, and `setsid` replaces the session and the process group. `/proc` then shows the same for the orphan of
`flock --close lock sh -c 'setsid --fork writer; …'` as for a `setsid --fork writer` that the holder's parent has started.

| Attempt | Outcome |
|---|---|
| In `search_ancestors`, refuse a process whose oldest ancestor below `init` is no older than a holder | The script passed. The unrelated orphan of `clients/lost-lock-session-orphan-overwrites` got `EIO`, as every later daemon of the node would. Dropped |
| At each `flock` request, store the caller's id in its unused soft `RLIMIT_LOCKS`, which descendants inherit | Both scripts passed. An orphan that took another file's lock replaced that id, and overwrote the data. Each lock also changes `ulimit -x` of its caller and of all descendants, without any fault. Dropped |
| Follow `fork` events through the process connector | Not built. It works only in the initial namespaces, and each mount would handle every `fork` of its node |
