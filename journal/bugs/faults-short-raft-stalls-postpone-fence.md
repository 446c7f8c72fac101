# Short Raft stalls kept a stuck client from being fenced

Script: `faults/short-raft-stalls-postpone-fence`. Found by a tester (a model).

**How it showed.** With a stall of 0.6 s every 5.6 s, a client without stores blocked another for over 78 s. It was a regression of the [fix for stalled disks](faults-stalled-raft-disks-fence-mounts.md).

**Cause.** Any stall of a 50th of a lease restarted all deadlines.

**Fix.** Only a stall of a quarter of a lease does. A shorter one cannot cause a fence.

**Test.** The script.

**Cost.** None.
