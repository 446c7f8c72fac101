# Transport

## Problem

A leader holds thousands of connections and sends from inside its lock table's mutex. A benchmark process holds up to 1,000 clients
with a connection to every store. The same code carries 128 KiB data blocks, and must run in a deterministic simulation.

## Decisions

- **A shared byte buffer and one writer task**, not a channel of messages or `Framed`. `send` is synchronous and ordered, the limit is in
  bytes, and messages batch by themselves: 1,000 queued messages take one write (a test asserts it). `LengthDelimitedCodec` was not used
  because it reserves a frame's whole length from its header.
- **The role is a subject alternative name.** The connecting side checks it with ordinary TLS name verification, so there is no
  custom verifier. The authority's key is discarded: with one certificate per role, nothing needs it later.
- **Pings, not only request timeouts.** A long poll and a paused peer look the same to a timeout. The client pings only while requests are
  unanswered, so an idle client has no timer. It counts silent intervals and not elapsed time, so its own SIGSTOP does not close its
  connections. A server at its concurrency limit reads no pings, so a connection whose handlers are all stalled is dropped as silent.
- **Our own simulated network, not turmoil.** The `Network` trait already existed, and the simulation needs streams that continue after
  a partition heals, as TCP's do.

## Measurements

`cargo bench -p logmerge-rpc`: one connection on loopback with TLS. The 32 cores were shared, at a load average of 55 to 62, so
these are lower bounds. One earlier run at a lower load reached 953 MB/s and 41,000 sequential requests a second.

| | With read-ahead | Without (kept) |
|---|---|---|
| 64 bytes, one outstanding, requests/s (3 runs) | 23,000 to 26,000 | 18,000 to 27,000 |
| 64 bytes, 256 outstanding, requests/s (3 runs) | 214,000 to 317,000 | 237,000 to 275,000 |
| 128 KiB, 32 outstanding, MB/s (7 runs) | 464 to 631, median 541 | 467 to 647, median 551 |
| Resident KiB for one side of an idle connection | 14 to 15 | 15 |

In a profile of the 128 KiB case, AES-GCM took 17% of the samples, `memmove` 12%, and the kernel's spin unlocks and task switches 16%.

## Wrong guesses

- **rustls reads 4 KiB per system call, so a read buffer below it should be faster.** A 128 KiB buffer that existed only during bulk
  transfers (commit dea1007) needed about 2 `recvfrom` calls per block, where 4 KiB reads need at least 32. Throughput did not change
  beyond the noise, presumably because it adds a copy. It was removed. Try it again on machines with expensive system calls.
- **The provider's default key exchange would be X25519.** It was P-384. The group is now explicit.

## Not tried

Encrypting straight from the caller's `Bytes` and decoding blocks in place would save two of the copies. `ring` is deprecated as a rustls
provider because it has no post-quantum key exchange; `aws-lc-rs` has one.
