# 4,000 clients, and the worst day

`scripts/measure-many-clients` ran on one idle 32-core host, with 3 servers, 6 shard servers, 6 stores, 8 workers and a release build without LTO. Each figure is from one run, and every run checked its answers and its remaining files.

## 4,000 library clients in eight processes

@TABLE@

- All clients connect together, at most 256 at a time, and close together. That caused no election.
- A client has 14 sockets: its session, one for other requests to the leader, and one for each shard host and each store. It has no heartbeat but its renewal and a probe of each store in every lease.
- A failover causes no lock report, since the shards stay. A cut involves no client.
- **Connections and probes do multiply by stores**, and connections by shard hosts, but not by shards. Each costs its server about 35 KiB. Closing idle connections would put a TLS handshake into a hand-off, so they stay.

**40,000 files/s are out of reach on one host.** A client at 10 files/s commits for every few files, and nearly every lookup is its first walk into that directory. A profile of 1,000 such clients was flat:
35% in the calls themselves, 18% in sending, 13% in commits, 8% in the shards' messages and 6% in idle releases. The leader's busiest thread was that of the sessions, which can overflow to others.

## The worst day

600 clients of four threads offer 20,000 files/s while merging is paused until 3,000 trees wait. When the first task of that backlog has completed, the script kills the leader, a store and four of the eight workers.

@WORST@

The script does not check that a killed worker had a task, but with a backlog every idle worker gets one at once. The hard backlog limit and a full file system were not part of it.
