# Emulated round trips and syncs

## Problem

On one host a round trip takes tens of microseconds, so a change that saves one looks worthless, and a change that saves a thread hand-over looks decisive. Separate machines reverse
that order, but are scarce and noisy. The costs for each file were also gathered by hand, from patched builds.

## Options

| Option | Result |
|---|---|
| `netem` | Needs root and a kernel module that some test hosts lack, and cannot delay a sync. Not tried |
| A queue in the RPC writer, with tokio's timers | The prototype. It puts a second path into the hot loop, and those timers add 1 to 2 ms to a delay of 2 ms |
| **A wrapper of `Network::connect`, with a `timerfd` for each direction** | Chosen. With the default of zero it is not constructed, and no other code knows of it |

The delays are settings, so library clients and later `cluster up` runs get them from `cluster.toml`. The wrapper copies each byte twice and adds two task switches in each direction, so
`scripts/measure-hand-offs` measures CPU time without it. That script takes bytes from the kernel's TCP counters and needs no new metric, so its `costs` phase also runs on earlier releases.
