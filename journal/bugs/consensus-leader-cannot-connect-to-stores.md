# A leader that could not connect to the stores kept leading

A tester (a model) found it: in `consensus/leader-cannot-connect-to-stores` merging stopped, and then all changes.

**Cause.** The leader compared its connectivity with the other servers' only if the stores' reports were missing. Those arrive on the stores' own connections.

**Fix.** It compares whenever a placement group is unwritable, or its generation is not verified yet, and passes the leadership to the server that reaches most.

**Test.** The script. **Cost.** None.
