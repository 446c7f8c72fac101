# A file lock's holder that gets no large packet from the stores has no deadline

Open. A tester (a model) found it with `locks/flock-holder-without-large-replies`.

**Cause.** `run_connection` sends a large ping only after a write, and asks for no large answer. So each reconnection after a read's timeout succeeds, and the mount reports no stall.

**Failed attempt.** Requiring both directions after every timeout passed the script, but stopped mounts that needed only one. Tracking each direction separately is untried.

**Rejected on paper.** `find_unreachable_stores` could add the stores whose reads have timed out. But after a repair only one replica is read again, so the others would stay listed, and a recovered mount could be fenced.
Clearing them all at any successful read would let small reads hide the fault.
