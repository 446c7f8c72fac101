# Open: stores that were lost and replaced confirm the servers' old disks

Expected failure: `core/replaced-witnesses-confirm-old-disks`. A model found it by reading.

**Cause.** When over half of the stores and two witnesses are gone for good, the leader replaces the witnesses without them. If those stores return, and all servers start on disks from before their loss, nothing that answers knows of a later commit.

**Why no fix is possible.** Take two runs with three stores. In one, the power fails, and all nodes but store 2 return. In the other, stores 0 and 1 fail at that instant and are replaced, the cluster commits, and later the same nodes start, the servers on copies from that instant.
Every node that is up has the same disk in both. The guarantees require service in the first, so the servers serve in the second.

| Way out | Gives up |
|---|---|
| A new generation waits for all stores | A restart with one dead store |
| Never replace the witnesses without their quorum | Any commit after two of three stores are lost. Starting both on empty directories does the same as a replacement |
| A confirmation if the stores' records are old | An unattended start after a long power cut. A drain can also follow the loss within seconds |

The servers stop as soon as any other store answers.
