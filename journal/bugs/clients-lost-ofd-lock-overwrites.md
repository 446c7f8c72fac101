# After a fence, a child with an inherited `F_OFD_SETLK` lock overwrote the next holder's data

Script: `clients/lost-ofd-lock-overwrites`. Found by a tester (a model).

**Cause.** Only `flock` locks counted as inherited.

**Fix and cost.** Those of [the other holders of a lost lock](clients-lost-flock-other-holders-overwrite.md), which covers every descriptor that lost a lock. **Test.** The script.
