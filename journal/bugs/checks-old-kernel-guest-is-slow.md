# The old-kernel tests took over 17 minutes, and failed on a busy host

A model found it in full runs. Three tests shared one guest with eight emulated cores, and one cluster alone keeps about four busy. At a host load over 100, tests failed amid handshake and leader timeouts.
Two of them passed with a third beside them on a quiet host. So starvation is the inferred cause; the failures' own messages were not kept.

**Fix.** Each test has its own guest, and four guests run at once. No test's limits or workload changed. The timeout is 15 minutes for each test, instead of 30 for all.

**A second fault.** One of about 70 guests hung before it had run any command, with all cores spinning. The cause was not traced. `scripts/run-in-guest` boots again if the command has not started within 120 s, and never repeats a command.
