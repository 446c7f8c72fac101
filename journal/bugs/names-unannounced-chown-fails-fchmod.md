# After a `chown` whose client dies, the new owner's `fchmod` fails on other nodes

Open, with no attempt. A model found it in the code, and `names/unannounced-chown-fails-fchmod` shows it.

**Cause.** The kernel checks ownership against its cached `i_uid`, without a request. Only the announcement of the `chown` refreshes that on other nodes, and nobody repeats it for a client that has committed and died. A `stat` ends the error.
