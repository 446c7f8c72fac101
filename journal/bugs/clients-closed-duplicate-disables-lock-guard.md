# Closing a duplicate descriptor disabled the guard for a lost lock

Script: `clients/closed-duplicate-disables-lock-guard`. Found by a tester (a model).

**How it showed.** A process closed a `dup` of its `flock` descriptor. After a fence it overwrote the next holder's synced data.

**Cause.** Any close removed the process from the lock's holders, although a `flock` lock lasts until the last close.

**Fix and cost.** Those of [clients/lost-flock-command-overwrites](clients-lost-flock-command-overwrites.md), which checks whether the process still has a descriptor. A close of a duplicate after the fence still ends the guard.

**Test.** The script.
