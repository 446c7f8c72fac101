# After a server had moved, every store was down

Script: `operator/moved-server-keeps-old-connections`. Found by a tester (a model).

**How it showed.** A hung server was replaced at a new address, and then resumed. When its replacement led, no store reported to it.

**Cause.** A change of address affected only new connections. Idle ones to the old process survived, and it answered that it was not the leader.

**Fix.** A change revokes every connection to the old address, as a change of credentials does.

**Test.** The script.

**Cost.** One more flag check for each read and write on a connection to a server.
