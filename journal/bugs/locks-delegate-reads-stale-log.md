# The mount that applied forwarded appends missed them, and overwrote them

A tester, a model, found it with `locks/delegate-reads-stale-log`. Four mounts appended to a log and synced it. The delegate's mount then read
an old size, and its write at `SEEK_END` overwrote other nodes' lines.

## Cause

[Forwarding](../forwarded-appends.md) moved an append out of its caller's operation. That had five effects, each with a script:

| Script | Cause |
|---|---|
| `locks/delegate-reads-stale-log` | The delegate wrote under its own lock, so no revocation invalidated its kernel's size and pages |
| `locks/refused-append-applies-later`, `consensus/enospc-append-applies-later` | The sender returned the error of its own fallback while the delegate still had the request |
| `locks/killed-append-follows-rewrite` | The request outlived its killed caller |
| `locks/append-hangs-after-fence` | The shard routed every reply to the sender's fenced client id |

## Fix

Forwarding existed only for speed, and is removed. An append is one operation under the file's exclusive lock, so it takes effect before its call
returns or not at all. Its last commit is b1c06c7. Receipts that format version 2 stored stay valid and hidden, and are deleted with their file.

Cancelling receipts were considered and not built. A failed call would have to commit one on a full file system, and a killed one during an outage.

## Tests

The scripts, and `logmerge-fs/tests/library/appends.rs`.

## Cost

Appends that alternate between nodes cost one commit each again. Before forwarding, 600 mounts made 30 appends a second to one file, and with it 25,416.
