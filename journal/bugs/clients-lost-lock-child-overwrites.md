# After a fence, a lock holder's child without the descriptor overwrote the next holder's data

Script and test: `clients/lost-lock-child-overwrites`. A tester (a model) reported the lead. Under `flock --close`, a command truncated, overwrote, replaced and removed files that the next holder had synced.
Children of programs that open with `O_CLOEXEC` are in the same position.

**Cause.** [The check for lost locks](clients-lost-flock-other-holders-overwrite.md) examined only the caller's descriptors.

**Fix.** It also examines the caller's ancestors, up to one that has locked the file again. If one has the lost descriptor, overwrites, truncations, renames, removals and writebacks fail. Creations, appends and
attribute changes destroy no data, and succeed.

**Cost** (not measured). Those calls also fail for descendants whose work the lock did not protect. While a lost lock is open, each change lists the descriptors of its caller's ancestors.

No request links a lock to a process that neither descends from its holder nor has its descriptor, so that one is not refused. Neither are [some orphans](clients-lost-lock-orphan-overwrites.md).
