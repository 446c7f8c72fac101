# Damage that may be transient

## Problem

Every repair assumed that damage is permanent and on one node. A shared storage array or a thin pool fails for all nodes at once, and recovers. Each node then destroyed its own copy, trusting the others.

## Servers

| Option | Verdict |
|---|---|
| Exit on each I/O error | One bad sector would need an operator, and the unreadable range after a failed write would stop all servers until a remount |
| Tell a failing disk from a bad sector by a second read | A guess: the error can start or end between the two |
| Truncate the range when its write fails | Does nothing if that fails too, or the process is killed first |
| Fall back on a buffered read | Depends on why the kernel refuses the direct one, and no kernel that does was at hand |
| **Report what is readable, change nothing until an activation, and read again meanwhile** | Chosen. The restart rule and the witnesses already handle old and empty disks |

- A formation of all servers needs no store. One unreadable current disk beside two old ones would so be replaced before any witness is asked. The report has no field for damage, and
  old builds must decode it. So the damaged server itself answers no probe until a leader or over half of the stores answer it.
- A damaged directory still gets a write check. A server that fails only at its activation would interrupt each formation of the other four.
- A cut log keeps its segments: a hard link, then a replacement by the valid prefix. Two renames would lose that prefix in a crash.
- Discarded files get a new number each time. Earlier ones are removed when the server is a voter of a verified generation, since each missed generation adds a set.
- The first activation of an earlier format loaded the directory again. A read error there would have left the coordinator with an empty log. It now continues with what it has reported.

## Stores

By reading, and then in `zone_with_unreadable_pages_is_not_overwritten`: up to 64 unreadable pages hid their blocks, compaction found the zone almost empty and reclaimed it at once.
A zone with nothing readable counted as free. With the same error on three replicas the blocks were gone.

Such a zone is now left alone until the store has every live block. The store reads those pages again, and loads its index again when one is readable. An unreadable `log-position` is read again too, since three
empty witnesses confirm any log.

**Left as it is.** If a write waits and no other zone can make room, the zone is reclaimed, as a block on a bad sector is dropped then. That write may be the repair. A loss needs all three replicas to be full and unreadable at one block.
