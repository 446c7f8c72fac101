# Audit of rolling upgrades, the lock policy and dead clients

A model that wrote none of these mechanisms ran them through real mounts, with development builds on four cores of one busy host. It found one hang, and no loss or wrong answer.
Old nodes were the same binary with `LOGMERGE_MAX_VERSION=4`. The runs with injected pauses used a lease of 4 s, except for the upgrades and the mappings. Each run with a workload, except the read probes, ended with a clean `fsck --read-data`.

## The hang

A mount of version 4 was paused and fenced, so it no longer blocked `upgrade finalize`. When it continued, every server refused it. Its calls waited until they were killed, and neither
`logmerge umount` nor SIGTERM ended it within 20 s. `status MOUNT_POINT` said that it accepted changes, and its log blamed the stores. The cluster's `status` and the log of the mount's merge worker gave the true reason.

**Not fixed.** A refusal in the handshake is a string, so a client cannot tell this permanent one from one that a rotation of credentials ends. With a typed reason, the client could fail its calls and exit.

## Runs

| Promise | Run | Result |
|---|---|---|
| An upgrade fails no call | `churn --keep --verify` at 100 files/s, while every server, store, shard server and worker and an idle mount were upgraded, and the leader and a store went back | No failure |
| Nor does a finalization | One while a call waited for a paused client, two with a paused leader, and five with the leader killed 10 to 250 ms after the command started | All raised the version. Those that met a failover took about 9 s |
| An old node is refused | Each role started after the finalization | The directories of the server and the store were unchanged. Only the worker kept running |
| Nodes learn addresses | Two servers moved in turn, and their old addresses dropped packets. Then the third was killed. Only the servers' files were edited | No failure. A store and a mount restarted with one current address |
| Each append is present once, in order | Eight appenders on four mounts, with kills and pauses of mounts and kills of leaders and stores; once with shard servers | 36,578 records. Only killed mounts' unsynced ones could be absent. A reader's bytes were a prefix of the final file |
| Listings are complete, and the mtime is exact once writers stop | Four writers and three readers; two of three runs with pauses, fences and failovers | 3,878 listings and 331 stops. No missing, removed or repeated name. The mtime never went back, was equal on six mounts, and was not before the last create |
| A synced overwrite survives | Four writers of one file beside a streaming writer, with kills of stores, leaders and the mount. In three runs a kill also lost unsynced writes | About 3,500 `fsync` calls in four runs. One run counted 162 pipelined commits |
| A killed mount's mapping is never stale | 24 kills, with read-only, modified, doubly mapped and closed files | Each mapper got `SIGBUS`. The remote write took 0.04 to 0.14 s, 1.3 to 1.5 s with a failover, and 11 s after `umount -l` |
| `clients evict --powered-off` frees the locks at once | A stopped mount and watchdog | The write took under 0.01 s |
| A file lock survives a fence and a failover, unless another node takes it | `flock` and `fcntl`; not taken, taken before the failover, or taken after it | Kept and replayed in the first case. `EIO`, and only the other node's data, in the others |
| P1 to P6 | `faults run --seed 11 --fault-count 30 --mounts 4 --set lease=4s`, with kills, pauses, evictions and interrupted replays | 107,846 operations, no violation |

The checks of appends, listings and overwrites each failed when a record was removed or an acknowledgement was added. That of mappings failed after `--powered-off` for a host that was still running, as the manual warns.

## A suspected torn read

One read of 128 KiB beside its writer matched no single version. Its bytes were not kept. A probe for that case then found 3 of 2,676 cached reads with whole pages of two current versions, and 2 of 2,700 at 5d7a3f18.
The manual permits that: a cached read is atomic only within a page. The last two overwrite runs compared each page, and each direct read as a whole, and found no mismatch.

## Not tested

A real binary of an earlier release, separate hosts, and the moving of all servers.
