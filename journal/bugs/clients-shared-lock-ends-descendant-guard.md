# A weaker or unrelated lock ended the guard of a lock holder's child

Scripts and tests: `clients/shared-lock-ends-descendant-guard` and `clients/other-range-ends-descendant-guard`. A tester (a model) reported the lead. The child overwrote the next holder's data.

**Cause.** [That guard](clients-lost-lock-child-overwrites.md) took any granted lock of the file for a replacement of the lost one.

**Fix.** A handle keeps the locks that it has lost. A grant counts only if it overlaps one of those in the same family, `flock` or `fcntl`, and is at least as strong. [It must do so for every such handle](clients-other-lost-range-ends-descendant-guard.md).
