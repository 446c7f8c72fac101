# In a server outage, an append through overlayfs gets `SIGXFSZ`

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script and test: `programs/overlay-outage-gives-append-sigxfsz`. Found by a tester (a model), in 2 of 2 runs.

**How it shows.** A process with a 1 GiB `RLIMIT_FSIZE` has a short file open `O_RDWR | O_APPEND` through overlayfs. An append during a server outage of over a lease kills it.

**Cause.** That of [K38](programs-append-gets-sigxfsz.md): overlayfs forwards the write to the upper file, whose size the watchdog has made unbounded.

**Open.** The tester found it as a gap in K38's append barrier, which did not recognize a descriptor of overlayfs. That barrier has been undone, so an append to the upper file itself fails too.
