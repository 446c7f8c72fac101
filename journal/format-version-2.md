# Format version 2, and replacing credentials

## Opening version 1

The replicated state had to change, and postcard has no field tags. The frames carry a version, but that is not enough: a follower
frames a received snapshot or entry again, under its own version.

| Stored | Rejected | Chosen |
|---|---|---|
| Snapshot | Sending the version along | A server converts and rewrites it when it opens the directory, so no old one is ever sent |
| Commands | A frozen copy of the whole enum, with a new entry type | One enum that only grows. An old variant keeps its fields and its effect |
| Nodes, zones, records | Stamping 2 on an unchanged layout | They stay at 1. The identity files make an old build refuse the directory |

A cluster of 5523b82 was killed under `churn` with two `fsync` loops, and started with the new build. All 536 acknowledged files were
intact, and `fsck --read-data` was clean.

## A leaked credential

The authority's key is discarded, so there is nothing to sign a revocation list with, and all nodes of a role share one key. A rotation
therefore replaces the authority. Trusting both for a while would avoid any interruption, but needs three rounds of copying, and the leaked
key works until the last. We chose one round, which the cluster sees as a short partition. A node also ends its open connections, which a
new trust root alone would leave usable. Three rotations in 12 s of `churn` on one host caused no error.
